# An old leaving was confirmed in place of a new one

An independent model tester found it, on real processes. [An earlier fix](bug-new-unreachable-after-a-change.md) had caused it.

## How it showed

Someone left a group and was added again, and a restore or a rollback lost that joining. `group leave` then said `confirmed` and wrote nothing.
The admin put the joining back, and the account was in the group.

## The cause

So that a leaving could be repeated, a refusal counted as done whenever the log showed that the account had left, however long ago.

## The fix

A device notes each leaving of its own until it has called it confirmed, with the era and the joining that it ends. Only that leaving can be resumed.
Comparing the leaving's date with the era would not do, since nothing announces a rollback, and a device that is out sees none of the later entries.

**Cost.** One small row until the confirmation. The account's other devices can't resume a leaving, nor can a device after a restore or a rebuild of its cache,
or one that was killed before the store answered. They are told that the account is not in the conversation, which is true.

## After a rollback

If a rollback lost a joining that followed an unconfirmed leaving, a repeat confirmed that leaving, and the admin then put the joining back. A model review read this from the code, and the simulator showed it.
The device can't know of the joining, and can write nothing while it is out. So it notes the repeat, and leaves again if a joining is repeated in that era.
The test is `a_leaving_that_is_confirmed_at_its_repeat_outlasts_a_joining_that_a_rollback_had_lost`.

**Cost.** The account is seated until that device connects. A joining that came after the repeat, and that a rollback lost before the device saw it, is undone too. The admin can add the account again.

## The tests

`an_old_leaving_does_not_pass_for_one_that_follows_a_lost_joining` fails without the fix. `a_leaving_can_be_repeated_but_a_removed_account_is_told_that_it_is_out`
used to ask that another device could repeat the leaving, which is this very bug. It now repeats it across restarts of the same device.
