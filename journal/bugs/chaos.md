# Chaos on real processes

The simulator covers far more schedules, but none of the sockets, threads, files or signals. The chaos
runs exist for those. `docs/chaos.md` says how to run them.

## Choices

- **One fault at a time, then wait until the cluster is whole.** Overlapping faults at random would soon
  destroy two replicas of three, which no promise covers, and a failure would then prove nothing. The
  overlaps that matter are written out: a roll-back beside a laggard, and a fault during a move.
- **A shuffled deck, not independent draws,** so that every fault comes up once in each pass.
- **Agreement is timed after every heal, unprompted.** Telling devices to sync would hide a lost push.
- **A full disk is a real one:** a tmpfs with a ballast file that is topped up. Raising the node's reserve
  would have been portable, but would test only the check and never a failed write.
- **Flipped bits mark a node until it is wiped.** They can lie unread, and wiping another node meanwhile
  would be a second bad disk.

## What the first runs found

The guess was that bad disks would fail first. They didn't: no saved message was lost or shown twice.
Both findings were in devices.

| Finding | Seen | Cause | After the fix |
|---|---|---|---|
| A sender's messages were shown out of order across conversations | 2 times in 357,000 shows with faults of up to 3 s; 24 in 876,000 with longer ones | A save that the device learned of by reading, after a lost answer, was left out of later hints | 0 in 767,000 shows |
| A frozen or cut-off node stalled some devices for the whole fault | Up to 8.2 s | Their standby connections were still backing off from the outage before | 0.9 s at worst, on three nodes after other outages |

The first showed on devices that caught up on several conversations at once. Live delivery hid it.

## A blind spot

Devices retry a send for 10 s, and the default faults last 6 s at most, so the first passing runs had
almost no refused or unconfirmed sends. Holding faults for 13 to 20 s gave 2,376 refusals, and silencing
every node for two minutes gave 12,180. Neither run had a violation, and devices agreed within 3.0 s and
7.9 s of the heals. A long run should include such holds.

## Can it fail?

With the check for an old disk taken out of the replicas, one `roll-back-cut-off` made devices warn that
the cluster had lost data, and they had not agreed when the run gave up on them after 60 s.

## The first long runs failed
Two runs of an hour (seed 1 on five nodes; seed 2 on three, with faults held for 20 s) were started at `ef743e8`.
Neither passed, and short runs had shown none of the causes.

| When | What was seen | Cause | What was done |
|---|---|---|---|
| After 21 and 27 minutes | Some sends were not saved within 60 s of a heal, and later were. | Not proved. Reading the code for it showed a real bug that fits: the pause between dials grows to 8 s but a failed node is shunned for 3 s, so a device went back to a dead or retired home node almost every time. | Devices that keep failing take the nodes in turn (`c073ac5`). |
| After 35 and 37 minutes | No new device could link or recover again. | `move` had retired every node in the cluster file that the lab's devices were given. That is the product's stated limit, so the test was wrong. | The first node is never the one retired. A second model read the change: as strict on faults, but it no longer covers a cluster with no founder left. Giving new devices the current file would keep both. |
| After 34 minutes, once | A restarted node's port was in use. | That machine gave outgoing connections ports from 16,384 up, and the local cluster chose from up to 32,000. | Local clusters stay below 16,000. |

The wrong guess was that a hundred faults in short runs say what an hour will. What changes in an hour is the set of
nodes, and with it how stale a sleeping device's addresses are.

## Twenty-four runs of 15 minutes at `c073ac5`
Twelve on five nodes (seeds 440, 450 ... 550), and twelve on three with `--hold-secs 20` (seeds 441, 451 ... 551), all with
`--mounts`: about 2,700 faults. Nineteen passed. No run that reported lost, duplicated or leaked a message. Five failed.
A seed fixes the choices and not the timing, so a rerun may pass. Seeds 1 and 2, as in the hour
that failed, passed for 22 minutes each.

| Seeds | What was seen | What is known |
|---|---|---|
| 440, 540 | 15 messages and 1 message shown out of order across conversations (P8), on one device in each run | Both are on devices that joined during the run. In 540's record, one sender saved A (conversation 39, 279.25 s), B (222, 279.98 s) and C (677, 280.03 s), while a device was being linked during `kill-map`. That device loaded B as history but took A and C as new, and showed C first. So its boundary between history and news was not one cut: it was later in 222 than in 39. C needs no hint to A, since it names B and B names A; but a hint to history is met at once, which breaks that chain. Since reproduced and fixed: see [the end of history](../decisions/end-of-history.md). A first guess, that `is_met` consults a roster that has not loaded, was tested in the simulator and was wrong. |
| 451, 551 | Devices took 48 s and 43 s to agree after a heal (P4), with no other violation | Both on three nodes, after faults that stop a majority for up to 20 s. The suspect is a device whose list holds retired addresses: it now tries each in turn, but with up to 8 s between dials. The overload back-off may add to it. Not confirmed. |
| 471 | One link never finished ("no device is waiting with that code"), so that device's sends stayed due. The run was stopped before its report. | Offers expire by the clock of whichever gateway is asked, and a new offer from a gateway that is days ahead sweeps older ones away. Expiry should not trust one node's clock. That a clock jump caused this case was not confirmed. |

All three causes were then reproduced and fixed: [the order](../decisions/order-across-conversations.md),
[the time to agree](../measurements/back-after-a-heal.md) and [the link codes](../decisions/clocks.md).

## What longer runs added
Each row has equal numbers of five-node runs and of three-node runs with `--hold-secs 20`, all with `--mounts`.

| Code | Runs | Passed | The failures |
|---|---|---|---|
| `c073ac5`, before those fixes | 8 of 50 minutes | 4 | Three dead link codes, each first seen during a `clock-jump`, which confirms that cause. One new device took 43 s. |
| `2cc9f18`, after them | 8 of 15 minutes | 8 | |
| `e4215f4` | 8 of 25 minutes | 7 | Seed 3031, below |
| `5d0d0ab`, with that fixed | 8 of an hour | 8 | |
| `a73d541` | 8 of 24 minutes | 8 | |
| `54c8ed6`, seeds 7012 to 7019 | 8 of 15 minutes | 8 | |
| `011045b` | 8, stopped after 30 minutes because the code had changed | No verdict | |
| `6fe8594` | 8 of an hour | 8 | |

The hours were seeds 1, 440, 540 and 1010 on five nodes, and 2, 451, 551 and 3031 on three: all had failed before. Devices
agreed within 7.3 to 10.0 s on five nodes, and 17.6, 22.0, 29.9 and 20.9 s on three, so seed 551 passed by a hair. At `6fe8594`, on faster
machines, the same seeds gave 7.4 to 10.2 s, and 15.9, 17.6, 17.7 and 20.7 s.

Two more runs of four minutes at `e4215f4` had 3,000 sends a second, so that nodes [kept a beat](../decisions/keeping-a-beat.md). Both
passed. One run at `--scale 20`, on a machine at four times its cores' load and with a void generator, took 56 s to agree.

**Seed 3031: a new device called itself current while it lacked 11 old messages.** The record showed what they had in
common. All were in a group that the account had left, and all came from two of the account's own devices, removed after
it left. Such a cut lies beyond what the account may read, so it has to be proved. But until the roster is verified the
device doesn't know that it has left, and looks for the cut with a plain read. Two fruitless answers count as a fair try.
Other accounts' removed devices escaped because they waited for their facts, as the roster did; the device's own facts
were at hand. The messages would have come at the next retry, but `sync` had returned. Tries now start afresh when the
roster shows a leaving (`a_sync_waits_for_the_proof_that_a_late_roster_calls_for`, which fails without that). The simulator
had missed it, probably because its devices stay connected after a sync.

**The `agreed` column can overstate.** The next fault begins a second after sends have ended and devices agree, but an
operation that is still retrying counts until it is confirmed. It may then sit through that whole next fault. That is the
likely source of figures near 20 s with `--hold-secs 20`, where the agreement timed during the run was under 5 s. The test
was left as it is, since it errs on the strict side.

## Twins, slow nodes, zones and restores: the first hours
Chaos gained twelve faults: five about a node's identity, five about slowness and zones, and two about the following backup. Two early runs of 500 s passed. Then three
runs of an hour were made at half the usual load, on a machine whose load average was 50 to 190. None passed.

| Commit | Nodes, seed | Faults | Got as far as | Result |
|---|---|---|---|---|
| `cc4bc6c` | 3, 1302 | All but `restore` | 424 faults, 43 minutes; the load ran on to the hour | No violation in 9.4 million shows, and agreement within 6.7 s. Failed because a twin did not stop. |
| `02b9c5e` | 5, 1306 | All | 379 faults, 12 of them restores; stopped at 39 minutes | Agreement within 3.4 s, but five links never finished. No verdict on violations. |
| `02b9c5e` | 3, 1307 | All | 324 faults, 10 of them restores; stopped at 39 minutes | Sends were stuck for over 60 s after three faults in a row, and one link never finished. No verdict on violations. |

Three more runs were dropped within twenty minutes, unjudged, because their builds had faults that were already known.

## What stopped those hours
Both seeds failed again in the same ways when they were repeated to the end, with no violation in 12.8 million shows. An hour has about 16 restores and 1,800 operations, so it meets a restore in the middle of
an operation only a few times. Runs of three to five minutes with little but restores, and six to ten times the churn, met the causes within minutes.
They use `--fault restore --hold-secs 2` and a copy of the load with a higher `churn_per_s`.

| What was seen | Cause | Whose fault | What was done |
|---|---|---|---|
| Links stayed pending after two signatures. | After a restore, a device that one other links alone has no vote (S7). An account of two can gain such a device, and then a third voter. From then on it takes two voters, and the lab picked any two members. | Both. The rule is right, but a user was told only to sign on another device, and had just done so. | A pending change names the devices that have no vote. The lab follows that advice, and still fails if two voters are not enough. |
| "Only an admin of a group can change its members", for as long as 80 s. | A member left while someone else's going was still lost. Once out, it was never shown that going repeated, so its own leaving was never confirmed. The lab's later steps for that user waited, and with them the next admin of another group. | The product's | An account that has gone waits for no one. |
| Someone who had left read on: 1,127 violations. | A restore lost their joining, so their leaving was refused as an outsider's. The admin then repeated the joining. The lab had taken the refusal for a leaving. | Both | A leaving waits for the lost joining, and says so. The lab believes a refusal only once the group is settled. |
| Members' sends stuck for minutes, with "a restore let NAME back into this group". Once, an admin's device removed that member, who missed three messages. | At each restore a device dropped the joinings that a removed device might have made, and counted on reading the log again to get back the sound ones. That was true when every restore rewound every log. Since [log hashes](../decisions/log-hashes.md), only a log that has lost entries is read again. So anyone who had once left and returned counted as gone. | The product's | Joinings are dropped only at a rewind. |
| An empty twin never stopped. | Its token named only retired nodes, so no node heard of it. A test on real nodes confirms that. | Both. No one can refuse such a twin, but it waited in silence. | It logs that it reaches none of them. Chaos requires that message of this twin, and a refusal of every other. |

Seed 1307's refused admin came from the first row. In the repeat's record, user 64's link stuck at 1,757 s. The lab does one user's operations in turn, so that user never left the
group that it was the admin of, and at 2,090 s its heir was rightly refused. Earlier sends that stuck for 60 s probably came from the fourth row, whose warning the run logged
for the same few people over 25 minutes.

**A wrong guess.** I took the admin's refusal for a succession that a restore had changed. In both runs that I traced, the group's order was right, and the old admin's
leaving was only waiting behind another operation. The lab's warnings now name the group, the user and the members that the device sees.

**Changing the rule on votes** was weighed and not built. Giving every member a vote once all voters agree would end most such waits. But a thief with one device of two could then
link two more alone, consent to its own removal, and hold the majority. Limiting it to links would be safe, but the voters can already finish the link.

**Not explained.** In one run, before the fourth fix, a device never caught up. It had been linked, had gone offline within a second with its history half read, and slept through three
restores and its account's leaving of the busiest group. On waking it showed nothing of that group, and each sync ran out of time for five minutes. The same seed passed twice
afterwards. So did runs in which every new device went offline at once, and 200 simulated stories of that shape. A failed catch-up now logs the device and what it holds back.

## Three clean hours
Three runs were started together on `c134594`, on new seeds, and no others. They had a raised priority on a machine whose load average was 20 to 80. All passed, each with all 32 kinds of fault.

| Nodes, seed | Faults | Shows | Agreed within |
|---|---|---|---|
| 5, 2701 | 620 | 9.5 million | 12.9 s |
| 3, 2702 | 624 | 7.1 million | 10.8 s |
| 5, 2703 | 615 | 6.1 million | 8.0 s |

The device that never caught up did not appear again, and is still not explained.

## After the round of fixes
Two runs were made with all 32 kinds of fault, `--scale 0.5 --zones 3 --mounts` and no raised priority, on a machine whose load average was about 60 to 85.
No others were started. Both passed, with no violation and no missed time limit.

| Commit | Nodes, seed | Length | Faults | Shows | Agreed within | Whole within |
|---|---|---|---|---|---|---|
| `7660834` | 5, 2801 | 20 minutes | 198 | 1.42 million | 6.8 s | 4.1 s |
| `f6d97be`, before its last rebase | 3, 2802 | 13 minutes | 131 | 0.95 million | 5.3 s | 9.3 s |

Failing reads and writes, and the same shard's keys damaged on two nodes, are not among chaos's faults. The replica simulator has those, and ran beside it:

| Replica code | Seeds of each random story | Result |
|---|---|---|
| `7660834` | 1,000, of four stories | All passed. |
| Two steps on the way to `f6d97be` | 1,200, of five stories | The four older stories passed. The new one, of faults during a pieced copy, failed in seven seeds: four by its own fault, and three by never healing. A rerun of its first 300 seeds found [a stale count](bug-new-follower-misses-a-return.md). |
| `f6d97be` | 900, of five stories | All passed. |

One of those three was [traced and fixed](bug-new-pieced-copy-never-ends.md). The other two, 20355 and 20535, pass since that fix and were not traced.
No story lost a command or ended with replicas that differ. These counts are far short of the 20,000 seeds of each story that were wanted.

## On three nodes and on seven
Two runs of 20 minutes were made at `0f23b6f7`, with all 32 kinds of fault and `--scale 0.5 --zones 3 --mounts`. They used a development build, on a machine whose load average was 30 to 60.
No others were started. Both passed with no violation. Their disks were small only during `full-disk`.

| Nodes, seed | Faults | Further faults during moves | Shows | Whole files | Agreed within |
|---|---|---|---|---|---|
| 3, 5003 | 186 | 10 | 1.94 million | 1,055 | 16.9 s |
| 7, 5007 | 201 | 11 | 2.00 million | 1,039 | 10.3 s |
