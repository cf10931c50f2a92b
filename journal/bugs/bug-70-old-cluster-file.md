# An old cluster file cut a working device off, and a sleeper could not be given a new one

## How it showed
After the nodes had moved, a repeated `signup` with the first `cluster.json` was refused, but left the device with only
the old addresses. And no command took a new file for a device whose nodes had all gone.

## The cause
For each node's number, the file's address replaced the one that the device had learnt.

## The fix
A file only adds addresses. The device can't tell which of two addresses for one number is the newer, and its dials go by
number, so the file's gets a spare number. The cluster's own list replaces them all at the next sign-in. Applying the file
only after the command has been judged would not have done: a refused `link` was the one way to mend a sleeper, and
a program that passes its file at each start has no command to judge.

`device use-cluster FILE` is the command for a sleeper, and the errors for a cluster out of reach name it.

## The test
`an_old_file_takes_no_address_from_a_device`, in the simulator.

## What it cost
Until that sign-in, a device also dials the file's dead addresses.

## Attempts to break it
We reran the case, and gave `device use-cluster` the file of another cluster, another JSON file, a file with no nodes and
one with only a dead address. The first three were refused with their cause, and after the last the device still sent.
