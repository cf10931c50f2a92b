# On a very slow line, `watch` printed a burst late, and said `offline`

**Found by** a model that checked an earlier release. It was never traced.

**How it showed.** At 10 kB/s, with a burst of 500 texts, the first was printed after 8 to 14 s. `offline` came after about 5 s, although bytes never stopped coming.

**Causes.** A `watch` prints no one else's message until the cluster has once confirmed the blocks, and it asked that only at the first message, so the answer was behind the burst.
After 3 s it took that for a silent shard. A stream of short frames did not count as a slow line either, so the first page that replaced the pushes had 64 KiB, and nothing seemed to move while it came.

**Fix.** `watch` asks when it becomes ready. If a call waits for a second while bytes keep coming, the device pings. A ping waits for nothing but the line, so if that is late too, the line is backed up.
The device then reads in small pages, and neither the wait for the blocks nor `watch` takes the delay for silence.

| First text, and whether `offline` was said | Before | After |
|---|---|---|
| A queue of 5 s on the line | 8.0 s, yes | 0.7 s, no |
| The same, from a stranger | 8.6 s, yes | 6.9 s, no |
| A queue of 0.2 s | 12.5 s, yes | 4.1 s, no |
| The same, from a stranger, in two runs | 13.9 s, yes | 12.1 s, yes, and 0.3 s, no |
| The same, with texts of 20 kB | 14.1 s, yes | 14.5 s, yes |
| `watch` starts after the burst | 7.5 s, no | 7.8 to 12.6 s, no |

These are single runs on a busy machine, behind `tc`'s token bucket.

**What is left.** A short queue drops so much of the node's first flight that TCP hands the device nothing for 4 s, as `ss` showed. The device can't tell that from a dead line, so it moves to its standby, and begins with a page of 64 KiB there.
A node that paced its pushes would avoid that.

**Cost.** One more call when `watch` starts, and at most a ping in two seconds while calls are late on a busy line.

**Tests.** `a_watch_prints_a_burst_as_it_passes_a_slow_line_and_stays_online` and `a_late_ping_amid_other_frames_shows_a_slow_line_and_a_prompt_one_does_not`. They were written with the fix.
