# `profile set` failed while an unrelated shard was down

**Found by** a model that checked clients' records.

**How it showed.** The shard of a group in which Ada had not written was down. `profile set` exited 4 and saved nothing, although sends and `block` worked.

**Cause.** It demanded a whole sync.

**Fix.** If the sync fails, current settings are enough, since they say who is blocked. The profile then stays owed, so that the next whole sync tells any chat that the device had missed.

**Test.** `a_profile_is_set_although_an_unrelated_shard_fails_the_sync`.

**Cost.** In a whole outage, it fails a tenth of its timeout later. If a chat that is to get the profile is down, the profile is saved and the command still exits 4, after twice its timeout.
