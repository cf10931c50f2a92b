# A policy that was answered `done` left a weaker request signed

A model that tested accounts showed it on real processes.

## How it showed
The owner asked for `--grant 1`, and then set `--grant 2`, which was done at once. A third device signed the first request, and `grant` was 1.

## The cause
Setting the value in force wrote nothing, and looked at no waiting proposal.

## The fix
`policy set` first declines each proposal that its device has signed and that gives another new value to a number that the command names.

`setting_a_number_takes_back_the_devices_request_for_another_value_of_it` shows it.

**Cost.** `policy set` takes two more round trips.
