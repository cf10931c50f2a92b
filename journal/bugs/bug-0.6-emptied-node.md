# A node with an empty disk linked to a revoked one

- **Found by:** a model that tested operators' procedures.
- **How it showed:** It took the map from the revoked node, although its own folder had the revocation.
- **Cause:** The verdict on a caller went by the map alone.
- **Fix:** It asks the folder's revocations too.
- **Cost:** None.
- **Test:** `a_node_with_an_empty_disk_refuses_a_revoked_one`. It was written after the fix. The finder's script was seen to fail before it, by the finder, and holds after it.
