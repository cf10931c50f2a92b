# Finishing a rotation let a revoked operator back in

- **Found by:** a model that tested operators' procedures.
- **How it showed:** Eve began a rotation and was revoked. The founder finished it, and Eve's folder counted again.
- **Cause:** Her key was of the new authority, and her revocation was signed under the old one. A key that no node had yet listed could not be revoked at all.
- **Fix:** A rotation lists its operator's next key at most nodes before it writes any file. A folder never goes on with an authority that another folder made, but makes a further one. At the limit of six, it revokes every other key of that authority.
- **Cost:** Finishing another folder's rotation spends one of the six.
- **Test:** `any_folder_sees_and_finishes_a_replacement_and_whoever_began_it_stays_out`. It was written after the fix. The finder's script was seen to fail before it, by the finder, and holds after it.
