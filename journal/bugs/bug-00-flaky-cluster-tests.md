# Tests that failed only now and then

## How it showed

CI refused two submissions of 0.3.0, each time for a test that usually passed. Repeating the suites on starved cores, and with processes stopped
for 0.4 s at a time, found eight causes in the tests of 0.2.0. Three were bugs of the product, and five were faults of the tests.

| Test | Cause | What was done |
|---|---|---|
| `without_a_majority_a_send_is_refused_and_never_appears`, at its end | Product: a stall of 300 ms left two sound nodes without a majority. It failed 1 run in 8. | [Fixed](bug-63-sound-majority-waits.md) |
| `a_rolling_restart_fails_no_send` | Product: a hand-over never ended after a brief silence. | [Fixed](bug-69-hand-over-never-ends.md) |
| `check local` | Product: a rewound home overtook its own messages. | [Fixed](../decisions/copies-of-a-home.md) |
| The first test, at its first send | A node holds a call for 800 ms in hope of a leader, and the send had 1 s. | `1fb12b7` |
| Tests that took one `status` as final | A node has 2 s to report. | `1fb12b7` |
| The browser test of a removal | A locator matched both a button and its closing dialog. | `610c0ac` |
| Two chaos tests | All their faults had to fit into 50 s. | `cb265f9` |
| `check local` and `check restore` | One send among thousands may take over 2 s on a busy machine. They failed 5 of 11 times there, and 0 of 5 alone. | **Nothing.** A longer limit would be a looser test, so they need cores of their own. |

## Are the replaced tests as strict?

A model that wrote none of these changes compared each with the test that it replaced. It read them, and did not plant faults in the product.

| Commit | Verdict |
|---|---|
| `1fb12b7`, the send without a majority | As strict. It keeps the 1 s and demands `Refused`. It now also demands that the node gives `NoMajority` as its reason, and that every device reaches the survivor. |
| `1fb12b7`, `wait_for_status` and `status_from` | As strict about what a status says. They wait for a status in which the nodes have answered, and then assert the same of the first such status. |
| `1fb12b7`, `healthy_status` | **A little looser.** Three calls used to need exit 0 at once after `cluster wait` or `cluster remove`, and now take the first status that exits 0. The old demand was wrong, since a node may stall in between. A `wait` that ends before the drain still fails, unless some shard is short of a replica until the drain is over. `a_cluster_is_not_called_healthy_until_a_wiped_node_holds_its_replicas_again` asks without a pause, and covers health that is claimed too early. |
| `1fb12b7` and `4a02767`, waiting for a stop | As strict. No assertion changed, and the fault is now in force before the test goes on. |
| `4ca6cea` | Stricter. The pipe must be quiet as before, and have no room as well. |
| `cb265f9`, chaos | As strict. Every named fault must still come, every round must pass with the same 30 s for each heal, and a round that brings no missing fault fails. Only the demand that the machine be fast enough is gone. |
| `cb265f9`, the drain | **It was looser.** Devices stayed connected, so a message that their `sync` had left out could still arrive. [Its demands on facts](bug-43-lab-calls-offline-devices-diverged.md) are stricter. |
| `baa8c1a` | It closes that gap. A device that the old drain would have let go offline now has nothing recorded after its `sync`, and one that is online anyway is treated as before. |
| `6f45da2` | As strict, at the same eleven timings, for the two kinds of send that it now uses. It no longer covers `SendWithId`, which that commit lets end unconfirmed after a restart, since its refusal could be false. |
| `f4edeb7` | Stricter than the check before it. It is still looser than at `7edce37`, by the one excuse below. |

Every other test or checker that lost a line between `7edce37` and `1980582` was read too, and every lost assertion up to `baa8c1a`. Two had been loosened:

- `30ef086` stopped the black-box check from judging any send under a key while there is no majority, though its reason held only for a process that has not caught up.
  `f4edeb7` judges them again, and excuses only that case.
- `fb3ea0b` made a test and the check take a warning's wording in place of the `status` and `backed_up` of `shares replace`. Since `ef8c5c2` they read those fields again.

After that review, `healthy_status` was made to fail on any status that shows an unfinished drain, whatever its exit code.

The lab's drain had a gap that was older than these changes. It is described under [bug 44](bug-44-violation-under-overload.md).

## One more, found by repeating

`stored_data_of_every_format_still_opens` failed in 2 of 4 runs when two copies of its suite ran at once. Every run unpacks the same node, so both used one count of writes in the machine's
shared memory, and the later node rightly took its disk for an old one. A run that was killed would have left that count for the next. Each run now gives its node a machine of its own, and no assertion changed.
It then passed 18 of 18 runs, six at a time.

The two tests that restore a stored backup had the same fault, and failed in 4 of 8 runs with four copies at once. They have the same fix, and then passed 12 of 12, six at a time. A second model read both changes, and found the tests as strict.

## What still fails on a starved machine

At `3a70611` every suite with real processes or a browser ran eight times, four copies at once, at a load average of 100 to 215 on 32 cores. Two things failed besides those above.

- `new_conversations_have_a_rate_and_old_ones_go_on` once made seven groups where it allows six. It is traced below.
- `check local` failed 3 of 3 times and `check restore` 2 of 3, each only because a few early sends took over 2 s. `check mishaps` passed 3 of 3.

## After the third refusal

CI refused a third time, for [a port](bug-new-ports-taken-between-runs.md). A model then read the tests that use processes, sockets or the clock, and repeated them with 32 threads at a load average of 120 to 200.
Where a line looked like a race, it ran just that step a hundred times, which found what whole runs had not. Two failures of `check local` were the product's:
[a stopped `watch` said `ready`](bug-new-stopped-watch-says-ready.md), and [a new key was left unconfirmed](bug-new-new-key-unconfirmed-after-leaving.md). The rest were the tests'.

**Seven groups where six are allowed.** Our guess had been a dropped report, and it was wrong. A new device soon moves to the node that leads its account, and that node may read the account's use while the
old one's last report is still on its way. In the simulator, with frames up to 30 ms late, 7 of the 24 runs in which the device moved made seven, and none of the 276 in which it stayed.
[The limits](../../docs/limits.md) allow that, since no send waits for the account's shard. The test on real processes now has one node, and every assertion as before.
Two tests in the simulator have three nodes and demand exactly six, one of them with a move before each group.

**A settled cluster still hands shards over.** Half a second after nodes have linked, each shard passes to its first home, and has no leader for a moment. `cluster wait` doesn't wait for that, and a health check
or a status in that moment rightly says so. A fast machine is no safer, since it reaches the next line within that half second.

| Test | Seen | What it waits for now, before the same assertion |
|---|---|---|
| `check local`, the probe of a new cluster, which must be safe to stop | 20 of 150 foundings, and then 0 of 285 | Every node knows each shard to be whole and led by its first home. |
| `the_first_look_at_an_idle_node_finds_its_hung_disk` | 1 of 10 runs | A status in which every shard serves. Each status before it must call no shard whole, which is a new demand. |
| `health_tells_alive_from_in_reach_of_a_majority` and `a_cluster_with_fewer_nodes_than_replicas_is_not_healthy_but_waiting_ends` | By reading | Every node knows each shard to be led by its first home. |
| The tests that judge one status from `status_from` | By reading | That status also has a leader for every shard. |

**A table that was not in use.** `a_bad_block_among_a_replicas_keys_costs_none_of_its_history` failed twice in about 40 runs, as the node found no damage. The test flips a bit in the largest table file of a stopped node.
A stop in mid-compaction leaves that compaction's output, which is the largest, and which the next start rightly deletes. A listing at that line showed such a file in 1 of 30 runs.
The test now picks the largest of the tables that outlast the opening of a copy of the folder. No assertion changed.

**A script that is run just after it is written** can be busy, if another test starts a process in between. `silent_sockets_neither_use_up_the_open_files_nor_keep_others_out` now has a child process write it. A process that is being started also holds
every lock of its parent, so the test of a salvage no longer runs `cp` beside tests that close a disk and open it again. Neither failure was ever seen.

**Early sends that take over 2 s** still fail `check local` and `check restore` on so busy a machine. We looked for a fixed wait behind the thirteen slowest starts and found none: their times were spread out, and
ordinary sends at those moments took up to 1.1 to 2.8 s too. In the last whole run of CI, the slowest early send took 0.13 s.

## The recipes

Two recipes had made `without_a_majority_a_send_is_refused_and_never_appears` fail. Both were run again on a machine whose load average was over 100.

| Recipe | Failed on 0.2.0 | Fails now |
|---|---|---|
| The test and all its processes are stopped for 0.4 s, about every 2 s. | 39 of 40 | 0 of 50 |
| The surviving node is frozen 650 ms into the first send, here for 0.4 s. | 4 of 30 | 0 of 51 |
