# Model review of the browser's device and the front

A model that wrote none of this used it as the manual says, on `dev` clusters of three nodes, in Chromium at 390 px with touch.
It began at `eaa40031`, with debug builds on a machine that was overloaded, so the times below are no measurements. No real phone was used.

## What was wrong

| Fault | How it showed | What was done |
|---|---|---|
| Notifications put names and text on the disk, despite a passphrase. | A search of the whole profile, in UTF-8 and UTF-16, found both in `Platform Notifications`. They were still there after the notification had closed, and after **Erase this device**. The existing test searched only the site's own folders. | With a passphrase, a notification gives only a count. A tab asks the worker's state and not its own copy of the status, since another tab may have set the passphrase. |
| A front with a new address cut off every browser for good. | Reading `Profile::use_cluster` showed that only the command line could call it for a member, and the new export's policy forbids the old address. A test then confirmed it. | At each start, the page gives the device the link that the app was published with. |
| A caller that asked for files and never read them kept its connection. | Twenty such callers still held theirs after 135 s. Keep-alive probes don't apply while data waits, and only tunnels had a limit on stalls. | `TCP_USER_TIMEOUT` of two minutes, on every caller's socket. |
| A link with a space in its key was called cut short. | The parser drops white space, but an address bar has made it `%20` by then. An escaped `>` or `”` after the key, or a plain `!`, did the same. An invitation hid this, because its code is read leniently and comes last. | Each term is cleaned again once it is decoded. |
| A phone without a network was told to run `device use-cluster`. | Signing up while cut off. | The page drops that sentence in a browser. |
| Chromium can drop a notification that is put up while the list of them is read. | The test of notifications, which polled that list, failed once in 12 runs. In a trial, 30 of 40 were lost with polling and none without. The page reads the list to close a chat's last notification, just as it shows the next. | The page does both under one lock. No test shows the page's own loss. |

A member follows only the app's own link without asking. Anyone can write a link with the cluster's key and a front of
their own, and it would show them the device's address and let them cut it off. The command is also not `use-cluster`, which reads
files and forgets the retired nodes, and so must not run at every start.

An app that was exported for no cluster has no link of its own, so at first its devices were still cut off. It now asks before it takes an opened link
with its cluster's key, and says what a front can do. An installed app on an iPhone gets no opened links, so **Devices** takes a pasted one too.

## Notifications that outlast the device

Without a passphrase, names and text still went into the profile, and stayed after the device was erased. We tried to get rid of the record in
Chromium, and searched the profile once the browser had closed, and again after a restart.

| Tried | The text |
|---|---|
| Closing the notification, or first replacing it under its tag | Stayed |
| Unregistering the service worker | Stayed |
| `Clear-Site-Data: "*"` | Stayed |
| 40 more notifications of 0.9 MB, to make the database compact | Stayed, in another file |
| The page's own `Notification`, which phones and service workers don't have | Was never written |

So a notification now has no name, text or chat's id unless the user turns previews on, past a warning. `lanternpost ui` uses the last kind, and keeps its previews.

## A refused sign-up changed the way in

`signup`, `link` and `recover` adopted their link's front before they looked for an account. A member now ignores that front. A device that is
still joining tries it, since its first may be dead, and goes back if the command fails. If it is killed meanwhile, it keeps the new one.
The page also takes back the link that it keeps for the account's next device.

## What is left

- Some rarer messages still name a command or a home.
- A link with another cluster's key takes the whole timeout of 10 s to be refused, with the right cause.
- A bidi override reorders the rest of its own message or label. In a message it reached neither the time nor the text of a link.

## What held

| Tried | Result |
|---|---|
| Invitations that end in `.`, `!`, `>` or `”`, or have spaces in the code | Each signed up. |
| A link cut in its key or its code; one that is used, expired, for another name, or another cluster's; none; a taken name | Each named its cause. After a used link or a wrong key, a good link worked in the same browser. |
| The browser killed 0.7, 1.3, 1.8 and 2.4 s into a sign-up, on a line of 200 ms | Three came back at their shares. The first came back at the start, and finished when the name was typed again, without the invitation. |
| Killed while it waited for approval | It joined once it was approved, though it no longer showed its code. |
| Killed 0, 30, 100 and 250 ms after **Send** | Each message was saved once. |
| Two tabs that sign up; two that write offline, of which one is then closed | One account. Three messages, in order, 0.8 s after the line came back. |
| A node and the front killed together | The next message was saved after 4 s. |
| Linking a second browser, and a native device by a link in `<…>.` | Both read the history. |
| Recovery from two numbered shares, one in capitals | All history came back. The browser that this removed showed nothing newer. |
| HTML, a `javascript:` address, 400 letters without a space, 450 combining marks | They stayed text, within 390 px. |
| The profile, searched for a sent text, a draft, the passphrase and the shares | None was there. |
| A test's own listener, named to the front in the path, in `Host`, in an absolute address and by `CONNECT` | It was never called. |
| Random bytes, a head of 100 KB, a text frame, a frame of 1 TB, a second preamble | Each was refused at once. Silence was given 10 s. |
| Fifty tunnels that write to frozen nodes | The front grew by 4 MB, and then took no more. |
| Four tunnels that sent 6 GB of pings and read no pong | It grew by 9 MB at first, and then not at all. |
| The front's log, after a sign-up and a send through it | It was empty. |

## What was read

- **`gates.rs`.** A vouched connection gives back the front's place and its permit before it lines up as its caller's, and keeps only its descriptor.
  It can line up again only once, since a second preamble goes to TLS. No fault was found.
- **`pin`.** The authorities in the fixtures of 0.2.0 and 0.3.0 have exactly the subject and the key's prefix that it assumes, and both releases made
  only P-256 keys. `stored_data_of_every_format_still_opens` and `a_device_does_not_speak_to_a_removed_node` passed.
- **`Profile::use_cluster`.** It keeps the retired nodes when the front changes. A native device went from a front to the nodes, to a dead front and back.
