# Homes and their inboxes

## The problem

A return asked about twelve shards, and waited for the slowest. To keep it to twelve, every leader told every node which accounts it had had news for, and every node told all others of each account that came or went.
So what nodes said to each other grew with the nodes and with the shards. In the simulator's counts, a send made 0.55 messages of summaries and progress with 3 nodes and 12 shards, and 12.8 with 12 nodes and 96 shards.

An inbox had been [tried before](../measurements/what-a-return-costs.md#the-inbox-against-its-parent), and saved nothing. That one was only in memory, kept decoded entries, rested on presence, and left the summaries in place.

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

## The figures

These are the simulator's counts (`costs.rs`), before and after this change alone. Its returns come slowly enough that each has a round of its own.

| With 96 shards, on 3; 6; 12 nodes | Before | After |
|---|---|---|
| A send's messages of summaries and progress | 1.7; 5.3; 12.8 | 0.02; 0.11; 0.52 |
| A send's feeds, in a group of four | 1.7; 2.6; 3.2 | 2.0; 4.1; 5.7 |
| A send's bytes between nodes | 2,571; 3,341; 4,508 | 2,771; 4,014; 5,457 |
| A return's presence, summaries and questions | 9.6; 17.2; 31.3 | 0.01 or less |
| A return's messages for its round | 3.6; 9.0; 19.8 | The same |
| A return's bytes, with its share of idle chatter | 3,853; 6,037; 11,449 | 471; 1,491; 5,004 |

So nothing grows with the shards but a little progress. **The goal that nothing grows with the nodes is missed.** A round asks every node, and a send is fed to more nodes than before, up to two for each reader.

Then we played an eighth of `workloads/old-cursors.toml` on six nodes with 128 MiB each: 5,000 accounts that had missed 50,000 messages, 650 sends and 195 returns a second. `6fd4042a` has the summaries, and `32d302ab` the inbox. They took turns.
These are debug builds on a machine whose load was 58 to 100, so **the CPU is rough and the delays are void**. No run had a violation.

| | Summaries | Inbox |
|---|---|---|
| Nodes' cores, sends alone | 0.95, 1.46, 1.18 | 1.33, 1.42, 1.17 |
| Nodes' cores, with returns | 1.81, 2.73, 2.40 | 1.83, 1.90, 1.62 |
| What returns add | 0.86, 1.27, 1.22 | 0.50, 0.48, 0.45 |
| Shards asked for each return, in the last 15 s | Over 15 | Under 0.04 |

The inbox stays. It halves what returns add, and its cost to a send is within the noise. That is about 400 returns a core-second in that build and at that light load, so **the goal of 1,500 is not shown**. We did not time a quiet machine, or twelve nodes against six.

The other design was a cursor that advances on a live connection, beside the summaries. We did not build it. It does nothing for a device that has been away, so on this workload it would be the left column.
It would still help a device that stays connected for longer than the inbox reaches, and then moves. Such a device need only ask again now and then, which costs no shard. That is not built either.

An entry is still decoded once at each node that it is fed to, and encoded again for the inbox.

## What the comparison found

The simulator asks the shard whatever an inbox has answered, in every story, unless the shard has gone on meanwhile. A source that replays nothing after a failover makes that fail.

- **A block left entries in the inbox.** A shard stops listing a muted conversation, and the inbox did not. Muting now leaves an item that sends the next return to the shard.
- **A barred member was still fed the marker of a stale key,** so its inbox named a head that it could not read. The marker has no content, and is now kept from it too.
- **A false alarm.** When one member ends a block, the shard lists that conversation again for the others, who lack nothing. The comparison therefore lets the shard list a conversation whose other member has ended a block.
- **Two races in the device** showed in stories whose timing had shifted. A sync could end before the secrets of its own rotation had come. And a group's fact that came before its signer's facts never counted as seen, so a later removal of that device stopped the member's sends.
- One command that told a shard of device sets and also made a key stale was fed only to nodes with a reader online, where device sets alone went to all. It now goes to all.

Until version 6, a source has a gateway of 0.5.0 restart its summary whenever the shard has moved. That is true, keeps its leases, and takes a few lines.
