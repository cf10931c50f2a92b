# An abandoned link tied the vote

A model that checked our fixes showed it on real processes.

## How it showed
The owner had approved a link, left it waiting, and erased that home. A thief signed it, and her two votes were then two of four.

## The cause
A member that had never been used counted towards the majority.

## The fix
In a vote against a device, the members that it let in, and that have never begun a sender session, count only once they vote. So completing a link gains a thief nothing, however many wait. One more unused member is left out too, since the owner may have abandoned a link without the stolen device.

| Option | Verdict |
|---|---|
| Leave out every unused member. | Two votes of six decided among devices that had only read, which a test refused. |
| Leave out one. | It was our first fix, and two abandoned links still blocked the vote. |
| Demand a fresh signature of the new device. | Not built. It would end `link --no-wait`, and devices of 0.4.0 give none. |
| Leave out only those that the vote's target let in. | It was our second fix. A model that checked it showed on real processes that a link which the owner had approved alone tied the vote again. |
| **Leave out those, and one more.** | Chosen. It needs no new call or row. |

`two_abandoned_links_do_not_tie_the_vote` failed before, and [the search](../decisions/searching-disputes.md) now has a link that was abandoned. It missed the second fix's fault, because it counted a link that the thief had not approved among the thief's devices, and so promised the owner nothing. Without that exception, `a_thief_gains_nothing_by_an_abandoned_link_that_it_did_not_approve` found the fault in four moves.

That search then found one more way. The thief completed a link, removed a device, and signed a waiting `--revoke 2`, which the owner's last member could not meet. So while a voter is out, a change that makes removals take more signatures
waits if it was proposed before that removal, or if its last signer let in a member that is unused and has not signed it.

## Links that never connected
Two abandoned links that the stolen device had not approved still tied the vote. A sender session can't tell those from devices that only read, so the store now notes each new member until it first signs in.
Any number of such members count only once they vote. The node does the noting, so it works for devices of 0.4.0, but only for links after `cluster upgrade`. `two_abandoned_links_of_her_own_do_not_tie_the_vote` failed before.
Its homes are now erased before they join. A home that joined and was erased later is a lost device like any other, of which one is left out.

An erased home can still be added, and no rule can refuse it. It sends just what a home sends that is switched off after `link --no-wait`, which the manual promises to add. It no longer has any weight in a vote.

**Cost.** Two barred devices can outvote one that let in all the others but one, if those have never sent anything and do not vote. Each link takes one more command.
