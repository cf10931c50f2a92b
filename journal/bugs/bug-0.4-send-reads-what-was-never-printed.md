# A send marked as read what a new cache or a crash had never printed

**Found by** a model that checked a record of clients' requests against the promises.

**How it showed.** A device was linked or rebuilt during a block, and sent to a group. The blocked member's messages became read. So did hundreds that `sync` had only named in `missed` after a reboot. Their senders got read receipts.

**Cause.** A send passes over the messages that a reader has noted as hidden. No reader meets those that come to a cache as history. And the home's place moves past missed messages, which no one noted.

**Fix.** A send's mark stops before a blocked account's unread messages, if any was not printed or may lie beyond the 256 that it looks at. Missed messages are noted as hidden before they are named.

**Test.** `a_send_from_a_cache_that_was_built_during_a_block_reads_nothing_hidden` and `messages_that_a_restart_of_the_computer_leaves_in_doubt_are_named`.

**Cost.** A send walks the chat's index once more if over 256 messages lie after its read mark. A message that `missed` names stays unread even if it was printed, and receipts stop before it, until `read`, or a send after `history`.
