# A distant device gets bursts slowly through a front

**Found by** a model that tested limits.

**How it showed.** At a round trip of 0.3 s, 1,000 texts of 2 kB took 3.6 to 3.9 s to show, against 0.3 to 0.4 s in 0.6.0. At 0.8 s they took 9.4 s, against 0.5 to 0.7. A file of 5 MB took about twice as long.

**Likely cause.** [The window for pushes](bug-0.6-flood-through-a-front-holds-off-a-removal.md) grows only while pongs come within `PushWindow::PROMPT`, which ignores the line's round trip. Past 350 ms it never grows, and past 700 ms it halves.

**Still open,** and it has no test.
