# A repeated restore founded a healthy, empty cluster

## How it showed
After `node join --backup`, emptying the data folder and repeating the command exited 0 and loaded nothing. A token made
again with `cluster token` refused `--backup`. Either way the nodes founded an empty cluster, which gave taken names away.

## The cause
`node join` dropped every option once `node.toml` existed, and nothing told a founder that it must have a backup.

## The fix
- Only `cluster init` gives out the number 1. So a founder whose cluster begins at a higher number is a restore's, and
  founds only from a loaded backup. The first plan was to record the restore in `node.toml`. The numbers need no new
  field, and also hold for folders that 0.2.0 set up.
- A repeated `node join` loads the backup unless the data folder has it, or the node has already been in its cluster.
  It refuses a `--data` or `--memory-mib` that differs from the settings.
- While a restore waits for its nodes, `cluster token` refuses, and says to run `restore` again. It also refuses a repeat
  with another zone.

## The tests
`a_repeated_restore_fills_an_emptied_data_folder` and `a_repeat_with_other_options_is_refused` run no node.
`a_restore_is_founded_only_from_its_backup` is on real processes.

## What it cost
A script that repeats `node join` with changed options now fails, where it used to be ignored.

## Attempts to break it
We read the fix, reran the case, and restored four upgraded clusters from backups of both versions, up to three times
in a row. None came up empty. A kept token of a restore could still found a second cluster from the same backup, which
[bug 7](bug-07-second-founding.md) now limits to the token's first day.
