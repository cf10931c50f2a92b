# The front, the link, and the page on a phone

A browser has no TCP, and its WebSocket shows neither the certificate nor the TLS exporter that a sign-in is bound to. It also needs
an ordinary certificate, which a cluster's nodes don't have. [The manual](../../docs/phones.md) says what was built. This says why.

## The tunnel

| Option | Verdict |
|---|---|
| Plain WSS to each node | It needs a second kind of sign-in and a public certificate on every node, and any public authority could then pose as a node. |
| A gateway that speaks the protocol for devices | It would see who reads what, and would have to be trusted for sign-ins. |
| The device's own TLS inside a WebSocket | Chosen. Pinning, retired nodes and sign-in work unchanged. It costs the outer handshake and the upgrade, and a second encryption. |

**A route is only an address.** The first plan added a list of fronts to the cluster file. That changes a public type and a stored record, and gives
every dial two kinds of target. Instead a node's address may be a tunnel's URL, and a device that has one rewrites each list of nodes that it hears into such URLs.
The session's choice of nodes, its standby and its failover needed no change. The price is that a device has one way in at a time.

**An unknown number leads to any current node.** With a 404 there, a link would have to name nodes, and a phone that slept while they were all
replaced would be stranded behind a front that works. Devices already put up with finding another node at an address than they expected.

**Lists are added up.** A list's version is a digest, so two lists have no order, and a node that is cut off gives an old one. Taking the latest answer
would make nodes come and go. So a front keeps the union, less the retired nodes, and starts afresh in a later era. It asks one node a second, in turn.

## Whose limits

Nodes share their handshakes among addresses, so all of a front's callers would have been one.

| Option | Verdict |
|---|---|
| Nodes exempt the addresses in a setting, or take the PROXY protocol from them | Every node must be told of every front, and a forgotten one fails only under load. |
| Fronts get certificates, and a third layer of TLS | One more handshake for each tunnel, on the node's costliest path. |
| A preamble with the caller's address and a MAC | Chosen. The key is derived from the secret that nodes already share, so old node folders need nothing new. |

The node reads the preamble in the front's place in the line, and the connection then lines up again under the caller's address. So any limit that a node
keeps by address holds through a front, and is written once. Someone who can read the traffic between a front and a node can replay a preamble, and spend that caller's share.
They could as well cut the connection. The preamble also marks a connection as public, and the node then refuses all but the devices' protocol.

At the front itself, no fixed number suits both a flood and a carrier's crowd behind one address. An address gets a place while it holds fewer than are free,
which needs no setting. A balancer that passes TLS through can't name callers, and its callers all count as one. The PROXY protocol would mend that, and was not built.

## Figures

These are from a development build (`opt-level = 1`, libraries at 3) on a shared machine of 32 cores under a load of 25 to 50, over loopback with HTTPS. They are rough.

| | Direct | Through a front |
|---|---|---|
| One `send`, from the program's start to its end, median of 21, in three runs | 24 to 26 ms | 32 to 34 ms |
| `send --lines` of 3,000 messages, six runs | 309 to 437 ms | 293 to 361 ms |
| The front's CPU for each of those messages | | 6 to 8 µs |
| The front's memory for each of 2,000 idle tunnels | | 19 to 20 KiB |
| The front's CPU to open a tunnel, with P-384 on offer | | 2.3 ms |
| The same without it | | 1.4 ms |

The test client led with P-384, so the last figure includes a second ClientHello. Browsers lead with X25519, and were not measured. No front has run at the daily peak.

## The link

With the authority's whole certificate and an invitation, a link would have about 730 characters, and a QR code of 93 squares a side, which is too wide for a terminal.
A hash of the certificate is shortest, but the device must then fetch the certificate, by a path that it has no other use for. All that TLS needs of an authority
is its name, which never varies, and its key. So the link has the key, and about 320 characters with an invitation. Every device now builds its trust
from the key, whether that came in a link or a certificate, and two files are of one cluster if their keys are equal.

`cluster invite` still prints bare codes unless it is given `--link`, because scripts read them.

A new device's QR code holds only its link code, and scanning it only fills the field. As a URL, any camera app would open it at the approval,
and a stranger's poster would then be one tap from reading an account.

QR codes are drawn by `qrcode` and read by `rqrr`, in a module of their own (105 kB with gzip) for which the first start does not wait. The browsers' own `BarcodeDetector` was passed over, since not all have it.

## The page

- **The service worker installs a version whole, by its files' hashes.** Otherwise a host in the middle of an update would leave old scripts with a new module.
  It is no defence against the host, which can replace the worker too.
- **A new version waits for the user,** or for the last tab to close, because taking it reloads every tab.
- **An erased device leaves no trace,** so the page can't tell an eviction from a first visit. The first screen therefore always says how to return.
- **Safari can be stayed in.** The page asks for installation first, but nobody has tried it on an iPhone, and a wrong guess about the browser must not lock people out.
- **The link back to the list goes back in the history.** It used to add an entry, so the back gesture led into the chat that had just been left.
- **Notifications go through the service worker** where there is one, since Android has no others.

The tests use Chromium's emulation of touch, a film of a code as its camera, and axe for what hinders screen readers. They can't show a real keyboard's
movement, Safari's viewport, a share sheet, or what a screen reader says.
