# Bug 18: one flipped bit failed every backup, two stopped a shard, and the scrub forgot its place

## How it showed

In 0.2.0:

- A bit flipped in a leader's history. Every backup then failed with a closed connection, while status was healthy.
- Two nodes had a flipped bit each, in different old messages, and the third's disk was replaced. The shard stopped for
  good, though every byte still existed.
- One bad table of the tree emptied a whole node.
- The scrub began anew at each start, so a node that restarted often never checked its later shards.

## The causes

A backup's reads had no way to tell the replica of damage. The only repair was a whole new copy, which needs a sender
with no damage at all. And the scrub's place was only in memory.

## The fix

The first version of 0.3.0 had fixed all four. A backup and a copy read through a view that reports damage to its replica.
A damaged run of history is [fetched from a fellow](../docs/replication.md#when-data-is-damaged), and the backup tries
again. A damaged tree is [salvaged](salvaging-the-tree.md). The scrub's place is in the log.

Checking each form found one more: a command that needed a damaged run still cost the whole replica. It now
[waits for the repair](bug-01-failed-read-in-apply.md).

## Tests

In `crates/replica/tests/sim/copies.rs`: `damage_that_only_a_backup_meets_is_repaired_for_its_next_try`,
`a_wiped_node_is_rebuilt_from_two_that_are_damaged_in_different_places` and
`a_scrub_that_restarts_often_still_reaches_the_end`. The first two are new, and passed at once.
`a_command_that_needs_damaged_history_waits_for_its_repair` shows the further form. The salvage's tests are in
`crates/replica/src/disk/salvage.rs`.

## What is left

Only history is repaired piece by piece. If the *keys* of one shard are damaged on two nodes while the third has lost its
disk, no replica can be copied, and the shard needs a backup. That is three faults in three replicas.
