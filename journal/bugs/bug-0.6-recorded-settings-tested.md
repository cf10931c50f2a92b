# What a tester found in the recorded settings

**Found by** a model that tested the fixes to operators' keys. All came with [the recorded settings](../decisions/recorded-settings.md), and none was released.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a theft, a restore and a rotation, invitations led to the thief's web app. | A rotation signed again whatever counted, and a thief's successor counts under the authority that he stole. | Settings are inherited only from the folder's own line of authorities. | `a_new_authority_takes_no_setting_over_from_a_rival` |
| A key of the fronts that was replaced during an interrupted rotation came back, if a new folder finished that or the cluster was restored. | Such a folder trusts only the new authority, and a restore could not tell whether the old one had still counted. | A rotation's last line says that it has finished. Until then, all that the old authority's operators have signed is inherited. One function answers for rotations and restores. | `the_old_authoritys_settings_are_inherited_until_the_new_one_has_replaced_it` |
| With a node off or revoked, a bucket's new key reached the others but was not recorded. | The command still had every node take the key. | It passes over silent nodes, which fetch a recorded key themselves. | `a_node_that_is_off_holds_up_no_key_to_a_bucket` |
| After an upgrade, a named operator's new key recorded a link without the web app. | The link of 0.6.0 was never recorded. | The first folder that has one records it. | `a_link_that_only_one_folder_has_is_recorded_for_all` |
| `status` exited 0 while the fronts' key was on every node and in no record. | It looked only for nodes that differ. | It exits 4. | `the_status_tells_of_a_fronts_key_that_all_nodes_have_and_nothing_records` |
| A key whose command had failed on one node later replaced a confirmed one. | Each try took a higher number that no one else had seen. | A number is at least the time, so this now takes a wrong clock. | None but the finder's script |
| A revoked operator's web app stayed in everyone's invitations. | A setting outlasts its signer, and `front` keeps an app that is left out. | A revocation ends a link that she named. Falling back to an earlier link could lead to an address that was given up, so `invite --link` refuses until it is named anew. | `a_link_ends_with_the_revocation_of_whoever_named_it` |
| After a restore of a backup from before the upgrade, a new link or key was called done, and the old records won. | The cluster had version 6, and so recorded nothing. | A restore that brings settings activates version 7. | None but the finder's script |

The tests were written with the fixes, and the finder's scripts showed the failures. A rotation costs one more line.

**Still open.** If a bucket's key was replaced under 0.6.0 and the old one still works at the store, a folder that has the old one can bring it back with `cluster ledger URL`. No line shows that key to be an old one, and the guard can't tell it from one that was just typed.
For the same reason, a restored cluster keeps to the recorded key while that works, even if `restore` was given a new one.
The program of 0.6.0 drops earlier keys from the authority's file as it begins a rotation, before any node can refuse it. Keys that were sealed to those are then lost to a restore.
