# The example bots skipped messages

## How it showed

An independent model tester found it, on real processes. A bot's account was suspended for 3 s. In two runs, 80 and 116 of 151 messages were never answered,
and the bot's position had moved past them. The same tester saw, by reading, that the Rust example never answered a reply.

## The cause

A suspension, the storage limit and a bar were refused with the code `denied`, like a send to a group that one has left. So `--keep-trying`, the page and
`is_worth_repeating` took them for final, although each is meant to be lifted.

A reply is the app's own kind of content, for which the client library's `text` gives nothing.

## The fix

A suspension and the storage limit are now `Error::Restricted`. `Error::may_end` is true of that, of a bar, and of all that waiting cures. Such a send has the code
`unavailable`, as one past a rate already had, and whatever repeats a send goes by that. `is_passing` was left alone, since it also decides whether a
send under a key is in doubt, and whether a command goes on waiting for a sync.

The Rust example reads texts and replies through `lanternpost_app::text_of`. It also tries again after an error that may end, where it used to exit.

## The tests

`a_send_that_is_refused_until_the_operator_acts_is_worth_repeating`, in the simulator, failed without the fix. `a_refusal_that_someone_can_lift_is_worth_repeating`
covers the app's side, and `texts_and_replies_have_a_text_and_marks_have_none` the replies. The test of a barred device's send now expects `unavailable`.
The tester's script got all 151 answers.

## What it cost

`--keep-trying` and the page try once a second for as long as a suspension, a limit or a bar lasts.
