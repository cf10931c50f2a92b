# Bug 30: the news that a device was added was lost

**How it showed.** After a `sync` whose pipe was closed, no later one printed the `account` event. A `watch` that heard
of a change while the cluster had no majority never printed it either. That event is how an owner learns that someone
has let a device in.

**Cause.** Events were recorded as told before they were printed. And the questions for changes and for proposals were
asked together, under a limit of 1 s, and given up in silence. `watch` asked again only at the account's next change.

**Fix.** `crates/app/src/news.rs` prints each event, waits until it has been written, and then records it. A lock keeps
two readers from printing the same one. Changes are told first, from what the device holds if need be, so they don't
wait for the question about proposals. `sync` exits 4 if either question gets no answer. `watch` tells the news beside
its messages, and tries again each second until it has worked.

**Option.** A longer limit within the loop of `watch` would have held messages back for as long as the account's shard
was down.

**Tests.** `news_of_the_account_waits_for_a_reader_that_can_print_it` and
`news_that_a_watch_hears_in_an_outage_is_printed`, in `crates/cli/tests/binary/reading.rs`. Both failed before the fix.

**Cost.** A kill between printing and recording prints the event twice. The two questions now follow each other, which
adds a round trip to `sync`. A home has one more lock file, `news.lock`.

## Attempts to break it

Another device rotated the keys. Five runs of `sync` to a full disk followed, and fourteen that were stopped behind a
full pipe. The event was printed exactly once. Both first cases pass.
