# A model's test of groups and of closing accounts

A model that wrote none of this code tried to get someone who is out to read or send, to lose a saved message, and to strand a group.
It used clusters of three real processes, the command line, and the real programs of 0.2.0 and 0.3.0.

## What was tried

- 45 random stories of 60 steps with six accounts, some begun under an earlier release. Their steps were changes, races of three changes, killed nodes, wiped caches,
  new, recovered and removed devices, closings, restores and rollbacks. They checked that all members agree on the members, title and log, that only
  they send, that no one reads a message whose sender had them out, and that nothing saved since the last loss is missing.
- About 30 scripted stories, with stolen and copied homes, titles that change hands, and accounts that are younger than the backup.
- About 60 odd commands, and each stated effect of closing an account.

Without a loss of the cluster's data, no one who was out read or sent, and no rename redirected a send. No saved message was lost.

## What broke, and was fixed

| Fault | Cause | Fix |
|---|---|---|
| A removed member went on reading after a restore, although the admin had connected. | Someone who signed up after the backup had left the group earlier. The store refused that leaving, since it had lost its signer, and with it every later fact. | Devices don't check a leaving on which an admin has built, so the store now takes one that they would pass over. |
| Those who saw that leaving could not send. | They counted the lost account as a reader, though it gets no seat. | Only accounts that would be seated stop a key. |
| A removed member sent after a member who knew better had synced. | The remover's device was linked after the backup. The group's fact was offered before that link was back, and the process ended before the next offer. | The offer waits up to 2 s for its signers' accounts. |
| A reopened account got its seat back after a restore. | It gave its own joining back, and no device held the closing. | Each shard keeps the last closing, and applies it to joinings that are dated before it. |
| Someone who had left or been removed, and had returned, could never send from a new device. | The next admin was added in between, by a device that was later replaced. No earlier member was left to end that doubt. | A return after a departure that is beyond doubt is trusted as a first joining is. [The first fix was unsafe](#a-model-review-of-the-rule-for-returns). |
| A member kept an old title. | It made the first key after a renaming was given back, without the text. | Whoever knows the title replaces such a key. |
| `group leave NAME` left the group that a rename had passed the name to. | Only writing was checked. | Leaving is checked too. |
| An old group's last leaving vanished from its log. | It moved to the next key record, which was past the import. | Whoever is not imported went before the import. |
| A closed account's send took 10 s to be refused, and its recovery blamed the network. | Nothing woke the outbox, and the deadline's error was the default. | Both look at whether the device is shut out. |

Smaller ones were a title's quotes that were not escaped in the log, titles of invisible characters, refusals that did not name the member concerned,
advice to appoint someone who was out, and no warning on removing someone who was not in.

## What is left

Four more faults were found here: a lost account's facts held back later ones, someone who returned could stay in doubt, a restore from before a closing voided grants, and
a stolen device could give a group away. [Their own entry](../decisions/what-proves-a-signer.md) says what became of each.

## A model review of the rule for returns

A second model reviewed `f558a381`, which let a return count as a joining if different devices had signed the leaving and the doubted fact.

**Verdict: it was unsafe.** It never asked whether the leaving was real. With a store that lies and two removed devices, a thief signed a member's leaving with one, and added that
member and a stranger with the other. The member then had no doubt of the stranger, although it held every real fact. The two devices could be one admin's, as after a recovery.
From reading, one device was enough, since no device checks the signer of a leaving on which an admin has built. The random attacks had missed it because their thief had one key.
A past admin or a store gained nothing without a removed device.

The departure must now be sound itself. That does not depend on who signed it, so it also covers a removal, if that admin could as well have added anyone beyond doubt.
A member can read the entry that took it out, so the device has that entry proved to its author's cut. No format changed.

| Check | At `f558a381` | Now |
|---|---|---|
| Two scripted thefts of two devices, in `rules.rs` | The stranger is trusted. | It is in doubt. |
| `removed_devices_of_all_the_members_together_seat_no_reader` | It fails at seed 2. | It passes 10,000 stories, in which 74,847 attacks got the stranger listed. |
| A removal by a thief, its accomplice or a past admin | It ends no doubt. | It ends no doubt. |
| Someone who was removed and is back sends without a cache | It is refused. | It is read, from a rebuilt device and from a recovered one. |

**The cost.** Someone who really was out is as exposed as a first joiner. A thief and a store that lies can add it to a false list, on a device that holds no real return.
Reverting would have ended that, but would have stopped honest members for good with no fault at all. [A second reader](../decisions/what-proves-a-signer.md#a-second-reading-of-g8) found no fault in this rule, and two elsewhere in G8.

The doubts are worked out at most twice. Repeating that until nothing changes would cover second removals, but a hostile admin could then cost each member a pass over all facts for each removal.

One wrong guess: the story of two removals was to fail at once, and passed. The rebuilt device had not yet heard of a recovery from moments before. The test now lets a minute go by first.

## A past admin tries to stay

Earlier attempts to get a removed member to read had each succeeded after some restore, and each was followed by a fix. So a model that wrote none of that code tried again, with random stories in the simulator (`past_admins.rs`).

An admin, who is the founder in a third of them, is removed, leaves or is closed. The cluster is then restored three times, also from before the group or one of its accounts existed. She comes first each time, mostly on a home from before she went.
She adds a friend, and the two appoint each other, hand over, remove members, leave, return and recover their accounts. The honest members meanwhile change the group, replace their devices, lose their caches, and are closed and reopened.
The mode `restores` has no recoveries, lost caches or closings. Once one device that saw her go has connected, neither of the two may have a message saved, or open a later one with all their devices' keys and every saved byte.

The attempt failed in all 3,000 stories, which had 29,742 such messages. With the giving back of facts switched off, it succeeds. The two use the ordinary client, so forged facts are left to the scripted stories.

## Times

These are whole commands in a group of 1,000, from a release build, on 32 cores with a load of about 120. Each was run once or twice.

| Command | Time |
|---|---|
| `group create`, which looks up 999 names | 3.8 s |
| `send` | 50 to 130 ms |
| A device's first `send` there, before and after 150 changes | 0.4 s and 0.9 s |
| `group add`, `remove` or `rename` | 0.2 s |
| `group admin add`, `hand-over` or `log` | 70 to 90 ms |
| 30 leavings at once | 2.3 s |
| `cluster account close` | 55 ms |
