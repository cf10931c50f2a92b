# The page said nothing of a silent line for 17 s

**Found by** a model that tried the page.

**Cause.** Only the idle ping shows that, and it left every 15 s.

**The first fix** had a page in sight and `watch` ping after 0.7 s of silence. An idle `watch` then woke 494 times in a minute, and exchanged 16 kB. A scripted case allows it 60 wake-ups, which 0.6.0 met.

**Fix.** Their node sends them [a pulse every 2.5 s](../decisions/pulses.md) instead, and the device is offline as soon as one is late. A hidden tab and the library ping as before.

**Cost.** An idle `watch` wakes 53 times a minute, against 25 to 30 in 0.6.0.

**Test.** `a_watch_says_within_5_s_that_its_line_is_silent`, `an_idle_watch_hears_two_dozen_frames_a_minute_and_sends_none_but_its_standbys_ping` and one in `truth.test.js`. They were written with the fixes.
