# A first message was refused while its account's keys changed

**Found by** a model that tested the library and the command line.

**How it showed.** While any device rotated, a first send to someone, or a new group, ended with "there is no such conversation", and a code that says not to try again.

**Cause.** The store named the account's new epoch before its secret had come. The device then asked for the state of the conversation, which it had yet to found, and took the denial as final.

**Fix.** Before the founding it asks for the account's epoch again instead.

**Test.** `a_conversation_is_founded_although_its_accounts_new_secret_is_late`.

**Cost.** None.
