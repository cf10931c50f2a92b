# A restore dropped a pending removal and its bars

## How it showed
An independent model tester found it, on real processes. One of three devices removed the other two, and was told that they were barred. The cluster was then restored from an earlier backup.
The stolen device read and sent again, and the owner's device neither said so nor asked again. A backup that followed did not help, if the nodes died right after the answer.

## The cause
A pending removal is a vote, which only the store held. It is no fact, so no device gave it back. And "pending", unlike "confirmed", did not wait for a backup that follows.

## The tests
`known_issue_a_device_asks_again_for_a_removal_that_a_restore_has_lost`, in the simulator.
