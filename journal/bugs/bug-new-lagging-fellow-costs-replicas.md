# A fellow that was behind made the only current replicas give themselves up

A model review found it.

## How it showed
In the replica simulator, one node of three was full and far behind, and the other two could not read their history for a while.
One of those was set aside as damaged, though no node could have sent it a copy. Its data stayed on its disk.

## Cause
A replica is [rebuilt](bug-04-passing-write-error.md) after 40 useless answers to its question for a run. A fellow that had not yet
applied those records answered with the few that it had, or with none, and each such answer counted.

## The fix
A fellow answers only if its log of history has come as far as the end of the run. The answers that it now keeps back were never stored.

## Test
`a_fellow_that_is_behind_is_no_reason_to_give_up_a_replica` failed before.

## Cost
A fellow makes one more read for each question.

## Attempts to break it
A model that did not write the fix looked for a repair that the new silence would stop, and found none. In six throwaway runs of the replica simulator, one node was full and behind,
with none or some of the history, and one of the other two had its files of history cut short, changed by a bit, or zeroed. The sound fellow repaired it each time, in 1 to 70 repairs.
No replica was given up, and the states agreed at the end. By reading, a question always ends at a record that exists, so a sound fellow that has caught up never keeps its answer back.
