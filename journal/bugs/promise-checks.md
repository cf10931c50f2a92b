# Checking the promises from outside

This is the log of every run of an outside check against [the list of promises](../../check/promises.md), failing runs too. A model that had not
read the code wrote the check for 0.2.0, and another that wrote none of the code ran it here. It was a separate program from
[`check/`](independent-check.md), until [a copy became the soak run](../decisions/soak-run.md).

## The method

Each node is a process on loopback, from a release build. Eight people with about 25 devices at a time chat, edit, block, link, remove and
recover through the command line, while faults come one after another. Every request and answer is recorded with its times. At the end every
device exports all that it holds, and each account gets a rebuilt, a linked or a recovered device. The record is then judged against 52 promises.

The command is `run.py --faults SET --nodes N --seed S`. The set `all` has 27 faults, once each, while devices and groups change throughout:

- Nodes are killed, frozen, cut off, restarted, added, drained, overloaded or run twice, and get empty disks, old disks or a wrong clock.
- The cluster is restored three times, and once all its disks are put back (`roll_back_all`).
- Homes are rewound, removals are left unfinished, and a send's key is used twice.

A seed fixes the order of the faults, but not the timing.

## The runs at `7edce37`, before the later fixes

Every promise that a row doesn't name held. The machine had 32 cores, and builds kept its load average between 11 and 60.

| Seed | Nodes | Faults | Saved | Shown | Broken | Not exercised | Why, by the findings below |
|---|---|---|---|---|---|---|---|
| 3101 | 3 | `all` | 27,687 | 274,241 | P8 C1 C4 C6 C7 A1 A2 A3 | P9 | C1: 1. P8, C7, A1, A2: 3. C6: 3 and 4. A3: 6. C4: a |
| 5101 | 5 | `all` | 25,995 | 226,638 | P4 P5 P10 P11 P12 C1 C6 C9 C10 W1 W5 G3 A3 | P9 | C6: 4. A3 and one of C1: 6. The rest: b |
| 3102 | 3 | `all` but `roll_back_all` | 26,828 | 240,128 | C1 | P9 | 6 |
| 5102 | 5 | `all` but `roll_back_all` | 33,197 | 315,240 | P8 C1 C7 C9 A3 | P9 | P8, C7: 2. The rest: 6 |
| 5103 | 5 | `all` | 33,828 | 318,846 | P2 P12 C1 C6 | P9 O1 | P2: 5. P12, C1: 1. C6: 4 |
| 5104 | 5 | 10 of `unfinished_removal`, `brief_visits` and `restore_late_removal`, with blocks and paused clients | 11,607 | 113,158 | None | P9 O1 O3 O4 O5 O9 L2 | |

The last two rows were judged with correction b. With it, the record of seed 5101 breaks only C6, A3 and that one case of C1.

No run lost a saved message outside a restore or a rollback, let a device read or write after its removal was confirmed, or left plain text on a disk.
P9 was never exercised. It is judged only where a staged removal holds a message back at one chosen `sync`, and that never happened.
The judge dates from 0.2.0, so it does not judge the bar of a pending removal.

### What they found

1. **A block mutes a group that the account has written in,** if it wrote on a linked device. Other members' messages then stop, and `sync` exits 0
   without them. It needs no fault: write in a group on a linked device, block the group's founder, and have a third member write. The shard asks
   only the devices in its own standing of the account whether they have written. 0.2.0 does not have this bug.
2. **A muted conversation's history is shown as new.** Block a group's founder, link a device or delete a cache, and unblock. The old messages are
   then printed as new, and on a rebuilt home for a second time. The likely cause is that `Moved` leaves muted conversations out, so the device
   learns no end of history for them. 0.2.0 does not have this bug.
3. **A rollback splits a conversation that a device has read in part.** The device adds `1 << 40` to every message that it reads afterwards, even
   from below the fork, so its history is out of order for good. Two people who take turns to send 500 messages, and never sync, show it.
   In the run, one such device also printed two deleted texts, lost two reactions, and showed 819 old messages as new. The script showed none of those three.
4. **After a rollback, devices differ in `seq`.** One that saw the rollback numbers all later messages `1 << 40` higher than one that did not,
   even after further restores. The protocol describes this, and the same fault broke C6 in 0.2.0.
5. **A send was called refused, and was saved.** This happened once, and has no script. The home changed owner during a partition. The new owner
   refused the resumed send with "this device must find its earlier messages before it sends", 0.4 s after others had been shown it. It is a further form of bug 24.
6. **`sync` judges by an old block list.** It drops messages sent after an unblock, or prints those of a blocked account. This is bug 27.

### Failures that were the check's own

- **a.** A `watch` that the check had paused died of SIGHUP just as the shell that started the run ended. Later runs were started with `setsid`, and it did not recur.
- **b.** Four joinings fell within the seconds that `roll_back_all` discards. The judge excused the messages of those seconds, but expected devices
  to repeat the joinings, as they do after a restore. After a rollback they don't, by [rule D7](../../docs/recovery.md#giving-a-groups-facts-back), and no
  promise says that they do. The judge now holds such a member to be in doubt until its next change. Removals, leavings and all that a restore loses are judged as before.
  With that change it caught the planted fault for each of the 52 promises, on the records of seeds 3102 and 5101.

### Wrong guesses

The first finding came in a run just after a node was killed, and looked like a stale read. But a `watch` of the same account fell silent in that group at the very moment
of a block. The first script for it passed, because it wrote on the account's first device. For the third, scripts with a newly linked device all kept their
history whole. The device that showed the bug was the script's sender, which had never finished reading.

## The scripted cases at `7edce37`

Each of 110 scripts stages one bug of 0.2.0 on real processes. Of these, 42 held, 66 failed, and 2 could not be set up. A script that holds may only have lost its trigger.
Of the scripts for bugs that 0.3.0 was meant to fix, one failed: while two wiped disks were being rebuilt, a send was saved on the third alone. That is bug 2.

| Script that could not be set up | Why | With a copy that is adapted |
|---|---|---|
| One key in two chats | 0.3.0 refuses the bot's second forward, and refuses a keyed send while the nodes are frozen. | The copy also compares the two ids. It fails on 0.2.0 and at `7edce37`. |
| Order past 1,024 conversations | A stranger may open only 100 groups. | The sender is made a contact. It held in 3 of 3 runs at `7edce37`, and failed in 2 of 3 on 0.2.0. |

The scripts that measure floods and limits, and those that are Rust tests, were not run.

## The runs after the fixes

A model that wrote no product code ran these, with `--faults all`. The machine's load average was between 30 and 225 on 32 cores. P9 was again never exercised, nor O1 in seed 3302.

| Commit | Seed | Nodes | Saved | Shown | Broken | Why |
|---|---|---|---|---|---|---|
| `1980582` | 3201 | 3 | 43,783 | 439,387 | P5 P10 P11 P12 C1 C6 C9 W1 W5 | C6: 4. The rest: b, and 7 |
| `1980582` | 5201 | 5 | 35,064 | 325,807 | C6 | 4 |
| `093528f` | 3301 | 3 | 39,104 | 363,668 | C6 | 4 |
| `093528f` | 3302 | 5 | 39,869 | 312,806 | C1 C6 C9 | C6: 4. C1, C9: 8 |
| `cbe7764` | 3401 | 3 | 29,315 | 275,504 | C6 C7 W1 | C6: 4 and 9. C7: 9. W1: 10 |
| `cbe7764` | 3402 | 5 | 29,323 | 299,999 | P8 C6 C7 | C6: 4 and 9. P8, C7: 9 |

The first two were judged by the unchanged check, and the rest with correction b, which was written again. With it, seed 3201 breaks only C6, and the judge caught the planted fault for every promise.
No run lost a saved message outside a restore or a rollback, let a removed device read or write, or called a saved send refused. Findings 1, 2, 5 and 6 did not recur.
[Finding 4](bug-38-two-seqs.md#after-a-rollback) is open, and breaks C6 in every run that puts all disks back.

7. **After a rollback, a joiner was given a false remedy.** Its joining had been discarded, and no one repeats it. Yet its sends and its `group leave` were refused with
   "that ends once a device of the group's admin connects", for over a minute in which the admin was online. The refusal now says to ask the admin to add it again.
8. **A lost block undoes a later `unblock`.** A restore loses a block that only the phone has seen. `unblock` on the laptop finds nothing to change, so it sends nothing and exits 0.
   The phone then sends its lost settings again, and `sync` exits 0 without that person's messages. A script of just these steps fails at `cbe7764`, and holds if the phone connects first.
9. **A device that is linked in the seconds that a rollback discards shows history as new.** One such device in each run printed 1,966 and 3,484 old messages, and one printed 106 of them out of their senders' order.
   In both runs some messages from before the rollback also had two `seq`s.
10. **`watch --after` said `ready` too early,** once, with no fault in force. It had joined a running home. Five messages, the first of them in a group, had been saved up to 1.3 s before it began, and came 0.8 s after `ready`.
    The account had blocked the group's founder 0.15 s before the first was sent, and had never written there, so the group was [muted](../../docs/limits.md).
    That explains why its running devices were late while other accounts' were not. The list of promises makes no such exception, and 0.2.0 showed those messages. So it was the product's bug, and has been [staged and fixed](bug-new-block-keeps-back-other-members.md).

### The last runs

These were judged with the stricter correction b. The load average was between 50 and 215. The product's code at `3a70611` is that of the release, but for any fix named below.

| Commit | Seed | Nodes | Faults | Saved | Shown | Broken | Why |
|---|---|---|---|---|---|---|---|
| `9c295cc` | 7301 | 3 | `all` | 33,236 | 286,190 | C6 | 4 |
| `9c295cc` | 7302 | 5 | `all` | 30,435 | 214,139 | C6 | 4 and 11 |
| `3a70611` | 7401 | 3 | `all` | 36,434 | 359,623 | C6 | 4 |
| `3a70611` | 7402 | 5 | `all` | 54,109 | 543,474 | P4 P5 P11 P12 C1 C4 C6 C9 W5 A1 | C6: 4. C4: 13. The rest: 12 |
| `3a70611` | 7403 | 3 | `all` but `roll_back_all` | 33,796 | 343,238 | None | |

Only the first five examples of each broken promise were read. At both commits, 111 of 112 scripted cases held, and bug 68's failed.

11. **A message that was in flight at a restore had been printed under its old `seq`.** This is [an open form of bug 38](bug-38-two-seqs.md).
12. **Two joinings fell within the seconds that the rollback discarded,** and those two accounts lack what their groups saved in the next ten seconds or so. A restore came just after,
    which probably made the admin's devices repeat the joinings. The judge then took them to have stood throughout. That [a rollback loses a joining](bug-new-admitted-edges.md) is an open bug.
13. **A `watch` ended by itself before `ready`,** saying that the device was open in another process. Its home was being rebuilt on a starved machine, and a call went unanswered for too long. This has been [fixed](bug-new-watch-ends-behind-a-slow-owner.md).

### The scripted cases

At `1980582`, 107 of 110 held, one failed, and two could not be set up. At `cbe7764`, with those two adapted, 109 held. The one that fails is [bug 68](bug-68-unfinished-removal-stops-a-group.md).
Both adapted scripts still fail on 0.2.0.

- One key in two chats: a device that has caught up now refuses the two sends while the nodes are frozen. The copy then makes them from new processes, which leave them unconfirmed.
- Order past 1,024 conversations: the sender is made a contact, since a stranger may open only 100 groups.

### A review of the check's own corrections

A model that wrote none of them reviewed each against the list of promises.

| Correction | Verdict |
|---|---|
| b, a joining that a rollback of all disks discards | Justified, but less strict than it could be. No fix can keep what every disk has lost, and B5 brings changes back only after a restore. It uses the window that already excused messages, and leaves removals, leavings and new groups as they were. But G3's own words make no such exception, and while a joining is in doubt, nothing checks that all members list the same members, or what that member reads. In five kept records it touched 6 of 248 `group add` commands, for 13 to 197 s each. Those had no export to compare from 30 s after the joining to the end of the doubt. |
| One key in two chats | As strict. Both assertions are unchanged, and a run whose sends are not both unconfirmed is still not judged. Run again, it fails on 0.2.0 and holds today. |
| Order past 1,024 conversations | As strict. The contact is added by the bystander, so the reader and the 1,040 conversations are as before. Run again, it fails on 0.2.0 and holds today. |
| A lost block undoes a later `unblock` | A new case, which replaces nothing, and follows from A3 and A4. It was read, and not run. |
| The lab's drain, `26b2c8d` | Stricter. Devices that had not caught up when the drain ended were left out of the comparison, and now count as diverged. The limit is still 300 s, and the new list of current devices excuses nothing. It was read, and not run. |

### Correction b, made stricter

A joining that a rollback may have discarded is no longer left in doubt. From the rollback until that member's next change, the judge takes it to stand if there is any sign that it does: the account saved a message there,
one of its devices had a message of that time, or a current export listed it. With no such sign it takes the account to be out. Every promise is then judged against that one answer, for all devices.
A second model read this change, without running it, and found it stricter than the doubt that it replaces. It is still weaker than G3's own words in one way: the judge learns from the product whether the joining stood.
So until that member's next change, it would miss a joining that the disks kept but that every device ignored, or one that they discarded but that every device honoured.

| Record | The judge before | The judge now |
|---|---|---|
| Seed 3401, with one such joining and 57 messages in its 57 s | C6, C7 and W1 broken, by findings 4, 9 and 10 | The same, with the same counts |
| Seed 3201, with two | C6 broken | The same, with the same count |
| Seed 3401, with two planted exports that differ on the joiner | G3 held | G3 broken |
| The same two exports, when they agree | G3 held | G3 held |
| Seed 3401, where the joiner's devices hold one planted message of that time, and not the rest | P5 and C1 held | P5, C1 and others broken |

The true record of seed 3401 has no export within those seconds, since devices export only at the end of a run. So there the judge compares what the joiner read and wrote, and lists of members only in the planted copies.

## The runs with independent testers

Model testers that wrote no product code ran these with the unchanged check, but for the two at `8a65c36`, which an author ran with correction b. The load average was between 50 and 240.

| Commit | Seed | Nodes | Faults | Saved | Shown | Broken | Why |
|---|---|---|---|---|---|---|---|
| `38ab242` | 9301 | 3 | `all` | 65,045 | 651,918 | C1 C6 C7 P4 P5 P10 P11 | C6: 4. C7: 9. P4: [a lost link](bug-new-lost-link-catches-up-slowly.md), traced in part. The rest: [a lost joining](bug-new-joining-lost-in-a-rollback.md) |
| `38ab242` | 9502 | 5 | `all` | 42,992 | 430,040 | C6 C7 C8 P8 | C6: 4. C7, P8: 9. C8: [lines in an outage](bug-new-lines-unanswered-in-an-outage.md) |
| `38ab242` | 9517 | 5 | No `roll_back_all` | 35,900 | 297,562 | W1 | A position from before a home was put back |
| `8a65c36` | 7101 | 3 | `all` | Not noted | Not noted | C6 | 4 |
| `8a65c36` | 7102 | 5 | `all` | Not noted | Not noted | C4 C6 P4 | C6: 4. The rest were the check's own: it took "already has 12 devices" for an approval |
| `b2bc98e` | 61103 | 3 | `all` | 32,085 | 286,027 | C6 | 4 |
| `b2bc98e` | 61105 | 5 | `all` | 47,668 | 463,195 | C6 C7 | C6: 4. C7: [two messages in flight](bug-new-history-ends-in-a-lost-log.md#attempts-to-break-it) |
| `b2bc98e` | 61113 | 3 | No `roll_back_all` | 61,064 | 561,812 | None | |

After three more small fixes, at `53d1cd1`, an author ran seed 8801 on three nodes, with churn and five kinds of fault. It saved 8,793 messages and broke no promise, and all 112 cases held.

P9 was exercised only in seed 61105, and held. Of the scripted cases, 107 of the 110 held at `38ab242`: bug 68's failed, and two could not be judged. With those two adapted and two new ones, all 112 held at `8a65c36` and at `b2bc98e`.

At `38ab242` a tester also ran a copy with more faults: power cuts on ext4, slow, hung and full disks, flipped bits, overlapping faults, replaced nodes, and one and five replicas.
Six runs (seeds 9511, 9312, 9514, 9615, 9116 and 9313) lost no saved message. Seed 9511 broke C7, by a link while two disks were slow, which is fixed. Seed 9312 broke P2, C1 and O2 through two faults of that copy, and was not repeated.

## The third set of runs

Model testers that wrote no product code ran these with correction b, at a load average of 30 to 150. From `f05e2f3` on, the check no longer takes "already has 12 devices" for an approval, and a second model checked that correction on the real program.

| Commit | Seed | Nodes | Faults | Saved | Shown | Broken | Why |
|---|---|---|---|---|---|---|---|
| `53d1cd1` | 9101 | 3 | `all` | 43,077 | 421,193 | C6 | 4 |
| `53d1cd1` | 9102 | 5 | `all` | 36,872 | 282,274 | C6 | 4 |
| `53d1cd1` | 9111 | 3 | No `roll_back_all` | 27,537 | 195,885 | C6 B1 | C6: 11. B1: the judge took that message, saved again, for one that the backup held |
| `53d1cd1` | 9112 | 5 | No `roll_back_all` | 38,592 | 338,393 | Cut short, and not judged | The part that ran broke C4, by the check's own mistake above, and P4, at the cut |
| `f05e2f3` | 9201 | 3 | `all` | 37,511 | 385,470 | C6 C8 | C6: 4. C8: a home's owner was silent for 3 s, probably in a stall of the machine. Not reproduced |
| `f05e2f3` | 9202 | 5 | `all` | 32,764 | 291,015 | C1 C4 C6 C9 W1 | C6: 4. C4: [a `watch` after a link](bug-new-watch-ends-under-a-suspension.md). The rest: [a lost block](bug-new-lost-setting-wins-on-a-later-device.md) |
| `f05e2f3` | 9211 | 3 | No `roll_back_all` | 28,651 | 207,605 | C6 | 11 |
| `f05e2f3` | 9212 | 5 | No `roll_back_all` | | | Cut short, and not judged | Each fault took 77 to 104 s after the first 270 s |
| `3210b9a` | 9301 | 3 | `all` | 56,588 | 538,608 | C6 | 4 |
| `3210b9a` | 9302 | 5 | `all` | 54,149 | 463,589 | C6 | 4 |
| `3210b9a` | 9212 | 5 | No `roll_back_all` | 56,158 | 529,006 | None | Its slow faults are the check's own: it waits behind a step that repeats a rightful refusal for 75 s |

All 112 cases held at the first two commits. At `3210b9a`, 111 held. One was not judged, since a `sync` in its setting up said "open in another process", and four runs of that case alone did not repeat this. Seventeen upgrades from 0.2.0 at `f05e2f3` lost nothing. In two of them, the send of a device that 0.2.0 had removed took its whole 60 s to be refused, which was not traced.
Of three runs with more kinds of fault at `53d1cd1`, seed 9153 broke C7, by [a leap of a clock](bug-new-clock-leap-misdates-messages.md), and O5, probably by the tester's own setting.

An author ran 20 minutes of chaos at `53d1cd1` (seed 3301, `--scale 0.3 --zones 3`). It had no violation in 1.3 million shows, and devices agreed within 6.2 s of every heal.
Seeds 20,000 to 39,999 of all ten modes of the simulator gave four failures there. Three in `cluster` came from [an overruled clock](bug-new-rebuild-in-an-outage-hides-news.md), and one in `liar` from [a skipped message](bug-new-lying-store-shows-a-skipped-message.md).
At `f05e2f3`, 71,500 further seeds passed.

Most of what the testers found came from reading the code and trying one thing, and not from these runs. Their first hour gave 29 reports. Each later round tried the fixes of the one before, and each found bugs that those had caused.

## The fourth set of runs

### At `cda6ebc`

Model testers ran these at a load average of 175 to 290. Their records were lost before this page was written, so only the verdicts that had been noted are given, and they can't be judged again.

| Seed | Broken | Why |
|---|---|---|
| 9403 | None | An author had cut this run short at 330 s. It is slow because the check repeats a rightful refusal for 75 s |
| 10101 | C4 C6 | C6: 4. The cause of C4 was not noted |
| 10102 | C4 C6 C8 W1 | C6: 4. The causes of C4 and C8 were not noted. W1 was put down to the check |
| 10131 | L1 | Put down to the check |
| 9212 | | Cut short, and not judged |
| 9501 | C4 C6 | C6: 4. C4: [a lost approval](bug-new-lost-approval-ends-watch.md) |
| 9502 | O2 | Not traced |
| 9503 | O5 | The tester's own setting |
| 9504 | None | |

Of the 112 cases, 110 held. `wipe_during_rebuild` and `removed_node_restarts` failed, and were not traced. At `8e01670`, on a quieter machine, each held in six runs of six.
Twenty minutes of chaos (seed 10111) and five upgrades passed. Of ten overloaded runs, nine were clean. One had a `diverged` while its nodes were starved, in which no device called itself current. Two more gave no verdict.

### At `8e01670`

A model tester that wrote no product code ran these, at a load average of 19 to 51. The judge was the original one, since the product now repeats the joinings that correction b excused.
From seed 11104 on, the recorder again did not take "already has 12 devices" for a link. An author read that one line, and found that it excuses nothing.

| Seed | Nodes | Faults | Saved | Shown | Broken |
|---|---|---|---|---|---|
| 11101 | 3 | `all` | 37,595 | 285,439 | C6 |
| 11102 | 5 | `all` | 52,375 | 421,654 | C6 |
| 11103 | 3 | No `roll_back_all` | 49,001 | 450,606 | None |
| 11104 | 5 | No `roll_back_all` | 35,080 | 301,771 | None |
| 11105 | 3 | No `roll_back_all` | 34,812 | 286,958 | None |
| 11106 | 3 | `all` | 58,828 | 557,345 | C6 |
| 11107 | 5 | `all` | 33,364 | 288,126 | C6 |
| 11108 | 5 | Unfinished removals, rewound homes and old disks, for 420 s | 21,599 | 167,041 | None |
| 11109 | 5, with five replicas | `all` | 50,961 | 506,018 | C6 |
| 11110 | 3 | `all` | 42,067 | 279,962 | C6 |

C6 was finding 4 each time: 4,500 to 21,000 messages had two `seq`s that were exactly `1 << 40` apart, and without that offset nothing else was wrong. Only seed 11108 exercised P9, which held.
The judge caught a planted fault for every promise. All 110 of the original cases held, with the two that need it adapted again, and those two still fail on 0.2.0. The two later cases had been lost.

The tester named two more things. The recorder drops a removal's targets even if the removal stays pending, so in some runs over half of the later links never completed, and those accounts had less churn.
And one answer is true but misleads. A device that was linked since a restore, and that signs a removal of itself and another, is answered with a proposal that removes only the other. The first proposal stays listed.

### At `8ea8431`, the final code

An author ran the testers' scripts, side by side, at a load average of up to 127.

| Run | Result |
|---|---|
| `all`, seed 11401, 3 nodes: 35,598 saved, 255,906 shown | C6 broke, by finding 4 alone. P9 was not exercised. |
| `all`, seed 11402, 5 nodes: 31,974 saved, 223,199 shown | The same |
| The 110 cases | 109 held. In `interrupted_signup_loses_shares`, the repeated `signup` ended as unconfirmed. That was not traced. The case then held in 16 runs of 16 on a quieter machine, which does not explain it. |
| [Seventeen upgrades from 0.2.0](../decisions/upgrading.md), with kills, one node at a time, old devices and old backups | Nothing was lost. In three, [a program of 0.2.0 was not told to upgrade](bug-new-operator-steps-need-a-hand.md). |
| Ten runs of the starved churn workload on six nodes, seeds 11311 to 11320 | No violation in 7.3 million shows |
| Seeds 300,000 to 319,999 of all ten modes of the simulator | [Four stories failed.](bug-new-four-seeds-that-fail.md) |

Twenty minutes of chaos (seed 11211, `--scale 0.3 --zones 3`) passed at `caf344f`, and devices agreed within 11.3 s of every heal. Only the client's groups and `unblock` changed after that commit.

### Who tried the last fixes

Independent model testers tried most of them, and their finds are in the bugs' files. The fixes to the page and to `send NAME` had only two short checks, on a healthy cluster. No tester tried those to read marks and `contact remove`,
nor `f950b7e`, `8ea8431`, `b09c1b4`, `0a1a1cb` or `3b9362b`, which mend what testers had found in earlier fixes. The tester of the page left two leads, from reading: a closing tab's hand-over stops at the first message that is refused,
and a browser may refuse a hand-over of more than 64 KiB. Neither has been reproduced.

## After groups became facts

[The runs at `32ed53f`](backups-ballots-and-upgrades-tested.md) came first. These use the same mended judge, with every fault, among them all nodes rebooting on old disks beside a follower.

| Run | Commit | Result |
|---|---|---|
| Three nodes, seed 92703 | `7b21a45` | P8, C7, G1 and B3 broke, all on [edits that were passed on and printed as news](../decisions/missed-edits.md). C6 broke for two messages. |
| Five nodes, seed 92705 | `7b21a45` | P8, C7 and G1 broke in the same way. |
| Three nodes, the same seed | `8c5b9e0`, with that fixed | 51 promises held, and none broke. P9 was not exercised. |
| Five nodes, the same seed | `8c5b9e0` | 50 held, and **C6 broke**. P9 was not exercised. |
| The 142 scripted cases | `7b21a45` | 141 held. An idle phone still makes too many round trips and wake-ups. |
| `scripts/check_upgrade.py`, from 0.3.0 | `8c5b9e0` | Nothing was lost of 15,428 messages before the upgrade and 53,375 after it. |

C6 breaks when a send is shown just before a restore loses it, and is then saved again under a new `seq`. The judge was left strict, and [such a send is no longer saved again unasked](bug-38-two-seqs.md#a-send-in-flight-at-a-restore).

### The simulator

| Seeds | Commit | Modes | Result |
|---|---|---|---|
| 1,000 from 4,100,000 | `2c50d99` | All eleven | Two of `aftermath` failed, since a group's title stayed empty. That is fixed. |
| 2,000 from 4,200,000 | `f558a38` | All eleven | Two of `liar` failed, on [a skipped key record](bug-new-skipped-key-record.md). Both pass now. |
| 20,000 from 4,300,000 | `f558a38` | `restores`, `rollbacks`, `thieves`, `cluster`, `follows`, `aftermath`, `returns` | None failed. |
| The same | `8c5b9e0` | `liar`, `devices` | None failed. |
| The same | `8c5b9e0` | `upgrades` | **Seed 4319765 failed.** |
| 20,000 | `8c5b9e0` | `slow` | None failed. |
| 3,000 more | `8c5b9e0` | `restores`, `rollbacks` | None failed. |

In that story the operator runs `trust-disk` 3 ms after a replacement of the shares has begun to wait for the backup. The command now begins an era, so the replacement ends as unconfirmed,
where the story demands success. The trace shows that the device signed in to the new era before its question about the backup was answered, so it can't know what the old era has lost. The product is right, and the story was wrong:
it promised that all faults had ended, while its operator's command was still to come. It now repeats the same replacement, once and only after a new era, and demands success. The seed then passed to its end. A second model read that change, and found it as strict, since any other unconfirmed replacement still fails the story.

Of the seven modes, only `restores` and `rollbacks` were swept again after the later fixes to G8 and to skipped key records.

**What the sweeps missed.** At `f558a38`, 40,000 stories of groups passed while rule G8 [let a forged leaving seat a reader](testing-groups.md), and while passed-on edits came out of order.
A second reader found the first, and real processes found the second.

## After a send in flight was no longer saved again

The author of [that change](bug-38-two-seqs.md#a-send-in-flight-at-a-restore) ran these on a development build, at a load average of 25 to 100. It had the fixes of `37da2387`, and those for [a lost link's keys](bug-new-lost-link-catches-up-slowly.md#the-100-s-reproduced).

| Run | Result |
|---|---|
| Five nodes, `all`, seed 92705, which had broken C6 | All 52 promises held with the mended judge. The unmended one called A1 broken, on edits and deletions. |
| Three nodes, three kinds of restore with churn, seed 92711 | 43 held, C6 among them, and 9 were not exercised. |
| 250 seeds from 5,100,000 of `aftermath`, `restores`, `rollbacks` and `cluster`, at `0b53bfce` | None failed. |

C6 had broken in only some runs, so two clean ones prove little by themselves. The scripted test is the evidence.

`37da2387` added a field to a conversation's row and did not list it among the added fields, so homes of earlier releases did not open until `d90f9fe3`. Its author had run only the simulator's tests, which open no such home.
At `0b53bfce`, two of the six tests of released data failed once, on a very busy machine, and their output was not kept. All six passed in the next three runs, which does not explain it.

## A second model tests the nodes and accounts

It had written none of the changes. These ran side by side on a release build of `f1fff313`, at a load average of 30 to 110. None was repeated.

| Run | Result |
|---|---|
| The 142 scripted cases | 141 held. An idle phone still takes 7 round trips to sync, and 305 wake-ups a minute. |
| Three nodes, `all`, seed 1, with the mended judge | 51 promises held, and none broke. P9 was not exercised. |
| `python3 -m check local`, `restore --seconds 30` and `mishaps` | All held. |
| 8,574 messages behind: `sync` killed nine times, its node killed, its node frozen | Each message was shown once, and in order. |
| 120 devices return to nodes that run a twentieth of the time, 20 of them are killed, and then a node | All showed the same 111 messages. A device that was removed meanwhile showed nothing later. We did not confirm that any had to wait for its turn. |
| A device is removed while its `sync` prints a backlog | **Seven of seven waited 10 s, exited 4 and blamed the network.** None showed a later message. |
| 1,500 messages of 500 bytes, over a line with 0.8 s and 3% of loss | 1,214 had come after 170 s, when the run ended, for 1.1 MB on the line. `watch` said `offline` once. |
| Six orders of removing and withdrawing around a backup, and two restores | Each bar stood or had ended as the last command had asked. |
| Each node's clock a day or an hour off, with and without a freeze | No message of 60 was dated more than 20 ms outside its send. |
| 24 devices of one address at 18 seats | Five sends from another address took 0.1 s each. The devices that had no seat caught up once others had left. |

**The removed device.** Its sync had ended well, but the printing lagged, and waited for settings that a removed device can't read. It now ends as removed (`a_sync_says_so_if_its_device_is_removed_while_messages_wait_to_be_printed`).

**A removal at a node that is cut off from its account's shard** failed after 10 s, in the simulator. The node answered with stale facts and refused nothing, so the device never moved. Such answers now count as refusals while a removal waits (`a_device_removes_and_sends_although_its_node_is_cut_off_from_its_accounts_shard`).
Counting them always made idle devices hop between zones that were all cut off.

**The sends of 0.3.0 were dropped.** `057a038a` added a field to `Append`, whose serde form is that of 0.3.0's logs. Each send in such a log or backup was then refused as malformed, with no error. The two tests of 0.3.0's data failed every time until `b9e16621`. That was later than `0b53bfce`, so it does not explain the failure above. That did not come again in six runs of those tests, two at a time, on the same busy machine.

**Turns mistake distance for load.** In the simulator, 299 devices returned at once to three idle nodes. With 50 ms added to all that each node sends, all had their news within 1 s. With 100 ms it took 2 s, with 150 ms 8 s, and with 300 ms half still waited after 20 s.
A turn of over 500 ms counts as a sign of load, so the places fall to four. One slow node of five, or shards without a majority, made no line. This is not mended.

**A result of the log with no write out** now panics, where it used to be ignored. It can't come: a host's writer is made once, a process opens one host, and each write gives one result that can't be copied.

### The mended judge

It differs from the original in two lines of logic.

In `people.py`, `joined` looks for `"already belongs"` in the errors, in place of `"already"`. That is stricter, since fewer errors pass for a finished link.

In `judge_history.py`, `outcomes` had this line:

```python
possible = [s for s in possible if s.saved == NEVER or model.entitled(account, s) is not False]
```

It now has these:

```python
def may_have(s: Send) -> bool:
    until = max(call.end, s.last_saved) if s.verb in ("edit", "delete") else s.last_saved
    return model.is_member(account, s.chat, s.begin, until) is not False

possible = [s for s in possible if s.saved == NEVER or may_have(s)]
```

That allows one thing more: a reader that has come back to a group may show an edit or a deletion from its absence, as [the manual now says](../decisions/missed-edits.md). Whoever is still out may not, reactions are judged as before, and all that was demanded still is.
It does not demand that a missed edit arrives, so only the project's own tests check that.

## Sweeps after returning devices took turns

These ran on a development build with 8 threads. The third row's build was `04488b43` with the changes of `12238117` and `c4c0f660`.

| From seed | Commit | Seeds of each mode | Result |
|---|---|---|---|
| 500,000 | `04488b43` | `restores` 1,000; `rollbacks` and `aftermath` 600; `liar` and `devices` 300; `cluster` 200; `follows`, `thieves` and `returns` 100; `slow` and `upgrades` 50 | **Seed 500388 of `restores` failed,** on [a fork that a device missed](bug-new-lost-push-linked-to-a-later-head.md). That is fixed. |
| 510,000 | `04488b43` | `liar` and `devices` 1,200; `cluster` 1,000; `aftermath` 600 | None failed. |
| 520,000 | With both fixes | `restores` 4,000; `rollbacks` 2,500; `aftermath` 1,500; `liar`, `devices` and `cluster` 1,000; `thieves` 500; `follows` and `returns` 400; `upgrades` 300; `slow` 200 | None failed. |
| 530,000 | `c4c0f660` | `rollbacks`, `liar`, `cluster` and `devices` 1,500; `aftermath` and `restores` 1,200 | **Seed 530958 of `cluster` failed,** as it does at `04488b43`. A device that was [rebuilt in an outage](bug-new-rebuild-in-an-outage-hides-news.md#the-moment-after-a-small-step) showed two messages again. That is fixed. |

None of them found [the closing that a closed admin could get past](../decisions/what-proves-a-signer.md#a-third-reading), which a reader did.

## The checks at `f143952e`

These used a release build, on a machine with a load average of 15 to 70. The fix for [a clock's small step](#sweeps-after-returning-devices-took-turns), `77b9c50a`, came later. The judge had the two edits above.

| Check | Result |
|---|---|
| All faults, three nodes, seed 98303 | No promise broke, in 55,973 saved messages and 627,481 shows. P9 was not exercised. |
| All faults, five nodes, seed 98305 | All 52 held, in 49,040 saved messages and 410,409 shows. |
| The scripted cases | 140 of 142 held. [An overload outlasted a lost zone](../decisions/returns-take-turns.md), and a quiet `sync` took seven round trips, with 304 wake-ups in an idle minute. |
| `restores` and `rollbacks`, 20,000 seeds each from 7,100,000 | None failed. The other nine modes had only the smaller sweeps above. |

## With a node's threads forced on

A model that had written none of the changes ran these side by side on release builds, at a load average of 60 to 275. Light load uses no further thread, so most had a patch in `Staffing::hands`, which was not kept.
It gave *all* the threads allowed, eight for cores and four for shards, or a *changing* number, drawn again about three times a second. The threads' CPU times showed that they ran. The judge had the two edits above.

| Check | Commit | Threads | Result |
|---|---|---|---|
| The scripted cases | `efa6b5e8` | No patch | 141 of 142 held. A quiet `sync` still takes five to seven round trips, and an idle minute 134 wake-ups. |
| All faults, five nodes, seed 110805 | `efa6b5e8` | All | 50 promises held, in 73,500 saved messages and 691,076 shows. P9 and C8 were not exercised. |
| Chaos, five nodes, 420 s, seed 110811 | `efa6b5e8` | Changing | **It failed.** There was no violation in 552,533 shows, but after five faults devices took 36 to 53 s to agree, where 30 are allowed. It ran at the height of the load, and its generator lagged by 76 ms at p99. |
| Four restarts of three nodes on 1 to 32 CPUs, and 21 freezes of 0.15 to 20 s, under load | `efa6b5e8` | Changing | All 33,200 saved messages came once and in order, and no node stopped. |
| The failed chaos run again, to tell the machine's load from the code | `efa6b5e8` | Changing | Devices agreed within 6.6 s, with no violation in 554,307 shows. That points to the load, but does not prove it. |
| Chaos with `--spread`, three nodes, 240 s, seed 110812 | `72eef7fb` | All | Devices agreed within 6.7 s, with no violation in 307,126 shows. |
| The usual faults, three nodes, seed 110813 | `72eef7fb` | Changing | 49 promises held, in 28,533 saved messages. P9, A3 and O3 were not exercised. |
| All faults, three nodes, seed 110803 | `efa6b5e8` | Changing | 50 promises held, in 81,444 saved messages, and **O4 broke**: 78 of 369 sends failed in a rolling restart, on a very busy machine. All were one device's. The check had deleted its cache just before them, and 5.6 s later it paused that device's processes, apparently until their 10 s were over. Its next sends were saved. Why none was saved in those 5.6 s of rebuilding is [traced below](#the-rolling-restart-traced). P9 was not exercised. |

## The rolling restart, traced

The record of seed 110803 was read again. The device's cache was deleted at 557.8 s, the check froze all its processes at 563.5 s, and they woke at about 567.9 s, as their sends' 10 s ended. Its next sends were saved 1.7 s later.
In those seconds other devices' median send took 0.1 to 0.6 s, where it took 5 ms late in the run. The run's other rebuilt devices needed 0.3 to 11.6 s for their first send, mostly with no fault in force.

The first guess was a call that a restarting node had lost. To test it, a device was rebuilt again and again under the check's own load, with `watch` and two sends, on a release build from just before `1697420c`. The load average was 100 to 125. Every send was saved.

| Its share of the time | Nodes | Runs | To a group's id | To a name |
|---|---|---|---|---|
| All | Calm | 8 | 0.2 to 1.9 s | 0.5 to 2.0 s |
| All | Restarting without a pause | 20 | 0.2 to 1.7 s | 0.3 to 1.6 s |
| A tenth | Calm | 8 | 0.8 to 4.3 s | 2.4 to 4.5 s |
| A tenth | Restarting without a pause | 20 | 1.4 to 6.4 s | 3.5 to 9.9 s |

So restarts alone cost nothing, and nothing stalled. The rows were run in that order while history grew, so the last also had the most to read. The time went to CPU, on history that the send did not need, and
[a send to a name no longer waits for that](../decisions/catching-up.md#a-first-send-to-a-name). A starved device that has been connected for over a second still shares its time between history and a send.

The judgement was left as it is. It can still break through no fault of the nodes, if the check freezes a starved device for half of a send's timeout.

## The last checks of 0.4.0

A model that wrote none of the product ran these on release builds. The *outside check* is the original one, with [the two edits](#the-mended-judge) and no other. Each full [soak run](../decisions/soak-run.md) began on 0.3.0.
No run of either exercised P9, unless its row says that all held. [A removed member's attempts](model-review-removed-member.md) and [the fuzzing](../decisions/fuzzing.md#profiles-and-detours) have their own pages.

### Before the last changes

The load average was 30 to 245.

| Check | Commit | Result |
|---|---|---|
| The scripted cases | `839a508f` | 140 held. Two could not be set up, since we had left the lab's program out. With a development build of it, both held. |
| Outside check, all faults, three nodes, seed 19013 | `839a508f` | 51 held and none broke, in 56,317 saved messages. |
| The same on five nodes, seed 19015 | `839a508f` | 51 held and none broke, in 72,065. |
| Soak run, three nodes, seed 190113 | `839a508f` | 64 held and none broke, in 76,876. |
| Chaos, 240 s, seed 19019 | `839a508f` | No violation in 139,415 shows. Devices agreed within 5.8 s. |
| The scripted cases | `24014087` | All 142 held. |
| Soak run, five nodes, seed 194515 | `24014087` | 64 held and none broke, in 92,297. |
| Soak run of only `line` and churn, five nodes, seed 1947 | `24014087` | 51 held and none broke, in 11,966. |
| Chaos with `--spread`, 600 s, seed 19459 | `24014087` | No violation in 415,832 shows. Devices agreed within 6.3 s. |
| One to three `sync`s print 39,617 messages to files, and get signals | `24014087` | None came twice. 82 requests to stop lost none, and 100 kills lost 19 lines, where each may lose one. |
| Chaos at 2,000 sends a second, three nodes, 100 s, seed 19551 | `b4080561` | No violation in 441,448 shows. Devices agreed within 15.8 s. Its generator lagged. |
| Chaos at 19,000 a second, three nodes, 40 s, seed 19552 | `b4080561` | **It failed.** There was no violation in 1.6 million shows, but devices agreed only 54 s after a killed node returned. Its generator lagged. |
| Outside check, all faults, five nodes, seed 20105 | `f186a683` | 51 held and none broke, in 39,813. |

The failed run's load was past what the nodes could save, which was 13,728 a second, and devices agreed 16 s after it ended. The nodes' logs show that they judged one another slow 162 times, although we had slowed none.
[Such demotions](../decisions/demotions-under-overload.md) have been curbed since, but this run was not repeated.

### The final code

These ran side by side, at a load average of 25 to 90.

| Check | Commit | Result |
|---|---|---|
| The scripted cases | `4ed2624d` | All 142 held. |
| Outside check, all faults, three nodes, seed 20303 | `4ed2624d` | 51 held and none broke, in 30,893 saved messages. |
| The same on five nodes, seed 20305 | `4ed2624d` | 51 held and none broke, in 38,295. |
| Soak run, three nodes, seed 203013 | `4ed2624d` | 64 held and none broke, in 55,003. |
| Chaos, 20 minutes, `--scale 0.3 --zones 3 --spread`, seed 20309 | `4ed2624d` | No violation in 875,850 shows, and all 1,022 files were whole. Devices agreed within 11.6 s. |

## Sweeps of the simulator before 0.4.0

Each row played all twelve modes evenly. From the third on, the stories also had receipts, typing, mentions, wake-ups and detours.

| Commit | Stories, from seed | Failures |
|---|---|---|
| A build from before `839a508f` | 5,100, from 50,000,000 | None |
| `839a508f` | 9,000, from 51,000,000 | None |
| A build from just before `c2f569dd` | 20,600, from 52,000,000 | `cluster` 52001149: [a share missed a write](bug-new-share-misses-a-write.md). `aftermath` 52001153: [the story asked too soon](replaced-tests.md#a-fact-that-comes-back-during-the-last-check). |
| `047766ee` | 14,000, from 53,000,000 | `slow` 53000440, which passes with that share's fix |
| `bcf9716a` | 28,000, from 54,000,000 | `files` 54001260: [a message was shown twice](bug-new-rebuild-in-an-outage-hides-news.md#a-reading-that-a-link-held-up). |
| `b4998bd3` | 29,000, from 55,000,000 | `liar` 55001365, by the story's fault |
| `4ed2624d` | 50,300, from 60,000,000 | None |
| `d3a3e009` | 240,000, from 61,000,000 | `files` 61011577: [a message was shown twice](bug-new-rebuild-in-an-outage-hides-news.md#what-is-left), which is open. `liar` 61006388 and `files` 61013335, by [the simulator's faults](replaced-tests.md#two-faults-of-the-simulators). |

In seed 55001365, the story marked a chat as read with a `seq` from before its device lost its cache, when a lying store had claimed a rollback. That number lay above every message, so the receipt covered them all.
The app can't do that, since it keeps the receipts that it owes in the same cache. The story now draws from the present life, and its check is unchanged.

A story takes 0.23 s of a core, and its profile is flat: no function has over 8%. A build with `-Cprofile-use` and `-Ctarget-cpu=native` takes 0.17 s, so 20,000 seeds of each mode cost about 11 core-hours.

One fix came after that commit: a device that lacks its account's newest key no longer calls itself current. Chaos was not repeated with it.

| Check | Code | Result |
|---|---|---|
| The scripted cases | `d3a3e009` | All 142 held. |
| Outside check, all faults, five nodes, seed 20455 | `d3a3e009` | 50 held and none broke, in 55,711 saved messages. O1 was not exercised. |
| Soak run, three nodes, seed 204513 | `d3a3e009` | 64 held and none broke, in 51,912. |
| Outside check, all faults, three nodes, seed 20453 | `d3a3e009` | 51 held and none broke, in 77,074. It took twice as long, since its recorder kept repeating a thirteenth link, for 75 s each time. |

## A soak on an overloaded machine

A soak of five nodes with every fault ran on a build near `dca26487`, on the way to 0.5.0. The machine's load was two to five times its cores.
It broke four promises, and did not exercise P9. We deleted its record by mistake, so none of these has been traced.

| Promise | Times | What happened |
|---|---|---|
| P4 | 11 | After restores, `watch` lacked groups' messages for 30 calm seconds, or for good. The quarantine may be the cause. |
| C4 | 3 | `reply`, `edit` or `delete` took 34 to 37 s, with a timeout of 3 s. |
| C8 | 1 | A command failed because its home was open in another process. |
| W1 | 1 | `watch --after` said `current` 0.3 s before it showed a message whose sender was being removed. |

A second run, on `b59271ae` under half that load, broke only P4, 16 times, and again did not exercise P9. We read two of those cases. Both followed a single backup's restore, and both devices said that their account was in quarantine. The soak does not connect every device after a restore, and we have not loosened its judge.

### The soak, traced

We repeated it at `26d698fd`, on a development build, with five nodes, every fault and seed 60105. The load average was 50 to 90 on 32 cores. It saved 93,784 messages, and had 983,331 shows.
63 promises held, and U1 was not exercised. C4, C8 and W1 were among those that held, so we can't say what broke them before. **P4 broke, in 8 of 50,470 cases.**

All eight were of two accounts. Both were in quarantine, and said so.

| Account | After | It awaited | For |
|---|---|---|---|
| `ada` | A follower's restore, 25 s after that of a single backup | One device | About 300 s |
| `bo` | Another, six minutes later | Six devices | At least 100 s |

Each of those seven had been barred by a removal that was still pending, and none ran a command in that time. The soak strikes a device off its list once its removal has been asked for, so "all devices connect" leaves it out.
We had expected no quarantine after a follower's restore. But no ledger counts as whole for three days after one has begun, and this seed restored a single backup first.

So this is the wait that the manual states, and no message was lost: the promises that compare each device's final history held. We considered not awaiting a barred device. That is unsafe, since a thief
whose own removal the restore has lost may be the one who barred it, and it may be the only device that knows. The judge has no allowance for a quarantine, and we left it as it is.

## Why the soak seldom exercised P9

Its story had a device remove itself, and then had another account read. But such a removal only takes effect for readers once a remaining device has made a new key, so nothing was held. On five nodes, frozen shards sometimes held a message by luck.
The story now runs `rotate` on the remaining device, which ends before it can finish the removal, and it counts as not staged unless a `sync` exits 4. P9 was then exercised, and held, on three nodes and on five, and its planted fault was caught.

## Lanes, fronts and old history, on the way to 0.6.0

A model that had written none of the code ran four soaks of `f04725ec`, built without LTO, with the judge unchanged. Each had five nodes with three lanes, a front, and all of the churn.
The load average was 200 to 350 on 32 cores, and the disk was saturated, so that a `status --no-sync` took up to 5 s. No run had a restore.

| Seed | Set-up and faults | Saved | Held | Broken | Not exercised |
|---|---|---|---|---|---|
| 101 | Kills, a pause, cuts, the front's death, a rolling restart and an unfinished removal | 28,069 | 55, with P9 | F2 | 9 |
| 102 | Old history in MinIO, kept for 5 s and read with no cache. Kills, pauses, a split, an empty and an old disk, and MinIO's death | 21,339 | 49 | P4, C8 | 14 |
| 103 | A backup in MinIO, three twins and a wipe | 10,130 | 48 | P4, C4 | 15 |
| 103 | The same in memory, with one twin | 11,917 | 49 | C8 | 15 |

No message was lost, repeated or shown wrongly. Every break is a wait or a refusal. In the second run, `cluster token` timed out, so no node was added.

**One is a bug of old history.** At the end of the second run, three new or rebuilt devices did not become current in 90 s or more, and said that they waited for a removal that had been confirmed.
A script repeats this on a calm cluster with default settings. Someone leaves a group, a phone writes 1,000 messages there among 12 MB of others, history moves, and the phone is removed.
The leaver's new device then needs a proof of that phone's chain. The store follows the chain backwards, and at each run that has moved it makes one request and begins the page again. We saw 20 to 50 requests a second for 334 runs, and a gateway gives up after 5 s.
The device was not current after 62 s. Without the removal, or with the history on the disks, it was current within a second.
We first ended a page of a proof after 32 entries that have moved, which [was not enough](#two-more-soaks-with-old-history).

We did not prove that the load alone caused the other breaks.

| Promise | What happened |
|---|---|
| P4 | Four `watch` commands showed messages 30 to 50 s late, and two accounts' devices were not all current for 31 and 34 s. |
| C4 | An `edit` with a timeout of 3 s took 37 s, on a device that had just been linked and was still catching up. The manual lets catching up outlast the timeout, and the judge does not. |
| C8 | Twice, a `send` on a device that had just been linked gave up after 4 s, since the home's owner had not answered. |
| F2 | One `download` timed out after 11 s. The next, from the same group, worked. |

An earlier run with a backup in MinIO had shown two messages as `unreadable`. None of these four records has that word, or `repaired`. We had guessed that a device which is linked during a rotation lacks that epoch's secret.
But the store takes a new device only on one head, and 57 such races with a rotation or a removal showed no placeholder. Seven more soaks of `687a86e5`, with twins and wipes but no bucket, did not break that promise either. So the cause is still unknown.

Of the 298 scripted cases, 281 held, 3 failed, and 14 could not be judged, as on 0.5.0. Two of the three failed before this work too. The third missed its limit of 11 s, as the earlier program did under the same load, and then met it.
One of the 281 held only once its client spoke version 5 in place of 4.

## Two more soaks with old history

The same model ran these with the same set-up and judge: five nodes with three lanes, a front, and old history in MinIO that is kept for 5 s and read with no cache.

| Commit | Seed | Faults | Load average | Saved | Held | Broken | Not exercised |
|---|---|---|---|---|---|---|---|
| `7190d388` | 102 | Kills, a paused majority, a split, an empty and an old disk, a new and a drained node, and MinIO's death | 48 to 74 | 14,216 | 52 | None | 13 |
| `b0019b81` | 302 | Kills, a cut, an empty disk, the deaths of the front and MinIO, an unfinished removal and a rolling restart | 49 to 218 | 32,884 | 53 | P4 five times, and O4 | 10 |

In the second, an account's devices were not all current for up to 79 s with no fault, and one new device took 113 s. During the rolling restart, a device that had been linked half a minute before had 55 sends refused after 10 s, since it had yet to find its earlier messages.
[We traced these to how old history was read](../decisions/old-history.md#reads-that-always-get-further).

The author of that fix then ran the second soak once more, with the same seed, script and judge, at a load average of 111 to 201. It saved 35,051 messages. P4 and O4 held, and the longest disagreement after a heal was 17 s. In all, 55 promises held, 9 were not exercised, and A1 broke.

### A deletion that a barred member never gets

This is open, and has nothing to do with old history. We read its cause from the record and the code, and have not reproduced it.

1. An admin removed `ada` from a group while the ledger was down, so `ada` was barred, and kept its seat.
2. A device of `gus` then deleted a message that `ada` had read. It was removed from its account 45 s later.
3. `ada` was added again, and a later device of it exported that message with its text.

While a barred member keeps its seat, only a device that writes an edit or a deletion learns of its absence. So no other member kept the deletion to pass it on. The store has a notice of it, but a removed device's notice does not count.

## The last checks of 0.6.0

A model that had written none of the product ran these. It first gave the soak several fronts behind a balancer, settings for the nodes, a bucket, and seven stories. They judge ten more promises:
takeovers, a lost front, a silent line, the ledger's outage, a restore from a bucket, old history that is out of reach, the backup's wholeness, revocations and the audit log. [The list](../../check/promises.md) now has 129 rows. The soak judges 86 of them, at least in part, and nothing here checks 19.

### Trials of the extended soak

These ran `5e351984`, built without LTO, on three nodes. The load average was 60 to 190 on 32 cores.

| Seed | Set-up and faults | Saved | Broken | Planted faults that were caught |
|---|---|---|---|---|
| 1 | `bucket` and `revoke_operator`, with two lanes and no load | 52 | None | K1 to K5, O11, O12 |
| 1 | `idle` and `revoke_operator`, with three fronts and no load | 84 | None | R5, R6, W6, O11, O12 |
| 1 | `staged`, as in CI | 29 | None | CI's eight |
| 3 | Churn, two lanes, two fronts and a bucket, with two restores, `ledger_down` and `revoke_operator` | 22,651 | P5, C5, A1, P4, C8 | None were planted. |

In the last, two new devices were not current for 30 and 31 s, at a load average of 190 (P4). One `send` gave up because its home's owner had not answered (C8). We did not trace those.

### A new device could not open its account's past

P5, C5 and A1 were one bug. A device that had just been linked listed all 192 earlier entries of its account's own chat as `unreadable`, and said that it was current. Its account's other devices read them.
We opened its cache with the run's key. Of 36 epochs it had opened only the latest seven. The oldest of those was open, but its links had never come.

A new device fetches its account's secrets in waves of pages, and a page that is cut short leaves a hole. The page after the hole opens the hole's last epoch by a link. If the next wave was cut just before that epoch, the device took it for fetched, since it was open, and never asked again.
An epoch now counts as fetched only once its own links have come, or if the cluster lacks it. The bug came with the waves, so 0.5.0 does not have it.

It needs no fault, only secrets of several pages and of uneven sizes. It seldom showed, because a rotation gives every active chat a new key, which links to the earlier ones. Our first test passed for that reason, and failed once its chat had been idle for 15 days.
The two placeholders of the earlier run fit this cause, but that run's homes are gone.

### The soaks of `75186461`

Each had five nodes with three lanes, and three fronts behind a balancer. The build had no LTO, and the load average was 20 to 120. No run was repeated.

| Seed | Faults | Saved | Shown | Held | Broken |
|---|---|---|---|---|---|
| 101 | Churn, three kinds of kill, a pause, two cuts, `takeover`, `kill_front`, `majority_returns`, `clock_jump`, `rolling_restart` and `unfinished_removal` | 34,011 | 373,721 | 59 | None |
| 102 | Churn with a bucket, its three stories, `restore_late_removal`, two kinds of kill, a pause, a split, an empty and an old disk, and `revoke_operator` | 21,742 | 251,380 | 63 | None |
| 103 | Steady load with `idle`, `brief_visits` and `rewind_slow_shard` | 32,934 | 380,682 | 43 | None |
| 104 | Churn, `twin`, `overload`, `line`, `grow_and_drain`, `old_disk_partition`, `rollback_beside_follower`, `rolling_upgrade`, `rewind_home`, `reused_key` and the three stories of groups | 28,226 | 252,563 | 57 | None |

Together they exercised 74 of the judge's 75 promises, which is all but U1. No run had a rollback or a restore without a ledger, which break promises in the ways that the known issues list.
After a heal, devices disagreed for 14 s at most. While a node was away, idle devices showed each message within 0.1 s of its saving, and while a front was away, within 0.5 s. That is eight devices, and says nothing of a crowd.

### The scripted cases at `75186461`

Of the 269 that stage no listed open bug, 263 held at once.

| Cases | What happened |
|---|---|
| Three that build a program on the library | Our folder for builds was a symbolic link, so they did not build. With a plain folder they held. |
| One that speaks the protocol itself | It speaks version 4, which a new cluster refuses. It held with version 5. |
| A group's removal under 0.3.0 is lost in a restore, and the cluster is upgraded | It failed, as it does on `5e351984`. [The manual](../../docs/upgrading.md#old-data) states this limit. |
| A browser fails to attach a file, and must go on | It held in one of four runs, and could not be judged in the others or on `5e351984`. Its last step sends a text after 2,000 have come, and the page did not show that within 40 s. In the two runs that we read, the chat list had the text, and the chat was not scrolled to its end. We have not traced this. |

### After the last fixes, at `f2abfc51`

We repeated the first three soaks once, with the same set-up and faults, and new seeds. The load average was 35 to 85 when we looked.

| Seed | Faults as for seed | Saved | Shown | Held | Broken |
|---|---|---|---|---|---|
| 201 | 101 | 31,209 | 314,161 | 59 | None |
| 202 | 102 | 24,011 | 235,521 | 62 | None |
| 203 | 103 | 26,702 | 295,691 | 43 | None |

Together they exercised 71 of the 75 promises, and left out B7, L2, U1 and U2. After a heal, devices disagreed for 2.1 s at most. The faults of seed 104 and the scripted cases were not repeated.
The open bug of [a deletion that a barred member never gets](#a-deletion-that-a-barred-member-never-gets) did not come up, though seeds 102 and 202 had the ledger's outage.

## The first checks on the way to 0.7.0

Models that had written none of the code tested on real processes. Three took 0.6.0, and four took the first fixes. Each ran its finds again with the trigger left out.

| Part | Build | New finds |
|---|---|---|
| A record of clients' requests, judged against the promises | 0.6.0 | 7 |
| Devices, files and wake-ups | 0.6.0 | 11 |
| The operator's procedures | 0.6.0 | 4 |
| Operators' keys and lanes | The fixes | 12 |
| Backups, restores and the ledger | The fixes | 8 |
| Bars and recoveries | The fixes | 3 |
| Undoings and leavings | The fixes | 10 |

The record had eight runs on five nodes, with 29,308 commands and 26,266 saved messages. It lost no saved message, and let no removed device read. Of 268 promises, 118 held, 11 broke in staged cases, and 139 were not exercised.
Its author loosened one judgement, on how soon a lost object is put back, and no one has checked that. The record has not been taken again since the fixes.

Many finds on the fixes were caused by them, and two of those showed in plain use: a restore from a current follower was refused, and a resumed account stayed suspended. The fixes for these finds have had no new tester.
