# A follower counted a sound fellow as missing for good

The simulator found it, in a story that a model review had written.

## How it showed
In one simulated story of 300, a shard of five replicas was whole again after damage, but one follower went on reporting four healthy voters.
A node in that state reports its health as degraded.

## Cause
A replica notes that a fellow is missing, and forgot that only on hearing from that replica, or when its node restarted or the members changed.
Followers don't speak to each other. So the note stayed if the fellow came back under the same id and its questions did not clear it, as when a link was down just then.
The story's exact order of messages was not traced.

## The fix
A follower drops the note once the leader says that the shard is whole, and the fellow's own heartbeat says that it has a working replica.
A voter that an operator has given up stays noted. Leaders, which act on such notes, keep theirs as before.

## Test
`a_follower_that_missed_a_fellows_return_counts_it_again` failed before.

## Cost
None.
