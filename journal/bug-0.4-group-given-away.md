# A stolen device gave a group away for good

A model that checked the known bugs showed it on real processes.

## How it showed
An admin's stolen device added an accomplice and handed the group over. The owner removed the device at once, but could not remove the accomplice, who put her out and read on.

## The cause
A handing over was final. We had [argued that it must be](what-proves-a-signer.md#a-group-that-is-given-away), since a past admin who can take the post back can also seat a reader. That argument covers only giving, and we had overlooked taking away.

## The fix
| Option | Verdict |
|---|---|
| Demand a second device for handing over. | Not built. A thief can pass the post on by leaving, which must never wait. |
| A new kind of fact takes the post back. | Not built. Only the store can date it, so any past admin and a store that lies could seat a reader. Devices of 0.4.0 would stop at it. |
| **The store admits a removal on the heads before the resignation (G9).** | Chosen. |

Devices already count a past admin's removal, and void what its target granted meanwhile. So no fact reduces differently, devices of 0.4.0 agree, and a store that lies gains nothing. The call needs no entry, so it works for an owner who is out.

An admin with regrets gets the same power. It is therefore bounded to three days, to those who gained by the removed device, and to once for each. A call has the shard read all the group's facts, so a resignation is good for 32 calls.

The tests are in `crates/sim/tests/chats/takeovers.rs`. It takes protocol version 5.

**Cost.** For three days, a new admin can be removed by the old one, and so can the members whom the resigning device added.

## What is left
The owner needs the heir to appoint her. Members whom the accomplice removed stay out until an admin adds them. A resignation that a restore lost, and that was given back, has no entry to date it, and can't be undone.
