# Reaching a node

## Dialling

Devices, nodes and operators each had a dialler that tried a name's addresses in turn. With IPv6 listed first and silently dropped, a device's
send failed and a restarted node never rejoined, though IPv4 worked. None of them used a proxy. They now share the `dial` crate.

`hyper-util`'s connector races the two families, but tries one family's addresses in turn, and ends the race once TCP connects. An address that
accepts and is not the node, such as a stale record that points at someone else's server, would win every time. So the race is ours, and
includes the TLS handshake. The next address starts after 250 ms of silence. If one has accepted, it starts after 1.75 s, because in a reconnect
storm a second handshake to the same busy node only adds to its queue. The proxy protocols and the reading of `HTTPS_PROXY` are the library's.

Most tools fail when their proxy does. But 0.2.0 always went direct, and many proxies allow only port 443, so obeying the variable strictly would cut off
devices that work today. The direct way is tried when the proxy refuses or takes 1.75 s. The price is that a proxy can't be relied on to hide a device's address.

## Listening

A node with a host name listened on IPv4 alone. Writing `[::]` for new nodes would do nothing for existing ones, and fails where IPv6 is switched off.
Listening only on what the name resolves to fails behind NAT, and on Debian, where a machine's own name is a loopback address. So a node that listens on
`0.0.0.0` also opens IPv6 once its name has such an address. It never opens a family that its operator has not published, and which the firewall may not cover.

`listen` was derived from the node's address once, so a node that was moved to another port went on listening at the old one. A difference between the two can also be deliberate, as behind a
port forward. The settings now record the address that `listen` came from. While `listen` is unedited and the address has changed, the node listens at both.
A founder from 0.2.0 finds that address among its seeds. A node that joined later under 0.2.0 has no record, and its operator edits `listen` too.

## A removed node

Its peers dropped its links without a word. It went on accepting devices that it could not serve, and some sends waited on it. A peer now answers its handshake with
"removed", and it stops. It exits with 0, so that the units that 0.2.0 wrote don't restart it every two seconds. It records nothing, so a peer that lies can stop a node but not retire it.

## Standard clients

Python's `ssl` has no TLS exporter, so it could not sign in. A plain challenge would let a node with a leaked key pass another node's challenge on to a device, and sign in as
that device. So the fallback binding also covers the node's certificate, as RFC 5929's `tls-server-end-point` does.

Strict clients need an Authority Key Identifier in the node's own certificate, and only the authority's key can add one. That key is never on a node, so certificates from
0.2.0 can't be mended without the operator. Repeating `cluster token` and `node join` renews one, and a node says at each start if it needs that.
