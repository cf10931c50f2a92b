# The shard of a group's founder holds back its other senders

**Found by** a model that checked records of clients' requests. It is open.

**How it showed.** All three nodes of the founder's account's shard were down. A member who had slept through the founding
showed no one's messages in that group, and could not send there. His device said that it held them.

**Cause.** A device reads under a key only once it has verified who is in the group. That takes the journal of each account
that has signed a change, which only that account's shard serves. A new key likewise takes the journal of every member.

Any one replica serves a journal, so it takes all three to be down. `a_new_member_needs_only_one_replica_of_the_founders_shard` shows that.

**Fix.** There is none. These were weighed, and not built.

| Option | Verdict |
|---|---|
| Read without the journal. | A store that lies could withhold it, and have anyone's messages shown as a member's. |
| Keep each signer's credentials at the group's shard. | It would be as safe as an old journal. But it stores 2.7 KB or more for each signer and group, and needs a new command and call. It helps no existing group, no key record by a member who signed nothing, and no new key, which needs each member's epoch. |

**Test.** `known_issue_a_new_member_reads_a_group_whose_founders_shard_is_down`, in `crates/sim/tests/chats/one_shard_down.rs`.
