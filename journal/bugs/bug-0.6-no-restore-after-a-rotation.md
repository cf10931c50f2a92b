# The newest key could not always restore

- **Found by:** a model that tested operators' procedures.
- **How it showed:** After an interrupted rotation, or with only folders from before one, `restore` and `operator add` each refused once the nodes were lost.
- **Cause:** `operator add` worked with no node only in a folder that knew itself revoked.
- **Fix:** It works whenever no node answers or any refuses the folder, unless the key is older than the folder. `restore` names it. The maker's folder lists the new key at its next command.
- **Cost:** An operator who is added with no node in reach is listed later.
- **Test:** `the_newest_key_and_any_folder_restore_a_cluster_that_was_lost_in_a_replacement`. It was written after the fix. The finder's script was seen to fail before it, by the finder, and holds after it.
