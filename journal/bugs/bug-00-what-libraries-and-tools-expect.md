# Five wrong assumptions about libraries and standard tools

A model review of 0.2.0 found them. It reproduced the first and the last two, and found the others by reading.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A stray `.keep` among the tables emptied a node, whose old data then left no room for the rebuild. | `lsm-tree` reports a name that it can't parse as damage. | Strays are moved aside. Damaged data is deleted when space is short and every shard serves. | `stray_files_are_not_taken_for_damage`, `damaged_data_makes_room_for_the_rebuild_only_once_every_shard_serves` |
| About 14 GiB of log would use up a node's descriptors. | `raft-engine` keeps every file open. | A file is open only while it is used. | `a_long_log_holds_few_descriptors` |
| A read that raced a purge cost a follower a whole copy. | The passing error was taken for trimmed entries. | The read is repeated. | `a_read_that_races_a_purge_gets_its_entries` |
| SIGHUP ended a node, and systemd did not restart it. | It had no handler. | It is logged and ignored. | `a_node_outlives_sighup` |
| Strict TLS clients refused every node. | Certificates had no Authority Key Identifier. | New ones have it. | `strict_clients_accept_a_new_certificate_and_an_old_one_once_it_is_renewed` |

The design entries have more on [the first three](../decisions/a-log-that-lost-writes.md#smaller-findings-in-the-same-place) and on
[the certificates](../decisions/reaching-a-node.md#standard-clients).

## Cost
Reading old log opens its file each time. A certificate from 0.2.0 passes strict clients only once the operator has renewed it.
