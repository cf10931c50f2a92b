# A device that was cut off said that it was current

**Found by** a model that tested the gateway.

**How it showed.** Five nodes were split, and a message was saved on the other side. Twenty seconds later the device lacked it, and `status --no-sync` said `current`.

**Cause.** A device stayed current for as long as no push said otherwise, and a node that heard nothing of a shard said nothing.

**Fix.** After 3 s with no leader and no progress, the node lists the shard in a notice. A device that has its account or a chat there stops calling itself current, until the list changes or every shard has answered it again.

Sending `Resync` after 5 s was tried first, since 0.4.0 knows that. But it made every device of the node ask at once, just when nodes were starved, and devices whose calls were then refused hopped between zones. Two tests caught that.

**Test.** `a_device_that_is_cut_off_from_a_chats_shard_is_not_current`.

**Cost.** One small frame for each device when the list changes. The word can be wrong for those 3 s and the time that the node takes to miss its leader. A device of 0.4.0 passes over the notice.

**The first seconds.** No notice can close that gap, since a device that is cut off hears what an idle one does. So `status --no-sync` now asks the cluster before it says `current`, and still prints what the device held before. That works with nodes of 0.4.0 too, and costs up to the time of a plain `status`.
The test is `status_without_a_sync_is_current_only_if_the_cluster_says_so`. The page's indicator, the library's local status and `watch`'s `offline` still follow the notice.

`limit_a_device_knows_at_once_that_it_is_cut_off` shows those seconds.

**`watch` still said nothing.** The notice makes a device `Behind`, and `watch` took that state for a backlog that was being read. It now says `offline` once the device has been behind for 2 s with no backlog moving,
and `online` only when it has caught up. Messages from other shards do not count as progress, or a busy reader would never be told. A new state or event would have been exact, but would have broken programs that match on all of them.
