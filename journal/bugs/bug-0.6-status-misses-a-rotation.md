# `status` missed a rotation that was interrupted early

- **Found by:** a model that tested operators' procedures.
- **How it showed:** The key's file was new and the old key still counted, and `status` said nothing.
- **Cause:** Only nodes that had a new key knew of the rotation.
- **Fix:** The listing of the next key is the recorded intent, and every node reports it.
- **Cost:** One more round to the nodes in a rotation.
- **Test:** `any_folder_sees_and_finishes_a_replacement_and_whoever_began_it_stays_out`. It was written after the fix. The finder's script was seen to fail before it, by the finder, and holds after it.
