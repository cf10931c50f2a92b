# A muted conversation's history was shown as news after a link or a rebuild

The independent check of the promises found it, on real processes.

**How it showed.** In the check of the promises, with no fault. A device was linked, or rebuilt, while a block muted a
group. After the unblocking it printed all of that group's old messages as new, and the rebuilt one did so a second time.

**Cause.** A new device learns where history ends from `Moved`, which leaves muted conversations out. Whatever it finds
later is news.

**Fix.** An answer to a new cursor also says where each muted conversation ends. The device, or the one that links it,
takes that as the end of history, and still fetches nothing.

**Options.** Listing them as ordinary heads would make each new device fetch the flood that the block is meant to stop.
Judging by the time of each entry would let a node's wrong clock hide new messages.

**Test.** `what_was_muted_at_a_link_or_a_rebuild_is_history_and_is_not_fetched` in `crates/sim/tests/cluster/requests.rs`.

**Cost.** The answer `Moved` has one more field, of at most 16,384 entries.

## Attempts to break it

Eight groups of two blocked strangers were muted, and a device was rebuilt meanwhile. After the founder of those with
messages was unblocked, its `sync` printed none of them.

A device was also linked, and another recovered, in the middle of a block. After the unblocking each printed just the
messages that had been saved since it joined, also in a group that was made meanwhile.

## More muted conversations than an answer holds

A model review found that a shard gave only the first 2,048 muted ends, and a gateway only 16,384, and called the answer complete. With 2,100 muted groups on one shard, a linked device showed 52 old messages as new
after the unblocking. Muted ends are now paged together with the other heads, so the cursor has to pass them. It rests on a muted conversation only if a shard gives more than three, so the few of ordinary use are repeated as before.
`a_new_device_learns_where_history_ends_in_more_muted_conversations_than_an_answer_holds` failed before that. The cost is one more round trip for every 2,048 on a shard.
