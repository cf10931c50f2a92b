# A group change that was given up landed later, and a saved one was called refused

## How it showed
1. `group add` exited 4 while the network held its key record. `group remove` of the same person exited 0. The record then arrived, and that
   person read what followed. The reverse order put a member out.
2. A change was saved through `watch`, its answer was lost, and `watch` ended. The command took the device over, began again, and exited 3.

## The cause
Only messages were noted and fenced. The second command found nothing to do and wrote nothing, so the first one's copy stayed admissible. And
a change that was repeated under a new owner was a new job, with no memory that a copy had left.

## The fix
- A change of members or a leaving is noted in the vault before it leaves, and is fenced if it ends unconfirmed or its process dies. It has no
  `settled` event, since the members show how it ended.
- A fence covers one device, and only once that device is back. So a user's change that finds nothing to do writes a key record all the same.
  Every earlier record or leaving, from any device, names a generation that this one ends. A leaving has named its generation since `LeaveAt`.
- A change that a former owner may have read can't fail under the next: any error becomes "unconfirmed". This is done where calls are handed on, so
  it also covers `rotate`, `policy set`, `device remove` and declining a proposal. An owner that leaves says which requests it has read, so the rest keep their plain answers.
- A change that an owner reads after its deadline is [not begun](bug-25-stalled-owner.md).

The vault's note alone would not have mended the second form. The former owner may have had the answer and dropped the note before it ended.

The first version wrote the needless record without asking the store who is in. `a_removal_that_ends_in_an_error_keeps_no_one_out` failed, and the question is still asked first.

## Tests
`a_change_of_members_that_was_given_up_never_undoes_a_later_one`, `a_change_of_members_that_was_given_up_is_fenced` and
`a_change_that_a_former_owner_may_have_made_is_never_called_refused`.

## What it cost
A change of members takes two more vault writes, and one that changes nothing replaces the group's key. After an unconfirmed change, a device needs
a fence before it writes there or is current. A `group leave` whose answer is lost in a hand-over exits 4, although it has worked.

## Attempts to break it
Both cases pass. In [the four runs for bug 25](bug-25-stalled-owner.md#attempts-to-break-it), one command after another added or removed the same person at random, with a time
limit of 1 or 2 s. After each change whose result was certain, a message went to the group. Of 222 such messages, that person could read exactly those that were sent while they should be in.

A second device of the admin's was tried afterwards. The first case passes on real processes when that device makes the later change. In the simulator, over 40 seeds, two devices added and removed
one person at random, while one's records, answers or fences and both's pushes were held back, and either was restarted. 377 changes ended unconfirmed. In all 297 rounds whose result was certain, that person read the next message just if they should.
