# One simulator over the real code

**Problem.** The promises are about orderings: a removal crossing an add, an answer lost at a crash.
Real processes reach such orderings rarely, and never twice.

**Options.** A model of the protocol would be thousands of times cheaper, but the journal's rules
had been model-checked already, and the doubt was about the code around them. Devices against one
shard, with the gateway and replication left out, would need a second gateway written for the test.
We run whole nodes in every mode instead; a one-node cluster costs little. I also considered fake
cryptography, since curve arithmetic is over half of the profile. At about 0.1 s a seed, 100,000 seeds
take under three core-hours, and real keys let the secrecy check really decrypt, so it stayed real.

The checks compare what users were told with logs that the simulator reads over its own connections.
Each story turns on only some kinds of bad weather, so that one kind does not mask another.

**What it found.** The first 200 seeds failed 7 times. A run of 112,800 failed 151 times, and the
next, after fixes, 10 times. At `6c1b559` all passed: 60,000 `devices`, 40,800 `liar` and 12,000
`cluster` seeds, with 23.0 s the longest time to agree. The kinds that were diagnosed:

| Where | Fault |
|---|---|
| Device | A merge was written while a fact's secrets were still on their way, so it left out a link, and the new device lost that epoch. |
| Device | A full disk answered sends with an error that means "nothing was sent", and they were then saved. |
| Device | An account that had left a group took its own cut, beyond its readable head, for a restored store. |
| Device | Order across conversations broke when the one hinted entry did not itself cover an earlier one, and again after a crash. |
| Device | A device linked an instant before a removal took it for old history, so no one wrote the cuts. |
| Device | A removal that landed during sign-in was never noticed by the removed device. |
| Device | In two racing recoveries, the loser kept on disk the winner's epoch, opened with the recovery key. |
| Device | Messages under a key that could not be repaired held their sender back for good. |
| Device | A lying store that moved a key record had a sender's messages shown out of order. |
| Device | A silently dead link took 29 s to notice, of the 30 s promised. |
| Gateway | No push went to any connection of the sender's key, though the answer had gone to a closed one. |
| Replication | A shard stayed without a leader after repeated power cuts while a node was joining. |
| Replication | After one rollback and two restarts, a whole replica waited for good for an entry that only the rolled-back one had held. |
| Protocol | K2 had a holder rotate if the *sending* epoch did not open. A thief can spoil an epoch and then add a device: the add opens, publishes nothing, and conversations and repairs keep sealing to the spoiled one. The rule now looks behind adds and policy changes. |

**Checks of mine that were wrong.** I expected secrecy of what the thief's own device sends or
reseals, though it can pass on anything it may read. I assumed that agreeing on history meant a
device had the cut, and that an interrupted recovery could not land its removal after the final
audit began.

**Limits that it exposed.** With a lying store, a device that has lost its cache can be made to show
an old message as new. And a message whose key was sealed to a spoiled epoch stays a placeholder if
the reader, or everyone else who had the key, leaves the group before it is repaired.

**A nuisance.** A seed replays only on its own commit, since any change to a frame moves all later
draws. A find becomes a lasting test only when it is written out as a script.
