# A repeated `group create` gave a group with other members

- **Found by:** a model that tested clients, with `repeated_create_gives_a_changed_group`.
- **How it showed:** After a killed `create`, the same command gave the old group, in which an outsider read.
- **Cause:** The kept key was dropped only after a leaving or a renaming, and before the answer was printed.
- **Fix:** A repeat syncs first, and makes a new group if the members have changed. The key is dropped once the answer has been shown.
- **Cost:** A repeat waits for a sync.
- **Test:** `a_creation_is_resumed_only_while_its_group_is_unchanged`. It was seen to fail with the fix taken out.
