# A ledger ahead of every fact

## The problem

Twenty of the 44 known ways to lose data or answer wrongly in 0.5.0 needed a restore or a rollback, and two rounds of patches had not ended them. They had one cause. A change to an account or a group
took effect before anything outside the nodes had it, and only the reply waited for the follower. With the follower paused, a contact read a message under an epoch that no backup had. After a loss, the
cluster therefore had to learn the truth from sleeping devices, and to guess how long to wait for them. Each guess had its own bug.

So a change is now prepared in its shard, written to a ledger, and only then applied. This page is about the ledger's side: claims, openings and what a leader does. The rules were checked beforehand by an
[exhaustive model](../../scripts/models/README.md) of one shard's chain, which fails if any of them is left out.

## Why claims

Garage ignores conditional writes, so "create if absent" can't stop an old cluster. With plain PUTs, two things do. A name holds its writer's claim, so that a late PUT can't replace another era's record.
And a writer lists the claims after its PUT, while a claimant lists the records after its claim, so one of them sees the other. The base then names exactly what was taken. Without it, a record that one
recovery had dropped would land late, and the next recovery would adopt it.

## Where the opening runs

| Option | Verdict |
|---|---|
| The operator's command opens the ledger, and hands the result to the nodes. | A power cut has no operator, and a folder's ledger is reached through the follower, which only nodes talk to. It would have been a second code path. |
| Replicas open it before they vote, beside the follower's witness. | Three replicas would claim against each other, and nothing could be logged, since there is no leader yet. |
| **The leader opens it, while the shard is closed.** | Chosen. `trust-disk`, a power cut and a first use are then one path. A restore runs the same machine for all shards, because its nodes must serve before any follower runs. |

The leader keeps nothing that the next one needs. The shard logs which ledger it follows, whether it is closed, and what it had when it closed, and the next step follows from that.

The shard closes by itself when it takes a skip or a jump, which it already logged after every possible loss. A marker of its own would have been due in every shard at the upgrade, and would have looked like a recovery.

## What the model did not have

- **Leaders change during an opening.** A deposed leader could list its successor's claim, make a higher one, and stop its own shard. So a claim is logged before it is made. Each attempt has a new claim, since two attempts may seal different histories.
- **Old disks can commit what the real history never did.** A snapshot may hold an entry that a later leader replaced. If that fixes a record, its PUT would overwrite a confirmed one. So a leader writes nothing while its skip is due.
- **A claim that old disks have forgotten may still be on its way.** The count of starts is therefore at least the time. Safety does not rest on that.
- **Polling costs money.** One LIST a second for each of 64 shards is 166 million a month. A recovery claims every shard, so a node looks at one shard each second, and the others look only if that one finds something.
- **Whether the ledger is whole concerns all shards,** while each opens alone. Each shard leaves an empty mark once it has copied its rows, and an opening lists the marks.

The model takes a move to a new ledger as a last record that names it, which a recovery follows. That was left out. A move is a retirement and a first use, which the model also covers, and it saves a kind of record and a second
phase in every recovery. The price is a gap: until the new ledger is whole, changes say that they are not backed up, and a recovery begins a quarantine.

A restore wins every shard's claim before it reads any. `trust-disk` does not, since each leader opens alone. We reasoned, and did not model, that this is safe: a shard's facts rest only on facts that other shards
have applied, every later claimant sees those, and no removal is confirmed until all the shards concerned have opened.

The cluster's choice of ledger was first to be a set, merged like the list of followers. A node that heard of the new ledger before the old one's retirement would then have had to guess. It is now one value, and the greater wins.

## What the simulator found

The mode `disasters` destroys or puts back every node under churn, cuts each shard at a moment of its own, and recovers with every honest device off.

| Finding | Cause | Cure |
|---|---|---|
| In 3 of the first 150 seeds, a chat was stuck on a removed device's epoch after a restore. | A restore replays before the shard's index is of the new era. A conversation's shard that was cut later held an older device set under a higher index, and kept it. | A replayed account is dated in the new era. |
| In 1 of 400, readers held a removed device's messages for good. | The device was linked and removed within the replay, so the account saw no one go, and no chain end was asked for. | Any change in who is out reopens the removal. |
| In 1 of 2,000, a group went on under a removed device's key after a plain power cut. | A member was barred by an expulsion that waited for the ledger, so its new device set passed that group over. The opening then dropped the expulsion. | A barred member's changes make the key stale too. |
| A ledger that had gone back was called whole. | The last record was checked only after a second without any answer, and polls came every second. | The latest records are listed once a second, whatever else happens. |

The first two need shards that are cut at different moments, which a backup with markers never gives. They would have come with the first backup that had none.

That listing turned out to catch one more case. Machines that go back with their memory make no claim, which the design had left open. They now stop at their first look, if any change was recorded since.

Two of our first suspicions were wrong. Ten seeds that seemed to leak to an expelled member came from the story, which added that person again. And a reader that holds a removed device's last messages until that
account connects is as designed: only chain ends that name a group's fact are in the ledger.

We later took that second verdict back, as [the next section](#chain-ends) says.

Applying a change before it is written fails 20 of the first 35 seeds.

## Chain ends

A confirmed removal should stay confirmed, but a recovery could lose its chain ends, and readers then held the removed device's last messages until its account returned. Putting every chain end in the ledger is not
enough. It names the tip of a chain whose last entries are usually lost with it, so nothing links what is left to that tip.

| Option | Verdict |
|---|---|
| Confirm a removal only once the follower has its chain ends. | It does nothing for old disks, or for a bucket with no follower. |
| Append the lost chain end to the log again. | Its author's own chain has lost entries too, so it would open a gap there, and later a fork. |
| Record the whole chain's digests. | A removal would read a device's whole history while the shard's other commands wait. |
| **Record the chain end with the digests of the last 256 entries, if they are under three days old.** | Chosen. The store answers `Proof` from the log and then from those, and a reader checks it like any proof. |

The account still writes a new chain end when it returns, since the old one counts only while its author is in. Plain chain ends now take the same way through the ledger as those that name a fact, so a removal costs one more write
of a record. The price is a limit: a recovery that loses more of one chain than that still waits for the account.

Seed 102253 of `disasters` looked like the same bug, and was worse. A device added someone to a group with its only entry there, and was removed. The restore lost that entry, and the replay brought the fact back when the
shard already knew its signer to be out. So the device was in no list of writers, no chain end was asked for, and the removal was confirmed with the group stopped for good. A record now names the author of its facts.
We don't take the signer from the fact, because a fact that members gave back may be a thief's, which a chain end must not vouch for.

## A device set from before the replay

Seeds 89 and, with three lanes, 300023 of `disasters` left readers holding an account's messages for good. We first suspected the endings, and then the vouchers that a record carries. Neither was at fault.

The trusted disks had a removal prepared. The opening dropped it and lifted its bar at once, which is a change of bars, so the account's shard published its device set. That had the old disks' members and the new era's index,
which outranks every voucher. A group's shard that had already opened took each device that had been linked since for removed. The right device set came a few commands later, but a writer stays barred. Its account was asked for a chain end, and
wrote one. Readers take no chain end for a member, so they waited at that entry for a removal that never came.

| Option | Verdict |
|---|---|
| Let a later device set free a barred writer. | A rollback that loses a removal would then free the thief. |
| Have a closed shard tell no one. | The stale device set would still wait in its outbox, since a replayed link alone publishes nothing. |
| **Lift the bars when the replay is settled, or when the shard opens with no ledger.** | Chosen. An account is settled once, with all its rows, and a barred device is never free in between. |

One way is left, which we found by reading and no seed has shown. A shard that is in the middle of a replay when it learns of another ledger settles what it has before it replays that one.

## Deletions before the first copy

A copy had only the rows that existed. Replayed on an older backup, it left those that had been deleted in between, such as a released name. Tombstones would have had to be kept for ever, in case a ledger began one
day. Each page now says which keys it spans, and a replay clears that span first. Journals are left out, since they only grow.

## What was not built

**Nothing is deleted from a ledger,** and a leader replays one record at a time. Disks from before the ledger therefore replay all of it.
