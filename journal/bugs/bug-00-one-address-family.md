# A host name worked only if its first address did

## How it showed
In 0.2.0, a node's name listed an IPv6 address first, and packets to it were dropped. A device's send failed and a restarted node never
rejoined, though IPv4 worked. A node with a host name also listened on IPv4 alone.

## Cause
Each of three diallers tried the addresses in turn, and the first could use up all the time.

## The fix
One dialler [races the addresses](../decisions/reaching-a-node.md#dialling), with the TLS handshake included. A node also listens on IPv6 once its
name has such an address.

## Tests
`the_address_that_answers_wins_wherever_it_is_listed` and `families_take_turns` in `crates/dial`, and
`a_node_whose_name_has_an_ipv6_address_listens_on_both_families` on real processes.

## Cost
Each silent address delays a connection by 250 ms.
