# A barred device could still write facts

**How it showed.** A model review of rule S7 found it, and the simulator confirmed it. A device whose removal was pending
signed, on old heads, the removal of a device that was already out. The store admitted it. A barred thief could so open as many epochs
as it liked, with long notes or junk seals, although a bar is said to leave it only its vote.

**Cause.** A barred device may submit a removal, because that is how it votes. A removal with no targets has no vote to wait for, so
it was due at once.

**Fix.** A barred device's removal must change the members. Any other is refused, as its other facts are. Lost facts with receipts
are judged before that, so it still gives those back.

**Test.** `a_barred_device_cannot_open_an_epoch_with_a_removal_that_puts_no_one_out`.

**Cost.** None.

**Attempts to break it.** A barred device signed the removal of a member, alone and together with a device that was already out. Neither opened an epoch
(`a_barred_device_cannot_open_an_epoch_with_a_removal_of_a_member_either`).
