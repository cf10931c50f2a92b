# A message under lost keys keeps its readers from being current

**Found by** a model that tested [the fix for lost rotations](bug-0.4-lost-rotation-stops-a-group.md). Both forms are open. That fix has since been [undone](bug-0.4-removed-device-reads-under-a-lost-epoch.md), so sends stop too.

**How it showed.** `trust-disk` lost a change to Ann's account, and kept the message that she wrote after it. Sends came to work again, but Bob's `sync` kept exiting 4, even after he left the group.

1. A rotation was lost, and Ann never connected again. Removing her from the group did not help, nor did closing her account.
2. A recovery was lost, and Ann recovered again. It did not help that the first recovered device connected. Until it did, sends were refused with words that blamed the network.

**Cause.** In the first form, `Receiver::read` waits for the lost epoch until the account's facts say that the device is out. It looks at neither the account's seat nor its closing. We have not traced the second form.

**Fix.** None was tried, since these were found too late for a change to what a device accepts. The first form could show a placeholder once the account is out. That needs proof that `sync` still prints the text if the epoch returns.

**Test.** `known_issue_a_lost_rotation_is_not_awaited_once_its_account_is_out_of_the_group` and `known_issue_members_become_current_after_a_lost_recovery_is_made_again`.
