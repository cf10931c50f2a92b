# Small faults that have no script

**Found by** models that tested the clients, checked records of requests, and checked fixes. Most were seen once. The table below has those that were fixed on devices.

- `_@bo_`, `w/@bo` and `@bo--see` mention no one, while `@bo@example.org` mentions Bo.
- A link such as `https://x.example/compare/a...@bo` mentions Bo, since [a link now ends at such a mark](bug-0.4-ordinary-input-is-misread.md).
- `search "don't"` misses the same word with a curly apostrophe.
- Ctrl-C at the prompt for shares leaves the terminal with `-echoctl`, and with bracketed paste on.
- `cluster front` accepts an address with a path, and advises `--serve-app`, although the app needs an origin's root.
- `read` after a send exited 4 and blamed the network on a sound cluster. That happened three times, once behind 2,200 unread messages.
- A device had been approved, but had not synced when its account was closed. It warned of the closing, but its send was `unavailable`, and `--keep-trying` went on.
- A killed `group leave` had taken effect, and its repeat was refused.
- `cluster account close` can't name an account that a restore has lost, until that returns.

## Fixes on devices

| Fault | Cause | Fix | Test |
|---|---|---|---|
| Mentions | One character before the `@` decided, and nothing after the name did. | Underscores around a name are emphasis. A slash after `w`, `cc`, `and` or `or` makes no path. Any word did at first, until a model that checked fixes sent `node_modules/@bo`. A name before `@` and a host is a handle, and three dots end no link that has a path. | `emphasis_and_shorthand_mention_someone_and_handles_and_paths_do_not` |
| Apostrophes | No Unicode form joins them. | `search` folds curly marks to straight ones. Titles do not, since their hashes are stored. | `straight_and_curly_marks_find_each_other` |
| Ctrl-C | The signal ended the process at once. | Signals wait until the terminal is restored, and then have their usual effect. | `ctrl_c_at_the_prompt_for_shares_leaves_the_terminal_as_it_was` |
| `cluster front` | A front may have a path, and the app's address had the same type. | The app's address is refused with a path. | `only_a_front_that_does_not_serve_the_app_may_have_a_path` |
| `read` | The device's own message lay beyond a backlog, so the mark stopped short, which was called a failed sync. | It still exits 4, and says that unfetched messages stay unread. | `a_read_behind_a_backlog_does_not_blame_the_network` |
| A closed account's new device | Its commands waited to hear of the approval, and a closing was no answer. | A closing that is heard after the command began refuses it. | `a_device_that_has_yet_to_hear_of_its_approval_is_told_of_the_closing` |
| A killed `group leave` | The leaving was noted only when its job ended. | It is noted as it is sent. | `a_leaving_can_be_repeated_after_a_kill_at_any_moment` |
| `download`'s warning | By reading, the home changed hands between the sync and the saving of settings. | If that saving fails at once on a device that has not synced, the sync is repeated, at most twice. | `a_home_that_changes_hands_after_a_sync_gives_no_warning_of_unsaved_settings`, on a model of the device |

`@bo--see` is a valid name, so it still does not mention Bo. A name that follows a link's path and three dots no longer does. The page's colouring of names has its own rule, which we did not change.
