# Certificates, and joining with one token

## The problem
A new node should need one command. It must prove which node it is, devices must trust it without DNS,
and no node may give an operator's orders.

## Options
| Design | For | Against |
|---|---|---|
| A shared secret for all nodes | Simplest | Any node can pose as any other, and none can be shut out. |
| A short token, with which a node asks the cluster to sign its key | The key never travels, and a token can expire | Every node must hold a signing key, so one broken node can mint nodes for good. Founders have no cluster to ask. |
| **The token is the node's key, certificate and settings** | The authority's key is only ever with the operator. Founding, joining and restoring are the same command. | The token is a lasting secret, and over a kilobyte long. |

So tokens are files, with a checksum that names a cut or changed one.

One port serves all. The protocol is chosen by ALPN, and the name in the certificate says what its holder
may be: one numbered node, or the operator. Certificates don't expire, since a clock that jumps must not
stop a cluster. The price is that a removed node's certificate is refused by other nodes but still passes
with devices.

No renewal was built, because nothing runs out: every certificate, the authority's too, ends in the year
4096, which is rcgen's default. To change one node's key, add a node and remove the old one. The authority's
key can't be changed.

## A wrong first version
`remove` first marked a node as removed and then waited for its replicas to move. But peers refuse new
links from a removed node. With 19 of 24 nodes leaving at once, many shards lie wholly on leaving nodes,
and one dropped link could have stranded them. Found by reading, not by a test. `remove` now drains, waits
until the node holds nothing, and only then retires it.

Under load, with 256 shards, a cluster grew from 3 nodes to 24 in 7.6 s and shrank to 5 in 9.4 s, and no
send failed.
