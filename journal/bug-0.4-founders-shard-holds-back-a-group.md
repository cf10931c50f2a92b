# The shard of a group's founder holds back its other senders

**Found by** a model that checked records of clients' requests. It is open.

**How it showed.** All three nodes of the founder's account's shard were down. A member who had slept through the founding
showed no one's messages in that group, and could not send there. His device said that it held them.

**Cause.** A device reads under a key only once it has verified who is in the group. That takes the journal of each account
that has signed a change, which only that account's shard serves. A new key likewise takes the journal of every member.

**Fix.** None has been tried. Reading without the journal would take the store's word on who is a member. The group's shard
could keep each signer's credentials, but they do not show that a signer has been removed, so that needs a design of its own.

**Test.** `known_issue_a_new_member_reads_a_group_whose_founders_shard_is_down`, in `crates/sim/tests/chats/one_shard_down.rs`.
