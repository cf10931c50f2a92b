# Bug 13: a device that rejoins after a restore can't read what was saved meanwhile

## How it showed

A laptop was linked after the backup. After the restore, a tablet that had never heard of it rotated, and wrote a note
to its own account. The laptop got back in, and could not read the note. After `shares replace` on the laptop, a device
recovered from the new shares could not read it either, and the old shares were retired.

## The cause

The tablet's epoch was sealed to the holders of its time, and the laptop was not one. Three things then failed.

1. A lost link comes back with any number of heads. The link was the sending epoch, so the account counted as settled,
   while the tablet's epoch stayed a head, and stayed published. No one rotated.
2. If the laptop did merge the two, it could not link to the tablet's epoch. The tablet could open the merge, so it saw
   nothing to mend.
3. A replacement of the shares linked only to what its device had opened, although the old recovery key had a seal for
   every epoch.

I first built only the second fix, as the report had suggested. Its test still failed, and the trace showed that no merge
had been written at all. That is how the first cause was found.

## The fix

- A holder rotates if some head was not sealed to every holder.
- A holder rotates if it can open an epoch that the sending epoch's links don't reach.
- Before it replaces the recovery key, a device opens every closed epoch with the old one. A new call, `SecretsFor`, gives
  it that key's seals. Members were already given every seal of the latest 64 facts, so this gives nothing new away.
  Signing in as the recovery key would have needed no new call, but it takes the device offline meanwhile.

## The tests

In the simulator's `lost_facts.rs`, both failing before the fix:
`a_device_that_rejoins_reads_what_was_saved_meanwhile_once_a_holder_of_its_key_connects` and
`new_shares_open_all_that_the_old_ones_did_whatever_their_device_could_open`.

## What it cost

One more rotation when a change that was proposed before a link is completed after it. One new call.

## What is left

The laptop shows placeholders until a device that was a holder then connects, or the shares are used. No one else has
that epoch's secret. `limit_a_device_that_rejoins_reads_what_was_saved_meanwhile_with_no_holder_of_its_key` shows it.

## Attempts to break it

The simulator's mode `aftermath` links devices, replaces shares and restores in any order, and then has every member and a recovered device read all that the store has kept.
None of its stories stranded a message in this way. One found [facts that stay without their secrets](bug-new-facts-stay-without-secrets.md), which is fixed.
