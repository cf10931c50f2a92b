# A killed sender left a file in `overdue/` for good

A model review found it, on real processes.

## How it showed
Senders were killed while they wrote down a send that a stalled owner had not answered. In both runs a draft stayed in `overdue/` after everything was settled.
It was encrypted, but it may hold a keyed send's text, and it would have outlasted a change of the home's key under the old one.

## The cause
A file gets its name once it is whole, and nothing looked at other names.

## The fix
Each new owner removes the drafts, and so does a change of key. A live writer whose draft has gone writes it again. A lock would have told the living from the dead, but a process
that is stopped while it holds one would hold up the others, and stopped processes are why this folder exists.

A kill can leave a file in `trying/` too. It is empty, and the next command that looks there removes it, unless the kill fell in the instant before the file got its name.

## Tests
`a_killed_writers_draft_does_not_outlast_its_key` and `a_send_is_written_down_although_its_draft_is_removed`. Two more runs on real processes left no draft.

## What it cost
A process lists one more folder when it takes the device over.

## Attempts to break it
Another model review read the fix, and saw each of its two tests fail with its half of the fix taken out. A new owner's removal of drafts has no test of its own.
