# One account could stop another, or fill the disks

## How it showed
In 0.2.0 one stranger made 30,000 groups with a victim in 10 s, after which the victim could not send, sync, block or remove a
stolen device. One device saved 125 to 174 MB a second without end. One address could take every handshake, and a huge cluster file or
token was read whole.

## Cause
The limits counted calls, on one node. Nothing counted bytes or conversations, and the store did not know who was a stranger.

## The fix
Each account has a rate and a total of bytes, and a rate of new conversations, across the cluster. A stranger may open 100 unanswered
groups with an account. No limit refuses a removal or a recovery. [The design](../decisions/limits-for-accounts.md) has the options. Each address has
a share of the handshakes, and a file is refused by its length. [Bug 55](bug-55-calls-that-no-limit-counts.md) has the calls that these limits missed.

## Tests
`crates/server/tests/cluster/limits.rs` and `crates/sim/tests/cluster/requests.rs`. Also
`one_address_that_stalls_its_handshakes_holds_up_only_itself` and `an_endless_token_is_refused_by_its_length`.

## Attempts to break it
The first measurements were run again, once each, changed only to go on after a refusal and to write less. They used three local nodes
and the dev profile, on a machine with a load average of 50 to 80.

| | Result |
|---|---|
| A stranger tries 10,000 groups | 100 are made. The victim's sends, syncs, link, removal and rotation each take 0.03 to 0.09 s. |
| It is blocked, and sends 60 MB | The victim's home grows by under 1 MB. |
| A removal after a blocked stranger has tried 30,000 groups | It is confirmed in 0.04 s. |
| One device sends 64 KiB messages past its burst | 3 to 4 MB/s over three replicas, where the burst went at 302. |
| 24 oversized or malformed inputs, to commands and to a node's port | None took over 2 s or 200 MiB, and none crashed. |

## Cost
A sender past its limit is slowed or refused, and [the manual](../../docs/limits.md) has the figures. What metering costs a send was not measured.

## Finished connections
One address could hold every seat of a node. Any fixed share would refuse an office behind one address, or the lab on loopback, while seats were empty. So there is none.
A full node that has no standby to close takes the latest seat of the busiest address, if that has at least two more than the newcomer's. With a margin of one, two addresses would evict each other for ever.

Closing guests first was the other option, but an account costs an attacker nothing where sign-up is open. A connection through a front counts under its caller's address.
The cost is a lock at each connect and close, and by estimate 100 bytes for each connection. When a node is full, an office can lose connections to other nodes.

`an_address_that_holds_every_seat_gives_way_to_others` uses real sockets, and `addresses_that_all_want_more_end_with_equal_shares_and_then_evict_no_one` shows that it comes to rest.

## What is left
Eight addresses together could still take every place for a handshake. [It now takes a thousand](../decisions/connections-that-give-way.md).
Someone with as many addresses as a node has seats looks like that many users.
