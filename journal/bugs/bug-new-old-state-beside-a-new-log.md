# Old state beside a newer log lost saved messages

## How it showed
An independent model tester found it, on real processes. A node was away, returned and was rebuilt. Within the next 30 s it was stopped, and `data/state` alone was put back from a copy, as can happen when state and log are on two volumes.
The node then voted, led and answered. `sync` exited 0 without 3 to 6 of 16 saved messages, and later rebuilds copied the hole to the other nodes.

## The cause
A replica's record names the state that it was created with. If the stored checkpoint was not newer than that, the record's was used in its place, which is right for a restored state. So an older state passed for the copy.
Once a flush had trimmed the log, another check caught it.

The tester then showed a second form, in which `sync` exited 0 with 39 of 48 messages. A checkpoint does not name its shard, and a slot's number was used again after an erase and a restart. Old state could thus pass for another shard's.

## The fix
A checkpoint that is older than the record's is damage, so the replica is set aside and rebuilt. The log keeps the highest slot that was ever used.
Naming the shard in each checkpoint would have changed a stored format and a frame.

## The tests
- `state_from_before_a_rebuild_is_not_taken_for_the_rebuilt_one` failed with "history differs".
- `no_slot_is_used_twice_so_that_old_state_cannot_pass_for_another_shards` failed too. It shows the reuse, and not a loss from it.

The tester's scripts for both forms now find every message.

## What it cost
One more key in the log.

## Attempts to break it
Another independent model tester killed nodes just after rebuilds and restores, also with backups from 0.2.0. No sound state was called old.
