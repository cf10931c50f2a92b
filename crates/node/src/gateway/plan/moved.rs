//! Answers a returning device: which of its account's conversations have grown?
//!
//! A round makes this gateway's summaries current. Only the shards that they can't rule out are asked.

use bytes::Bytes;
use lanternpost_identity::AccountId;
use lanternpost_replica::ShardId;
use lanternpost_store::{Asker, Commit, Outcome, Query, ShardCursor};
use lanternpost_wire::{Answer, Moved, to_bytes};
use serde::{Deserialize, Serialize};

use super::{Plan, Planned, Step, StepResult, each, unexpected};
use crate::{
    gateway::{follow::Follower, rounds::Leaders, router::Freshness},
    summary::Tag,
};

/// The most heads in one answer, with the muted ones, give or take one shard's.
const MOST_HEADS: usize = 16_384;
/// The most shards that add a backlog to one answer.
const MOST_BACKLOGS: usize = 32;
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
}

/// Lists what has grown since `cursor`, at each shard that holds a conversation of the account.
pub(crate) fn moved(
    (account, asker): (AccountId, Asker),
    cursor: &Bytes,
    backlog_after_ms: Option<u64>,
) -> Planned {
    let known: Vec<Place> = match postcard::from_bytes(cursor) {
        Ok((CURSOR_VERSION, places)) => places,
        _ if cursor.is_empty() => Vec::new(),
        _ => return Ok(forked()),
    };
    Ok(Plan::AwaitRound(Box::new(move |leaders| {
        leaders.ask(Query::Shards { account }, Freshness::Current).then(move |outcome| {
            let Outcome::Shards(shards) = outcome else { return unexpected() };
            let Some(mut places) = places(&shards, known) else { return Ok(forked()) };
            Ok(Plan::Consult(Box::new(move |follower, stats| {
                let (questions, steps) =
                    ask((account, asker), &mut places, backlog_after_ms, &leaders, follower);
                stats.shards_asked += steps.len() as u64;
                stats.shards_passed_over += (places.len() - steps.len()) as u64;
                each(steps, move |results| Ok(gather(places, questions, results)))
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

/// The steps for the shards that may have news. The places of the rest move on to their latest periods.
fn ask(
    (account, asker): (AccountId, Asker),
    places: &mut [Place],
    backlog_after_ms: Option<u64>,
    leaders: &Leaders,
    follower: &Follower,
) -> (Vec<Question>, Vec<Step>) {
    let (mut questions, mut steps) = (Vec::new(), Vec::new());
    for (at, place) in places.iter_mut().enumerate() {
        let Place { shard, cursor, period } = *place;
        let backlog_after_ms = backlog_after_ms.filter(|_| steps.len() < MOST_BACKLOGS);
        let query = Query::Moved { shard, account, asker, cursor, backlog_after_ms };
        let Some(summary) = leaders.at(shard).and_then(|it| follower.summary(shard, it)) else {
            questions.push(Question { at, period: None });
            steps.push(leaders.ask(query, Freshness::Current));
            continue;
        };
        // A period that is in the shard's history vouches for the cursor, as the shard itself would.
        let is_quiet =
            |end| cursor.is_within(end) && summary.is_quiet_since(Tag::of(&account), end);
        if period.is_some_and(is_quiet) {
            place.period = summary.latest();
        } else {
            questions.push(Question { at, period: summary.latest() });
            let index = summary.index().unwrap_or(u64::MAX);
            steps.push(leaders.ask_from(index, query));
        }
    }
    (questions, steps)
}

fn gather(mut places: Vec<Place>, questions: Vec<Question>, results: Vec<StepResult>) -> Plan {
    let (mut all_heads, mut whole_backlog, mut complete) = (Vec::new(), Vec::new(), true);
    let mut all_muted = Vec::new();
    for (Question { at, period }, result) in questions.into_iter().zip(results) {
        match result {
            Ok(Outcome::Forked) => return forked(),
            Ok(Outcome::Moved { heads, cursor, more, backlog, muted })
                if all_heads.len() + all_muted.len() < MOST_HEADS =>
            {
                all_muted.extend(muted);
                all_heads.extend(heads);
                whole_backlog.extend(backlog);
                places[at] = Place { cursor, period: period.filter(|_| !more), ..places[at] };
                complete &= !more;
            }
            _ => complete = false,
        }
    }
    all_heads.sort_by_key(|head| std::cmp::Reverse(head.at_ms));
    places.retain(|place| place.cursor.has_listed() || place.period.is_some());
    let cursor = to_bytes(&(CURSOR_VERSION, places)).into();
    Plan::Answer(Answer::Moved(Moved {
        heads: all_heads,
        cursor,
        complete,
        backlog: whole_backlog,
        muted: all_muted,
    }))
}

/// The cursor means nothing here. The empty one that replaces it says so, and lists everything.
fn forked() -> Plan {
    Plan::Answer(Answer::Moved(Moved::default()))
}
