# Bug 59: idle connections locked commands out of a home, and stalled a node's health check

## How it showed

Any user of the machine could open about a thousand silent connections to the page's port. `ui` ran out of files, and
every other command on the home failed, even after they were closed. On a node, 200 silent connections to the plain HTTP
port held `/health/alive` up for 30 seconds.

## The causes

The page's server had no limit on connections. One failed `accept` also stopped the home's owner from listening. That
part had gone by the first version of 0.3.0, whose owner comes round every half second. On a node, only the TLS port closed
silent connections when others were waiting.

## The fix

The page's server keeps at most 64 connections that have not shown the token, and shuts the oldest down for a new one. One
that has shown it is never shut down. Refusing new ones instead would have let a stranger keep the page's own user out, and
a time limit alone would not have bounded the files.

The node's plain port now uses the TLS port's rule: in a crowd, a connection that has been silent for a second is closed.

## The tests

`connections_without_the_token_make_room_for_newer_ones_and_the_pages_own_stay` and
`silent_sockets_do_not_keep_a_health_check_waiting`, both on real processes.

## What it cost, and what is left

Each connection to the page takes two files. On a node, each 64 silent connections ahead of a health check still delay
it by a second, and one that sends part of a request keeps its place until the handshake's time limit. That port is on
loopback unless the operator opens it.
