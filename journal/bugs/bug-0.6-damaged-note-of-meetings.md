# A damaged note let a founder's old disk serve alone

**Found by** a model that followed a review's lead. A cluster grew from one node to three. After a power cut, that node returned alone with its old data folder, no file `writes`, and a flipped bit in `joined`. It served.

**Cause.** A note that could not be read counted as one that says the node has met no one.

**Fix.** Such a note is unknown, and counts as a meeting that the disk has missed. The next write to the log writes it anew.

**Cost.** A true cluster of one node whose note is damaged waits for `cluster trust-disk` after a reboot. Its log names the file.

**Tests.** `no_flipped_bit_makes_a_note_say_that_its_node_has_met_no_one` and `a_lone_disk_waits_after_a_reboot_if_no_one_can_tell_whether_its_node_has_had_peers`. They use the new type, so they were not run on the old code.
