//! Follows a conversation's key records and leavings in order, checking each (D1, D2).
//!
//! This runs apart from the senders' chains, so that a gap in the chain of a record's author holds
//! back no one else.

use lanternpost_crypto::Hash;
use lanternpost_identity::AccountId;
use lanternpost_identity::sabotage::{Rule, broken};
use lanternpost_wire::{Body, ChatId, KeyRecord, Members, Origin, Seat, Tip};
use serde::{Deserialize, Serialize};

use super::cipher::Channel;
use super::cut;
use super::facts::{self, Author, Safety, Standing};
use super::generation::{Generation, NoKey};
use super::held::{Wait, Waiter};
use super::ledger::{self, Stamp};
use super::roster::{Change, Leaving, Roster};
use super::tables::Table;
use super::{ChatEvent, Chats};
use crate::{Ctx, Event};

/// The facts of a conversation this small are fetched at once, so that no message waits for them.
const PREFETCH_ACCOUNTS: usize = 32;

/// The record by which this account first joined a group, and who may be its admin after a restore:
/// that record's author, and the members that it last knew.
#[derive(Serialize, Deserialize)]
struct Sponsors {
    first: Hash,
    admins: Vec<AccountId>,
}

impl Chats {
    /// Verifies as many of the records at hand as it can, and arranges to fetch what stops it.
    pub(super) fn verify(&mut self, cx: &mut Ctx, chat: ChatId) {
        let roster = self.rosters.get(&cx.db, chat);
        let checked = |roster: &Roster| roster.leavings.values().filter(|it| it.checked).count();
        let before = (roster.generation, roster.cohort, checked(roster));
        let waiter = Waiter::Roster(chat);
        match self.verify_all(cx, chat) {
            Ok(()) => self.held.release(&mut cx.db, waiter),
            Err(wait) => self.held.hold(cx, waiter, wait, 0, 0),
        }
        self.read_title(cx, chat);
        let roster = self.rosters.get(&cx.db, chat);
        let after = (roster.generation, roster.cohort, checked(roster));
        if after.1 != before.1 || after.2 > before.2 {
            cx.emit(Event::Chat(ChatEvent::Changed(chat)));
        }
        if after.0 != before.0 {
            prefetch_facts(cx, &roster.seats);
        }
        if after != before {
            self.held.wake_chains(chat);
        }
    }

    fn verify_all(&mut self, cx: &mut Ctx, chat: ChatId) -> Result<(), Wait> {
        loop {
            let generation = self.rosters.get(&cx.db, chat).generation;
            let (next, is_first) = (Generation::after(&cx.db, chat, generation), generation == 0);
            self.check_leavings(cx, chat, next.as_ref().map_or(u64::MAX, |(_, row)| row.seq))?;
            let Some((generation, row)) = next else { return Ok(()) };
            let channel = Channel { chat, generation };
            let entry = self.unverified.get(&cx.db, channel);
            if let Some(Body::Key(first)) = entry.as_ref().filter(|_| is_first).map(|it| &it.body) {
                prefetch_facts(cx, &first.roster);
            }
            match entry.as_ref().map(|entry| (entry.id, &entry.body)) {
                Some((id, Body::Key(record))) if self.is_authentic(cx, channel, &row)? => {
                    self.apply(cx, chat, &row, record)?;
                    if let Some(stamp) =
                        Stamp::of(id, row.seq).filter(|_| record.origin != Origin::Direct)
                    {
                        self.ledger(cx, chat).hear(cx, stamp, &row, record);
                        self.doubts.raise(&mut cx.db, chat);
                    }
                }
                _ => {
                    cx.db.delete(Generation::key(channel));
                    self.keys.clear();
                }
            }
            self.unverified.remove(&mut cx.db, channel);
        }
    }

    fn check_leavings(&mut self, cx: &mut Ctx, chat: ChatId, before: u64) -> Result<(), Wait> {
        let leavings = self.rosters.get(&cx.db, chat).leavings.range(..before);
        let due: Vec<_> =
            leavings.filter(|(_, it)| !it.checked).map(|(&seq, &it)| (seq, it)).collect();
        for (seq, mut leaving) in due {
            let standing = leaving.author.standing(cx);
            if standing == Standing::Unknown {
                return Err(Wait::Facts(leaving.author.account));
            }
            leaving.checked = true;
            let counts = match standing {
                Standing::Out => !self.is_past_cut(cx, chat, &leaving.author, leaving.n),
                standing => standing == Standing::Member,
            };
            if counts {
                let account = leaving.author.account;
                self.ledger(cx, chat).count_leaving(&mut cx.db, account, &leaving.hash, seq);
                self.doubts.raise(&mut cx.db, chat);
            }
            let leavings = &mut self.rosters.edit(&cx.db, chat).leavings;
            leavings.remove(&seq);
            leavings.extend(counts.then_some((seq, leaving)));
        }
        Ok(())
    }

    /// Whether a member device wrote the record. One that it signed after its cut stands only if
    /// another device has built on it.
    fn is_authentic(
        &mut self,
        cx: &mut Ctx,
        channel: Channel,
        row: &Generation,
    ) -> Result<bool, Wait> {
        Ok(match row.author.standing(cx) {
            Standing::Unknown => return Err(Wait::Facts(row.author.account)),
            Standing::Stranger => false,
            Standing::Member => true,
            Standing::Out => {
                !self.is_past_cut(cx, channel.chat, &row.author, row.n)
                    || Generation::after(&cx.db, channel.chat, channel.generation)
                        .is_some_and(|(_, next)| next.author.device != row.author.device)
            }
        })
    }

    /// Moves the roster on to `record`, if it follows. If it does not, something before it is
    /// missing.
    fn apply(
        &mut self,
        cx: &mut Ctx,
        chat: ChatId,
        row: &Generation,
        record: &KeyRecord,
    ) -> Result<(), Wait> {
        if record.origin != Origin::Direct && self.is_first_reading(cx, chat) {
            return Err(Wait::Record);
        }
        let (me, author) = (cx.me().account, row.author.account);
        let roster = self.rosters.get(&cx.db, chat);
        let joins =
            !roster.is_seated(&me) || roster.left_at(&me).is_some_and(|left| left < row.seq);
        let is_late_joining = joins && record.generation != 1;
        let follows = if !is_late_joining {
            record.generation == roster.generation + 1
                && (roster.keeps_members(record) && roster.is_seated(&author)
                    || Members::after_key(roster.members(row.seq).as_ref(), &chat, &author, record)
                        .is_ok())
        } else {
            // A joiner sees nothing earlier, so it takes the admin's word for the members.
            let is_first = self.logs.get(chat).is_some_and(|log| log.has_control(row.seq - 1));
            let by_admin = |members: Members| members.get(&author).is_some_and(|by| by.admin);
            is_first
                && self.is_surely_outside(cx, chat, record)
                && self.is_sponsored(cx, chat, row)
                && record.added.contains(&me)
                && Members::stated(&chat, record).is_ok_and(by_admin)
        };
        if !follows || row.seq <= self.rosters.get(&cx.db, chat).seq {
            return Err(Wait::Record);
        }
        if is_late_joining {
            self.check_succession(cx, chat, (record.origin, record.generation), author)?;
        }
        if record.origin != Origin::Direct && record.added.len() + record.removed.len() > 0 {
            self.ledger(cx, chat).count_record(&mut cx.db, row, record, joins);
            self.doubts.raise(&mut cx.db, chat);
        }
        let in_good_standing = row.author.standing(cx) == Standing::Member;
        let roster = self.rosters.edit(&cx.db, chat);
        // This device builds on a change only after it has seen that the change counts.
        if joins || row.author.device == cx.me().device {
            roster.unratified.clear();
        }
        ratify(roster, &row.author, in_good_standing, record);
        roster.advance(&me, row.seq, record);
        Ok(())
    }

    /// Whether this account really is outside the group that `record` would let it join. Otherwise a
    /// thief could put it out, and anyone could then offer it a roster of their choosing.
    fn is_surely_outside(&mut self, cx: &mut Ctx, chat: ChatId, record: &KeyRecord) -> bool {
        let (me, roster) = (cx.me().account, self.rosters.get(&cx.db, chat));
        if roster.generation == 0 {
            return !matches!(record.origin, Origin::Group { creator, .. } if creator == me);
        }
        self.going(cx, chat)
            .is_some_and(|(_, at, counts)| counts || self.is_excused(cx, chat, &at.hash))
    }

    /// The entry that has put this account out, if one has: its author, its place in their chain,
    /// and whether it is known to count under D2.
    pub(super) fn going(&mut self, cx: &mut Ctx, chat: ChatId) -> Option<(Author, Tip, bool)> {
        let (me, roster) = (cx.me().account, self.rosters.get(&cx.db, chat));
        if let Some(left_at) = roster.left_at(&me) {
            let Leaving { author, n, hash, chained, .. } = roster.leavings[&left_at];
            return Some((author, Tip { n, hash }, chained));
        }
        let latest = Channel { chat, generation: roster.generation };
        let row = Generation::load(&cx.db, latest).filter(|_| !roster.is_seated(&me))?;
        Some((row.author, row.tip(), row.chained || row.author.standing(cx) == Standing::Member))
    }

    /// Notes what must be believed of a group when its log is read afresh. Otherwise the store could
    /// claim a restore, and anyone could then offer this account a roster of their choosing.
    pub(super) fn keep_sponsors(&mut self, cx: &mut Ctx, chat: ChatId) {
        let roster = self.rosters.get(&cx.db, chat);
        let first = Generation::load(&cx.db, Channel { chat, generation: roster.first });
        if let Some((first, members)) =
            first.zip(roster.members(u64::MAX)).filter(|_| roster.is_group())
        {
            let admins =
                members.list.iter().map(|member| member.account).chain([first.author.account]);
            cx.db.put(
                Table::Sponsors.of(chat),
                &Sponsors { first: first.hash, admins: admins.collect() },
            );
        }
    }

    fn is_sponsored(&mut self, cx: &mut Ctx, chat: ChatId, row: &Generation) -> bool {
        self.rosters.get(&cx.db, chat).generation > 0
            || ledger::has_counted(&cx.db, chat, &row.hash)
            || cx.db.get::<Sponsors>(&Table::Sponsors.of(chat)).is_none_or(|known| {
                known.first == row.hash
                    || known.admins.contains(&row.author.account)
                        && row.author.standing(cx) == Standing::Member
            })
    }

    /// Opens a group's title. Every record repeats it, and the first that opens counts.
    pub(super) fn read_title(&mut self, cx: &mut Ctx, chat: ChatId) {
        let roster = self.rosters.get(&cx.db, chat);
        if !roster.is_group() || roster.title.is_some() {
            return;
        }
        for generation in [roster.first, roster.generation] {
            let channel = Channel { chat, generation };
            let key = self.keys.get(cx, channel);
            if key == Err(NoKey::Fact) {
                return;
            }
            if let Ok(key) = key
                && let Some(row) = Generation::load(&cx.db, channel)
                && let Some(title) =
                    channel.decrypt_title(&key, &row.info).filter(|it| !it.is_empty())
            {
                self.rosters.edit(&cx.db, chat).title = Some(title);
                return;
            }
        }
    }

    /// Whether the members rest on a change by an out device that no cut vouches for yet. Nothing
    /// is sealed to them until one does, or a thief could seat an accomplice.
    pub(super) fn members_await_cut(&mut self, cx: &mut Ctx, chat: ChatId) -> bool {
        self.unvouched_change(cx, chat).is_some()
    }

    /// The latest of those changes.
    pub(super) fn unvouched_change(&mut self, cx: &mut Ctx, chat: ChatId) -> Option<Generation> {
        let mut earlier = self.rosters.get(&cx.db, chat).unratified.clone();
        while let Some(Change { generation, .. }) = earlier.pop().filter(|_| !broken(Rule::D2)) {
            let Some(row) = Generation::load(&cx.db, Channel { chat, generation }) else {
                continue;
            };
            if row.author.standing(cx) != Standing::Out
                || row.chained && self.has_reached_cut(cx, chat, &row.author)
            {
                continue;
            }
            if !cut::is_proved(&cx.db, chat, &row.hash) {
                return Some(row);
            }
            // Its author was a member when it built on the earlier ones.
            if may_vouch(&earlier, &row.author) {
                break;
            }
        }
        None
    }
}

/// Whether `author`'s account is in the group without the help of `changes`.
fn may_vouch(changes: &[Change], author: &Author) -> bool {
    !changes.iter().any(|change| change.added.contains(&author.account))
}

fn prefetch_facts(cx: &mut Ctx, seats: &[Seat]) {
    for seat in seats.iter().filter(|_| seats.len() <= PREFETCH_ACCOUNTS) {
        if matches!(facts::safety(cx, seat.account, seat.epoch), Safety::NoFacts | Safety::Unknown)
        {
            cx.want_facts(seat.account);
        }
    }
}

/// Drops the changes that `record` vouches for by building on them, and notes its own.
fn ratify(roster: &mut Roster, author: &Author, sound: bool, record: &KeyRecord) {
    let changes = &mut roster.unratified;
    if sound && may_vouch(changes, author) {
        changes.retain(|change| change.device == author.device);
    }
    if record.origin == Origin::Direct || record.added.is_empty() && record.removed.is_empty() {
        return;
    }
    let earlier = roster.unratified.iter().position(|change| change.device == author.device);
    let mut added = earlier.map(|at| roster.unratified.remove(at).added).unwrap_or_default();
    added.extend(record.added.iter().filter(|account| **account != author.account));
    roster.unratified.push(Change { generation: record.generation, device: author.device, added });
}
