# Nothing leaves a device before its commit

## The problem
A device can die, or find its disk full, between any two steps. If a signed entry leaves before the
device has recorded it, the device later signs another with the same number. If a message is shown before
the cursor is saved, it is shown again. Each such pair is easy to get right alone, and there are dozens.

## Options
| Design | Why not |
|---|---|
| Each piece of logic opens a transaction and handles its errors | Every read and write gains an error path that is never run, and the ordering is checked by eye in each place. |
| Keep state in memory and write a snapshot now and then | A million messages of history don't fit. |
| **One transaction that is always open, and outputs that wait for it** | Chosen. |

Storage calls can't fail. The first error is kept, and fails the next commit. Frames, replies and events
queue up behind the commit. If it fails, the device drops them and all its memory, and loads itself
again. So a full disk and a crash are one code path, and a test that fills the disk at the nth commit is
a crash test too. Inputs that arrive together share a commit, so a backlog pays one fsync per batch.

The price is that a failed commit fails every open command and closes the connection, even for commands
that wrote nothing.

## Two files
`cache/` must be safe to delete, so keys and unsettled sends are in a second SQLite file, and SQLite has
no atomic commit across two files in WAL mode. The vault commits first. The code already had to cope
with a cache that is gone, and one that is a batch behind is a milder case of that.

That reasoning had a hole. A sign-up that died between the two commits left a vault that said "member"
and a cache with no journal, and repeating the sign-up failed before it reached the shares. The test that
kills a command at every write found it on its first run.

## Account changes keep no state of their own
Removal, recovery and linking take many calls each. The first plan was a stored state machine for each.
None was needed: every call is safe to repeat, and what is left to do can be read from the facts and
from the store's removal status. So the flows live in memory only, as chains of closures, and any device
can finish another's removal with the code that finishes its own.

The exception is recovery shares. They exist nowhere else, and only the recovery key can replace the
recovery key, so an account whose shares were never shown can never get any. They go into the vault
before the fact that enrols them is sent, and are erased in the commit after the reply. A deleted SQLite
row stays in the log and in free pages, under a key that a thief with the device has, so the vault is
then rewritten. The same kill test found that a replacement's first submission could overtake its retry,
which was then refused for reusing the key and returned no shares.

What remains: a process that dies after erasing the shares and before printing them loses them.

## A store that has gone back in time
Forgetting the facts that a restored store lacks would be simplest. But then a store in league with a
thief could undo a removal by claiming a restore. Devices keep them, and each resubmits those that it
wrote, since only the author has all of a fact's seals. If that device is gone too, its fact can't come
back, and devices that hold it can't send to that account until their caches are deleted. Safety was
chosen over that corner of availability.
