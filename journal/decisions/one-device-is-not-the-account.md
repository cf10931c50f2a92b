# One device is not the account

## The problem

The default policy takes two devices to add one and one device to remove one. Each threshold is lowered so that the loss of a
device never blocks the account. Together these gave a thief with one device of three the whole account in three commands: remove
the other two, and add its own alone. A script on real nodes showed it. A second script showed a removed device doing the same after a
restore, because the owner's lost removal was refused once its author was out.

The hard part is that an owner with one device left runs exactly the same commands. The only difference is that a thief's victims
can answer.

## Options

Only the last was built. The others were dropped on the counterexample given.

| Option | Verdict |
|---|---|
| Make `revoke` 2 by default. | Someone who has one device at hand could not shut a stolen one out, and that is the commonest need. |
| Delay every lone removal. | The stolen phone would keep its keys for three days. |
| Put the wait in the reducer. | Facts have no time that anyone can trust, and every stored journal would reduce differently. |
| Give the victims time to answer, as a rule of admission at the store. | Chosen: S7 and S8. A store that lies can ignore it, but such a store could already help a thief. |

## Choices within it

**A fact is judged by what it does.** The first sketch counted the devices that a removal names. But a removal that is dated back also voids
whatever its target approved since. Naming one device can put out two, and naming a device that is already out can void a
stricter policy and bring back `grant` 1. The rule now compares the holders and the policy before and after. Both attacks were found by
reading, and are in `a_removal_that_is_dated_back_undoes_no_approval_and_no_policy`.

**A member's vote is the removal itself.** It submits the fact as before, and the store answers that it is pending. So the policy is checked
by the code that always checked it, `--revoke 2` also rules out bars, and a lost fact with no receipt becomes a vote by itself.
Attestations on a stored proposal would not do, since a device that is out can't sign anything on today's heads. Votes are kept
for each target, so the state is at most twelve short lists whatever a thief sends.

**The gateway enforces a bar.** A conversation's bars are for good: they end a chain and call for a cut. Making them reversible
would have touched the path of every message and a stored format. A pending removal is never called confirmed, so it can rest on sessions,
which already guard all reading. One gap had to be closed. A session whose node had missed some changes went on being pushed to until it next asked for
something. That was harmless while the keys always changed too. Such sessions are now checked unasked.
That was not enough, and [the shards now enforce a bar too](standings-and-bars.md#bars-that-can-be-lifted).

**Only a target's answer stops the clock.** "The thief removed A and barred B" and "the owner removed the stolen phone and barred the lost tablet" are the
same history. If the answer of the device that is out stopped the clock, every thief could keep a lone survivor waiting for good. So it counts
toward a majority, and for nothing else.

**A pending removal keeps the voters too.** In a first sketch only a final one did. A thief could then bar both other devices, wait out the one that
had not answered, and be one of two members, where no rule applies.

**Two free voters end the dispute.** Otherwise an account that had really shrunk would go on needing devices that it no longer has.

## After a restore

A lost removal and a thief's new one look alike, so the cluster has to have marked the first. A receipt is a keyed hash of the fact's id. The key is the one that
every node folder already has for invitations, so no folder needed migrating. A key in the shard's own state was the alternative, but a backup from before
its first use would lack it. The time of the restore was already in the era.

A receipt overrides S1 for three days only. Without that limit a thief could keep the receipt of a lost removal for a year, and then use it to void every
device that its victim had approved since. Devices that one voter adds in that time get no vote, or a thief in an account of two would sign twice. A wait that
the backup holds starts again, since the answer to it may be what was lost.

An account that was lost whole uses its receipt in place of an invitation. If a stranger has its name by then, one of the two must
lose mail that is addressed by name. The earlier account wins for three days. The later one is not told, which is a weakness. Pinned names moved from the
cache to the vault, so that a contact who rebuilds its cache keeps to the right account.

## What the simulator found

The mode `thieves` passed its first 200 seeds. Of the first 4,000, 13 failed. The ones that I traced had one cause: a restore had lost a fact of the
thief's, and the thief did not give it back.

| Who held the lost fact | What went wrong |
|---|---|
| The device that it removed | It knew that it was out, and the store did not. It could neither write a fact nor vote, so the owner had no majority. |
| A contact | It sent nothing to the account, for good. |
| A member that had not yet fetched its secrets | It asked for them for ever. |

None of these has the fact's seals. [An earlier entry](facts-after-a-restore.md) had ruled out taking a fact without them, and I had kept to that: new devices would lose the links
behind it. My wrong guess was that the leftover cases could be met by making the removal again, with a looser test of which epochs are safe. That
helps only if the owner knows of the lost fact. The looser test stayed, since it is sound and it serves after the three days.

Bare facts are now taken, with two guards. The store publishes no epoch whose secrets it lacks. And after a restore each holder looks once for bare facts,
and supplies what it has. With that, 4 of the 4,000 failed. A member had missed the deciding vote, because a look at the votes that was already under way overwrote the request for another.

Then 2 of 12,000 failed, on a real hole in the rule. The thief barred both other devices, and waited for the first to answer. It then took its bars back, which closed the dispute
and erased the answer, and used its one lone removal. The second device's vote came to nothing. An answer now keeps the dispute open for three days.

One seed in 50,000 of the mode `cluster` (27544) found a misleading "confirmed". The cluster keeps votes for each target, and a device lists the targets with
like votes as one proposal. A removal of two devices, one of which had another vote against it, was thus two proposals, and the command answered with the id of
only one. Signing that id said "confirmed" while the other device was still a member. The checker could have followed the id instead of the request, but a
person would not, so the product changed. The id now covers every target that waits. Since it is a hash of the targets, a signer that does not find it listed tries each
subset of the devices that are pending or lately removed, 4,095 at most. The removed ones count because a target that is carried goes out before anyone can sign.
`proposal decline` still takes only listed ids.

Two seeds in 50,000 of the mode `devices` (14615 and 49482) found another false "confirmed", and again the checker was right. A device signed a pending removal
before it had fetched the fact that added the target. A removal skips the targets that are not members, as already out, so nothing was left to do, and the cluster
truly answered that every removal among its facts was confirmed. The target went on reading and sending. `device remove` always synced first and refused
unknown devices, but signing synced only if some other proposal waited. It now does both.

With S7 or S8 switched off, the same stories fail. Two tests keep that so.

## What is left

- With two devices the first to act wins, and so does a thief with two.
- A thief who answers a lone survivor's pending removal ties the vote. The thief stays barred, but only the shares let the survivor link again.
- The three days are measured by the nodes' clocks, and after a restore from the operator's clock at `cluster restore`.
- A lost replacement of the shares can't come back once they have been replaced again, and contacts who hold it stay blocked.
