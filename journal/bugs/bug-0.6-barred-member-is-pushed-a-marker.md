# A barred member was pushed a marker, and took it for a restore

- **Found by:** the simulator (seed 5000423 of `outages`), and then a model that followed leads on real processes.
- **How it showed:** With no restore, a device warned of one, and numbered the group's messages from 2^40.
- **Cause:** Of three places that work out who is pushed an entry, one left barred members in. The marker lay outside what that member may read, so the store denied its checkpoint.
- **Fix:** One function gives every audience.
- **Cost:** None.
- **Test:** `a_barred_member_is_pushed_no_marker_and_so_suspects_no_restore`. It was written after the fix, and was not seen to fail. The finder's script fails on 0.6.0.
