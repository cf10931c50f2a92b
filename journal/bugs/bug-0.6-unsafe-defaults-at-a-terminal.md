# A new home was unencrypted, and a thief's acts stayed, unless the user knew an option

- **Found by:** a model that read the known bugs.
- **How it showed:** With no keyring, a home got only a note. A removal only named `--undo-hours`.
- **Cause:** Neither asked the person who was there.
- **Fix:** At a terminal, a new home asks for a passphrase. A removal asks when the theft was, after it has been made and only if the device did something, so no question delays it.
- **Cost:** A script that has a terminal on all three streams, and no `--json`, now meets these questions.
- **Test:** `a_new_home_with_no_keyring_asks_a_person_for_a_passphrase_and_a_script_for_none` and `a_removal_at_a_terminal_asks_when_the_theft_was`. They were seen to fail with the fix taken out.
