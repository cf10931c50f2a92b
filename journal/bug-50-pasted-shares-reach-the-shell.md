# Bug 50: pasted shares ended up in the shell's history

## How it showed

Someone pasted all their shares, or the whole kit, at the prompt of `recover`. The command stopped reading at the
quorum. The shell ran the rest as commands, and wrote them to its history file. With 2 of 5, what was left took the account.

## Cause

Nothing emptied the terminal's input. The same prompt serves `shares replace`, `shares use` and `shares entrust`.

## Fix

However the prompt ends, with shares or with an error, the terminal's input is discarded until no line has come for
300 ms. One `tcflush` is not enough, since a paste longer than the terminal's buffer arrives in parts. Reading is not
enough either, since a last line with no end can't be read.

## Test

`pasted_shares_are_not_left_for_the_shell` runs `recover` under a shell on a pseudo-terminal.

## Cost

A prompt for shares takes 300 ms longer, and drops what is typed ahead in that time. A paste that stalls for longer
than that, as on a bad remote connection, can still leave its tail to the shell.

## Attempts to break it

The cases were run again, and passed. No other paste was tried.
