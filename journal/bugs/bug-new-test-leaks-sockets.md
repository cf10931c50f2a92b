# One test's sockets used up the open files of another test's node

## How it showed
`silent_sockets_neither_use_up_the_open_files_nor_keep_others_out` failed once in a run of its whole suite. Its node, which is allowed 256
open files, ran out of them. Alone, that node peaks at about 175.

## Cause
`one_address_that_stalls_its_handshakes_holds_up_only_itself` runs beside it, and opened 101 sockets without close-on-exec. A node that was
started at that moment inherited them. Starting the first test with 101 inherited descriptors gives the same failure.

## The fix
Those sockets are closed on exec. Neither test's limits, load or checks have changed, and nor has the node.

## Cost
None.

## Attempts to break it
A model review read the change, which alters only the sockets' flags, and found no other test that makes sockets that way.
