# Sign-ups that crossed were refused for a false reason

## How it showed

An independent model tester found it, on real processes. Three sign-ups ran at once. The first shared its invitation with the second, and its
name with the third. In 3 of 30 rounds, one was told that an invitation had been used, although no account had it. A free name was once called
taken. It is a form that was left of bug 39.

## Cause

A sign-up first looks who has its invitation and its name, and pushes aside a holder that has no account. A claim that landed between that look
and its own claim gave a final denial, although that holder might never get an account.

## Fix

The node answers such a claim with `Failure::Unknown`, which every device retries after a pause with the same first fact. The retry looks
again, and so finds an account, or pushes the unfinished sign-up aside. A sign-up that crosses no other never gets there.

Answering `Abandoned` was the other choice. The device would then drop its first fact and shares, which is safe only if that account can never be made.

## Tests

`sign_ups_that_cross_are_refused_only_for_what_an_account_has` fails without the fix. The tester's case then showed it in 0 of 60 rounds.

## Cost

The loser of a race asks once more, and may make the winner start again.
