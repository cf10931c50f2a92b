# A retired device counted against its owner

A model that tested accounts found it, on real processes.

## How it showed
The owner removed and erased an old phone. Within three days a thief barred her other two devices, and their two votes did not put it out.

## The cause
The old phone was still a voter, so a majority took three of four.

## The fix
A voter that is out is counted only once it has voted. One signer is never a majority of several voters.

[The search of disputes](../decisions/searching-disputes.md) finds it under the rules of version 4, as `OwnerLoses`, and not under those of version 5.

**Cost.** None was found.
