//! The changes that are prepared, in order, and the record that holds the first of them.

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;
use lanternpost_backup::Claim as LedgerClaim;
use lanternpost_cbor as cbor;
use lanternpost_identity::{AccountId, DeviceId};
use lanternpost_replica::Kv;
use lanternpost_wire::cbor::Tagged;
use lanternpost_wire::{ChatId, LEAST_SKIP};
use minicbor::{Decode, Encode};

use super::copying;
use crate::account::{EarlyBars, Preview};
use crate::chat::{self, Chats};
use crate::keys::{Key, Space};
use crate::ledger::record::{self, Part};
use crate::ledger::{LedgerState, OpeningDate, Record};
use crate::served::Served;
use crate::{Caller, Change, Command, Origin, Restriction, Times};

/// A record takes no further change once it has this much.
const RECORD_BYTES: usize = 1 << 20;
/// Past this much, or so many changes of one subject, only those that bar someone or ask for that are prepared.
const MAX_PREPARED_BYTES: u64 = 32 << 20;
const MAX_CHANGES_EACH: usize = 8;
/// How many different requests for a removal one device may have prepared besides.
const MAX_VOTES_EACH: usize = 16;
/// The subject of the empty change that shows how far the logs have grown.
const GROWTH: Bytes = Bytes::from_static(b"growth");
/// That of the one which shows how far the time has come.
const TIME: Bytes = Bytes::from_static(b"time");

/// A change that has been judged, and is yet to be applied.
#[derive(Encode, Decode)]
pub(super) struct Prepared {
    /// The account, claim or group whose next change is judged as if this one had been made.
    #[cbor(n(0), with = "cbor::bytes")]
    pub subject: Bytes,
    #[n(1)]
    pub part: Part,
    #[n(2)]
    pub sequel: Sequel,
    /// The devices of that account which it bars or puts out.
    #[n(3)]
    pub bars: EarlyBars,
    #[n(4)]
    pub preview: Option<Preview>,
    /// Set if it is a ballot that asks for a removal.
    #[n(5)]
    pub vote: Option<Vote>,
    /// Set if it is a recovery that has crossed the account's earlier prepared changes. Those are applied
    /// only together with it.
    #[n(6)]
    pub crosses: Option<()>,
}

/// A device's request for the removal of some others.
#[derive(Clone, PartialEq, Encode, Decode)]
pub(super) struct Vote {
    #[n(0)]
    pub by: DeviceId,
    #[n(1)]
    pub targets: Vec<DeviceId>,
    /// Whether it signs a proposal.
    #[n(2)]
    pub is_signature: bool,
}

/// What applying a change needs to know, and a recovery does not.
#[derive(Clone, Encode, Decode)]
pub(super) enum Sequel {
    #[n(0)]
    None,
    /// It changes an account.
    #[n(1)]
    Account {
        /// Where its facts are from, and the shard's time then.
        #[n(0)]
        arrival: Option<(Origin, Times)>,
        /// Their one author, unless that was barred.
        #[n(1)]
        author: Option<DeviceId>,
        /// The size of its command.
        #[n(2)]
        bytes: u64,
        /// The device that signs a removal by it.
        #[n(3)]
        signer: Option<DeviceId>,
    },
    #[n(2)]
    Restriction(#[n(0)] Restriction),
    /// It closes or opens an account, in this era.
    #[n(3)]
    Closure(#[n(0)] u64),
    /// It changes a group.
    #[n(4)]
    Group(#[n(0)] Box<GroupSequel>),
    /// It has been applied already, and is only to be written.
    #[n(5)]
    Applied,
}

/// How facts are to enter their group's log.
#[derive(Clone, Encode, Decode)]
pub(super) struct GroupSequel {
    /// The command whose entry is to bring them. Without one that still fits, a marker does.
    #[n(0)]
    pub entry: Option<Command>,
    /// The size of that.
    #[n(1)]
    pub bytes: u64,
    /// The shard's index when they were prepared.
    #[n(2)]
    pub index: u64,
    #[n(3)]
    pub date: OpeningDate,
    /// The members that they put out, if no one comes in.
    #[n(4)]
    pub going: Vec<AccountId>,
}

impl Prepared {
    /// One that bars no device.
    pub fn new(subject: &[u8], part: Part, sequel: Sequel) -> Self {
        let (bars, preview, vote, crosses) = Default::default();
        Self {
            subject: Bytes::copy_from_slice(subject),
            part,
            sequel,
            bars,
            preview,
            vote,
            crosses,
        }
    }

    pub fn account(&self) -> Option<AccountId> {
        self.subject.as_ref().try_into().ok().map(AccountId)
    }

    pub fn group(&self) -> Option<(ChatId, &GroupSequel)> {
        match (&self.part, &self.sequel) {
            (Part::Group(part), Sequel::Group(sequel)) => Some((part.chat, sequel)),
            _ => None,
        }
    }

    /// The device whose entry is to bring a group's facts, and its membership index.
    pub fn author(&self) -> Option<(Caller, u64)> {
        self.group()?.1.entry.as_ref()?.group_author()
    }

    /// What it is listed under.
    fn subjects(&self) -> impl Iterator<Item = Bytes> {
        let author = self.author().map(|(who, _)| as_author(&who.account));
        [self.subject.clone()].into_iter().chain(author)
    }
}

fn as_author(account: &AccountId) -> Bytes {
    [&account.0[..], b"author"].concat().into()
}

/// What a shard is doing under its claim.
#[derive(Clone, Copy, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(index_only)]
pub(super) enum Phase {
    /// It has no ledger, and makes each change at once.
    #[default]
    #[n(0)]
    Off,
    #[n(1)]
    Replaying,
    /// All is replayed, and it is deriving what follows.
    #[n(2)]
    Settling,
    #[n(3)]
    Recording,
    /// It is applying what it had prepared when its ledger went.
    #[n(4)]
    Ending,
}

/// How far the earlier rows have been copied.
#[derive(Clone, Copy, Default, PartialEq, Eq, Encode, Decode)]
enum Copying {
    #[default]
    #[n(0)]
    Unasked,
    #[n(1)]
    Going,
    /// This record has the last of them.
    #[n(2)]
    Through(#[n(0)] u64),
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Encode, Decode)]
pub(super) struct Queue {
    /// The highest that it has taken up.
    #[n(0)]
    pub claim: Option<LedgerClaim>,
    #[n(1)]
    pub phase: Phase,
    #[n(2)]
    pub is_down: bool,
    /// How many records have been applied under the claim.
    #[n(3)]
    applied: u64,
    #[n(4)]
    copying: Copying,
    /// The count of the first prepared change. No count is ever used again.
    #[n(5)]
    first: u64,
    /// That of the first one after those in the record, if there is a record.
    #[n(6)]
    record_end: Option<u64>,
    #[n(7)]
    end: u64,
    #[n(8)]
    bytes: u64,
    /// How many groups have members that are barred.
    #[n(9)]
    pub groups_with_bars: u32,
}

impl Queue {
    pub fn load(kv: &Kv) -> Self {
        Space::Ledger.key().get(kv).map(|Tagged(it)| it).unwrap_or_default()
    }

    pub fn save(&self, kv: &mut Kv) {
        Space::Ledger.key().put(kv, &Tagged(self));
    }

    pub fn state(&self) -> LedgerState {
        let copied_through = match self.copying {
            Copying::Through(number) if number < self.applied => Some(number),
            _ => None,
        };
        LedgerState {
            claim: self.claim.filter(|_| self.is_recording()),
            applied: self.applied,
            has_record: self.record_end.is_some(),
            is_down: self.is_down,
            is_copying: self.copying != Copying::Unasked && copied_through.is_none(),
            copied_through,
            is_replaying: matches!(self.phase, Phase::Replaying | Phase::Settling),
        }
    }

    pub fn is_recording(&self) -> bool {
        self.phase != Phase::Off
    }

    pub fn record(&self, kv: &Kv) -> Option<Record> {
        let (claim, _) = self.claim.zip(self.record_end)?;
        Some(Record { claim, number: self.applied, bytes: kv.get(Space::Record.key().bytes())? })
    }

    pub fn has_changes_of(&self, subject: impl AsRef<[u8]>, kv: &Kv) -> bool {
        !self.counts_of(subject.as_ref(), kv).is_empty()
    }

    /// The prepared changes of `subject` with their counts, oldest first.
    pub fn changes_of(&self, subject: &[u8], kv: &Kv) -> Vec<(u64, Prepared)> {
        let counts = self.counts_of(subject, kv).into_iter();
        counts.filter_map(|count| Some((count, load(count, kv)?))).collect()
    }

    /// The devices of `account` that have prepared facts in groups here, with their membership indexes.
    pub fn authors(&self, account: &AccountId, kv: &Kv) -> impl Iterator<Item = (Caller, u64)> {
        self.changes_of(&as_author(account), kv).into_iter().filter_map(|(_, it)| it.author())
    }

    /// The members of `chat` that are barred. While the ledger is up, that costs no read.
    pub fn expelled(&self, chat: &ChatId, kv: &Kv) -> Vec<AccountId> {
        if self.groups_with_bars == 0 { Vec::new() } else { chat::expelled(chat, kv) }
    }

    /// All prepared changes, oldest first.
    pub fn changes(&self, kv: &Kv) -> impl Iterator<Item = Prepared> {
        self.counts().filter_map(|count| load(count, kv))
    }

    fn counts_of(&self, subject: &[u8], kv: &Kv) -> Vec<u64> {
        let row = (self.first < self.end).then(|| Space::PreparedFor.of(subject).get(kv));
        row.flatten().unwrap_or_default()
    }

    pub fn has_room(&self, subject: &[u8], kv: &Kv) -> bool {
        self.has_room_for(subject, MAX_CHANGES_EACH, kv)
    }

    /// The same, for a subject that may have `most` changes.
    pub fn has_room_for(&self, subject: &[u8], most: usize, kv: &Kv) -> bool {
        self.bytes < MAX_PREPARED_BYTES && self.counts_of(subject, kv).len() < most
    }

    /// The prepared votes of one of an account's devices.
    pub fn votes(&self, subject: &[u8], by: DeviceId, kv: &Kv) -> Vec<Vote> {
        let all = self.changes_of(subject, kv).into_iter().filter_map(|(_, it)| it.vote);
        all.filter(|it| it.by == by).collect()
    }

    /// Whether `vote` is within its device's own allowance. Neither repeats nor other devices use that up.
    pub fn has_room_to_vote(&self, subject: &[u8], vote: &Vote, kv: &Kv) -> bool {
        let earlier = self.votes(subject, vote.by, kv);
        earlier.len() < MAX_VOTES_EACH && !earlier.contains(vote)
    }

    /// The same under version 6, where only the signatures of proposals have an allowance.
    pub fn has_room_to_sign(&self, subject: &[u8], sequel: &Sequel, kv: &Kv) -> bool {
        let signer_of = |sequel: &Sequel| match sequel {
            Sequel::Account { signer, .. } => *signer,
            _ => None,
        };
        signer_of(sequel).is_some_and(|signer| {
            let earlier = self.changes_of(subject, kv);
            let own = earlier.iter().filter(|(_, it)| signer_of(&it.sequel) == Some(signer));
            own.count() < MAX_CHANGES_EACH
        })
    }

    /// Returns the change's count.
    pub fn push(&mut self, change: &Prepared, kv: &mut Kv) -> u64 {
        let count = self.end;
        for subject in change.subjects() {
            let mut counts = self.counts_of(&subject, kv);
            counts.push(count);
            Space::PreparedFor.of(subject).put(kv, &counts);
        }
        key(count).put(kv, &Tagged(change));
        self.end += 1;
        self.bytes += change.part.bytes() as u64;
        count
    }

    /// Has a record written whenever a log has taken half of the places that a power cut skips. Disks that
    /// lack a record stop, so no rollback goes unnoticed that loses more places than are skipped.
    pub fn note_growth(&mut self, change: &Change, kv: &mut Kv) {
        match change {
            Change::Several(all) => all.iter().for_each(|it| self.note_growth(it, kv)),
            Change::Entry { saved, .. }
                if self.phase == Phase::Recording
                    && saved.seq.is_multiple_of(LEAST_SKIP / 2)
                    && self.has_room(&GROWTH, kv) =>
            {
                self.push(&Prepared::new(&GROWTH, Part::Rows(Vec::new()), Sequel::None), kv);
            }
            _ => {}
        }
    }

    /// Tells the ledger how far the shard's time has come. A dispute's row is not written when it runs
    /// out, so a restore from an older backup would otherwise open it again.
    ///
    /// It needs no room, since that time stands still while the ledger is down.
    pub fn note_time(&mut self, kv: &mut Kv) {
        if self.phase == Phase::Recording {
            let key = Bytes::copy_from_slice(Space::TimeReached.key().bytes());
            let value = Some(lanternpost_wire::to_bytes(&Served::reached(kv)).into());
            let part = Part::Rows(vec![record::Row { key, value }]);
            self.push(&Prepared::new(&TIME, part, Sequel::None), kv);
        }
    }

    /// Puts `change` in the place of the one with `count`, which has the same subjects.
    pub fn replace(&mut self, count: u64, change: &Prepared, kv: &mut Kv) {
        let before = load(count, kv).map_or(0, |it| it.part.bytes());
        self.bytes = (self.bytes + change.part.bytes() as u64).saturating_sub(before as u64);
        key(count).put(kv, &Tagged(change));
    }

    /// Takes out the oldest change.
    pub fn pop(&mut self, kv: &mut Kv) -> Option<Prepared> {
        let count = self.first;
        let change = load(count, kv);
        for subject in change.iter().flat_map(Prepared::subjects) {
            let mut counts = self.counts_of(&subject, kv);
            counts.retain(|it| *it != count);
            match counts.is_empty() {
                true => Space::PreparedFor.of(subject).delete(kv),
                false => Space::PreparedFor.of(subject).put(kv, &counts),
            }
        }
        let bytes = change.as_ref().map_or(0, |it| it.part.bytes());
        self.bytes = self.bytes.saturating_sub(bytes as u64);
        key(count).delete(kv);
        self.first += 1;
        change
    }

    /// The counts of all prepared changes.
    pub fn counts(&self) -> Range<u64> {
        self.first..self.end
    }

    /// Begins again under `claim`, with what is prepared.
    pub fn take_up(&mut self, claim: LedgerClaim, kv: &mut Kv) {
        let (Self { first, end, bytes, groups_with_bars, .. }, phase) = (*self, Phase::Replaying);
        *self = Self {
            claim: Some(claim),
            phase,
            first,
            end,
            bytes,
            groups_with_bars,
            ..Self::default()
        };
        Space::Record.key().delete(kv);
    }

    pub fn begin_copy(&mut self, kv: &mut Kv) {
        self.copying = Copying::Going;
        copying::begin(kv);
    }

    pub fn end_copy(&mut self) {
        self.copying = Copying::Unasked;
    }

    /// Fixes the next record, unless there is one or nothing is to be written.
    ///
    /// All earlier records are applied, so rows that are copied now belong just before its changes.
    pub fn fix_record(&mut self, chats: &Chats, kv: &mut Kv) {
        let is_copying = self.copying == Copying::Going;
        let may_write = matches!(self.phase, Phase::Recording | Phase::Ending);
        if !may_write || self.record_end.is_some() || !is_copying && self.counts().is_empty() {
            return;
        }
        let mut parts = Vec::new();
        if is_copying && copying::next_page(&mut parts, chats, kv).is_break() {
            self.copying = Copying::Through(self.applied);
        }
        let (mut end, mut bytes, mut groups) = (self.first, 0, BTreeSet::new());
        while end < self.end && bytes < RECORD_BYTES {
            if let Some(change) = load(end, kv) {
                // One command adds one entry to a log, at most.
                if change.group().is_some_and(|(chat, _)| !groups.insert(chat)) {
                    break;
                }
                bytes += change.part.bytes();
                parts.push(change.part);
            }
            end += 1;
        }
        kv.put(Space::Record.key().bytes(), record::encode(&parts));
        self.record_end = Some(end);
    }

    /// Counts the record as applied, and returns the counts of its changes, which are to be taken out.
    pub fn close_record(&mut self, kv: &mut Kv) -> Option<Range<u64>> {
        let end = self.record_end.take()?;
        self.applied += 1;
        Space::Record.key().delete(kv);
        Some(self.first..end)
    }
}

fn key(count: u64) -> Key {
    Space::Prepared.of(count.to_be_bytes())
}

fn load(count: u64, kv: &Kv) -> Option<Prepared> {
    key(count).get(kv).map(|Tagged(it)| it)
}
