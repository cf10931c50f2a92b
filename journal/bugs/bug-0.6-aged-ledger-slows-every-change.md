# An aged ledger slowed every change, until changes failed

**Found by** a model that tested large sizes.

**How it showed.** With a year's records of one shard in a follower's folder, `signup` exited 4 after 10 s, and `recover` took 7 s or failed. `status` called the ledger whole.

**Cause.** Before a write, a leader lists its latest records, at most once a second. A file system reads the whole folder for that, and so does MinIO. An opening made the same listing.
A shard that was far behind, as after `trust-disk`, also had five seconds to list all that it lacked. And each operator's order made every node walk its whole audit log.

**Fix.** A listing of records says where its asker expects them to end, and [the store confirms that by name](../decisions/an-aged-ledger.md). Any other listing of records goes by pages. The audit log is looked through only in the parts that have changed.

**Cost.** Eight small reads in place of one listing.

**Tests.** `an_aged_ledger_folder_is_not_read_for_a_change`, the same on MinIO and Garage, `a_writer_and_a_shard_that_opens_say_where_they_expect_the_ledger_to_end` and `a_long_ledger_is_read_in_pages_and_a_gap_in_any_of_them_is_damage`. They use the new field, so we could not see them fail before it. The audit log's change has no test of its own.
