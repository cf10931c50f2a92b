# A file whose upload had failed was sent all the same

**Found by** a model that tested files.

**How it showed.** With a follower that could not copy, `send --file` with `--key` or `--keep-trying` said `saved`. A
restore had the message without its file.

**Cause.** Only the gateway's answer to the upload waited for the backup. The shard took any file that had once been
whole, and these sends submit the message even after a failed upload.

**Fix.** From version 5, a followed shard holds each file from the moment that it is whole, and refuses its message with
`NoSuchFile`. The gateway frees it once the wait is over. A fix in the device alone would have left devices of 0.4.0,
and the page, with the bug.

**Test.** `a_shard_refuses_a_file_until_every_running_follower_has_it`, in `crates/sim/tests/cluster/file_holds.rs`.

**Cost.** One more command for each file in a cluster that has had a follower.
