# The changes of earlier releases, one by one

[The changelog](../../CHANGELOG.md) says what each release gave its users, and how to upgrade. This file has the full lists, with single fixes and the rarer changes to scripts, as they were written at the time.

## 0.5.0

### Changes that may need a change to your scripts

- Only `cluster wait` founds a restored cluster, and not while an old node answers. A restore's tokens end when the old cluster is seen serving, and at `trust-disk`, a closing or a reopening.
- `cluster restore` needs `--off NAMES` for old nodes whose addresses no new node takes. `trust-disk` needs it for silent nodes that could be most of a shard's.
- If any account has been closed, `trust-disk` refuses while a node runs that it can't reach, so stop that node first. After `cluster upgrade`, it begins a quarantine in every shard if all are serving, so run it only after a loss.
- A copy of the operator's folder that has not met the cluster needs `--missed COUNT` to restore, and `cluster wait --found` to found. A folder that only earlier releases have used is judged by its files' times, and one that only 0.2.0 has used needs `--missed` even if it is the original.
- `sync` and `watch` print a new event, `revised`, for an edit, reaction or deletion that a returned member missed. A change whose key was repaired late now comes in that way too, and so does one that 0.4.0 took in silently.
- `send --stdin` keeps CRLF. A reaction sends no profile.
- `mute`, `accept` and their like fail if the cluster can't confirm which group has a title. Give the group's id then. While the shard of your settings is out of reach, they and `block` exit 4 after one timeout.
- `cluster front` refuses a path in the app's address. A front that has one needs `--app`.
- After a power cut, shards wait for every backup that has followed. `cluster status` names any silent one and exits 4, and `cluster retire-backup` gives it up. A new backup folder retires the earlier one at its path.
- `cluster restore` refuses a backup that lacks files, unless it is given `--give-up-files`. Use `cluster copy-backup` to copy a backup that is growing.
- `cluster status` says that a restore's loss is unknown if no node has heard of a cut since it started.
- `cluster verify` prints `era`. Restore from the folder with the highest, and then the most `entries`. `node join` refuses a backup whose `files` is a broken link.
- `cluster remove` of a node with a bucket waits until nodes that stay have found every piece in theirs. Nodes of 0.4.0 never look, so upgrade them first. While the cluster's map has no majority, `drain`, `resume` and `remove` take 40 s to fail.
- While a bucket lists an object that it can't read, a single backup exits 1 and a follower is `behind`. `cluster verify` counts such `unreadable_pieces`, and exits 4. `cluster status` exits 4 too. Each scrub now reads the bucket's objects, which a store may charge for.
- A node keeps the file `writes` in its folder. A data folder that is put back alone therefore counts as an old disk after a reboot too.
- A keyed send exits 4, with a line that has no `id`, if a suspended, barred or removed device can't look up its chat. It used to exit 3.
- `status --no-sync` asks the cluster before it says `current`. After an unblock, `sync` also prints the edits and deletions that the block hid in groups.
- After `cluster upgrade`, one device of several [can't hand a group over, or leave it](../../docs/groups.md#stolen-devices), to someone who joined in the last three days ahead of earlier members. Repeat the command on a second device, or demote or remove the newcomer first.
- In the library, a command by a group's title takes one more round trip, and waits for the device's own earlier renamings. `Call` has a new field, so make one with `Call::new`.
- After a killed `sync`, a `missed` event names a line that may not have been printed. Warnings are repeated until they have been shown.
- A second group of one name is made only once your other devices can be told of it. `accept` refuses a name that could also mean a person.
- `group add` waits until a returning member's missed edits and deletions are passed on, and is otherwise unconfirmed.
- `forward` needs the shards of the message's chat and of your settings. Neither it nor `download` takes a blocked account's message.
- A picture or video whose location can't be taken out is refused without `--keep-location`. That includes videos with subtitles, chapters or JPEG frames.
- After shares were typed, or pasted on a terminal that marks no pastes, the prompt waits for the word `done` or the end of input, even with `--json`. A script should pipe them in.
- `proposal sign` asks afresh for a removal that would put out a device that it does not name. A link that was open under 0.3.0 is completed only by `device approve`. After a restore, a proposal that has waited since 0.3.0 must be made again.
- In the library, `remove_location` and `remove_video_location` return a `Result`, and `VideoSpan` replaces `VIDEO_MARGIN_BYTES`. `Config` has a new field, `lineage`.

### Fixes that wait for `cluster upgrade`

- One stolen device no longer wins a dispute through a waiting removal, a retired device, a repeated or late removal, or an outage. A barred device has no say in links or the policy.
- A thief can't block the owner's vote by completing abandoned links, or by signing a waiting stricter policy after it has removed a device. Such a link or policy can wait until the dispute ends. A new device that has never connected counts only if it votes, so abandoned links tie no vote.
- `trust-disk` and a restore from a single backup, a `copy-backup` or the folder of a follower that did not see the cluster stop, is retired or is over a day old begin a [quarantine](../../docs/backups.md#quarantine) of three days at most. **An account with several devices reads and sends no new messages until each has connected or been removed**, or its owner recovers. Meanwhile it leaves no group, no message wakes it, and its devices name those that it waits for. A group waits for its admins or most members, and the shares can't be replaced until earlier devices have connected. **So stop the nodes before the follower.** If some shards wait, `trust-disk` spares those that were serving and have had no power cut in this era.
- A device that is linked soon after a restore gets a vote once two earlier devices have connected. One that has no vote still breaks a tie against its only approver. Replaced shares can't remove an account's last device. After a rollback, a further lost removal returns once a second device brings it.
- **After a power cut, `seq` jumps by 16,384 or more**, so that a rollback uses none again, and new devices tell history from news. With one replica, any reboot does that. A send that is in doubt across the cut, or within a minute after it, ends as `unconfirmed` and never as refused.
- A file's message is saved only once every running follower has the file, by whichever path it is sent. A new follower fails no send, and a file can be sent over 256 times.
- Old data folders save nothing while a follower is silent, even if they are from before it began. A repeated closing outranks an earlier reopening.
- A group wakes each member according to who added them, so a request wakes no one.
- A second block keeps none of your own messages from a new device, and a former contact is again limited to 100 unanswered groups.
- A device that is rebuilt or recovered in an outage tells news from history by the cluster's uptime, and not by dates. That adds about 11 bytes to a message. On a cluster that has had a power cut, a send that is in doubt while all nodes restart ends as `unconfirmed`.
- Many members' changes of keys no longer outrun a sender. Each step of such a change can then wait 2 s.
- A lost zone stops no shard that is moving within it.
- Uploads that a restore or `trust-disk` has ended are deleted from disks, and an expired upload's refund outlasts a leader's death.
- Mutes outlast a device that removes itself. A former contact's unanswered chat is a request again, which wakes no one and has a request's limit.

### Fixes that take effect at once

On devices:

- `_@bo_` and `w/@bo` mention Bo, and `@bo@example.org` does not. `search` treats curly and straight quotation marks alike.
- A killed `group leave` can be repeated. `read` behind a backlog and a closed account's new device give the true reason, and Ctrl-C at the prompt for shares restores the terminal.
- `profile set` no longer needs the shards of chats that get no profile.
- A kill or a full disk while a device links, recovers or meets a restore hides no message or warning. The manual's bot keeps its shares until it has printed them.
- A group's name means the group that has it now, and calls to one chat keep their order, however they name it. Commands end if their home is moved or replaced.
- A removal gets past floods, backlogs and long journals on a slow line. A waiting policy does only what its signers last asked for, and outlasts new shares.
- A dead shard, an edit or a block holds back no other sender. A paused node makes no sound device look removed.
- A send marks no unprinted history as read, and no receipt reaches a blocked account. After an unblock, `sync` prints what was kept back.
- A change of a group's admins or title is neither made after its command has failed, nor called refused after it was saved. A saved setting whose later step is unavailable is unconfirmed, and not refused.
- A send marks as read neither what `missed` has named, nor what a block has hidden from a new device. A rebuilt cache outlasts a power cut.
- A keeper's device denies no share after a block or in an outage.
- Places are taken out of Android's videos and of more kinds of record, and no pixel changes. A file with only sound loses nothing but its position. A picture or small file that changes while it is read is refused.
- Mentions beside punctuation, display names with shaping marks, and pasted links are read as they are meant.
- The upgrade from 0.3.0 keeps declined bars and given-up links. In a group from before 0.4.0, no device readmits a removed member, and a member who returns can write.
- Declining a change ends every waiting request for it, so a declined signature can't help to remove a device. A waiting removal is listed under one id.
- `device remove --undo-hours N`, and the page's dialog, [undo a stolen device's settings](../../docs/devices.md#a-device-is-stolen-or-lost), once its removal is confirmed. Without that, the command warns of the chats that it had muted.
- A removed device's deletion reaches a returning member only if it was made before the removal. An admin who joined later passes on what it has.
- A device is not current while its node hears nothing of a shard that it needs. Both must run 0.5.0.
- After a restore, `status`, `proposal list`, `device log` and repeated changes give lost changes back before they answer. A group's lost name returns, and of someone's lost comings and goings in a group from before 0.4.0, the last one stands.
- `group vouch` also works for an addition from before 0.4.0.
- A removal that a rollback lost together with a link comes back at once. A later setting hides no mail after a lost unblock, and a kill loses no warning that a group's change was undone.
- A sender's later messages wait behind one that needs an update of the program, so they keep their order.
- A send marks as read what was printed after a message that a block hid. A deleted message is not counted as unread, and your own message brings a muted chat out of the archive.
- No profile picture reaches a blocked account that has just joined, and a removed profile leaves anyone to whom you write again.
- A display name can't spell "verified" with look-alike letters or spaces, and the page drops direction overrides from every text.
- `download` works in a folder that has no hard links. A running device's files follow it to a front, and the command line and the library name a proxy that passes no WebSockets.
- After a rollback, a device supplies its account's lost secrets even if contacts gave the changes back first. Neither a muted group nor an update of the program keeps a group's lost changes from returning.
- A first message or a new group is not refused while keys change. On Linux, a home that crashed between sends can send while another chat's shard is down.
- `sync` and `watch` print no replaced reaction last, and say `held` even while they keep reconnecting. After the update, a device reads a group once more if a member missed a reaction there, or if its own account left and returned.
- `receipts`, `device list` and `device log` don't blame the cluster when another command on their home ends.
- `export` waits for members' names, and calls no friend's group a request. A send during a block marks no hidden message as read.

In the browser:

- A browser that loses its device's key says so, and keeps the files. A new passphrase leaves no open copy, and Erase removes a device whose quota is full.
- A browser's key is stored twice, so one damaged record or file header loses nothing. Changing or removing its passphrase takes the present one.
- A browser with no room still shows its chats, and a failed attachment gives its room back. The app finishes an interrupted download, and offers only whole updates.
- A page repeats no interrupted setting over a later one, and trying a forward again makes no second copy. A page that was closed while offline sends no waiting text to an account that was blocked since.
- The app follows a front that has moved. A reloaded page sends while another chat's shard is down. A draft that can't be stored holds up no other.
- Deleted messages leave open dialogs, Close stops files, and failures show above dialogs. The banner keeps the reason why the page is not up to date.
- A page that catches up stops at the first unread message, and a warning waits for a hidden tab. A hard reload no longer mixes two versions of the web app. A subscription to wake-ups outlasts the cache, and a page with no cache says that it is connecting.
- An edit that waited in the page is refused if another device has edited that message meanwhile. An open page says so when the browser wipes its storage.
- A mention brings a muted group out of the archive for good, "Typing" ends after it is turned off, and big text cuts no heading.

In the cluster:

- No cursor or failed query stops a node, and each account's open answers are bounded in bytes. A read past that bound waits, or is refused as overload. A stranger can't delay an account's changes.
- The health checks, `status`, `wait` and `remove` count only a node's fresh word that it holds its files, and `wait` fails if its last look did.
- Backups skip no file after a rollback or a crash, and get past a lost piece, a dead node and replaced nodes.
- `verify` and `restore` check that each message's file is in the backup. A follower that starts in an outage claims no files that it missed, and a folder that a single backup began retires the follower at its path.
- New metrics and [alerts](../../examples/alerts.yml) show unreadable objects, a backup that is behind on files, and any one follower that is silent or slow.
- A loss in a bucket is remembered. Throttled and locked buckets take files, and the switch to a bucket refuses no send and holds up no hand-over of files.
- A bucket that fails every read does not count as having lost pieces. To tell, a node that meets an unreadable object leaves one of 8 KiB in the bucket. A running follower copies the bucket once `skip_backups` is taken out.
- Log that is kept for an absent node, spare files of the log, and copies of shards, give way before a disk fills. `cluster remove` ends beside full or failed disks. `status` names a copy that does not fit. Elections on slow disks end sooner.
- `trust-disk` closes accounts again before any shard serves, and repeats the removals of nodes. `account` commands take an id, and `invitation revoke` tries every code.
- Wake-ups name a contact by default, as Apple's service requires, and heed `Retry-After`. Those that are owed outlast any change of leader. A sync renews a subscription that has ended, and `wakeups on` after a recovery keeps muted chats quiet.
- A message that crosses a device's last call wakes it, and a `ui` with no tab is woken. A few stalled push services hold up no others. A restore undoes no `wakeups off` of 0.4.0, once that device is updated and syncs.
- Neither a crash during a move nor a boot without its disk makes a current disk count as old. A node whose reads fail or hang, or whose compaction hangs, hands its shards over.
- A front strands no device whose known nodes are all off. It takes keys and certificates with a byte order mark, and heeds forwarded addresses on any loopback address.
- `cluster front --new-key` [replaces a leaked key of the fronts](../../docs/deploying.md#running-a-front).
- Devices move their files off a node whose path to the bucket hangs, or that is cut off from most of a file's homes. A backup's copier of files leaves a slow node.
- `drain`, `resume` and `remove` outlast a node's death. `cluster upgrade` waits up to 10 s for nodes to forget a replaced follower.
- An account that returns after a restore takes no name from one that signed up in an earlier era. `restore` also refuses while a node answers that only the backup knows.
- `invite` updates `cluster.json`, `retire-backup` can be repeated, and `copy-backup` copies backups of 0.2.0. A `dev` that was killed while it founded starts again.

## 0.4.0

### To upgrade

Programs of 0.4.0 don't speak to earlier ones, so this upgrade needs a stop. Node folders, backups, homes and recovery shares from 0.2.0
and 0.3.0 all open whole. From 0.2.0, also follow [the steps of 0.3.0](#030).

1. Finish any `cluster init` or `cluster restore`. An operator's folder founds no cluster that an earlier version began.
2. Bring your backup up to date. An account that it lacks, and that was made with an invitation of 0.2.0, may need a new invitation to return.
   Copy the backup if you want a way back, since 0.3.0 refuses whatever 0.4.0 has written to.
3. Stop the backup and every node, and replace their programs and the operator's. Stop nodes of 0.2.0 with SIGTERM, since only that clears old messages from
   the ends of their logs. Replace such a node if it has crashed.
4. Start all the nodes, and run `cluster wait`.
5. Start `cluster backup DIR --follow` on the same folder. Don't skip this: if a restore loses a group's changes from before 0.4.0, the group may have to wait for its admin of that time.
6. Stop each home's running commands, and replace its program. A device can't connect until then, and loses nothing by waiting.
7. Run `sync` once in each home, so that it can bring back its open votes and its changes from 0.2.0 after a restore.
   Open proposals and bars stay, but a link that one device had approved no longer completes by itself. Sign it again if the device warns.
8. Replace unused invitations that 0.2.0 made. They have ended, since any node could forge them.

### Changes that may need a change to your scripts

On devices:

- A send by a group's name is refused while that group is a stranger's request, even if it is your only one. Run `accept NAME` once, or use the id.
- A send marks as read only what `sync`, `watch` or `history` has printed in that home. Use `read` to mark the rest. A chat that was last answered with `--key` can show as unread once.
- Where a backup follows, every change to an account or to a group's members waits for it, except sign-ups and rotations. If it has stopped, the change's line has `"backed_up": false`.
- `group log` also lists changes of admins and of the name, in lines with `"event":"group"` and no `name`. Its text says who removed whom.
- `-h` and `--help` exit 2 if the command is also given an argument, as in `send @bob "-honey"`. Put `--` before such text.
- `history @name` exits 1 if no one has that name. `export`, `shares reveal` and `link --no-wait` exit 1 if their output is closed before it is written.
- `watch` on a device that has not been approved warns and waits, where it used to exit 1. Use `status` to test for the approval.
- Without `--json`, each time ends with its offset from UTC.
- With `ui --port`, the link's host is a new name under `localhost` at each start. Open the link as it is printed.
- A home that gives up a link gets a new device id.
- A send with no key that is on its way at a restore or `trust-disk` ends as unconfirmed, where it was saved again under a second `seq`. Use `--key` or `--keep-trying` to have it saved.
- After a restore or `trust-disk`, an earlier vote still bars its target, but makes a removal final only once its own device has connected.

For operators:

- A new or restored cluster serves only after `cluster wait`, `status`, `invite` or `backup` has reached its founders. `node join --found` has no effect.
- Shards whose disks lack what a following backup has stop until a restore or `trust-disk`. After a power cut they wait up to 8 s for the follower.
- Each `cluster trust-disk` begins an era, as a restore does. It ends open invitations, and later `seq`s are above 2^32. Run it once, with no node's name.
- `cluster status` exits 4 if a following backup has stopped, or has found a fork. Start the follower again, or use `cluster wait` to ask about the shards alone.
- `cluster backup` without `--follow` exits 1 if shards lack entries that its folder has, and stops those shards. Restore from that folder, or accept the loss with `trust-disk`. If you went on from such a loss under an earlier release, and the folder is from before it, begin a new folder.
- A follower prints `forked` only once `trust-disk` has accepted the loss, and `ready` only once `cluster status` knows that it keeps up. It exits 0 at SIGTERM, and ignores SIGHUP.
- `cluster wait` takes up to 10 s longer while a token is unused. `cluster remove NAME` revokes one that you don't need.
- `cluster invite --name` exits 1 if the name is taken.

In the library:

- A block that `set_stance` has made ends, with a warning, at the first sync after its device is removed. Set it again then, or turn on `Config::keeps_stances`.
- `Content` has a new variant, `File`. Add an arm to a `match` that lists them all. `Content::text` gives its caption.
- `Output::Dial` has a new field, `is_standby`. Add `..` to a pattern that matches it.

A client of your own must speak [the new wire format](../../docs/wire.md), and follow [the new rules for groups](../../docs/groups.md).

### New

- A node spreads its devices' calls and its shards over [several cores](../../docs/architecture.md#a-nodes-threads), and uses one thread while it is quiet. `socket_threads` is now the most that it may use.
- A browser or a phone [is a device](../../docs/phones.md). The web app can be installed, opens offline, is shared among tabs, and can have a passphrase. `web export` writes its files.
- A device that is not connected [is woken](../../docs/phones.md#notifications) by Web Push or UnifiedPush. Nodes call the push services on port 443 once a device subscribes.
- `mute`, `pin` and `archive` hold on all of an account's devices. [Mentions](../../docs/app.md#mentions) get through a mute.
- [Delivery and read receipts, and typing](../../docs/app.md#receipts-and-typing) are on unless you turn them off with `privacy`. Any command that syncs tells of deliveries. `sync` and `watch` print neither receipts nor typing.
- An account can have [a display name and a picture](../../docs/app.md#display-names-and-pictures). The client library sees them as `Content::App`, as it does reactions.
- `lanternpost front` gives a cluster one public HTTPS address, and `dev` starts one. `--cluster` takes a link in place of a file, and `cluster invite --link` prints one that invites, with its QR code.
- A message can carry [a photo, a voice note or any file](../../docs/files.md) of up to 100 MiB, and can be forwarded. `send --stdin` sends a text of several lines.
- A cluster [stores files](../../docs/settings.md#files) on a majority of its disks or in S3, with a limit of their own for each account. Backups hold those on disks, and `cluster wait` and `cluster remove` wait for them to move.
- A device can be linked by scanning its code. On a touch screen, a long press acts on a message, and Enter starts a new line.
- A [group](../../docs/groups.md) can have several admins, be handed over and be renamed. Its log is the same on every device.
- `cluster account close NAME` [shuts an account out](../../docs/limits.md#closing-an-account) and takes it out of its groups. `reopen` undoes that, but returns no place in a group.
- A cluster can be [upgraded while it serves](../../docs/upgrading.md), and can go back until `cluster upgrade`.
- Devices of different versions [can talk to each other](../../docs/wire.md). What one can't read yet is a placeholder or is held, and opens after an update.
- The lab can play most users with [light devices](../../crates/lab/README.md#light-devices), and can draw its traffic from a population of [circles](../../crates/lab/README.md#circles) that it makes only once.
- A node keeps recent history in memory for devices that return.

### Fixes

[The journal](where-each-bug-stands.md) has each bug, and the [known issues](../../docs/known-issues.md) are what remains.

#### Restores and old disks

- Old disks no longer let removed devices back in while a backup follows. Any device that saw a lost change to a group, a vote or a decline brings it back, and no late request or lost setting undoes a later one. After `trust-disk`, a message has one `seq`, and a node that was given up can't bring back its map or history.
- A device whose link was lost reads its history without a long wait. Losing both a device's link and its removal no longer stops a contact, and losing a policy of 0.2.0 no longer stops a device that holds it.

#### Groups

- A departure comes back after a restore, even if the account that signed an earlier change is lost. A restore from before a closing keeps what that admin had granted. Someone who has returned can send from a new device.
- A member who changes keys or devices without pause no longer holds back a group: after 16 changes in a row, an account's next can wait 2 s. `group vouch` ends the wait for an admin's unfinished removal.
- A group's messages wait if a node withholds the first key record after their reader joined, or passes an earlier message off as one from before then. They used to be passed over, or shown late.

#### Theft

- A flood of changes can't hold off a bar or a recovery. A link that was given up adds no device, even after a restore. A policy that a rollback lost no longer undoes a later one. A message under a retired key stays out of nodes' logs and the backup.
- A removed node's key makes no account, and a token that is used twice founds no second cluster.
- A `device remove` that ended as unconfirmed is asked for again after a restore.
- A `sync` whose device is removed while it prints says so, and exits 3. `device remove` leaves a node that is cut off from its account.
- A device that wrote as soon as it returned could offer a node a text that a contact's removed device or replaced shares could open. It now waits for that contact's facts.
- Contacts are told when a removal or new shares make a key stale, even in a muted conversation, so they no longer offer their next message under it. That takes one `seq` in each conversation.

#### Messages

- A member who returns to a group gets the edits and deletions that it missed. Read marks leave out held messages, and are kept in an outage. A group's name is refused while a newer group of that name is out of reach.
- `sync` and `watch` print messages while the shard of your chat with yourself is down. New keys no longer reorder `chats`. `Content::text` reads replies too.
- A reply shows its excerpt after a restore has moved the message that it quotes.

#### Input

- A passphrase works in either Unicode form, `send --lines` refuses unmarked UTF-16, a stalled paste of shares leaves nothing for the shell, and operators' files may have a byte-order mark.
- A malformed record in a home is an error, and commands share a home where `/tmp` is read-only.

#### The page

- It keeps typed text until that is saved or discarded, reports the true outcome of each change to the account, and tells devices of one label apart. Links, mixed directions, emoji, time zones and other keyboard layouts work.
- The browser's profile no longer gets drafts or names. Clear its history for `127.0.0.1` to drop those that it has.
- A removed device no longer shows controls that it can't use.

#### Connections

- Idle standbys, vanished devices and a few hostile addresses no longer keep devices out of a node. Devices cope with slow name servers, changing addresses and dozens of silent ones.
- A full node makes room at the cost of the address with the most connections.
- A backlog no longer holds up `device remove` or a send by name. A rebuild in an outage no longer stalls on a history with many removals.
- `status` no longer calls a device current while it waits for its account's newest key.
- A `sync` with nothing new takes four round trips, where it took seven.

#### Disks

- A full disk neither loses its tree, nor fills further with repeated flushes, nor brings back a discarded replica. A bad block costs only the keys near it. A shard's copy ends over a link that keeps breaking.

#### Overload

- Returning devices wait in line instead of being refused, so far fewer calls fail. Nodes at their limit can [still stay overloaded](../../docs/known-issues.md#at-a-large-size). Devices move back gradually to a node that has returned.
- Nodes near their limit recover from a lost zone, where some senders used to wait until the load fell. Links that grow slow while nodes run no longer keep returning devices in line. A backup waits up to 25 s for a slow node.

#### Nodes

- A node that returns catches up first, and then gets its shards back gradually, even from overloaded leaders. Only a node that is slower than its peers is demoted, and an outage of the whole network replaces none.
- A node that cut links keep from a shard's leader reaches it through a third node.
- A node whose link turns slow is left in a quarter of the time, and a silent zone in half. Flushes and compactions yield the processor to messages.
- A paused machine no longer shortens a removal's three days, and a node whose clock has leapt dates no message until it has heard a peer.
- Late word from its peers no longer sets a node's clock back. A replica outlasts a damaged checkpoint. A damaged replica borrows the keys that it needs to open or to apply a saved command, and a lone disk that was once trusted waits if its cluster has grown since.

#### Operating

- `node join` installs a renewed token's key, and its repeat finishes loading a backup. `cluster wait` waits for a node that is starting, and agrees with `/health/safe-to-stop`.
- A backup goes onto a newly formatted disk, stops as a container's first process, and finds nodes that have all moved.
- A following backup renews its copies one shard at a time, and heavy writes no longer stall the rebuilding of a replica.
- A node with much data [stays near its memory budget](../measurements/earlier-figures.md#two-million-accounts), and one that falls behind no longer keeps its whole log in memory.

## 0.3.0

### To upgrade

Nodes and devices of 0.2.0 and 0.3.0 don't speak to each other, so this upgrade is not a rolling one. Node folders,
backups, homes and recovery shares from 0.2.0 all open whole.

1. Stop every node, and replace its program and the operator's. Under systemd, write the unit again with `lanternpost node unit`. In a
   container, mount the host's `/dev/shm`, or each restart will count as a reboot.
2. If strict TLS clients, such as Python 3.13, must reach a node, renew its certificate now. Run
   `cluster token NAME=HOST:PORT`, and then `node join --no-run NAME.token` on the node.
3. Start all the nodes. From then on, 0.2.0 refuses their folders. If one is gone for good, run `cluster trust-disk`, which refuses while any node still answers as 0.2.0.
   Each node then moves its history to the new layout while it serves, for which it needs room for its largest replica.
4. Start `cluster backup DIR --follow` on a new folder. A backup from 0.2.0 verifies and restores, but can't be extended.
5. Stop each home's running commands, and replace its program. Its first `history`, `chats` or `search` indexes its
   messages again. Once 0.3.0 has opened a home, 0.2.0 refuses it. A link that no one has approved yet needs `link` again, for a new code.
   Run `sync` once in each home. That fetches the receipt with which its account returns by itself if a restore loses it.
6. If you removed a node whose token was never used, and `cluster status` lists no node of that name, run `cluster remove NAME` again. That revokes every token of that name.
   If it does list one, that command would remove it, so destroy every copy of the old token instead.
7. Invitations from 0.2.0 work until a node is removed or the cluster is restored. If either has ever happened, make new ones.
8. A node folder from 0.2.0 founds no cluster. If yours was set up and never ran, join each node again in a new folder, the first with `--found`.
   Nor does a repeated `node join --backup` load its backup again into a folder that 0.2.0 set up.

Upgrading one node at a time loses nothing, but devices are refused until they are upgraded too, and 0.2.0's `cluster wait` does not return in between.
An old `send` then blames the network, and an old `cluster status` blames an old disk.

### Changes that may need a change to your scripts

| What has changed | What to do |
|---|---|
| `device remove` can exit 5 (`pending`) under the default policy: for several devices at once, for a second one within three days, and in the three days after a restore. The targets are shut out at once either way. | Run `proposal sign ID` on a second device, or `shares use`. |
| A device that removes itself prints `done` and exits 0. An account's only device can't remove itself, and no device can name itself together with others. | Remove the others first. |
| `sync` exits 4, after `held` lines, while a saved message can't be shown yet. In the library it ends with `Error::Held`. | To carry on as before, accept that result. |
| After a power cut in a long backlog, `sync` and `watch` may pass over 512 messages, and not 64. They stay in `history`. | Use `--after` to miss none. |
| `current` in `status` needs every saved message to have been shown. | Read `account_current` for the old meaning. |
| A different text under a used `--key` is refused. A repeat of the same text needs the cluster. | Give each text its own key. |
| After a crash, and once after the upgrade, a device sends only when every shard of its conversations has taken a write. | In the library, await `Client::close` before exiting, or call `Device::stop`. |
| A group's name sends only to a group that you have accepted or written in, or that someone you know added you to, unless it is your only group. | Run `accept NAME` once, or use the id. |
| `send NAME` exits 1 if that is also your own name, a contact's or that of someone you have written to, unless you have made that group, accepted it or written in it. | Run `accept NAME` once, or use the id. Write `@NAME` for the person. |
| In the library, `ChatRef::Title` writes only to a group that the account made or has written in, or that this device has accepted. `ChatInfo` has `creator`. | Call `Client::accept` once, or use the id. |
| `group remove` and `group leave` print a `status`, and exit non-zero if they are not confirmed in time. | Repeat the command. |
| `shares replace` prints the new shares before they are in force, so only exit 0 says that they work. If the backup has stopped, it repeats its line with `backed_up: false`. | After any other exit, keep both sets and repeat it. |
| The library's `replace_shares` and `Command::ReplaceShares` are gone, since losing the device during that call lost both sets. | Call `new_shares`, have the user save them, and call `install_shares`. |
| `signup` and `shares replace` exit 1 if the kit can't be written. | Repeat the command. |
| `shares reveal` can print several lines, oldest first. | Take the last for the old behaviour. |
| In an outage, a send under a key or an id, from a process that has not yet reached the cluster, is unconfirmed (exit 4) and not refused (exit 3). If the recipient can't be looked up, there is no line. | Repeat the send. |
| A `settled` event can have the status `unconfirmed`, if a restore may have lost the send. So can a later try under its key. | Don't take it for refused: some devices may have shown it. Don't repeat a send whose line has a `code` other than `unavailable`. |
| A `watch` that starts under a suspension or a bar says `offline` and waits, where it exited 3. | Use `status` to test for that. |
| A device can't remove itself while its removal of another is pending, since that would lift the bar. | See that removal confirmed, or decline it. |
| `signup`, `link` and `recover` first ask whether the home's earlier `link` was approved, and fail if its cluster is gone. Otherwise they withdraw its code, which `device approve` then refuses. | Use another folder. |
| `signup --invitation`, in a home whose account of 0.2.0 a restore has lost, brings that account back. It prints what `status` prints, and in the library `SignedUp::shares` is empty. | Keep the shares that you have. |
| One key gives different ids in different chats. A send's line and the `settled` event have `chat`. | Build a bot's key from the incoming `chat`, `device` and `id`. |
| While the account's blocks are out of reach, also with no network, `sync` and `watch` print no message of another account. Nor do they on a removed device. | Use `history` there. |
| While its contacts are out of reach, a device's first send to each name fails, as do `group create` and `group add`. | Repeat the command. |
| A `position` can have more parts. Those from 0.2.0 stay valid. | Treat it as opaque. |
| `device approve` waits for every shard of the account's conversations, and fails if one stays out of reach. | Repeat it after the outage. |
| `device remove` refuses a label that was set by a rename if it can't read the latest labels. | Give the id. |
| A write to a group by name first asks the cluster for new groups. With no answer it does nothing; with `--key`, and for `group` commands, that is exit 4 with no line. | Give the id, which needs no such answer. |
| `policy set` can exit 5 for the policy in force, if an earlier change may still arrive, and the first time after a restore. | Sign it on a second device. |
| A following backup prints `ready` only once it holds every shard. `cluster verify` also gives `entries`. | With several followers, restore from the folder that has the most. |
| An account that you block can't add you again to a group that you have left. | Unblock it first. |
| An invitation's code has about 195 characters, and a restore ends all earlier invitations. | Allow for the length, and invite again after a restore. |
| A send that is refused for a suspension, the storage limit or a bar has the code `unavailable`, so `--keep-trying` waits until that is lifted. The library has `Error::Restricted`. | Go by `reason` if you must give up. |
| In an outage, a send with no key to a group that the device has yet to find is refused (exit 3), with a line for each text. | Repeat it. |
| `export` exits 4 if it can't sync. | Pass `--no-sync` offline. |
| A message in a group is printed as `bo in "family": text`. JSON is unchanged. | Parse `--json`. |
| A `missed` event names messages that a restart leaves in doubt. The text of a message whose key is repaired comes as a `repaired` event. News of the account can be printed twice after a kill. | Read `repaired`, and pass over events that you don't know. |
| `send --lines` refuses input that starts with the mark of UTF-16 or UTF-32. | Save the file as UTF-8. |
| A command that is given a key or passphrase fails on a home that opens without one. | Run `protect` on it first. |
| `protect` rewrites the home, so it needs room for a second copy, and refuses a home that is open. | Stop the home's commands first. |
| `shares replace` keeps the quorum. `shares entrust` refuses a second share for one person. | Name a quorum to change it. |
| A key or passphrase variable that is set but empty is an error. | Unset it to get an unencrypted home. |
| Each account has [limits](../../docs/limits.md) on its bytes and its new conversations. What 0.2.0 stored is not counted. | Raise them for a heavy bot with `cluster account limit`. |
| A stranger can add an account to 100 unanswered groups, and write 64 MiB a day into an unanswered conversation. | Have a bot that only reads accept its chats. |
| One address gets at most 1,024 handshakes at once. | Behind a balancer that hides addresses, raise `handshakes_per_address`. |
| `cluster backup` on a folder that holds a backup brings it up to date. | Use a new folder to keep an older state. |
| `cluster status` can give a node the state `slow`. `lanternpost_calls_total` no longer counts pings and standbys. | Accept that state where you expect `ready`. |
| `cluster status` exits 4 for a cluster with fewer nodes than replicas. After a start, `/health/ready` waits until the node's replicas vote. | Use `cluster wait` for such a cluster. |
| `node join` refuses the first founder's token if it is over a day old or from 0.2.0. A token that is made again never founds a cluster. | Add `--found` if that cluster has never run. Otherwise use `cluster token`. |
| A repeated `node join` fails if its options differ from the node's settings. `cluster token` for a new node needs a majority of the map's replicas. | Edit `node.toml`, or bring nodes back first. |
| A node refuses `tuning.silence_ms` under 10, `copy_bytes_per_s` under 10,000 and `max_command_bytes` under 1,024. | Correct the units. |
| A node sets its data folder to mode 0700. | Run tools that read it as the node's user. |
| A node stops, and erases nothing, if its log is missing or a sector stays unreadable. A shard with one copy left serves nothing until it has a second. | Give the node a sound, empty data folder, or run `cluster trust-disk`. |
| A shard waits for an operator when two of its three disks are old or empty, or when one is and another's machine has just rebooted. | Run `cluster trust-disk`. |
| The wire format is at version 2: `Shun` replaces `Silent`, `Decline` replaces `Withdraw`, a standby no longer signs in, and heads, pages and cursors carry hashes. A stranger is answered `NoSuchChat` in place of `NotInChat`, and a node sends pongs during a slow upload. | Update a client of your own from [the protocol](../../docs/conversations.md). |
| `workloads/peak.toml` has ten times the accounts, and the target's 3,100 connects a second. | Use `--scale` for a smaller run. |
| In the library, a refusal that waiting may cure is `Error::Unavailable`. `Sent` has `cause`, `Message` has `former_seqs`, `is_repair` and `trail`, `Error`, `Command`, `ChangeStatus`, `Event` and `ChatEvent` have new variants, `App::send_lines` takes a `Send`, and `ui::Server::bind` takes a command line. | Match the new variants. |
| The library's switches for tests (`Shaping`, `Probe`, `Options::seed` and the like) need the feature `testing`. | Turn it on in tests. |

### Fixes

[The journal](bugs.md) has an entry for each. Many are fixed only in part: the manual has the [known issues](../../docs/known-issues.md) that remain,
and [where each bug stands](where-each-bug-stands.md) has every form.

**Saved messages, keys and shares**

- A failed read can't make replicas differ, and an I/O error doesn't make a node set its data aside. New folders and the first log file are synced.
- A voter that its shard needs is never removed, no send is saved on too few disks, and a removed replica is kept until its shard is whole.
  A node that knows its disk to be old doesn't forget that at a restart or a reboot. A sole founder notices a data folder from before its cluster grew.
- Values of any size can be copied and backed up. Damaged history is repaired from other replicas, also for backups, and a copy can mostly be pieced
  together from two replicas with damaged keys. A damaged inventory doesn't keep a backup from being restored.
- A repeated `node join --backup`, a reissued token or a new disk in the only founder doesn't found an empty cluster. The first founder's own token still can, in its first day. An old node that finds a restored cluster stops for good.
- A following backup whose folder is replaced exits, and leaves the copy whole. Tokens that are made at once get different numbers. `node join`, `cluster init` and `dev` refuse a folder that holds other keys.
- An unfinished sign-up keeps its shares whatever is run next, and a removed device prints none. A thief can't overwrite the shares that friends keep.
- After a restore, later writes no longer keep lost links, removals and replacements of the shares from coming back, but for the known issues. A device that rejoins reads what was
  saved meanwhile, once a holder of that key connects, and a sender that lost its cache is still shown.
- A device that removed another just before a restore drops no message that others show. A rollback hides none from a new device unless the clocks went back too, and one that had just been linked mostly keeps its history as history.
- A past member's new device can read a group of any length.
- After `trust-disk`, later messages are pushed and synced, removals hold on every shard, and accounts keep their names and shares. It never goes on from a replica that had been replaced,
  and gives up no node that answers as another version.
- A backup notices that disks were put back even after the nodes have trimmed their logs, and keeps its last cut. A joining that such a rollback loses returns once a device of the admin connects.
- Old state beside a newer log is rebuilt, and not served. Nodes that `trust-disk` gave up learn so from any node in reach before they serve. Empty data folders at the first start after the upgrade found no cluster.
- With several following backups, a removal waits for all that are running.
- The page never drops new shares that may be in force. A device that is recovered or rebuilt during an outage or a suspension shows the messages that come later, if the nodes' clocks are right.

**Answers**

- `device remove` says `confirmed` only on the cluster's word that those devices are out. A device that is signing in misses no change to its account.
- A send that was called refused is never saved afterwards, unless you repeat it under its key. One behind a stalled owner of the home is settled, and is not overtaken.
  A change of members that was given up can't undo a later one.
- `sync` and `watch` fetch the latest blocks before they judge messages, and count a line as shown only once it is written. They lose no news of the account,
  and print no text that was edited away. A link during an outage hides no later message.
- Changes to blocks and contacts are not called done from an old view, and a block that a restore lost doesn't undo a later `unblock`. A removal or new shares don't undo a stricter policy.
- A message that is saved again after a restore has one `seq` in every device's history. A cluster refuses its 256th restore.
- A flipped bit in a home's files hides no record. A free name is not called taken, and an honest device is not blamed for a bad key.
- The page says only what is so of the action just taken, works in any number of tabs, and keeps typed text.
- A device's label or a group's name is not taken from an old view. A `policy set` that timed out can't undo a later one, and a late signature doesn't complete a declined proposal.
  A group's name can still miss a newer namesake whose shard is down.
- A change that was made is never said to have changed nothing, and a `group leave` that was not confirmed can be repeated on its device.
- Of two crossing changes to one person's standing, the cluster keeps the later. A block hides no group in which others write, and the messages of muted conversations are printed after it.
- `--after` says `reset` if a home that was put back has other messages before the position. A running `watch` tells of a suspension. News of the account is told however many changes follow it.
- The page sends each chat's messages in order, and settles each that was unconfirmed. A home that is put back doesn't save them twice. The page's export syncs first, and says if it may be incomplete.
- `watch` is not `ready` or `online` with messages unshown, and prints a held message before `released`. A removed device learns how its unconfirmed sends ended, except under a key that it may have forgotten.
- The example bots skip no message during a suspension, and the Rust one answers replies. Two commands can't entrust two shares to one person.
- A second restore from one backup's folder uses no `seq` again, whatever the operator's folder. For that, `cluster restore` leaves an empty file `restored-N` there.
- A policy that a restore lost doesn't undo one that was set since. After `trust-disk`, no one can take a name whose claim was lost, and no removal is confirmed before every shard has it.
- A send that a restore may have lost is never called refused. Two running copies of a home keep one order.
- A link to an account with very many conversations shows no old messages as new. A node dates no message wrongly because its clock is overruled, or has just leapt if it hears a majority within 2 s.
  A new device hides no message that was written between a rollback and a restore, unless the clocks went back too or 0.2.0 approved its link.
- A `group add` or `group remove` that changes no one overrides an earlier change that was lost. A return to a group outlasts a rollback. A write to a name that several groups share reads them all first.
- A running `watch` or page completes an `unblock`, `accept` or `contact add` that was cut short. A `watch` that starts in an outage says `offline` after 2 s.
- The page doesn't let a message that may have been saved be edited or discarded as unsaved, and marks no unseen message as read.
- An unconfirmed `proposal decline` can be repeated. A late signature doesn't list a removal that was made.
- `cluster token` and `cluster invitation revoke` go by the cluster, and not by an old copy of the operator's folder.
- Two `sync` or `watch` commands on one home print a message exactly once when a block begins or ends between them. `sync` doesn't exit 0 before it has read a conversation that it has just unmuted.
- After a restore, a member who becomes the admin keeps those whom they saw join, or knew to have returned. An admin who left and returned repeats the removals from the time between.
- `shares reveal` and `shares held` find a blocked owner's share on a new device. The page keeps its edits of a message in order.
- `cluster status` doesn't call a dead backup fresh after a node was frozen. `/health/safe-to-stop` fails while another node is stopping, or if the others don't reach each other, and status names the missing link.
- `cluster trust-disk` ends only once a restart can't undo it. A `drain`, `resume`, `remove` or change to an account that was held up can't undo a later one.
- After a rollback, a lost setting mostly doesn't override a crossing one on later devices, and a member who had become the admin repeats their own additions.
- `export` includes your own messages to accounts that you have blocked. A command that names a muted group by its id always finds it. A key that 0.2.0 left unconfirmed keeps its id after a restore.
- `cluster wait`, `cluster status` and the health checks count a replica with damaged history as short until it is repaired. A disk is known to be old even if it is from before the founding, or if the node has run on an empty folder since.
- `cluster wait` waits until a restarted node has its data. The operator's folder finds its cluster again after a restore that it missed or gave up.
- Sign-ups that cross are not told that a free name or invitation is taken. A link code that its home has given up adds no device, unless its approval had already begun. A `link` that waits is refused once its home turns to another account.
- After a restore, `cluster invitation revoke` stops a sign-up that had begun, and refuses an invitation whose account the cluster has. Of any other from before the restore it says `expired` and not `revoked`, since an account that the restore has lost can still return.
- The operator's commands ask a node again if the cluster has lost its removal. A repeated `cluster remove` revokes every token of that name that 0.2.0 left working.
- A `cluster remove` that would leave too few nodes is refused before any of them is drained.
- A node that `trust-disk` gave up is rebuilt when it returns, and brings back neither its old map nor its history, unless the kept disks missed an earlier `trust-disk` and the clocks have gone back since.
- `trust-disk` goes on from a replica that was still being brought into a shard, if that has the most.
- A home whose disk stalls is not said to be open in another process. A device whose approval a restore has lost names that as a possible cause.
- A person's name without its `@` doesn't send to someone else's group of that name. `contact remove` also works under a block.
- The page stays usable in an outage, hands its messages over when a tab closes, and asks before it drops an edit that you have typed.
- A message that waited in the page, a tab in the background and a shard that is down don't make unseen messages count as read.

**Security**

- Someone who sees a link code can't put another device behind it. Nothing goes to a name that is saved for another account.
- `shares replace` gives new keys to the 256 latest conversations before it ends. When it is repeated, it refuses another quorum than the one in force. Pasted shares don't reach the shell, unless the paste stalls for 300 ms.
- `protect` draws a new key, so an earlier `key.json` opens nothing.
- Nodes refuse removed nodes and their unused tokens, and so do devices that have connected since. The operator signs invitations, so a removed node's disk can make none, though it can still pass a new account off as a lost one.
- The three days in which an owner can answer a thief count the time for which the cluster serves, so no clock shortens them.
- If a restore loses an admin's leaving, devices that saw it go send nothing to that admin, and the group mostly carries on. A store that lies can't show a past member's new message to a device that has already read past its going.
- A thief can't delay its removal with long notes or many groups, and in the app its blocks, unblocks and read marks don't outlast it.
- A stranger's edits can't stop an account's reading, a stranger's group stays a request, and a group's name can't forge a line.
  A member can't silence a group with key records, or outrun its own removal. Until it is removed, it can still hold messages back by changing its own keys without pause.
- Costly calls, guests' calls, key requests, handshakes and an account's changes side by side all have bounds.
  A stranger can't learn whether two people have talked.
- A removed device is given no entries, even by a node that is cut off from its account. No clock decides whether it has its vote after a restore.
- An account's limits hold while its own shard is slow.
- A device asks again, with a warning, for a pending removal that a restore has lost, and repeats a lost decline. The known issues say when it can't. Such a removal waits for a following backup, as a confirmed one does.
- A device completes no link by itself that a restore or a late request has listed again after its decline. It warns instead.
- A member's vote or decline that arrives late doesn't undo its later one. A device that has been outvoted puts no one out, and the store refuses a leaving that would lift its author's bars.
- Reused log files are filled with zeros, so a message's bytes can't be taken for a part of the log.

**Hangs and crashes**

- A hung or full node holds up no copy to another. Two sound nodes of three serve after a brief stall. Hand-overs and drains end, and damaged replicas are all rebuilt.
- Full nodes can be emptied, and a full cluster takes new nodes and serves reads. A flipped bit in a finished log file doesn't stop every start.
- Nodes that all change their addresses find each other through `seeds`. An old cluster file doesn't cut a device off, and `device use-cluster FILE` gives a sleeper a new one.
- A node or a following backup goes on if its output is not read. A backup works with nodes that take up to 5 s to answer.
- Live traffic doesn't keep commands waiting while a shard is down, and a `watch` that is catching up outlasts a slow owner of its home. SIGTERM ends `sync` and `watch` behind a stalled reader, and neither Ctrl-Z nor idle connections lock other commands out.
- A silent keyring is given up after 45 s. A missing `key.json` is named, operator commands don't panic, and `dev` starts after a node was removed or emptied.
- An unfinished removal of the admin's device doesn't stop members who had verified its last change before they heard of that. Erasing a replica frees its tables at once, and a slow disk causes no needless rebuild.
- One cut link between two nodes doesn't hold up removals, syncs or sends. An idle shard serves reads with one node dead and one full and far behind.
- A group mostly carries on after a rollback has lost its admin's leaving. A device whose link a restore has lost shows new messages before it has all its history.
- `sync` goes on while a page is still coming in on a slow line, for up to six more timeouts. The example bots start in an outage, with or without a cache.
- `cluster resume` of a node that is down doesn't change the map again and again, and no longer cuts a returning node's probation short. A `watch` that is the first command after an approved link waits out an outage.
- `dev` resumes a cluster that was restored into its folders.
- Two nodes that swap addresses link without a wait of 10 s.
- A device that hears of its removal during `send @name` says so at once, and a barred one names its bar at once when it changes a group or looks a name up.
- After a restore, an admin's successor mostly doesn't add someone again whose departure it slept through. An admin who leaves hands on the joinings of accounts that have yet to come back.
- A device that holds a lost policy from 0.2.0 is not stuck once `grant` is raised, if that policy had enough signers, at least two, and all are still trusted.

**What they cost**

- Delivery is [slower than in 0.2.0](../measurements/what-each-release-cost.md). Each byte of a node's log is written twice.
- `sync` and `watch` take one more round trip for each batch, and a home's cache is about 13% larger. Contact and block commands save a message even if nothing changes.
- When a message is first saved again after a restore, each device scans that conversation once, and does nothing else meanwhile.
- A node that starts, or wakes after 4 s, serves up to 2 s later if a peer's address is silent. Founding a cluster takes 500 ms longer.
- Each shard stores four more bytes for each command. A new device's first sync takes one more round trip, and a block one more commit. A link's note is up to 20 KiB larger, and takes one more rotation for every 7,482 conversations that don't fit in it.
- A removal from 0.2.0 that a restore loses, and that only its author holds, bars its target at once but takes three days or a second device.
- After `trust-disk`, sign-ups, look-ups of unknown names and the confirmation of removals wait until every shard has served.
- After damage to history, `cluster wait` takes as long as reading that replica at 10 MB/s, or the whole node if there is more damage. It does not end while no node has a damaged piece.
- With several following backups, a removal takes as long as the slowest, and up to 8 s just after one has died.
- An account that sends over 256 KiB in one round trip to its own shard is slowed. Each message and each read of a conversation take one more read of a key.
- A removed device has its vote again after a restore, if the backup was made within its three days. A lost removal that returns late needs a second device or three days.
- If a group's admin leaves after a restore or rollback, on a device that never saw a lost joining, that member has to be added again.
- After a restore, a member who had left and returned sends nothing until those who were removed meanwhile are out again.
- After a freeze or a leap of its clock, a node's calls wait for its peers' time, usually under 0.4 s and at most 2 s. After a step of its wall clock by over 0.1 s they wait for 0.5 s, so that the new clock dates nothing unchecked.
- A group's members learn whom the admin removed, even if that account was never in the group.
- An outage of the whole cluster lengthens a pending removal's three days. A cluster that 0.2.0 restored counts its first three days after the upgrade as days after a restore.
- After a restore, an admin's `group leave` is refused while a lost joining can be neither repeated nor handed on to its successor.
- A link that was approved before a restore completes by itself only once it is signed again. On a removed device that has declined a removal, `sync` waits up to 1.5 s to sign in.
- Giving a link up waits for a write. A home of 0.2.0 fetches one page of its facts again, once. After `trust-disk`, the map's version has 16 digits, and a shard's `term` can have 19.
- What you read in an outage can stay unread until you look again, even if you answered it in the page. While a shard is down, the page's edits and reactions can wait for each other.

### The cluster

- Each pair of nodes keeps a second connection, on the same port, for copies of shards and long pages of history. Votes
  and messages no longer queue behind those.
- A node that runs twice, from a copied folder or a token used again, no longer loses saved messages. One of the two
  processes exits and says why. A node refuses the data of another node or cluster, and empty folders found no new cluster.
- A node with no data that reaches none of the nodes that its token names says so, in its log and in `/health/ready`.
- A restarted node proves that its disk is current, so an old disk beside a partition loses nothing, except in [the cases that no node can know](../../docs/replication.md#what-no-node-can-know). After processes are
  killed or stopped, a majority serves with no operator. `cluster trust-disk` acts on the whole cluster, shows its
  evidence, and works with nodes that are gone for good.
- A log that has lost synced writes counts as damaged, and a failed fsync is not forgotten at the next start. A stray
  file no longer empties a node.
- `cluster backup DIR --follow` keeps a backup up to date. While it keeps up, a restore loses at most 2 s of messages and
  no confirmed removal. When it has stopped, removals say `"backed_up": false`, and status and the metrics say so too.
  A backup survives the death of a node, and `cluster verify DIR` checks one. If a shard loses entries, the backup copies it
  again and keeps its cut from before. A further backup fetches only what is new, however long ago the last one was.
- A bad block among a node's keys costs the keys of the replicas that it touches, and no longer all that the node holds.
- When most of a shard's nodes are known to be down, a send there ends as refused, and not unconfirmed, even with a short `--timeout`.
- Fixed: a node that `cluster trust-disk` went on without could bring lost entries back. A power cut while a replica was being
  promoted could leave a shard with no leader. A node that was stopped during a very long compaction could start empty.
- Status, `wait` and the health checks count a hung disk as a missing replica, and say what one more loss would cost.
  `/health/safe-to-stop` is new. Status and the metrics give each node's version, and status names a node that has to be upgraded.
- A removed node is told so, and exits. SIGHUP is ignored. A host is reached by whichever of its addresses answers.
  Devices and operators use HTTP and SOCKS5 proxies. Clients with no TLS exporter can sign in.
- Operators can list, limit, suspend and resume accounts, and list, revoke, expire and name invitations.
- A block mutes an account at the cluster, which therefore learns of blocks, contacts and accepted groups. It mutes that account's group only while
  no one else has written there. After that, devices fetch its messages and hide them.

### Slow nodes, lost zones and old data

- A node with a slow disk, a bad link or a stuttering process is [demoted](../../docs/monitoring.md#slow-nodes) by its peers, and status says why.
  A leader answers once any majority has an entry, without waiting for its own disk.
- Losing a zone no longer stalls devices for seconds. A device keeps its standby in another zone, and nodes tell it which nodes to shun.
- A returning device's gateway asks only the shards that have had news for it. A short backlog is shown four round trips after dialling.
  At the daily peak with all its connects, messages arrive in half the time and a connect takes a third less CPU. Catching up there takes about 70 ms longer.
- A node no longer waits for the disk on its core thread when its state [outgrows its memory](../measurements/earlier-figures.md#state-larger-than-memory).
  Its cache of conversations is shared among the replicas that it holds, so in a large cluster it uses more of `memory_mib` than before.
- History is regrouped by conversation in the background, so old history takes [far fewer reads](../measurements/earlier-figures.md#performance-of-a-year-old-store).
- A copy of a shard sends only what the receiver lacks, and resumes after a pause, a new leader or a restart. A damaged run of
  history is fetched from another replica. The scrub resumes after a restart.
- The lab makes and measures a year-old store, and its workloads and chaos have slow nodes, zones, twins and restores.
- A workload's `dormant_users` fills a cluster with accounts that stay offline, without a device for each.
  Its report counts refusals by reason, and gives each fault's cost. The simulator has a mode `slow`.

### Devices

- One stolen device of three or more can no longer take the account. See [devices, theft and recovery](../../docs/devices.md).
- After a restore, a lost change to an account comes back from any device or contact that saw it, with [some exceptions](../../docs/security.md#restores). A lost account
  returns by itself, unless 0.2.0 made it and none of its homes has synced since the upgrade. No step deletes a cache any more.
- A device notices any loss in a conversation's log, and reads only that conversation again. A stored message takes
  8 more bytes, and each of its hints 14. A sender's messages keep their order across conversations through such a loss,
  and however many conversations it writes in.
- A new device proves the history of a group that its account has left in two round trips, where it took one for each past device.
- A home that was put back from a copy, or is used in two places, warns its user and keeps its messages in order.
- `held` and `released` events, and a banner in the page, say which chat holds messages back and what for.
- A lying store with a past admin can no longer put a false roster after a group's history. Keys made by the unreleased
  0.1 are no longer read. `keep_messages = Some(0)` no longer reports a message twice after a restore.
- The home keeps the page's drafts and unsent messages, and new recovery shares until you confirm them. The old shares
  work until then, and the store refuses messages under keys that those could open as soon as they are replaced.
- A change to a group's members that was reported done is put back after a restore, and one that was given up is not. Where the admin has changed, it can stay lost. The library's removals wait for a following backup.
- A device that restarts in the middle of a removal finishes it, even if a replica that is behind answers its sign-in.
- A device is told of a waiting proposal even if such a replica answers, or its node has missed the notice.
- A lying store can no longer have a member who is unaware of a removal link a later key to an epoch that the removed device holds.
  A missing key is asked for again on time after a clock jumps or a device sleeps.
- A leaving names its generation, so a lying store can't use it again once that member is back.
- A first sync takes time in proportion to the number of groups.
- New: `send --keep-trying`, a `code` on each refused send, `unsent`, `shares use`, `shares entrusted`, `device rename`
  and `group log`. A new device is labelled with its computer's name.
- The page has notifications, links, a line for new messages, joins and leavings, and more search results. Search and
  names ignore Unicode form.
- The manual is rewritten in plainer sentences, and has [a glossary](../../docs/glossary.md).

## 0.2.0

- With `keep_messages` above zero, a client no longer shows messages twice after a restore.
- A crowd that reads old history holds up live messages far less. A read that has waited 10 s in line is refused, and a refused device waits as long as the node asks.
- A busy group or account slows others less: a busy account's devices spread over nodes, and journals are fetched eight at a time.
- A node that can't reach a shard's leader gets new messages from another replica.
- The time comes from most of the cluster, so a few nodes with wrong clocks can't outvote it by being cut off together.
- A node takes less CPU to check a message, and a busy device checks waiting messages together.
- `check outside --second-dir` spreads homes over two disks, and the check runs with an odd `--people`.
- An operator whose credentials are for another cluster is told so.
- Behind a suspended owner of the home, the page stays open and no longer calls a send refused too early.
- A `settled` line is kept until it has been printed.
- `shares entrust` refuses a share that is another account's, or replaced. Shares made by 0.1 can't be checked until `shares replace`. Older devices show no label for a newer account's first device.
- A verified safety number outlasts a block, and a removal resumes by label.
- A foreign certificate at some of the cluster's addresses no longer turns an outage into exit 3.
- `dev` leaves alone a node that was restarted from outside, and lists its real process.
- A new or rebuilt device sends without first reading a conversation's history, also in a group that its account has left and rejoined.
- A damaged replica on a draining node is kept until its shard has removed it, so damage on a second node no longer stops the shard for good.
- A device whose folder was put back from a copy keeps its messages in order across conversations, however long its backlog. This needs upgraded nodes, so upgrade those first.
- After a cluster loses data without a restore, a device that only reads notices it, and new messages are no longer filed as history.
- A wrong vote on the time ends once the two nodes that are left agree.
- Recovery shares that a crash left in the vault's free space are scrubbed at the next start.
- A repeated `signup` gives shares of the quorum that it asks for. It could print an earlier attempt's under the wrong count.
- SIGINT and SIGTERM let `sync` finish its line, and stop a `watch` whose reader has stalled.
- The page no longer calls a removal confirmed on a device that can't know.
- A short id is the end of a message's id, or the start of a device's or a proposal's. `contact remove` and `safety --verify` no longer end a block, and `shares entrust` refuses your own name.
- A new or rebuilt device catches up, and sends, sooner in a group that its account has left and rejoined. `send` to a group's id no longer waits for a whole sync.
- A node under steady load uses about a third less CPU, and delivers 1 to 4 ms later: the busier, the later.
- Handshakes use X25519, so a busy node keeps up with reconnects. Under overload a device starts again slowly, and refuses a send that has less than 3 s left.
- A conversation's key is bound to its roster, so a lying store and a removed member or device can't get it from a member whom they mislead.
- `sync` on a new device no longer returns before it has what removed devices wrote in a group that the account has left.
- An account's changes are limited by their signatures (`account_signatures_per_s`).
- Link codes no longer expire, and a waiting device keeps its own alive. A node's wrong clock is overruled by the others' when it dates a message.
- A sender's messages keep their order across conversations on a device that was linked, recovered or rebuilt while they were sent, after a restore, and after sends to more than 64 conversations.
- A spoiled group key is repaired even after the asker, or everyone else, has left the group. This adds two kinds of entry, which need upgraded nodes and devices.
- Devices that move off a failed node wait their turn instead of being refused, which shortens the longest stall.
- After an outage a device reconnects within about 10 s, however many retired addresses it knows. Custom drivers should report `Input::Progress`.
- A killed `sync` or `watch` loses at most the line that it was writing, and none behind a full or closed pipe.
- An account with a very long journal opens about seven times faster from a cold disk.
- A device's first sight of a group is checked back to its creator, so a lying store can't seat a stranger.
- After a restore, devices repeat the changes to groups, blocks, contacts and read marks that it lost, and send nothing to someone whom they saw go.
- History that a new device had not loaded when the cluster was restored is no longer shown as new messages.
- After a restore, a message has the same `seq` on every device. `Message::RESTORE_SHIFT` is now `RELAPSE_SHIFT`.
