# `--undo-hours` leaves some of a thief's settings

**Found by** a model that checked [that option](bug-0.4-thiefs-mute.md). These are open, and have no test.

| How it showed | Cause |
|---|---|
| Others went on seeing the thief's name and picture. | The old profile went only to chats in which this device had written last. |
| After a restore, the thief's block stayed. | The owner's device had given it back, and the undoing went by the message that carried it. |
| The thief's `privacy` settings stayed. | They were not compared. |
| A removal was pending, and its repeat three hours later undid nothing. | The hours count from the repeat. |
| Undoing two devices in turn brought back the first one's display name. | It was not traced. |
| A device that removed itself with the option exited 4, and blamed the network. | It was not traced. |
