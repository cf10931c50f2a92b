# `cluster remove` let the last nodes with a bucket go

**Found by** a model that tested the operator's tools.

**How it showed.** Three nodes joined without `[files.s3]`, and the old three were removed. Downloads said that files were lost.

**Cause.** The removal waited for a hand-over, and a node with a bucket hands nothing over.

**Fix.** The removal of a node with a bucket waits while a node that stays has none, and names that node. `--give-up-files` ends the wait.

**Test.** `a_node_with_a_bucket_may_go_only_if_those_that_stay_have_one`.

**Cost.** Halfway through a switch to a bucket, a node that has switched can't be removed.

**Different buckets** were still not noticed. Comparing settings would not do, since one store may have an endpoint on each machine. So the removal also waits until a home that stays has found every piece, which was already asked for a silent node.
A home saves the address of its bucket with its progress, and looks again if that has changed. `a_node_with_a_bucket_may_go_only_once_a_home_that_stays` shows the wait.

**Homes of 0.4.0** never look in their bucket, and were not waited for. They now count as not having found the pieces, so the removal waits until they are upgraded.
`a_node_with_a_bucket_may_not_go_on_the_word_of_homes_of_0_4_0` shows it. `safe-to-stop` [asks them for each piece](bug-0.4-checks-approve-losing-a-file.md).
