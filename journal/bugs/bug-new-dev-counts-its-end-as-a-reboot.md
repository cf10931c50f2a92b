# `dev` could not start again after one node's data was wiped

## How it showed
An independent model tester found it, on real processes. After an orderly stop of `dev`, with one of three data folders emptied, the other two nodes did not serve, and `dev` gave up after 60 s. After `kill -9` the same steps worked.

## The cause
A local cluster deleted its nodes' counters as it ended, which is right for a test's. For `dev` it made each stop a reboot of every machine, after which two nodes can't vouch for their disks beside an empty one.

## The fix
`dev` keeps the counters, as any other node does.

## The test
`dev_outlives_a_node_and_resumes_its_cluster` now empties a folder before its last start.

## A bug that the fix caused
An independent model tester found that a stopped folder which was put back from a copy no longer started: the counters in `/dev/shm` were ahead of every disk. `dev` now moves each counter to a file beside its node's folder as it stops,
and back as it starts, so a copy has the counts that go with its data. `a_copy_of_a_stopped_clusters_folder_has_its_own_counts` shows it.
The file was first inside the node's folder. Another tester put back two of the three folders, which then went unnoticed and lost saved messages.
The same test puts back one node's folder, and fails if the file is inside it.

## What it cost
A small file for each node. If `dev` was killed, its counters stay in `/dev/shm`, so a copy that is put back then is still taken for an old disk until the machine reboots.
