# Through a front, a thief's messages held off its removal

**Found by** a model that tested delivery. On 240 kbit/s, two `device remove` changed nothing while the thief wrote 80 kB a second.

**Cause.** Answers can pass pushes only in the node's own queue. A link's window and its buffers took 320 KiB first, which is 11 s of that line.

**Fix.** A WebSocket ping follows the pushes, and only so many more leave until its pong has come. In two runs, the thief's last text was saved 0.3 and 1.0 s after the command began.

A smaller window on the link was not built. HTTP/2 has one first size for all streams, so 16 KiB would hold every device behind a distant front to 200 kB a second. Nor would it reach a balancer's buffers.

**Cost.** A pong for every 16 KiB of pushes or more. A burst past 32 KiB waits for a round trip, until the window has grown.

**Tests.** `a_flood_holds_an_answer_up_for_about_a_second_on_any_line_and_still_fills_it` and `pushes_past_the_window_wait_for_a_pong_where_an_answer_can_pass_them`. Both use the new interface. Only the tester's script has a real front.

**What is left.** The command itself took 16 s. On the same line with no front, it took 18 s, and the thief's last text came after 2.3 s.
