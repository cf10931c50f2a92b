# Bug 4: one passing I/O error made a node set all its data aside

## How it showed

In 0.2.0, one `fsync` of a new table returned `EIO` on each of two nodes, as shared storage does in a short outage. Both
moved all their data to `damaged/` and started empty, though no stored byte had changed. Every shard lost its majority.

The first version of 0.3.0 passed that case, but only because it salvages a condemned tree. To see whether the cause was
gone, a new test stands in for the C library's file calls. It starts a lone node on a real folder, lets it flush,
compact and regroup, and fails each call in its turn. In the first 5,000 or so runs, 962 ended with data set aside, and
six had silently lost saved commands.

## The causes

- Every `EIO` counted as damage, from a write, a sync, a read or a start.
- The salvage gave up the keys of any replica that it failed to read, for whatever reason. If the salvage itself failed,
  for want of space or descriptors too, the whole folder was set aside.
- **`raft-engine` takes any error in the log's last file for a torn write, and cuts the file off there.** One failed read
  at a start thus erased saved entries. No finding had named this.
- `raft-engine` also leaves out any file that it fails to `stat`. The log then seemed to lack a file, or began one anew
  on top of it.
- `lsm-tree` begins a new tree if its `current` file is missing, and the next start deletes the old tables as orphans.

## The fix

- An I/O error is a failure, which stops the node or is tried again. Only a failed checksum, or a file that is short or
  gone, is damage. No error in the writing of a table is.
- A start, a compaction, an erase, a salvage, a command's read and any read of history all read a second time before they
  call anything damaged.
- A salvage gives up only what is damaged. Any other error in it stops the start, and leaves the data where it is.
- The log's files remember a failed read, and then refuse to be cut. The node lists them itself before `raft-engine`
  does, and stops if the two disagree. No log file is created over another.
- Tables without a manifest are damage, so they are kept in `damaged/`.

One `EIO` is still treated like damage: that from a run of history, since the remedy harms nothing. The run is fetched
from another replica, and meanwhile the node's own disk is tried again each second. A replica with no fellows is no
longer given up for a run that it can't read.

## Options

We tried to find a rule that tells a bad sector from an outage, such as "the same place fails while others can be read".
An outage that comes and goes meets every such rule, and it comes to several nodes at once. So the node stops instead.

## Tests

`crates/replica/tests/failing_calls` fails every 17th call, and the first 30 of each kind. With `EVERY=1` it made 8,345
runs, with `EIO`, `EMFILE` and `ENOSPC`, and none lost or set aside anything. `a_tree_without_its_manifest_keeps_its_tables`
is in `tests/sim/real_disk.rs`. A second sweep fails each call of a salvage.

## Cost

A sector of the log or the tree that can never be read again used to heal by a rebuild. Now the node exits at each start
or compaction that meets it, with the error, until an operator gives it a new disk or an empty data folder. A damaged
tree on a disk with no room to salvage it needs an operator too. The second reading may come from the operating system's
cache. The scrub and a copy read the tree only once, and give that replica up at a failed checksum; its data stays until
a copy has replaced it.

## Attempts to break it

A model review read the paths from an I/O error to `damaged/`, and reran the sweep and the first case. It found no new such path, but the
remedy for history did harm after all. A replica gave up if no fellow supplied a run within 10 s, so an outage that met all nodes for that long
set every replica aside. A fellow that can't read the run now says nothing, and only useless answers count. A replica that is kept for its
vote now supplies runs too. `history_that_no_node_can_read_for_a_while_costs_no_replica` failed before, and there is no cost.

A second model review broke that. Sound answers counted too while they waited for the replica's own disk, so a disk that hung for 10 s
during a repair cost the replica. One answer now waits for the disk at a time, and those behind it are dropped uncounted. A disk without room starts the count anew.
`a_disk_that_hangs_during_a_repair_costs_no_replica` failed before.

A third model review broke it again, as [a fellow that was behind](bug-new-lagging-fellow-costs-replicas.md) still gave useless answers. It also added
`a_replica_that_no_answer_repairs_is_rebuilt_once_every_fellow_is_in_reach`, whose disk rejects every run: the replica is kept for 30 s while
a fellow is away, and is given up and rebuilt once that one is back.
