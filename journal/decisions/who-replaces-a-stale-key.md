# Who replaces a stale key, and when

## The problem
On separate machines the median delivery took one round trip and the 99th percentile several. After a removal
or a rotation, each conversation's next sender was refused, fetched facts, saved a key record, and only then
sent. Its readers often fetched facts too.

## Options, measured
`peak.toml` at scale 0.05 with no sleepers and 25 ms of delay each way, so that round trips outweigh the noise
of a busy machine. One run each, of 20,706 timed sends. The median was 54 to 57 ms in all.

| Design | p99 |
|---|---|
| The next sender writes the record | 147 ms |
| The device that made the change writes it, 100 ms later | 124 ms |
| And the journals of conversations of up to 32 accounts are fetched ahead | 115 ms |

The last was kept. It writes some records that no one would have needed, so it is limited to 256 conversations
that were active in the last two weeks and have at most 128 accounts. The next sender's path remains, and is
the only one that safety rests on.

Naming the seated epoch in messages, in place of the sending epoch, would spare readers a fetch after a device
is added. It was not built: the gateway would then have to check one more epoch in most sessions, and
reconnects are far more common than new devices.

## A group of 1,000
`lanternpost-lab bench group`, five removals in a run, on a machine shared with other work. The first send is
the slowest, since it fetches a thousand journals.

| Step | Saved: median | Slowest |
|---|---|---|
| At first | 314 ms | 401 ms |
| The message follows its record without waiting; readers check an unchanged member list in one pass, and never store the whole record | 212 and 220 ms | 395 and 472 ms |
| Seals are made on four threads | 225 and 295 ms | 304 and 313 ms |

The guess was that the 999 seals were the cost. The profile put more on the thousand readers, each of which
encoded or decoded the 65 KB roster five times, and which share the sender's machine in this benchmark. The
threads show only in the slowest send; the medians differ by less than the noise.

A sender that already knows the key is stale can't learn whose turn it is by sending its message, since that
would hand the store a ciphertext under a key that a leaver holds. It sends an empty message instead, which an
honest store always refuses. In a test with 39 senders at once, one record is written.

## A busy large group
With 50 messages a second to a group of 1,000, other people's p99 rose ninefold on separate machines. Key
records were suspected. But the nodes' core threads were mostly hashing facts: an account's first message there
makes every online device of the group fetch the same journal at once. A gateway now fetches a contact's first
page of facts once, and shares it for 500 ms. Any replica could already answer that call, however old.

`hot-spots.toml` at scale 0.15, its hot phase alone, three nodes on a shared machine, one run each. The
generator lagged in both, so the delivery times are only a rough guide.

| | Core threads' profile samples | Delivery p50 | p99 |
|---|---|---|---|
| A fetch for each device | 36,987 | 23.9 ms | 650 ms |
| Shared | 15,866 | 2.6 ms | 151 ms |

Each device still receives and checks each member's journal once.
