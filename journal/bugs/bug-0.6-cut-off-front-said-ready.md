# A front that reached no node said that it was ready

**Found by** a model that tested delivery, with `cut_off_front_says_ready`.

**Cause.** It asked one node a second, and kept the earlier answers of the rest.

**Fix.** A node counts only while its link is not silent and can be made, which is looked at for all nodes every second.

**Test.** `a_node_whose_link_is_silent_does_not_count_until_it_is_heard_again`. It was written with the fix, and the script showed the failure.
