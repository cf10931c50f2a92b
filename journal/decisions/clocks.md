# No answer rests on one clock

A chaos run (seed 471) ended with a link code that no longer worked. Link offers expired, and were swept,
by the wall clock of whichever gateway was asked. In the simulator, clocks three days ahead reproduce it at
once (`no_clock_ends_a_code`). So does a guest that leaves 4,096 offers.

## Link offers

| Design | Verdict |
|---|---|
| Expire by an agreed cluster time | A majority of wrong clocks still ends codes, and chaos moves up to three. |
| The new device enforces the lifetime | Its clock is the least trustworthy of all. |
| The new device keeps its offer alive, and nothing else | After `link --no-wait` no process runs. And a fast flood wins the race between its post and the approver's read. |
| A queue for each account | Names are public, so evicting one person's offer would take a few calls in place of thousands. |
| Refuse offers when the queue is full | A flood then stops every link. |
| **No lifetime; the device posts again; the approver reserves** | Chosen. |

The lifetime protected nothing. An offer gives no power: a member has to type its code, and an attacker who
wants their own offer approved can post it again at will. It only cleared storage, which the length of the
queue already bounds.

Guests can't be told apart, so any place that a guest can fill, a flood can too. The approver is not a guest.
When a member misses an offer, its gateway reserves the id, one for each account and shard, and the next
copy is kept outside the queue. The waiting device looks every second and the approver asks for 3 s, so no
rate of offers stops a link whose device is running. The same posting covers a restore from a backup.

The price: a mistyped code takes 3 s to be refused. What is left: a flood can evict the offer of a device
that is not running, and `link` must then be run again. It shows the same code.

Two suspects were innocent. Losing any one answer of a link, or cutting any node's power at 30 moments of
it, ended with exactly one grant before the change too: offers are not used up, and a replica's "no such
offer" is asked again behind a read barrier.

## Every other clock

| Use | Found | Done |
|---|---|---|
| The time of a message | One gateway's clock dated it for ever. | Nodes tell each other the time every 100 ms. One that a majority puts over 2 s ahead, or behind, uses theirs. |
| The order of the chat list | It took the greatest time seen, so one message from the future pinned its chat to the top. | It takes the time of the last entry. |
| Certificates | They began in 1975, the library's default. A machine whose clock had been reset to 1970 could not connect. | New ones begin in 1970. Older ones keep their date. |
| Who writes a large group's key | The time picks who works, never what is admitted. | Nothing |
| Renewing keys early, in chats active within 14 days | A device far ahead renews none, and the next sender does it. | Nothing |
| Message ids | They begin with the time only to index well; the window of repeated ids counts entries. | Nothing |
| A restore's era | It is at least one more than the last known, and devices compare eras only for equality. | Nothing |
| A device's deadlines | Its time never goes back within a run. A jump ahead is a sleep. We thought that none is stored, but the wait for a key's repair is: one seed in 60,000 (`devices` 49167) set the clock back, restarted, and held a sender for that long. | Stored times are cut back to the present at a start. |
| Rates, presence, retries, elections | The steady clock, or none | Nothing |
| Invitations, node tokens, proposals, history | None expires. | Nothing |

The simulator used to move only nodes' clocks, by a minute at most, which is why it never met the first
bug. It now moves nodes' and devices' clocks by up to six years.

## With too few peers for a vote
The black-box check found 87 of 103,038 messages dated three days ahead, by a node that had been restarted with a wrong
clock and heard only one peer. A node that loses its peers now lets the last vote run on by its steady clock, and one
that starts is told the result as each link opens. Two nodes that have both just started still have nothing to go by: of
two clocks that differ, either may be right. Sending only corrected times was rejected, since a cluster could then never
follow its clocks being set right one by one.

A model review then saw that such a vote never ended: if it was wrong, setting the two clocks right did not mend the dates
(`a_wrong_vote_ends_once_the_two_nodes_that_are_left_agree`). A plain time limit would bring the first bug back whenever a node
stayed away for longer. So two clocks that agree now replace the vote, and it runs on only while they differ. A node that hears
no peer at all drops it after an hour, which matters only to a cluster that has shrunk to one node.

That was still wrong. The black-box check put two clocks of five ahead and cut off one right node, and 110 messages were
dated three days ahead. The vote was among the nodes *in reach*, so two against two was a tie, and a tie let each keep its own
time. A vote now needs most of the cluster's nodes to agree within 2 s, and the last one runs on otherwise. The nodes in reach
decide only where there has been no vote, or none for an hour. That one rule replaces both cases above.

Both messages about clocks were added without a new version of the frame, and an older node drops a frame that it can't parse,
with the calls and pushes in it. A length before each message would let a node skip one, but would not help the nodes that are
already out. So an addition travels in a frame of its own, and the compiler asks of each new kind whether it is one.
