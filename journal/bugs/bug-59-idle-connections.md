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

The node's plain port does the same: of the connections that still owe their request it keeps 48, and closes the oldest
for a new one. The first fix used the TLS port's rule, which closes a connection that has been silent for a second in a
crowd. Each 64 of those still cost a health check a second, and one that sent part of a request kept its place.

## The tests

`connections_without_the_token_make_room_for_newer_ones_and_the_pages_own_stay`,
`silent_sockets_do_not_keep_a_health_check_waiting` and `half_sent_requests_do_not_keep_a_health_check_waiting`, all on
real processes.

## What it cost

Each connection to the page takes two files. On a node's plain port, a client is cut off if 48 others connect and stay
silent before it has sent its request.

## Attempts to break it

Behind 600 half-sent requests, a health check got no answer in 15 s with the first fix, and gets one within a
millisecond now. The page's first case passes. Health checks on the TLS port were not tried. They share that port's
limits for each address.
