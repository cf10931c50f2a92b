# A history larger than memory

## The run
`workloads/deep-history.toml` on six machines with one vCPU and 4 GiB each, `--memory-mib 1536`, and six generators.
The network's tunnels share that one vCPU. The build was `5363d71`, and the generators played other workloads too.

| | |
|---|---|
| Stored on the emptiest node | 12.8 GiB, 3.3 times its machine's memory |
| Most resident memory of any node | 1.05 GB |
| Filling it | 620 s |
| Checked | 4.8 million shows, all history among them, with no violation |
| 2,600 sends a second, with new devices reading history | p50 18 ms, p99 78 ms |
| The same while 15 sleepers a second read 9 MB each | p50 233 ms, p99 5.1 s; a sleeper took 12 s (p50) |

With a seventh of the history, all in memory, the same machines gave a calm p99 of 84 to 92 ms. So history that lies
still costs nothing that showed. Half the messages are 32 to 64 KiB, to fill the disks in time. The index is therefore
small, and this says nothing about an index larger than memory.

## Pages in front of messages
The sleepers asked for about 135 MB a second, which was more than these machines could move. Each gateway had some 200
calls open, and a full page is 512 KiB. Pages share the nodes' links with live messages, and the limits counted only calls.

A gateway now keeps about 4 MiB of pages on their way, judging by the latest ones, and the rest wait in line
(`7167b79`). There was time only to compare on the smaller history, with the same rate of sleepers, one run each:

| | Before | After |
|---|---|---|
| Others' p99 while they wake | 647 ms | 297 ms |
| A sleeper's catching up, p50 and p99 | 0.95 s, 5.3 s | 0.63 s, 2.2 s |
| One device reading a million messages, on one busy machine | 15.2, 12.4 s | 14.1, 14.0 s |

That is still 3.5 times the calm p99. A second link for bulk traffic would be the next thing to try. One node read
13 GB from its disk over the run, with the kernel reading 8 MiB ahead; advising it against that was not tried.

## The lab's own mistake
Setup first waited for the *oldest* unsaved message before handing out another. One refused sender then held up all,
and the fill ran at half the speed.

## At full size, with the bound
On `5d0d0ab` the whole workload gave, while the sleepers woke, a p50 of 172 ms and a p99 of 13.3 s, against 233 ms and
5.1 s before. A sleeper took 20 s, against 12. The machines were others, and slower: setup took 761 s, against 679. So the gain
of the small trial did not carry over to the tail. When the demand for bytes never lets up, the line stays full, and a
live message that needs one short read probably waits in it or is refused. Short reads need a line of their own.

## A line for short reads, and pages that yield
Two changes went in together (`e9aa321`). A reader that has had under 256 KiB lately goes in a quick line with read threads of
its own. And the bytes of bulk pages on their way are no longer fixed. No node knows whether the link, the disk or the CPU runs out
first, so a gateway watches how long its messages take to be saved, and gives pages less whenever that doubles.

| While the sleepers wake | Before | After |
|---|---|---|
| One machine: others' p99 | 33 s | 0.6 s |
| Separate machines: others' p50 and p99 | 172 ms, 13.3 s | 32 ms, 119 ms |
| Their p99 in the phase before | 86 ms | 30 ms |
| A sleeper's catching up, p50 and p99 | 20 s, not recorded | 7.9 s, 113 s |

The later machines (`54c8ed6`) were about twice as fast, so compare each with its own calm: 155 times became 4. The price is in the last
cell. The demand is for more bytes than can move, and now the sleepers wait, where everyone did. A new device's history waits with
them (p99 79 s). A model review then found that such a wait had no end, though a device drops its link after 30 s, so a read is now refused after 10 s
in a line (`09c687a`).

With that, two more runs gave a sleeper's p50 and p99 as 8.5 and 101 s (`011045b`), and 2.1 and 61 s (`6fe8594`). Others' p99 was 153 and 121 ms. The
builds hardly differ here, so that is the spread between runs. Why a few sleepers wait thirty times the median was not traced.
