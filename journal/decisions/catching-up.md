# Catching up: the send goes first

## The problem
A sleeper must store 40,000 messages under 300 epochs in a second, and send within 100 ms. The first version
took 989 ms and 248 ms.

## What was tried
`lanternpost-lab bench sleeper`: medians of five sleepers, on a machine at a load average near 60 on 32 cores.
Each line includes those above it.

| Step | Caught up | First send |
|---|---|---|
| At first | 989 ms | 248 ms |
| Long reads wait up to 150 ms for a send that was already queued; a faster ChaCha20-Poly1305; SQLite scans compiled once | 870 ms | 122 ms |
| A page's signatures are checked in one batch | 717 ms | 92 ms |

A send needs the key records but not the messages, so it reads those alone and goes ahead. But each of its round
trips queued behind a batch of 4,096 entries and that batch's commit. Leaving the backlog alone until the send is
saved costs the backlog nothing that it would not have lost anyway.

Two guesses were wrong. SQLite was expected to dominate, and was well behind the cipher: the Poly1305 in use
called its AVX2 instructions as functions. And one signature was expected to vouch for a whole page, which it
does, except in a read of key records alone, where no two entries are neighbours on a chain.

Most of what remains of the first send is the account's own 300 facts and their secrets, which come before it.

## Getting clear of 100 ms
On an idle machine the first send took 91 to 106 ms, which is no margin. A trace of the device's thread, with its CPU time at
each frame, showed where it went. The guess had been round trips and commits; most was arithmetic.

| Step | CPU before | After | Change |
|---|---|---|---|
| 300 facts | 15 ms | 4 ms | Their authors' signatures are checked in one batch |
| Their secrets | 18 ms | 9 ms | Each secret is checked by making its X-Wing key pair. Links are now followed ahead, and the key pairs made on several threads. One call fetches them all, not two |
| Key records | 5 ms | 5 ms | Asked for beside the first copy of the send, not after its refusal, if the account has a new epoch |
| All, with commits | 52 ms | 31 ms | |

The threads move work off the device's own, and save none. Checking old epochs only when they are used would save it, but
the keyring's record of which links are good rests on that check, and so does every link that the device later writes.

Three alternating pairs of `bench sleeper`, at a load average of 55 to 75 on 32 cores:

| | First send | Caught up |
|---|---|---|
| Before | 161, 124, 107 ms | 1,457, 784, 739 ms |
| After | 75, 75, 81 ms | 706, 692, 777 ms |

## A cold device in a group that its account has left
The independent check saw 674 sends fail on a healthy cluster, all from devices that were not yet current. Its accounts
had about 85 past devices each, and its groups about 25 leavings. A cold `sync` took 6 s, of which under 2 s was CPU.

The guesses were order marks, and history pages queued ahead of the send. Both were wrong. In the simulator, with 60 past
devices an account and 6,500 messages, the group's admin sent 68 ms after a rebuild. Two members who had each gone and
come back ten times took 4.5 and 8.2 s, and made 2,600 and 3,211 `Proof` calls.

A device takes the record that adds its account again only once the leaving before it is on its author's chain.
Otherwise a thief could put the account out, and a past admin could offer it any roster. If that author has since been
removed, its chain must lead to a cut, written by a device whose chain leads to a cut, and so on to a present member. Cuts from
the account's absence come only through `Proof`, one round trip each, and every past device walked the whole line again.

Checked steps are now remembered while anything waits. A step is a signature and some hashes, so it stays true, and each
author's standing is looked up afresh. A dead end forgets the account's steps, since a lying node may have chosen them.

Separately, `send` to a group that the device had not heard of ran a whole sync first. By id, it now goes once the group
is found. A title still waits, because two groups may share it.

| | Before | After |
|---|---|---|
| Cold send of those two members, simulated | 4.5, 8.2 s | 0.8 to 1.3 s |
| Their `Proof` calls | 2,600, 3,211 | 365 to 412 |
| `Proof` calls in the regression test, 40 past devices | 476 | 88 |
| Cold `send` on two of the check's homes (one release run before, three debug runs after) | 1.5, 6.5 s | 0.8 to 0.9, 1.7 to 2.1 s |

Three tunings were tried on top, one simulated run for each member, and left out. No patience before a proof of old history gave
1.2 s, and earliest place first 1.6 and 1.7 s. Sixteen proofs at once gave 0.3 and 0.8 s, but with up to 1,052 calls.

That left the send waiting for the group's history up to the last leaving, and the check still failed.

## A cold send that reads no history
A home like the check's was made with real processes: 21,700 messages, four accounts of 85 past devices each, and
two groups with 29 goings and about 575 key records, cuts and leavings each. Five things held a first send back.

| Wait | Now |
|---|---|
| The proof of each past going | [Excused at first sight](first-sight-of-a-group.md#past-goings-need-no-proof-at-first-sight). An admin's line is read once, not for each return. |
| A removed admin device's whole chain, if no present device had built on its change. This hit members who had never left, too. | The send asks for a `Proof` of that one record. |
| The whole conversation, on a rebuilt device with 64 or more entries there, to be sure that the id is new | A freshly drawn id needs no search. A caller's key, or a repeat under a new owner, reads back only to the device's first entry. |
| 500 ms for [forgotten messages](order-across-conversations.md), because other devices' chains were still held | The store is asked instead. |
| A batch of history before each round trip | Old history stands aside for a waiting caller, in the first second after connecting. |

The guess was that the first would dominate. On this home it did not: with the first three gone, a send still took 750 ms,
against 670 ms before, because the 500 ms hid them all. They grow with history and with load, and the 500 ms does not.

`send` from an empty cache, start to exit, release builds. Median and worst of nine interleaved runs, at a load average near 36 on 32 cores:

| | `6cc6501` | The first four | All five |
|---|---|---|---|
| To the group's id | 997, 1,165 ms | 421, 529 ms | 313, 428 ms |
| The same under a key | 938, 1,276 ms | 398, 574 ms | 308, 488 ms |
| To `@name` | 825, 1,278 ms | 180, 393 ms | 206, 292 ms |
| To the group, 20 to 420 ms after a cold `watch` began | 557, 666 ms | 435, 689 ms | 242, 602 ms |

In the three quietest rounds the group's send took 157 to 180 ms. No idle machine was to be had. What remains grows with
key records and facts: about 30 ms for the account's own facts, 20 ms for the key records of three conversations, and
50 ms for the other members' facts and the rosters. Starting from the latest joining would skip most records, but needs a
second roster for history, and was not built. A cold `sync` is bound by CPU, and still takes about 0.9 s.

Two designs were passed over. Proving every going with `Proof` alone changes no rule, but takes a round trip for each past device,
one after another, and a digest for each of the account's messages. And letting a later record by a present device stand in for
the proof fails just after a recovery, when there is none.

## A million messages
`lanternpost-lab bench history`, 200 conversations, one run each.

| Entries in the recent lane | Recent conversations | All | Memory growth | Load average |
|---|---|---|---|---|
| 200 | 1,038 ms | 15.6 s | 23 MiB | about 50 |
| 64 | 50 ms | 9.4 s | 6 MiB | about 25 |

The load differs and other changes came between, so the two lines do not isolate the lane's length. Memory is
bounded by construction: at most 12 reads are open, 8 of them long, and what must wait is parked on disk.

With the heads [taken twice](end-of-history.md), one run at a load average near 75 took 111 ms and 13.3 s, and grew by 5 MiB.

## Proofs side by side

Remembering steps still left one round trip for each device that an account had used since it left a group, and more for those before. With 80 devices a first sync made about 180 `Proof` calls in series.

| Option | Verdict |
|---|---|
| The store follows the cuts, and answers with the whole line | One call. But a cut's author is known only from history, which is read off the core thread, and the next chain's end only on it. Not built. |
| **The device asks for all the later cuts at once** | Chosen. Its journal already lists the devices, and `Proof` already gives a cut alone. No format changed. |

Two things were needed. A chain whose cut is by another waiting device does not ask yet: once the latest is proved, each cut counts in turn with no call. And a proof that
reaches a second out device fetches every later one's cut together. After leaving, a device can write only cuts there, so its last entry is nearly always the one to be proved.

| Devices used, half of them after leaving | 10 | 20 | 40 | 80 |
|---|---|---|---|---|
| `Proof` calls | 5 | 10 | 20 | 40 |
| Linking and syncing, in simulated ms | 168 | 191 | 184 | 173 |
| The same for an account that stayed | 151 | 145 | 167 | 154 |

Those calls take two round trips (`a_group_that_was_left_many_devices_ago_is_proved_in_two_round_trips`). One more is needed for each device on the way that wrote a further cut, for one that
was linked before the device that it cut, and for every 128 devices. Four groups are proved at a time.

## A first send to a name
[A broken run of the check](../bugs/promise-checks.md#the-rolling-restart-traced) led here. A rebuilt device's first `send @name` looks the name up and reads the account's settings before it queues anything.
Old history did not stand aside for those steps, so each of about eight waited behind a batch of 4,096 entries.

These are five interleaved runs of a development build, from an empty cache to `saved`, with 37,000 messages in six groups and a load average near 110. A starved process was stopped for nine tenths of the time.

| Option | Median | Starved: median, worst | CPU |
|---|---|---|---|
| Before, in two sets | 0.35, 0.42 s | 2.7 and 1.9 s, 3.1 s | 0.30 to 0.34 s |
| Small batches while a lookup or the settings are awaited | 0.39 s | 3.0 s, 3.8 s | 0.32 s |
| Small batches always, which a plain `sync` would pay for | 0.23 s | 1.8 s, 2.1 s | 0.16 s |
| Chosen: from a name's lookup until the send, only the settings' history is read | 0.09 s | 0.46 s, 0.70 s | 0.04 s |

The first option was the first guess. It gained nothing, since most of the waiting was between the caller's questions, when none was open. The pause lasts a second at most, and ends with the first second after connecting.
A cold `sync` and a cold `history @name` took 0.44 to 0.52 s either way. The figures are from before the pause got its own end, when each reconnect renewed it.

## Where a sleeper's time goes
One profile of `scripts/time-sleeper.sh`, on a machine so busy that the `sync` took 2.4 s, had two phases that hardly overlap.

| Phase | Of the time | What works |
|---|---|---|
| Taking the backlog in | 55% | The device's thread, all the time. Commits are 16% of all CPU, and checking and decrypting 15%. |
| Printing | 45% | The printer for 60% of it, and two other threads. Reading the messages back is 12% of all CPU, and printing 21%. |

The reader makes several calls for each 512 lines, and each waits behind a commit of 4,096 entries, so it gets nowhere until all are in. The printer makes seven system calls for each line, so that a kill leaves only one in doubt.
The goal of 0.5 s is **not met**. The device's thread has half of the CPU, so even a full overlap would leave about 0.7 s on a quiet machine. It also needs messages stored in blocks, and handed to the reader without being read back.

Texts with no `@` are no longer searched for mentions, which was 5% of the CPU, and plain ASCII is no longer searched for hazards, which was 1%. Neither gain could be timed on that machine.
