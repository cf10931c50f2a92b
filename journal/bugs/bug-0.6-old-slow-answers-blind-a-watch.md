# Old slow answers kept `watch` from telling of a silent line

**Found by** a model that tested limits. No release has this bug.

**How it showed.** After three slow sends and 70 idle seconds, `watch` told of a silent line after 14 to 17 s in place of 5.

**Cause.** A device spares a node that answers slowly, and only a later call renewed that measure.

**Fix.** For sight, slow answers count for 30 s.

**Test.** `slow_answers_hide_a_silent_line_from_sight_only_for_a_while`, which was not run without the fix.

**What is left.** A round trip of over 250 ms counts as a slow answer, so on such a line the notice is late for 30 s after each call.
