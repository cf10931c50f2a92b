# Small faults that have no script

**Found by** models that tested the clients, checked records of requests, and checked fixes. Most were seen once. They are open, have no test, and were not traced unless a cause is given.

- `_@bo_`, `w/@bo` and `@bo--see` mention no one, while `@bo@example.org` mentions Bo.
- A link such as `https://x.example/compare/a...@bo` mentions Bo, since [a link now ends at such a mark](bug-0.4-ordinary-input-is-misread.md).
- `search "don't"` misses the same word with a curly apostrophe.
- Ctrl-C at the prompt for shares leaves the terminal with `-echoctl`, and with bracketed paste on.
- `cluster front` accepts an address with a path, and advises `--serve-app`, although the app needs an origin's root.
- `read` after a send exited 4 and blamed the network on a sound cluster. That happened three times, once behind 2,200 unread messages.
- A device had been approved, but had not synced when its account was closed. It warned of the closing, but its send was `unavailable`, and `--keep-trying` went on.
- A killed `group leave` had taken effect, and its repeat was refused.
- `cluster account close` can't name an account that a restore has lost, until that returns.
