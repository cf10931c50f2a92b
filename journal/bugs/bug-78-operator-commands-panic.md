# Operator commands panicked, and `dev` never started after a node was removed

## How it showed
With standard error on a full disk, `cluster backup` and `cluster wait` exited 101. A folder whose name is not UTF-8
panicked `cluster init` and `node join`, and `shards = 0` in `node.toml` divided by zero. After `cluster remove` on a
`dev` cluster, the next `dev` started the removed node, which exits, and failed on that.

## The cause
`eprintln!` panics when it can't write, and so does `json!` on such a path. A node did not check its `[cluster]` settings.
`dev` knew only of the removals that it had made itself.

## The fix
Progress goes through one function that ignores failures, paths are printed lossily, and a node checks its plan as `init`
does. `dev` asks the operator's folder which nodes have been removed.

## The tests
`settings_with_no_shards_are_refused`, and on real processes
`commands_do_their_work_with_a_full_log_and_in_folders_that_are_not_named_in_utf_8` and
`a_local_cluster_resumes_without_a_node_that_the_operator_removed`.

## What it cost
Nothing.

## Attempts to break it
We reran both cases, and gave the operator's commands the largest and smallest numbers, repeated and unknown names,
nodes that never joined, the wrong folders, and a `roster.json` with no nodes, no shards or the highest era. None
panicked. The hang of `cluster init` and the backup with too few shards that this showed are under bugs 16 and 35.
