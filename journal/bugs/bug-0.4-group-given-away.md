# A stolen device gave a group away for good

A model that checked the known bugs showed it on real processes.

## How it showed
An admin's stolen device added an accomplice and handed the group over. The owner removed the device at once, but could not remove the accomplice, who put her out and read on.

## The cause
A handing over is final. We had [argued that it must be](../decisions/what-proves-a-signer.md#a-group-that-is-given-away), since a past admin who can take the post back can also seat a reader. That argument covers only giving, so we tried a rule that only takes away.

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

## The fix
Any undoing is a power that an expelled admin can claim too. So the new G9 gives no power, and holds the one final step back instead. A senior admin can mend all but her own resignation, and the store refuses that
from one device of several if the heir is a newcomer whom she may have planted. [The manual](../../docs/groups.md#stolen-devices) has the conditions.

We had rejected a second device because a leaving must never wait. It need not: the admin can demote or remove the newcomer, and leave at once.

| Narrower rule | Why not |
|---|---|
| Only an heir whom this device added | The accomplice adds a second one. |
| Only an heir who passes an earlier member over | The thief removes the others, and adds them again behind the accomplice. |
| Only accounts of three or more devices | The thief first removes one of the three. |

A wider rule, for every resignation, would ask everyone who hands a group to an old friend for a second device.

`a_stolen_device_cannot_give_a_group_to_a_newcomer` and the two tests after it failed before. The refusal is one that devices of 0.4.0 know. The rule begins with `cluster upgrade`.

We wrongly assumed that a group's shard knows an account's devices. It heard only of removals and new epochs, so a stolen first device passed for the only one. An account's second device is now published too.

**Cost.** A change to a group reads and writes one more row, with about 45 bytes for each newcomer. An honest admin with several devices has to repeat a handing over to a newcomer on a second one.

## What is left
A thief can still give the group to an accomplice who was a member already, which `limit_removing_a_stolen_device_takes_back_the_group_that_it_gave_away` shows. So can a thief who can link a second device alone, as with one device of two.

Version 6 replaces this rule: [every such resignation waits](../decisions/resignations-wait.md).
