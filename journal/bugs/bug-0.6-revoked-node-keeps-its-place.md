# A revoked node kept its address, and its place in `dev`

- **Found by:** a model that followed the manual as a new user, and a model that tested operators' procedures.
- **How it showed:** In a cluster of three, no token could be made for the machine's address. `dev` started the revoked node, and ended with it.
- **Cause:** The folder counted a revoked node as current until its removal.
- **Fix:** A revoked node gives up its address, and `dev` takes it for removed.
- **Cost:** The machine needs a new name.
- **Test:** `a_revoked_node_gives_up_its_address`. It was written after the fix. The finder's script was seen to fail before it, by the finder, and holds after it.
