# A new disk in the only founder founded a second cluster

## How it showed
A cluster was founded with one node and grown to three. With an empty data folder, the first node founded a cluster of
its own, gave taken names to strangers, and made backups that held 60 bytes.

## The cause
Founding needs only the founders, and this node was all of them. The file `joined` had already closed the plain case. It
is lost with the node's folder, though, and then any token for that node founded again.

## The fix
- A token that is made again lists the *other* nodes as its seeds. Only the lowest seed founds, so it never can. It
  needs no new field, and its seeds are no longer founders that left long ago.
- Once the operator's folder has seen the cluster, it rewrites the first founder's token file in the same way.
- A copy of the first token can still exist elsewhere. So a founder waits 500 ms before founding, in which its real
  peers dial it. If they come later, their greeting names their cluster. A node whose map has only its founders, and
  that is called by a node of its era and another cluster, stops and writes `barred`.
- Reports name the cluster. The operator's commands treat a node of another one as not answering, and say why.

The first rule for stopping was "any caller of another cluster that is not in my map". A node that had joined the false
cluster could then have stopped the real one.

## The tests
`a_token_that_is_made_again_founds_nothing` runs no node. `a_founder_on_a_new_machine_never_keeps_a_cluster_of_its_own`
is on real processes.

## What it cost
Founding takes 500 ms longer. If the first founder's token is lost before the founders meet, `init` must be run again.

The wait showed a small fault: a node without a map tells devices to shun it, and went on doing so until its next sweep.
It now takes that back as soon as it has a map.

## A kept copy of the first token
On a new machine that no other node could reach, it still founded a cluster that served. That machine knows all that it
would know on the first day, except for the date. So a token now says when it was made, and `node join` refuses to set
up a new folder from a founding token that is over a day old, unless given `--found`. That covers a machine that is
rebuilt months later from stored secrets, all founders rebuilt at once, and the kept token of a restore.
`a_first_token_that_was_kept_founds_only_on_the_operators_word` fails without it.

| Option | Why not |
|---|---|
| Found only on an order from the operator's folder | Every set-up would need a further step, and a copy of the folder from just after `init` would give the order again. |
| Set an old token up to join only, without a word | A founder that is merely late would wait for ever, and a restore places its shards by the same list of founders. |
| Have devices remember their cluster's number | Strangers could still take names there, and a device that saw the false cluster first would refuse the real one. |

The time follows the token's other fields, so tokens from 0.2.0 still read, and count as old. The cost is that a first
founder which is set up over a day after `init` or `restore`, or whose clock is a day off, needs `--found`.

## Attempts to break it
The kept token above was the one way that we found. The message of a node that stops for a second founding told the
operator to empty its data folder, which may be the one with the users' data. It now says to move a folder aside.

We then set the clock of `init`, `restore` or `node join` wrong, by 0.9 and 1.1 days either way, by 400 days and by 57 years.
Only the first founder was refused, only past a day, and `--found` let it in. A restore that was two days old went through
with `--found`, and its first node was then replaced with a token that was made again. The refusal was misleading in two
ways, and has been reworded. It called a token old when the clock was behind. And it told an operator in the middle of a
restore to use `cluster token` "if the cluster has run", which the lost cluster had. That command refuses then, so nothing
was harmed.

`cluster token` for the first founder, before the founders had met, wrote over the only token that could found, and then advised using that
token. It is now kept as `first-token` in the operator's folder, and deleted once that folder has seen the cluster.
`a_token_that_is_made_again_leaves_the_first_in_the_folder_until_the_founders_have_met` shows it.

## Only the operator founds

In its first day, or with `--found`, a copy of the first token still founded a second cluster. We had rejected an order from the operator's folder as a further step, which was wrong: the set-up already ends with `cluster wait`.
[That command now gives the order](../decisions/eras.md). The token's age, `--found`, the 500 ms, the rewritten token file and `first-token` are gone, with their tests.
`a_first_token_that_is_used_twice_founds_once` was expected to fail until then. A copy of the folder from before the founding can still found again, since it holds just what it did on the first day.
