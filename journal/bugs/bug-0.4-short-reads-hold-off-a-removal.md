# A few long texts in many chats left a removal unconfirmed

A model that tested the gateway showed it on real processes.

## How it showed
Twelve groups had four unread texts of 10 KB each. At 240 kbit/s, `device remove` ended as `removing`.

## The cause
Reads of up to four entries were not sized to the line, and twelve were open at once.

## The fix
Short reads share the window. That was not enough, even with answers passing pages: a page overshoots by an entry, so the first twelve still brought 250 KB, and buffers beyond the node held about 120 KB. So a new link now begins with three reads, and adds one for each answer. On a line that has proved slow, only as many are open as fit its window.

`short_reads_share_the_window_too_and_take_turns_on_a_slow_line` shows it.

**Cost.** Catching up on many long backlogs takes two more round trips at first.
