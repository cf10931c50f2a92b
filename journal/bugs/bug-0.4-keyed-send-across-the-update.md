# A keyed send of 0.4.0 can be refused when 0.5.0 repeats it

**Found by** a model that tested the clients. In 0.6.0 [such a refusal names the saved message](../decisions/one-send-command.md#a-used-key), and the second try is gone.

**How it showed.** Version 0.4.0 saved `send --key K --file photo.jpg`. After the update, the same command said that the key had
been used for another text. It takes a file with a place that only 0.5.0 removes, or a text with CRLF on standard input.

**Cause.** A key is compared by the bytes that were sent, and the two versions make different bytes of that input.

**Fix.** If input with CRLF is refused as another text, it is tried once more with bare line feeds. For files, none has been tried. To recognise the repeat, the program would have to keep the old way of removing places. To accept
any text under an old key would call a message saved that never was. Let keyed sends finish before an update, or read `history`.

**Test.** `a_keyed_text_is_the_same_text_with_crlf`, and `known_issue_a_keyed_file_that_was_saved_with_its_place_can_be_repeated_without`. In both, today's program sends the earlier bytes.

**Cost.** A key that 0.5.0 used for a text with LF also answers `saved` for the same lines with CRLF on standard input. A model that checked fixes found that, and `known_issue_a_key_of_this_version_is_refused_for_other_line_breaks` shows it. We kept the second try, since calling a saved message refused is worse.
