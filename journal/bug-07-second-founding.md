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

## Still open
A kept copy of the first token, used on a new machine while no other node can reach it, founds a cluster that serves
until one does. That machine knows exactly what it would know on the first day.
