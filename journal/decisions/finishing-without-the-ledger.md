# Finishing a removal while the ledger is down

A device that removes itself knows the epoch of its own fact, so the account needs another device's rotation before it can send. Readers also need that device's chain ends. If the ledger failed in between, both waited for it.
The options were reasoned through, and only the last two were built.

| Option | Verdict |
|---|---|
| Send under the old key meanwhile. | The removed device knows it. |
| Refuse a self-removal until another device has rotated. | That device may be off for weeks, and a lost answer has the same effect. |
| Keep a spare epoch for each device that might leave. | It changes the format of facts, for a rare case. |
| Let the store sign chain ends. | A store that lies could then add a removed device's messages. |
| Apply the rotation and the chain ends at once, and write them afterwards. | Built first, in `bd1e08b3`, and taken out again for the reason below. |
| **Save only the chain ends at once.** | Chosen. The account still sends nothing until the ledger is back. |

A rotation changes no holder, so losing it lets no one in: the account is unsettled again, and sends nothing. But it is the only carrier of its epoch's secret, and it lives in the account's shard, while the messages under it live in others.
A backup's shards have no common instant, and `trust-disk` may bring back one shard's old disks. Either can keep those messages and lose the rotation, although the ledger is whole. Contacts hold the fact without its secrets.
If the device that made it is lost too, the recovery shares can't open saved messages, and a reader who never saw the rotation holds the conversation back. Before, a whole ledger ruled that out. This was found by reading, and was not reproduced.

A chain end carries no key, and lives in the log of the messages that follow it, so no restore keeps those and loses it.
