# Groups as signed facts

The rules are in [the manual](../../docs/groups.md). This is why they are what they are, and how the store keeps them.

## The problem

A group's members were ordered by places in the store's log, and only its one admin could repeat a change that a restore
had lost. Places are reused after a rollback, and the admin may be the very person whose departure was lost. Three
mechanisms had been piled on that: stamps in entry ids, restatements, and leavings that others gave back. Seeds 317715 and
318102 of the mode `restores` still ended with someone who had gone sending again, because no witness had the right to
repeat the removal. Accounts had none of these troubles, since their changes are a set that merges by union.

## Choosing the reducer

A small model with no keys compared five reducers on 5,000 stories. Its forger is a past admin with a lying store.

| Reducer | Someone gone is listed | A joining is void | The forger seats someone |
|---|---|---|---|
| Replay in order, and recheck rights | 136 | 200 | 2,709 |
| Void every act that crosses its author's departure | 170 | 248 | 1,696 |
| Departures always count, and grants of earlier eras stand | 0 | 221 | 1,445 |
| Departures always count, and crossing grants are void | 0 | 283 | 51 |
| The same, and succession skips those who crossed | 0 | 286 | 0 |

We took the last. It left 27 stories with no admin, and knew nothing of devices, so we added four things:

- **A stand-in.** If every member is skipped, the longest-standing one is the admin, but adds no one. Giving it full rights
  was the obvious choice, and is wrong: a demoted admin puts everyone else out with back-dated removals, inherits the group,
  and adds a stranger.
- **A skipped heir forfeits.** Otherwise it signs on old heads at which its crossing fact was not yet known.
- **A departure beats a crossing addition of the same era (G5).** After a rollback that nobody noticed, depth would decide.
- **Doubt (G8).** The reducer knows accounts, and a stolen device signs for a rightful admin. Voiding its facts in the
  reducer would make the members depend on which account facts a device holds. So the group stays the same everywhere,
  and each device withholds keys instead.

## Attacking the rules

`crates/group/tests/group` has a reference that uses whole sets of ancestors, and stories with real keys, restores, sleepers
and closings. `GROUP_STORIES=20000` gave this:

| Check | Result |
|---|---|
| Stories in which facts crossed | 9,344 |
| Differences from the reference, also after random forgeries by every account | 0 |
| Differences in state or log between orders of arrival | 0 |
| Someone whose last change was a departure is listed | 0 |
| A last joining is void | 634, each marked in the log |
| All who are out together, or one ordinary member, seat a reader with a lying store | 0 |
| They put a member out | 9,919 stories |
| A stolen device of an admin, with all who are out, gets the stranger listed | 126,753 attacks |
| A member would then seal a key to an outsider | 0 |

Then we took out one rule at a time, to see that the attacks can succeed.

| Without | First of 5,000 stories that fails |
|---|---|
| Voiding what crosses its author's loss of the post | 0 |
| Voiding what rests on something void | 794 |
| Skipping in succession | 1 |
| The limit on a stand-in | 1 |
| Doubt that passes down to what rests on it | 35 |
| Requiring that a voucher's own seat is not in doubt | 0 |
| Letting a past member vouch only by an addition that counts | 54 |
| The forfeit | None |
| G5 | None, since each loss in these stories begins an era |

The last two have scripted tests in `rules.rs`. Random attacks are too weak to find the forfeit's story.

One coalition can't be stopped. A past admin and a lying store put the real admins out, and a present member who is in on it
succeeds them and adds someone. Devices see exactly what they would if a restore had revived that admin and an honest
heir had carried on, and in that run the group must have an admin. The accomplice could read everything anyway.

## At the store

Here and for closing, only the chosen option was built. The others were ruled out by reasoning.

| Option | Verdict |
|---|---|
| Facts as entries of the log | A joiner may read nothing from before it joined, but needs every fact. It would also have to pass over key records of up to 70 KB each. |
| Facts inside each key record | Each record would grow with the history. |
| **Facts in a fourth history log, with their reduction in one row** | Chosen. A change pushes one fact onto the stored state, in 9 µs, and rewrites a row of 103 KB for 1,000 members. A page is read off the core. |
| Admitting facts on old heads | Concurrent leavings would not have to retry. But any past admin could then put members out with no lie or loss, and each such fact needs the whole history. |

Only facts that cross load the whole history. For 10,000 facts the parts of that add up to about 75 ms on the shard's thread.
It takes a receipt for a fact that the store lacks, so it happens once for each call that brings something lost back.

A message reads none of this. The store's benchmark, alternating `55f7bce` and `9aea9e1` on a quiet machine, took a median of 5.32 µs (4.73 to 6.89)
to apply one before, and 5.39 µs (4.85 to 7.31) after, in ten runs each. An earlier five runs that were not pinned to cores gave 5.02 and 5.82 µs, also with overlapping ranges.

A returned fact has no entry of its own, and its bringer may be no member. Having the bringer sign one would have made
the right to give back depend on the state that is being mended. So the store writes a marker, which proves nothing, and only
makes pushes, cursors and running hashes work as for any entry. The gateway checks each returned signer against its account's
journal first, because one fact that members can't verify would stop their group.

A wrong guess was that all of the store's old rules could go. Logs and backups of 0.3.0 hold commands, which must replay to
the same state. Those for leavings are now in `chat/migrate.rs`, and the gate refuses new ones.

Two holes came from facts that change nothing, which must be allowed since they override lost ones. A removal of someone who
is out would have been an unlimited write past every quota, so only a change that really shrinks the group is exempt. And a
junior admin could move the heads faster than its senior's round trip, so whoever was overtaken goes first for 2 s.

The cost that is left is that changes to one group are serial. If many members leave at the same moment, about one succeeds
in each round trip.

## Closing an account

| Option | Verdict |
|---|---|
| Carry the closing in the account's standing | It reaches only registered shards, by an outbox that a restore does not run before it serves. |
| One command for each group | An interruption leaves the account in some groups, and someone must drive the rest. |
| **One command to every shard, which unseats the account from all its groups there** | Chosen. It is atomic for each shard, and a restore can apply it offline. It costs a row of about 150 bytes on each shard. |

An ordinary send pays nothing for closings. They make the account's keys stale, and only the path for a stale key looks for one.

The operator's folder keeps every decision, and a restore's tokens carry them, so a closing outlasts even a backup from
before the account's sign-up. Reserving the name was not enough: a sign-up frees a name whose account doesn't exist, so a closed
account can't be abandoned either.
