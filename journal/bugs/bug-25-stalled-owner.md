# A send behind a stalled owner never settled, and was overtaken

## How it showed
`watch` runs the device, and `send --lines` goes through it. Suspend `watch`, or starve it on a busy machine, and the send is
answered `unconfirmed`. When the owner woke, it saved the message. No `settled` event came, `unsettled` was empty, and a later
send from another process could be shown first. Under `--key` there was no line at all, and `--lines` stopped. Some commands
also exited 1 with "open in another process" while an owner was leaving.

## The cause
The process in front made up the word "unconfirmed" by its own clock, and only its own memory knew. The request carried a length
of time, so the owner began it afresh however late it read it.

## The fix
- A request carries its deadline as a reading of the system's monotonic clock, and the moment is kept up to the device's own
  thread (`Client::with_deadline`). Whatever the device takes in before the deadline is ahead of anything that the caller does after
  giving up. Whatever it takes in later never leaves.
- Before it says "unconfirmed", the process writes the send to `overdue/` in the home, encrypted and synced. An owner hands those
  files to the device when it starts, when a process joins, and twice a second. The device notes each id in the vault, fences, and
  looks in its own chain, as for any other unconfirmed send. So it does not matter how far the request had got, or under which owner.
- A send that no owner can have read is refused.
- A process gets the secret for its keyed ids before its first send, so it can name a keyed send that has no answer.
- The time for which a leaving owner holds the home without listening no longer counts against a new command, up to 10 s.

## Options
| Option | Verdict |
|---|---|
| The owner records a `settled` line if its answer is late | It can't know whether an answer that was on time was read in time, and a killed owner never reads the request. Not built. |
| The owner keeps every answer until it is acknowledged | A vault write for each send, and the same gap for a killed owner. Not built. |
| The process waits for as long as the owner is stalled | A suspended `watch` would hang every script. Not built. |
| The process writes the doubt down | Chosen. It costs nothing until a send is overdue. |

Checking the deadline where the owner reads the socket looked enough at first. But that task can be descheduled between the check
and the hand-over to the device, and another follower's task can pass it.

## Tests
`a_send_that_is_given_up_behind_a_suspended_owner_never_leaves_and_is_settled` on real processes,
`a_send_that_its_caller_has_abandoned_is_settled_however_far_it_got` in the simulator, and
`a_send_is_called_unconfirmed_only_if_it_has_left_and_is_written_down`. The wait for a leaving owner has no test of its own.

## What it cost
A new folder in the home, with a versioned format. A send whose time is up before the device sees it no longer gets a last 175 ms. A
keyed send makes one more local call, and if its recipient's name can't be looked up it exits 4 with no line.

## Attempts to break it
Four runs of 70 to 100 s used one home on real processes. It had `watch`, `sync`, changes of members, and four senders that mixed `--lines`, `--key` and `--keep-trying`, with limits of 1 to 3 s.
About twice a second one of those processes was killed, stopped or suspended for up to 6 s. Every few seconds one, two or three nodes were killed or frozen.

Of 7,940 answers, 7,710 were saved, 108 refused and 122 unconfirmed. No saved text was missing or doubled, and no refused one appeared. Each send whose last answer was unconfirmed got a true `settled` event,
and none overtook a send to the same chat that had ended before it began. 42 commands exited 1 with "open in another process", which is what one does that starts behind a suspended owner.

The test on real processes had failed once, because a process can run on after its signal to stop is sent. Since it waits for the stop, it has passed 72 times of 72, with six copies on two cores.
