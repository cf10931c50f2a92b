# `trust-disk` left three things undone

An independent model tester found the first on real processes, and suspected the others by reading. Tests then showed them.

## A restart just after it undid it
`trust-disk` ended once every shard had a leader. The voters that it had struck out were then still only in memory, so after a `kill -9` within 50 ms all shards and the map waited again.
The word that makes shards leap was only in memory too.

Each node now reports whether it has struck out a voter whose removal it has yet to apply, or has yet to see a shard or the map leap. The command waits until none does, and then for each node's next write to its log.
`a_restart_undoes_nothing_once_a_node_has_acted_on_an_operators_word` shows it. The form with a node's name never waited, and still does not.

## A node that had been given up brought back an old map
Nodes take the map with the highest version from anyone. A survivor that had missed changes used their versions again. When a node returned that had been given up, its map then replaced a later one,
or the two stood side by side under one version. So a change that was confirmed after `trust-disk` could vanish.

A node that is given the word now has the map's version leap by 2^24. `a_node_that_was_given_up_does_not_bring_back_a_map_that_undoes_later_changes` shows it.
Putting the Raft term into the version would not do, since the lost nodes may have reached a later term.

## A used invitation could make a second account
An invitation is claimed at one shard, and its account lives at another. If the first lost the end of its log, the check that follows claimed the account's name and recovery key again, but not its invitation.
It now does. Sign-ups already wait until every shard has been checked. `an_invitation_whose_claim_was_lost_makes_no_second_account` shows it.

At first an account recorded only a signed invitation, so one of version 0.2.0 could still make a second account. A model review found that. Invitations of that version now make no account at all.
A revocation in the lost stretch is lost like any other command.

## What it cost
`trust-disk` takes a moment longer. There is a new request between nodes, and a field in a node's report and in an account's profile. A change to the map that only the lost nodes had no longer comes back with them.

## Attempts to break it
An independent model tester found a gap, on real processes. If the trusted disks date from before an earlier `trust-disk`, the map that was lost has leapt too. A node that returns with it then undoes later changes, such as a `drain`.
The word now comes with the time that the nodes agree on. The leap starts from 1,024 versions for each millisecond of Unix time, if that is above the map's own version, so a later word outranks an earlier one that it never heard of.
`no_old_map_returns_although_the_trusted_disk_missed_an_earlier_word` was expected to fail until then. No format changed. The cost is versions of 16 digits, and up to one change to the map for each node that is given the word.

An independent model tester broke that with right clocks. A leap of 2^24 stood for 16 s, and leaps add up, so three words in a row outranked any word of the next minute. The leap is now 2^16, which stands for 64 ms.
`no_old_map_returns_although_the_word_that_was_missed_had_been_repeated` shows it. The cost is that where the clock is no help, nodes that were given up may have made only 65,535 changes of their own.

## The era
The old map still returned if the clocks had gone back between two words, and an invitation that was used under 0.2.0 was still freed. We had called the first impossible, and overlooked the operator's folder, which has seen both words.
[Each word now begins an era](../decisions/eras.md), which dates the map and ends all invitations. The map's own leap is gone.
