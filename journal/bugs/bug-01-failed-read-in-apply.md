# Bug 1: a read that failed inside `apply` split the replicas

## How it showed

In 0.2.0, a bot repeated a keyed send while one follower could open no file. That follower could not read the earlier
copy, took the entry for a new one, and appended it. The others answered with its earlier place. From then on the
follower refused that device's entries, and when it came to lead, a saved message was gone.

## The cause

`earlier_copy` counted a read error as "some other id", and trusted the host to discard the replica. The host did so for
damage, but not for a passing error such as `EMFILE`.

The first version of 0.3.0 closed the split by giving the replica up after *any* failed read in a command. Injecting read
errors in the replica's simulator showed what that left:

- One passing error cost a whole replica, which was then removed and copied again. Errors on all nodes at once, as when
  they all run out of descriptors under one load, made every node give its replica up.
- A failed read of a key did the same from a mere query, from a dry run, and while a replica was being opened.
- The machine ran on to the end of the command with an empty value, and could keep what it made of that.
- A failed read on the receiving side of a copy threw away all that had been copied.
- A replica that was given up during a flush counted as flushed, so its log could be trimmed past its state.
- A scrub that could not read tried the same place for ever, and said nothing.

## The fix

Commands and queries already read from memory alone: a read that needs the disk is a *miss*, the work is undone, and
another thread loads the data. The errors of those loads used to be handed to the next attempt. Now they never are, and
the functions that an attempt reads through have no error to return. So nothing that a machine computes can depend on
whether a read worked, whatever the machine does with its results.

- A command whose read failed goes on waiting, and is tried again at each tick. If the cause is a damaged run of history,
  it waits for the repair from another replica, where it used to cost the replica.
- After a second of that the node reports its disk as hung. It hands over what it leads, status names it, and it is
  replaced if that lasts. A scrub that has failed for a minute does the same.
- A query whose read failed is refused, and the gateway asks again.
- A read that fails while a replica is opened stops the node, before anything more is written.
- A copy whose read failed is broken off, and the next one builds on it.

## Options

| Option | Why not |
|---|---|
| Give the replica up at any failed read | It is safe on one node. But errors come to all nodes together, and then no copy is left to rebuild from. |
| Exit at any failed read | A burst of connections would end all nodes at once, and a restart needs more descriptors than a retry. |
| Have replicas compare a digest of outcomes | It finds a split and prevents none, and it changes the protocol. The simulator compares whole states instead. |

## Tests

`crates/replica/tests/sim/errors.rs` injects read errors, write errors, full disks and kills. It checks that no node
gives up a replica, and that all replicas end with the same keys and records. Its five tests failed before the fix. The
simulator's random faults now end with the same comparison.

## Cost

None in speed or format. A replica whose disk keeps failing a read now stays behind, with its node reported as hung,
until the disk is mended or the node is replaced. Running nodes still don't compare their states.

## Attempts to break it

A model review added failing reads to the simulator's random faults, on one node and on all at once, beside low space, old disks and
twins: `random_faults_beside_failing_reads_and_low_space_lose_nothing_and_heal`. In over 2,000 seeds no replicas' states differed. Reads of
the log's keys can't fail there, since the real log answers them from memory.
