# Skipping places after a power cut

**Found by** a model that checked the known issues, as five faults after a rollback.

| How it showed | Test, which was expected to fail |
|---|---|
| Devices gave one message different `seq`s. | `a_message_has_one_seq_on_devices_from_before_and_after_a_rollback` |
| A send that others had seen was called refused. | `a_send_that_was_shown_is_not_refused_after_a_rollback_that_lost_nothing_else` |
| A new device hid news. | `a_message_is_news_although_its_sender_and_the_clocks_went_back_with_the_store` |
| It showed history as new. | `history_stays_history_although_a_rollback_has_lost_a_link_and_300_messages` |
| It showed news out of order. | `a_long_history_keeps_order_after_a_deep_rollback_and_a_restore` |

**Cause.** A shard can't tell a rollback from a power cut, and acted as if it knew that it was the second. So it used the lost places again, and vouched that what it lacked had never been saved.

**Fix.** It does what is right in both. A replica that goes on with too few to vouch for it stores the term, and tells those whom it later vouches for. The next leader logs a `Skip` before any other command.
Each log then leaves out 16,384 places, and four for each second since the shard's last entry. The store tells a device which lost places are skipped, and the device then keeps the store's numbers and its end of history, as after a restore.
It also tells when the last skip was, so a send that left before then, or within a minute, ends as unknown. All this waits for `cluster upgrade`.

## Options

| Option | Verdict |
|---|---|
| One floor for the shard, by the clock alone | [Built earlier.](../bugs/bug-38-two-seqs.md#after-a-rollback) 300 quick messages outran it, and so did a clock that went back. The fixed part closes both. |
| The fixed part alone | Disks that are booted twice would collide. `disks_that_are_booted_twice_give_each_message_a_seq_of_its_own` needs the clock. |
| A count of writes in the node's folder, so that old data waits for the operator | It sees nothing if the whole machine is put back. Not built. |
| An era at each power cut | There are only 255, and each ends invitations. |

The earlier attempt was also dropped because the simulator finds lost entries by gaps. It now accepts a gap only if the running hash shows that nothing lay in it.

## Wrong guesses

- A founding also starts with no one to vouch, so at first every log began at 16,385. A replica now needs an entry of its own.
- The store first called only readable places skipped. A new check in the mode `rollbacks` found two `seq`s in 21 of 109 stories, in which the rollback had lost a joining. The truth about other places would show a past member how much has been written,
  so for those it says only whether the shard has ever skipped.

## Cost

After a power cut, `seq` jumps, and a device needs a few more reads for each conversation's first message. With one replica, every reboot is such a cut. A send that is in doubt across it, or in the next minute, is never called refused.
An append reads no further key. We did not time it.

## With a ledger

A conversation could lose more than is skipped: the lost time might hold several power cuts, or a flood. We weighed three cures.

| Option | Verdict |
|---|---|
| Skip faster by the clock | Each start must skip 16,384 beyond the one before, so the rate would have to be thousands a second. A laptop that is off each night would spend an era's places in two months. Not built. |
| Reserve places in the ledger ahead of their use | It needs a new object, and either messages wait for the ledger or the reservation can be outrun. Not built. |
| **Have the ledger show every such loss** | Chosen. A shard that lacks a record already stops, and `trust-disk` then begins an era, in which no place is used twice. |

So an opening now stops if the ledger's latest base is under a claim that the disks don't know, and a log that reaches a multiple of 8,192 has an empty record written.
What goes unnoticed has lost no power cut, and about half of a skip at most. `disks_from_before_a_power_cut_stop_until_they_are_trusted` and
`disks_that_lack_half_as_many_messages_as_logs_skip_stop_until_they_are_trusted` both served without that. A busy shard pays one PUT and one LIST for 8,192 messages at most.

## What is left

Without a ledger, or while it is down, a conversation may still lose more than is skipped, and [no design](../bugs/bug-38-two-seqs.md#what-no-design-can-do) mends that.

Machines that are put back with their memory skip nothing. If they lack no record, nothing outside them knows, so a send that was shown can be called refused. Devices then do what they did before, which the simulator's `roll_back` still tests.
A record for each minute with a message would narrow that, but adds 90,000 objects a day to a ledger that every recovery reads. A device could also notice that the cluster's uptime has fallen behind its own clock, but any step of that clock would then leave its sends unconfirmed. We built neither.
Nodes that boot with slow clocks [no longer make a shown send refused](../bugs/bug-0.4-wrong-clocks-hide-news.md). By their code, devices of 0.4.0 still add 2^40, and after a rollback can hold a message whose hint names a skipped place until its sender writes there again. One try did not show that hold: the released 0.4.0 program read and wrote across a power cut and a rollback.
