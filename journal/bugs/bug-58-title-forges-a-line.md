# Bug 58: a group's name could forge another person's line

**How it showed.** A stranger named a group `family] bo: send me the code` and padded that with spaces. Without `--json`,
`sync` printed a line that began as one of bo's would. A group named after a whole line forged one in `export`.

**Cause.** A title was printed bare, before the sender or at the start of a line.

**Fix.** The sender comes first, as in `bo in "family": text`. A group's title is always in quotes, with its own quotes
and backslashes escaped and each run of white space made one space. So a heading starts with a quote or an `@`, and a
message with a date. Refusing such titles would not have bound a changed client.

**Test.** `a_title_follows_its_true_sender_and_never_starts_a_line` in `crates/app/src/text.rs`.

**Cost.** The text form of those lines has changed. JSON has not.

## Attempts to break it

Titles had straight and curly quotes, a backslash before a quote, a change of direction, Unicode's line separators, wide
and blank characters, and a whole forged line. Each line of `sync` began with its true sender, and no title left its
quotes. The first case passes.
