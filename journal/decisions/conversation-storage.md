# What a shard stores for a message

The goals were 250 stored bytes beyond the plaintext for each message and replica, and a cost for
saving that doesn't depend on the number of members. Figures are from
`cargo bench -p lanternpost-store -- ACCOUNTS MESSAGES`: one node, a real disk, 100 B of plaintext and
one hint a message, uniform senders. The machine was shared (load 10 to 70 on 32 cores), so times vary
by up to half between runs. Bytes are the growth of the state folder after a warm-up.

## The layout

A send reads three values: the end of the log, the members and the sender's chain. It changes the first
and the last in a cache, and appends one history record. Changed values are written back at a flush or
an eviction, so a busy conversation is written once every five seconds. Nothing is written for a member.

A message's record leaves out the conversation, and names its account, device and epoch (96 B) only when
that device's epoch has changed. Later records point back to the one that does. Key records and other
control entries go to a second log, so that reading them passes over no messages. Seals go to a third,
one record each, so that a reader in a group of 1,000 fetches 1 kB and not 1.1 MB.

## Results

| Conversations | Messages | Apply | Write-back | Stored, history in the tree | Stored, history in segments |
|---|---|---|---|---|---|
| 500 | 1 million | 4.5 µs | 0.2 µs | 332 B | 193 B |
| 10,000 | 4 million | 7.1 µs | 1.3 µs | 382 B | 198 B |
| 200,000 | 2 million | 15.7 µs | 2.1 µs | 358 B | 267 B |

The times are with segments. The record itself is about 190 B: signature 64, nonce, tag and envelope 44,
previous hash 32, hint 21, id 16, and small numbers.

The first measurement missed the goal by 80 to 130 B, and the guess was that the record needed
shrinking. It didn't. With 500 conversations, where state hardly changes, the LSM tree still added about
140 B to each record, and with more it also kept every rewritten chain in the files that held history.
Moving history to append-only segments fixed both.

**The last row misses the goal.** There a device has written fewer than four messages in a conversation,
so a chain's fixed cost (its state, its entry in the account's list of writers, and its first naming,
some 350 B by the sizes of the fields) is spread over too few. Key records are not in any row: one costs
about 1.1 kB for each other member.

## The fixed cost
`lanternpost-lab bench stored` gives 214 B over a million messages and 303 B over 300,000. Watching the folders during the
shorter run found the difference. The Raft log grows to 51 MiB in the first ten seconds and then stays there, whatever is
sent: it is the 32 MiB between two flushes, in files that are kept and written over because that halves the cost of a sync.

| Flush after | The row at 300,000 | Log at the end | State at the end |
|---|---|---|---|
| 32 MiB | 303 B | 50 MiB | 161 MiB |
| 8 MiB | 194 B | 26 MiB | 164 MiB |

One run each. The second line meets the goal, and was not kept. It saves 24 MiB once on each node, and pays for ever with
four times the flushes and 2% more state, since each conversation's runs are shorter. The row would have improved, and no
cluster would.

## Left as it is

- **The previous hash is stored, though it can be derived.** Deriving it means hashing the device's chain
  from an earlier anchor. Most catch-up reads are of a few entries, each history read off the cache costs
  10 to 35 µs, and an anchor every fourth entry would add 1.5 reads for each author to save 24 B. This was
  worked out, not built: once segments met the goal, the bytes weren't worth the reads.
- **Cold conversations cost three reads.** They are the 15.7 µs above. At the target load a node applies
  about 1,300 messages a second, so even if all were cold that would be 2% of a core.

## Remembering 256 ids

A repeated id must get its stored answer, also when it comes renumbered as the next entry, so every send
is checked. Whole ids would make a chain 4 kB, rewritten at each write-back. Fingerprints alone are
smaller, but a match would then walk the chain backwards, up to 256 reads on the thread that commits.
So each slot holds a 16-bit fingerprint and the distance to the entry before, about 3 B. A match leads
straight to one record, whose id is compared in full. With a full window, one send in 256 makes that read
for nothing.
