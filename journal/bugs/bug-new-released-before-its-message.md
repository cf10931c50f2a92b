# `watch` said `released` before the message that had been held

## How it showed

Repeating the tests of the binary on a busy machine found it. `a_message_that_waits_for_a_removal_is_announced_and_then_shown` failed 1 of 36 times: `released` came, and the message had not.

## Cause

This is from reading. `watch` printed what was new, and then asked what was held. A message that was released between the two was in neither answer. `ready` could leave a message out in the same way.
Nothing was lost, as the message came with the next pulse.

## Fix

`watch` asks what is held first, then prints what is new, and only then tells of the list. It costs one more look at the inbox at each start.

## Test

`a_watch_looks_for_messages_after_it_has_learned_that_none_is_held` demands that order before `ready`, on a model of the device. The order after `ready` uses the same function, and has only the test on real processes.
