# A recovery in one batch

A recovery first removed every device, and then added its own. Anything that came between left the account with none. The options were reasoned through, and only the chosen one was built.

| Option | Verdict |
|---|---|
| The home resumes an unfinished recovery. | It would have to keep the shares, and may never run again. |
| Add first, and remove afterwards. | The thief would be given the new device's epoch, and could remove it. A full account has no place. |
| One batch on one head, as for any link. | A thief could hold it off for a whole outage of the ledger, with one fact that no one is shown. |
| **One batch, which may cross facts that are only prepared.** | Chosen. The removal voids whatever those grant. |

The joining does not wait for a backlog of secrets, since the thief would read meanwhile. So the recovery ends with a rotation by the shares, if those open epochs that the new device can't. If it is cut short before that, the account has its
device, which lacks those epochs until the command is repeated.

Seed 21 of `outages` showed what crossing costs. A removal that was prepared first was applied first, contacts sealed keys to its epoch, and the new device could not open that. So the changes that a recovery has crossed
unseen are applied only together with it, and their epochs are never published. Seed 7101035 showed the same for a rotation that had been applied just before the batch came. A recovery that could have
fetched a fact is therefore turned down, and is made afresh once it has stopped the devices from writing.

The store still takes a removal of all devices by itself, which is what 0.6.0 submits. It refuses one whose author meant to keep a device that is out by now. That also refuses `shares use` on a device that a thief has just removed, which
used to leave no one. We first wanted the shares to win there, since the thief stays in until they are used on a new device. But that is also so if his removal came a second earlier, and the command now says what to do.
