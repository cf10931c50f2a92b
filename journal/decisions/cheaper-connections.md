# Cheaper connections

## The problem
A returning device waited for six round trips before it showed a short backlog: TCP, TLS, the WebSocket's upgrade, the sign-in, `Moved` and a page.
Its two connections took 27% of a connect's CPU, and two million idle devices would send about 180,000 pings a second through the core threads.

## What changed
**No upgrade by HTTP.** A device names its protocol in TLS, and frames follow at once. Sending the first frame behind the upgrade would save the same
round trip, but RFC 6455 forbids it. A full node used to refuse with a 503 after the handshake; it now hangs up on such a device before it.

**The standby does not sign in.** A device signs in afresh when it promotes its standby, so the first sign-in bought nothing, for a signature check
and a read barrier. It also needed a kind of session that was signed in but heard of no removal, with rules of its own. Those are gone.

**The standby waits for a crowd.** It is dialled after 0.5 to 1 s, plus four to eight times as long as the sign-in took. A calm device is guarded
sooner than before, when the wait was 1 to 2 s, and a crowd's second handshakes come after its first. Waiting 30 s was considered and not built: in
a workload whose sessions last about that long, most devices would be unguarded, and would have to ping several times a second.

**Socket threads answer idle pings,** but only if the core has run in the last 200 ms, so that a pong does not hide a stuck core. Pings less than
500 ms apart still go to the core, which limits their rate. The core is also no longer woken only to hear that a connection opened or closed.

## Measured
Three nodes, 300 accounts, 40 connects and two sends a second, for 10 s; one run of each, side by side. The machine was far oversubscribed, so only
the counts mean much. They are voluntary context switches for each connect, with its standby and the idle cost.

| Threads | `cc4bc6c` | `4cc764f` |
|---|---|---|
| Handshakes | 7.2 | 7.2 |
| Sockets | 11.6 | 8.9 |
| Core | 27.5 | 21.0 |

The wrong guess was that dropping the upgrade would spare the handshake threads a wake-up. It did not, probably because the request always came right
behind the end of the TLS handshake. So a handshake costs about what it did.

## Not yet tried
Passing a socket to its thread before the device's last handshake message, and sending that message in one packet with the sign-in. Each should spare one wake-up.
We expected the same of accepting a socket only once it has data, which [spared none](../measurements/what-a-return-costs.md#cheaper-connections). How fast a crowd returns was not measured.
