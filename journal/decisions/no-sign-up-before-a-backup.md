# No sign-up before a backup

## The problem

`cluster init` left a cluster with no backup and no ledger, and the manual's fourth step was easy to skip. Old disks then lost saved messages and removals unnoticed. Sixteen known issues arise only in that state.

## What was chosen

A new cluster refuses sign-ups until it has had a continuous backup with a whole ledger. A cluster with no accounts has nothing to lose, so this costs one step and no availability.

| Where the state lives | Verdict |
|---|---|
| `cluster init` names the ledger, and no node serves without it. | A follower can't start before its cluster, and `cluster wait` must found it and end. |
| A row in one shard | Every sign-up would need that shard, and nothing could log the row before the first sign-up. |
| "Some ledger has been named" | A ledger alone saves no message. |
| **A line in each founder's settings, and a field of the word on the ledger that lifts it** | Chosen. That word is already passed on, kept beside the settings and logged in each shard. Two words merge so that the field is never lost. |

Only a look at all nodes shows that the backup is whole, so the operator's side lifts the gate: the follower before it says `ready`, the command that names a bucket, or any later `status`.
Upgraded and restored clusters never have the line, so they go on serving. Nodes that are put back to before the first backup refuse sign-ups again, which is right, since they have no accounts.
