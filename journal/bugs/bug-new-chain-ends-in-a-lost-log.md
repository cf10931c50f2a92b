# A device can never send again in a conversation, after several restores

## How it showed

In one of 5,000 stories of the simulator's mode `aftermath` (seed 4865), a device's sends to one conversation were refused for good. The cluster
had been restored eight times, from backups of different eras.

## The cause

The device and the store both had its chain ending at `n` = 1, but with different hashes. The device took the store's end only if that had a higher `n`, and doubted its own only if
the store's had a lower one. So it signed on an entry that the store did not have, again and again.

A trace of that seed shows how the end came about. It was a *cut*, which the device wrote for a removed one. Every other entry that a device saves becomes a checkpoint at once. A cut does not, since it may lie
beyond what the account can read, where the store would deny the checkpoint. So the device asks for the log's head afterwards. The seventh restore fell before that answer and lost the cut. All the device's checkpoints
still stood, so it did not rewind. The eighth brought back an older backup, in which the device had written another entry with the same `n`.

## The fix

If the store turns an entry down, and names another end with the same `n`, the device takes that end and checks the log for a fork. It trusts the store no further than before, since it already took any higher end.

## The test

`a_device_that_knows_another_end_of_its_chain_than_the_store_has_still_sends` gives the device such an end by editing an answer. It fails without the fix, and so does that seed. It cost nothing.

## A second form, which hid messages

The device also noted its cut at once, and kept that through the restore. If the removal was lost too, the removed device could save more messages before it came back. The new cut included those, and every other
device showed them. This one dropped them for good, as being past its old cut.

A device now takes its own cut as it takes any other: when it has read it back, or through a proof if its account has left. So all that it goes by is covered by a checkpoint, except the end of its own chain, for
which the store's word is final. `a_cut_that_was_lost_before_its_author_read_it_back_hides_nothing_from_that_device` fails without that. The cost is that the remover shows a removed device's waiting messages
up to two round trips later.

## Attempts to break it

The remover was kept from reading the log until its cut was saved, and was then let go on, disconnected or restarted, as a member and after its account had left. In all 60 runs it showed the removed device's
message once (`a_remover_that_is_interrupted_before_it_reads_its_cut_back_still_shows_what_was_sent` keeps six). A home that 0.2.0 wrote also removed a device, and showed that one's message.
