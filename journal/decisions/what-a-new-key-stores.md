# What a new key stores

## The problem
Changes of devices and members were 27% of new history in 0.2.0. The goal was 10%, with a p99 no worse. **It is missed: the share is 26%,**
and no code was changed. This entry says where the bytes go, what other designs would store, and which to build.

## Method
Three local nodes and real devices played the people of `peak.toml`, but with one to four devices each: 2,000 accounts and 1,200 groups, with 3,471 sends and 10 changes a second for 30 s.
That is the target's ratio, and gives each account about eight hours of its traffic. The build was `669f6f8` with a temporary hook, which logged each
history record's size and each key record's roster. The logged sizes add up to 99% of the history folder.

The first method was to subtract the folder's size after a run with no changes. It gave 23% once and 35% once. The machine was overloaded, and
the same 104,000 messages took from 40 to 48 MB in different runs, which the subtraction charges to the changes. The larger sizes came with refused sends, so
hints are the likely cause. Counted directly, the changes took 14.2 and 14.5 MB in two runs.

## Where the bytes go

| | Entries | MB | Share |
|---|---|---|---|
| Messages | 103,928 | 40.41 | 74.0% |
| A group's key, after a removal, rotation or recovery | 594 | 9.05 | 16.6% |
| A one-to-one conversation's key, after the same | 1,836 | 3.13 | 5.7% |
| A group's key, when someone joins | 91 | 1.42 | 2.6% |
| A group's key, after someone has left | 29 | 0.42 | 0.8% |
| Cuts and leavings | 543 | 0.16 | 0.3% |

- About 140 changes published an epoch, and each cost some 17 key records. Half of them were rotations.
- Seals are 12.1 of the 14.2 MB, at 1,170 B each. Of their bytes, 93% went to accounts whose epoch had not changed. Rosters are 0.8 MB.
- Groups of up to 10, of 11 to 25, and of more each take a third of the 9.05 MB. So a cure for large groups alone is not enough.
- Facts and their secrets are in the tree, and not in history, so they are in none of these figures. By the sizes of their fields they take about 6 KB
  a change for an account with three devices, or 1.3 MB in this run.

One guess was wrong: that adding a device replaces keys, and need not. It already replaces none, since it publishes no epoch (S3).

## The cause
**The account that changed writes the new key, and it is the one account that shares no usable secret with anyone.** Its removed device knew all
that it knew. So it must reach each other member by public key, and a post-quantum ciphertext is 1,120 B, or three messages. It wrote 75% of the records that
followed a new epoch, because [that shortens the next sender's wait](who-replaces-a-stale-key.md).

## Attempts
One attempt was a prototype, run with real devices: the device that made the change writes nothing, and leaves each record to the next sender. That is the
second column. **Every row but the first is accounting, not a build.** It prices each key record of those two runs again, with the roster and author that it really had.
Shares are against the same 40.41 MB of messages.

| Seals | The changed device writes, as now | The next sender writes |
|---|---|---|
| One for each other member, as now | 14.2 MB, 26.0% | 12.1 MB, 23.1% |
| A joining hashes the key forward, and seals it only to the joiner | 13.8 MB, 25.4% | 11.4 MB, 22.0% |
| Pair secrets, with the same authors | 12.4 MB, 23.4% | 9.6 MB, 19.2% |
| Pair secrets, and the member who has most of them writes | 6.2 MB, 13.3% | 4.7 MB, 10.4% |
| A tree of keys at its best: a seal and a public key for each level, where that is smaller | 9.8 MB, 19.6% | 8.1 MB, 16.6% |
| A bound: one seal in every record, and nothing for the others | 5.1 MB, 11.1% | 3.7 MB, 8.3% |
| X25519 alone, at 80 B | 2.9 MB, 6.7% | 2.3 MB, 5.4% |

A *pair secret* is 32 more bytes in the first seal between two seats of a conversation. While both keep their epochs, either gives the other a new
key under it in 80 B: a wrapped key and the place of that seal.

A short run flatters waiting, since records that are still owed at its end are not counted. So both were also run for 300 s with 300 accounts, which is about a week of
each one's traffic. In the second half the shares were 17.3% as now, and 15.2% for the next sender. With the best author of pair secrets they were 10.5% and 8.6%. Those runs
were badly overloaded and had larger messages, so compare them only with each other.

## Why none was kept
- **The next sender writes.** It saves two or three points, and is known to raise p99 from 124 to 147 ms. That was not measured again.
- **Hashing forward** saves about one point, for a second way to make a key.
- **Pair secrets with today's authors** save under three points, for the cause above.
- **Pair secrets with the best author** come near the goal, but the row assumes that this member is online whenever a key is due. When it is not, someone else pays in full.
- **A tree** gains little, because most groups are small and each level needs a public key of 1,216 B too.
- **X25519 alone** meets the goal, and lets a later quantum computer open all stored history.
- **Not replacing keys after a rotation** would save about half of the first two kinds of record. But replacing keys is what a rotation is for.

No design that keeps the promises reached 10% with keys replaced ahead of the next send. Even the bound is 11%, and one-to-one conversations are over half of it.

## What to build
Pair secrets, with groups' keys replaced ahead by an online member whose account did not change. One-to-one conversations stay as they are. Expect 13% at best.
Large groups gain most: by calculation a removal in a group of 1,000 would store 0.15 MB in place of 1.24 MB, once that member has written one record there.

- **P6 and the post-quantum claim.** A pair secret travels only in an X-Wing seal, and is known only to the knowers of its two epochs. It is used only while both are
  seated, so D3 has already checked that none of them is out. It must not be used if an out device wrote its record.
- **P5, P10 and P11.** The author derives it from its epoch's secret, the record's label and the other seat. So any device of either account gets it back from the
  store alone. The store must hand a reader the earlier seal together with the wrapped key.
- **Spoiled keys.** A junk pair secret would spoil every later key from that author. So a repair, and a record that answers a key request, use whole seals (K7).
- **Formats.** Seals are stored apart and unsigned, so a second kind can be told by its length, and old records open as they are.
- **The open question** is how the store picks that member and tells it, without a wait that shows in p99. The next sender's path must remain.

That changes the wire, the stored seals and the rule for who writes. It needs the simulator's thieves and lying store, and a review of its own, so it was not put into a release on its last day.

## Found on the way
These overloaded runs showed [a late "saved" that ended as refused](refused-means-never.md#a-late-saved-that-ended-as-refused). The fix was checked on real nodes that were
paused at random under 3,000 sends a second. Without it, 30 of 869 such late answers ended as refused. With it, none of 1,116 did.
