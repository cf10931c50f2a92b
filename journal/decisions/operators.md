# Operators that can be revoked

## The problem

A trial as a new user found that a copy of the operator's folder could suspend an account, that the log said only "an operator asks", and that the only remedy was a new cluster. A leaked node
stayed trusted until it had drained, which three nodes can never do. The map's leader took a drain or a removal from any peer.

## Where revocations and the audit log live

| Option | Verdict |
|---|---|
| In the map | Not built. Each change proposes the whole map, so it can't hold a log. No backup has it, and it stands still in just the outages in which `trust-disk` is typed. |
| In a shard, as a journal of facts | Not built. It would reach the ledger and backups for free. But a handshake can't wait for a shard, so each node needs its own copy anyway, and that copy must outlast a data folder that is put back. |
| A set of lines that only grows, beside each node's settings | Chosen. |

Nothing is ever taken back, so copies merge by union. Nodes compare 256 digests with one peer every 3 s, and with all of them before an act. One part holds only certificates and signed revocations, which need no one's word. So
operators' folders and tokens can carry that part, and a node's key can't forge it.

Our first sketch numbered each writer's lines, and compared counts. Whoever may pass lines on could then fill a writer's next numbers on other nodes, and so keep a revocation from them. Lines are named by their hashes.

A revocation counts even if its signer is revoked too. The other rule, that a node ignores the revoked, makes two operators who revoke each other at two nodes split the cluster for good. With this one both are out, and the authority's key lets someone back in.
We also meant to demand a majority's answer before a node takes a revocation. Then the one node that is left before a `trust-disk` could not be told of one. The cost is that a revoked operator who reaches a node which is cut off from all that know can revoke others.

## What a named operator can't do

Letting each operator certify nodes, under a certificate of her own, would have kept the authority's key in its safe for `token` too. Devices of 0.5.0 would then trust a revoked operator's nodes for ever. Closings stay with the authority for the same reason: devices check them with the key in their link.
Invitations are checked only by nodes, so an operator signs them herself, and they end with her.

## Replacing the authority

The old authority certifies the new one, under the same name, and nodes show the chain. A device of 0.5.0 needs no change. `webpki` follows six such certificates, which is the limit on replacements.
Each node draws a new key, since the old one may lie in a token beside the leaked authority's. Only when all have one does any drop the old authority, so an interruption leaves both counting.

The cluster's file keeps the first key. Devices need it for old closings, disks and backups are named by it, and no link has to change. Nodes name the present authority in their list, and a device keeps that as it keeps removed nodes.

A handshake with a replaced authority costs a device two more checks of a signature, and one more for each further replacement. That is by reading, and was not measured.

## A node's key and the list of nodes

[An earlier attempt](../bugs/bug-48-removed-nodes-get-back-in.md#still-open) showed that Raft can't outvote a liar, and that still holds. What we could close is the asking: the map's leader now wants a current operator's signature on every change but a node's own joining.
Checking maps as they arrive was not built again. It turns a forged removal into a node that is stuck with an old map, and a thief can still call the others dead.

What helps is to end the theft quickly. `revoke-node` uses the path that already refused a node whose removal the map had lost, so it needs neither the map's majority nor a drain.

## What trying it found

A cluster of 0.5.0 was upgraded node by node, and its authority replaced. The devices and the front of 0.5.0 went on, and showed a closing. That run also found that `operator revoke` hung on a lock of its own,
and that a refused `drain` of 0.5.0 filled a screen of the log with its repeats, which are now counted.

Reading it again found three more. A replacement ended the revocations of nodes with the key that had signed them, so the command now signs them again. With every operator revoked and the cluster down, no one could
begin a restore. And a removed node could hold 8 MiB for ten minutes on each connection, before anyone had asked whether it was a member.

A tester then had two operators revoke each other at once. The loser's folder had saved her revocation before it offered it, so a folder made from hers passed it on, and it counted. A command now offers its revocation from memory, and the folder gets it
only once a node has taken it. So a revocation that reached no node must be typed again, as its error says.
With the loser stopped between her look at the nodes and her offer, the winner was later put out in three of three tries before that change, and in none of three after it.

## What the tests don't show

The simulator has no certificates, so only the signed changes are in it. Merging and who counts have unit tests, and the rest runs on real processes, with a ledger in a folder and never in a bucket.
No test has a front refuse the old authority's node.
