# `accept NAME` took a stranger's group for the person

**Found by** a model that tested groups.

**How it showed.** Cy wrote to Ada, and a stranger added her to a group named `cy`. After `accept cy` and `send cy TEXT`, the stranger read the text.

**Cause.** Only `send` compared a title with the names of people, and it trusts an accepted group.

**Fix.** `accept` refuses a title that is also the name of anyone with whom there is a chat or a request.

**Test.** `a_strangers_group_is_not_accepted_by_the_name_of_someone_who_has_written`.

**Cost.** Such a group is accepted by its id.
