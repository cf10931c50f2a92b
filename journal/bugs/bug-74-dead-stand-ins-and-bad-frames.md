# Bug 74: a dead stand-in held back pushes, and one bad message took its frame with it

**The stand-in.** A node that can't reach a shard's leader takes the shard's changes from another replica. It always chose
the first, and kept it for as long as it was up, even if that replica had lost the leader too, or had no data. The node's
devices got no pushes meanwhile. It now moves to the next replica when one ends the stream, or has brought nothing for a
second. Replicas keep three seconds of changes, so the move loses none. Having the stand-in say that it has no leader
would be quicker, but would miss one that is stuck for any other reason. Test:
`a_stand_in_that_has_lost_its_leader_too_gives_way_to_another` in `crates/sim/tests/cluster/cut_link.rs`.

A first version took the next replica at every change of source, which moved streams in ordinary hand-overs for nothing.

**The frame.** Gateways' messages were written back to back, so one that did not parse lost the whole frame. Each now has
its length before it, and only that one is left out. Since 0.4.0, a message of an unknown kind is skipped (`an_unknown_item_takes_no_other_with_it`), and a frame with a malformed field is dropped and logged.

**A node that is cut off** already tells its devices to shun it. `crates/sim/tests/cluster/zones.rs` shows that.

**A link that died under a large upload** was kept for up to 64 s. A device could not see its upload move, so it waited longer
the longer the frame was. A node now sends a pong twice a second while a frame is partly there, and the device waits as it does for a
small call. Tests: `a_link_that_dies_under_a_large_upload_is_soon_given_up` and `a_node_shows_that_a_slow_upload_is_arriving`.
A node sees an upload in TLS records of 16 KiB, so the slowest link that still works carries about 2 KiB a second.

**Cost.** Four bytes for each message between gateways, in a version of their protocol that no release has used. While a
leader is out of reach and its shard is idle, two small messages a second.

**Attempts to break it.** The stand-in and the frame were only read, beside the whole of the simulator's tests.

**Dozens of addresses that accept a connection and stay silent** kept a device away for up to 301 s. Allowing 24 handshakes at once, 300 ms
apart, brought that to 33 s, and raised a device's dials to a crowded cluster from 14 a minute to 132. That is the worse fault, so it was undone.
[Skimming](../decisions/connections-that-give-way.md) fixed it. Test: `one_live_address_among_dozens_that_stay_silent_is_found_within_30_s`.

**Still open.**
- After overload, six nodes took 31 to 152 s to clear their backlog. That was seen at 0.2.0, with starved nodes, and the two longest
  with limits far below the defaults. It was not run again, has no test, and no fix was tried. [Overload](../decisions/overload.md) says what limits recovery.

**A slow upload.** A second model review sent 60 KB through a relay on real processes, once at each of 16, 5 and 2.5 KB/s. It was saved after 4, 14 and 31 s, and before the pongs after 6, 18 and 39 s.
At the two lower rates the device still dialled again, though less often than before. The device's half is shown by `a_pong_is_reported_as_progress`, which fails without it.
