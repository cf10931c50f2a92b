# A restart made a node forget that its disk was old

## How it showed
One disk was put back, one was wiped, and the third was behind. The shard rightly waited for an operator, until the waiting node
was restarted. It then went on without a saved message, and status was healthy.

## Cause
In 0.2.0 the knowledge was only in memory. [Incarnations](../decisions/incarnations.md) had already put it on the disk.

One form was left. After a reboot, only a peer that saw more of the node's writes can tell that its disk is old. The node compared
that report with what its disk held at the *latest* start. If it was restarted before it met that peer, the report was about an
earlier incarnation, and was ignored. Two old disks then passed for a power cut, and saved commands were lost.

## The fix
A start that nothing vouches for stores how far the disk had come in the incarnation that it ends. The disk keeps all of
these, and a peer's report is compared with all of them. They are dropped once the disk is known to be old, which is stored in the same write.

The peer had the same fault. It remembered only the node's last run but one, so a run that ended before it had heard the report
took that report's place. A peer now remembers the node's last four incarnations.

## Tests
`restarts_do_not_hide_an_old_disk_from_a_peer_that_saw_more` restarts and reboots two old disks, before and after the peer's
report. It lost commands before. `a_peer_that_saw_more_still_tells_after_a_run_too_short_to_hear_it` shows the peer's side.
`when_every_disk_goes_back_the_nodes_say_so_and_wait` covers a disk that the counter shows to be old.

## Cost
One more key in the log, of about 15 bytes for each reboot, and up to 50 more bytes in a heartbeat to a node that has often rebooted.

## Attempts to break it
A model review broke the first version, which kept only the last 16 ends. In a container without its host's `/dev/shm`, each turn of a
crash loop is a reboot. The seventeenth made a node forget the end that the peer's report was about, and two old disks then lost saved
commands. `no_number_of_reboots_hides_an_old_disk_from_a_peer_that_saw_more` reboots them 200 times.
