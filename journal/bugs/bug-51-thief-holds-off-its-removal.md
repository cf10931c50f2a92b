# Bug 51: a thief held off recovery, or kept its own removal from being confirmed

## How it showed

1. A stolen device wrote 100 rotations with notes of 256 KiB. On a line that brings 12 MB in a command's time, ten
   attempts at `recover` all timed out, and the thief stayed in. With 1 GB of notes, a recovery took 2.1 GB of memory.
   `device remove` waited in the same way.
2. On a cluster of 288 shards, a stolen device founded 128 groups in each. The answer to `Removal` was then larger than
   a frame, so no cut was ever written.

## Cause

1. No fact was written before every fact's secrets had been fetched. A recovery kept those in memory only, so each
   attempt started again.
2. The limit on listed cuts was for each shard, and the gateway added them all up.

## Fix

1. Once the secrets run to more than one page, a removal is written from the public facts alone. It brings in no one, so
   no one needs its links, and the next fact mends them. With one page, which is the usual case, nothing has changed.
   What the recovery key opens is now stored, encrypted under that key. So a repeated recovery goes on where it
   stopped, its memory is bounded, and a device without the shares still learns nothing. The rows are deleted at the end.
2. An answer lists at most 16,384 cuts, shared evenly among the shards.

Refusing notes on rotations would not have helped. Other facts need notes, junk links are as large, and enough small
facts do the same.

## Tests

In the simulator: `long_notes_delay_no_removal_and_a_repeated_recovery_gets_through_them`,
`a_device_removes_a_thief_before_it_has_fetched_its_long_notes` and
`the_cuts_of_a_thief_who_wrote_in_every_shard_of_a_large_cluster_fit_a_frame`.

## Cost

A recovery writes each epoch to disk once more. After a flood, the thief is out at the first attempt, but the owner
still has to fetch all that it wrote before the recovery ends or the removal is confirmed, which may take repeats.

## A thief who outran the facts

A removal still needed the public facts, of 1 to 3 KB each, and no limit refuses small rotations. With eight facts in each attempt, a thief who added twelve between attempts was still in after 20.

A removal that is still more than 16 facts or a page behind after 1.5 s now votes with a [ballot](../decisions/ballots.md), which needs no facts. That bars the thief, which ends its writing, and the device removes it once it has caught up.
Where removals take several devices, each signs on the heads that it holds, and the last one's ballot bars. The tests are `a_device_removes_a_thief_who_adds_facts_faster_than_its_line_brings_them`
and `two_devices_remove_such_a_thief_where_removals_take_two`.

## A recovery with no device left

The recovery key has no ballot. Once the facts run to a second page, it calls `HoldFacts`, and the store refuses every new fact of the devices but a removal. That ends with the key's own first fact, or an hour after its last call.
Two other ways were only weighed. A bar by the recovery key would have put a key that is no member into every rule on votes. A removal on the heads at hand would silently void any policy set since.
The thief can still read until the removal. The tests are `a_recovery_outruns_a_thief_who_adds_facts_faster_than_its_line_brings_them` and `a_recovery_that_is_given_up_holds_the_devices_back_for_an_hour`.

## Left

A device can't bar one that it has not yet heard of. The shares have no such limit.

## Attempts to break it

A recovery was stopped on a slow line just after its removal, and finished on another device. The shares were then replaced, and a third device
recovered. It read all the history, including what had come under the thief's key:
`a_recovery_that_stopped_after_its_removal_is_finished_elsewhere_with_all_history`. A thief who is only barred could still add facts, which is
[a bug of its own](bug-new-barred-device-writes-facts.md).
