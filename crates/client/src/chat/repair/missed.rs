//! Edits, deletions and reactions that a member has missed while it was out of a group (D12).
//!
//! Each message has a key of its own, so a member can pass on one signed entry and open no other.
//! Every member keeps such an entry until it has seen that done. A member that is barred keeps its seat,
//! so only those who connect meanwhile know of that absence.

use std::sync::Arc;

use bytes::Bytes;
use lanternpost_crypto::Secret;
use lanternpost_identity::AccountId;
use lanternpost_wire::cbor::{self, Tagged};
use lanternpost_wire::limits::MAX_CIPHERTEXT_BYTES;
use lanternpost_wire::{Body, ChatId, Entry, Position, Stored};
use minicbor::{Decode, Encode};

use crate::Ctx;
use crate::api::content::{Amendment, DISCLOSURE};
use crate::chat::common::tables::Table;
use crate::chat::common::timing::Alarm;
use crate::chat::keys::cipher::Channel;
use crate::chat::keys::generation::Generation;
use crate::chat::log::Log;
use crate::chat::membership::MemberState;
use crate::chat::membership::roster::{Roster, barred};
use crate::storage::{Db, Key};

/// The time that each member gets before the next takes its turn.
const TURN_MS: u64 = 2_000;
/// How long a device waits before it tries again.
const RETRY_MS: u64 = 60_000;
/// Room for a nonce and a tag.
const SEALING_BYTES: usize = 64;

/// One entry, and the key that opens it alone. Its place and date are the word of whoever passes it on.
#[derive(Encode, Decode)]
pub struct Disclosure {
    #[n(0)]
    pub seq: u64,
    #[n(1)]
    pub at_ms: u64,
    #[cbor(n(2), with = "cbor::arc")]
    pub entry: Arc<Entry>,
    #[cbor(n(3), with = "minicbor::bytes")]
    pub key: [u8; 32],
}

/// An account's last word on one message, and who has yet to hear it.
#[derive(Encode, Decode)]
struct Row {
    #[n(0)]
    absent: Vec<AccountId>,
    #[n(1)]
    is_deletion: bool,
    #[n(2)]
    disclosure: Disclosure,
}

/// An amendment of which it is not known yet who has missed it.
#[derive(Encode, Decode)]
struct Unjudged {
    #[n(0)]
    generation: u64,
    #[n(1)]
    amendment: Amendment,
    #[n(2)]
    disclosure: Disclosure,
}

pub struct Missed {
    pub chat: ChatId,
    /// The cohort of members that the rows were last compared with.
    compared: u64,
    /// The verified generation when unjudged amendments were last looked for.
    judged: u64,
    /// Whether the store had said of anyone that it is barred, when the generation last changed.
    has_bars: bool,
    /// While a member lacks something: the earliest time for this device's next try.
    next_try_ms: Option<u64>,
}

impl Disclosure {
    pub fn parse(envelope: &[u8]) -> Option<Self> {
        cbor::from_slice(envelope.strip_prefix(&DISCLOSURE)?).ok()
    }

    fn envelope(&self) -> Bytes {
        [&DISCLOSURE[..], &cbor::to_vec(self)].concat().into()
    }
}

impl Missed {
    pub fn new(chat: ChatId) -> Self {
        Self { chat, compared: 0, judged: 0, has_bars: false, next_try_ms: None }
    }

    pub fn is_idle(&self) -> bool {
        self.next_try_ms.is_none()
    }

    fn channel(&self, generation: u64) -> Channel {
        Channel { chat: self.chat, generation }
    }

    fn key(&self, amendment: Amendment, author: &AccountId) -> Key {
        let key = Table::Missed.of(self.chat).u64(amendment.on).bytes(&author.0);
        if amendment.is_reaction { key.bytes(b"r") } else { key }
    }

    /// Keeps a message of `generation` if it amends one that someone who is out has been able to read.
    pub fn note(
        &mut self,
        db: &mut Db,
        members: &mut MemberState,
        (stored, generation): (&Stored, u64),
        envelope: &[u8],
        message_key: impl FnOnce() -> Secret,
    ) {
        let roster = &members.roster;
        let is_verified = generation <= roster.of(generation).generation;
        let may_be_missed = |it: &Amendment| {
            roster.cohort > roster.first
                || !is_verified
                || roster.joined_by(it.on).is_none()
                || !barred(db, self.channel(generation)).is_empty()
        };
        let Some(amendment) = Amendment::of(envelope).filter(may_be_missed) else { return };
        let (Stored { seq, at_ms, entry, .. }, secret) = (stored.clone(), message_key());
        let disclosure = Disclosure { seq, at_ms, entry, key: *secret.as_bytes() };
        let unjudged = Unjudged { generation, amendment, disclosure };
        if is_verified {
            return self.judge(db, members, unjudged);
        }
        db.put(Table::UnjudgedAmendments.of(self.chat).u64(generation).u64(seq), &Tagged(unjudged));
    }

    /// Only the verified roster says who has missed an amendment.
    fn judge_verified(&mut self, db: &mut Db, members: &mut MemberState) {
        for Tagged::<Unjudged>(it) in Table::UnjudgedAmendments.all_of(db, self.chat) {
            if it.generation <= members.roster.of(it.generation).generation {
                let key = Table::UnjudgedAmendments.of(self.chat).u64(it.generation);
                db.delete(key.u64(it.disclosure.seq));
                self.judge(db, members, it);
            }
        }
    }

    fn judge(&mut self, db: &mut Db, members: &mut MemberState, it: Unjudged) {
        let Unjudged { generation, amendment, disclosure } = it;
        let Amendment { on, is_deletion, .. } = amendment;
        let key = self.key(amendment, &disclosure.entry.account);
        let is_later = |Tagged(row): Tagged<Row>| {
            (row.is_deletion, row.disclosure.seq) >= (is_deletion, disclosure.seq)
        };
        if db.get(&key).is_some_and(is_later) {
            return;
        }
        let mut absent = match members.before_joining(db, on).map(Vec::from_iter) {
            Some(mut all) => {
                drop_readers(db, &members.roster, self.channel(generation), &mut all);
                all
            }
            None => {
                absentees(db, &members.roster, Position { chat: self.chat, seq: on }, generation)
            }
        };
        for (_, passed_in) in db.scan(&self.passed_key(&disclosure), &[], usize::MAX) {
            drop_readers(db, &members.roster, self.channel(passed_in), &mut absent);
        }
        if absent.is_empty() {
            return db.delete(key);
        }
        // Only a changed client writes an entry so large that no message can carry it.
        if disclosure.envelope().len() + SEALING_BYTES > MAX_CIPHERTEXT_BYTES {
            return;
        }
        db.put(key, &Tagged(Row { absent, is_deletion, disclosure }));
        (self.compared, self.next_try_ms) = (0, None);
    }

    /// Someone has passed an amendment to those with a seat in `generation`.
    pub fn note_passed(
        &mut self,
        db: &mut Db,
        (members, generation): (&mut MemberState, u64),
        amendment: Amendment,
        passed: &Disclosure,
    ) {
        self.judge_verified(db, members);
        let key = self.key(amendment, &passed.entry.account);
        if let Some(Tagged::<Row>(mut row)) = db.get(&key)
            && (row.disclosure.seq, &row.disclosure.entry) == (passed.seq, &passed.entry)
        {
            drop_readers(db, &members.roster, self.channel(generation), &mut row.absent);
            if row.absent.is_empty() {
                db.delete(key)
            } else {
                db.put(key, &Tagged(row))
            }
            self.compared = 0;
        } else {
            // The end of a long history is read first, and each sender's chain goes at its own pace.
            db.put(self.passed_key(passed).u64(generation), &generation);
        }
    }

    /// Keeps an amendment that was passed to this account in `generation`, for those who are still out.
    pub fn note_received(
        &mut self,
        db: &mut Db,
        (members, generation): (&mut MemberState, u64),
        amendment: Amendment,
        disclosure: Disclosure,
    ) {
        self.judge(db, members, Unjudged { generation, amendment, disclosure });
    }

    fn passed_key(&self, Disclosure { seq, entry, .. }: &Disclosure) -> Key {
        Table::PassedUnread.of(self.chat).u64(*seq).bytes(&entry.hash().0)
    }

    /// The envelopes that this device is to send now, if it `has_read_all` that others have sent.
    /// It `is_starting` until it has first caught up.
    pub fn due(
        &mut self,
        cx: &mut Ctx,
        (members, log): (&mut MemberState, &Log),
        (has_read_all, is_starting): (bool, bool),
        alarm: &mut Alarm,
    ) -> Vec<Bytes> {
        let generation = members.roster.generation;
        if std::mem::replace(&mut self.judged, generation) != generation {
            self.judge_verified(&mut cx.db, members);
            // Someone who has left while barred can be back with no change of seats.
            self.has_bars =
                !cx.db.scan::<()>(&Table::BarredMembers.of(self.chat), &[], 1).is_empty();
            self.compared = if self.has_bars { 0 } else { self.compared };
        }
        let roster = &*members.roster;
        if (roster.cohort > roster.first || self.has_bars) && self.compared != roster.cohort {
            self.compare(cx, roster, log, is_starting);
        }
        let is_due = |at_ms| has_read_all && alarm.is_due(cx, at_ms);
        if !self.next_try_ms.is_some_and(is_due) {
            return Vec::new();
        }
        (self.next_try_ms, self.compared) = (Some(cx.now_ms + RETRY_MS), 0);
        self.owed(&cx.db, roster).map(|row| row.disclosure.envelope()).collect()
    }

    /// Whoever has seated the member goes first, and the others follow in turn. An account that has
    /// never written there takes no turn, since that would count as its answer to a request.
    ///
    /// A process may end before its turn. So one that `is_starting` takes the first turn if whoever
    /// seated the member was out at the time of an amendment.
    fn compare(&mut self, cx: &mut Ctx, roster: &Roster, log: &Log, is_starting: bool) {
        self.compared = roster.cohort;
        let (me, key) = (cx.me().account, Table::OwedSince.of(self.chat));
        let since_ms = cx.db.get::<u64>(&key);
        let seater =
            || Some(Generation::after(&cx.db, self.chat, roster.cohort - 1)?.1.author.account);
        let is_first = || seater() == Some(me);
        let is_owed = roster.is_member(&me) && self.owed(&cx.db, roster).next().is_some();
        if !(is_owed && (log.answered || is_first())) {
            since_ms.inspect(|_| cx.db.delete(key));
            self.next_try_ms = None;
            return;
        }
        let seater_lacks = |row: Row| match (seater(), &row.disclosure.entry.body) {
            (Some(seater), Body::Message { generation, .. }) => {
                !roster.had_seat(&seater, *generation)
            }
            _ => false,
        };
        let goes_first = is_first() || is_starting && self.owed(&cx.db, roster).any(seater_lacks);
        let turn = if goes_first { 0 } else { 1 + roster.accounts.partition_point(|it| *it < me) };
        let since_ms = since_ms.unwrap_or(log.at_ms).min(cx.now_ms);
        cx.db.put(key, &since_ms);
        self.next_try_ms.get_or_insert(since_ms + turn as u64 * TURN_MS);
    }

    fn owed(&self, db: &Db, roster: &Roster) -> impl Iterator<Item = Row> {
        let rows = Table::Missed.all_of(db, self.chat).into_iter().map(|Tagged::<Row>(row)| row);
        let barred = barred(db, self.channel(roster.generation));
        rows.filter(move |row| {
            row.absent.iter().any(|it| roster.is_member(it) && !barred.contains(it))
        })
    }
}

/// Who could read the message at `on`, and may not read all of `generation`.
pub fn absentees(db: &Db, roster: &Roster, on: Position, generation: u64) -> Vec<AccountId> {
    // Whoever was in when this account joined may have read an earlier message.
    let read_in = Some(roster.generation_at(db, on)).filter(|it| *it > 0).unwrap_or(roster.first);
    let mut absent = roster.readers(read_in).to_vec();
    drop_readers(db, roster, Channel { chat: on.chat, generation }, &mut absent);
    absent
}

/// Drops those who get every message of a generation.
fn drop_readers(db: &Db, roster: &Roster, channel: Channel, accounts: &mut Vec<AccountId>) {
    let barred = barred(db, channel);
    accounts.retain(|it| !roster.had_seat(it, channel.generation) || barred.contains(it));
}
