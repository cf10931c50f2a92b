# A lost push was linked to a later head, so a device missed a fork

## The problem

At `2b050652`, seed 257 of `restores` failed: a device said that it was current, and lacked a message that it had been pushed. A later sweep found seed 500388, with the same cause.
It came in with `23929172`, and no release has it.

1. A push overtakes the entry before it. The device uses it, and keeps its checkpoint as loose.
2. The cluster loses the pushed entry, and keeps the one before.
3. The device reads that one. The push follows from it, so it is linked. The page's head is of the same log as the page, so it is linked too.

The push and the head each go on from the page, but in different logs. With nothing left loose, the device never asked the store, and never read the log again.
It dropped the sender's next entry for good, as a repeat of the lost `n`. In the second seed it also kept a lost key, and showed a message as unreadable.

## Wrong guesses

The first story had an admin who left and was added again, so the changes to groups were suspected. They had no part in it, and the scripted test needs only messages.
The trace settled it: the device made no `Check` after the restore.

## Options

| Option | Verdict |
|---|---|
| Link the entries and the head at once, as before. | It is right, but every push between them then costs a `Check`, which [returning devices](../decisions/returns-take-turns.md) had been spared. |
| **Once pushes have been linked on top of a page, its head counts only if they lead to it.** | Chosen. Otherwise the head is loose like any other, until more pushes or a `Check` link it. |

The other places that link a checkpoint were read for the same mistake. Each adds only what follows from the last one, or what the store has shown to be in one log with it.

## Checks

`a_lost_push_that_overtook_the_last_entry_that_was_kept_is_found_to_be_lost` plays the story with a restore and with a rollback. It failed without the fix, and both seeds pass with it.
[The sweeps](promise-checks.md#sweeps-after-returning-devices-took-turns) are recorded apart. How many more `Check`s a busy cluster now answers was not measured.
