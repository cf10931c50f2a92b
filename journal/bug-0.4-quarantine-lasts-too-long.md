# A quarantine lasts longer than the manual says

**Found by** a model that checked [the stricter quarantine](bug-0.4-quarantine-ends-too-early.md). These are open, and have no test.

| How it showed | Cause |
|---|---|
| The backup had a laptop and a broken phone. The account went on waiting after the phone had been removed. | Two witnesses were still asked for, and a device whose link has come back is none. |
| An account's only device ran 0.4.0, synced, and linked a second. Both then got no messages. | An account with one fact never makes the call that stands for that version's check-in. |
| A group still refused sends after 330 s, while its admin's devices of 0.4.0 ran `watch`. | The gateway checks in for their groups only when they sign in. |
| An abandoned link held its account and its groups. | It was awaited, although it had never signed in. |
| A reloaded page warned of a quarantine that had ended. | It was not traced. |
