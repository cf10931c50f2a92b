# Finishing a removal while the ledger is down

A device that removes itself knows the epoch of its own fact, so the account needs another device's rotation before it can send. Readers also need that device's chain ends. If the ledger failed in between, both waited for it.
The options were reasoned through, and only the chosen one was built.

| Option | Verdict |
|---|---|
| Send under the old key meanwhile. | The removed device knows it. |
| Refuse a self-removal until another device has rotated. | That device may be off for weeks, and a lost answer has the same effect. |
| Keep a spare epoch for each device that might leave. | It changes the format of facts, for a rare case. |
| Let the store sign chain ends. | A store that lies could then add a removed device's messages. |
| **Apply the rotation and the chain ends at once, and write them afterwards.** | Chosen. |

This is the one case in which a fact is seen before the ledger has it. It changes no holder, so losing it lets no one in, and the removal is not confirmed until it is written. Only a backup that is cut during the outage can
have a key that names the rotation, and lack the rotation. Readers of that chat then wait until a device gives it back. `trust-disk` keeps it, since later facts build on it.

A rotation behind other prepared changes of its account still waits, because its rows build on theirs.
