# Bug 36: `block` said "blocked" from an old view, and `export` exited 0 with part of the history

**How it showed.** A laptop had blocked someone, and the phone had unblocked them. With the cluster out of reach, `block`
on the laptop exited 0 and sent nothing. `export` exited 0 on a device that could not sync.

**Cause.** A failed sync was only a warning, and no setting was sent if the old view already agreed.

**Fix.** Every change of a standing first has the cluster confirm the account's own chat, with no send of this device
unsettled there ([bug 27](bug-27-old-block-list.md) has the command). That holds with `--no-sync` too. Without that
confirmation `block` sends its setting in any case, and the others exit 4. `export` prints what it has, and exits with
the code of the failed sync.

**Option.** Always sending would be simpler. But `unblock` and `contact remove` compute the new standing from the old one,
so from an old view they could end a block or a verification unasked.

**Test.** `nothing_is_called_done_from_a_view_that_may_be_old` in `crates/cli/tests/binary/reading.rs`.

**Cost.** One round trip for each such change. A script that exports while offline must pass `--no-sync` to get exit 0.
`history`, `chats` and `search` still exit 0 with a warning.

## Attempts to break it

With two nodes of three killed, `block`, `unblock`, `contact add`, `contact remove`, `safety --verify`, `accept` of a
person and of a group, and `export` were run. Each exited 3 or 4, and none claimed a change. The first case passes.
