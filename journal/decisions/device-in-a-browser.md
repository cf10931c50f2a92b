# A device in a browser

The product is about lost phones, and ran only in a Linux terminal. A trial had shown that the client compiles to WebAssembly and works, with a fixed
key, one tab and no backpressure. [The manual](../../docs/phones.md#the-device-in-a-browser) says what was built, and [another entry](front.md) covers the front.

## Where the seams are

| Seam | Options | Chosen |
|---|---|---|
| Clocks, timers and tasks | A `Runtime` trait, or a crate that is switched at compile time | The crate `platform`. A trait would have been passed to every function that sleeps, for a choice that never varies within a program. So the simulator still can't run `app`. |
| Connections | A second `link.rs`, or a trait under TLS | `Transport`. Pinning, framing and sign-in are written once. |
| The app's device and locks | Other modules swapped in by `#[path]`, as in the trial, or traits | `Handle`, `Home` and `Cursor`. The browser's halves are in `App::alone`, which a process can run too. |
| The native halves | A crate, or a module | The module `app::native`, since `App::open` and `Credentials` are released names. `clap` stays too, and the linker drops it. |

The standard clocks and threads compile for WebAssembly and then panic, so Clippy bans them. The ban holds on native builds too, where most changes are
checked. That is why `platform` wraps Tokio's functions: Clippy would see the banned originals through a re-export.

## The key

The files have a random key, and IndexedDB has one record that wraps it and names their folder. To set a passphrase, the rows are copied into another folder
under a new key, and the record is then replaced. That one write decides, and each start deletes the files that the record does not name. Wrapping the old key again would
be quicker, but a browser's database may keep the old record in a log, and that would still open the files.

A key that scripts can't read does not hide the files from someone who copies the profile. The manual says so.

## Tabs

OPFS gives synchronous files only to a dedicated worker, and to one at a time, which rules out a shared worker and the service worker. So the tab with a Web Lock runs the worker.
Every tab, that one included, reaches it by a `BroadcastChannel`, so there is only one path to test.

- **A frozen owner.** Stealing its lock would not free its files. So a tab ends its worker in the `freeze` event, which is as safe as any kill. Safari has no such event, so on a touch
  screen the device stops in good order soon after the tab is hidden. If an owner is silent anyway, a tab that opens or returns says so after 15 s.
- **Commands under way** go to the next worker, marked as repeats. Rust decides which may run again, and calls the others unconfirmed. An answer travels whole, so a repeat never follows half of one.
- **A panic** leaves the module unusable, so the tab starts another worker, and gives up after three failures in a row.
- **Closing or reloading the owning tab is an unclean stop,** since a worker gets no time. The next start then sends nothing until [every shard has answered](copies-of-a-home.md). What that costs a large cluster was not measured. A reload [has since been spared that](../bugs/bug-0.4-reload-stops-sends.md).

## Size

| Step | Compressed module |
|---|---|
| `opt-level = "s"`, with gzip | 2.41 MB |
| `"z"`, with the cryptography at 3 and SQLite at `"s"` | 2.20 MB |
| Without time zones' rules and the commands for scripts, and with Zopfli; these three were not measured apart | 1.98 MB |
| Not taken, each tried on the 2.20 MB: `wasm-opt -Oz`; the same without inlining; merging similar functions | 2.20; 2.19; 2.26 MB |
| Not taken then, likewise: Zstandard; Brotli; xz | 1.76; 1.66; 1.61 MB |
| With files and wake-ups: Zopfli; Brotli, which we then took | 2.11; 1.66 MB |
| With receipts, mentions and profiles, in Brotli | 1.72 MB |

Chromium 156's `DecompressionStream` has neither Brotli nor Zstandard. A decoder of our own would slow every start to shorten one download, and `Content-Encoding` needs a host that is set up for it.
We took that in the end, since nothing else kept the whole app under 2 MB. The cost falls on a host that compresses nothing, where a first visit takes 6.5 MB and took 2.6.
On Python's `http.server` the app worked, fetched its module once, and took over from a kept version that had the module in gzip.
The largest parts, compressed, were the client (355 kB), SQLite (309), the app (298), and copies of B-trees and sorting (218).

## Speed

These are from `node tests/timing.js` at `3ac95196`, on an otherwise idle EPYC machine of 32 cores, with the variants taking turns. Each is one change from the first row.

| Variant | 40,000 messages over 300 epochs, ms | Opening 1,000 chats, ms |
|---|---|---|
| As shipped | 2,684; 2,779; 2,954 | 1,312; 1,371; 1,432 |
| Waiting for a timer that is already due | 2,811; 2,923; 3,014 | |
| TLS with AES, which WebAssembly does in software | 2,994; 3,004; 3,089 | |
| SQLite's pages of 32 KiB and not 8 | 2,704; 2,716; 2,980 | |
| `"s"` in place of `"z"`, at 2.22 MB | 2,515; 2,537; 2,654 | 1,229; 1,292; 1,310 |

So `"z"` costs about 9% of catching up, for 11% of the download. A profile on a busy machine had the worker idle for 30% of the time, which I put down to the 4 ms that a browser adds
to a timer. Skipping the timer gained 5%, within the spread. Writes to OPFS took a sixth of the work, but larger pages gained nothing.

Opening missed its goal of 1 s, and we blamed the compiling of the module. A timeline of the page's requests, on a busy machine, showed otherwise. A third went on fetching about 50 scripts through the
service worker, with the worker's own at the back. Opening the device and listing the chats took over a quarter each, and drawing them 100 ms. The script had also deleted the app's kept files before each
opening, and had never timed a phone that returns from the background, whose worker must start again. It now times those too.

These variants of `bcf9716a` took turns on an idle machine, with 1,000 chats, the app's files kept, and 150 ms to the front. Each is on top of the last.

| Variant | Opening, ms | Returning from the background, ms |
|---|---|---|
| Before | 775; 799; 879; 884 | 1,041; 1,094; 1,113; 1,120 |
| The scripts that start the worker are fetched first. The tab compiles the module meanwhile, and keeps it for the next worker. | 755; 766; 795; 935 | 932; 951; 960; 982 |
| The first 30 chats are painted before the rest are made. | 665; 688; 775; 893 | 917; 941; 965; 988 |

The gain in returning is clear, and that in opening is within the spread. [`timing.js` itself](../measurements/earlier-figures.md#a-browser) found the last variant about 150 ms slower at both. The trial's own chats were being made beside that run, and we did not trace the difference.
A return takes four round trips, and the page then lists all the chats again, which takes about 100 ms. Listing only those that changed was not tried.

Chromium can serve kept files without starting the service worker, by `addRoutes`. In nine turns at a load of 60 on 32 cores, that took the median opening from 965 to 838 ms.
We left it out, since such a route has no way to ignore `Vary`, and we feared that a host's `Vary: Origin` would keep the app from opening offline.

A browser delivers no event while any task is ready, so a busy device would not hear its node. The driver therefore yields every 10 ms. That follows from the event loop's rules, and no test shows it.

## Tests that misled

Playwright keeps every tab visible, and Chromium then ignores an order to freeze one. The first test sent the event by hand, and so proved little. `freeze.test.js` speaks to Chromium
itself, and fails without the handler. The test of a hidden phone still fakes its event. A group of over 250 accounts, whose seals a process shares among threads, was not run in a browser.
