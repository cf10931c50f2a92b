# A slow disk had a replica rebuilt that could have been repaired

## How it showed
A model review suspected it, and the replica simulator then showed it. A replica had damaged history, its fellows were away, and its disk hung for 90 s.
When the fellows were back and the disk was merely slow, the replica was given up and copied anew, although the first answer was good. Nothing was lost.

## The cause
While it waits for an answer, a replica *probes* its disk once a second, in case the records can be read again. Probes piled up behind the hung disk. The end of each was taken
for the end of the job that stores an answer, so one more answer was counted as useless. After 40 the replica was given up, with the good answer still in the queue.

## The fix
Only one probe waits at a time, and its end is told from that of the answer's job.

## The test
`a_disk_that_was_hung_and_is_slow_is_no_reason_to_give_up_a_replica` failed before.

## What it cost
Nothing.
