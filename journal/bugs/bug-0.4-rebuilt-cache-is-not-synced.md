# A power cut dropped a rebuilt cache, which hid later mail

**Found by** a model that checked a record of clients' requests against the promises.

**How it showed.** `cache/` was deleted and rebuilt, and the device's power was cut. The next `sync` exited 0 without a message that had come since. It takes a file system that drops unsynced names.

**Cause.** The home's folder was synced only while it had no vault. So the new `cache/` was lost, and the second rebuild took the news for history.

**Fix.** The folder is synced while either database is missing.

**Test.** `the_folder_of_a_rebuilt_cache_is_synced_until_it_has_its_database` checks when it is synced. The power cut itself was shown by the finder's script alone.

**Cost.** One `fsync` for each level of the path, at each rebuild.
