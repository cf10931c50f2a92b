# `forward` spread a deleted message

**Found by** a model that tested the command line.

**How it showed.** Ada blocked Bo, and Bo deleted a message. Ada's `forward` then sent it on, and `download` fetched its file. `forward` did the same while the first chat's shard was down.

**Cause.** Both commands took what the device held for current. No sync fetches a blocked account's deletions, and a failed sync was only a warning.

**Fix.** A blocked account's messages, which `history` hides, can't be forwarded or downloaded. `forward` is refused unless its sync succeeds and the first chat holds nothing back.

**Test.** `what_a_blocked_account_has_deleted_is_neither_forwarded_nor_downloaded`.

**Cost.** `forward` needs the shards of the first chat and of the settings. At first it [needed them all](bug-0.4-forward-needs-every-shard.md).
