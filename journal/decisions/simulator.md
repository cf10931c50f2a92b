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
check began.

I also took "all devices agree" to mean that every node serves again, and then read from a random
node with no second try. One `cluster` seed in 50,000 (39748, at `6cb7cf4`) failed on that. It looked
like the known wait after a power cut, but the trace ended 0.3 s after the mending. Node 3's twin had
just been killed, and node 3 had yet to hear from the leader, so it rightly marked its answer as not
current. It served 46 ms later. Now a failed read waits until every node serves, for what is left of
P4's 30 s, and must then succeed. A plain retry would have let a healthy node hide a stuck one. The
same check of every node also ends each story with an honest store, where a sample had to do before.
It comes last so that it moves no draw in a story that passed.

**Limits that it exposed.** With a lying store, a device that has lost its cache can be made to show
an old message as new. And a message whose key was sealed to a spoiled epoch stays a placeholder if
the reader, or everyone else who had the key, leaves the group before it is repaired.

**A nuisance.** A seed replays only on its own commit, since any change to a frame moves all later
draws. A find becomes a lasting test only when it is written out as a script.

## What 50,000 seeds found that 3,000 did not
With forks, pending removals and the summary in place, 3,000 seeds passed in each of the eight modes. Then 50,000 of each, at `6cb7cf4`, gave six failures.

| Seed | Cause | Fixed in |
|---|---|---|
| `cluster` 27544 | A removal whose targets had different votes got the id of only some of them, and signing that said "confirmed". | `3267f3a` |
| `cluster` 34703 | A device restarted during a removal, and a replica that was behind told it that none was under way. | `55998dd` |
| `cluster` 39748 | The checker asked one node once, 0.3 s after the heal. | `86703bf` |
| `devices` 14615, 49482 | A signer that had not heard of the target took it to be out, and said "confirmed". | `738da68` |
| `restores` 38560 | A change of members that was answered just after a rewind was not noted. | `96bd6a4` |

Each fix reshuffles the stories. `cluster` passed all 50,000 at `ae26c79`, and at `0983dcb` seed 30511 failed: "P5: history differs", with a conversation that holds nothing. The message
was that of 34703, so I guessed at an unfinished removal. It was a [device that waited for itself](log-hashes.md#a-device-that-waited-for-itself) after a restore, fixed in `8df4038`.
The seed passes with that fix alone. A clean 50,000 therefore bounds
the rate of such faults, at about one in 50,000, and does not show that there are none.

## The next sweep
At `84a3e8d` time ran out after 385,050 of the 400,000 seeds, on 27 machines for 16 minutes. Six failed, again in ways that 1,400 seeds of each mode had not shown.

| Seed | Cause |
|---|---|
| `rollbacks` 10837 | A [held message that the store had lost](log-hashes.md#a-held-message-that-was-lost) was shown after a later one. |
| `devices` 9167, 13399 | The story's users signed in a circle. One removal had two ids, a pending removal's and a proposal's, and signing either answered with the other. Each answer was true, so the users now sign each id once. It [now has one](../bugs/bug-0.4-removal-with-two-ids.md). |
| `follows` 39288 | A restored shard lacked a conversation, which looked like a fault in increments. A restarted follower had used a copy's number again, and the simulator's folder built on what was by then another shard's copy. The real folder drops unsaved copies when it is opened, and now so does this one. |
| `cluster` 49769 | The wait before asking for a key again was the time since the first request. A clock that leapt two years made it two years, and a month's sleep would have made it a month. It now doubles by count. |
| `liar` 14790 | The store offered an old epoch to a member who had not heard of a removal. That member's record seated it, and linked the last key, which had been made after the removal. So the removed device read a message from a sender that knew of it. |

For the last, a record now has no link, and a request gets no answer, while the writer does not know the epoch at which that account is seated. Refusing to write such a record at all would also stop the seat from going back.
But a rollback can lose an epoch for good, and the group could then never have a key again. What is left needs the removed device's signature as well as the store: a request for a key once the seat has gone back, or once its account has left.
Closing that takes keeping every generation's epochs, which devices don't.

## One rule for order
The check of a sender's order had been written four times: in the lab, and in three kinds of story. It is now `SendOrder`, which each feeds from its own clock. The rest of the two checkers stays apart.
The simulator judges by the store's logs and really decrypts, while the lab has only what devices printed and clocks that differ, so one checker would have to be the weaker of the two.

## The sweep after the round of fixes
The aim was 20,000 seeds of each of the ten modes, and it was not reached. Eight threads at low priority on a busy machine played 76,750 seeds in about 42 minutes, 7,500 to 7,750
of each mode. They went in slices of 250, and moved to a later commit three times without starting again. The first commit was a release build, and the others were development builds.

| Mode | `093528f` | `57cf292` | `7db2195` | `f7b44a0` |
|---|---|---|---|---|
| `devices` | 0 to 3,749 | 3,750 to 4,499 | 4,500 to 6,499 | 6,500 to 7,749 |
| `liar` | 0 to 3,749 | 3,750 to 4,499 | 4,500 to 6,499 | 6,500 to 7,749 |
| `cluster` | 0 to 3,749 | 3,750 to 4,499 | 4,500 to 6,499 | 6,500 to 7,749 |
| `slow` | 0 to 3,749 | 3,750 to 4,499 | 4,500 to 6,499 | 6,500 to 7,749 |
| `restores` | 0 to 3,749 | 3,750 to 4,249 | 4,250 to 6,499 | 6,500 to 7,749 |
| `aftermath` | 0 to 3,749 | 3,750 to 4,249 | 4,250 to 6,499 | 6,500 to 7,749 |
| `rollbacks` | 0 to 3,499 | 3,500 to 4,249 | 4,250 to 6,249 | 6,250 to 7,749 |
| `follows` | 0 to 3,499 | 3,500 to 4,249 | 4,250 to 6,249 | 6,250 to 7,499 |
| `returns` | 0 to 3,499 | 3,500 to 4,249 | 4,250 to 6,249 | 6,250 to 7,499 |
| `thieves` | 0 to 3,499 | 3,500 to 4,249 | 4,250 to 6,249 | 6,250 to 7,499 |

Two seeds failed, and both were faults of the product. Each passes with its fix.

| Seed | Cause | Fixed in |
|---|---|---|
| `devices` 3817, at `57cf292` | The new bound on key requests [counted answers that had been of no use](../bugs/bug-new-key-repair-waits-for-useless-answers.md). | `7db2195` |
| `aftermath` 4353, at `7db2195` | An [epoch stayed shut, and stayed published](../bugs/bug-new-epoch-shut-after-a-refill.md), after facts had come back without their secrets. | `f7b44a0` |

Only 12,750 seeds ran with both fixes. At two failures in 76,750, the rest of the 200,000 would probably find more.

## The rest of that sweep
Release builds on 20 to 22 threads at low priority then played 108,000 more seeds in about 22 minutes, which makes 184,750 of the 200,000. Time ran out there, so the aim was not reached.
Changes to the product that came after `ef49a01`, but for that one fix, had none of these seeds.

| Mode | `6505075` | `ef49a01` with the fix of `2ed392f` |
|---|---|---|
| `devices` | 7,750 to 10,749 | 10,750 to 18,749 |
| `liar` | 7,750 to 10,749 | 10,750 to 18,749 |
| `cluster` | 7,750 to 10,749 | 10,750 to 18,749 |
| `slow` | 7,750 to 10,749 | 10,750 to 18,749 |
| `restores` | 7,750 to 10,749 | 10,750 to 18,749 |
| `aftermath` | 7,750 to 10,749 | 10,750 to 18,749 |
| `rollbacks` | 7,750 to 10,749 | 10,750 to 18,749 |
| `follows` | 7,500 to 10,499 | 10,500 to 18,499 |
| `returns` | 7,500 to 9,999 | 10,000 to 17,499 |
| `thieves` | 7,500 to 9,999 | 10,000 to 17,499 |

Six seeds failed.

| Seed | Cause | State |
|---|---|---|
| `follows` 8082 and 8944, at `6505075` | The backup [took a lagging replica for a fork](../bugs/bug-new-lagging-replica-taken-for-a-fork.md). | Fixed in `2ed392f`, but for a rarer form. The 8,000 later seeds of `follows` passed. |
| `aftermath` 11215, at both | The check's own fault. It reads the account's facts once, and then has each member chat in turn. A contact gave back a lost rotation only when the first member wrote to it, so the second was compared with facts that were out of date. The two members agreed. | It passes with the check below. |
| `aftermath` 17327, 17329 and 18078, at the later commit | Probably the same: each trace shows a contact giving facts back during that check, and then the same failure. We did not compare the members' roots. | They pass with it. |

The check now compares all members before anyone chats, and reads the facts again when a member has moved on. Our first try at it failed, because a node answers a contact's call for all facts from its cache.
A second model read it and found it as strict: every member must still have the store's root and the others' `key_check`, and now must have them earlier too.

## Sweeps before 0.3.0

At a working commit that was not kept, the first 50,000 seeds passed in each of the nine modes that there were then, and
the longest that devices took to agree after the faults ended was 23 s of virtual time. At `53d1cd1`, four of 20,000 seeds in each of the ten modes failed.
Three had one cause, which is fixed, and the fourth needed a store that lies. At `f05e2f3`, about 7,000 seeds of each mode passed.
