# A follower whose folder was replaced by a copy spoiled it, and said that it kept up

A model that tried to break the backup found it, on real processes.

## How it showed
We paused a follower, copied its folder, put the copy in the folder's place, as when moving it to another disk, and let the
follower go on. `cluster status` said that the backup kept up, so removals would have been confirmed. `cluster verify` found
part of a log missing, and a restore from that folder would have been refused.

## The cause
The follower appended to the log file that it had open, which was the old one, and wrote the manifest by its path, into the
copy. Before each save it checked only that some file had the log's name.

## The fix
Before each save, and before it closes a log file, it checks that the paths still lead to the folder and the file that it has
open. If not, it exits with the cause, and goes on from the copy when it is started again.

## The test
`a_writer_saves_nothing_once_a_copy_has_taken_the_place_of_its_log_or_folder`.

## What it cost
Three more `stat` calls in each round.

## In the middle of a save
A folder that was replaced between the check and the end of a save still got that one manifest, and lost the files that the save freed. More checks could only narrow that.
The manifest is now written, and files are freed, through the handle of the open folder, so a save can't reach another. The check is repeated afterwards, so that such a save does not count.
`a_copy_that_takes_the_folders_place_in_the_middle_of_a_save_stays_whole` left a copy that `verify` refused before.

That costs a few more `stat` calls. The folders above the backup's are now synced when it is opened, and no longer at each save.
Replacing or writing over *single files* in the middle of a save is damage like any other. The follower exits if it is the newest log file, and `verify` finds it.

## What else we tried
On real processes, two followers were killed about 50 times at random, under load, with short logs and slow copies, while nodes
were added and removed and a third follower ran throughout. None of over 700 runs of `verify` on the two growing folders failed
once they had a cut, and restores from a killed follower's folder and from the third had all 110 saved messages.

A follower whose disk filled up, at twelve different points, exited with the cause, and the folder was then finished and restored
whole. `node join --backup` was killed at 24 points. A repeat either finished, or asked for the data folder to be emptied.

## Attempts to break it
Copying an older copy *over* the folder's files, as `cp` does, keeps their inodes. The follower went on, appended to a log that had become
shorter, and saved a manifest that no longer fitted it. It now also checks the length of its newest log file, which costs one more `stat`.
`a_writer_saves_nothing_once_an_older_copy_has_been_written_over_its_log` failed without that. On real processes it exited, the folder
verified, and after a new start a restore had every message. An earlier file that is written over is damage, which only `verify` finds.
