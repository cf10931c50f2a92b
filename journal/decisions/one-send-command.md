# One command for a try, and what a refusal says of its key

## Six commands

The device had six commands for sending, which it turned into three booleans. Two places in the app chose among them by hand for the next try, and a third
listed them to give a send up. Only four of the eight combinations occurred, and they are in order: no one can have used the id, an earlier try may have, this home may
have, or a caller may have. That is now `IdUse`. A caller sends `Submit(Outgoing)`, and `Outgoing` has the pure steps: `resumed` after a change of owner,
`after` a setback, and `abandoned`. The plain `Send` stays for callers who draw no id.

The loops that wait between tries are still three. The device retries until a deadline, `--keep-trying` for as long as its process lives, and the page's
queue across restarts. Moving the last into the device would also move uploads, the check of blocks and waiting edits, which are the app's. That was not tried.

## A used key

Version 0.5.0 tried a refused text again with other line breaks, because 0.4.0 had changed them. It found that refusal by its wording, and it called a text saved
that never was. Files had the same fault the other way round. Both come from one wish: the caller wants to know that its earlier send went through. So a key that was
used for other bytes has its own error, and the line has that message's id and whether it is saved. Its `code` stays `denied`, which released bots act on.

## A key in an outage

A home that is cut off can't know what a running copy of it has saved. Calling all its keyed sends unconfirmed was [tried twice and undone](../bugs/bug-new-two-copies-cross.md#what-is-left),
since it breaks P2 for every home. A lease on the keys fails in the same way once an outage outlasts it. So the send is still refused, which is true of this try, and the
refusal now says that the key's fate is unknown and that the same key is to be used again. A bot that reads only `status` is no better off than before.
