# A front counted a moved node twice

- **Found by:** a model that followed the manual as a new user.
- **How it showed:** `lanternpost_front_nodes_heard` was 4 with three nodes, which would hide a silent one.
- **Cause:** The link to its old address stayed, and beats were counted by address.
- **Fix:** They are counted by node.
- **Cost:** None.
- **Test:** `a_node_that_answers_at_two_addresses_is_heard_once`. It was written with the fix.
