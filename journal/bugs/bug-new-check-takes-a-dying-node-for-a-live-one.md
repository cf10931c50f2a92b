# The check took a dying node for a live one

A run of the black-box check found it. The check was wrong, and the product was not changed.

**How it showed.** Once, on a starved machine, `check mishaps` said that `cluster status` had exited 1 while a node was listening.
All three nodes had been killed during that command.

**The cause** was in the check. It held a connection to each node while `status` ran, and then opened another. If the first was still open and the
second was taken, the node counted as listening. But a killed process closes its sockets one at a time, the newest first and its port last.
So the command's connection had ended, rightly giving exit 1, while both of the check's tests still passed.

**The fix.** After exit 1, the check starts a TLS handshake on the connection that it held. A node counts as listening if it answers, refuses with an alert,
or stays silent for 2 s. Only one that ends the connection does not, so a running or frozen node is judged as before.

**The test.** A script gave one node 200 idle connections, killed it, and looked as soon as the newest had ended. The old rule called it listening 39 times
of 40, and the new rule never. The new rule called the running node listening all 40 times.

**Is it as strict?** A model that did not write the change read it, and found it so. The new probe runs only after exit 1, and excuses only a node that ends the held connection.
A live node that drops that idle connection at that very moment is excused too, as it was if it dropped it a moment earlier.
