# A node stopped answering just after its start

**Found by** a test that failed now and then: `a_node_that_was_away_or_has_lost_its_log_obeys_no_revoked_operator`, in 2 of 40 runs under load. The node ran, but made no link and answered no one. It came with the recorded settings, and was never released.

**Cause.** One statement borrowed the watched list of operators and then locked the audit's state, and the borrow lasted to the statement's end. A new line takes the two in the other order. Every thread that greets callers then waited for that lock. We found this by reading, from where the node's log ended.

**Fix.** The borrow ends first. It costs nothing.

**Test.** The same one, which shows it only now and then.
