# A message is read only if it has been shown

## The problem

Model testers found four wrong answers in 0.5.0, each with its own cause.

| What happened | Cause |
|---|---|
| A `sync` was killed within a line, and its author was blocked. The message was never printed or named, and the next send marked it. | Naming skipped blocked authors, and the place then forgot the doubt. |
| After an unblock, a send left unread what `history` had printed. | Hidden messages were one span for each device. It ended at a reaction, which no listing reaches. |
| The page marked what a block hid. So did `read`. | Only a send looked for hidden messages. |
| A jump to the 50th of 200 unread messages marked the first 49. | The page could name only the last message in sight. |

Three commands built their marks in three ways. The send's way took 60 lines, and guessed from the ends of its last 256 messages.

## The rule

Take the other accounts' messages above the point to which all is read. Each is *read*, *shown* or *unseen*. One pure function,
`Mark::covering`, gives the mark that covers every shown one and no unseen one, and a property test holds it to just that.
The commands differ only in what they call shown.

| Command | Shown |
|---|---|
| The page, `read` | Inside the span that it names, and not hidden by a block |
| A send | Listed by `history`, or passed by the home's place and not noted as unprinted |

The stored settings did not change: a prefix with up to eight devices that stop early, and stretches of one device beyond a gap.
So devices of 0.5.0 read the same marks. Stretches now wait in the vault too, or the page's would not count in an outage.

## Options for what has been printed

| Option | Verdict |
|---|---|
| Leave reactions and edits out of the spans | It mends one form. A span still takes in printed messages that lie between two hidden ones. |
| Note each printed message | It is the simplest rule, but costs `watch` a second synced write for each push. |
| Keep the place, with a row for each message that it passes unprinted | Chosen. Printing costs nothing more, and a hidden batch costs one write, as before. |

A send must then know each message's position in the inbox. Reading them all from history would decrypt every unread message at each send,
so the index's pages have the position now. The price is that an updated home folds its index once more.

## What I nearly missed

The page used to mark past a blocked author. Once it stops there, the point to which all is read stays at that author's first hidden message
for as long as the block lasts, and every listing of chats would walk back to it. `pass_over_blocked` reads one page for each device at which a
mark stops, and leaves the blocked ones out of the walk.

## A doubt under a block

A line that was due is named in `missed` whoever wrote it. That tells only an id, of a message that came before the block. After a reboot the
doubt covers all that was reserved, and there a message is left out if it has a row and its author is still blocked, since it was never due.

## What is left

A mark stops early for at most eight devices. With more that have unseen messages, it moves back, and each other device's shown messages cost a
stretch. That is exact, but a page that jumps far into a large group saves one small setting for each sender in sight.
