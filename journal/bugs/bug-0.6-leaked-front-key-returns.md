# A restored or new node trusted the fronts' leaked key

- **Found by:** a model that followed the manual as a new user.
- **How it showed:** After `--new-key`, every restored node trusted the first key and shut the real fronts out. Another operator's `cluster front` handed the leaked key out.
- **Cause:** The new key was one file in one folder, and a node with no such file fell back on the first.
- **Fix:** The key and the link are [recorded settings](../decisions/recorded-settings.md). A node that lacks the present key takes no front.
- **Cost:** `--new-key` cuts the fronts off until they have the new key. It needs version 7, and most nodes.
- **Test:** `a_node_that_was_away_or_is_new_gets_the_fronts_key_by_itself`, `the_fronts_key_outlasts_its_makers_revocation_a_rotation_and_a_restore`, `every_folder_invites_to_the_front_that_was_named_last`. It was written after the fix. The finder's script was seen to fail before it, by the finder, and holds after it.
