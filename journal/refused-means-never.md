# When a send may be called refused

## The problem
"Refused" promises that the message never appears. A copy that is still in a socket buffer, in a
gateway's retry loop or in a deposed leader's log can break that promise long after the answer.

## Options
- **Fence before every refusal.** Always right, but a fence needs a majority, and the usual reason to
  refuse is that there is none. Every refusal would become "unconfirmed".
- **Let the gateway retry through a failover.** It hides the failover with one round trip less, but the
  gateway then holds copies that the device doesn't know of, and its "no" must speak for all of them.
- **One answer for each copy.** Chosen.

## The rule
A connection acts on a call id once, and drops repeats. The gateway sends a command again only after a
definite refusal by the node that it went to. So each call ends as *saved*, *never* (stale, denied,
unavailable) or *unknown*, and that word covers every copy. The device retries unknown outcomes itself,
under the same message id, which the shard remembers. It says "refused" when all its copies ended as
*never*, and otherwise "unconfirmed", until a fence settles it.

The gateway does hold a call for up to 800 ms while a shard has no leader, because nothing has been
proposed yet. Once a shard has been leaderless for that long, further calls are refused at once.
