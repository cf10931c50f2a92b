# A successor dropped a member whose account a restore had lost

The ledger, stamps and repeats that this file describes are gone. [Signed facts](../decisions/groups-on-the-device.md) have replaced them.

## How it showed
An independent model tester found it, on real processes. After a backup, eve signs up, and ada adds bob and eve. After a restore, ada leaves before eve has connected. Eve, whom no one had removed, then stayed out, and no one was told.
[The fix for a removed member who was added again](bug-new-successor-undoes-a-removal.md) had brought this in. Version 0.2.0 loses her too.

## The cause
That fix took an admin's leaving to follow all its repeats. But the store seats no account that it lacks, so ada's repeat failed and her leaving went ahead. Bob's device then forgot eve, as it would someone who was removed.

## The fix
Bob's device can't tell the two apart, and ada's can. So before she leaves, she now *hands on* each joining that she could not repeat, in a key record that changes no one and names that account in its id. Members keep such a joining, and the successor repeats it once the account is back.
A handing on can only keep a joining that a device already holds, so it gives an admin no way to seat a stranger.

| Option | Verdict |
|---|---|
| The leaving waits for the account. | Rejected. The account may never connect. |
| Members keep whoever's account was lost, or keep everyone if the admin says that something failed. | Rejected. Either seats a member who was removed as well. |
| The admin hands a joining on as soon as it fails. | Rejected. A later joiner is not shown that record, so each would have to be written again after every joining. |
| **The admin hands it on just before leaving.** | Chosen. It writes nothing in an ordinary restore. |

**Cost.** There is one more kind of stamp, which 0.2.0 ignores. Such a leaving takes up to four more key records, or one for each lost account if a departure was lost too. If no such record can be written, the leaving is refused.
An admin on 0.2.0 hands nothing on.

## The test
`an_admin_who_leaves_hands_on_the_joining_of_an_account_that_the_restore_lost` fails without the fix. It covers a leaving that was lost too, a successor whose own account was lost, and a lost account that had been removed and must stay out. The tester's script passes.

## Attempts to break it
Another independent model tester found two regressions, on real processes. Both stories went well under 0.2.0.

- If the restore had also lost another member's removal of a device, no key record could be written. The leaving needs none, so it went ahead, and every member forgot the joiner. It is now refused, with its cause, until that member connects or is removed.
  `an_admin_who_can_write_no_key_does_not_leave_a_lost_joining_behind` shows both ways out. The tester's stories expect the leaving to succeed, so they still fail, but with the admin still in and no one dropped.
- The store takes eight such records at once, and then one every 2 s. With 20 or more accounts lost, the leaving timed out and blamed the network. One record now hands on everyone, if more than four are due and the admin knows of no lost departure.
  `an_admin_leaves_in_time_although_the_restore_lost_a_crowd_of_accounts` shows it. Without that last condition, a removed member would come back with the crowd.

## What is left

Nothing. A lost account is a member by the facts, and gets its seat when it returns. A leaving waits for no one, and the expected failure is now a plain test.
