# A send by name went to the group that had lost that name

**Found by** a model that tested groups.

**How it showed.** A phone renamed two groups behind 1,000 unread messages. `send team` on the laptop exited 0, and the old group read the text.

**Cause.** The search for groups waited only for those that were new to the device. Known ones kept their old titles.

**Fix.** The search also waits until each moved group's key records are read, and fetches those ahead of a long backlog. If its time runs out first, it fails. The group that is picked must then be vouched for by its own shard, since a shard that missed the search could return in time for the send. Our first try also waited for a key record, which a group that a restore has lost gets only from a send. Other shards that are down delay nothing more. `reply`, `react`, `edit` and `delete` went by an old view if their sync failed, and now resolve a title as `send` does.

**Test.** The first three tests in `crates/sim/tests/chats/titles.rs`.

**Cost.** One more round trip behind a long backlog, or while any shard is down. It was not benchmarked.
