# Pulses in place of pings

**The problem.** A page in sight and `watch` are to say within 5 s that their line is silent. [Pings every 0.7 s](../bugs/bug-0.6-silent-line-went-unsaid.md) did that, but woke an idle `watch` 494 times a minute, where a phone's limit is 60.

A ping takes five wake-ups: the device's timer, two of Tokio's workers for the write, one for the answer, and the device again. The command that renewed the sight every 3 s took about four more. The page and `watch` wait 2 s before they tell of any outage, so the device has under 3 s.

| Option | Wake-ups a minute | Verdict |
|---|---|---|
| Pings as rarely as 5 s allows, with no grace | 75 or more, calculated | Over the limit |
| The same, written from the device's own thread | About 50, calculated | One late answer would print `offline`, since no time is left for a grace. |
| TCP's keep-alive | None | A proxy or a balancer answers it, and a browser can't set it. |
| **The node sends a pulse every 2.5 s** | **53, measured** | Chosen (`21133b87`). |

A pulse wakes the worker that reads it, and the device. One that is 350 ms late makes the device's state `Offline` at once, and is followed by a ping. So the 2 s of grace run while that ping is out, and a line that was only slow prints nothing.
The command's word now holds for ten minutes, and is repeated after five, or when the device's status changes. The page's still holds for 5 s.

An idle minute went from 494 wake-ups and 16 kB to 53 and 3.5 kB, in one run of each.

**What it costs.**
- A new call and a new notice. Until a cluster is at version 7, a device in sight pings every 1.5 s, which is about 200 wake-ups a minute.
- A line with over 350 ms of jitter makes the state of a device in sight flap, though no one is told.
- Pulses show only that the line works towards the device. One that has failed only the other way shows at the next call, or once TCP stops sending for want of acknowledgements.
- A `watch` that ends in a home which another process keeps open leaves the pulses on for up to ten minutes.

**Tests.** `an_idle_watch_hears_two_dozen_frames_a_minute_and_sends_none_but_its_standbys_ping` counts the frames, and `a_watch_says_within_5_s_that_its_line_is_silent` now tries twenty moments of the pulse's period. The first was written with the change.
