# A front could not restart once the first nodes had gone

- **Found by:** a model that followed the manual as a new user.
- **How it showed:** It followed each replacement, and after a restart dialled the dead addresses for good.
- **Cause:** It kept them only in memory.
- **Fix:** It writes them to `cluster.heard`. It keeps no list of retired nodes there, since that would lock it out of a cluster that was restored under an earlier authority.
- **Cost:** A front wants to write beside its cluster file, and warns if it can't.
- **Test:** `a_front_restarts_after_every_node_in_its_file_has_gone`. It was written after the fix. The finder's script was seen to fail before it, by the finder, and holds after it.
