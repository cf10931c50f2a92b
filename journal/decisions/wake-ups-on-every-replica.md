# Every replica keeps what devices are owed

**Found by** a model that tested wake-ups through drains and rolling restarts.

## The problem

What each device was owed lived in the memory of its shard's leader. A leader that lost the lead told the next of the owed messages, as if they were new. That was mended three times, and still:

- A rolling restart lost 7 of 16 wake-ups. A process's steady clock starts at 0, so a message that was older than its new leader was dated 0, which counted as before the device's last call. We had blamed a race with the stop. The simulator's nodes start with the world's clock, which hid it.
- A device was woken again for a message that another device of its account was owed, and for any of the last 1.5 s.
- The gap began again at 5 s, and a leader's death lost everything.

## The rule

Every replica keeps each account's latest messages, and what each device has had. Whoever changes that sends a copy to the others at its next sweep, and sends everything to a replica that is new or has connected again. Only the leader asks and wakes. So there is no hand-over.

Of two copies, the one that a leader judged last says who has had what, and messages that only the other has heard of are added. A message is known by its log's hash, so telling it again changes nothing.
A device that was connected counts as such for 2 s under a new leader. If no gateway speaks for it by then, it is treated as one whose gateway was lost.

| Option | Why not |
|---|---|
| Hand over each device's state, and wait for a receipt | It does nothing for a death, and each further move of the lead is another race. |
| Write the state to the shard's log | It costs a write for each wake-up, and could not begin before `cluster upgrade`. |

We built neither of those.

## Tests

`a_rolling_restart_neither_loses`, `a_leaders_death_neither_loses` and `a_planned_hand_over_repeats_no_wakeup` are in the simulator. The first starts nodes with their clocks at 0.

## Cost, and what is left

An account with subscribers and a message in the last half hour now takes memory on every replica. Each change sends a few hundred bytes to each other replica, in frames that wait for other traffic. Neither was timed.

Copies are not confirmed. A node that dies can lose a wake-up whose message it had just saved or whose post was under way, and can repeat one that it had just made. If all of a shard's replicas stop together, what was owed is lost, though alerts are not.
Nodes of 0.4.0 skip copies. While one leads, what was owed before waits for a newer leader, and may then be a repeat.
