# An admin's resignation waits

## The problem
A stolen device could hand its owner's group to an accomplice who was a member already, who then expelled her and read on.
[The rule of version 5](../bugs/bug-0.4-group-given-away.md) stopped only a newcomer, and a thief who could link a second device got around even that.
The fix before it took a handing over back, and so let an expelled founder empty a group.

## The rule
An admin can reverse all that her device did while she keeps her post. So the store refuses the loss of that post, notes the request, and takes it
when it is repeated after three days, by a second device, or just after the shares were used. Nothing happens by itself, and no one gains a power.
The home keeps the request and repeats it.

## What we tried against it
Each row is a test in `crates/sim/tests/chats/thieves.rs`. The last five changed the design that we had been given, which held only a senior admin's resignation and asked only for the second device's age.

| Attack | Answer |
|---|---|
| Remove the owner's other device, and resign as the only one. | An only device waits too. |
| Ask, be removed, and let the request ripen for a later thief. | A request goes with its device, and counts for nothing while that is barred. |
| Wait out a restore's lost time. | A restore starts the wait again, as it does for a removal. |
| Link a device, ask with that, and second with the old one. | Both must be three days old. |
| Use a ripe request of the owner's for another heir, or a year later. | A request names its heir, and lapses after 30 days. |
| Remove every member and leave, so that there is no heir. | It waits if the admin has changed the members in the last three days. |
| As a junior admin, add an accomplice and leave, so that the owner can't remove him. | The same condition holds for any admin. |
| Resign in the hour after the owner has replaced her shares. | The shares speak only for an account's only device. |

The group's shard does not know how old a device is. Putting that in the device set would have changed a stored row and sent it to every shard.
Instead the gateway asks the account's shard, and only after a first refusal, so an ordinary leaving waits for nothing more.

`shares use` on an only device writes no fact, so the cluster never saw the shares. We first had every such recovery write a rotation, and a test rightly
objected that repeating a recovery must change nothing. Now the shares sign a rotation only if a resignation is waiting. They don't finish it: an owner who
uses her shares against a thief would hand her group to whomever that had just appointed.

`group stay` at first cleared only the home's row. The store kept the request for 30 days, so one stolen device could second it and leave at once. It is now withdrawn at the store. The store also remembers
which other devices had asked, and refuses each one's next try. Otherwise the asker's own repetition would begin a new wait, and leave after six days.

## The cost
Someone with one device stays listed for three days after she leaves a group that she runs, unless she fetches her shares. A script that leaves as the founder now gets exit 5.
We weighed an exception for an account that has never had a second device. It would have kept those scripts working, but one device is the commonest account,
and its owner would have recovered it to find her groups gone.

Over a hundred stories in the simulator have a founder leave at one exact moment, such as just after a backup, and test what follows. Three days there would change what they test.
So a node has a switch that no real one can set, and the simulator holds resignations only in stories that ask for it.

## What is left
A thief with two old devices, or one who goes unnoticed for three days, can still give a group away. A stolen device can leave a group in which its owner is a plain member,
or a junior admin who has changed nothing. The undoing lists that, and another admin can add her again.

The rule judges facts, and a group has none if no one has changed it since 0.3.0. Nodes already refused that release's leaving from its author, but took one that another member *gave back*. So a thief could sign one, and have an accomplice hand it in.
No device of this version gives such a leaving back, and nodes now refuse it too.

We overlooked the lab, whose workloads had admins leave, and stalled. Its schedule now has the next member go in an admin's place, so it makes as many changes as before, but no successions.
We looked at undoing that, and the rule does not allow it. A first admin always has an heir, and the lab's real devices are minutes old, so none can second another. Only an account's one device can leave at once, with the shares,
and that adds a fact and a rotation which the workload never had. Comparisons with 0.5.0 therefore use one lab for both programs, so both get the same schedule.
Letting the shares vouch for one of several devices, by a rotation that both sign, failed: the journal refuses any fact that the recovery key signs with another.
