# After a rollback, a new admin forgot a member whom it had added

## How it showed

An independent model tester found it, on real processes. Ada adds Bob and leaves, and Bob adds Cyd. A rollback loses all three changes. Bob then listed only himself, and Cyd's sends were refused for good. Version 0.2.0 does the same.

## The cause

Ada repeats Bob's joining, and a record that lets an account in overrides the joinings that the log lacks. [A repeat was exempt](bug-60-departed-admin-returns.md#the-stories-that-still-failed), but only if its date was below its place and no rollback had used that date again.

## The fix

A repeat of a stay that the device already holds overrides no lost joining, whatever its place. `a_joiner_whose_joining_is_repeated_after_a_rollback_remembers_who_joined_after_it` fails without the fix.

**Cost.** After a rollback, a device that slept through its own removal and return can take the repeat of that return for one of its earlier stay. It then remembers the members of that time, as any device that has slept does.
