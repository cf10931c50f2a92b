# Taking the outside check into the project

## The problem
The check that found most of the wrong answers in [the promise runs](../bugs/promise-checks.md) lived outside the repository, and was written for 0.2.0. It knew nothing of several admins, files, fronts or upgrades.
[`check/`](../bugs/independent-check.md) was a second program, with its own code for commands, nodes and backups.

## The options

| Option | Verdict |
|---|---|
| Copy it whole | That would be a second way to run a command, a node and a follower, and a second format for records. |
| Give `check/` the further faults, under its own judge | That judge allows a send 2 s and knows no edits, blocks or frozen devices. Teaching it those would loosen what CI demands. |
| Put the short runs on the outside check's load and judge | It would leave one judge. But it changes the workload and limits of three fault tests that took [long to make steady](../bugs/bug-00-flaky-cluster-tests.md), and no quiet machine was free to show that they still are. |
| One record and one driver for commands, nodes and backups, with two workloads | Chosen. |

**What is still there twice.** Each workload has its own load, and its own model of the record. So both judges state P1 to P8 and several others, with different allowances.

## What was added
Ten judgements cover admins, files, fronts, upgrades and old disks beside a follower: G4, G5, F1 to F3, R1, R2, U1, U2 and B7. Each has a planted fault.

CI plays four stories with no load. A step that they need is repeated until it is done. Their tightest limit on time is that an idle follower has a message within 5 s. CI also demands that eight of the new planted faults are caught.

## Changes to what was copied

| Change | Is it as strict? |
|---|---|
| A link counts as done on "already belongs", and not on any "already". | Yes. The old word also matched "already has 12 devices", so the recorder put load on a device that had been refused, and the judge blamed the product. |
| A1 lets a member who has returned hold an edit or deletion from while it was out. | It allows one more outcome, which the manual now promises and a scripted case demands. One who has not returned is judged as before, and so are reactions and G1. The unedited judge passes only a run in which no one returns to a text that was changed meanwhile. |
| A signer's refusal leaves a change pending, and an account that can't link is recovered with its shares. | The judge is the same. The recorder used to repeat a rightful refusal for 75 s, and such an account then had little churn for the rest of the run. |
| The late removal waits 6 s more, sends a file, and has the removed member try too. | Stricter. |

## Wrong guesses
The first run broke F3: removed devices had downloaded a file four times. In the three that were read it was empty, so each already had all of it in the message. F3 now leaves out empty files for removed devices, but not for outsiders.

## A second model checks it
That model had written neither the soak run nor the product. [Its runs](../bugs/promise-checks.md#the-last-checks-of-040) passed.

**It can fail on a real fault.** In a build whose shards ignore what a following backup has, CI's stories broke nine promises: P1, P6, P7, P8, C1, C6, G1, B1 and B7. The story that reboots every node onto an old disk beside a follower showed them.

**CI's step is steady.** It passed 12 runs of 12, three at a time, at a load average of 96 to 140. Each took 66 to 85 s, and CI runs it beside other steps of about that length.

**Receipts, typing and display names** were added as A11 to A13, each with a planted fault. Any of them may be lost, so only false ones are judged. The first full run had just one case of typing, since errands seldom listen while another types.
So `removed_listener` has all members of a group listen, which gave 22. The fault `line` cuts enough links for detours to open. They were logged 68 times in one run of 263 s.
