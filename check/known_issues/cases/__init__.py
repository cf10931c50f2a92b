"""All cases, with the longest first."""

from check.known_issues.case import Case
from check.known_issues.cases import backups, commands, wakeups

CASES = [
    Case(wakeups.a_message_from_a_suspension_wakes_when_that_ends, depends_on_timing=True),
    Case(backups.restored_nodes_use_the_key_that_restore_was_given, depends_on_timing=False),
    Case(commands.a_send_is_settled_after_a_power_cut, depends_on_timing=False),
    Case(wakeups.a_message_that_watch_has_shown_wakes_no_one, depends_on_timing=True),
]
