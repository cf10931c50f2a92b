# Homes and their inboxes

## The problem

A return asked about twelve shards, and waited for the slowest. To keep it to twelve, every leader told every node which accounts it had had news for, and every node told all others of each account that came or went.
So what nodes said to each other grew with the nodes and with the shards. In the simulator's counts, a send made 0.55 messages of summaries and progress with 3 nodes and 12 shards, and 12.8 with 12 nodes and 96 shards.

An inbox had been [tried before](what-a-return-costs.md#the-inbox-against-its-parent), and saved nothing. That one was only in memory, kept decoded entries, rested on presence, and left the summaries in place.

## The design

An account's two homes are fed all its entries. Each core appends an entry once to a ring, as devices get it, and an item for each reader that links to that account's item before. A return is one walk back along those links.

| Choice | Why |
|---|---|
| A home is presence for a whole shard of accounts. | It travels as presence does, ahead of everything else on a link, so the argument for pushes hardly changes. A node announces it only once version 6 is active, and a source speaks the new way only to a node that has. |
| The cursor keeps its form: for each shard, the last head and a period. | It is good at either home and on the slow path. A position in one node's ring would be useless at the other home, which is when it matters most. |
| A period is named by the log's running hash, and so is a follower's position. | The earlier name was the last entry, which a source could look up only among its latest 2,048, and which missed other commands. A new source now checks the position itself, so a feed that changes history is a gap for pushes too. |
| The links are in the ring. | In memory they would take 80 bytes for each reader of each entry, or 5 GB an hour on one of six nodes at the peak. Memory has only each account's last link. |
| The ring's older part is a file that is read only from the system's cache. | Half an hour's absence is gigabytes. A read that would wait fails instead, and the shard is asked. So a core needs no reading threads, and the slow path stays the only way to the disk. |
| Items and entries have checksums, which cover the item's place. | The file then needs no bookkeeping. A chunk may be dropped, overwritten or cut off at any time. |
| A walk ends by a count of sweeps. | The periods are kept once for the node, and not for each core with its ring's position, which would take 15 MB a core. Two threads' clocks would not do, since a core may have read its own before the lane heard the entry. |
| The account's list of shards is still read. | It is one row on the home's own replica. Without it, the cursor would need a period for every shard of the cluster. |

## Rounds

An answer now has only the leaders whose index or term has changed since the last on its link, and the gateway takes it that the feeds have come as far. So a round needs no message for each shard.

A round still asks every node. A device that says "current" must have heard from the leader of each of its shards, and an account has about nineteen. We weighed three ways round that, and built none.

| Idea | Why not |
|---|---|
| Leave the indexes out, and have a shard answer only in the confirmed term. | It saves about six bytes for each send and node, and needs a new kind of barrier. |
| One node gathers all terms for all gateways. | Messages would grow as the nodes and not as their square. But a gateway must also know that nothing more is on its way from each leader, so it adds a hop and saves few bytes. |
| Leases by the clock. | A paused machine would then give a wrong answer. |

A busy gateway begins a round at most once in as many milliseconds as it has peers, and its messages ride in other packets. So a node handles at most about 4,000 of them a second, whatever the returns and the nodes.

## What the comparison found

The simulator asks the shard whatever an inbox has answered, in every story, unless the shard has gone on meanwhile. A source that replays nothing after a failover makes that fail.

- **A block left entries in the inbox.** A shard stops listing a muted conversation, and the inbox did not. Muting now leaves an item that sends the next return to the shard.
- **Two races in the device** showed in stories whose timing had shifted. A sync could end before the secrets of its own rotation had come. And a group's fact that came before its signer's facts never counted as seen, so a later removal of that device stopped the member's sends.
- One command that told a shard of device sets and also made a key stale was fed only to nodes with a reader online, where device sets alone went to all. It now goes to all.

Until version 6, a source has a gateway of 0.5.0 restart its summary whenever the shard has moved. That is true, keeps its leases, and took fifteen lines in place of the summary's 330.
