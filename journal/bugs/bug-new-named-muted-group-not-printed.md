# A muted group's message was not printed after the group had been named by its id

An independent model tester found it, on real processes, with no fault. It lost no message.

## How it showed
A user blocked an account, which then made groups with them. The user ran `group remove` with the id of one of those muted groups, and later `sync`. After `unblock`, `sync` printed the messages of every group but that one.
The missing message was in `export`. Without the `group remove`, all were printed.

## The cause
A command that names an unknown id [asks for that conversation](bug-new-muted-group-not-found.md), muted or not, so its messages can enter the inbox during the block. So can those that precede a message in a shared group.
A reader passes over them there, and [set aside](bug-new-message-lost-to-an-ended-block.md) only one-to-one messages.

## The fix
A reader also sets aside a blocked account's messages in a group that the account made and added the user to, if the user has not accepted it and no one else has written there. It asks the same again at the unblock.
So the list still has one position for each account, and no format changes.

| Option | Outcome |
|---|---|
| Don't fetch a muted group that is named | The user could not leave it. |
| Set aside a blocked account's messages in every group | An unblock would print all that was hidden in shared groups, against what the manual says. |
| Set them aside in muted groups alone | Chosen. We first rejected it, because a group can be answered between the passing over and the unblock, and we thought that the list would then have to name groups. But such a group has become a shared one, where what was hidden is not printed anyway. |

## The tests
`a_muted_groups_message_is_printed_after_an_unblock_although_it_came_early` runs both kinds of reader on a model of the device, and fails without the fix.
`an_unblock_prints_nothing_that_was_hidden_in_a_shared_group` shows that shared groups are as before.

## What it cost
For a blocked account's message in a group, a reader looks that group up once in each batch. If the account made it, the reader also goes through it up to the first message of someone else.
The device can't see that another member has accepted a group without writing there, or that version 0.2 left a group unmuted. An unblock prints what was hidden in such a group too.
