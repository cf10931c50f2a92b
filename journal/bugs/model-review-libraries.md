# Model review: what the code assumes of its libraries

A model that had written none of it read the replication, disk, TLS and device-storage code beside the
source of the libraries under them. It is not an audit. The simulators replace these very libraries'
disks and sockets with memory, so nothing else looks at this seam.

Versions: `raft` 0.7.0, `raft-engine` 0.4.2 and `lsm-tree` 3.1.10, whose source was read. The use of
`rustls` 0.23, `rcgen`, `tungstenite` and SQLite was judged from the calling code and their known
behaviour, without reading their source, so those rows are the weaker ones.

## Defects

| Defect | How it was shown | Fix |
|---|---|---|
| **A full disk, then a kill, emptied the node.** Out of space, `raft-engine` creates its next file, fails on the header, and later goes on in the old one. At a start the old file is no longer the last, so its preallocated tail counts as damage. | On a 24 MiB tmpfs: 1,994 entries written, none there after a reopening | `457b0ba` removes the unstarted file |
| **Idle sockets stopped every node.** Up to 8,192 handshakes were allowed, but 1,024 descriptors were reserved. The next flush got `EMFILE`, which counts as a failed disk. | With a limit of 4,096 files and 4,200 silent connections each, all three nodes exited within 36 s. After the fix all three stayed up, and saved a send afterwards. | `175fe5e` |
| **A reused log file could replay old votes and entries.** After a crash before a file's header, recovery rewrites it in format 1, whose checksums ignore the file's number. The library never reuses such a file; our spares did. | Two staged crashes: 20 was written, 8 was read | `457b0ba` |
| A failed compaction's files stay until the next start, so it could keep a disk full. A refused thread during recovery counted as damage. | By reading | `457b0ba` |
| Settings and keys were renamed into place before they were synced. | By reading | `175fe5e` |
| A new home's name was not synced in its parent, and macOS needs `fullfsync`. | By reading; not tested with a power cut | `05f3b00` |

## Assumptions that held

| Library | Assumption | Checked against |
|---|---|---|
| `raft` | Only a leader's messages may leave before the write; votes and acknowledgements wait for it | `RawNode::ready`, `on_persist_ready` |
| | An answer to a heartbeat may go early | `handle_heartbeat_response` never moves `matched` |
| | Nothing is applied before it is durable here, so a flush can't outrun the log | `next_entries_since` |
| | A winner's log is all persisted, which the library asserts | `become_leader`; its vote requests queue behind its entries |
| | With no ticks there is no lease, and reads don't need one | `step`, `MsgReadIndex` in its safe mode; older terms' answers are dropped, so tokens may restart |
| | A restart can't be two changes of members behind | `hup`; the commit index is saved with each change |
| | A hand-over that is given up can only cause an election | `MsgTimeoutNow` |
| | The log's errors reach no `fatal!`, and a short read is allowed | `slice`, `term`, `maybe_send_append`, `find_conflict_by_term` |
| `raft-engine` | A batch is atomic, and durable on return; a failed fsync panics | `Engine::write`, `LogFileWriter::sync` |
| | A new file and its folder are synced, and the old one is cut to length first | `rotate_imp` |
| | Only the last file's end is forgiven, and the last batch's entries are checked too | `recover_queue_imp` |
| `lsm-tree` | An ingestion is atomic and durable: tables, their folder, the manifest, then `current` | `Ingestion::finish`, `persist_version` |
| | The first hit among runs is the newest, as the hidden-interface `get` assumes | `optimize_runs`, `get_internal_entry_from_tables` |
| | Sequence numbers go on rising after a restart | `get_highest_seqno` includes an ingested table's own |
| | All of that together | A throwaway test against a `BTreeMap`: 1,440 writes with deletions, 36 openings, concurrent compaction and pinned ranges |
| Segments | A run and its folder are synced before the index names it, and the index and checkpoint are one write | `Segments::append`, `State::write` |
| TLS | A peer's number and the operator's role are bound to names in a verified certificate; a device has none | `pki.rs`, `front.rs` |
| | The exporter is unique to a connection | TLS 1.3 only, with resumption off at both ends |
| WebSocket | A frame or message over the limit is refused at its header, both ways | `websocket.rs`, `link.rs` |
| SQLite | A commit survives power loss, and the vault is never behind the cache | WAL with `synchronous = FULL`; the vault commits first |

## Left as it is

- A reused log file's tail is old message bytes, and CRC32 has no key. A sender who guessed a file's number
  and the very offset of a crash could plant a batch for recovery. `raft-engine`'s own reuse shares this.
- A read of keys that fails for a passing reason still has its replica rebuilt. The machine has by then taken the key for
  absent, so what it holds in memory must go in any case. That costs a copy, and loses nothing: the old data is kept until the
  new is in place, and is opened again if the shard finds no leader without it.

A third has since been fixed. Shares were deleted and then scrubbed in two steps, and a crash between them left an encrypted
copy in the vault's files. The deletion now carries a note, by which the next start finishes the scrub.

## Following the manual

From a clean clone, the demo, the README's commands and both example bots worked as written. About 70
careless commands gave no panic; five answers were made plainer. No losing design was left in the tree, one
unused function was, and the blocks that repeat are signatures and short lists.

Two losses had one cause, a command that forgot something once its line was *queued*:

- New recovery shares were erased before they were printed. With the output on `/dev/full`, the account
  would be left with shares that no one had seen. They now stay until the printer confirms.
- `sync` marked 512 messages as shown at a time, ahead of a queue and a buffer. It now waits for each part
  to be printed, and takes what waits in eighths.

| 40,000 messages by `sync`, release build, busy machine, five runs | Time | A kill loses at most |
|---|---|---|
| Parts of 64, one fsync each | 0.86-2.9 s, median 0.89 | 64 |
| With `--after`, which marks nothing | 0.62-0.80 s | None |

A mark for each message would take 40,000 fsyncs, and a mark without one would show messages twice after a
power cut. Neither was built.

The test for the shares then failed in about half its runs, and the product was at fault: the warning that
shares are unshown is raised while the device opens, and a command reported only warnings newer than its own
start. The browser test failed once in 38 runs, with its output lost, and the cause is not known.

## Second review

Another model read the uses of libraries that changed from `6c1b559` to `5d0d0ab`. It is not an audit, and it
found no defect in them. It ran no test of its own here.

| Library | Assumption | Checked against |
|---|---|---|
| `ed25519-zebra` 5.0.1 | A batch accepts just what single checks do | `batch::Verifier::verify` and `verify_prehashed`: both need a canonical `s`, decompress alike, and multiply by the cofactor |
| `lsm-tree` 3.1.10 | A table can be opened a second time behind an empty cache, keeps its sequence number, and deletes no file when dropped | `Table::recover`, `Table::range`, and `Drop`, which goes by each handle's own `is_deleted` |
| `tokio-rustls` 0.26.6 | `into_stream` answers the hello before anything is awaited, so a turn covers the costly step | `StartHandshake::into_stream_with`, which calls `into_connection`; the source of `rustls` was not read |
| `mimalloc` | Option 15 is the purge delay | Both headers in `libmimalloc-sys` 0.1.49 |
| `raft` | Dropping a pre-vote, or allowing a longer silence, can only delay an election | The calling code only |

Not read: how `replica` counts healthy voters, the server's `local/`, `process.rs` and `mod.rs`, and the end of
its `devices.rs`.

Two things to know. Whoever offers the peers' protocol name skips the queue for handshakes, since no certificate
has been seen by then. And marking lines as shown reads Linux's boot id, so `sync` and `watch` need Linux; the
manual said any Unix, and now says so.

## Third review

A model that had written none of it read what the first two left: the uses of TLS, WebSocket and SQLite, this time beside
the parts of those libraries' source named below; the server's `local/`, `process.rs` and `mod.rs`, and how `replica` counts
healthy voters. The end of `devices.rs` is still unread. It is not an audit.

It found one defect. `rusqlite` opens with URIs enabled, and its bundled SQLite is built with `SQLITE_USE_URI`. So
`--home file:x` looked for its databases in `x`, outside the lock. The path now starts with `./` (`8cedf01`).

| Library | Assumption | Checked against |
|---|---|---|
| `rustls` 0.23.49 | `Stream` can feed it a whole read, if it takes the plaintext after each step | `read_tls` fails only on a full plaintext buffer, and returns 0 after `close_notify` |
| | A link between nodes outlives its traffic keys, though `Stream` never asks for new ones | `send_plaintext` refreshes them between records; data resets the limit of 32 key updates |
| | A node gives out nothing to resume with | The default ticketer makes no tickets, and storage and tickets are turned off |
| | `is_behind` may check only the name | `verify_server_name` checks nothing else; `verify_client_cert` has checked the chain and the usage |
| `rcgen` 0.14.12, `webpki` | No clock can make a certificate invalid | Leaves run from 1970 to 4096. The authority starts in 1975, but a `TrustAnchor` keeps no dates. |
| `tokio-rustls` 0.26.6 | Taking a stream apart loses no bytes | `into_inner` returns the socket and the session, which holds any buffers |
| `tungstenite` 0.30 | `FrameHeader::parse` takes any prefix, allocates nothing, and refuses reserved opcodes | `parse_internal`. It does not check masks, reserved bits or control frames' sizes, and `Decoder` does. |
| `rusqlite` 0.43 | `execute_batch` runs pragmas that return rows | It steps each statement once and ignores the row, which is enough for `VACUUM` and a checkpoint |
| SQLite 3.54 | A commit syncs the log, and a new log's folder is synced | `walFrames`, and `isNewJrnl` in `unixOpen` |
| | A log left beside a deleted database does no harm | `pagerOpenWalIfPresent` deletes it |
| `keyring` 3.6 | The store is not the in-memory mock, which would lose a home's key | On Linux our features choose the Secret Service |

It suspected two faults in how `replica` counts voters. The simulator confirmed one and a milder form of the other, and found
a worse one beside them ([Two damaged voters](../decisions/old-disks.md#two-damaged-voters)).

After a kill, a device's newest keys and sends can be in `vault.db-wal` alone. The manual did not name that file, and now does.

### Left as it is

All by reading.

### Found by reading, and fixed afterwards

Each was reproduced by its test first.

| What went wrong | Fix | Test |
|---|---|---|
| One address with a foreign certificate was blamed for an outage. `sync` exited 3 in place of 4, and a starting `watch` gave up. | The cluster file is blamed only if every address that was dialled last answered so. A wrong file with a node down therefore reads as an outage, which is the harmless mistake. | `one_foreign_certificate_does_not_turn_an_outage_into_a_refusal` |
| `dev` took any node that answered for its own. If one had been restarted from outside, `nodes.json` got the id of a process that soon exited. | It looks for the process that has the node's folder locked, and gives it 5 s to end, as a killed `dev`'s nodes do. One that stays is listed and left alone. Asking the node would have needed a new field in its report. | `dev_outlives_a_node_and_resumes_its_cluster` |

## Fourth review

A model that had written none of it read the changes to the node's side from `6cc6501` to `54c8ed6`. It is not an audit.

It found one defect. A read that had joined a line of pages had no deadline, but a device drops a link on which a call has
waited for 30 s. In the simulator, with slow disks and links, 598 of 1,000 reads had no answer after 25 s. A read is now
refused after 10 s in a line (`09c687a`). The effect on a crowd of real sleepers was not measured.

| Library | Assumption | Checked against |
|---|---|---|
| `ed25519-dalek` 3.0.0 | It accepts nothing that `ed25519-zebra` refuses, and its refusals are only advice | Both hash the key and `R` as given, decompress alike, and need a canonical `s`. An equation that holds without the cofactor holds with it. |
| | A batch is safe with no randomness of ours | `verify_batch` draws its 128-bit weights from a transcript of every `R`, key, message and `s` |
| `raft` | `matched > 0` means that a voter has answered this leader | `Raft::reset` zeroes it at each change of role |
| | A question from a replica that is set aside commits nothing | `maybe_commit` ignores index 0 |
| `postcard` | A chain's window is stored as before | The old field was a sequence of the same pairs, and `it_is_stored_as_pairs` compares the bytes |

The first row fails if any crate turns on `ed25519-dalek`'s `legacy_compatibility`. No test noticed that, and one now does.
Of the tests that had changed, one had become weaker: it asked a device to sync after a lost answer. It now only waits.

Mixed versions ran on three real nodes, on loopback. Old means `6cc6501`.

| Run | Result |
|---|---|
| Old devices, while the nodes were upgraded in turn | Lab: 23,869 sends, none refused, no violation. The black-box check passed. |
| That check's 138 homes, opened by the new program | Each exported what the old one did |
| New devices on old nodes | The same lab result, and the check passed. No home was rewound behind a long backlog, which needs new nodes. |
| Both versions in one account and one group: linking, rotation and recovery across versions, an old node rebuilt from new ones, and all nodes put back | 7,200 messages, the same on every device. An old device shows no label for a new account's first device. |

Left as it is, all by reading:

- A line judges pages by the last ones, so its first burst of large pages is bounded only by their number.
- A node keeps its stand-in replica for as long as that is up, even if it hears no leader or has lost its data. That only delays pushes.
- Only a leader counts a voter that is being moved away. So a damaged follower that came back for its vote keeps it until the move ends.
