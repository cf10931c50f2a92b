# `export` left out one's own messages to a blocked account

An independent model tester found it, on real processes.

## How it showed
After `block bob`, plain `export` exited 0 without the account's own messages to Bob. `history`, `search` and `export @bob` showed them. Nothing was lost on the device.

## The cause
`export` went through the list that `chats` prints, which has no conversations with blocked accounts. Version 0.2.0 did the same. But both manuals promise each conversation, and say only that a block hides what the blocked account has written.

## The fix
`export` now includes such a conversation if it has a message to show. The blocked account's messages stay hidden, and a conversation that has no others is still left out.
`an_export_has_ones_own_messages_to_a_blocked_account_and_none_of_theirs` shows it.

**Cost.** An export can have a conversation that `chats` does not list.
