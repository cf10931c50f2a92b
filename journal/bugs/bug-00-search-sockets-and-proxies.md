# Three everyday things did not work

| How it showed in 0.2.0 | Cause | Fix | Test |
|---|---|---|---|
| Search missed `café` if it had been typed in another Unicode form. | Texts were not brought to one form. | Both sides are folded: form, case and invisible characters. | `search_ignores_unicode_form_and_says_when_there_is_more` |
| Once the system had cleaned `/tmp`, commands failed beside a running `watch`. | [The owner's socket](../decisions/sharing-a-home.md) was made only once. | The owner makes its socket and lock file again when they go. | `commands_find_the_owner_after_its_socket_or_its_lock_file_is_cleaned_away` |
| Behind an HTTP proxy nothing was sent, and the error named the wrong cause. | Devices always dialled directly. | They [use the proxy](../decisions/reaching-a-node.md) that their environment names. | `a_device_signs_up_through_the_proxy_that_its_environment_names` |

## Attempts to break it
The three scripts that first showed these were run again, and all held. The folding was only read, for ẞ and the Turkish İ among others.

## Cost
Search folds each text that is not ASCII, and takes compatible characters for the same. A proxy that hangs delays a connection by 1.75 s, after
which the direct way is tried, so a proxy can't be relied on to hide a device's address.
