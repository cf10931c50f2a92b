# A stolen device gave a group away for good

A model that checked the known bugs showed it on real processes.

## How it showed
An admin's stolen device added an accomplice and handed the group over. The owner removed the device at once, but could not remove the accomplice, who put her out and read on.

## The cause
A handing over is final. We had [argued that it must be](what-proves-a-signer.md#a-group-that-is-given-away), since a past admin who can take the post back can also seat a reader. That argument covers only giving, so we tried a rule that only takes away.

## What we tried
| Option | Verdict |
|---|---|
| Demand a second device for handing over. | Not built. A thief can pass the post on by leaving, which must never wait. |
| A new kind of fact takes the post back. | Not built. Only the store can date it, so any past admin and a store that lies could seat a reader. Devices of 0.4.0 would stop at it. |
| **The store admits a removal on the heads before the resignation (G9).** | Built in `36674cb2`, and undone. |

For three days after an admin's own leaving or demotion, and once the device that signed it was removed, her account could remove or demote the heir, and anyone whose seat or post rested on that device.
Devices already count a past admin's removal, and void what its target granted meanwhile, so no fact reduced differently. We knew that an admin with regrets got the same power, and wrongly guessed that a power which only takes away could do little harm.

## Why it failed
A model that tested the fix on real processes emptied a group with it, in four runs of four. A founder handed her group over, and was expelled. She linked a spare device, removed her first, and then removed every member, since every seat rests on a founder's device.
No one was left to mend that. A thief of her device could do the same to a group that she had left in peace.

Another model got around the rule in two runs of two. The thief linked a second device, added the accomplice with one, and resigned with the other.

The first find asks for a narrower rule, and the second for a wider one. We weighed counting only recent grants, demanding a caller that is older than the resignation, and refusing a device that removed itself, and built none of them.
An admin with two devices can stage each of those, and still expel her honest heir. A removed member must have no power over a group, so we took the rule out before any release had it.

`an_expelled_founder_can_remove_no_one` guards against its return.

## What is left
The bug is open, and `limit_removing_a_stolen_device_takes_back_the_group_that_it_gave_away` shows it. Unless a more senior admin removes the accomplice, the members must start another group.
