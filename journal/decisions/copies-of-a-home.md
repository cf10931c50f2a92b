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

## Two copies that run at once

A copy that was running went on sending until it was pushed the other's message. So a message that it began just after the other's was saved, in another conversation, had no hint to it, and a reader could show them crossed.

I tried asking the account's shard for the run before every message, at the price of a second shard and a commit for each send. That mended
`two_copies_of_a_home_keep_one_order_before_either_hears_of_the_other`. But a copy can pass that check, lose its run, and have its message saved afterwards, when the other has already looked.
`two_copies_of_a_home_keep_one_order_when_a_run_ends_with_a_message_on_its_way` failed just as before, so the attempt was dropped. The table above is wrong to call the counter exact, for the same reason.

An exact fix has each append name its run, and has a home that may be a copy end the earlier run at every shard before it sends. That changes the wire format and the store's state, and was put off.
A second model review judged it sound, but neither simple nor cheap, for these reasons. It has [since been built](../bugs/bug-new-two-copies-cross.md).

- A home that was killed can't be told from a copy. So every start after a kill would need a commit at each of the account's shards, where it now reads.
- A restore takes runs back, at each shard to another point. A shard could then hold a run that the account's shard has forgotten, and refuse the only living copy. That needs a rule of its own.
- Two copies that both send would end each other's runs in turn, and each turn reads every conversation's end. Today both get their messages saved.
- It changes `Append`, the replicated commands and each shard's state, on the path of every message. A mistake there stops all sending, while this bug misorders two messages of a home that is used in two places, of which both copies warn.

The present `Fence` could end the other copy's turn with no new format. But it covers one conversation, so it would cost a commit in each, and would miss one that the other copy has yet to found.

The second test also showed that the tests' stand-in for a lost shard let that conversation's entries through in the answer to `Moved`. It no longer does, and the other tests still pass.
