# Exit 0 means that the thing was done

A script has only the exit code. `send @bob "-honey and tea"` printed the help and exited 0, since the text began with `-h`.

| Option | Outcome |
|---|---|
| Take whatever stands in the text's place as text | A mistyped `--lines` would be sent to Bob. |
| Drop `-h` from commands that take text | `--help` can be a text too, and titles, labels and search words have the same fault. |
| Help exits 0 only if its word is exact, and the command has no other argument | Chosen. `send @bob --help` still prints the help, and exits 2. |

`search -h` and `send @bob --lines` are right uses as they stand, so a script still needs `--` before text that it did not choose. The test is `text_that_reads_as_a_call_for_help_is_wrong_usage`.

We then read every command of a device for other ways to exit 0.

| Command | Finding |
|---|---|
| `export`, `shares reveal`, `link --no-wait` | They exited 0 when their pipe was closed, if the output was short. They now fail. A list that `head` cuts short, or a send that was saved, still exits 0. |
| `history @name` | A name that no one has gave an empty history. It is now an error. |
| `read` | A mark could stop short of what was asked, and leave the chat unread. [Marks are now exact](read-marks.md). |
| `history`, `chats` and `search` in an outage | They warn, and print what the device holds, as the manual says. |

## Other wrong answers of the same review

- **A passphrase** was hashed as it came, so its other Unicode form was called wrong. A new one is composed first. Opening tries the composed form, the typed one and the decomposed one, so old homes open and `key.json` keeps its format.
  A wrong passphrase with accents costs up to three stretches.
- **Times** named no zone, so an export went back an hour when summer time ended. An abbreviation is ambiguous, so each time has its offset.
- **The manual's bot** skipped replies, which are the app's kind of content. A note in the manual would have left every bot that exists as it was, so `Content::text` reads them.
