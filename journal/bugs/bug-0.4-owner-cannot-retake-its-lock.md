# A command kept a home's owner from its new lock file

The test `commands_find_the_owner_after_its_socket_or_its_lock_file_is_cleaned_away` failed once on a busy machine. After the lock file was deleted, a `send` beside a running `watch` said that the home was open in another process.

We found the cause by reading. The command took the new lock, failed to open the device, let go for 3 ms and began again. The owner tries for that lock every 2 s, so it had about five chances, and a slow command held the lock most of the time. The command now lets go for 200 ms. `a_command_that_cannot_open_the_device_leaves_the_new_lock_file_to_its_owner` holds the device open and counts the claims on a paused clock. It allows six in a second, and saw 334 without the pause.
