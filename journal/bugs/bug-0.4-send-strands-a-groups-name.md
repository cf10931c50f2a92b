# A send after a restore stranded a group's name

**Found by** a model that checked a record of requests against every promise.

**How it showed.** A restore lost a renaming. The admin's first command was a `send` elsewhere, and the members then kept the old name however often everyone synced.

**Cause.** That process gave the fact back, and ended before the key record that holds the name. Only its memory knew that one was due.

**Fix.** That is stored before the facts leave, and each later process tries again until a record has followed them. A sync waits while such a call is on its way, but not while the record waits for anything else.

**Test.** `a_lost_title_returns_with_a_sync_although_an_earlier_process_gave_its_fact_back`.

**Cost.** The next process checks that group's log once more. If the admin has also left, no member may have the name, and one must give it again.
