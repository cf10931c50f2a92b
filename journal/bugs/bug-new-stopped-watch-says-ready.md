# A `watch` that was being stopped said `ready` with messages unshown

## How it showed

Repeating `check local` on a busy machine found it. One run broke the promise that each earlier message is shown or held by `ready`: a device printed `ready`
while 19 messages that had been saved seconds before were not shown. That run's record was not kept, so the cause comes from reading, and the test below confirms that the code had it.

## Cause

SIGTERM or Ctrl-C ends the printing at the next whole part, and that counts as success. If the sync itself had already ended, `watch` went on to print `ready` before it exited.
The check stops a `watch` as soon as half a second after its start, so it could meet this on any machine. A script that takes `ready` to mean "I have seen everything" was told so wrongly.
Nothing was lost, as the next `watch` or `sync` showed the rest. `online` and `released` could follow a stop in the same way. `sync` already looked for a stop at this point.

## Fix

Both parts of `watch` look for a stop after they have printed, and end without a further claim. It costs nothing.

## Test

`a_watch_that_is_stopped_before_it_has_shown_all_does_not_say_ready` stops a `watch` on a model of the device, after its sync and before its one message. It failed without the fix.
