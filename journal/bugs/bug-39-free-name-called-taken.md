# Bug 39: a free name was called taken, for good

## How it showed

With two of five nodes down, the same name was tried on two devices, and neither sign-up ended. Afterwards both were
told at every repeat that the name was taken, while a third home got it.

## Cause

A sign-up that finds its name claimed by an account that does not exist yet *abandons* that account, so that it can
never be made. The two had abandoned each other. The store denied an abandoned account with `NameTaken`, and each
device went on sending the same first fact.

## Fix

That denial is now its own, `Abandoned`. On it the device gives up the first fact and its shares, which no account has,
waits a random moment, and starts again with new ones in the same command.

An abandoned sign-up still abandons a live one on its way to the denial. A check beforehand would cost every sign-up a
read and still leave a race. It is harmless now, since the live one starts again too.

## Tests

`a_name_that_two_sign_ups_left_unfinished_goes_to_the_first_that_is_repeated` shows the bug.
`of_sign_ups_that_race_for_a_name_exactly_one_gets_it` checks that the new attempts end.

## Cost

The protocol has one more denial.

## Attempts to break it

The case was run again, and 54 sign-ups were killed at different steps and repeated. Each got its name. The handling of the denials was
otherwise only read, and no fault was found.
