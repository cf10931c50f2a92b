# Bug 74: a dead stand-in held back pushes, and one bad message took its frame with it

**The stand-in.** A node that can't reach a shard's leader takes the shard's changes from another replica. It always chose
the first, and kept it for as long as it was up, even if that replica had lost the leader too, or had no data. The node's
devices got no pushes meanwhile. It now moves to the next replica when one ends the stream, or has brought nothing for a
second. Replicas keep three seconds of changes, so the move loses none. Having the stand-in say that it has no leader
would be quicker, but would miss one that is stuck for any other reason. Test:
`a_stand_in_that_has_lost_its_leader_too_gives_way_to_another` in `crates/sim/tests/cut_link.rs`.

A first version took the next replica at every change of source, which moved streams in ordinary hand-overs for nothing.

**The frame.** Gateways' messages were written back to back, so one that did not parse lost the whole frame. Each now has
its length before it, and only that one is left out. Test: `a_message_that_does_not_parse_takes_no_other_with_it`.

**A node that is cut off** already tells its devices to shun it. `crates/sim/tests/zones.rs` shows that.

**Cost.** Four bytes for each message between gateways, in a version of their protocol that no release has used. While a
leader is out of reach and its shard is idle, two small messages a second.

**Still open.** No fix was tried for these.
- A device that has lost several links under one large upload waits up to 64 s before it gives up the next. Test:
  `known_issue_a_link_that_dies_under_a_large_upload_is_soon_given_up`.
- Dozens of addresses that accept a connection and stay silent can keep a device away for over 30 s.
- After overload, six nodes took 31 to 152 s to clear their backlog. That was measured at 0.2.0, and not again.
