# Bug 41: a UTF-16 file was saved as garbage

**How it showed.** `send --lines` refused the first line of a UTF-16 file, and saved the others with a NUL beside each
letter.

**Cause.** Each line was judged alone. Only the first has the byte-order mark, and Latin text in UTF-16 is valid UTF-8.

**Fix.** If the input starts with the mark of UTF-16 or UTF-32, every line is refused, with that cause. Refusing only once
would have left a script that counts answers waiting. Refusing any line with a NUL would have changed what UTF-8 input
may say.

**Test.** `every_line_of_a_utf_16_file_is_refused` in `crates/cli/src/input.rs`.

**Cost.** None.

**With no mark,** each line is judged alone. One of odd length is refused if it starts or ends with a NUL, which is half of a line break.
One of even length is refused if it ends with a wide carriage return, or if most of its high bytes are below a tab. The test is `a_utf_16_file_with_no_mark_is_refused`.
A first line of Chinese can have neither sign and be plain ASCII as well, and nothing tells those two apart.

## Attempts to break it

Files of Cyrillic and Latin lines in UTF-16 of both byte orders, and in UTF-32, had every line refused. UTF-8 with its
mark was saved. Taking a NUL at the start for a sign of UTF-16 was considered and dropped: a stranger could then make a
bot that forwards texts refuse all its lines.
