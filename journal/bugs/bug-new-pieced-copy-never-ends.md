# A copy that was being pieced together could go on for ever

The simulator found it, in a story that a model review had written.

## How it showed
In the replica simulator, keys were damaged on every node that could send a copy, and faults struck while it was
[pieced together](bug-18-flipped-bits.md). Of the first 40 stories, 10 never healed: nine of the ten with five replicas, and one with three. Nothing was lost.

## Causes
1. A replica that is set aside came back for its vote only if its shard had no leader. But a leader can be elected with the vote of a
   replica that needs the copy, and then commit nothing. It waited for a commit before sending, and the vote that it needed waited for it to go.
2. A sender that had failed stood again 1 s after its return, while its fellow took 3 s to return. The two could take turns without ever
   being there together. If one knew of more commits than the other, each began the copy anew.
3. A leader that was already in charge could propose a change of members, and then lose the voter that would have committed it. It too waited for that commit.

## The fix
1. A replica comes back once its shard has not *served* for 3 s.
2. A sender that has failed waits 4 s before it stands.
3. A leader that is in charge waits only until its fellows know what is committed already.

Only the order of tries has changed. A receiver still goes on from where it stopped only for the same count of commands.

## Tests
`random_faults_during_a_pieced_copy_lose_nothing_and_heal` fails in those ten seeds without the first two fixes.
`a_damaged_sender_does_not_wait_for_a_commit_that_needs_the_copy` fails without the third, which one story in 300 found.
Two more of those 300 failed by the story's own fault: no copy had come upon the damage, and no scrub ran. It now ends with one.

## Cost
If only senders that have failed can lead, each turn takes 3 s longer, and the shard is down meanwhile.
