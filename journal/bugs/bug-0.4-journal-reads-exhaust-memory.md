# One account's reads exhausted nodes' memory

**Found by** a model that tested gateways with a client of its own.

**How it showed.** Twelve connections each asked a thousand times for the rest of a contact's long journal. Nodes with a
budget of 1 GiB passed 2.5 GiB within 14 s, closed their links, and refused other people's sends.

**Cause.** Only calls on a list had a lane, and this one was not on it. So thousands of answers of 512 KiB were open at
once, counted as calls and not as bytes. `Pending` had the same fault. Pages of history were bounded by the size of recent
pages, which is zero after a start. A lane's line could also hold a thousand calls of 4 MiB for each connection.

**Fix.** The match that gives a call its lane is exhaustive, so a new kind of call must say what bounds it. A running call
reserves its largest answer. Past 16 MiB for one account and kind, each key runs one such call at a time. That floor, and
a separate sum for each kind, keep a thief from holding up its own removal, and reads of a dead shard from holding up
other kinds. Lines are bounded in bytes in the same way. The queue that journals had to themselves became a lane. Only
small journals are answered from the gateway's cache, since such an answer waits in no lane.

**Test.** `an_accounts_open_answers_are_bounded_and_hold_up_none_of_its_other_devices` had 1,600 pages open without the
fix. `the_calls_in_line_are_bounded_in_bytes` and `calls_that_end_with_their_connection_give_their_room_back` stand
beside it, in `crates/node/src/gateway/calls/tests.rs`.

**Cost.** An account has about 26 full pages of one kind open at a node, and the rest wait their turn. A journal of over
64 KiB is fetched again for each wave of askers. The bound is for each account, so many accounts together are still bounded
only by the node's count of open calls.
