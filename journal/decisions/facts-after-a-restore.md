# Facts after a restore

A restore loses the facts written since the backup, while devices keep theirs. At first only a fact's
author could submit it again, because no one else had all its seals, and only while it could sign in.

## What that broke

A model review found the first of these by reading. The independent check hit the others by restoring
under device churn.

- With the author gone, a removed device was a member again, and contacts who held the removal could
  not send.
- The other devices of that account could never change it again: their heads named a missing fact.
- A device linked or recovered after the backup could not sign in, so it could not give back the facts
  that added it. The devices that its recovery had removed stayed in.

## Options

| Option | Verdict |
|---|---|
| A member that holds the lost removal removes those devices again. | Not enough. An epoch is safe only if it descends from every revocation that the sender holds, and the new removal can't descend from a fact that the store lacks. `a_lost_removal_that_no_member_holds_is_made_again` shows the contact still blocked. |
| The store takes a fact without its secrets. | Not built. New devices would lose the links behind it, and it weakens S1 for everyone. |
| Every holder gets every seal of the latest 64 facts, and gives back whatever it holds. | Chosen. No rule changes: the store judges the same bytes as before. A seal opens only for its own holder, and the store has them all anyway. It costs about 1.2 KB for each holder and fact. |

A device that the store has forgotten submits as a guest. The gateway first asks whether the batch's
first author is a holder, so a stranger's facts never reach the log. An account that is newer than the
backup repeats its sign-up, which works only where no invitation is needed.

A lost grant may now meet heads that the store has gained since. It then goes back in one batch with the
facts after it and a new rotation. A guest learns of those heads from the store's refusal.

## Edits after a restore

A device numbers the messages that it reads after a restore from 2^40, so that they sort after the lost
ones. A device linked later has seen no restore, and does not. Edits, deletions, reactions and replies
name their target by that number, so between such devices they missed it for good. The app now looks for
the target's id at the same place under each count of restores. Read marks have no id, and still differed.
[Places now jump at the store](groups-after-a-restore.md), and this is needed only after disks are rolled back by hand.

## Checks

- The independent check's restores under churn no longer strand a device. A fourth run showed an account
  stuck all the same: its commands each ran in a new process, which ended before the background work got
  to the lost fact. Now `sync` and every change give the facts back first.
- With the other seals withheld, the test whose author is gone fails. With them it passes.
- The backup's cut is tested on real nodes. One sender counts through 24 groups, each number saved before
  the next is sent, while another account rotates. What is restored must be 0 to n with no gap. With the
  nodes pinned 100 ms apart, the test fails.
- The test of a lost recovery used to assert that the heir stayed out until the recovery was repeated.
  It now asserts that the heir is back before that, and the rest as before.

## A wrong guess, and what is left

The simulator's rollback puts old disks on all nodes with no new era. I took that for a restore, and a
test failed with unreadable messages: a device whose account lost nothing can't tell, and keeps a key
for a generation whose number is used again. A real restore always has a new era, and the new tests give
one. Rolling every disk back by hand remains unsafe.

Changes to groups are given back [in another way](groups-after-a-restore.md). A device's lost removal is refused for good if its author has been put out
at the restored store, and it stays lost if only contacts hold it.
