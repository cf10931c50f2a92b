# Podcasts are refused as videos, and a video's title keeps its place

**Found by** a model that checked [the fixes for places in files](bug-0.4-places-in-files.md). It is open.

**How it showed.** A podcast with chapters was refused as a drone's video, and a song lost a comment that had the word "latitude". A video whose title gave its position was sent with it.

**Cause.** Files were judged alike whether or not they had a video track. So the fix for subtitles hit podcasts, and the one for songs' titles spared videos.

**Fix and test.** There are none yet.
