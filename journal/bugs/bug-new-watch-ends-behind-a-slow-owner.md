# A `watch` that was catching up ended behind a slow owner

The independent check of the promises found it, on real processes.

**How it showed.** In a [check from outside](promise-checks.md#the-last-runs) on a starved machine, a `watch` on a home that was being rebuilt printed for a while, and then exited 1.
It said that the device was open in another process.

**The cause.** A call that the home's owner leaves unanswered for too long fails with that error. After `ready`, `watch` waited and tried again. Before `ready`, it ended.

**The fix.** It now tries again before `ready` too. Each try waits for the owner anew, so it does not spin. It costs nothing.

**The test.** `a_watch_that_is_catching_up_outlasts_a_slow_owner` leaves a sync unanswered, and then a read of the inbox. It fails without the fix.

## Attempts to break it

A second model paused the owner while another process's `watch` caught up on 2,500 messages. Without the fix it exited after 512 lines. With it, in 17 trials, every line came once and in order, also
when the owner was killed or the `watch` got SIGTERM. The run from outside was not played again.

An owner that is stopped just as `watch` starts still makes it fail, as it does [any command](bug-75-stalled-reader-ignores-sigterm.md).
