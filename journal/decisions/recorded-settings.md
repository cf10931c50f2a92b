# The keys of fronts and buckets are recorded in the cluster

## The problem

Four of the testers' scripts had one cause: a replaced key was a file in one operator's folder. Nodes that were new, restored or away never got it, and other folders handed the old one out.

## Where the record lives

| Option | Verdict |
|---|---|
| In tokens only | Not built. It leaves returning nodes, and any token from another folder. |
| In the map | Not built. No backup has the map, and a node needs the ledger's key before its shards can serve. |
| Beside the revocations, as signed lines with numbers | Chosen. That set already reaches every node, folder, token, ledger and backup, with no leader. |

Those holders include revoked operators and old backups, so the line can't hold the key in the open, nor under the key that all nodes share.

## Who can read a key

Each value is encrypted under a key of its own. The line commits to that key, and has it sealed to the authority. Nodes give it to each other over their own TLS, and only to a node that they would link to.
Sealing to each node was not built: every join and every rotation would need an operator to seal again, and the point was to need none.

The seal is HPKE to the authority's own P-256 key. A separate X-Wing key would be the usual suite, but a named operator's folder from 0.6.0 could not learn it while the authority is in its safe. The cost is that this one key both signs and opens, and that a seal is not safe against a quantum computer.
The key's file keeps every earlier key, so a rotation only signs the lines again. A restore does the same if the cluster was lost in a rotation.

## When the fronts' old key ends

| Option | Verdict |
|---|---|
| After a period of grace, or once a front shows the new one | Not built. The command would return while the leaked key still worked. |
| At once | Chosen. Fronts are cut off until they have the new key, and the command asks first at a terminal. |

## What is left

A setting outlasts its signer's revocation, or the key before it would count again. So replace the keys after revoking an operator, and not before.
An operator who records the highest number makes later values tie with hers, and a replacement then fails about half of the time, and says so.
