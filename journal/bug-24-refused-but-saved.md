# A send was called refused, and was saved

## How it showed
1. A `send` was suspended with a message in flight, and the owner and the nodes died. A `sync` printed the send as settled and
   refused, and exited. The `send` woke, repeated the message under the next owner, and it was saved.
2. `send --key` was saved, the cache was deleted, and the cluster went down. The repeat exited 3 with the same id. A home that was put
   back from a copy did the same.

The black-box check found a third, after a first version of the fix had been written. A new owner fenced a send, found it saved, and dropped its note.
The same send, resumed, then ran out of time before the device could read it back, and was refused.

Reading showed a fourth. `send --keep-trying` tried an unconfirmed send again under its id, after a `watch` might have printed that id as refused.

## The cause
Refusals that had been told were kept in one process's memory. And a keyed send was refused whenever this call's copies had not been
saved, whatever an earlier call had done.

## The fix
A refusal goes into the vault before it is handed to a reader, and a resumed send looks there, with or without a key. A row is kept until a new call asks for that id, at about 80
bytes each: any bound would be a guess at how long a process can sleep.

A send under an id that may have been used is refused only if the device can show that the id is unused. Its cache must hold its own
chain as far as the vault's mark of its latest save, and as far as the store has said that it reaches. For a caller's key, the process must also have caught up once, or begun its run at the store, since nothing
else tells an old copy of a home from the real one. Otherwise the send is unconfirmed, and is settled from the chain. This replaced the
narrower check for a send that is repeated after a kill.

Without a key, `--keep-trying` now repeats an id only while it is in doubt, and draws a new one after a refusal.

The black-box check no longer excuses a keyed refusal of a message that was already stored. It did demand that a new key be refused in an outage, and
failed on a process that had started after the nodes died. That process can't know. Leaving all keyed sends out of that judgement was too wide, and hid two needless doubts: a process
that had caught up called a new key unconfirmed if another send of its own was yet to be read back, or if it could not read its own cut in a group that it had left.
The record now names the process that ran the device, and a keyed send is excused only if that process had not been seen to catch up.

## Options
Trusting the home unless something shows it to be a copy would have kept "refused" for a new key during an outage. But offline nothing
can show that, and "unconfirmed" is never false. `send_with_id` does trust the home: its ids are drawn by a program for one message, and each
doubt costs the store a fence.

## Tests
`a_refusal_that_was_told_binds_every_later_owner`, `a_refusal_that_was_told_ends_a_resumed_send_under_a_key_but_not_a_new_one`,
`a_resumed_send_that_a_fence_found_saved_is_not_refused_while_it_cannot_be_read_back`,
`a_key_that_the_home_has_forgotten_is_not_refused_while_the_cluster_is_down`, and
for the other side `a_key_that_is_known_to_be_unused_is_refused_while_the_cluster_is_down`. The change to `--keep-trying` has no test that fails without it.

## What it cost
A keyed send from a process that has not reached the cluster exits 4 where it exited 3, even if its key is new. There is a new table in the vault.

## What is left
A key, like the id of a message that the page keeps, is meant to be tried again. So a `settled` event that says refused speaks for the tries
so far, and a later try, also one that `--keep-trying` or the page makes by itself, may save that id.
