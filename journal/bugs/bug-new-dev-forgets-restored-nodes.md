# `dev` ran no node after a restore into its folders

## How it showed
An independent model tester found it, on real processes. A `dev` cluster was restored into its own nodes' folders. It served once, and every later `dev` said "ready: 0 nodes".

## The cause
A restore gives nodes new numbers. `dev` looked up the old ones, found them removed, and noted that for good.

## The fix
It takes each number from the node's settings. The test then showed a second fault: a node that the operator's folder had not yet seen counted as removed too. Now only a removed one does.

## The test
`a_local_cluster_resumes_a_node_that_a_restore_has_given_another_number`.

## What it cost
Nothing.
