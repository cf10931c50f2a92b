# A bucket never got a file that it had once taken for lost

- **Found by:** a model that tested buckets.
- **How it showed:** The only node with the pieces was down during the first copy. It came back, and a restore still lacked the file.
- **Cause:** The note of the loss was final.
- **Fix:** The leader asks for such a piece each minute, and the scrub tells each later leader of it.
- **Cost:** One read a minute for each lost piece.
- **Test:** `a_piece_that_was_taken_for_lost_is_copied_once_its_node_is_back`. The tests came after the fix, and fail with it switched off. The finder's script failed before, and holds now.
