//! The places that read marks leave out before a restore's first.
//!
//! A mark covers all places below it. But a restore loses the end of a log, and a later restore can bring
//! back messages there that no one has seen. So the first mark of an era notes where the log ended before it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use lanternpost_client::{ChatId, Error};
use lanternpost_wire::ERA_SHIFT;

use crate::index::{Index, ReadMarks, Walk};
use crate::note::place;

/// Has `marks` leave out those of their gaps in which there are messages. Nearly all stay empty.
pub(crate) async fn heed(index: &Index, chat: ChatId, marks: &mut ReadMarks) -> Result<(), Error> {
    for (start, last) in marks.gaps() {
        let gap = last.saturating_add(1)..start;
        if last_post(index, chat, gap.clone()).await?.is_some() {
            marks.leave_out(gap);
        }
    }
    Ok(())
}

/// The gaps that a new mark opens or narrows, as in [`ReadMarks::gaps`]. It covers the places `reached`,
/// and no earlier gap's messages from any of the places `unseen` on.
pub(crate) async fn after_mark(
    index: &Index,
    chat: ChatId,
    marks: &ReadMarks,
    reached: &[u64],
    unseen: &[u64],
) -> Result<BTreeMap<u64, u64>, Error> {
    let (gaps, end) = (marks.gaps(), marks.lasting().end());
    let starts = reached.iter().map(|it| it >> ERA_SHIFT << ERA_SHIFT).filter(|start| *start > end);
    let mut changed = BTreeMap::new();
    for start in BTreeSet::from_iter(starts.chain(gaps.keys().copied())) {
        let known = gaps.get(&start).copied();
        let last = known.unwrap_or(end);
        let stops = unseen.iter().copied().filter(|it| known.is_some() && *it > last);
        let seen = last.saturating_add(1)..stops.fold(start, u64::min);
        let last = last_post(index, chat, seen).await?.or(known.is_none().then_some(end));
        changed.extend(last.map(|last| (start, last)));
    }
    Ok(changed)
}

async fn last_post(index: &Index, chat: ChatId, places: Range<u64>) -> Result<Option<u64>, Error> {
    let mut walk = Walk::new(chat, places.clone(), true);
    while let Some(page) = walk.next(index).await? {
        let last = page.posts().rev().map(|it| place(it.at().seq)).find(|it| places.contains(it));
        if last.is_some() {
            return Ok(last);
        }
    }
    Ok(None)
}
