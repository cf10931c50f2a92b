# A home that is a copy, and a key that is used again

## The problem

A home that is put back from a copy has forgotten its later messages, so its next one carries no hint to them. Every start therefore
asked all shards for the device's latest messages, waited 500 ms, and then sent anyway. With one shard frozen, a reader on real processes
showed "second" before "first". A longer wait only moves the failure, and no limit at all would stop every device while any shard is down.

## Runs

The account's shard keeps each device's latest run, and replaces it only for a caller that names it. A home that lacks it is a copy.
One that has it, and that stopped cleanly, knows all that it has sent, and needs no other shard. On seven real nodes with two frozen, so that one of
its groups had no majority, such a home sent to another group in 30 and 40 ms.

| Option | Outcome |
|---|---|
| Begin a run at each sign-in | A commit for each connect, and connects are the cluster's main cost. Not built. |
| Begin one before a process's first message | Chosen. A process that only reads costs one more point read at sign-in. |
| A counter that each message raises at the account's shard | Exact even for two copies that send at once, but every send would consult a second shard. Not built. |

The first message of a process now takes one more commit. A process that has just started waits for a round of `Moved` too, as it always did,
and the two go side by side. A test that counts the calls of a send showed that the process which makes the device's keys needs no run at all.

The price is paid after a crash. A copy of a running home holds the current run, so it can't be told from a home that crashed. Both must
hear from every shard before they send, and refuse until then. A process that is killed before it has sent anything leaves the home clean.

I first had the store accept any higher number and answer with the run before. Then a lost answer loses the evidence, since the repeat finds
the device's own run. Hence compare-and-set, and a list of the runs that the home has asked for without an answer.

## "Saved" under a key

A repeated key was answered from the set of ids in the cache: for any text, and whatever the cluster held. Putting the text into the id would have
saved both texts, broken the rule that a key saves at most one, and made 0.2.0's keys repeat. So the id stays, and the device keeps a digest of each of its
own messages. With no cache it fetches that one entry and decrypts it. My first version waited for the whole history instead, and two tests of a rebuilt
device said no. A cache from 0.2.0 has ids but no digests, so the first repeat of an old key reads that conversation again.

The same text is called saved only after a `Check`, which repeats that are queued together share. Offline, it is unconfirmed.

A device that keeps no bodies kept no ids either, and showed messages again after a restore. It now keeps the ids, at 16 bytes a message.
