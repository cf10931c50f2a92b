# A new home was served by the device that had been at its path

**Found by** a model that tested accounts and homes.

**How it showed.** A home was moved aside while its `watch` ran, and another account signed up there. Its sends went out from the first account.

**Cause.** An owner that could no longer be found advertised itself again, in whatever folder then had the path. A follower would have opened that folder too.

**Fix.** Each process keeps a handle on the vault that it opened. It listens again, or takes the device over, only if the path still leads to that file. Otherwise its commands fail and say why.

**Test.** `the_processes_of_a_home_that_was_moved_aside_do_not_serve_the_next_one_there`.

**Cost.** A running command no longer outlasts a move of its home.
