# A stalled paste left shares for the shell

A model that checked the known bugs showed it on real processes.

## How it showed
On a terminal that marks no pastes, a paste of five shares stalled for 1.5 s after the second. The other three went into the shell's history.

## The cause
A pause of 300 ms counted as the end of the paste. No length of pause is safe.

## The fix
Unless the terminal has marked a paste, the command discards input until the person types `done`. That holds with `--json` too, which at first we left out. Refusing a terminal there would have sent all of an early paste to the shell.

`pasted_shares_are_not_left_for_the_shell` now pastes more after the command has enough.

**Cost.** Someone who types the shares types one more word, and so must a program that gives them through a terminal.
