# A name sent text to a stranger's group

**How it showed.** A blocked account made a group called "work". Once the user had been removed from the real one,
`send work TEXT` went to the blocked account, and exited 0.

**Cause.** The library looked a title up among all the groups that the device held. It knows nothing of blocks and requests, which belong to the app.

**Fix.** The app resolves names, among the groups that the user has accepted. The library writes by title only to a group that the account
made, wrote in or accepted. [What a group's name means](../decisions/what-a-name-means.md) has the options, and the one exception.

**Tests.** `a_name_never_sends_text_to_a_stranger_or_a_blocked_account_in_place_of_a_group` on real processes, and
`a_title_writes_only_to_a_group_that_has_been_accepted` in the simulator.

**Cost.** A script that writes by name in a group to which it was just added may have to accept it first, or use its id.
