# A message waited, unreported, for one that was already shown

**Found by** a model that checked a record against every promise.

**How it showed.** Ada wrote in a group and renamed it. With that shard down, her message in another group was neither shown nor reported.

**Cause.** A new process knew only the hash of a chain's last entry, so it had to ask the dead shard about the message before that. A wait whose calls all failed was not reported.

**Fix.** The hash of a chain's last message is stored when another kind of entry follows it. A wait of any kind is reported once its calls have gone unanswered.

**Test.** `with_each_node_down_in_turn_a_message_needs_only_its_own_shards`.

**Cost.** One more row is written for each entry that is no message.
