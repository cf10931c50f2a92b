# A suspended `watch` swallowed all wake-ups

**Found by** a model that tested clients, with `suspended_watch_swallows_wakeups`.

**Cause.** The home's owner counted it as showing messages for as long as its socket was open.

**Fix.** On Ctrl-Z it first tells the owner that it shows nothing, and waits half a second at most for that.

**Test.** `a_suspended_watch_beside_another_command_swallows_no_wakeup`. It was written with the fix, and the script showed the failure.
