# After a reload, one shard's outage stopped all of a page's sends

**Found by** a model that tested the browser and the connectors, with two of seven nodes dead.

**Cause.** A worker gets no time to stop when its page goes. The next one could not tell its files from [a copy of a running home](../decisions/copies-of-a-home.md), so it waited for every shard.

| Option | Verdict |
|---|---|
| End the sender session whenever nothing is in flight | Nearly every message would cost a commit at the account's shard, and would depend on that shard. Not built. |
| Mark the home as complete while idle, and keep the session | A copy from an idle moment would pass for the original. Unsafe. |
| Ask the worker to stop in `beforeunload` | It is a race, and phones don't fire that event. Not built. |
| Let the tab witness the end | Chosen. |

**Fix.** Each worker has a random id. The vault holds it while that worker is in a session and knows all that the device has sent, which adds a row to a commit that is made anyway.
A tab notes the id in `localStorage` when it ends its worker or is itself unloaded. A worker that finds the same id in both places takes that for a clean stop. A copy of a running profile has no such note.

The note counts for a minute, since a slow backup could hold it beside files from before the last sends. So a page that is opened later than that, or after the browser was killed, still waits for every shard, as any device does after a crash.

**Test.** `a_process_that_was_seen_to_end`, in `sim/tests/chats/homes.rs`.
