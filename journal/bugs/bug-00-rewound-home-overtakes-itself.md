# A rewound home overtakes its own messages

## How it showed

In 0.2.0, a home was put back from a copy while one shard was frozen. A reader showed that device's next message before an earlier one.

## The cause

The copy had forgotten its later messages. It asked every shard for them, waited 500 ms, and then sent anyway, with no hint at them.

## The fix

The account's shard keeps each device's latest run. A home that lacks it is a copy: it warns, and sends nothing until it has found its messages.
A home that has it, and stopped cleanly, needs no other shard. [A home that is a copy](../decisions/copies-of-a-home.md#runs) has the options.

## The tests

`a_rewound_home_sends_nothing_for_as_long_as_a_shard_hides_what_it_has_forgotten`, `two_copies_of_a_home_that_run_at_once_are_both_told_and_keep_one_order` and
`a_home_that_stopped_in_good_order_sends_while_another_shard_is_out_of_reach`. `a_copy_of_a_home_that_does_not_wait_is_noticed` turns the rule off, to show that the random stories then fail.

## What it cost

A process's first message takes one more commit. After a crash, a device's sends are refused until it has heard from every shard.
