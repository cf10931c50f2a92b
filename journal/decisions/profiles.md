# Display names and pictures

An account's name is plain ASCII and never changes, so most people could not go by their own. The goal was a name in any script, and a picture, that nodes can't read,
that come back with a recovery, and that pass neither for an `@name` nor for a verified contact. This entry was written from the code, by [its reviewer](../bugs/model-review-everyday.md).

## How a profile travels

Only the last option was built. The reasons against the others are the reviewer's.

| Option | Why not |
|---|---|
| One encrypted record on the account's shard, whose key goes to each reader | It needs new calls and a stored format. Readers must poll it, and a block needs a new key for everyone else. |
| Inside every message | A picture is many times a text's size. |
| **A message that wakes no one, in each conversation that the account has written in** | Chosen. It is saved, ordered and recovered as any message is, and nodes need no change. |

The account's own copy is a setting. The device that changes it tells every such conversation, so a change costs one message for each.
After that, a device tells a conversation only when it has itself written there, and the profile, the members or the number of restores differs from the last telling.
That happens while it syncs, so no send waits for it, and a newcomer to a group of 1,000 sets off nothing from its silent members.

A reader keeps the profile with the latest date from the cluster. With a version that the sender chose, a thief could have set one that no later change passes.

## Passing for someone else

No list of look-alikes is complete, so the defence is where a display name stands: always after the `@name`, in quotation marks, in a box that holds its direction and its accents.
Its characters are limited to those of identifiers and a little punctuation, which rules out `@`, ticks and emoji. A reader applies the same rule to what it receives.
The app never puts a sign of verification on a name or a picture, so there is none to imitate. A stranger's picture is not shown, and a request shows neither in the list.

## Speed

These are medians of five from `crates/ui/tests/timing-profiles.js`, in milliseconds, with release builds on an otherwise idle 32-vCPU machine. The picture is a JPEG of 183 KB. A page's time includes the test driver's.

| Groups that the account has written in | 1 | 200 |
|---|---|---|
| `profile set` with a name and a picture | 50 | 176 |
| `send`, before and after the account has a profile | 25, 29 | 26, 27 |
| The whole form in the served page, and in a browser's device | 214, 200 | 387, 648 |
| From a mention's command to the list, in each of those | 42, 51 | 117, 138 |

## What is left

- Someone who can no longer be told keeps the last profile: a blocked account, and anyone whose only shared group one of you has left.
- A blocked member of a group reads the display name there.
- A profile that a restore lost reaches each conversation only when its account next writes there. Telling them all at once would add a message for every conversation to a cluster's first minutes.
- The word "verified" is refused, but a spelling with look-alike letters is not, nor is a letter that looks like a tick.
