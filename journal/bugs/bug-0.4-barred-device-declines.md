# A barred device declined the owner's link

A model that tested accounts found it, on real processes.

## How it showed
A barred thief declined the owner's waiting link, and proposed one of its own.

## The cause
Only devices that were out had their ballots limited to votes.

## The fix
One function gives each device's standing. A barred device may sign only removals, may decline nothing, and its signature does not count for a link or a policy.

[The search of disputes](../decisions/searching-disputes.md) finds it under the rules of version 4, as `BarredDeviceDeclines`, and not under those of version 5.

**Cost.** An owner who is barred can't decline a proposal until she has won the vote.
