# `send --stdin` changed line breaks

**Found by** a model that tested the command line.

**How it showed.** One text arrived with CRLF as an argument, and with LF from standard input.

**Cause.** The input was read as lines, which were joined again.

**Fix.** It is read whole, and loses only a byte order mark and its last line break. A terminal shows both kinds of break alike.

**Test.** `a_text_from_standard_input_keeps_its_line_breaks`.

**Cost.** None.
