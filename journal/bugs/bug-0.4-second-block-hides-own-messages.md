# After a second block, a new device lacked its account's own messages

A model that tested the clients showed it on real processes.

## How it showed
The device that had written to someone was removed. After a block, an unblock and a block, a new device's `history` of that chat was empty.

## The cause
One bit meant both that the account had accepted the chat and that a cut device had written there. The first block cleared it, so the second muted the chat from its start.

## The fix
From version 5 on, `CutWriter` records the writing apart, and nothing clears it. An older row can't say which of the two its bit meant. So an acceptance that ends leaves `Possible`, which keeps the chat's past on new devices but does not count as an answer.

`a_new_device_gets_a_removed_ones_messages_to_someone_who_has_been_blocked_twice` shows it.

**Cost.** Some rows have one more byte. A chat that was both blocked and unblocked under version 4 has lost the record, and this does not bring it back.
