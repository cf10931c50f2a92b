# A display name could say "verified", and an override could reorder a text

Model reviews of profiles and of the page listed both.

## How it showed
A display name with a Cyrillic letter in "verified" was accepted. In the page, U+202E made a message or a device's label read backwards, although a terminal showed the character as an escape.

## The cause
The check compared letters and not their shapes. The page isolated each text from its neighbours, but left controls at work inside it.

## The fix
The check compares the name's skeleton, as Unicode's UTS #39 defines it. The page leaves embeddings, overrides and isolates out of every text that it draws or puts in a notification. Right-to-left scripts need none of them.

The tests are `no_name_spells_verified_with_letters_that_look_alike`, and "no direction override reorders a message" in the page's.

**Cost.** The tables of `unicode-security`. No list of look-alikes is complete, and a plain v resembles a tick, so a display name is still shown only beside its `@name`.

A model that checked this fix got a hair space inside the word accepted. Whole words that join up to "verified" are now refused too, whatever stands between them.
