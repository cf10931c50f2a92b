# A label or a group's name was read from an old view

An independent model tester found both, on real processes, in plain use.

## How it showed
A label had passed from one device to another while the phone slept. `device remove work` on the phone removed the first device, and printed `confirmed`.
And `send family` on a laptop that had not synced went to an old group, although a newer one had the same name and a synced device called it unclear.

## The cause
Labels are settings, and the removal did not read them first. A group's name was looked for at the cluster only if the device knew no group of that name.

## The fix
A removal by anything but whole ids first has the cluster confirm the settings. A thief can hold those back, so it waits for 3 s at most. If they are not confirmed, a label that was set by a rename is refused, with the id that
it last meant. The label under which a device was linked is signed and never changes, so it still works. `device list` now warns when it stops waiting for labels.

A command that writes to a group by name first waits for a fresh answer to `Moved`, and for the first record of each conversation that is new to the device. It reads no backlog, and waits 2 s at most for a shard that is down.
A write by title in the client crate waits only for the first answer since the device was opened. A program that stays open asks for a fresh one with `FindGroups`.

The tests are in `crates/app/src/removal/tests.rs`, with `a_title_that_a_newer_group_shares_sends_nothing_from_a_device_that_has_just_started` and `a_name_that_a_newer_group_shares_is_unclear_before_a_sync_too`.

**Cost.** One more round trip for a removal by label. One more for a write to a group by name, and 2 s while any shard is down. A name still can't be unclear because of a group on a shard that is down.

## Attempts to break it
An independent model tester broke both halves of the first fix, on real processes.

Renames that waited for messages in another chat (D5) were read early, and the settings were then called current. But only blocks and contacts were folded early, so the wrong device was still removed. Labels are now folded early too, for `device list` as well.
The test is `a_label_that_waits_for_its_turn_counts_if_its_own_device_has_set_it`.

The first fix took any answer since the process began, so it did nothing while a `watch` ran the home. Waiting for the present connection's first answer would not do either, since a device that has just woken does not know that its connection is dead.
The search now needs the answer to a question that was asked after the command. It also used to give up after half of the timeout and go by the old view, so a cluster that came back later got the text in the old group, and one that did not
took half as long again to be called unreachable. With no answer the command now ends there. A suspended account's search ends at once.
The tests are `a_running_device_finds_a_group_that_was_made_while_its_connection_was_dead` and `looking_for_groups_fails_while_the_cluster_is_away`.

An independent model tester found one more cost. While the account's own shard is down, no list of its groups can be had, so a write by name is refused although one by id is saved. We kept the refusal, since the name may mean another group by then.

## A group that was known, but unread
An independent model tester found this on real processes, in plain use. A laptop woke with thousands of unread messages in a group in which the account had written. `send book` went to a contact's newer group of that name.
The search ends once the rosters are known, and the first group looked like a request until the account's own message had been read.

If several groups have the name, the command now waits until the device has read them, the settings, and the chats with whoever added the account. A whole sync would not do: it ends before a new device has its history, and fails while any shard is down.
A write by title in the client crate waits in the same way for a namesake that is not accepted so far. The tests are `a_name_is_not_given_to_one_group_while_another_of_that_name_is_unread` and
`a_title_is_not_given_to_one_group_while_the_accounts_message_in_another_is_unread`.

**Cost.** A name that two groups share waits for their backlogs, even if one is a stranger's. The id works at once.

## A namesake on a shard that is down
A device of the app that sees two groups with one title now saves that as a setting, after `group create`, `sync` or `chats`. Another device refuses the title while it lacks one of them and can't finish a sync.
Saving every group's title would cost a message for each group, and only a clash matters. The test is `a_title_that_a_newer_group_shares_sends_nothing_while_that_ones_shard_is_down`, in the app.

## The library
A program on the library alone has no settings. We first tried having a write by name wait for an answer from every shard. With one unrelated shard down, a send to a name that only one group had was then not delivered.
That breaks [the promise](../../docs/promises.md) that a device sends elsewhere while a shard is down, so we took it out.

A device that creates, renames or first writes in a namesake now leaves a hidden note in the account's own conversation. We had guessed that this needed a new call, and it needs none.
The app's setting stays, since the app also counts a contact's group as accepted. The test has the same name as the app's, in the simulator.

The app at first went by its setting alone, and missed a namesake that only such a program had seen. It now asks the library for those notes too (`a_namesake_that_only_a_program_on_the_library_has_told_of_counts_too`).

## A note that was never saved
The note was sent beside the group's first entry, so a device could die with only the group saved. An only device wrote none, to spare its rate of new conversations, and a device that was linked later had nothing to go by.
Every device now writes the note, and the group's entry waits for it. That costs a namesake one more round trip or two, and the account's conversation with itself no longer counts against its rate. We first forgot that, and two tests of the limits failed.
The tests are `a_namesake_is_made_only_once_its_note_is_saved_or_seems_out_of_reach` and `a_namesake_that_an_only_device_has_made_counts_on_a_later_one`.

## What is left
The wait ends after 2 s, or half of the command's time, since a shard that is down must not stop a send elsewhere. No design closes the rest. Let the newer group's shard be the only one that answers. The write must succeed, and only that shard
learns of it. The writer dies, that shard goes down, and the others return. Another device then sees just what it would if there were no such group, and in that run it must deliver to the older one.
