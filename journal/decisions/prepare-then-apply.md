# Preparing a change, and applying it once the ledger has it

## The problem

A change to an account took effect when Raft committed it, and only its reply waited for the backup. With the follower paused, a contact read a message under an epoch that nothing outside the nodes had. The ledger
must be ahead of every fact, so the store has to hold a judged change where no query looks. Nineteen commands change accounts and names, and their rules are the most intricate that we have. Old logs must
replay under them unchanged. The rules are [S11 and S12](../../docs/accounts.md#the-ledger).

## One mechanism for all commands

| Option | Why not |
|---|---|
| Split each command into a judging half and an applying half. | Every rule would be written twice, and a new one could be forgotten. |
| Record the command, and run it once it is written. | The verdict depends on rows that the ledger lacks, such as sender sessions and the time. A replay could then refuse what a device has seen, and every rule would be pinned for good. |
| Apply at once, and have queries look through an undo log. | Every read would pay, and one that forgot would leak. |
| **Rehearse the command, and keep the rows that it wrote.** | Chosen. |

These were reasoned through, and only the last was built. `Kv::rehearse` runs the unchanged command and takes its writes back. Each `Space` must say whether the ledger holds it, or the store does not compile, and so
must each command say whose rows it may write. What the ledger does not hold is derived when the rows are installed, by comparing the account before and after. Applying and replaying share that code.

The store's tests run a second time with a ledger. Of the 45 that do, one failed at first: an admin's turn to go first was used up only in the rehearsal, and so went on holding others back.

## A queue for each account, not a lock

We first meant to hold an account's next change until the last was applied. A thief's link would then be in the way of its own removal, and the bar would need rules of its own, judged on a state that was about to
change. Instead a change is judged on top of those that are prepared. The history of verdicts is then exactly that of a shard without a ledger, and a bar is no rule at all: a device is barred if it is a member in what
queries see, and barred or out in what is prepared.

Two cases remained, both because the owner can't see a prepared link.

- The accomplice would read on after the owner was told "barred". So a change that bars a device also votes against those that it has let in unseen.
- With three devices, a removal that voids a link is refused, and its author is to sign again on the new heads. It can't, so that removal counts as a vote.

## Groups

A group's facts can't be kept as rows, since their places in the log depend on messages that may be lost. The record holds only the facts. The entry is judged when it comes, and offered again when they are written.
If it no longer fits, a marker brings them, as it does in a replay.

An expulsion bars only once the ledger is found to be down, where a device's removal bars at once. A bar ends what the member may read, so each ordinary expulsion would otherwise hide the messages of its last 20 ms, which
the log shows as sent to that member. No one is told "barred" before that.

We found three faults by reading the recovery's code against ours. Each would have left a fact in a group that no record had, so that the next replay dropped all later facts as unconnected.

- A closing made its group facts at once while a shard was closed. They now wait until it serves, and go through the ledger.
- An opening dropped such facts if they were only prepared, and nothing made them again.
- An old group's first fact is saved without waiting, since a message's key comes with it. An opening could drop its record, so the next fact carries it again.

## What long outages showed

Our own tests of bars passed, but each tried one thing. The simulator's mode `outages` plays ordinary stories with the ledger away for most of the time, and showed three faults in its first 400 seeds.

**A power cut lifted every bar.** Each opening dropped what was prepared, and we had counted on the device to ask again. But a bar makes no key stale, so the thief then read all that was sent during the outage, and it needs only
to be online before its owner. We weighed keeping the bars alone, which nothing would have ended, and judging the commands again, which would have meant storing them. Neither is needed. A start that is no recovery stops if
the ledger has any record that the shard had not fixed, so what is prepared still follows, and is kept. To the ledger it is a new change under a new claim. A recovery still drops it, since its disks may be from any time.

**A member that was put out waited for ever.** By the group's facts it had been a member until they were applied, so its devices took the messages of the bar's time for withheld, and held their senders' later ones in every
conversation. The store could have listed the fact at an earlier place for that account, but key records are checked against those places. So a device now takes the store's word for such a hole in a stay that has ended.
The price is that a lying store can hide, unnoticed, a sender's last messages before someone went. A device of 0.5.0 still waits, until it is updated.

**A device could spin for ever.** A sync that waited for the turn to repeat a removal began to wait again at its deadline, which ended that wait at once.

A tester on real processes found two more. A recovery lifted a member's bar before it replayed the expulsion, which then let that member read what was sent in between. Those bars now end only with the replay.

The other was that a policy of two signatures could bar no one. The first signature is a proposal, not a bar, so it was refused. Letting new votes pass like bars did not help, since these are not votes.

## Signatures that no one can see

Taking the signatures is not enough, because the second device can't see the first one's, and so can't make the fact. We weighed three ways.

| Option | Why not |
|---|---|
| Show prepared proposals to the account's devices. | A read would use what a recovery can drop, which is the one thing that preparing forbids. |
| Keep wishes in a row outside the ledger, and count them there. | A wish would be invisible once the ledger was back, so no one could decline it. Signatures from the two seconds before the ledger counts as down would still need the third way. |
| **Prepare the signature, and let the one that completes the count be a vote.** | Chosen. A device could always sign and then vote, so it gives no new power. |

We first meant to count signatures for each target, whatever else a proposal names. A thief could then have used the owner's signature on "remove the tablet and the thief" to remove the tablet alone. So they must name the same devices.

Looking for the whole kind showed three more ways in which a bar waited. A ballot names the one that it replaces, so a device with one prepared ballot could cast no second, and a second stolen device stayed in. A thief could fill the account's
queue, so each device has its own allowance for signatures. And under any policy, a device that had once taken its vote back first cast a ballot that only lifted that, which barred no one and was refused. That ballot is now a vote.

A removal that gets no answer is signed again, and each copy can be admitted, since a fact that removes a device which is out already is valid. Refusing copies would leave a device with a fact that the store lacks, so devices announce only the first.

## Copying

A shard copies its earlier rows by adding a page to each record as that is fixed. All earlier records are applied then, so no snapshot is needed: of a row's change and its copy, the later has the later value. An
account may be spread over many records, so a replay only puts rows in place, and derives the rest at its end. That also makes it harmless to replay what a shard has.

## What it costs

A change takes one more commit, and one record is written at a time for each shard, so a burst shares a PUT. A message reads nothing more.

A rehearsal edits the open journal, which is then read again, twice for each change. For a journal of 10,000 facts, applying a full batch took 36 ms and refusing one 26 ms, against 12 ms for that refusal without a
ledger. Those are single runs of `time_of_facts_behind_a_long_journal` in a test build on a busy machine. A thief could already cost a shard as much with facts that are dated back, so we kept no second copy of the journal.
