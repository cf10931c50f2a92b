# Model review of files

A model that had written none of the code for files read it, and then used it on real processes, by the manual.

## What was wrong

| Fault | Cause | Fix | Test |
|---|---|---|---|
| `cluster remove` lost a saved file for good, and exited 0. | A shard moves ahead of its pieces, and a former home that was down was not waited for. Once removed, it could not come back. | A removal of a silent node waits until each shard has a home with all its pieces. | `a_node_that_is_down_with_the_only_copy_…` |
| A file whose copies were all damaged was sent again, was called saved, and could not be fetched. | It became the same upload, and homes were asked only whether its pieces existed. | Homes read and hash the pieces that they vouch for. | `a_loss_that_a_reader_meets_…` |
| A file that was rewritten from 2 to 3 MiB during an outage was saved as its first 2 MiB. | Its size was taken at the opening, and only the later readings were compared. | Each reading checks the size. | `a_file_that_has_another_size_…` |
| With the backup's disk at its reserve, `status` said that a restore would lose 0.4 s. It lost all 350 MiB of files. | Nodes heard only of cuts. | The follower tells them when it lacks files. | `a_backup_that_has_its_cut_but_not_its_files_…` |
| `verify` called a backup whole that had no `files/`, and a restore would have said nothing. | The manifest knew nothing of files. | It records how far each list reaches, and since when files have waited. | The same, and the next |
| A backup passed over a lost piece in silence, and never took it once its sender had given it back. It also called 86 MiB "1 MiB". | It kept no note of the piece, and counted no pieces. | It notes, counts and asks again. | `a_backup_says_which_files_it_lacks_…` |
| `status` showed nothing after a reader had been told that a file was lost. | Only a repair or a scrub counted losses. | The reader's node tells the homes. | `a_loss_that_a_reader_meets_…` |
| `status` told of lost pieces, and exited 0. | Its exit went by replicas alone. | It exits 4. | `status_fails_while_a_piece_is_lost_…` |
| A file whose object a bucket had damaged was sent again, was called saved, and could not be fetched. | The bucket was asked only whether the object existed. | A file that is already whole is read back. An object that exists and can't be read counts as missing. | `sending_a_file_again_mends_…` |
| `send --stdin --file /dev/stdin` sent an empty file. | The caption had drained the pipe. | It is refused, under any name for that pipe. | `a_pipe_is_the_file_or_the_caption_…` |

Reading back every new object too would double a bucket's traffic, and could find only what was damaged during its upload.
A loss that no one can mend would fail `status` for ever, and so hide the next fault. That is why `status` also takes `--give-up-files`.

A node that is down looks like one whose disk is gone, and the second must stay removable. So `--give-up-files` is the operator's word, as `trust-disk` is.

Deleting a copy when a read finds it damaged would have been cheaper than reading at each check. But damage that no one had met would still have counted towards a majority.
The check now costs each home one more reading of the file, usually from memory. We did not time that on a quiet machine.

## What held

- One cluster had nodes and the sender killed in mid-upload, each node wiped in turn, and each node's pieces deleted. It then grew to six under uploads, and lost its founders.
  After a restore from its following backup onto four nodes, a recovered device fetched all 24 files. After one from a single backup, it fetched the 23 that preceded it.
- In a group, a past member got only earlier files, and a later joiner only later ones. A removed device, a suspended account and an outsider got none, and a blocked sender's file stayed hidden.
  The command stops most of those itself, so the nodes' own refusals rest on the simulator's test.
- At an account's limit, texts went on. On disks of 900 MiB that files had filled to the reserve, so did a text and a recovery. `--keep-trying` outlasted an outage and a reserve.
- A proxy held each connection to 125 and then 30 KB/s. Files went both ways at over 90% of that, with no second try.
- Empty files, pipes, folders, eleven hostile names, 42 variants of a table, an image of noise and one of 15,000 by 1 pixels gave the right bytes or a clear refusal. Progress showed at a terminal.
- The cluster of the 0.3.0 fixture took files in its old chats.
- Firefox sent and saved photos, a video, a voice note and an empty file. The camera button worked in Chromium's imitation of a phone.
- The browser tests of files passed 20 times at loads of 60 to 170 on 32 cores, so [the lost thumbnail](../decisions/files-on-a-device.md#one-failure-that-we-did-not-explain) stays unexplained.
- In a later run, a following backup was killed 0.45 s after a file of 60 MiB was saved, and lacked it. `verify`, `node join` and the next backup each said so. A send [now waits](../decisions/files-on-nodes.md#backups) for the follower.

## What is left

- Garage fails the reading of an object that it has damaged. Readers are then told that the store is out of reach, and `status` counts no loss.
- A node reports its first file only after a sweep. A backup that begins before that counts as behind with its files, and not as unfinished. A new test met this in 11 of about 27 runs, and now waits for the report.
