# Nodes that all changed their addresses never met

## How it showed
A model review found it by reading, and real processes confirmed it. With new addresses in every `node.toml`, no node reached another.

## Cause
A node that has joined dials the addresses in its stored map, and the map changes only once a majority has met.

## The fix
While the map has another address for the node itself than its settings do, it also dials the addresses under `seeds`, in turn
with the map's. Doing that always was rejected: `seeds` is never updated, so a node would keep dialling addresses that others left long ago.

## Test
`nodes_that_have_all_moved_look_for_each_other_where_their_settings_say`. The simulator has no addresses, so it checks which ones
the host offers. The dialling was checked on real processes, before and after, and has no test in the project.

## Cost
None.

## Attempts to break it
A model review killed and moved all nodes of real clusters, three times each, as the manual says. The nodes took each other's addresses; two of five
had joined later; they started one by one and were killed again; one lost its disk too; or they moved again within a second. Each cluster became whole with all its messages.
Taking each other's addresses took up to 11 s, and a plain move under 1 s.
