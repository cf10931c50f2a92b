# After 300 epochs, nothing passed a slow line

A model that tested accounts showed it on real processes.

## How it showed
At 240 kbit/s, four runs of `sync` gained no epoch, and four of `device remove` barred no one.

## The cause
A page of facts or secrets had 512 KiB, which took longer than a command's time.

## The fix
Such a page now ends at 64 KiB. A size in the request would have spared fast lines, but would not have helped devices of 0.4.0.

`repeated_commands_get_through_300_epochs_at_240_kbit_a_second` shows it.

**Cost.** A long journal takes eight times as many round trips.
