# `verify` printed the secret in a URL

**Found by** a model that tried public bug reports, by hand.

**Cause.** Only `--credentials` made a command parse the URL. Without it, the URL was repeated in the error.

**Fix.** Every command that takes a backup's place refuses a URL with a user, a query or a fragment, and does not repeat it.

**Test.** `a_url_with_a_secret_is_refused_and_not_repeated`. It was written with the fix.
