# A follower's step back to 0.4.0 made its folder fail `verify`

**Found by** a model that tested the operator's tools. It is open.

**How it shows.** A cluster has a bucket, its follower goes back to 0.4.0, and a file is sent. `verify` and `restore` then say that the backup never copied a piece. That is true, but a folder that only 0.4.0 has written lacks more, and restores.

**Cause.** 0.4.0 skips the bucket, and keeps the manifest's word that files are covered. So the gap counts as a fault, and not as a bucket that was left out.

**Fix.** None was tried. Excusing every gap before version 5 would hide those that 0.4.0 leaves after a rollback, so the folder would need a note that its cluster has a bucket. No test shows it, since that takes the program of 0.4.0.
