# A key's repair waited because of answers that had been of no use

**How it showed.** The simulator's `devices` seed 3817, at `57cf292`, failed P5: a message was still a placeholder 30 s after the faults had ended.

**Cause.** A thief had spoiled an account's epoch, and two of its devices asked for a key at that epoch. Another account's devices answered four times, and no
answer opened. With the thief removed, the owner asked again at a sound epoch. The bound on repeated key requests, which came with bug 55's fix, counted the four
answers and put the next off for a minute.

**Fix.** Answers are counted for each epoch that they are sealed to. The note of who has answered before, which decides whether others stand down, is still kept without
the epoch, so that whoever seals junk can't be first again by naming another.

**Test.** `a_request_for_a_new_epoch_is_answered_at_once_however_many_answers_came_before`. The seed passes too.

**Cost.** A member who asks without pause gets two prompt answers for each safe epoch of its account, where it got two in all.
