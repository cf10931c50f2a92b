# Where the time goes

## The question

With 2 million devices connected through fronts, at 10,400 sends and 3,100 returns a second, how long does a message take while a node dies, and what takes that time?

One machine of 32 vCPUs holds an eighth of that. The whole has 4 million sockets on each side of the fronts, which take over 300 GB with their generators.
It also has what an eighth lacks: each node has a link to each of 320 fronts, and a dead node's devices and shards go to 23 others. Only many machines can show that.

Before it, a few machines at the same density are to say how many packets a machine can pass, since that decides their size.
