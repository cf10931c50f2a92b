# Slow first sends on a busy machine

At `19362a38`, `check local` and `check restore` failed the judgement that a starting device sends in 2 s. The build was a
debug build, and the load was about 85 on 32 cores.

Five of 196 judged starts were slow. Four had just lost their caches, and one had just been linked. Their sends took up
to 3.9 s. Other devices' sends were saved meanwhile, in a median of 0.2 to 0.4 s, so neither the cluster nor the whole
disk had stopped. `status` took 0.9 to 2.7 s on the rebuilt homes.

Eight refusals at one instant were the queued lines of one `send @name --lines --timeout 2` on a rebuilt home. By their
ids, they were submitted 1.9 s after the command began. Before that, a send starts the device and looks up the name, and
the lookup counts against the first lines' timeout. They were refused for lack of time, and no device showed them.

To look for a regression, `check local` ran once with each of three builds, and passed with each. The release builds ran
at the same time on the same eight cores, with one seed. The figures are of the slowest send in each start.

| Build | Rebuilt starts | Median | Worst | Other starts | Median | Worst |
|---|---|---|---|---|---|---|
| Release, before the latest fixes | 5 | 0.19 s | 1.17 s | 85 | 0.09 s | 0.38 s |
| Release, after them | 7 | 0.18 s | 0.31 s | 87 | 0.10 s | 0.40 s |
| Debug, `f5fee0a0` | 10 | 0.18 s | 0.32 s | 80 | 0.05 s | 0.17 s |

The median of all sends was 0.01 s in that debug run, and 0.10 and 0.12 s in the failed ones. A rebuilt start that is ten
times slower takes 2 to 3 s, so starvation is the likely cause. The samples are small, the failure was not reproduced,
and the records don't say which step inside a device took the time. Neither the product nor the check was changed.
