# Copies to and from a bucket never ended, and gave no cause

- **Found by:** a model that tested buckets.
- **How it showed:** A first copy over a slow line, a burst behind a proxy that takes 2 MiB, and a restore from a store that limits its rate all failed for good. After 33 runs of a follower, the bucket's files counted as uncopied.
- **Cause:** Requests had up to 8 MiB and a fixed time. Any success cleared the node's one cause, and a stuck copy kept the only turn. Commands did not repeat. A shard forgot the bucket's word on its files, and was not told again.
- **Fix:** One retry, timed by progress. Objects of at most 1.5 MiB. A cause for each job, and turns that a stalled job gives up. The bucket repeats a word that was forgotten. See [the decision](../decisions/an-untrusted-store.md).
- **Cost:** Old history and copies take more requests, and a pack of over 1.5 MiB takes a further round trip.
- **Test:** `no_object_is_larger_than_a_store_must_take`, `a_request_may_take_longer_than_its_patience_while_bytes_move` and `a_store_that_asks_for_a_pause_gets_a_longer_one`. The turns and the forgotten word have only the finder's scripts. The tests came after the fix, and only the first was seen to fail with it switched off. The finder's script failed before, and holds now.
