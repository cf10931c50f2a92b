# Other devices did not tell of a waiting leaving

**Found by** a model that tested undoings.

**How it showed.** `sync` and `watch` never told of one. After a demotion nothing did, and it still took place.

**Cause.** Only `chats`, `status` and the page asked, and only about groups that the account leads.

**Fix.** `sync` and `watch` ask too, and warn. A device notes that its account was demoted in a group, and asks about that one as well. Asking about every group would have cost all members a call.

**Cost.** Each `sync` of an admin makes one more call for each 64 groups, and waits at most 1 s for those. Its `watch` does every five minutes.

**Test.** `sync_and_watch_tell_of_another_devices_request_even_after_a_demotion`

**What is left.** A device does not note a demotion that it read under 0.6.0.
