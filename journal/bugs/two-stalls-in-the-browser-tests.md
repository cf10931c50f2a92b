# Two stalls in the browser tests, not traced

**How they showed.** In one run of all browser tests, beside two other suites, two tests on different clusters failed, both about 70 s after their files had begun.
A `signup` was unconfirmed after 10 s. And a device that had been linked just before two of three nodes were paused for 5 s failed its first `send` afterwards.
That test took 72 s, where it takes 12 s on a very busy machine, so the send seems to have waited out its 60 s. The harness kept neither the command's output nor the nodes' logs.

**The program was not the one that we thought.** It had been copied out of a build folder, and was taken for `5e351984`. It behaved unlike that commit in an unrelated experiment, and its strings date it between `f77613dd` and `dfff93b5`.
Thirty commits to devices and nodes followed, and by their subjects none mends such a stall.

**A wrong guess.** The test had just been told that a removal of that device had changed nothing. Had it taken effect after all, that would be a wrong answer. But such a device is refused at once, and does not wait.

**What did not bring them back,** at loads of 60 to 140 on 18 cores. The first two rows are on the program that failed, and the others on the code of `5e351984`.

| Attempt | Count | Slowest |
|---|---|---|
| The second test itself, in a browser | 124 | 14 s in all |
| Its steps through the command line, six accounts for each pause | 270 | No command over 6 s |
| Sign up, link and send, while each node is paused at random for up to 1.6 s | 1,207 | A sign-up of 10.6 s and a send of 8.2 s, at the same moment on one cluster, amid pauses. Both succeeded. |
| The same, with 35 s of stuttering and then calm, in case the end of a demotion did it | 335 | None over 3 s once calm. No node was seen to be demoted, so this shows little. |
| The second test's steps in the simulator, with late frames and a ledger | About 1,100 seeds, of three pauses each | 10 s from the end of the pause, with every tenth frame between nodes up to 400 ms late |

So nodes that are starved in turn can hold a sign-up for 10 s, which may be all that the first test met. Nothing explains the second.

**What changed.** A command that fails in these tests now prints its output and the end of each node's log. No limit was raised.
