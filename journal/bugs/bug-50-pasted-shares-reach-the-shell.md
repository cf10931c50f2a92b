# Bug 50: pasted shares ended up in the shell's history

## How it showed

Someone pasted all their shares, or the whole kit, at the prompt of `recover`. The command stopped reading at the
quorum. The shell ran the rest as commands, and wrote them to its history file. With 2 of 5, what was left took the account.

## Cause

Nothing emptied the terminal's input. The same prompt serves `shares replace`, `shares use` and `shares entrust`.

## Fix

However the prompt ends, with shares or with an error, the terminal's input is discarded until nothing has come for
300 ms. One `tcflush` is not enough, since a paste longer than the terminal's buffer arrives in parts. The terminal
hands over single bytes meanwhile, since a line with no end is not seen otherwise.

## Test

`pasted_shares_are_not_left_for_the_shell` runs `recover` under a shell on a pseudo-terminal.

## Cost

A prompt for shares takes 300 ms longer, and drops what is typed ahead in that time.

## A paste that stalls

A longer stall, as on a bad remote connection, left the tail to the shell. The prompt now asks the terminal for bracketed paste, and discards up to the closing mark, however long that takes.
Ctrl-C still works. The test is `a_paste_that_stalls_is_discarded_to_its_end`. Without marks, a paste that has stalled and one that has ended give the same bytes, so the 300 ms stay for such terminals.

## Attempts to break it

Twelve pastes were tried on a pseudo-terminal. Nothing was left after a whole kit, Windows line ends, 450 shares at once, bytes that are not UTF-8, a mistake under
`--json`, the marks of a bracketed paste, a Ctrl-D in the middle, one word on each line, a missing cluster file, `shares entrust`, or 2,000 bytes a second.

At a steady 500 bytes a second, as from a slow line or a password manager that types, six of nine shares were left. The terminal reported only whole
lines, and each took over 300 ms. It now reports every byte while the rest is discarded, and that paste leaves nothing. The test is
`a_paste_that_comes_a_letter_at_a_time_is_discarded_to_its_end`.
