//! The latest change that this device has seen to each account's membership of a group. Unlike a
//! roster it outlasts a restore, so the two then differ by exactly what was lost.
//!
//! A change is dated by its `seq`, and no `seq` is used twice. An entry that repeats a lost
//! change carries the original's date in its id. So the latest change wins on every device, in
//! whatever order they are repeated. A device that saw someone go, and finds them seated, may have
//! missed their return. It asks, and the admin answers if it knows of a later joining. If the question
//! is about the admin, its successor answers, since a restore may have brought a departed admin back.
//!
//! A rollback does use a `seq` again, so a device that has seen one can't go by dates in that era.
//! There each new entry wins, except that a repeated joining never undoes a lost departure. And in any
//! era, a departure that the device has seen [ended](super::departures) by a return stays ended.

use std::collections::BTreeSet;

use lanternpost_crypto::Hash;
use lanternpost_identity::AccountId;
use lanternpost_wire::{ChatId, ERA_SHIFT, KeyRecord, MessageId, SignedLeaving, or_default};
use serde::{Deserialize, Serialize};

use super::departures::Departures;
use super::roster::Roster;
use crate::Ctx;
use crate::chat::common::facts::AuthorStatus;
use crate::chat::common::tables::Table;
use crate::chat::keys::generation::Generation;
use crate::storage::{Db, Key};

/// Begins an id that is a [`Stamp`].
const STAMPED: [u8; 3] = [0xff; 3];
/// The date of a joining that came before this account's own.
const LONG_AGO: u64 = 1;
/// Stands for the `seq` of the departure of a guest: someone whom only a departed admin has let in.
const AS_GUEST: u64 = u64::MAX - 1;

/// Stands for [`StampKind::Repeat`] in a stamp that has a tag.
const TAGGED_REPEAT: u8 = 0xfc;
/// The highest date that such a stamp has room for.
const MAX_TAGGED_DATE: u64 = (1 << 48) - 1;

/// Names a departure where its date can't: four bytes of its first entry's hash.
pub type Tag = Option<u32>;

/// An account's latest joining or departure. Of two with one date, a departure is the later.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    pub date: u64,
    pub is_out: bool,
    /// Its order among those of the same date.
    rank: usize,
    pub account: AccountId,
    /// The reading of the store's log that last showed it, and the `seq`.
    logged: (u64, u64),
    /// The reading in which there is an open question that bears on it.
    asked_in: Option<u64>,
    /// The date of the departure before it, if it is a return.
    departed: Option<u64>,
    /// Of this departure, or of one that this return is known to have ended.
    #[serde(deserialize_with = "or_default")]
    pub tag: Tag,
    /// The date and rank of the joining that began this stay, if it has been restated since.
    #[serde(deserialize_with = "or_default")]
    since: Option<(u64, usize)>,
}

/// What an entry's id says of a change of members.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Stamp {
    pub kind: StampKind,
    /// The seat in the entry's roster that a question or an answer is about, or the admin's.
    pub seat: u16,
    pub date: u64,
    /// That of the [`Change`] which the entry repeats.
    pub tag: Tag,
}

/// The numbers are part of the protocol.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum StampKind {
    /// The entry's own change was first made at that date.
    Repeat = 0xff,
    /// The author saw that seat's account go at that date.
    Question = 0xfe,
    /// That seat's account last joined at that date.
    Answer = 0xfd,
    /// The admin can't repeat a lost joining yet, and is about to leave. The date is a [`short_name`],
    /// or [`EVERYONE`].
    HandOn = 0xfb,
}

/// What is known of an entry that changes members.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Dated {
    date: u64,
    is_counted: bool,
    /// What it repeats, if it says.
    #[serde(deserialize_with = "or_default")]
    tag: Tag,
}

/// How often a log has been rewound, and how many of those times were rollbacks.
#[derive(Clone, Copy, Default)]
pub struct Losses {
    pub rewinds: u64,
    pub rollbacks: u64,
}

/// One group's latest change for each account.
#[derive(Clone, Copy)]
pub struct Ledger {
    chat: ChatId,
    /// Changes each time the store loses data.
    reading: u64,
    /// Whether it has done so with no new era, so that a `seq` may have been used twice.
    has_rolled_back: bool,
}

impl Change {
    /// Joinings are repeated in this order, which decides who succeeds the admin.
    fn seniority(&self) -> (u64, usize) {
        self.since.unwrap_or((self.date, self.rank))
    }

    /// Whether the same reading of the log showed it at a later place.
    fn is_logged_after(&self, (reading, seq): (u64, u64)) -> bool {
        self.logged.0 == reading && self.logged.1 > seq && self.logged.1 < AS_GUEST
    }

    /// The date for a question or an answer. After a rollback, a return can have a lower date than the
    /// departure that it follows.
    pub fn date_to_tell(&self) -> u64 {
        let departed = self.departed.filter(|_| !self.is_out);
        departed.map_or(self.date, |departed| self.date.max(departed.saturating_add(1)))
    }
}

impl Stamp {
    pub fn id(self, random: [u8; 2]) -> MessageId {
        let bytes = match self.tag {
            Some(tag) => {
                let date = self.date.min(MAX_TAGGED_DATE).to_be_bytes();
                [&STAMPED[..], &[TAGGED_REPEAT], &tag.to_be_bytes(), &random, &date[2..]].concat()
            }
            None => {
                let (seat, date) = (self.seat.to_be_bytes(), self.date.to_be_bytes());
                [&STAMPED[..], &[self.kind as u8], &seat, &random, &date].concat()
            }
        };
        MessageId(std::array::from_fn(|at| bytes[at]))
    }

    /// That of the entry at `seq`, which can't speak of anything later.
    pub fn of(id: MessageId, seq: u64) -> Option<Self> {
        let &[kind, a, b, c, d, ..] = id.0.strip_prefix(&STAMPED)? else { return None };
        let date = u128::from_be_bytes(id.0) as u64;
        if kind == TAGGED_REPEAT {
            let (date, tag) = (seq.min(date & MAX_TAGGED_DATE), u32::from_be_bytes([a, b, c, d]));
            return Some(Self { kind: StampKind::Repeat, seat: 0, date, tag: Some(tag) });
        }
        let kinds = [StampKind::Repeat, StampKind::Question, StampKind::Answer, StampKind::HandOn];
        let kind = kinds.into_iter().find(|known| *known as u8 == kind)?;
        Some(Self { kind, seat: u16::from_be_bytes([a, b]), date: seq.min(date), tag: None })
    }
}

/// Whether this device has verified the change with this hash before.
pub fn has_counted(db: &Db, chat: ChatId, hash: &Hash) -> bool {
    db.get::<Dated>(&date_key(chat, hash)).is_some_and(|dated| dated.is_counted)
}

/// Hands on every lost joining that the reader knows of.
pub const EVERYONE: u64 = 0;

/// As much of an account's id as a stamp has room for.
pub fn short_name(account: &AccountId) -> u64 {
    u64::from_be_bytes(std::array::from_fn(|at| account.0[at]))
}

/// The tag of the departures in the entry with this hash.
fn tag_of(hash: &Hash, known: Option<Dated>) -> Tag {
    let own = u32::from_be_bytes(std::array::from_fn(|at| hash.0[at]));
    known.and_then(|known| known.tag).or(Some(own))
}

/// Those whom `record` restates as members and as gone, if its `author` is the admin.
fn restated(record: &KeyRecord, author: &AccountId) -> (Vec<AccountId>, Vec<AccountId>) {
    let is_admin = record.roster.iter().any(|seat| seat.admin && seat.account == *author);
    let seated: BTreeSet<_> = record.roster.iter().map(|seat| &seat.account).collect();
    record.restated.iter().filter(|_| is_admin).partition(|account| seated.contains(account))
}

fn date_key(chat: ChatId, hash: &Hash) -> Key {
    Table::Dates.of(chat).bytes(&hash.0)
}

impl Ledger {
    pub fn new(chat: ChatId, losses: Losses) -> Self {
        Self { chat, reading: losses.rewinds, has_rolled_back: losses.rollbacks > 0 }
    }

    /// Notes the date of a key record or leaving, if its id says that it is a repeat.
    pub fn note_repeat(self, db: &mut Db, id: MessageId, hash: &Hash, seq: u64) {
        if let Some(Stamp { kind: StampKind::Repeat, date, tag, .. }) = Stamp::of(id, seq)
            && db.get::<Dated>(&date_key(self.chat, hash)).is_none()
        {
            db.put(date_key(self.chat, hash), &Dated { date, is_counted: false, tag });
        }
    }

    /// Oldest first.
    pub fn changes(self, db: &Db) -> Vec<Change> {
        let rows = db.scan(&Table::Ledger.of(self.chat), &[], usize::MAX);
        let mut changes: Vec<Change> = rows.into_iter().map(|(_, change)| change).collect();
        changes
            .sort_unstable_by_key(|it| (it.seniority().0, it.is_out, it.seniority().1, it.account));
        changes
    }

    /// Counts a verified change of members, which `joins` if it lets this account in.
    pub fn count_record(self, cx: &mut Ctx, row: &Generation, record: &KeyRecord, joins: bool) {
        let (me, is_present_era) = (cx.me().account, row.seq >> ERA_SHIFT >= cx.restores());
        let (is_sound, db) = (row.author.status(cx) == AuthorStatus::Member, &mut cx.db);
        let known = self.count(db, &row.hash, row.seq);
        let date = known.map_or(row.seq, |known| known.date);
        let is_new = known.is_none_or(|known| !known.is_counted);
        let guests = match joins {
            true => self.guests_at_joining(db, row, record, is_new),
            false => self.guests_of_change(db, (row, date), record, (me, is_new)),
        };
        if joins && record.generation > 1 {
            self.join(db, record, (date, row.seq), (me, known), is_sound);
        }
        let is_usurper = is_new && !joins && self.is_back_by_loss(db, &row.author.account, row.seq);
        let (seated, absent) = restated(record, &row.author.account);
        // As with an answer, nothing but its author's word shows that such a joining is sound.
        let seated = if is_new && is_sound && !joins { seated } else { Vec::new() };
        let (added, removed) = (record.added.iter().chain(&seated), &record.removed);
        for (rank, &account) in added.filter(|_| !is_usurper).enumerate() {
            // A restore can bring back a log from before the departure that this device holds.
            let is_latest = is_present_era
                || self.latest(db, &account).is_none_or(|it| it.logged.0 == self.reading);
            let stay =
                self.latest(db, &account).filter(|it| !it.is_out && rank >= record.added.len());
            let since = stay.map(|it| it.seniority());
            let change = Change { since, ..self.new_change((date, row.seq), false, rank, account) };
            self.take(db, change, known);
            if known.is_none() && is_latest {
                self.end_departures(db, change);
            }
        }
        for (rank, &account) in removed.iter().chain(&absent).enumerate() {
            let change = self.new_change((date, row.seq), true, rank, account);
            let held = self.latest(db, &account).filter(|_| rank >= removed.len());
            let leaving = held.and_then(|held| self.signed_leaving(db, &held));
            self.take(db, Change { tag: tag_of(&row.hash, known), ..change }, known);
            // The leaving that this restates may still have to be given back.
            if let Some((leaving, held)) = leaving.zip(self.latest(db, &account)) {
                self.keep_leaving(db, &held, leaving);
            }
        }
        guests.into_iter().for_each(|guest| self.put(db, guest));
    }

    /// Those whom a change of this `date` brings in as guests, each as departed. If its author has
    /// departed and removes this account, also notes whom the device knew as members until then.
    fn guests_of_change(
        self,
        db: &mut Db,
        (row, date): (&Generation, u64),
        record: &KeyRecord,
        (me, is_new): (AccountId, bool),
    ) -> Vec<Change> {
        if !is_new {
            return self.known_guests(db, record.added.iter());
        }
        if !self.is_back_by_loss(db, &row.author.account, row.seq) {
            return Vec::new();
        }
        if record.removed.contains(&me) {
            let members = self.changes(db).into_iter().filter(|change| !change.is_out);
            let members: BTreeSet<_> = members.map(|change| change.account).chain([me]).collect();
            db.put(Table::Ousted.of(self.chat), &members);
        }
        // Dated just before, so that an answer can show the joining to be true after all.
        let guest = |account: &AccountId| match self.latest(db, account) {
            Some(known) if !known.is_out => None,
            known => Some(self.guest(*account, known, date.saturating_sub(1))),
        };
        record.added.iter().filter_map(guest).collect()
    }

    /// A departed admin that has removed this account can seat anyone while the device sees nothing.
    /// So unless a member whom it knew lets it in again, all others in that roster are guests.
    fn guests_at_joining(
        self,
        db: &mut Db,
        row: &Generation,
        record: &KeyRecord,
        is_new: bool,
    ) -> Vec<Change> {
        let seated = record.roster.iter().map(|seat| &seat.account);
        if !is_new {
            return self.known_guests(db, seated);
        }
        let key = Table::Ousted.of(self.chat);
        let Some(knew) = db.get::<BTreeSet<AccountId>>(&key) else { return Vec::new() };
        if knew.contains(&row.author.account) {
            db.delete(key);
            return Vec::new();
        }
        let strangers = seated.filter(|account| !knew.contains(account));
        strangers.map(|account| self.guest(*account, self.latest(db, account), 0)).collect()
    }

    /// Reading a record again must not make members of its guests.
    fn known_guests<'a>(
        self,
        db: &Db,
        accounts: impl Iterator<Item = &'a AccountId>,
    ) -> Vec<Change> {
        let known = accounts.filter_map(|account| self.latest(db, account));
        known.filter(|change| change.logged.1 == AS_GUEST).collect()
    }

    /// A guest counts as departed at `date`, or at its `known` departure if that is later.
    fn guest(self, account: AccountId, known: Option<Change>, date: u64) -> Change {
        let date = known.filter(|known| known.is_out).map_or(date, |known| known.date.max(date));
        self.new_change((date, AS_GUEST), true, 0, account)
    }

    /// Whether `account` is a guest, or had departed before `seq` and is seated only by the store's loss.
    fn is_back_by_loss(self, db: &Db, account: &AccountId, seq: u64) -> bool {
        self.latest(db, account).is_some_and(|it| {
            it.is_out && it.date < seq && (it.logged.0 != self.reading || it.logged.1 == AS_GUEST)
        })
    }

    /// Counts a change that this device made at `seq`, ahead of its record.
    pub fn count_saved(self, db: &mut Db, seq: u64, added: &[AccountId], removed: &[AccountId]) {
        for (accounts, is_out) in [(added, false), (removed, true)] {
            for (rank, &account) in accounts.iter().enumerate() {
                let change = self.new_change((seq, seq), is_out, rank, account);
                self.take(db, change, None);
                self.end_departures(db, change);
            }
        }
    }

    /// Whether a change at `seq` may be later than `change`, whatever their numbers.
    pub fn may_be_reused(self, change: &Change, seq: u64) -> bool {
        self.has_rolled_back && change.date >> ERA_SHIFT == seq >> ERA_SHIFT
    }

    /// Whether a repeated joining has ever seated this account after its user's last leaving.
    pub fn is_defied(self, db: &Db) -> bool {
        db.get::<()>(&Table::Defied.of(self.chat)).is_some()
    }

    /// Whether there is an open question that this device may be able to answer.
    pub fn has_question(self, db: &Db) -> bool {
        self.changes(db).iter().any(|change| !change.is_out && self.is_asked(change))
    }

    pub fn is_asked(self, change: &Change) -> bool {
        change.asked_in == Some(self.reading)
    }

    /// Takes a question, an answer or a handing on from the id of a verified record, with the date that
    /// it claims.
    pub fn hear(
        self,
        cx: &mut Ctx,
        stamp: Stamp,
        (row, record): (&Generation, &KeyRecord),
        roster: &Roster,
    ) {
        let me = cx.me().account;
        let (is_sound, db) = (row.author.status(cx) == AuthorStatus::Member, &mut cx.db);
        let seat = record.roster.get(usize::from(stamp.seat));
        if stamp.kind == StampKind::HandOn {
            if is_sound && seat.is_some_and(|it| it.admin && it.account == row.author.account) {
                self.hand_on(db, stamp.date, row.seq, record);
            }
            return;
        }
        let Some(change) = seat.and_then(|seat| self.latest(db, &seat.account)) else { return };
        let is_of_admin = seat.is_some_and(|seat| seat.admin);
        let witness = record.roster.iter().find(|seat| seat.admin != is_of_admin);
        let is_witness = witness.is_some_and(|seat| seat.account == row.author.account)
            && !self.is_back_by_loss(db, &row.author.account, row.seq);
        // An admin that has let this account in since could have seated any witness first.
        let is_inviter = roster.added_by(db, self.chat, &me) == Some(change.account)
            && roster.joined_by(row.seq) > Some(change.date)
            && db.get::<BTreeSet<AccountId>>(&Table::Ousted.of(self.chat)).is_none();
        let is_witness = is_witness
            || is_of_admin
                && row.author.account == change.account
                && (is_inviter || change.account == me && !change.is_out);
        let is_reused = self.may_be_reused(&change, row.seq);
        // What a rollback has lost can have a date above the end of the log. An answer that is read
        // again may have been overtaken since, by a departure with a lower date.
        let is_read_again =
            stamp.kind == StampKind::Answer && self.count(db, &row.hash, row.seq).is_some();
        let latest = row.seq | if is_reused && !is_read_again { (1 << ERA_SHIFT) - 1 } else { 0 };
        let stamp = Stamp { date: stamp.date.min(latest), ..stamp };
        match stamp.kind {
            // This device can repeat the departure itself, and the answer's date may be of another log.
            StampKind::Answer
                if is_reused
                    && change.is_out
                    && [row.author.account, change.account].contains(&me) => {}
            // It asks what this device would, or what this device can answer.
            StampKind::Question if change.is_out == (stamp.date >= change.date_to_tell()) => {
                self.put(db, Change { asked_in: Some(self.reading), ..change });
            }
            // A thief may have written it, so the question is put again.
            StampKind::Answer if is_witness && !is_sound && change.is_out => {
                self.put(db, Change { asked_in: None, ..change });
            }
            StampKind::Answer if is_witness && is_sound => {
                if is_of_admin && change.is_out && stamp.date > change.date {
                    // The admin's own answers have not counted so far.
                    let all = self.changes(db).into_iter().filter(|it| it.is_out);
                    all.for_each(|it| self.put(db, Change { asked_in: None, ..it }));
                }
                self.offer(
                    db,
                    self.new_change((stamp.date, row.seq), false, change.rank, change.account),
                );
            }
            _ => {}
        }
    }

    /// Notes that `account` went at `date`, unless it is known to have joined since.
    pub fn count_departure(self, db: &mut Db, account: AccountId, date: u64) {
        self.take(db, self.new_change((date, u64::MAX), true, 0, account), None);
    }

    /// Counts the leaving with this `hash`, and keeps it as it was `signed`, in case it is lost.
    pub fn count_leaving(
        self,
        db: &mut Db,
        (account, signed): (AccountId, Option<SignedLeaving>),
        hash: &Hash,
        seq: u64,
    ) {
        let known = self.count(db, hash, seq);
        let date = known.map_or(seq, |known| known.date);
        let change = self.new_change((date, seq), true, 0, account);
        self.take(db, Change { tag: tag_of(hash, known), ..change }, known);
        let is_this = |it: &Change| it.is_out && it.tag == tag_of(hash, known);
        if let Some((signed, held)) = signed.zip(self.latest(db, &account).filter(is_this)) {
            self.keep_leaving(db, &held, signed);
        }
    }

    /// The admin's leaving is at `seq`, and is yet to be counted. Its author, or whoever has `given` it back,
    /// knows of no earlier joining that is neither repeated nor handed on. So whoever else is missing may
    /// have gone unseen, and must not be brought back by a successor.
    pub fn forget_unrepeated(
        self,
        db: &mut Db,
        (author, me): (&AccountId, &AccountId),
        (hash, given, seq): (Hash, Option<&SignedLeaving>, u64),
        roster: &Roster,
    ) {
        let hash = given.map_or(hash, |it| it.hash(self.chat));
        given.into_iter().for_each(|it| self.note_repeat(db, it.id, &hash, seq));
        let known = db.get::<Dated>(&date_key(self.chat, &hash));
        let signed_at = given.map_or(seq, |it| it.record_seq.saturating_add(1).min(seq));
        let is_earlier = |change: &Change, date: u64| match self.may_be_reused(change, seq) {
            true => known.is_none() && given.is_none(),
            false => date < known.map_or(signed_at, |known| known.date),
        };
        // A later joiner can't date the joinings before its own.
        let Some(own) = self.latest(db, me).filter(|it| is_earlier(it, it.seniority().0)) else {
            return;
        };
        let is_senior = |it: &Change| !it.is_out && it.seniority().0 <= own.seniority().0;
        // An admin that only the loss has put before this account need not know of those after it.
        let admin = self.latest(db, given.map_or(author, |it| &it.account));
        let is_rightful = admin.is_some_and(|it| is_senior(&it));
        let seated: BTreeSet<_> = roster.seats.iter().map(|seat| seat.account).collect();
        for change in self.changes(db) {
            let is_lost = !seated.contains(&change.account)
                && !self.is_logged_since(&change, seq >> ERA_SHIFT << ERA_SHIFT);
            if is_lost && is_earlier(&change, change.date) && (is_rightful || is_senior(&change)) {
                self.disown(db, change.account);
            }
        }
    }

    /// Whether the present log speaks of `change` at `seq` or later.
    pub fn is_logged_since(self, change: &Change, seq: u64) -> bool {
        change.logged.0 == self.reading && change.logged.1 >= seq
    }

    /// The admin stands by a lost joining that it can't repeat, in the record at `seq`.
    fn hand_on(self, db: &mut Db, name: u64, seq: u64, record: &KeyRecord) {
        let seated: BTreeSet<_> = record.roster.iter().map(|seat| seat.account).collect();
        let is_meant = |account| match name {
            EVERYONE => !seated.contains(&account),
            _ => short_name(&account) == name,
        };
        for change in self.changes(db).into_iter().filter(|it| !it.is_out && is_meant(it.account)) {
            self.put(db, Change { logged: (self.reading, seq), ..change });
        }
    }

    fn keep_leaving(self, db: &mut Db, change: &Change, signed: SignedLeaving) {
        db.put(Table::Leavings.of(self.chat).bytes(&change.account.0), &(change.date, signed));
    }

    /// Its date is not for whoever gives it back at `seq` to choose.
    pub fn count_given_back(self, db: &mut Db, leaving: &SignedLeaving, seq: u64) {
        let hash = leaving.hash(self.chat);
        self.note_repeat(db, leaving.id, &hash, seq);
        self.count(db, &hash, leaving.record_seq.min(seq));
        self.count_leaving(db, (leaving.account, Some(*leaving)), &hash, seq);
    }

    /// The signed leaving that `change` is, if this device has it.
    pub fn signed_leaving(self, db: &Db, change: &Change) -> Option<SignedLeaving> {
        let key = Table::Leavings.of(self.chat).bytes(&change.account.0);
        let (date, signed) = db.get::<(u64, SignedLeaving)>(&key)?;
        (change.is_out && date == change.date).then_some(signed)
    }

    /// The date of the leaving before `change`, and that leaving as it was signed, if it is a return.
    pub fn leaving_before(self, db: &Db, change: &Change) -> Option<(u64, SignedLeaving)> {
        let kept = db.get(&Table::Leavings.of(self.chat).bytes(&change.account.0));
        kept.filter(|(date, _)| !change.is_out && *date < change.date)
    }

    pub fn has_departed(self, db: &Db, account: &AccountId) -> bool {
        self.latest(db, account).is_some_and(|it| it.is_out)
    }

    /// Takes back the joining of `account`, which leaves the departure before it, if any.
    pub fn disown(self, db: &mut Db, account: AccountId) {
        if let Some(change) = self.latest(db, &account).filter(|change| !change.is_out) {
            self.forget(db, &account);
            change.departed.into_iter().for_each(|date| self.count_departure(db, account, date));
        }
    }

    fn forget(self, db: &mut Db, account: &AccountId) {
        db.delete(self.key(account));
    }

    /// Fixes an entry's date, so that the store can't offer it again as news. Returns what was
    /// known of it.
    fn count(self, db: &mut Db, hash: &Hash, seq: u64) -> Option<Dated> {
        let known = db.get::<Dated>(&date_key(self.chat, hash));
        let date = known.map_or(seq, |known| known.date);
        let tag = known.and_then(|known| known.tag);
        db.put(date_key(self.chat, hash), &Dated { date, is_counted: true, tag });
        known
    }

    /// A joiner has missed changes, so the record at `seq` overrides what came before it in the log.
    /// Of the changes that the log lacks, the departures still hold. But a record that repeats a joining
    /// of some `date` says nothing of what came after that, and a device that saw it has missed nothing.
    fn join(
        self,
        db: &mut Db,
        record: &KeyRecord,
        (date, seq): (u64, u64),
        (me, known): (AccountId, Option<Dated>),
        is_sound: bool,
    ) {
        let is_news = known.is_none_or(|it| !it.is_counted);
        let own = self.latest(db, &me);
        let was_seen = own.is_some_and(|it| it.date >= date);
        // This holds after a rollback too, when the repeat's place says nothing.
        let repeats_own_stay = known.is_some() && was_seen && own.is_some_and(|it| !it.is_out);
        let went = own.filter(|it| it.is_out && it.logged.0 == self.reading);
        let seated: BTreeSet<_> = record.roster.iter().map(|seat| seat.account).collect();
        for change in self.changes(db) {
            if change.is_out != seated.contains(&change.account) {
                continue;
            }
            let is_later = date < seq
                && !self.may_be_reused(&change, seq)
                && (change.date > date || was_seen && !change.is_out);
            let is_repeated = is_later && record.added.contains(&change.account);
            let is_overridden = match change.logged {
                (reading, place) if reading == self.reading => place < seq && !is_repeated,
                _ => is_news && !change.is_out && !is_later && !repeats_own_stay,
            };
            if is_overridden && change.is_out {
                let joining = self.new_change((LONG_AGO, seq), false, 0, change.account);
                self.replace(db, Some(change), joining);
                // Otherwise the departure would win when it is read again after a restore. A repeat
                // shows less, since its author may not have seen that departure.
                if known.is_none() && is_sound {
                    self.end_departures(db, joining);
                }
            } else if is_overridden
                && let Some(went) = went.filter(|_| change.logged.0 == self.reading)
            {
                // It went while this account was out. A restore may make this account the admin again.
                let date = change.date_to_tell().max(went.date);
                self.replace(
                    db,
                    Some(change),
                    self.new_change((date, seq), true, 0, change.account),
                );
            } else if is_overridden {
                self.forget(db, &change.account);
            } else {
                self.put(db, Change { asked_in: None, ..change });
            }
        }
        for (rank, seat) in record.roster.iter().enumerate() {
            self.offer(db, self.new_change((LONG_AGO, seq), false, rank, seat.account));
        }
    }

    fn new_change(
        self,
        (date, seq): (u64, u64),
        is_out: bool,
        rank: usize,
        account: AccountId,
    ) -> Change {
        Change {
            date,
            is_out,
            rank,
            account,
            logged: (self.reading, seq),
            asked_in: None,
            departed: None,
            tag: None,
            since: None,
        }
    }

    /// Takes the change of an entry, given what was `known` of that entry.
    fn take(self, db: &mut Db, change: Change, known: Option<Dated>) {
        let departures = Departures::of(self.chat, change.account);
        let named = known.and_then(|it| it.tag);
        match (self.latest(db, &change.account), change.tag) {
            // The repeat of this return will say so, to devices that hold only that departure.
            (Some(held), Some(tag))
                if !held.is_out && known.is_some() && departures.is_ended(db, tag) =>
            {
                self.put(db, Change { tag: Some(tag), ..held })
            }
            (Some(held), None)
                if held.is_out
                    && held.tag.is_some_and(|tag| named == Some(tag))
                    && known.is_some_and(|it| !it.is_counted) =>
            {
                self.return_from(db, held, change)
            }
            _ => self.weigh(db, change, known),
        }
        if let Some(tag) = change.tag
            && self.latest(db, &change.account).is_some_and(|it| it.is_out)
        {
            departures.note(db, tag);
        }
    }

    /// Takes a repeated joining whose author knows it to be later than the `held` departure.
    fn return_from(self, db: &mut Db, held: Change, change: Change) {
        held.tag.into_iter().for_each(|tag| Departures::of(self.chat, held.account).end(db, tag));
        self.replace(db, Some(held), Change { tag: held.tag, ..change });
    }

    /// If `change` is the latest joining, it was made after every departure that has been seen.
    fn end_departures(self, db: &mut Db, change: Change) {
        let held = self.latest(db, &change.account);
        if held.is_some_and(|it| !it.is_out && it.logged == change.logged) {
            Departures::of(self.chat, change.account).end_all(db);
        }
    }

    /// Decides between the held change and `change` by their places, their dates and their kinds.
    fn weigh(self, db: &mut Db, change: Change, known: Option<Dated>) {
        let (is_new, is_repeat) = (known.is_none_or(|it| !it.is_counted), known.is_some());
        let (reading, seq) = change.logged;
        // A repeat from before a restore is of an earlier era than its own place.
        let is_of_this_era = !is_repeat || change.date >> ERA_SHIFT == seq >> ERA_SHIFT;
        let held = self.latest(db, &change.account);
        let repeated = known.and_then(|it| it.tag).filter(|_| change.is_out);
        match held {
            // It is the one that this device holds.
            Some(held)
                if held.is_out && held.tag == repeated && is_of_this_era && repeated.is_some() =>
            {
                return self.put(db, Change { logged: change.logged, ..held });
            }
            Some(held) if held.is_out && is_new && is_repeat && is_of_this_era => {
                let is_logged = held.logged.0 == reading && held.logged.1 < seq;
                // Its author has read that departure, and knows the joining to be later.
                if !change.is_out && is_logged {
                    return self.return_from(db, held, change);
                }
                // Only a rollback has a joining repeated in its own era, though this device may have
                // seen none. The user's leaving, which then had nothing to write, is the later.
                if !change.is_out && held.logged.1 == u64::MAX {
                    db.put(Table::Defied.of(self.chat), &());
                    return self.put(db, Change { date: held.date.max(seq), ..held });
                }
                // The lost departure may be later than this change, so it has to stay.
                if !is_logged && self.may_be_reused(&held, seq) {
                    return;
                }
            }
            _ => {}
        }
        match held.filter(|it| is_new && is_of_this_era && self.may_be_reused(it, change.date)) {
            // It keeps the highest date, so that it still beats every earlier joining after a restore.
            Some(held) if change.is_out => {
                let date = change.date.max(held.date_to_tell());
                self.replace(db, Some(held), Change { date, ..change });
            }
            // A leaving that was pushed can be counted ahead of the joining that it ends.
            Some(held) if held.is_out && held.is_logged_after(change.logged) => {}
            Some(held) if !is_repeat => self.replace(db, Some(held), change),
            _ => self.offer(db, change),
        }
    }

    fn offer(self, db: &mut Db, change: Change) {
        let order = |change: Change| (change.date, change.is_out);
        let held = self.latest(db, &change.account);
        if held.is_none_or(|held| order(held) <= order(change)) {
            self.replace(db, held, change);
        }
    }

    fn replace(self, db: &mut Db, held: Option<Change>, change: Change) {
        let departed = held.and_then(|it| if it.is_out { Some(it.date) } else { it.departed });
        let ended = held.filter(|it| !it.is_out && !change.is_out).and_then(|it| it.tag);
        let tag = change.tag.or(ended);
        let same = held.filter(|it| (it.date, it.is_out) == (change.date, change.is_out));
        let since = same.and_then(|it| it.since).or(change.since);
        self.put(db, Change { departed, tag, since, ..change });
    }

    fn put(self, db: &mut Db, change: Change) {
        db.put(self.key(&change.account), &change);
    }

    fn latest(self, db: &Db, account: &AccountId) -> Option<Change> {
        db.get(&self.key(account))
    }

    fn key(self, account: &AccountId) -> Key {
        Table::Ledger.of(self.chat).bytes(&account.0)
    }
}
