# `reply`, `edit` and `delete` took twice their timeout

**Found by** a model that checked a record against every promise.

**How it showed.** In an outage each took 11.1 s with `--timeout 6`.

**Cause.** Each gave a whole timeout to its sync, and another to its send.

**Fix.** They share one deadline. The sync gets half, since a shard that the send does not need can fail it. A backlog that is being read still prolongs the command.

**Test.** `a_reply_gives_its_sync_no_more_than_half_of_its_time`.

**Cost.** A stalled sync is given up sooner.
