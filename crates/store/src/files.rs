//! Which files a shard's conversations have. Their pieces are kept elsewhere.
//!
//! A file is *reserved*, is *whole* once a majority holds each piece, and is then sent with a message.
//! The shard refuses that message while the file is *held*, for a lost piece or for a following backup.
//! One that is never sent expires. The shard's *file log* tells the nodes what to keep and to delete.

use lanternpost_identity::AccountId;
use lanternpost_replica::{INDEX_ERA_SHIFT, Kv, ShardId};
use lanternpost_wire::limits::UPLOAD_LIFE_MS;
use lanternpost_wire::{Answer, ChatId, Denial, FileId, Version};
use serde::{Deserialize, Serialize};

use crate::keys::{Key, Space, decode};
use crate::rules::Rules;
use crate::uploads::{Clearance, FileCommand, FileEvent, FileLog, FileStage, Hold, Upload};
use crate::{Copier, FileCharge, Outcome, Placed, file_quota};

/// The most events in a page of the file log.
const PAGE_EVENTS: usize = 64;
/// The most unsent uploads that are looked at for a page.
const MOST_ENDED: usize = 1024;
/// How many of a file's messages its own row names. Before version 5 it can have no more.
const SENDS_IN_ROW: usize = 256;

impl Placed for FileCommand {
    fn shard(&self, shards: u16) -> ShardId {
        match self {
            Self::Charge { charge, .. } | Self::Refund(charge) => charge.account.shard(shards),
            Self::Reserve { chat, .. } | Self::Complete { chat, .. } | Self::Hold { chat, .. } => {
                chat.shard(shards)
            }
            Self::Expire { shard, .. }
            | Self::BackedUp { shard, .. }
            | Self::Copied { shard, .. } => *shard,
        }
    }
}

/// What a node must know of a shard's files without reading its disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Files {
    /// The position of the file log's last event, or 0.
    pub log_end: u64,
    /// No upload expires before this Unix time. `None` if none is left to expire.
    pub expiry_ms: Option<u64>,
    /// How far a following backup has copied the file log. `None` if none ever has, and from version 5.
    pub backed_up: Option<u64>,
    /// Whether that backup has reached the log's end since it started.
    pub has_backup_caught_up: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct File {
    chat: ChatId,
    charge: FileCharge,
    upload: Upload,
    expiry_ms: u64,
    /// Where the log says that it is whole.
    logged: Option<u64>,
    /// The first messages that carry it.
    seqs: Vec<u64>,
}

impl File {
    pub fn load(chat: &ChatId, id: &FileId, kv: &Kv) -> Result<Self, Denial> {
        Space::File.of(id).get(kv).filter(|it: &Self| it.chat == *chat).ok_or(Denial::NoSuchFile)
    }

    /// A file that `sender` may go on with, after so many `restores`.
    pub fn own(
        (chat, id): (&ChatId, &FileId),
        sender: &AccountId,
        restores: u64,
        kv: &Kv,
    ) -> Result<Self, Denial> {
        let file = Self::load(chat, id, kv)?;
        let is_usable =
            file.charge.account == *sender && file.counts_at(restores << INDEX_ERA_SHIFT);
        is_usable.then_some(file).ok_or(Denial::NoSuchFile)
    }

    /// An unsent upload ends with its era. Another history may have sent it or deleted it, and
    /// may share this one's bucket.
    fn counts_at(&self, index: u64) -> bool {
        !self.seqs.is_empty() || self.upload.number >> INDEX_ERA_SHIFT == index >> INDEX_ERA_SHIFT
    }

    pub fn outcome(self, files: &Files, kv: &Kv) -> Outcome {
        let stage = match self.logged {
            None => FileStage::Reserved,
            Some(position) if files.backed_up.is_some_and(|copied| copied < position) => {
                match files.has_backup_caught_up {
                    true => FileStage::NeedsBackup,
                    false => FileStage::AwaitsBackup(self.expiry_ms - UPLOAD_LIFE_MS),
                }
            }
            Some(_) => FileStage::Ready,
        };
        let clearance = self.logged.map(|position| Clearance {
            position,
            since_ms: self.expiry_ms - UPLOAD_LIFE_MS,
            hold: self.hold(kv),
            copiers: Copier::all(kv),
        });
        Outcome::File(self.upload, stage, clearance.map(Box::new))
    }

    /// Its upload, when that became whole, and whether a message carries it.
    pub fn into_parts(self) -> (Upload, Option<u64>, bool) {
        (self.upload, self.logged.map(|_| self.expiry_ms - UPLOAD_LIFE_MS), !self.seqs.is_empty())
    }

    fn hold(&self, kv: &Kv) -> Option<Hold> {
        Space::FileHold.of(self.charge.file).get(kv)
    }

    fn set_hold(&self, hold: Option<Hold>, kv: &mut Kv) {
        let key = Space::FileHold.of(self.charge.file);
        match hold {
            _ if hold == self.hold(kv) => {}
            Some(hold) => key.put(kv, &hold),
            None => key.delete(kv),
        }
    }

    pub fn sendable(self, version: Version, kv: &Kv) -> Result<Self, Denial> {
        if !Rules::of(version).has_unlimited_sends() {
            Denial::check_limit(
                "the number of one file's messages",
                self.seqs.len() + 1,
                SENDS_IN_ROW,
            )?;
        }
        (self.logged.is_some() && self.hold(kv).is_none()).then_some(self).ok_or(Denial::NoSuchFile)
    }

    /// Keeps it for good, and opens it to the readers of the message at `seq`.
    pub fn send(mut self, seq: u64, kv: &mut Kv) {
        if self.seqs.len() >= SENDS_IN_ROW {
            return Space::FileSend.of(self.charge.file).and(seq.to_be_bytes()).put(kv, &());
        }
        self.seqs.push(seq);
        self.expiry_key().delete(kv);
        self.save(kv);
    }

    /// Whether a message at any of these places carries it.
    pub fn is_sent_within(&self, places: &std::ops::RangeInclusive<u64>, kv: &Kv) -> bool {
        let later = || {
            let before = places.start().saturating_sub(1).to_be_bytes();
            Space::FileSend.of(self.charge.file).page(kv, Some(&before), 1).pop()
        };
        self.seqs.iter().any(|seq| places.contains(seq))
            || later().is_some_and(|(mut key, _)| places.contains(&u64::from_be_bytes(key.take())))
    }

    fn save(&self, kv: &mut Kv) {
        Space::File.of(self.charge.file).put(kv, self);
        if self.seqs.is_empty() {
            self.expiry_key().put(kv, &());
        }
    }

    fn forget(&self, kv: &mut Kv) {
        Space::File.of(self.charge.file).delete(kv);
        self.set_hold(None, kv);
        self.unlog(kv);
    }

    fn unlog(&self, kv: &mut Kv) {
        self.expiry_key().delete(kv);
        self.logged.into_iter().for_each(|position| log_key(position).delete(kv));
    }

    fn expiry_key(&self) -> Key {
        Space::FileExpiry.of(self.expiry_ms.to_be_bytes()).and(self.charge.file)
    }
}

fn log_key(position: u64) -> Key {
    Space::FileLog.of(position.to_be_bytes())
}

/// The first upload to expire, given that none does before `from_ms`.
fn next_to_expire(from_ms: u64, kv: &Kv) -> Option<(u64, FileId)> {
    let (mut key, _) = Space::FileExpiry.key().page(kv, Some(&from_ms.to_be_bytes()), 1).pop()?;
    Some((u64::from_be_bytes(key.take()), FileId(key.take())))
}

/// The last expiry's charge, unless it has been `refunded`.
fn owed_refund(refunded: Option<FileCharge>, kv: &mut Kv) -> Option<FileCharge> {
    let owed = Space::FileRefund.key().get(kv)?;
    if refunded != Some(owed) {
        return Some(owed);
    }
    Space::FileRefund.key().delete(kv);
    None
}

/// The numbers of uploads that ended with their era. Being the oldest, they are the next to expire.
fn ended_uploads(index: u64, kv: &Kv) -> Vec<u64> {
    let unsent = Space::FileExpiry.key().all(kv).take(MOST_ENDED).filter_map(|(mut key, _)| {
        let (_, id) = (key.take::<8>(), FileId(key.take()));
        Space::File.of(id).get::<File>(kv)
    });
    unsent.filter(|file| !file.counts_at(index)).map(|file| file.upload.number).collect()
}

impl Files {
    pub(crate) fn load(kv: &Kv) -> Self {
        Space::Files.key().get(kv).unwrap_or_default()
    }

    fn save(&self, kv: &mut Kv) {
        Space::Files.key().put(kv, self);
    }

    /// `index` is the shard's, as accounts know it.
    pub(crate) fn execute(
        &mut self,
        command: FileCommand,
        index: u64,
        version: Version,
        kv: &mut Kv,
    ) -> Result<Outcome, Denial> {
        match command {
            FileCommand::Charge { charge, bytes, default_limit_bytes } => {
                file_quota::charge(charge, bytes, default_limit_bytes, kv)?
            }
            FileCommand::Refund(charge) => file_quota::refund(charge, kv),
            FileCommand::Reserve { chat, charge, pieces } => {
                self.reserve(chat, charge, Upload { number: index, pieces }, version, kv)
            }
            FileCommand::Complete { chat, file, number, at_ms } => {
                let file = File::load(&chat, &file, kv)?;
                if file.upload.number != number || !file.counts_at(index) {
                    return Err(Denial::NoSuchFile);
                }
                return Ok(self.complete(file, index, at_ms, kv).outcome(self, kv));
            }
            FileCommand::Expire { at_ms, refunded, .. } => {
                let due =
                    owed_refund(refunded, kv).or_else(|| self.expire(index, at_ms, version, kv));
                return Ok(due.map_or(Outcome::Answer(Answer::Done), Outcome::Refund));
            }
            FileCommand::BackedUp { position, has_caught_up, .. } => {
                self.has_backup_caught_up = has_caught_up;
                self.backed_up = self.backed_up.max(Some(position.min(self.log_end)));
                self.save(kv);
            }
            FileCommand::Copied { copier, .. } => {
                Copier { position: copier.position.min(self.log_end), ..copier }.note(kv);
                (self.backed_up, self.has_backup_caught_up) = (None, false);
                self.save(kv);
            }
            FileCommand::Hold { chat, file, position, hold } => {
                let file = File::load(&chat, &file, kv)?;
                if file.logged == Some(position) && file.hold(kv) != Some(Hold::Pieces) {
                    file.set_hold(hold, kv);
                }
                return Ok(file.outcome(self, kv));
            }
        }
        Ok(Outcome::Answer(Answer::Done))
    }

    fn reserve(
        &mut self,
        chat: ChatId,
        charge: FileCharge,
        upload: Upload,
        version: Version,
        kv: &mut Kv,
    ) {
        match File::load(&chat, &charge.file, kv) {
            Ok(mut file) if file.counts_at(upload.number) => {
                file.charge.at_ms = file.charge.at_ms.max(charge.at_ms);
                return file.save(kv);
            }
            Ok(outdated) => self.end(outdated, upload.number, version, kv),
            Err(_) => {}
        }
        let expiry_ms = self.expiry_from(charge.at_ms);
        File { chat, charge, upload, expiry_ms, logged: None, seqs: Vec::new() }.save(kv);
        self.save(kv);
    }

    /// A file that has been mended moves to the end of the log, so that homes and backups fetch it again.
    fn complete(&mut self, mut file: File, index: u64, at_ms: u64, kv: &mut Kv) -> File {
        if file.logged.is_none() || file.hold(kv) == Some(Hold::Pieces) {
            file.unlog(kv);
            file.set_hold((!Copier::all(kv).is_empty()).then_some(Hold::Backup), kv);
            (file.logged, file.expiry_ms) = (Some(index), self.expiry_from(at_ms));
            file.save(kv);
            self.log(index, &FileEvent::Whole(file.upload.clone()), kv);
        }
        file
    }

    fn expiry_from(&mut self, now_ms: u64) -> u64 {
        let expiry_ms = now_ms.saturating_add(UPLOAD_LIFE_MS);
        self.expiry_ms = Some(self.expiry_ms.map_or(expiry_ms, |next| next.min(expiry_ms)));
        expiry_ms
    }

    fn expire(
        &mut self,
        index: u64,
        now_ms: u64,
        version: Version,
        kv: &mut Kv,
    ) -> Option<FileCharge> {
        let next = self.expiry_ms.and_then(|from_ms| next_to_expire(from_ms, kv));
        self.expiry_ms = next.map(|(expiry_ms, _)| expiry_ms);
        self.save(kv);
        let due = next.filter(|(expiry_ms, _)| *expiry_ms <= now_ms);
        let file: File = Space::File.of(due?.1).get(kv)?;
        let charge = file.charge;
        self.end(file, index, version, kv);
        if Rules::of(version).settles_uploads() {
            Space::FileRefund.key().put(kv, &charge);
        }
        Some(charge)
    }

    /// Forgets a file that was never sent, and has its pieces deleted.
    fn end(&mut self, file: File, index: u64, version: Version, kv: &mut Kv) {
        file.forget(kv);
        if file.counts_at(index) {
            self.log(index, &FileEvent::Expired(file.upload), kv);
        } else if Rules::of(version).settles_uploads() {
            self.log(index, &FileEvent::Ended(file.upload), kv);
        }
    }

    fn log(&mut self, position: u64, event: &FileEvent, kv: &mut Kv) {
        log_key(position).put(kv, event);
        self.log_end = position;
        self.save(kv);
    }

    /// Leaves out unsent uploads of eras before that of `index`, since nobody need keep those.
    pub(crate) fn page(&self, after: u64, index: u64, kv: &Kv) -> FileLog {
        let mut rows = Space::FileLog.key().page(kv, Some(&after.to_be_bytes()), PAGE_EVENTS);
        let last = rows.get_mut(PAGE_EVENTS - 1).map(|(key, _)| u64::from_be_bytes(key.take()));
        let ended = std::cell::LazyCell::new(|| ended_uploads(index, kv));
        let has_ended = |event: &FileEvent| {
            matches!(event, FileEvent::Whole(Upload { number, .. })
                if number >> INDEX_ERA_SHIFT != index >> INDEX_ERA_SHIFT && ended.contains(number))
        };
        let events =
            rows.iter().map(|(_, event)| decode(event)).filter(|it| !has_ended(it)).collect();
        FileLog { events, until: last.unwrap_or(self.log_end) }
    }
}
