# Bug 28: a link that is approved while one shard is down hides later mail

## How it showed

One shard was frozen while `device approve` ran. The cluster healed, and a contact wrote in a conversation on another
shard. The new device's first `sync` exited 0 and never showed that message, which was only in `history`.

## The cause

The approver notes where each conversation stands, and that is where the new device's history ends. If it had no complete
answer after 24 calls, or the list was too long for the note, it left the whole list out. The new device then drew the
line at its own first connection, which can be days later.

## The fix

The approver always leaves a list. For conversations that no answer named, it uses the heads that it knows itself. If the
list is too long, the shortest conversations are left out, and all their messages are news. Both errors are on the safe
side: an old message may be shown as new, and no new one is hidden. Since any message may then follow news elsewhere, all
the first heads are 0, so that order holds.

Waiting for the shard would also be right, but then one shard's outage would stop every link.

## The tests

`a_link_that_is_approved_while_a_shard_is_down_hides_no_later_message` in the simulator fails without the fix.
The list is [no longer shortened](bug-new-link-note-is-too-short.md).

## What it cost

After such a link, long histories load oldest first, and new messages wait for them. No format changed.

## Attempts to break it

Reading found no outage in which the approver's heads are too high. But they can become so: if the store then loses those places, [later messages were hidden again](bug-new-history-ends-in-a-lost-log.md). That is fixed.

## A link now waits for every shard

The first fix left a wrong answer: what the approver had not yet heard of on the silent shard was shown as new. A model review found that. No approver can know that shard's heads, and a
later look can't tell what came before the link without trusting clocks. So the approval now waits for every shard. If its time runs out first, it says why, and adds no device.

The cost is that no device can be linked while a shard that holds one of the account's conversations has no majority. A recovery still works.
`history_stays_history_after_a_link_during_a_shards_outage` was expected to fail until now. It and two older tests required the link to succeed in the outage. They now expect
the refusal, approve again after the heal, and check the same messages as before.

## Slow disks were enough

A promise check by an independent model tester saw a device show two old messages as new. It had been linked while two of five nodes had slow disks, and no node was down. The simulator
reproduced that in 6 of 12 seeds, with writes of 2.5 s and an approver that had been away. A shard with two such replicas gives no heads, so the approver fell back on its own, as in an outage. The refusal above
covers it. `a_device_that_is_linked_while_two_disks_are_slow_shows_no_history_as_new` keeps four of those seeds, of which three showed old messages before.
