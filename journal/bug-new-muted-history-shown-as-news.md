# A muted conversation's history was shown as news after a link or a rebuild

**How it showed.** In the check of the promises, with no fault. A device was linked, or rebuilt, while a block muted a
group. After the unblocking it printed all of that group's old messages as new, and the rebuilt one did so a second time.

**Cause.** A new device learns where history ends from `Moved`, which leaves muted conversations out. Whatever it finds
later is news.

**Fix.** An answer to a new cursor also says where each muted conversation ends. The device, or the one that links it,
takes that as the end of history, and still fetches nothing.

**Options.** Listing them as ordinary heads would make each new device fetch the flood that the block is meant to stop.
Judging by the time of each entry would let a node's wrong clock hide new messages.

**Test.** `what_was_muted_at_a_link_or_a_rebuild_is_history_and_is_not_fetched` in `crates/sim/tests/requests.rs`.

**Cost.** The answer `Moved` has one more field, of at most 16,384 entries.

## Attempts to break it

Eight groups of two blocked strangers were muted, and a device was rebuilt meanwhile. After the founder of those with
messages was unblocked, its `sync` printed none of them.

A device was also linked, and another recovered, in the middle of a block. After the unblocking each printed just the
messages that had been saved since it joined, also in a group that was made meanwhile.
