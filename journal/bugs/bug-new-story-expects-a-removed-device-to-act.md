# A story expected a removed device to replace the shares

The simulator found it: `devices`, seed 104157, at `cda6ebc`. The story was wrong, and the product was not changed.

## How it showed
The run ended with "P10: replacing the shares ended as Refused". A recovery had been submitted at 366 ms, and was reported as unconfirmed at 498 ms. All devices agreed at 578 ms,
so the story picked a member and had it replace the shares. The recovery was stored at about 726 ms, and put that device out.

## Why the product is right
An unconfirmed change may still be made, and a device that is out can't replace the shares.

## The fix
The story accepts a refusal only if that device reports, during that very command, that the shares have removed it. It then keeps the old shares, with which all its later checks sign in.
Every other story runs as it did.

That seed now plays another story, so `an_unconfirmed_recovery_that_lands_during_a_replacement_leaves_the_old_shares_in_force` scripts this one.
