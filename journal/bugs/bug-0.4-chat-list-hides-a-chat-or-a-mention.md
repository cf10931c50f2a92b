# The chat list hid a chat, or a mention

**Found by** a model that tested groups.

**How it showed.** Muting a chat that had come back from the archive put it there again. A mention behind 1,500 unread messages was not marked.

**Cause.** The archiving was never ended, and under a mute only mentions count against it. Mentions were looked for only among the 1,000 messages that are counted.

**Fix.** `mute` ends an archiving that has lapsed. Mentions are looked for among all unread messages.

**Test.** `a_mute_archives_nothing_and_a_mention_is_found_behind_any_backlog`.

**Cost.** Listing a chat reads the index of all its unread messages, where it read 1,000. It was not benchmarked.
