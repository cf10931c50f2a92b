//! Answers a returning device: which of its account's conversations have grown?
//!
//! A ReadIndex batch makes this gateway's inbox current. Only the shards that it can't answer for are asked.

use bytes::Bytes;
use lanternpost_identity::AccountId;
use lanternpost_replica::ShardId;
use lanternpost_store::{Asker, Moment, Outcome, Placed, Query, ShardCursor};
use lanternpost_wire::{
    Answer, ChangesSince, EncodedBacklog, Failure, Outage, WantedBacklog, limits::PAGE_BYTES,
    to_bytes,
};
use serde::{Deserialize, Serialize};

use super::{Plan, Planned, each, unexpected};
use crate::gateway::{
    follow::Follower,
    inbox::{Covered, Inbox},
    read_index_batches::Leaders,
    router::Freshness,
    shard_set::ShardSet,
};
use crate::{InboxAnswer, Stats, message::Urgency};

/// The most heads in one answer, with the muted ones, give or take one shard's.
const MOST_HEADS: usize = 16_384;
/// A few shards have most of an account's news, so each may bring this many times its share of the
/// backlog, within these bounds. What then doesn't fit in the answer is left to reads.
const SHARES: usize = 4;
const SHARD_BYTES: (usize, usize) = (4 << 10, 64 << 10);
const CURSOR_VERSION: u8 = 3;

/// How far one shard's conversations have been listed. A cursor has these in rising order.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Place {
    shard: ShardId,
    cursor: ShardCursor,
    /// The end of one of the shard's [periods](crate::gateway::periods). All news up to there has been listed.
    period: Option<Moment>,
}

/// What a gateway has been fed.
pub(crate) struct Records<'a> {
    pub follower: &'a Follower,
    /// Only for a session that may have what is in there.
    pub inbox: Option<&'a mut Inbox>,
    pub stats: &'a mut Stats,
}

/// One shard's part in the answer.
struct Part {
    place: Place,
    /// The period that a whole answer covers.
    period: Option<Moment>,
    /// The inbox's answer, or else the shard's.
    outcome: Option<Outcome>,
}

struct Question {
    account: AccountId,
    asker: Asker,
    backlog: Option<WantedBacklog>,
    leaders: Leaders,
}

/// Lists what has grown since `cursor`, at each shard that holds a conversation of the account.
/// `likely` has those, as far as they are known, and the account's own.
pub(crate) fn moved(
    (account, asker): (AccountId, Asker),
    (likely, urgency): (ShardSet, Urgency),
    cursor: &Bytes,
    backlog: Option<WantedBacklog>,
) -> Planned {
    let Some(known) = parse(cursor) else { return Ok(forked()) };
    Ok(Plan::AwaitReadIndexBatch(
        likely,
        urgency,
        Box::new(move |mut leaders| {
            let found = leaders.callers_shards.take();
            let step = leaders.ask(Query::Shards { account }, Freshness::Current);
            let consult = move |shards: Vec<ShardId>| {
                let Some(places) = places(&shards, known) else { return Ok(forked()) };
                let question = Question { account, asker, backlog, leaders };
                Ok(Plan::Consult(Box::new(move |records| question.answer(places, records))))
            };
            match found {
                Some(shards) => consult(shards),
                None => step.then(move |outcome| match outcome {
                    Outcome::Shards(shards) => consult(shards),
                    _ => unexpected(),
                }),
            }
        }),
    ))
}

/// Whether the inbox is likely to answer for all shards, given the batch that the account's sign-in has had.
pub(crate) fn is_in_inbox(
    (account, cursor): (&AccountId, &Bytes),
    leaders: &Leaders,
    follower: &Follower,
) -> bool {
    let all = leaders.callers_shards.as_ref().and_then(|shards| places(shards, parse(cursor)?));
    all.map(|all| parts(account, all, leaders, follower))
        .is_some_and(|(parts, covered)| parts.len() == covered.len())
}

/// The same for a question that has no batch yet, by the shards that its cursor names. `home` is the account's.
pub(crate) fn is_cursor_in_inbox(home: ShardId, cursor: &Bytes, follower: &Follower) -> bool {
    let is_covered = |it: &Place| {
        let periods = follower.periods(it.shard).zip(it.period);
        periods.is_some_and(|(periods, period)| periods.first_lap_after(period, home).is_some())
    };
    parse(cursor).is_some_and(|places| !places.is_empty() && places.iter().all(is_covered))
}

/// The shards that the account had when its device last asked, or all if it has yet to.
pub(crate) fn shards_of_cursor(cursor: &Bytes) -> ShardSet {
    let places = parse(cursor).filter(|_| !cursor.is_empty());
    places.map_or(ShardSet::ALL, |places| ShardSet::of(places.iter().map(|it| it.shard)))
}

fn parse(cursor: &Bytes) -> Option<Vec<Place>> {
    match postcard::from_bytes(cursor) {
        Ok((CURSOR_VERSION, places)) => Some(places),
        _ => cursor.is_empty().then(Vec::new),
    }
}

impl Question {
    fn answer(self, places: Vec<Place>, records: Records) -> Planned {
        let ((mut parts, covered), room_bytes) =
            (parts(&self.account, places, &self.leaders, records.follower), self.room_bytes());
        if let Some((inbox, wanted)) = records.inbox.zip(self.backlog.as_ref()) {
            let outcomes = inbox.list(&self.account, &covered, (wanted, room_bytes));
            for (Covered { shard, .. }, outcome) in covered.into_iter().zip(outcomes) {
                let at = parts.partition_point(|it| it.place.shard < shard);
                if let Some((answers, outcome)) = inbox.answers.as_mut().zip(outcome.as_ref()) {
                    let (query, outcome) =
                        (self.query(&parts[at].place, room_bytes), outcome.clone());
                    let index = self.leaders.at(shard).map_or(0, |it| it.index);
                    answers.push(InboxAnswer { query, outcome, index });
                }
                parts[at].outcome = outcome;
            }
        }
        let asked = parts.iter().filter(|it| it.outcome.is_none()).count();
        records.stats.shards_asked += asked as u64;
        records.stats.shards_passed_over += (parts.len() - asked) as u64;
        self.ask(parts)
    }

    fn room_bytes(&self) -> usize {
        self.backlog.as_ref().map_or(0, |it| PAGE_BYTES.min(it.bytes as usize))
    }

    /// Asks the shards whose parts have no outcome. One that can't check a cursor, since that lies in old
    /// history which is out of reach, is asked again to list everything.
    fn ask(self, mut parts: Vec<Part>) -> Planned {
        let asked = Vec::from_iter(parts.iter().filter(|it| it.outcome.is_none()));
        let room_bytes = self.room_bytes();
        let share_bytes = (SHARES * room_bytes / asked.len().max(1))
            .clamp(SHARD_BYTES.0, SHARD_BYTES.1)
            .min(room_bytes);
        let step =
            |it: &&Part| self.leaders.ask(self.query(&it.place, share_bytes), Freshness::Current);
        let steps = asked.iter().map(step).collect();
        each(steps, move |results| {
            let mut must_repeat = false;
            for (part, result) in parts.iter_mut().filter(|it| it.outcome.is_none()).zip(results) {
                if matches!(result, Err(Failure::Unavailable { why: Outage::OldHistory, .. })) {
                    let cursor = std::mem::take(&mut part.place.cursor);
                    (part.place.period, must_repeat) =
                        (None, must_repeat || cursor.listed().is_some());
                }
                part.outcome = result.ok();
            }
            if must_repeat { self.ask(parts) } else { Ok(gather(parts, room_bytes)) }
        })
    }

    /// What a shard is asked, which is to bring `bytes` of the backlog.
    fn query(&self, &Place { shard, cursor, .. }: &Place, bytes: usize) -> Query {
        let backlog = self.backlog.as_ref().map(|all| {
            let places =
                all.places.iter().filter(|it| it.chat.shard(self.leaders.shards()) == shard);
            WantedBacklog {
                after_ms: all.after_ms,
                places: places.copied().collect(),
                bytes: bytes as u32,
            }
        });
        Query::ChangesSince { shard, account: self.account, asker: self.asker, cursor, backlog }
    }
}

/// With the shards that this gateway has been fed by, from the cursor up to the ReadIndex batch.
fn parts(
    account: &AccountId,
    places: Vec<Place>,
    leaders: &Leaders,
    follower: &Follower,
) -> (Vec<Part>, Vec<Covered>) {
    let (home, mut covered) = (account.shard(leaders.shards()), Vec::new());
    let part = |place @ Place { shard, cursor, period }| {
        let fed = leaders.fed(shard).zip(follower.periods(shard));
        let fed = fed.filter(|((_, stretch), periods)| periods.stretch() == *stretch);
        let Some(((index, _), periods)) = fed else {
            return Part { place, period: None, outcome: None };
        };
        covered.extend(period.filter(|it| it.commands <= index).and_then(|period| {
            let lap = periods.first_lap_after(period, home)?;
            Some(Covered { shard, cursor, after: period.commands, lap })
        }));
        Part { place, period: periods.latest(index), outcome: None }
    };
    (places.into_iter().map(part).collect(), covered)
}

/// A place for each of `shards`. `None` if the cursor has one that the account has since lost.
fn places(shards: &[ShardId], known: Vec<Place>) -> Option<Vec<Place>> {
    let mut known = known.into_iter().peekable();
    let place = |&shard: &ShardId| {
        known.next_if(|it| it.shard == shard).unwrap_or(Place { shard, ..Place::default() })
    };
    let places = shards.iter().map(place).collect();
    known.next().is_none().then_some(places)
}

fn gather(parts: Vec<Part>, mut room_bytes: usize) -> Plan {
    let (mut all_heads, mut backlogs, mut complete) = (Vec::new(), Vec::new(), true);
    let mut all_muted = Vec::new();
    let mut places = Vec::with_capacity(parts.len());
    for Part { mut place, period, outcome } in parts {
        // The next return's batch asks the shards that the cursor names.
        let has_answered = outcome.is_some();
        match outcome {
            Some(Outcome::Forked) => return forked(),
            Some(Outcome::ChangesSince { heads, cursor, more, backlog, muted })
                if all_heads.len() + all_muted.len() < MOST_HEADS =>
            {
                all_muted.extend(muted);
                all_heads.extend(heads);
                if let Some(left_bytes) = room_bytes.checked_sub(backlog.size()) {
                    room_bytes = left_bytes;
                    backlogs.push(backlog);
                }
                (place.cursor, place.period) = (cursor, period.filter(|_| !more).or(place.period));
                complete &= !more;
            }
            _ => complete = false,
        }
        if has_answered || place.cursor.listed().is_some() || place.period.is_some() {
            places.push(place);
        }
    }
    all_heads.sort_by_key(|head| std::cmp::Reverse(head.at_ms));
    let cursor = to_bytes(&(CURSOR_VERSION, places)).into();
    let moved =
        ChangesSince { heads: all_heads, cursor, complete, backlog: Vec::new(), muted: all_muted };
    Plan::Frame(Box::new(move |call| EncodedBacklog::frame(call, moved, &backlogs)))
}

/// The cursor means nothing here. The empty one that replaces it says so, and lists everything.
fn forked() -> Plan {
    Plan::Answer(Answer::ChangesSince(ChangesSince::default()))
}
