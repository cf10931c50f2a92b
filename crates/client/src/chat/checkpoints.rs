//! Whether all that a device has seen of a conversation is one log, and the store's (D10).
//!
//! Entries, pages and heads come with the log's running hash. Nearly all can be linked to what was
//! seen before, at no cost. The rest are *loose*, and only the store can say whether it has them all.

use std::collections::{BTreeMap, VecDeque};

use lanternpost_identity::sabotage::{Rule, broken};
use lanternpost_wire::limits::MAX_CHECKPOINTS;
use lanternpost_wire::{Body, Checked, Checkpoint, ERA_SHIFT, LogHash, Page, Stored};
use serde::{Deserialize, Serialize};

/// So many linked checkpoints are remembered, to know a push that comes late or twice.
const MAX_RECENT: usize = 16;
/// A question has room for these, and for the first and the last that are linked.
const MAX_LOOSE: usize = MAX_CHECKPOINTS - 2;

#[derive(Default, Serialize, Deserialize)]
pub struct Checkpoints {
    /// The earliest that was seen.
    first: Checkpoint,
    /// The latest that is linked to it.
    last: Checkpoint,
    /// Each with its entry's step, if that has come.
    loose: BTreeMap<Checkpoint, Option<LogHash>>,
    /// Whether something speaks against the store's having them all.
    is_doubted: bool,
    /// Whether that has come up again since the store was last asked, so that its answer is too old.
    #[serde(skip)]
    is_doubted_anew: bool,
    /// Whether the only cause for doubt is that there was no room for a loose one.
    #[serde(skip)]
    lacked_room: bool,
    #[serde(skip)]
    recent: VecDeque<Checkpoint>,
    /// While a fork is being narrowed down, the history checkpoints that may be the last to stand, lowest first.
    #[serde(skip)]
    history_checkpoints: Option<Vec<Checkpoint>>,
}

/// Which checkpoints a question names. The later kinds are for when old history is out of reach.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Scope {
    #[default]
    All,
    /// The first stands if the last does, so a question can do without it, unless the answer shows a fork.
    WithoutFirst,
    /// It makes nothing sure, and only makes room.
    Loose,
}

/// The store's word on [`Checkpoints::question`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Stands,
    /// The log is certain to be the same up to `common`, and lacks what was seen at `lost`.
    Forked {
        common: u64,
        lost: u64,
        /// Whether the store skips the places of all that it lacks.
        is_skipped: bool,
    },
}

/// Each checkpoint of a question, and whether the store has it.
fn answers(
    question: &[Checkpoint],
    checked: &Checked,
) -> impl Iterator<Item = (Checkpoint, bool)> + Clone {
    question.iter().copied().zip(checked.held.iter().copied().chain(std::iter::repeat(false)))
}

impl Checkpoints {
    /// For a log that was read up to `seq` before logs had hashes.
    pub fn unhashed(seq: u64) -> Self {
        let last = Checkpoint { seq, hash: LogHash::default() };
        Self { first: last, last, ..Self::default() }
    }

    /// The highest `seq` that was seen.
    pub fn reach(&self) -> u64 {
        self.loose.last_key_value().map_or(0, |(it, _)| it.seq).max(self.last.seq)
    }

    /// Whether all that was seen is of one log, and nothing says that the store has another.
    pub fn are_sure(&self) -> bool {
        self.loose.is_empty() && !self.is_doubted
    }

    /// Whether only the store can make them sure. Otherwise reading on may.
    pub fn are_doubted(&self) -> bool {
        self.is_doubted
            || self.loose.first_key_value().is_some_and(|(it, _)| it.seq <= self.last.seq)
    }

    pub fn doubt(&mut self) {
        (self.is_doubted, self.is_doubted_anew, self.lacked_room) = (true, true, false);
    }

    pub fn is_loose(&self, checkpoint: Checkpoint) -> bool {
        self.loose.contains_key(&checkpoint)
    }

    /// Whether what a log that reaches `seq` holds may be used before it is linked. What a restore
    /// lost must be noted first.
    pub fn allow(&self, seq: u64) -> bool {
        !self.are_doubted() && seq >> ERA_SHIFT <= self.last.seq >> ERA_SHIFT
    }

    /// Whether `page` has a message at a place that the linked log has too. Unless the page is
    /// linked, that may be another message, and would be taken for history or for a repeat.
    pub fn overlap(&self, page: &Page) -> bool {
        let mut old = page.entries.iter().take_while(|stored| stored.seq <= self.last.seq);
        old.any(|stored| matches!(stored.entry.body, Body::Message { .. }))
    }

    /// Notes an entry that came by itself, and says whether it may be used. If not, it is read later.
    pub fn see_entry(&mut self, stored: &Stored) -> bool {
        let checkpoint = stored.checkpoint();
        // It was saved before logs had hashes.
        if stored.hash == LogHash::default() {
            return true;
        }
        if self.has(checkpoint) || self.last.seq == 0 || self.is_next(stored) {
            self.link([checkpoint]);
            return true;
        }
        if stored.seq <= self.last.seq.saturating_add(1) {
            self.doubt();
            return false;
        }
        self.loosen(checkpoint, Some(stored.step())) && self.allow(stored.seq)
    }

    /// Notes where the log ends, and says whether that is linked.
    pub fn see_head(&mut self, head: Checkpoint) -> bool {
        let is_linked = head.seq == 0 || self.has(head) || self.last.seq == 0;
        if is_linked {
            self.link([head]);
        } else {
            self.loosen(head, None);
        }
        is_linked
    }

    /// Notes a page, all of which is of one log with its head, and says whether it is linked.
    pub fn see_page(&mut self, page: &Page) -> bool {
        let next = page.entries.iter().find(|stored| stored.seq >= self.last.seq);
        let is_linked = next.is_some_and(|it| it.checkpoint() == self.last || self.is_next(it))
            || self.see_head(page.end());
        if !is_linked {
            return false;
        }
        let entries = page.entries.iter().filter(|stored| stored.seq < page.head);
        entries.for_each(|stored| self.push(stored.checkpoint()));
        // The head and a loose push may each go on from the page, and yet be of two logs.
        let shared = self.last;
        self.follow(page.head);
        if self.last != shared {
            return self.see_head(page.end());
        }
        self.link([page.end()]);
        true
    }

    /// What the store is to be asked.
    pub fn question(&mut self, scope: Scope) -> Vec<Checkpoint> {
        self.is_doubted_anew = false;
        if scope == Scope::Loose {
            return self.loose.keys().copied().collect();
        }
        let linked = [self.last].into_iter().chain((scope == Scope::All).then_some(self.first));
        let all = linked.chain(self.loose.keys().copied());
        let history_checkpoints = self.history_checkpoints.as_deref().unwrap_or_default();
        let room = MAX_LOOSE - self.loose.len();
        let history_checkpoints = history_checkpoints
            .iter()
            .step_by(history_checkpoints.len().div_ceil(room.max(1)).max(1))
            .take(room);
        all.chain(history_checkpoints.copied()).filter(|it| it.seq > 0).collect()
    }

    /// After a fork, says whether to ask again, since a history checkpoint above `common` may stand. Rungs are
    /// checkpoints in history that the device may never have read, and `noted` gives them.
    pub fn narrow(
        &mut self,
        (question, checked): (&[Checkpoint], &Checked),
        common: u64,
        noted: impl FnOnce() -> Vec<Checkpoint>,
    ) -> bool {
        let lost = answers(question, checked).filter(|(_, held)| !held).map(|(it, _)| it.seq);
        let lost = lost.filter(|seq| *seq > common).min().unwrap_or(0);
        let history_checkpoints = self.history_checkpoints.get_or_insert_with(noted);
        history_checkpoints.retain(|it| (common..lost).contains(&it.seq));
        // With room for two, every answer leaves fewer.
        let is_open = history_checkpoints.iter().any(|it| it.seq > common)
            && self.loose.len() + 2 <= MAX_LOOSE;
        if is_open {
            self.doubt();
        }
        is_open
    }

    /// Takes the answer to `question`. After a fork the log is to be rewound, and these with it.
    pub fn answer(&mut self, question: &[Checkpoint], checked: &Checked) -> Verdict {
        let answers = answers(question, checked);
        if let Some(lost) = answers.clone().filter(|(_, held)| !held).map(|(it, _)| it.seq).max()
            && !broken(Rule::D10)
        {
            // A loose one that stands may be from after the fork.
            let is_history_checkpoint = |it| {
                self.history_checkpoints
                    .iter()
                    .flatten()
                    .any(|history_checkpoint| *history_checkpoint == it)
            };
            let stands = answers
                .filter(|(it, held)| *held && (!self.is_loose(*it) || is_history_checkpoint(*it)));
            let is_skipped = checked.skipped.as_ref().is_some_and(|skipped| {
                skipped.iter().zip(&checked.held).all(|(is_skipped, is_held)| is_skipped | is_held)
            });
            return Verdict::Forked {
                is_skipped,
                common: stands.map(|(it, _)| it.seq).max().unwrap_or(0),
                lost,
            };
        }
        (self.is_doubted, self.history_checkpoints) = (self.is_doubted_anew, None);
        if self.last.seq == 0 || question.contains(&self.last) {
            let mut all = [question, &[checked.head]].concat();
            all.sort_unstable();
            self.link(all);
        } else {
            // What was linked meanwhile is not vouched for, so the head stands in for the rest.
            self.loose.retain(|it, _| !question.contains(it));
            self.see_head(checked.head);
        }
        Verdict::Stands
    }

    /// Whether a question of the loose ones alone could make room.
    pub fn can_merge(&self) -> bool {
        self.loose.len() > 1
    }

    /// Takes the answer to such a question. If the store has them all, its head stands in for them.
    /// They are then no longer loose, although they are not linked.
    pub fn merge(&mut self, question: &[Checkpoint], checked: &Checked) {
        if !answers(question, checked).all(|(it, held)| held && it.seq > self.last.seq) {
            return self.doubt();
        }
        self.loose.retain(|it, _| !question.contains(it));
        self.is_doubted &= !self.lacked_room || self.is_doubted_anew;
        self.see_head(checked.head);
    }

    fn has(&self, checkpoint: Checkpoint) -> bool {
        checkpoint == self.last || self.recent.contains(&checkpoint)
    }

    /// Whether an entry follows the latest that is linked.
    pub fn is_next(&self, stored: &Stored) -> bool {
        stored.seq > self.last.seq && self.last.next(stored.seq, stored.step()).hash == stored.hash
    }

    /// Adds checkpoints that are of one log with the last, and the loose entries that follow them.
    fn link(&mut self, checkpoints: impl IntoIterator<Item = Checkpoint>) {
        checkpoints.into_iter().for_each(|checkpoint| self.push(checkpoint));
        self.follow(u64::MAX);
    }

    /// Links the loose entries that follow the last, up to `until`.
    fn follow(&mut self, until: u64) {
        while let Some((&next, &Some(step))) =
            self.loose.iter().find(|(it, _)| it.seq > self.last.seq)
            && next.seq <= until
            && self.last.next(next.seq, step) == next
        {
            self.push(next);
        }
    }

    fn push(&mut self, checkpoint: Checkpoint) {
        self.loose.remove(&checkpoint);
        if !self.has(checkpoint) {
            if self.recent.len() == MAX_RECENT {
                self.recent.pop_front();
            }
            self.recent.push_back(checkpoint);
        }
        if self.first.seq == 0 {
            self.first = checkpoint;
        }
        self.last = self.last.max(checkpoint);
    }

    /// Says whether there was room.
    fn loosen(&mut self, checkpoint: Checkpoint, step: Option<LogHash>) -> bool {
        if self.loose.len() == MAX_LOOSE && !self.is_loose(checkpoint) {
            let has_other_cause = self.is_doubted && !self.lacked_room;
            self.doubt();
            self.lacked_room = !has_other_cause;
            return false;
        }
        let known = self.loose.entry(checkpoint).or_default();
        *known = step.or(*known);
        true
    }
}
