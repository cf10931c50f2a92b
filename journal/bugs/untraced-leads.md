# Leads that testers left, and their verdicts

Models that tested the last builds before 0.5.0 reported these, with no script. The scripts below ran on real processes of `26d698fd`, on a busy machine. A script that holds shows only that its own steps do no harm.

## Seen in a run

| What was seen | Verdict |
|---|---|
| In a rolling upgrade with one step back, 6 of 60 owed wake-ups did not come within 12 s, and one came twice. | **Gone.** That upgrade began on 0.4.0, whose nodes [keep no copy of what is owed](../decisions/wake-ups-on-every-replica.md). We took the same five steps from 0.5.0, each with 12 wake-ups owed, half of them after a refused post. All 60 came, once each. |
| Reading a group in the page during a block marked the hidden messages as read. | [Fixed](../decisions/shown-is-read.md). |
| A forward that was tried offline said "It may still arrive", although nothing had been sent. | **No fault.** A forward has a key, and a device that has not found the chat can't rule out an earlier try under it. |
| While the shard of its settings was down, a stale device's `history` showed a blocked author, with a warning. | **No fault.** `history` shows what the device holds, and warns that it may be old. |
| With a timeout of 3 s in an outage, `download` took 7.2 s and `block` took 8.1 s. | A wait, and no wrong answer. That of `block` is [a known issue](bug-0.4-slow-line-mutes-the-wrong-group.md#the-second-fix). We did not time `download` again. |
| A soak called promises A1 and A2 broken 23 times. Four cases fitted that checker's blindness to changes that are passed to a returned member. | **Not seen again.** The project's own judge knows of those changes, and both held in [a soak of three times the size](promise-checks.md#the-soak-traced). |
| A power cut undid the deletion of a device's `cache/`, and a message was printed twice. | [Fixed](../decisions/watch-looks-again.md#a-deleted-cache-that-came-back). |
| A new follower's folder failed `verify` after 1 of 8 restores with keyed files in flight. | **Not seen again** in 12 restores, each with three senders of keyed files of 3 MB. It fits [the ended upload](bug-0.4-ended-upload-spoils-a-backup.md), which was fixed later. |
| `trust-disk` on an idle cluster with a closed account exited 1, and called the store overloaded. | **Not seen again.** It exited 0 within a second in six runs: on a whole cluster, on one node that knew of the closing, and on one that had missed it. |
| After [a lost rotation](bug-0.4-lost-rotation-stops-a-group.md), a refusal did not end when a second device of that account connected. | A form of that known issue, which needs a restore without a ledger. Only a device that holds the keys ends it. |

## From reading the code

| Lead | Verdict |
|---|---|
| A follower keeps only in memory which [unreadable new pieces](bug-0.4-failing-reads-pass-for-loss.md) it awaits. | **Real, and fixed.** After a restart it told the shard of a later position, which lets the file's message be saved without the piece. The piece's note now has the position. `a_follower_that_restarts_still_awaits_an_unreadable_piece` checks what a new run takes from the notes. |
| `profile set` on a device that is still loading history may miss chats. | **No fault.** It syncs first, and stays owed if that fails. A device that had just been linked, and twice one whose cache had been deleted, told all 12 chats, each with 900 later messages. That was on the command line, whose code the page shares. |
| [`group add` can overtake a held deletion](bug-0.4-group-add-ends-before-passing-a-deletion-on.md#a-deletion-that-is-held). | It can, but that no longer leaves a wrong text. The store now [names the deletions that a returned member has missed](../decisions/missed-edits.md), and its device asks for them before it is current. |
| A frozen tab of `ui` that holds the lock for following would stall the other tabs. | True by the code, and a wait. It is listed as a known issue. A browser's own device has no such lock. |
| `you/@bo` and `Ada/@bo` mention no one. | As designed, since they look like paths. |
| A thief can [hand its vote](bug-0.4-link-after-a-restore-has-no-vote.md) to its accomplice. | That moves one vote and adds none. It names no harm, and we did not search chains of such steps. |
| No one has had a founder's shard, or that of policies and shares, lose more than another. | A gap in the tests, and no report of a fault. With a whole ledger no shard loses such a change. |
