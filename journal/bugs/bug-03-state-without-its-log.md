# Bug 3: one start without `data/log` erased the node's history

## How it showed

Three nodes were started once while `data/log` was empty, as when it is on a disk that is mounted late. Each erased its
sound `state/` within seconds, and logged nothing. With the logs back, none of 200 saved messages was left.

## The cause

State is kept in numbered slots, and only the log says which shard a slot belongs to. A crash can leave a slot that the
log doesn't name, so a start erased all such slots. An empty log names none.

The same inference was wrong in two more ways. Beside an older copy of its own log, a node erased the replicas that it
had been given since. Beside the log of a time when it ran on other folders, it would take one shard's slot for another's.

## The fix

- Before anything is opened or created, a start refuses state that is beside no log files, and names the folder.
- Both halves hold one random number, in a file named `pair`. State beside a log with another number is refused in the
  same way. A half with no number, as 0.2.0 wrote them, or with a damaged one, takes the other's.
- A log that has files but has never been written to is refused too. That is what an interrupted restore leaves.
- A slot that the log doesn't name is erased only once every shard has a leader. Then the cluster has all that was saved.
- Damaged data is set aside state first, so a crash between the two moves leaves nothing that a start would refuse.

A log without its state still starts, and its replicas are rebuilt from the others. That erases nothing.

The number could have been a record in each store. Files were chosen because they can be compared before either library
has opened, repaired or created anything.

## Tests

`state_without_its_own_log_stops_the_start_and_is_left_alone` and `state_that_an_older_log_does_not_name_stays_until_every_shard_serves`,
in `crates/replica/tests/sim/real_disk.rs`.

## Cost

Two new files of 13 bytes, which a first start adds. A node that has lost only its log needs an operator to empty its
data folder, where it used to rebuild itself. So does one whose only log file is damaged in its very first write.

## Attempts to break it

A model review read each path that erases a slot, and found none that goes by a missing name before every shard has a leader. It also
upgraded three real nodes from 0.2.0, whose folders have no `pair`, and killed them twelve times during their first starts. In a second
run one node was in the middle of a rebuild. All of over 2,000 messages were read back each time, after two of the nodes had been wiped in turn.
