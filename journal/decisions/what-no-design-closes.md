# What no design closes

A model review listed known issues in which two runs look alike to everyone, while the right answers differ. A second model checked each argument, by looking for a party that
could tell the runs apart. A third also asked whether one answer would be right in both runs, and so found seven arguments too wide. Those that hold are [limits](../../docs/promises.md#assumptions), and their tests begin with `limit_`. Each such test asks for what can't be had, and is expected to fail. [A later reading](../bugs/limits-read-again.md) overturned some of these verdicts.

| Case | The other run | Verdict |
|---|---|---|
| An old majority that reaches no new node goes on saving. | A minority has died, and the majority must serve. | Holds. A lease from the follower or the operator would tell them apart, but its loss would stop a sound majority. |
| A machine that was paused with its clocks saves before it has looked around. | It was never paused. | Holds until something reaches it from outside, unless every write waits for every address. A broken link is now taken as such a sign. |
| Old disks serve after a reboot. | A power cut, which must heal by itself. | Holds only with no follower in reach. [Our first proofs were too wide](backup-as-witness.md). |
| An operator's folder and a backup that have both missed an era count it again. | That era never began. | **Too wide.** An era from the clock would be right in both runs, and only [our count of 255](../bugs/bug-35-operator-loses-its-cluster.md#still-open) has no room for one. It holds if the clock is wrong too. The rest is a known issue. |
| After a restore, a removed device or replaced shares work. | The change was never made. | Holds until a device that knows of it connects. Freezing all accounts would also stop an owner from removing a thief. |
| A device that rejoins can't read what was sent while its link was lost. | It was never linked, and must not read. | Holds. The sender sealed to the members that it could know of. |
| A contact who holds a lost link and its removal can't write. | A hidden fact has sealed the newer keys to the removed device. | **Too wide.** The contact can't tell, but the store is shown both facts with their receipts, and [now takes them together](../bugs/bug-new-contact-offers-a-fact-once.md). |
| A contact who saw a lost replacement of shares, and then another, can't write. | A thief made the second with the old shares. | Holds. Both have the same signer. |
| A lost addition that crosses its author's departure is void. | The author dated it back. | Holds. Receipts could order the two only by trusting a store that may lie. |
| An admin's stolen device gives a group away, also while a restore has lost its removal. | The owner handed over with that device, and then disowned it to get the post back. | [Holds](what-proves-a-signer.md#a-group-that-is-given-away), also by a second reader. A time in which the post can be taken back would be right in both runs only if handing over and leaving were not final. |
| A lost addition stays in doubt if its device was removed before it came back. | A thief signed it after the removal, and the store lies. | [Holds](what-proves-a-signer.md#what-is-left) if no cut named it and the cut's author had not seen it. A second reader found it **too wide** where that author had, and the cut now names what it saw. |
| A send stays unconfirmed after a restore, or is printed under two `seq`s. | It never arrived, and no one showed it. | Holds: [one of the two must happen](../bugs/bug-38-two-seqs.md#a-send-in-flight-at-a-restore). We had called the first too wide, since the message could be saved again, but that causes the second. A send now stays unconfirmed unless its caller names it. |
| A cut-off copy of a home refuses a key that the other copy has saved. | It is the only home, and P2 demands the refusal. | Holds. |
| A store withholds a removal, a block or a cut. | It has not been written yet. | Holds for withholding alone. A contact's offer under an old key can be narrowed by fetching the key first. |
| A store dates a past member's message back, or shows a skipped one late. | It was signed in time and delayed, or its sender was rolled back. | Holds. [Signing the tips in the removal failed](../bugs/bug-62-a-store-that-lies.md), since the store can give the removal last. |
| Replaced shares and a lying store void the new shares. | The second replacement is the owner's. | Holds. Both have the same signer and parents, so a rule that picks one can pick the thief's. |
| A lost bar or decline is missing while every device that saw it is away. | It was never made. | Holds. [Ballots](ballots.md) bring it back from any one of them. |
| A lost fact of 0.2.0 with no receipt misses today's threshold, or waits. | A thief signed it today, or kept one that was declined. | Holds for the fact's effect. [Two attempts](../bugs/bug-new-lost-policy-has-no-receipt.md) let that thief in. One sign-in after the upgrade fetches the receipts. **Too wide** for a policy that a later one outranks: both runs end with the same policy, and its holder now gives the fact up. |
| A lying store and a removed device make the only admin leave. | That device left in time, a restore lost it, and it was given back after the removal. | Holds for a device that did not see the log in between. [Version 0.3.0 refused both](groups-on-the-device.md#what-is-weaker) on the admin's own devices. |
| A message passes for a write in a log that 0.2.0 left in a crash. | That write was made, and confirmed. | Holds, since [the files are the same](../bugs/bug-61-planted-batch.md#the-file-that-020-was-writing). We once thought it too wide for one crashed node beside clean ones, but one of those may be an old disk. |
| A used invitation works after a rollback with no follower. | It was never used, and there was a power cut. | Holds. [Refusing it is wrong in that run](../bugs/bug-new-invitation-open-after-a-restore.md). |
| A policy that a rollback lost undoes a later one. | The two were set in the other order, and the other one was lost. | **Too wide.** [Their signers' clocks tell](../bugs/bug-new-late-policy-undoes-a-later-one.md#a-policy-that-a-rollback-has-lost). It holds if a clock is wrong. It also holds for a command that asks for the policy in force and so needs no second signature, as it must not after a power cut. |
| A send that was shown is called refused after a rollback that lost nothing else. | It was lost on its way, and there was a power cut. | Holds, by a second reader. Leaving it unconfirmed breaks C2 in that run. [Saving it again](../bugs/bug-new-shown-send-called-refused.md) was built for restores, and failed for a sender who could no longer write. |
| A shard stops when a command needs a damaged key that its only fellow has flushed past. | None is needed: no disk holds the value. | **Too wide.** It holds only if the key was overwritten, the result fell into the fellow's own damage, and no old values are kept. [An unchanged key is now lent](../bugs/bug-18-flipped-bits.md#a-fellow-that-has-flushed-past-the-command), and the rest is a known issue. |
| A node sees a refused message under an old key. | No change was made. | Holds for a message that crosses the change. It was **too wide** for a connected contact who sends later, and [the store now tells it](../bugs/bug-47-replaced-shares-read-on.md#telling-the-contacts). |
| A device that 0.2.0 linked takes news for history after a rollback and a restore. | There was no rollback, and those messages are history. | **Too wide** for messages of 0.4.0, whose format shows them to be later. Those are now news. For older ones it holds, [even if the approver is connected](../bugs/bug-new-history-ends-in-a-lost-log.md#a-restore-after-a-rollback-that-leaves-no-rung). A second model read that part and found no gap, but did not check it against 0.2.0's source. It has no test. |
| A name goes to the older of two groups, when the newer was taken up with its note's shard out of reach. | There is no newer group, and the send must be delivered. | [Holds](../bugs/bug-new-names-from-an-old-view.md#what-is-left) while shards fail apart. A second model read it, and found no gap. It has no test. |
| A store hides a message from a joiner behind one from before 0.4.0. | That message is from before the joining. | [Holds](../bugs/bug-new-skipped-key-record.md#what-is-left) while a joiner is shown no entry from before its stay. A second model agreed, and notes that this is a choice between two promises, since another design could show that entry. |
| A node's key has a peer given up. | An honest voter has a dead peer. | Holds while dead nodes are replaced with no operator. Maps that the operator signs would end that, and the key would still lead shards: no protocol of three replicas survives a liar. |

What devices get wrong after a rollback that no follower saw is not impossible to mend case by case. It stays one known issue, which now needs two things to go wrong.

## Every case

The manual sums these up as [its assumptions](../../docs/promises.md#assumptions). In each, two runs look alike to everyone who takes part, and the right answers differ.

- **Old disks with no witness.** If all of a shard's disks, with the nodes' whole folders, are put back while the machines are off, and no node knows of a follower or a ledger, the nodes see what they would after a power cut. They serve, until a follower or a node that knows better reaches them. The same holds for a sole founder that is put back to before its cluster grew, and for a machine that is put back together with its memory.
- **Lost places that are used again.** Without a ledger in reach, old disks can lose more `seq`s than the logs then [skip](../../docs/recovery.md). Machines that go back with their memory skip none, and a ledger stops them only if they lack one of its records. Devices then give one message different `seq`s, a new device can confuse history with news, and a send that others saw can be called refused. Tell messages apart by `id`, and read `history` before you send again.
- **A used invitation on such disks.** It looks unused, so it works again until its account returns.
- **A policy that such disks lost.** If it comes back, only its signer's clock tells it from one that was set later. It undoes a later one if that clock was ahead, or if the later command found its value in force and wrote nothing.
- **The same key damaged on both replicas that are left.** No disk holds it, so the shard stops until a backup is restored.
- **A ledger that goes back with the nodes, or that was retired unheard.** It looks whole, so a recovery from it loses later changes and begins no quarantine. Keep it out of the nodes' snapshots, and never restore from one that you have given up.
- **A change that the backup lacks.** After a restore without a ledger, the cluster and every device that missed the change hold what they would if it had never been made. So a removed device, or replaced shares, keep their rights from the end of the [quarantine](../../docs/backups.md#quarantine) until a device that knows of the change connects, and what was sealed under the lost change waits for such a device too. So does a lost vote, decline, bar or withdrawal of a link.
- **A lost change in an old format.** It has no receipt, so it looks like one that a thief has just signed. [Someone must make it again](../../docs/upgrading.md#old-data).
- **Shares that are replaced twice.** If a restore loses a replacement, and the old shares are replaced again after the quarantine, no one can tell the owner from a thief. The second replacement stands, whoever made it, and a contact who saw both writes nothing to that account.
- **A send whose answer was lost with the cluster.** A message that a restore has lost looks like one that never arrived, although only the first may have been shown, under a `seq` that its sender never learned. So the send stays unconfirmed, and the device keeps no copy of its text. With a key, `--keep-trying` or the page it is saved again, and some devices may have printed it under its old `seq`.
- **An old majority that was falsely declared off.** Nodes that a restore or `trust-disk` gave up, and that reach neither the ledger nor a present node, see what they would if the others had died. If they run despite the operator's word, they go on saving messages. With a ledger they can change no account or group.
- **An era that no one remembers.** Without a ledger, the operator's folder and the backup can both miss an era. If the folder does not look like a copy, or `--missed` is too low, the next era has the same count, so devices that saw both may give a message another `seq` than the rest. Such a folder from before the founding can likewise found again.
- **A node that lies.** A node whose key is stolen looks like an honest one beside a dead peer, so it can have the others give that peer up.
- **A lost addition to a group.** If it crosses its author's departure, it looks like one that was dated back, and does not count. Add that person again.
- **What a stolen device did.** A setting, a change to a group or a deletion from before its removal looks like its owner's, so it stays unless she says when the theft was. Every removal lists the first two, and `device remove --undo-hours` [undoes them](../../docs/devices.md#what-is-undone).
- **A link whose home was erased.** It looks like one that is switched off after `link --no-wait`, so it can be approved. It has no weight in a vote until it connects.
- **A group that a thief gave away.** One device [can't do that at once](../../docs/groups.md#stolen-devices). A thief who has two of your devices, or goes unnoticed for three days, looks like you. Only the new admin or a more senior one can then undo it.
- **A lost addition whose device has since been removed.** If the addition comes back only after that removal, and the device that ends the removal had not seen it, it looks like a thief's. A device that did not see it sends nothing there, until an earlier member writes or an admin removes those whom it added.
- **An addition whose device's removal is unfinished.** To a device that hears of the removal first, it looks like a thief's whose chain end is withheld. That device sends nothing there until the chain end comes, an earlier member writes, or its user vouches.
- **Two running copies of a home.** In an outage, each looks like the only one, so it refuses a key that the other may just have saved. The refusal says that this is unknown.
- **A stopped process that has a home open.** After SIGSTOP it looks like one that is about to go on writing, so no other may take the home over. Other commands fail, and name it.
- **A message that crosses a removal.** A sender who can't have heard of it yet acts as if there were none. Its message is refused and kept out of the log, but [nodes have seen it](../../docs/security.md#what-is-not) under the old key.
- **A namesake that no one could be told of.** Someone else gives a second of your groups one name, and the only device that sees this does so while the shard of its account's own conversation is out of reach, and does not come back. While that group's shard is down, the other devices see only the first, and take the name for it.
- **A store that withholds.** A removal or a block that a node keeps back looks like one that has not been made, and a message that it dates back or holds back looks like one that was delayed. A joiner can't tell that a sender's first messages are missing if the next is from before 0.4.0, or can't be opened. With replaced shares, it can also void the new ones. With a removed device, it can stop that account while it lies, or [make it leave a group](../../docs/security.md#false-lists-of-members).
