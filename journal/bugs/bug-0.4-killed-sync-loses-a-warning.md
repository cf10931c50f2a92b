# A killed sync lost the warning of a restore

**Found by** a model that checked a record of requests against every promise.

**How it showed.** Four of twelve devices, each killed at another point, never said that the cluster had lost data.

**Cause.** The new era was stored, but the warning was only an event in memory. The app also kept only the latest warning, so one could displace another.

**Fix.** A warning that nothing would raise again goes into the vault with its cause, and is reported at every start until it is delivered. For a library that is when its handler returns. The app says so itself, once the line is out. A page's ordinary commands don't count, since the page drops their warnings.

**Cost.** Each such warning takes two writes to the vault, and a kill can repeat one. A command that warns waits up to a second for its reader, and as long for the device. An unbounded wait was tried first, and hung a caller that reads a command's lines only after its end.

**A second form.** A warning that a group's change was undone first waited in memory for its people's names. The change is now stored for that second, which `a_kill_while_a_warning_waits_for_a_name_does_not_lose_it` shows.

**Tests.** `an_interrupted_sync_still_warns_of_a_restore_and_announces_what_followed_it` and `a_warning_is_repeated_at_each_start_until_it_has_been_delivered`.
