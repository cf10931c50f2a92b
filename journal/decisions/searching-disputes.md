# The rules of a dispute, and a search of them

## The problem
A model that tested accounts found five ways in which one stolen device of three got round the rules. Each part of the store decided for itself who counted. Random thieves had found none of the five, since most need a recent change of the owner's.

## The choice
One rule now governs: nothing that one device does, even with others' earlier signatures, takes another's vote away or shortens its time to answer. The rules read no storage and no clock, so a test can play them directly. They apply from protocol version 5.

A model review proposed that no grant should ever end a dispute. We kept one case: a link that is proposed after a removal replaces the device that is out. Otherwise, replacing a phone would keep the old one as a voter for three days.
The review also proposed that a device which is out should count only against its remover. Counting it once it has voted needs no record of who removed it.

## The search
`store/src/account/ruling/search` walks all states breadth first. The rules are the real ones, and the journal is a model: its members, policy and waiting proposals. The thief's moves and the passing of time have no bound. The owner's own changes, outages and restores have a budget.
Its restores lose nothing, the check-in after one is a move, and the thief proposes no link or policy of its own. The quick tests cover two to five devices, and an ignored one has larger budgets. That one walked 7.3 million states in ten minutes on a busy machine, and found nothing.

## What went wrong on the way
- The first search never ended, because it did not charge the owner's changes to their budget.
- Leaving silent voters out let a thief who had put one device out be a majority of one. The search found that in nine moves.
- With the smaller majority, a barred device could complete a removal and so open an epoch. A test in the simulator found that. Such a fact is now only a vote.
- Two votes of four stayed short after a fourth device had been removed. The search found that, and votes are now counted again.
- Two finds were the model's. A signature that waits under `revoke` 2 is no vote, so the owner must repeat it if the policy changes. And a device that she has replaced by a link no longer counts as hers.

## What is left
A model that checked these rules found two more ways, which lie outside the search's promise.

- **A third device that is linked within three days of a restore has no vote.** To the store, this looks just like a thief whose removal was lost, and who links a second voter of its own. Giving the vote would end the promise that such a thief can remove no one for three days. We built no fix, and a `known_issue_` test shows it.
- **A thief completes links that the owner abandoned.** That [is fixed](../bugs/bug-0.4-abandoned-link.md), and the search now has one such link.
