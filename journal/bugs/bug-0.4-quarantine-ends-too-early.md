# A quarantine ended before the lost removal was back

**Found by** models that built and tested the [quarantine](../decisions/roll-call-after-a-restore.md).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A device that had missed a removal let its target in. | Any two witnesses vouched. | Every witness that is still a member is awaited. Two devices can remove a lost one at once. | `a_device_that_missed_a_lost_removal_does_not_vouch_for_its_target` |
| `status` on 0.4.0 did so too. | A sign-in stood for that version's check-in. | The gateway waits for the call that follows its giving back, or for a send. | `status_of_0_4_0_gives_no_removal_back_and_so_does_not_vouch` |
| A removed device left its account's groups, and so passed their admin posts on. | Every departure passed. | A leaving waits. Removing others still works, since an owner may need that. | `a_device_in_quarantine_gives_no_group_away` |

**Cost.** An account of three or more devices now waits for its last sleeper, as one of two always did.

A model that tested these fixes found two faults. An account of one fact makes no such call, so its device of 0.4.0 never checked in. Its sign-in counts again (`the_only_device_of_0_4_0`).
And removing the second of two witnesses ended no quarantine, since two still had to check in. Only a replacement of the shares now needs that (`a_device_whose_link_was_lost_helps`).
It also found that a group kept waiting for an admin whose devices of 0.4.0 stayed connected, since nothing told them that their account's wait was over. Gateways now ask once a minute (`an_admins_devices_of_0_4_0`).

Counting that sign-in let `status` on 0.4.0 vouch for shares whose replacement was lost, and a thief could then replace them for good. The check-in was needed only for the account's first change, so that change now stands for it, and counts at once (`status_of_0_4_0_does_not_vouch_for_the_replaced_shares`).
