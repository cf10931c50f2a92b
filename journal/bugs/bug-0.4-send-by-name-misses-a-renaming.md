# A send by name went to the group that had lost that name

**Found by** a model that tested groups.

**How it showed.** A phone renamed two groups behind 1,000 unread messages. `send team` on the laptop exited 0, and the old group read the text.

**Cause.** The search for groups waited only for those that were new to the device. Known ones kept their old titles.

**Fix.** The search also waits until each moved group's key records are read, and fetches those ahead of a long backlog. If its time runs out first, it fails. The group that is picked must then be vouched for by its own shard, since a shard that missed the search could return in time for the send. Our first try also waited for a key record, which a group that a restore has lost gets only from a send. Other shards that are down delay nothing more. `reply`, `react`, `edit` and `delete` went by an old view if their sync failed, and now resolve a title as `send` does.

**Test.** The first three tests in `crates/sim/tests/chats/titles.rs`.

**Regressions.** A model that checked this fix found two.

- At 240 kbit/s, 60 long unread messages in another group had a send by name refused. We had guessed that up to 256 entries come as quickly as their key records alone. Key records are now read ahead of every backlog. `a_search_for_groups_finds_a_renaming_ahead_of_the_backlog` shows it.
- Offline, `reply`, `react`, `edit` and `delete` by name exited 4 with no line. They are now refused by the rule that `send` uses. `an_offline_reply_by_title_is_refused` shows it.

**Cost.** One more read for each group with unread mail, and one more round trip while any shard is down. It was not benchmarked.
