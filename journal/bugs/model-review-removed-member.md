# A removed member tries to read and to send

This is a model review, on real processes, by a model that wrote none of the groups' code. It used only the command line, so it shows what an unchanged program can get.
It can't show that a changed program's keys would fail. [The simulator's attempts](testing-groups.md) cover those.

## The method
Each story had three nodes and a group of four, in which Eve was an admin and had sent a file. Once she was out, a member who had been offline throughout wrote first.
The members then sent a file, renamed the group, set a display name, edited and reacted to old messages, typed and read.

Eve tried 32 commands from each of four homes: a copy kept from before, a device that had watched throughout, a copy without its cache, and one recovered from her shares.
They were every way to send, amend, forward, download, type, change the group, or list anything. A `watch` and a `receipts --follow` of hers ran all along.
Nothing new was to reach her, and nothing of hers was to reach the three members or a device that they linked afterwards.

| How she went | What followed |
|---|---|
| She was removed. | Nothing; a kill of all nodes; her return to the group |
| She was removed while a node was cut off. | Nothing |
| She was removed. | A restore from a following backup; one from an older backup; a reboot of all nodes onto old disks, with a follower and without |
| She had founded the group, handed it over, and was removed. | Nothing |
| She had founded the group, and left. | Nothing; a restore from an older backup, after which her kept copy added an accomplice, who tried everything too |
| The operator closed her account. | Nothing; its reopening; a restore from an older backup |

Where the cluster had lost her removal or leaving, one device that knew of it connected before the others wrote. The time before that is a [stated limit](../../docs/promises.md#assumptions).
In it the accomplice's addition was saved, and it was void once the leaving was back.

## The result
At `839a508f`, none of 1,760 tries in the 14 stories read or sent anything. When she was added again, she got the edit of an old message, as the manual says, and no message or file from her absence.

**One answer was wrong.** `typing` exited 0 on her homes, although nothing reached the members. It is refused since `2e483739`.

**A wrong guess.** With a node cut off, a member missed another's typing in two runs of five, which looked like a lost signal. But the script did not wait for the listener to begin, and a device does not repeat itself within 10 s.

With that wait, all 14 stories ran again at `b4998bd3`. All held, and no typing was missed.
