# Leads that no one traced

Models that tested the last builds before 0.5.0 reported these. None was repeated with a script and a control, so none has a bug's file or a test.
Each may be a loss or a wrong answer. Unless a row says otherwise, we have not looked further.

## Seen in a run

| A model that | What it saw |
|---|---|
| tested the browser | In a rolling upgrade with one step back, 6 of 60 wake-ups that were owed across a node's restart did not come within 12 s, and one came twice. With only new nodes, all 36 came across `cluster upgrade`, a rolling restart and a pause. Across a kill 11 of 12 came, which [is known](wake-ups-on-every-replica.md). |
| tested the browser | Reading a group in the page during a block marked the hidden messages as read, with a mention among them. It is [traced and fixed](shown-is-read.md). |
| tested the browser | A forward that was tried offline said "It may still arrive", although nothing had been sent. By reading, a forward has a key, and a device that has not found the chat can't rule out an earlier try under it. |
| checked clients' records | While the shard of its settings was down, a stale device's `history` showed a blocked author, with a warning. Its `sync` hid that message. That is as designed: `history` shows what the device holds, and warns that it may be old. |
| checked clients' records | With a timeout of 3 s in an outage, `download` took 7.2 s and `block` took 8.1 s. That was before [the second fix to settings](bug-0.4-slow-line-mutes-the-wrong-group.md#the-second-fix). |
| checked clients' records | A soak with 28,053 saved messages called promise A1 broken, and A2 too, 23 times. The four cases of A1 that were read fit that checker's blindness to changes that are passed to a returned member. The rest were not traced. |
| checked clients' records | In five random stories, a device's power cut undid the deletion of its `cache/`. With the old cache back, one printed a message twice, and four announced older ones. It is [fixed](watch-looks-again.md#a-deleted-cache-that-came-back). |
| tested the operator's tools | A new follower's folder failed `verify` after 1 of 8 restores with keyed files in flight. Two scripts did not repeat it. It may be [the ended upload](bug-0.4-ended-upload-spoils-a-backup.md), which was fixed later. |
| tested the operator's tools | `trust-disk` on an idle cluster with a closed account exited 1, and called the store overloaded. |
| checked the fixes to restores | After [a lost rotation](bug-0.4-lost-rotation-stops-a-group.md), a refusal says that it ends once that account connects. A second device that lacked the epoch did not end it by connecting, although its `rotate` did. That was before the fix was undone. |

## From reading the code

- A frozen tab of `ui` that holds the lock for following would stall the other tabs.
- `profile set` in a page that is still loading history may miss chats.
- [`group add` can overtake a held deletion](bug-0.4-group-add-ends-before-passing-a-deletion-on.md#a-deletion-that-is-held) if the hold lasts over half its timeout, as when the other chat's shard is down.
- A follower keeps only in memory which [unreadable new pieces](bug-0.4-failing-reads-pass-for-loss.md) it awaits, so after a restart it may report a position past one.
- `you/@bo` and `Ada/@bo` are taken for paths and mention no one, as in 0.4.0.
- A thief can [hand its vote](bug-0.4-link-after-a-restore-has-no-vote.md) to its accomplice, by having that vote against it. No gain was found, and chains of such steps were not tried.
- Several bugs needed one shard to lose more than another, which tests on three nodes seldom stage. No one tried that with the shard of a group's founder, or with policies and shares.
