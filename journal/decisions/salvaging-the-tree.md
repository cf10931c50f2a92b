# A bad block in the tree

## The problem
A bad run of history is fetched from another replica. But all replicas of a node share one tree of keys, and compaction can't get past a bad block in it. So the node started empty, and 4 KiB cost 5 TB of copies.

## Options
| Option | Verdict |
|---|---|
| Fetch the block or the table from a peer | Tables differ from node to node. |
| Drop the table, or skip the block | An older value of a key would come back from a lower level, with no sign. |
| A tree for each replica | Seven syncs for each replica in each flush. Not built. |
| **Copy what is sound into a new tree at the next start** | Chosen. At first a replica was kept whole, or lost all its keys. It now [loses only those near the block](../bugs/bug-18-flipped-bits.md#two-trees-that-were-salvaged), unless both copies of its checkpoint are there too. |

A replica that has lost its keys has no checkpoint, so it can't open or vote, like any damaged one. If its index of history reads whole, the copy that replaces it builds on that history.

## Measured
| Store | Copied, against the node's history |
|---|---|
| Before | All of it |
| The replica tests' toy store, in three tries | 0.84, 1.0 and 1.0 times |
| Real nodes, one shard with eight accounts, a bit flipped among the keys | 1.0 MB of 52.1 MB |

I first took the toy store's result for a fault. Its whole tree is a few blocks, so one block held the index of every replica.

## What is left
A bad block in a replica's index still costs that replica's history, since nothing else says where its runs are. Runs carry no header from which to find them again. A table whose own trailer or index is bad can't be opened, and
still costs the node. The start that salvages rewrites the whole tree, and serves nothing meanwhile.
