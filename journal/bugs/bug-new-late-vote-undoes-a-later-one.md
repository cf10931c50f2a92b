# A vote or a decline that came late undid a later one

An independent model tester found it, on real processes.

## How it showed
A node was paused just as a request reached it. The device repeated the request through another node, and carried on. When the first node woke, it passed its copy on.

- A late `proposal decline` lifted bars that had been set and reported since, and a stolen device sent again. That happened in 4 runs of 12.
- A late `device remove` brought back a removal that had been declined since, with three days to go until it was final. That happened in 8 runs of 22. After a restore, a device's own retry of the removal that it was asking for again did the same.
- A late decline of a proposal ended a later one with the same id.

## The cause
The client takes every call as safe to repeat. These were so only if nothing came in between, since the store applied them in whatever order they arrived.

## The fix
The store counts each device's votes. A decline already fetches the pending removals, which now come with that count. The withdrawal names it, and takes nothing back if the device has voted since. A decline that is still running then tries again with the new count.

A vote is a fact that the store defers, and it has no room for a count. So the device keeps the ids of its last 32 removals, and a withdrawal names those with the same targets. The store keeps the last 32 for each device, and counts none of them as a vote.
We chose that over having the store remember the facts that it had counted, which misses a first request that had not arrived at all. Fetching a count before each removal would have put a round trip before the most urgent command.

A decline of a proposal names a hash of its note, which differs each time that the proposal is made.

## The tests
They are in the simulator's `account/late_votes.rs`. `a_late_withdrawal_lifts_no_later_bar`, `a_late_request_does_not_undo_its_decline` and `a_late_decline_leaves_a_later_proposal_standing` failed before the fix.

## What it cost
One small row at the store for each device that has voted, and one in the vault. `Pending`, `Vote` and the logged decline have new fields, and `Decline` is a new request. Version 0.2.0 had none of them, and its `Withdraw` works as before. No command takes another round trip.

## Ballots
That fix missed the late vote of a device that is out, which has no fact to name, and the requests that a copied home has forgotten. [Ballots](../decisions/ballots.md) have replaced the count, the list of facts and the hash, and have neither gap
(`a_removed_devices_late_vote_does_not_undo_its_decline`).
