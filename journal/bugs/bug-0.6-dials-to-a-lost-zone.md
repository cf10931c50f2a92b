# While a zone was lost, devices that came online waited for their home there

**Found by** a model that read the lab's record of a cut, and the front's code.

**Cause.** A device raced its first dial only after 200 or 300 ms. A front refused tunnels to a silent node, so that the device needed another handshake. Once that link was given up, it held each caller for its own new dial, for up to 3 s.

**Fix.** [A waiting command races its first dial after 50 ms](../decisions/a-zone-at-one-nodes-pace.md), and a front leads a tunnel to another node while it has no link to the one that was asked for.

**Cost.** On a line with a round trip of over 50 ms, a command opens one more socket, and closes it before any handshake.

**Tests.** `someone_who_waits_is_soon_past_a_home_that_is_cut_off_or_frozen`, `a_race_on_a_slow_line_ends_before_a_second_handshake` and `a_tunnel_to_a_node_whose_link_is_silent_leads_to_one_that_is_heard`. They were written with the fix.
