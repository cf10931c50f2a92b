# When a send may be called refused

## The problem
"Refused" promises that the message never appears. A copy that is still in a socket buffer, in a
gateway's retry loop or in a deposed leader's log can break that promise long after the answer.

## Options
- **Fence before every refusal.** Always right, but a fence needs a majority, and the usual reason to
  refuse is that there is none. Every refusal would become "unconfirmed".
- **Let the gateway retry through a failover.** It hides the failover with one round trip less, but the
  gateway then holds copies that the device doesn't know of, and its "no" must speak for all of them.
- **One answer for each copy.** Chosen.

## The rule
A connection acts on a call id once, and drops repeats. The gateway sends a command again only after a
definite refusal by the node that it went to. So each call ends as *saved*, *never* (stale, denied,
unavailable) or *unknown*, and that word covers every copy. The device retries unknown outcomes itself,
under the same message id, which the shard remembers. It says "refused" when all its copies ended as
*never*, and otherwise "unconfirmed", until a fence settles it.

The gateway does hold a call for up to 800 ms while a shard has no leader, because nothing has been
proposed yet. Once a shard has been leaderless for that long, further calls are refused at once. So is a command for a
shard with no leader, if the gateway has no link to most of that shard's nodes, since no failover can come. Before that, a send with
a time limit of one second had only 200 ms to spare after two of three nodes died, and on a busy machine it once ended
unconfirmed. A sweep in the simulator showed the same every time with limits of 200 and 500 ms.

## A refusal must survive a change of owner
The [black-box check](../bugs/independent-check.md) twice saw sends end unconfirmed that were begun 2 s after the
majority had died. The first guess was a retry still on its way at the deadline, so retries were made to
stop a second before it. That is needed, but the failure came back.

The second time, the record was kept. A `status` had started together with `watch` and the senders, and
so could have won the home. Every send that was answered before it exited was refused, the four
still open in that conversation ended unconfirmed, and later ones waited for a fence. The device notes a
message in its vault before the first copy leaves, and kept that note while the message waited for its next try. That all
copies had been turned down was known only in memory. The next owner found a note, which only a fence can
settle, and a fence needs a majority.

| Option | Verdict |
|---|---|
| The leaving owner keeps others' sends until they end | One command's exit would wait out another's timeout. Not built. |
| It refuses them as it leaves | They may have 9 s left in which to be saved. Not built. |
| Drop the note whenever no copy is in doubt | Chosen. It also covers an owner that is killed between tries. It costs two vault commits for each try in an outage, and nothing otherwise. |
| Before handing on, stop sending and wait for the answers still owed | Chosen too, since a node may hold a copy for 800 ms. The wait is at most 1.5 s, and there is none if no one else has a call open. |

Two tests fail without the dropped note: `a_send_that_was_turned_down_is_still_refused_after_a_hand_over`
in the simulator, and `with_no_majority_a_send_is_refused_even_if_the_owner_leaves_meanwhile` on real processes.
An owner that is killed with a copy on its way still leaves an unconfirmed send, as it must.

Reading that code showed a worse, if far rarer, hole. The vault commits before the cache. An owner killed between
the two has dropped a saved message's note, and not yet put the message in history. If the cluster then went out
of reach, the next owner would refuse the repeated send. So a send that is repeated after a kill says so, and
is put in doubt if the vault's latest mark of a save is missing from history. Doubting every such send would be
simpler, but would bring the unconfirmed sends back. No run has shown this; a simulator test stages it.

Looping the check then found a third, once in about 80 runs: `watch` printed eight sends as settled and refused,
and 11 ms later their `send` called them saved. A `rotate` had just exited, so they were probably waiting for a
new key, with their notes still in place. The next owner fenced and settled those notes, while the sender had already
repeated the sends under the same ids. Waiting a while before a refusal is reported would only narrow that
race. Now whichever comes first decides: a repeat that is queued withdraws the refusal, and a refusal that has been
read ends the repeat. A leaving owner also drops the notes of sends that came back stale. What has been read is
remembered only by that owner, so a sender that sleeps through a whole owner's life could still be contradicted.

## A late "saved" that ended as refused
A lab run on a badly overloaded machine showed one message that its sender had settled as refused. The send had a key, so it may be called
saved only once its text has been read back. Its deadline passed, the fence was refused for load, and then the late answer "saved" came. That answer
did not raise the log's head, so the device believed that it had read everything, did not find the id, and said "refused".

The first two guesses were wrong: a repeated frame that the overload door answered on its own, and a cache miss that emptied the fence's answer. The cause was found by
reading, and then staged in the simulator (`a_late_answer_that_it_was_saved_stands_while_the_fence_is_refused`). The seeds had missed it, since it needs a keyed send, a late answer,
a refused fence and a late push all at once.
