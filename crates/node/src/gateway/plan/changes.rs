//! Answers a returning device: which of its account's conversations have grown?
//!
//! A ReadIndex batch makes this gateway's summaries current. Only the shards that they can't rule out are asked.

use bytes::Bytes;
use lanternpost_identity::AccountId;
use lanternpost_replica::ShardId;
use lanternpost_store::{Asker, Commit, Outcome, Placed, Query, ShardCursor};
use lanternpost_wire::{
    Answer, ChangesSince, EncodedBacklog, WantedBacklog, limits::PAGE_BYTES, to_bytes,
};
use serde::{Deserialize, Serialize};

use super::{Plan, Planned, StepResult, each, unexpected};
use crate::{
    gateway::{follow::Follower, read_index_batches::Leaders, router::Freshness},
    summary::Tag,
};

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
    /// The end of a period of the shard's summary. All news up to there has been listed.
    period: Option<Commit>,
}

/// A shard that is being asked.
struct Question {
    /// Its place in the cursor.
    at: usize,
    /// The period that a whole answer covers.
    period: Option<Commit>,
    /// How far the shard had come, by its summary.
    index: Option<u64>,
}

/// Lists what has grown since `cursor`, at each shard that holds a conversation of the account.
pub(crate) fn moved(
    (account, asker): (AccountId, Asker),
    cursor: &Bytes,
    backlog: Option<WantedBacklog>,
) -> Planned {
    let known: Vec<Place> = match postcard::from_bytes(cursor) {
        Ok((CURSOR_VERSION, places)) => places,
        _ if cursor.is_empty() => Vec::new(),
        _ => return Ok(forked()),
    };
    Ok(Plan::AwaitReadIndexBatch(Box::new(move |leaders| {
        leaders.ask(Query::Shards { account }, Freshness::Current).then(move |outcome| {
            let Outcome::Shards(shards) = outcome else { return unexpected() };
            let Some(mut places) = places(&shards, known) else { return Ok(forked()) };
            Ok(Plan::Consult(Box::new(move |follower, stats| {
                let questions = questions(&account, &mut places, &leaders, follower);
                stats.shards_asked += questions.len() as u64;
                stats.shards_passed_over += (places.len() - questions.len()) as u64;
                let room_bytes = backlog.as_ref().map_or(0, |it| PAGE_BYTES.min(it.bytes as usize));
                let share_bytes = (SHARES * room_bytes / questions.len().max(1))
                    .clamp(SHARD_BYTES.0, SHARD_BYTES.1)
                    .min(room_bytes);
                let step = |question: &Question| {
                    let Place { shard, cursor, .. } = places[question.at];
                    let backlog =
                        backlog.as_ref().map(|all| part(all, shard, &leaders, share_bytes));
                    let query = Query::ChangesSince { shard, account, asker, cursor, backlog };
                    match question.index {
                        Some(index) => leaders.ask_from(index, query),
                        None => leaders.ask(query, Freshness::Current),
                    }
                };
                let steps = questions.iter().map(step).collect();
                each(steps, move |results| Ok(gather(places, questions, results, room_bytes)))
            })))
        })
    })))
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

/// What `shard` is to bring of the backlog.
fn part(all: &WantedBacklog, shard: ShardId, leaders: &Leaders, bytes: usize) -> WantedBacklog {
    let places = all.places.iter().filter(|place| place.chat.shard(leaders.shards()) == shard);
    WantedBacklog { after_ms: all.after_ms, places: places.copied().collect(), bytes: bytes as u32 }
}

/// The shards that may have news. The places of the rest move on to their latest periods.
fn questions(
    account: &AccountId,
    places: &mut [Place],
    leaders: &Leaders,
    follower: &Follower,
) -> Vec<Question> {
    let mut questions = Vec::new();
    for (at, place) in places.iter_mut().enumerate() {
        let Place { shard, cursor, period } = *place;
        let Some(summary) = leaders.at(shard).and_then(|it| follower.summary(shard, it)) else {
            questions.push(Question { at, period: None, index: None });
            continue;
        };
        // A period that is in the shard's history vouches for the cursor, as the shard itself would.
        let is_quiet = |end| cursor.is_within(end) && summary.is_quiet_since(Tag::of(account), end);
        if period.is_some_and(is_quiet) {
            place.period = summary.latest();
        } else {
            let index = Some(summary.index().unwrap_or(u64::MAX));
            questions.push(Question { at, period: summary.latest(), index });
        }
    }
    questions
}

fn gather(
    mut places: Vec<Place>,
    questions: Vec<Question>,
    results: Vec<StepResult>,
    mut room_bytes: usize,
) -> Plan {
    let (mut all_heads, mut backlogs, mut complete) = (Vec::new(), Vec::new(), true);
    let mut all_muted = Vec::new();
    for (Question { at, period, .. }, result) in questions.into_iter().zip(results) {
        match result {
            Ok(Outcome::Forked) => return forked(),
            Ok(Outcome::ChangesSince { heads, cursor, more, backlog, muted })
                if all_heads.len() + all_muted.len() < MOST_HEADS =>
            {
                all_muted.extend(muted);
                all_heads.extend(heads);
                if let Some(left_bytes) = room_bytes.checked_sub(backlog.size()) {
                    room_bytes = left_bytes;
                    backlogs.push(backlog);
                }
                places[at] = Place { cursor, period: period.filter(|_| !more), ..places[at] };
                complete &= !more;
            }
            _ => complete = false,
        }
    }
    all_heads.sort_by_key(|head| std::cmp::Reverse(head.at_ms));
    places.retain(|place| place.cursor.has_listed() || place.period.is_some());
    let cursor = to_bytes(&(CURSOR_VERSION, places)).into();
    let moved =
        ChangesSince { heads: all_heads, cursor, complete, backlog: Vec::new(), muted: all_muted };
    Plan::Frame(Box::new(move |call| EncodedBacklog::frame(call, moved, &backlogs)))
}

/// The cursor means nothing here. The empty one that replaces it says so, and lists everything.
fn forked() -> Plan {
    Plan::Answer(Answer::ChangesSince(ChangesSince::default()))
}
