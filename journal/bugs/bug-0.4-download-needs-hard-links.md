# A download failed at its end in a shared folder

A model that tested ordinary input found this, by making hard links and flags for renaming fail. A finished file got its name by one of those two, so that it could replace no other file.

Where both fail, the name is now taken with an empty file, which the finished one replaces. A kill between the two steps leaves that empty file. Recovery kits and a home's key file get their names in the same way. The finder's script passes, and `a_plain_rename_replaces_no_file` tests the new step.
