# Accepting a group after an unblock hid its messages from `sync`

A model that checked a record of calls against the promises showed it on real processes.

## How it showed
A laptop passed over a blocked account's message in her unanswered group. The phone unblocked her and accepted the group. The laptop never printed the message.

## The cause
After an unblock, the reader worked out which groups had been muted from how they stood by then.

## The fix
Each message is judged by how its group stood when it was saved: by the place of the first answer, and by the date of the acceptance. Storing the muted chats was the other choice, but a caller's own position would have had to carry up to 100 of them for each account.

`a_muted_groups_message_is_printed_although_the_group_has_been_answered_since` shows it.

**Cost.** No format changes. The dates come from two shards, so a message that is within their clocks' difference of an acceptance during the block can be misjudged.
