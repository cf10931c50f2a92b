# The cluster's active version

## The problem

The upgrade to 0.3.0 stopped every node. A model review of `ed98e36` found why no later one could do better. Commands and
peers' frames were in postcard, where a variant is its position and a field has no length. Every node proposed its newest
commands, a replica panicked on one that was newer, and an unknown item silently took the rest of its frame with it.

## Where the active version lives

| Option | Verdict |
|---|---|
| In the map, as the review proposed | Not built. The map and a shard are different Raft groups, so a follower can store a command of version 5 before it hears that 5 is active. Killed then and put back on the old program, it has a disk which that program accepts and can't apply. |
| In each shard's log | Not built. It orders commands rightly, but not the map, peers' messages or the gate, and an upgrade could end half done. |
| In the header of every frame between hosts | Chosen. |

A number that only rises needs no consensus. A node queues its write ahead of whatever the same frame brought, so a log
never holds a command that is newer than its disk's version. An old program stops at the header, before any item. This one
rule covers a node that goes back during the activation, an empty or old disk, and a joiner. It costs a byte a frame.

Nothing can keep an operator from putting the old program back between the check and the activation. That node stops with a
message, and the new program starts on its disk.

Peers need no handshake either, since the header also names the sender's newest version. Only 0.3.0 is kept out in TLS.

A backup records the highest active version that any node has named to it, and a follower that is too old stops before it
fetches. A restore takes that version, and not the program's, so that restoring with a new release doesn't commit anyone to it.

## Changing a rule

Under version 4 a command carried the version that its kind needed, which can't express a new rule for an old kind. From version 5 on, the leader logs every
command with the active version, and a shard chooses its rules by that. Having gateways do it was not built, since the leader is the one place that every proposal passes.
It costs one copy of each command, which has not been measured.

## What the tags cost

Commands, queries, peers' messages, replication items, the map and the follower's answers all moved to CBOR. The operator's
protocol stayed JSON, which has names already. `cargo bench -p lanternpost-server --bench flood -- --rate 20000
--connections 4000 --secs 8` ran in turns on an idle machine with 32 cores, four times each.

| Commit | Nodes' µs a message | Of which the core thread | p99, ms |
|---|---|---|---|
| `9088024`, postcard between nodes | 252 (243 to 263) | 84 to 90 | 30 to 48 |
| `a243007`, CBOR | 252 (243 to 266) | 84 to 93 | 35 to 42 |

Any difference is below the noise. A host's own records and a shard's rows stay in postcard. A later release adds
records under new keys, and changes rows only through commands, which wait for their version.

## Wrong guesses

- We deleted command version 2, since neither `e96591a` nor `ed98e36` proposes it. A fixture's last message then vanished
  without a word. `7edce37`, the first commit to call itself 0.3.0, wrote that version, and a log or backup that `ed98e36`
  took over may hold it. It is back, as six lines of `migrate`.
- A manifest's outer version came to stand for the active one, and so any lower number passed. The test that changes each
  byte of a backup found that. The number must now match the checksummed catalog.
- We expected to need a frozen copy of the old `Command` enum. One line for each kind is enough, and a field that is added
  later then fails to compile until its old value is given.
- The tests of fixtures passed alone, and failed side by side. Nodes that are restored from one fixture have the same
  authority and numbers, so each took the others for its twins. They now get machines of their own.
- `cluster upgrade` said that version 4 was already active while two nodes still ran 0.3.0, whose reports it could not read.
  We found that by upgrading such a cluster node by node, against the changelog's advice. That run lost nothing.

## Runs

With groups as facts and ballots both in, `scripts/check_upgrade.py` passed three times of three, each with about 9,000
messages before the upgrade and 12,000 to 15,000 after it. The simulator's mode `upgrades` passed seeds 0 to 1,549.

## What the tests don't show

The made-up next version is the same program, told at run time to speak one version more. It adds a call, a field, a command and two
kinds of entry, but nothing between hosts. Unit tests give those parsers unknown items and longer headers. The first real test
of going back will be the release after 0.4.0.
