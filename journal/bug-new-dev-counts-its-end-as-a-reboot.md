# `dev` could not start again after one node's data was wiped

## How it showed
An independent model tester found it, on real processes. After an orderly stop of `dev`, with one of three data folders emptied, the other two nodes did not serve, and `dev` gave up after 60 s. After `kill -9` the same steps worked.

## The cause
A local cluster deleted its nodes' counters as it ended, which is right for a test's. For `dev` it made each stop a reboot of every machine, after which two nodes can't vouch for their disks beside an empty one.

## The fix
`dev` keeps the counters, as any other node does.

## The test
`dev_outlives_a_node_and_resumes_its_cluster` now empties a folder before its last start.

## What it cost
A small file for each node stays in `/dev/shm` until the machine reboots.
