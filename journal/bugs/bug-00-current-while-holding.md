# "Current" is said while a saved message is held back

## How it showed

In 0.2.0, `sync` exited 0 and `status` said `current` without a saved message. It happened while the removal of the sender's device
was unfinished, and also with no fault, when a proof needed facts that the reader had yet to fetch.

## The cause

A sender whose messages were held counted as done after two answers that did not help. `status` never looked at conversations.

## The fix

The count now only ends the wait. The answer is then "held", with an event that gives the reason. ["Current" means shown](../decisions/current-means-shown.md)
has the options, and a verdict on every other timeout and count in the client.

## The tests

`a_message_that_waits_for_a_removal_keeps_the_device_from_being_current` and `a_proof_that_needs_facts_is_asked_for_again_before_the_sync_ends`.
The simulator checks every claim to be current against the device's disk, and `a_device_that_says_current_while_it_holds_a_message_is_noticed`
puts the old rule back to show that this check fails.

## What it cost

A contact who removes a device and never connects again can keep a reader from being current for good. The old meaning of `current` in `status` is now `account_current`.
