# After a restore, a send that others had seen ended as refused

## How it showed
A model review found it, by comparing the manual with P2 and C2. A message was saved and shown, its answer was lost, and a restore then lost the message. Its sender settled it as refused.

## The cause
The device took "the store does not have it" for "the store never had it". [Saving it again](bug-new-admitted-edges.md) was tried first, and failed for a sender that could no longer write there.

## The fix
A send has a third ending. It is settled as *unconfirmed* if the store lacks it and may have lost it, which any of these shows:

- The cluster has been restored, or the log has been found rolled back, since the first copy left. The note in the vault has both counts. A note from 0.2.0 counts as older than any restore.
- The device's chain now ends before the place where the message was to go.
- The device has itself seen the message in the log.

The vault keeps the id. A later try under it, by a key, `--keep-trying` or the page, may save the message, and readers that had it do not show it again. If that try is refused, it is called unconfirmed,
with the refusal's code and reason, so that `--keep-trying` still stops when trying is of no use.

I used the status that exists, and added no `unknown`. Every program already has to handle `unconfirmed`, and no `match` on `SendStatus` breaks.

## The tests
In `crates/sim/tests/cluster/edges.rs`, the first two were expected to fail until now.

- `a_send_that_was_shown_is_not_refused_after_a_restore`, which also shows that a later send is still refused
- `a_send_that_was_shown_is_not_refused_after_a_restore_and_its_senders_removal`
- `a_key_whose_first_try_a_restore_may_have_lost_is_saved_again_or_never_refused`
- `a_send_that_was_shown_is_not_refused_after_a_rollback_that_lost_the_one_before_it`

## What it cost
A `settled` event can have a third status. A send that was in doubt across a restore ends so even if it never reached the cluster. Each such id takes a row in the vault for good.

## Attempts to break it
An independent model tester found two faults, on real processes. One [stopped the Python example bot](bug-new-example-bots-die.md).
The other needed a key that 0.2.0 had left in doubt. The vault kept the id that 0.2.0 gave it, but a repeat took that id only if the device had the message or still waited for it.
So the repeat went under a new id, and was shown twice, or was called refused. An id whose end can't be known now counts as used: `a_key_that_0_2_0_left_in_doubt_keeps_its_id_after_a_restore`.

## What is left
Every disk may be put back, with no `cluster restore`, to a moment just before the message. If the sender finds nothing else missing before it settles, the send is still called refused.
The sender's home and every disk then hold what they would hold had the message been lost on its way to the cluster, where P2 demands the refusal. Only a reader that showed it could tell the two apart, and a refusal can't wait for every reader.

`a_send_that_was_shown_is_not_refused_after_a_rollback_that_lost_nothing_else` plays the first run, and `a_send_that_was_lost_on_its_way_is_refused_unless_a_power_cut_follows` the second.

The third ending is itself a broken promise, since C2 says that every unconfirmed send ends as saved or refused. It is only truer than the refusal that it replaced.

- After a restore, the store can't say whether it had the message. Saving it again [would give it a second `seq`](bug-38-two-seqs.md#a-send-in-flight-at-a-restore), so no design keeps C2, P2 and C6 together.
  `limit_a_send_that_is_in_doubt_at_a_restore_ends_as_saved_or_refused` shows it.
- A removed device can't read its chain, so it can't rule out that a key was used by a send that it has forgotten. The store lists its latest 256 ids, and if those are the whole chain, the send is refused.
  For a longer one, the device now has the store walk the chain in pages, and stops once its sends are settled. The test is `a_removed_devices_send_under_a_new_key_ends_as_refused_after_a_long_chain`.

## With a follower
Since 0.4.0, [a following backup stops the shards](../decisions/backup-as-witness.md) whose disks were put back. What is said above of such disks now needs a cluster with no follower in reach.

Since 0.5.0, logs also [skip the lost places](../decisions/skipping-places.md), so those tests pass, and what is left needs a loss beyond that.
