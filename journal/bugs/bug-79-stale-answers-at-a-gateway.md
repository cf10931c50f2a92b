# Bug 79: a gateway took an old answer for a new one

A model review suspected these from the code. Each now has a test in `crates/node/src/calls/tests.rs`, which fails
without its fix. The tests write the peers' answers themselves, so none of the four has been seen in a whole cluster.

**A late answer passed for current.** A question goes to a replica without a barrier. That replica falls silent, another
denies it, and so it is asked again with a barrier, perhaps of the first replica. Both asks had one ticket, and whether an
answer was current was read from the latest ask. So an old "no such account" could be final. The ticket on the link now
says whether the ask had a barrier, and an answer of the other kind is ignored. A new ticket for every ask would also
work, but would throw away late answers that are as good as new ones. Test:
`a_late_answer_without_a_barrier_is_not_taken_for_the_one_with`.

**A shared page of facts was called current.** This was found beside the first. A contact's first page is kept for half
a second, and kept its flag for those who asked after the barrier. Only the call that fetched it now gets the flag. Test:
`a_shared_page_of_facts_is_current_only_for_the_call_that_fetched_it`.

**One connection could miss a push.** An author's connection is not pushed the entry that it has just been told is
saved. The gateway remembered only which connection it had last answered. If the answer was lost with its link, that was
some other entry's connection. It now remembers the entry's place and running hash too. Test:
`an_answer_stands_in_for_the_push_of_its_own_entry_only`.

**Calls behind a sign-in were counted by number only,** so one connection could hold 1,024 frames of 4 MiB. Past 16 MiB
they are now refused, with a time to retry. Test: `the_calls_that_wait_for_a_sign_in_are_bounded_in_bytes`.

The same review had three notes on the client. The repaired placeholder is part of bug 29. The manual's bot already skips
what it can't read. The manual now says that `cache/` may be deleted only while the home is closed.

**Cost.** None in speed or format: only the gateway reads its tickets.

**A guest could get a stranger's facts into a log** by putting one of the account's public facts first. That went with
[bug 55](bug-55-calls-that-no-limit-counts.md).

## The rest of what was suspected

| Suspected | What became of it |
|---|---|
| Copies at a very low rate start again for ever. | They end: [bug 71](bug-71-copies-start-again.md). `[tuning]` is now checked at a start. |
| Any node can drain or remove another. | Open, under [bug 48](bug-48-removed-nodes-get-back-in.md). |
| A replica that is lost during a flush counts as flushed. | Fixed with [bug 1](bug-01-failed-read-in-apply.md). |
| Nodes that all move at once never meet. | [Fixed](bug-79-all-nodes-move-at-once.md). |
| Strict TLS clients, clients with no exporter, `HEAD` and 426, a balancer's checks, SIGHUP | Fixed, each with a test in `crates/server/tests/cluster/tools.rs`. |
| `cargo install --git` ignores the build's settings. | The manual installs from a clone. |
| Erasing a replica does not promptly free its keys. | Fixed: `erasing_a_replica_frees_the_space_of_its_keys`. |

Erasing only wrote a tombstone for each key, so the space came back when compaction reached them, which on a quiet node is never. It now first drops the tables that lie wholly
within the replica's keys. We had feared two things of that, and the order of the steps answers both. An older value in a table that straddles the range comes back, so the
tombstones are written afterwards, for whatever can then be seen. A crash could leave a checkpoint with half a state, so the checkpoint is deleted before, and its tombstone lies outside the range.
`erasing_brings_back_no_old_value_and_spares_the_neighbours` covers the first. The straddling tables still wait for compaction, but their size does not grow with the replica's.
It costs one more small table for each erasure, which also waits for a compaction that is under way.

## Attempts to break it

The four fixes at the gateway were read again, and the whole workspace's tests were run on them. A bot that reconnects with more than
16 MiB to send has all of it saved, in order: `a_bot_that_sends_more_than_may_wait_for_its_sign_in_loses_nothing`.

In the simulator, two devices of one account sent side by side while the links between nodes were reset 20 times. Over 40 seeds no device missed a message:
`every_device_is_pushed_every_entry_although_links_between_nodes_keep_breaking` keeps five of them. It was not run without the fix.
