# A crowd waits in line for its handshakes

## The problem

When 19,300 devices returned to three nodes at once, each return took 3.3 failed handshakes, and a core served 440 a second in place of 630. A device raced a second node after 300 ms and a third after that, and a node dropped
whoever had waited 2 s, with no word. So the longer the line, the more work each device brought.

## What a handshake costs

We made 3,000 with one node on a busy machine. Each took 219 µs of the accepting thread, and 26 system calls. X25519 was about 22% of that, and the signature 7%. Another 9% was SHA-384, which only our test's client asked for.
Seven calls set options, and inheriting those might save 5 µs. Resumption had already been found to save 2%. Nothing there is worth a risk, so we cut the number of handshakes instead.

## Options

| Option | Verdict |
|---|---|
| Refuse whoever can't be served at once, with a time to return. | Nearly every device of a storm would dial twice, and through a front that repeats the outer handshake too. Not built. |
| Keep everyone in line, and say so. | A line of minutes holds a socket and a parsed greeting for each device, and leaves no place for peers. Not built. |
| **Keep those who are within 4 s of their turn, and give the others times that are one handshake apart.** | Chosen. One word of three bytes does for both. |

Standbys are half of all handshakes, and no one waits for them, so they are put off as soon as the line takes 100 ms.

These are the simulator's figures (`cluster::moves`), on three nodes of a tenth of a core, where all devices returned in the same millisecond. Dials include the first standbys.

| Returning | Before: all signed in after; dials; CPU for each | After |
|---|---|---|
| 60 | 0.25 s; 1.0; 1,016 µs | 0.25 s; 1.0; 1,016 µs |
| 600 | 2.5 s; 2.3; 1,100 µs | 2.3 s; 1.0; 1,020 µs |
| 1,960 | 13.3 s; 4.0; 1,813 µs | 7.5 s; 1.3; 1,098 µs |

The model changed between the columns. A handshake of 700 µs became 100 for every dial, which is paid at once, and 600 for one that is served. That is harder on the new design, and bystanders' longest wait rose from 260 to 785 ms.
With the returns spread over a second, as the test now has them, it is 360 ms, and 0.85 dials for each device lead to no connection. So bystanders are not shown to be unharmed. A real node accepts on a thread of lower priority, which the model lacks.

## The word is not authenticated

Whoever can change packets can drop them too, so the new danger is a stranger at one of the cluster's old addresses. If a device obeyed fully, that one could keep it from all the sound nodes for good. If it obeyed only for that address,
it would go round all 24 nodes in a real storm. So one address holds up the others once, for 5 s, and each further one that agrees doubles that. What is said to a standby is kept apart, or it could delay a failover.

## Others in the line

A line of 4 s would starve devices of 0.5.0, which are dropped after 2. They have their own, and the two take turns. A device's wait is reckoned by the turns that addresses take, and not by the whole line, or a flood from one address would have everyone refused.
