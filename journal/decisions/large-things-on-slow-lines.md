# Large things on slow lines

## The problem

Four finds had two causes. A device put any amount onto its one connection, ahead of whatever came next. And a command's time ran on while its bytes were moving.
A key for 1,000 members has 1.2 MB, which is 38 s at 256 kbit/s, so no `send` with 10 s could ever end well, and nothing could pass it.

## How a long call travels

Only the last option was built. The others lost on paper.

| Option | Verdict |
|---|---|
| On the connection for files | It needs no new call. But texts that follow a key would have to wait for its answer, and two connections share a line's queue, which nothing then bounds. |
| As a file, in pieces that the store keeps | It would outlast a lost connection. But each key would be written twice on every replica and in backups, and count against the limit on files. A new process draws new seals, so it could not use the pieces either, unless seals followed from the key. We did not want to change that. |
| A small socket buffer, and WebSocket fragments | No message can pass between fragments, and a browser or a balancer has buffers of its own. |
| **Parts that the node answers, within a window** | Chosen. It works from end to end, so it needs nothing of fronts, balancers or browsers, and it runs in the simulator. |

Any answer shows that all which left before its call has arrived, so whole calls need no acknowledgement of their own. A ping follows them only when the window is full.
The window starts at 16 KiB, grows fourfold in a round trip at most, and settles at what the line carries in 0.7 s plus its least round trip. A part is an eighth of it.
So on a fast line long calls are soon whole again. In the unit test's model, 1.2 MB takes at most a tenth and 250 ms more than the line needs, from 6 kB/s to 50 MB/s.

The gate joins parts, and hands each on as a ping. So the gateway, its limits and the store know nothing of them.

## How progress extends a deadline

| Option | Verdict |
|---|---|
| Start the timeout anew at each sign of progress, as files do | A long text to a shard that is down is uploaded again at each try, so its command would never end. |
| Repeat the command in the app, as `sync` does for a backlog | A repeated send draws a new key and starts from nothing, and the library would gain nothing. |
| Count any bytes that move | A thief's flood would keep every command open. |
| **Give back the time that the transfer took** | Chosen. On a fast line that is next to nothing, so timeouts stay exact there. A sixtieth still counts, which bounds every command with no further rule. |

It counts uploads, and pages of facts, secrets and lists of conversations, once a transfer has 16 KiB. It goes to all open commands, since they share the line, and a send may wait for any of those.
The event `Extended` tells the home's other processes, which would otherwise take a patient owner for a frozen one.

## Measurements

On real processes, with a group of 1,000 at 256 kbit/s up. These are single runs on a busy machine. Before, the testers' `send` and removal both failed.

| One try of | Took |
|---|---|
| `group create` | 59 s |
| `group add`, through a `watch` on the same home | 43 s, where the key alone needs 38 |
| A text to another chat, beside such an upload | 1.6 s |
| `device remove` beside it, until it is confirmed and its acts are listed | 6.7 s |
| `device approve` with 1,000 chats, at 24 kbit/s | 23 s |

Fast lines lose nothing that we could measure. The builds before and after took turns three times, on ten cores of their own. The second also has other changes of that day.

| Seconds | Before | After |
|---|---|---|
| A file of 50 MiB on loopback | 0.25 to 0.27 | 0.24 to 0.26 |
| A file of 10 MiB at 20 Mbit/s | 4.50 to 4.52 | 4.52 |
| 300 texts of 60 kB | 0.23 to 0.28 | 0.20 to 0.23 |
| 10,000 short texts | 0.97 to 1.01 | 0.92 to 1.06 |

**A wrong guess.** The least window was 8 KiB at first. At 2 kB/s each of a removal's round trips then waited 4 s, and it took 21 s. The least is now 4 KiB.

## What is left

- An upload lasts as long as its connection. On a line that breaks more often than a key takes, a send gets there only once another member has written the key.
- A first page of a backlog has 64 KiB, since nothing is known of the line yet. That is 7 s at 10 kB/s.
- A large key to a shard that is down is uploaded at each try, so on a slow line that send takes minutes to be refused.
