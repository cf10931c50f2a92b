# `accept` picked between namesakes, and `watch` told of none

**Found by** a model that tested the clients.

**How it showed.** `accept party` took a contact's group and left the stranger's request. A namesake that only `watch` or the page had seen was not told to the other devices, which sent to the older group in an outage.

**Cause.** `accept` ranked namesakes where other commands refuse. Only `sync`, `chats` and a renaming told of them.

**Fix.** `accept` refuses a title that two open groups share. It, `watch` and the page tell of namesakes too.

**Test.** `accept_takes_no_name_that_two_open_groups_share`. The telling has only its script, `watched_namesake_is_not_told`.

**Cost.** A running `watch` lists the chats after each change of members or titles.
