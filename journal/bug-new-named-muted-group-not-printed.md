# A muted group's message was not printed after the group had been named by its id

This is open. An independent model tester found it, on real processes, with no fault. It loses no message.

## How it showed
A user blocked an account, which then made groups with them. The user ran `group remove` with the id of one of those muted groups, and later `sync`. After `unblock`, `sync` printed the messages of every group but that one.
The missing message was in `export`. Without the `group remove`, all were printed.

## What the manual promised
`limits.md` said that a muted conversation's messages arrive when the account is unblocked. `app.md` says that `sync` does not go back to print what it hid in a group that you share.
So printing is not promised once a group's message has been fetched, but nothing told the user that naming a muted group can fetch it. `limits.md` now says so.

## The cause
A command that names an unknown id [asks for that conversation](bug-new-muted-group-not-found.md), muted or not, so its messages can enter the inbox during the block. A reader passes over them there.
It [sets aside](bug-new-message-lost-to-an-ended-block.md) only one-to-one messages.

## Why it is not fixed
We weighed these by reading, and built none.

| Option | Why not |
|---|---|
| Don't fetch a muted group that is named | The user could not leave it. |
| Set aside a blocked account's messages in every group | An unblock would print all that was hidden in shared groups, against what the manual says. |
| Set them aside in muted groups alone | The list has one position for each account, and a group can be answered between the passing over and the unblock. To tell its messages apart then, the list would have to name groups, and so would the position that `--after` takes. |

## The test
`known_issue_a_muted_groups_message_is_printed_after_an_unblock_although_it_came_early` runs a reader on a model of the device, whose inbox has the message before the unblock. It shows the reader's part, and not the fetch.
`a_muted_groups_message_is_printed_after_an_unblock` is its control.
