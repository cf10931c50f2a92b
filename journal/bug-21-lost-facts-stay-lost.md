# Bug 21: after a restore, a lost removal never comes back

## How it showed

A restore lost a link and a removal. The removed device linked another, so that a link now took two signatures. The lost
link was refused, and with it every fact that descended from it. The remover said that it was current, while the removed
device read new mail. With no thief at all, the same crossing left the approver unable to send or to change its account.

## The cause

A fact that was given back was judged by today's threshold. Receipts (S8) had mended that for the first three days.
Tests of the neighbouring inputs found five more ways to the same end.

| Form | Cause | Fix |
|---|---|---|
| The remover returns after the three days | The fact was judged as a new one again. | A member may give a fact back at any time, if its author is still a member. |
| The thief first writes 70 rotations | A device offered only its latest facts: as many as were lost, and 64 more. | It also offers each fact that the cluster has not shown since the restore, which the receipts' eras tell. |
| A device or contact first heard of the removal 70 facts later | Only the last 64 facts of a page had receipts. | Every fact has one. |
| A device's own link lies over 256 lost facts back | It can't sign in to ask, and offered its latest 256. | It offers twice as many each time. |
| A fact can't come back | The device said that it was current. | It is not current, and `sync` says why. |

## Why not take every receipt for ever

A thief could then keep the receipt of a lost removal of the owner's device, and use it years after its own removal. A
device that was linked and removed after the backup could bring back its link alone. So a late fact needs a member to
give it, and an author who is still a member. A late removal goes through S7, so a thief who is still a member gains
nothing over removing that device afresh. If it would void a device, it counts as a vote: the targets are barred at
once, and go out three days later.

## The tests

`lost_facts.rs` among the simulator's account tests has one for each form. Each failed before the fix.

## What it cost

64 bytes on the wire and a row in the cache for each fact past the last 64 of a page. Commands in the Raft log have a new
kind of origin.

## What is left

A lost fact is still refused if it comes after the three days and its author has been removed or barred since, or if it
was fetched from version 0.2.0, has no receipt, and misses today's threshold. A device that holds one says that it is
not current, and can't change the account until another device has made the same change. Making the change afresh on the
cluster's heads, from that device itself, was not built.
`known_issue_a_device_carries_on_with_a_late_lost_removal_whose_author_is_out` shows it.
