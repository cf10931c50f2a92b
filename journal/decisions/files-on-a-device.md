# Files on a device

A device had to send files of up to 100 MiB with little memory, resume after a kill, and never hold up a text, in a process and in a browser alike.
[The nodes' side](files-on-nodes.md) is a separate entry. Only the chosen options below were built.

## Where pieces travel

| Option | Verdict |
|---|---|
| The device's one connection | A text would wait behind each mebibyte, which takes 8 s at 1 Mbit/s. |
| A socket in the runtime | It would need its own dialling and failover, and the simulator would not see it. |
| **A second `Session` in the pure device** | It reuses those. Encrypting and hashing stay outside the device's task, and a process that does not own the home sends the same commands. |

In the page's queue, a chat's files have a lane of their own. An upload is not a try, so it can be discarded at any moment.
Every try begins by asking which pieces are missing, and the shard refuses a message whose file is not whole. So nothing that is sent again after a restore claims lost pieces.

## Resuming

The page keeps encrypted pieces in plain files, with their keys in the vault. We did not put them in SQLite, where each would be synced on the device's own task.

The command line keeps nothing, because the user still has the file. Its key is derived from a secret of the device's, the chat and the contents. So a repeat finds its
pieces, and `--key` sees the same message. That costs a third reading of the file, and tells the nodes when one device sends the same file to a chat twice.
The nonce is a counter, so each later reading is checked against the first before anything leaves. A download checks an old part by encrypting it again.

A forwarded file keeps its key, and its pieces pass through unopened. A new key would need the whole file twice, and its size would give the forwarding away anyhow.

## Locations

Encoding an image again would lose quality, and needs decoders in the browser's module. A parser for each container would miss the second image and the video in a
motion photo. So records are found by their signatures and blanked in place.

We sent 39 files: camera and phone originals from Debian's `forensics-samples-files` and from the npm packages `exif` and `exif-parser`, and conversions of them.
ExifTool found location tags in 24 before, and in none after. ImageMagick and FFmpeg found the same pixels and streams in all. That trial found two faults first.

- We had dropped a PNG's chunks, after noting the file's size, and the send panicked. The unit tests had called only the cleaner. It now takes a slice, so it can't change a size.
- We had left videos out, and a phone's video held the same position as its photos. A video is now cleaned piece by piece, with 256 bytes of margin, so it need not be in memory.

## Speed

`scripts/time-files.sh` and `crates/ui/tests/timing-files.js`, on release builds and three local nodes. The 32 cores and the disk were shared, at loads of 28 to 73, so the times are rough.
A command's time includes its start, which for a text was 26 to 117 ms.

| | First | Then |
|---|---|---|
| Command, 100 MiB up | 0.42–0.60 s, 66–71 MiB | 0.66–1.29 s, 59–65 MiB |
| Command, 100 MiB down | 0.23–0.45 s, 49–52 MiB | 0.39–0.59 s, 45–48 MiB |
| Command, 200 KB photo up, and down | 37–139 ms, 27–82 ms | 60–194 ms, 55–106 ms |
| Served page, 100 MiB up, and down | 7.8–8.1 s, 1.8–1.9 s | 1.9–2.3 s, 1.3–1.7 s |
| Served page, the photo | 108–173 ms, 13–21 ms | 196–214 ms, 26–45 ms |
| Browser's device, 100 MiB | 8.9–10.0 s, 3.2–4.3 s | 5.9–7.0 s, 5.7–6.4 s |
| Browser's device, the photo | 181–243 ms, 31–56 ms | 227–255 ms, 49–73 ms |

The second column was taken at about twice the load, after three changes.

- Four pieces are in flight, where six were. That saved about 7 MiB. A command that sends a text takes 33.
- The served page posts a `Blob`, and not a copy of its bytes. Some of that gain may be the test driver's, which watches requests.
- A browser's tunnel may hold 1 MiB unsent, where 128 KiB in each poll of 10 ms capped it at under 20 MB/s.

On an otherwise idle 32-vCPU machine, before `385143bb`, the same scripts gave this. The commands ran seven times, and the pages three.

| | Up | Down |
|---|---|---|
| Command, 100 MiB | 0.47–0.55 s, 60–63 MiB | 0.24–0.30 s, 44–46 MiB |
| Served page, 100 MiB | 0.95–1.07 s | 0.69–0.75 s |
| Browser's device, 100 MiB | 4.1–4.5 s | 4.6–5.1 s |
| Command, a photo of 183 KB | 44–59 ms | 30–37 ms |
| Served page, the photo | 88–124 ms | 11–12 ms |
| Browser's device, the photo | 117–152 ms | 29–45 ms |

We had expected a browser's download to be bound by its cryptography, but a profile showed that to be under 1 s, and the worker's own code idle for two thirds of the time. The front was sending messages of 4 KiB.
After its first mebibyte, a tunnel now sends 32 KiB, so idle ones take no more memory. In three pairs of development builds at a load of about 120, the download fell from 9.5, 10.4 and 8.4 s to 7.0, 4.1 and 4.2 s.
It has not been timed again on an idle machine. An upload is as it was: it is encrypted twice in WebAssembly, and is stored whole before it leaves.

The module grew from 1.99 to 2.08 MB. Thumbnails are made by the browser there, and by the `image` crate in a process.

## One failure that we did not explain

Once, under load, a browser test found no thumbnail on a video that it had sent. About 280 further sends did not show it again. We changed the two steps that could
lose one silently: a frame is now asked for until it comes, and a thumbnail is put in the page before it loads. The test has since passed 18 times.

Later, 480 thumbnails in twelve fresh browsers, at a load of 130 on 32 cores, all came within 60 ms. Reading found two more ways to lose one. The page asked the device for it only once, and kept the empty view.
It now asks again, and a test fails the first request. And the 5 s that a video gets went by the clock, so a frozen page could use them up. They are now counted in tries. We don't know that either was the cause.
