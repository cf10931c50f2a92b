# Bug 19: new folders and a node's first log file were never synced

## How it showed

Under `strace`, `cluster init`, `node join` and `cluster backup` exited 0 without syncing the folder that held their new
folder's name. A node said `saved` before the name of its first log file was synced. POSIX lets a power cut take such
names away. Common file systems hide this, so the power cut was modelled by deleting them.

## The cause

Each writer synced its files and their own folder, and none the folders that `create_dir_all` had just made above it.
The first version of 0.3.0 already synced `log/` with the log's manifest, and the folder just above a backup. The node's
folder, the operator's, and any deeper new path were still left out.

## The fix

`sync_path` syncs a folder and all those above it on the same file system. Opening a data folder calls it, and so does
every durable write of a small file: keys, tokens, settings, the roster and a backup's manifest.

Syncing only the folders that a command has made would be cheaper. But a command that is killed and repeated finds them
made, and would never sync them.

## Test

`a_new_data_folder_is_durable_with_all_that_leads_to_it`, in `crates/replica/tests/failing_calls`, records which folders
are synced. The commands' use of `sync_path` was checked under `strace`, and has no test in the project.

## Cost

One `fsync` of a clean folder for each level of the path, at each start and each such write.

## Attempts to break it

A model review ran `cluster init`, `token`, `restore`, a first and a second `backup`, and `node join` with and without `--backup`, under `strace`.
New folders were two or three levels deep. Every name that they made was synced. `cluster init` also worked for an ordinary user, below a folder that it could write but not read.
