# The thieves' story counted the owner's devices too early

The simulator found it: `thieves`, seed 921136. The story was wrong, and the product was not changed.

## How it showed
The thief removed one of the owner's devices, which S7 allows once, and a restore lost that. Only a contact had the fact. The owner removed the thief, and the story counted all the owner's devices as kept.
In the last check the contact wrote, and first gave the removal back with its receipt, as S8 promises. The story then failed, because that device was out.

## Why the product is right
The store can't tell this removal from an owner's lost removal of a thief, which must come back whoever is out by then. The thief cost one device in all, which is the bound.

## The fix
The story notes which devices it saw the thief put out. If one of them is a member at the end, it first makes all its earlier checks, then has the contact write, and makes them again.
Only such a device may have gone by then, and the owner may still lose no more than one in all. Every other story runs as it did.

That seed now plays another story, so `a_thiefs_one_removal_counts_once_although_a_contact_brings_it_back_late` scripts this one.
