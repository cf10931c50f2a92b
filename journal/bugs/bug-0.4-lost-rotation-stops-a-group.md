# A lost rotation stopped a group for good

**This is open.** The fix below (`64c85660`) [let a removed device read](bug-0.4-removed-device-reads-under-a-lost-epoch.md), and was undone. Its tests are marked `known_issue`.

**Found by** a model that tested the operator's tools.

**How it showed.** Ann rotated her keys and wrote in a group. A restore with her account's shard behind, or `trust-disk`, kept her key record and her message, and lost the rotation. Her phone was gone, and she recovered with her shares. No member could send there or become current again.

**Cause.** Devices judged an entry's author at the epoch that the entry names, and waited for that epoch without end. Every later key record waited behind hers. A group's facts already had a rule for a lost epoch, and entries did not.

**Fix.** Once the store has answered twice without the epoch, a device that the account's facts do show is judged without it. A store that lies gains nothing, since that device's key could as well have named an earlier epoch.

- The key record counts. No one sends under it while the epoch is missing.
- A message under the lost epoch waits while its device is in, since that device brings the epoch back. Once the device is out, and its chain end proves the message, it shows as a placeholder. Its key derives from the epoch's root, so only those who had fetched the epoch can read it. If the epoch returns, the log is read again and the message opens.
- A key that was sealed to the lost epoch is asked for like a spoiled one.

Sends still wait until that account connects, is recovered or is removed from the group, and the refusal now names it. We first tried to have the sender replace the key. But the group's shard keeps the lost epoch on purpose, since the lost change may be a removal.

**Test.** The simulator's `lost_epochs`. In both of the finder's scripts all members now sync and send. The scripts then end as not judged, since they take the placeholder for a message that the backup lacks.

**Cost.** One scan of a table that is nearly always empty, after each fetch of facts. We did not time it.

**What is left.** If the link of the record's author is lost too, nothing shows that the record is genuine, and the group waits until that link returns. The test is `known_issue_a_group_goes_on_although_the_link_of_its_keys_author_is_lost_for_good`.

This may be what [a soak](promise-checks.md#a-soak-on-an-overloaded-machine) saw, but its record is gone. Before the fix, 700 new seeds each of `restores`, `aftermath`, `follows` and `rollbacks` showed no missing message.
