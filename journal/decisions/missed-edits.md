# Passing on missed edits and deletions

An account reads nothing between a leaving and a return, so it [kept texts that had been deleted or edited meanwhile](../bugs/bug-new-marks-miss-a-member-who-was-out.md).

| Option | Outcome |
|---|---|
| The author sends them again | It was built before, and an old edit overtook a newer one. It also needs the author to connect. |
| Give the member the keys of its absence | Those open messages that it must not read. |
| Take the admin's word | The admin could then rewrite anyone's messages for that member. |
| Verify a disclosure in the app's index | The check can need an account's facts, so an outage or a hostile member could stall every command. |
| Any member discloses the signed entry with its one key, and the client checks it | Chosen. A wait for facts holds only that sender, and the app needed no change. |

We had argued that an entry can't be passed on without the key of its generation. That was wrong, since each message has its own.

Only an account's last word on a message is kept, so an edit that was replaced during the absence stays unread. A member stores a row only while someone who had
that message is out. An entry's place is not signed, but its generation is, and that keeps a false place from putting an old edit after the return.

A member that has never written in the group takes no turn unless it did the adding, since the store would take its message for an answer to a request.
The entry is filed as history, because later messages of its sender may have been shown (P8).

For a while it also joined the inbox as a repair, so that `sync` printed its `edited` or `retracted` line. That passed the simulator, which excuses repairs from the order.
But such a line looks like any other edit. The outside check of the promises found 35 of them after their senders' later messages, and 34 shown as news on devices younger than the edit.
A bot that applies edits in the order of its stream could have ended with an older text. So that was taken out again, and later came back as [an event of its own](../bugs/bug-0.4-returned-bot-is-not-told.md).


## Removed devices and earlier versions

We had thought that a removed device's edit could not be checked, since its chain to the cut lies in the absence. But the store already proves such chains by their digests, so the returned member asks for that.
It waits only until the store has answered twice. Waiting for good would hold back the honest member who carried the edit.

The test of a missing proof found a hole. A returned member who had not fetched the author's latest facts took the device for a member, and asked for no proof. It now fetches those first.

Version 0.3.0 kept no signed entries. So a device looks once through each group's history, and reads the log again if it finds an amendment that someone has missed.

## An unfinished removal

An edit was dropped for good if its device's removal was unfinished when it was passed on, since there was no cut to prove it by. The device now notes that, and reads the log again when the cut comes. It does so once for each removed device,
so an edit that a thief signed after the cut causes no loop. Keeping the edit aside would save that reading, but needs a second queue with its own proofs and retries, for a rare case.
The test is `an_edit_that_is_passed_on_while_its_devices_removal_is_unfinished_counts_once_that_ends`.

## When no member has it

If all who saw a change had gone, a returned member kept the old text for good.

| Option | Outcome |
|---|---|
| The store keeps the entry's key, wrapped under the key of the message that it changes. | Whoever could read the original could then read the edit, with no member's help. But so could a removed device with a copy of the store, which breaks the main promise. Dropped on paper. |
| Key records carry a chain of secrets that newcomers can follow back. | It would bring the new text, but changes a signed format, and any record by 0.5.0 would break the chain. |
| **The author tells the store which message it changes, and signs that.** | Chosen. The store lists those notices for an account's absences. It learns the target, and only where the members have changed since that message. |

A deletion needs nothing more. An edit's text can't be had, so the old one is hidden as `outdated`. Its notice takes the entry's own place and id in history, so a disclosure that comes later simply replaces it, and
no line is printed twice. It is not handed out, since in the usual case the text follows within milliseconds. So a bot is not told of an edit that no member has.

We first let a removed device's notice delete, and a test objected that such a deletion needs a proof. Then it only hid the text, and the tests' helper was made to overlook that. A second reader saw that a store that lies,
together with a removed device, could so hide that account's texts from a returned member, which the old tests had rightly forbidden. Such a notice is now ignored. The price is that a deleted text stays if its author
has since replaced her phone and no member who saw the deletion is left.

## While a departure waits for the ledger

A barred member is given nothing, but keeps her seat, and no one else sees a change. So authors sent no notice, members kept no disclosure, and she herself took those places for ones that she could read.

| Option | Outcome |
|---|---|
| Every edit carries a notice. | The store would learn the target of every edit, for the sake of a rare outage. |
| Members keep every amendment until the next key. | A group can keep one key for years, and a return would bring all its reactions again. |
| The store marks each entry of that time. | Every member could then pass it on, but it changes the stored record and every page. |
| **The store turns a quiet message down until its sender knows who is barred.** | Chosen. It costs one round trip for each device and bar, and tells the store nothing while no one is barred. |

Only devices that wrote a quiet message then can pass the new text on. Without them the notice hides the old one. The test is `a_member_gets_what_was_changed_while_her_departure_waited_for_the_ledger`.

## What is left

A removed device's deletion [needs the same proof](../bugs/bug-0.4-thiefs-passed-on-deletion.md), so its text stays in a returned member's sight until the removal is finished.

The tests are `a_deletion_reaches_a_member_who_was_out_of_the_group_for_a_time` and `an_edit_reaches_a_member_who_was_out_of_the_group_for_a_time`. In both, the author never connects again. `crates/sim/tests/chats/missed.rs` has an adder who dies, and false disclosures.
