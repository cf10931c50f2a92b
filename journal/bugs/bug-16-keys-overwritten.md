# `node join` and `cluster init` overwrote keys that can't be replaced

## How it showed
`node join --dir` on the operator's folder replaced the operator's key. `cluster init` replaced a node's key, or the
authority's if only `roster.json` was missing. Each exited 0.

## The cause
Both kinds of folder use the same file names, and each command looked only for its own marker file.

## The fix
Both commands lock the folder and refuse, before they write anything, if it holds any key or certificate. The exception
is a join that was cut short, whose files are exactly those of its token. Separate names for the two kinds would have
changed folders that 0.2.0 made, and would not have protected one authority from another.

## The test
`no_command_overwrites_the_keys_in_a_folder`, which runs no node.

## What it cost
An `init` that was cut short must be repeated in an empty folder. No command was added to mend a folder that 0.2.0
overwrote: that takes the folder's backup.

## Attempts to break it
We aimed `node join --dir`, `node join --data --no-run`, `cluster init`, `cluster backup` and `dev` at the folders of an
operator, a running node, a backup and a home, and compared their keys afterwards. Two things were wrong.

- `cluster init` in a running node's folder waited for ever for the folder's lock. It now looks for keys first too.
- `dev` went ahead in an operator's folder, where it puts its own `cluster.json`. By reading, it also overwrote the keys
  of a node in its folder's `n1`. It now refuses both.

`init_and_dev_refuse_the_folders_of_nodes_and_operators_at_once` fails without the fix.
