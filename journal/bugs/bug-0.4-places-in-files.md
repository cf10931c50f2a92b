# A picture or video gives away its place, or arrives changed

**Found by** a model that tested files, one that tried public sample pictures, and one that checked what the code assumes of its libraries.

**How it showed.** Android's videos kept `+48.8584+2.2945/`, which has no leading zeros. A town survived in UTF-16 XMP, in an AFCP trailer, in Photoshop's tag of a TIFF
and in a PNG text. A dark, uncompressed TIFF had 661 pixels changed, since the bytes 43 to 57 spell a position. A picture that was rewritten during `send` was saved as a
mixture of two versions. A WebP of 76 bytes aborted the command.

**Cause.** Records were found by searching all of a file's bytes for patterns. A narrow pattern misses places, and a wider one changes more pixels. Pictures and small files
were read once, so no change could be seen. `image` gives its WebP decoder no memory limit.

**Fix.** Each format's structure is walked (`client/src/files/location/`), and a record is blanked by what it is, whatever it holds. A file whose structure can't be read, or
that has a camera's track of positions, is refused. A file must have been left alone for 100 ms, its length and time of change must stay, and one that is held in memory is read twice.
A WebP's orientation is read with a limit.

**Options.**

| Option | Verdict |
|---|---|
| A library for each format | Those that we know either only read, or write the file anew. That moves the offsets on which MPF indexes, motion photos and MP4's sample tables rest. Not tried. |
| Blank all that follows a JPEG's end, or refuse it | Many phones put their maker's data there. The first loses data, and the second teaches people to keep locations. So such bytes go only if they show a sign of a place. They are never pixels of the image. |
| Hold a video in memory, as an image is | It is simpler, but takes several times 100 MiB in a phone's browser. `VideoSpan` leaves the media where it is. |

**What went wrong.** The first version of the fix lost two things that the search for patterns had caught: Apple's timed track of positions, and XMP's `shotLocation`.
A model that tested the fix found both. The first is now refused, and the second is removed. It also found places that no release had removed: in a drone's subtitles, and in the frames of a Motion JPEG video. Videos with such tracks are refused too. Reading the samples would refuse fewer, but subtitles spell a position in any way they like, so that would be a search for patterns again.

A model that tested clients found that a song called "Gratitude" lost its title, and that a text which began with "GIF89a" was blanked. The sign is now the whole word, a file with only sound loses nothing but its position, and a file with no zero byte is no picture. A first version spared every title and refused every track of chapters. A model that tested it found that podcasts were refused, and that a video kept a place in its title.

**Tests.** `client/tests/location.rs`, the tests of `on_disk.rs`, and `a_webp_whose_chunk_claims_gigabytes_is_sent_in_little_memory`.

**Cost.** A file that was written just now waits up to 100 ms. Videos of action cameras, drones and Sony's cameras, and those with subtitles, chapters or JPEG frames, need `--keep-location`, or to be converted.
