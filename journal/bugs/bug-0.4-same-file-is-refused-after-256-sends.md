# The same file could be sent only 256 times

**Found by** a model that tested files from end to end.

**How it showed.** A bot posted one icon with each report, and its 257th was denied.

**Cause.** The same contents make the same file, whose row lists its messages and was capped for its size.

**Fix.** From protocol version 5, further messages get a row each. A reader costs one look-up for each of its stays in
the chat.

**Test.** `a_file_can_be_sent_hundreds_of_times_and_a_newcomer_gets_it_by_the_last` in the simulator.

**Cost.** A small row for each send past 256. The cap holds until `cluster upgrade`.
