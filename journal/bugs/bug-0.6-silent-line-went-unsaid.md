# The page said nothing of a silent line for 17 s

**Found by** a model that tried the page.

**Cause.** Only the idle ping shows that, and it left every 15 s.

**Fix.** A page in sight and `watch` renew a word that someone looks. While it holds, the device pings after 0.7 s of silence, which is twenty times as often, unless the cluster is crowded or has lately answered slowly. A hidden tab and the library ping as before.

**Cost.** An idle `watch` woke 494 times in a minute, and exchanged 16 kB. A scripted case allows it 60 wake-ups, which 0.6.0 met, and now fails. A longer gap between pings with a shorter grace might meet both, but has not been tried.

**Test.** `a_watch_says_within_5_s_that_its_line_is_silent`, `a_device_pings_often_only_while_it_is_in_sight` and one in `truth.test.js`. They were written with the fix.
