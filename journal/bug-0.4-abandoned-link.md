# An abandoned link tied the vote

A model that checked our fixes showed it on real processes.

## How it showed
The owner had approved a link, left it waiting, and erased that home. A thief signed it, and her two votes were then two of four.

## The cause
A member that had never been used counted towards the majority.

## The fix
One member that has never begun a sender session counts only once it votes. Leaving out all such members let two votes of six decide among devices that had only read, which a test refused. So two abandoned links still leave the owner with only her shares.

`an_erased_device_whose_link_a_thief_completes_does_not_tie_the_vote` failed before.

**Cost.** Half the voters can win if one of the others has never sent anything and does not vote.
