# One ballot for each device

## The problem
Votes, signatures and declines are no facts, so nothing gave them an order or brought them back. Each story had its own repair: a count of votes, a list of withdrawn facts, a hash of a proposal's note,
and notes in the home of votes, withdrawals, requests and approvals. Twelve tests were still expected to fail, in six bug files:
[lost bars](../bugs/bug-new-restore-drops-a-pending-removal.md), [revived votes](../bugs/bug-new-declined-vote-revived.md), [late votes](../bugs/bug-new-late-vote-undoes-a-later-one.md), [declined links](../bugs/bug-new-declined-link-joins-by-itself.md),
[late signatures](../bugs/bug-new-declined-proposal-lands.md), and [a thief who outruns its removal](../bugs/bug-51-thief-holds-off-its-removal.md).

## The design
[Rule S9](../../crates/identity/README.md#ballots) has it. A device signs one numbered ballot, the store keeps its latest, and every device keeps them all with receipts. Eleven of the twelve tests now pass, two of them in [a new form](../bugs/replaced-tests.md#ballots).

| Choice | The other way | Why |
|---|---|---|
| A ballot names the one that it replaces. | The highest number wins. | A device would have to save each number before it sent it, and a copied home would still use one twice. |
| Its number is at least the cluster's time. | It counts from 1. | A home and a cluster that both went back would vote under a lost ballot, which a thief could then bring back. |
| The device signs it. | The store writes it, with a receipt. | Any retired disk can make receipts, and could then make votes. |
| The receipt covers how each vote counts when it is fetched. | The store notes that when the vote is cast. | That needs no stored field, and a vote that has lapsed drops out of later receipts. |
| A removal that has to wait is still a vote. | Only ballots vote. | The bar would come a round trip later, and lost facts and facts with several signers must count anyway. |
| A proposal's rounds are counted by its declines. | A proposal names its proposer's ballot. | Two devices that propose the same change at once then share a round, and their signatures add up. |
| A vote in doubt keeps its bar. | A second signer takes the bar over. | A second thief could then sign, withdraw, and so free the first. |

Only the choices on the left were built. Proposals and bars of 0.3.0 stay open: a proposal with no ballot is in round 0, and a device puts its listed votes on its first ballot.

## What failed
- **The order of return mattered.** If a bar came back, then its answer, and then the bar's withdrawal, the answer stayed listed. In any other order it did not. An older test caught that by chance, and a thief's vote then made two.
  A lost withdrawal now sets the answer aside again. `ballots_come_back_to_the_same_end_in_any_order` tries all six orders.
- **Dropping an answer that has nothing to answer** was the first plan. On paper, a thief could return the owner's answer alone, so use it up, bar the owner afresh, and win by waiting. So the store keeps it unlisted.
- **A ballot sent ahead of each removal** was built, so that others would hold a vote whose device never heard back. The twelfth test passed. But every removal then cost another write and a fetch by every device,
  and `a_thief_who_drains_the_accounts_rate_is_slowed_and_its_removal_is_not` failed, for a cause that we did not trace. It was taken out. That command ends as unconfirmed, and the loss also needs a backup that lacks the vote.
- **Removing a busy thief on the heads that the device holds** needs no ballot. But it would void any device that the target had approved since, unseen. A bar harms no one. This was only reasoned.

## Wrong guesses
The review that proposed this expected to delete as much as it added. The source grew by about 1,100 lines, with those for giving a link up. Of those, 275 only replay the logs and read the notes of 0.3.0.
It also expected open proposals to lapse at the upgrade, which proved needless.

## What it costs
- A sign-in reads one more row, and `Welcome` has 34 more bytes in an account with a ballot. A device whose digest matches makes no further call.
- A removal that waits takes one more write, after its bar. A signature that is not the last takes three calls in place of one.
- A device that is out stays connected while it has an open vote, and asks for it once a minute.
- After a restore, a second vote makes a removal final only once the first voter has connected, or after the three days. The advice on the pending removal names that voter.
- A thief that is barred for flooding can vote back before the fact arrives. In an account of two devices, the shares must then finish the removal.
- Whoever has a retired disk can make a receipt, and so turn a barred device's answer into a bar. That gives a tie, and no removal.

## Checks
The simulator's `account/ballots.rs` has the attacks. In the mode `thieves`, the thief also casts ballots, and returns any that it has ever seen.
Seeds 500,000 to 501,999 of `thieves`, `aftermath` and `devices` passed. With the later fixes, so did 4,000 of `thieves` and 1,000 each of `rollbacks` and `follows`, from 600,000.
With six of the rules taken out at once, seven of the twelve tests in that file failed.
On real processes, one `sync` of another device brought back a lost bar, and a second vote waited until the first voter had synced.
