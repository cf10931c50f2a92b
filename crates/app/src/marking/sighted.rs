//! What this home has shown when another device's mark had covered it already.
//!
//! That needs no mark of its own, unless the other device turns out to have been stolen.

use std::ops::RangeInclusive;

use lanternpost_client::{ChatId, Error};
use serde::{Deserialize, Serialize};

use super::Tail;
use crate::App;
use crate::index::{Row, Seen, Thefts};

/// The thefts for which the marks have been made up.
const HEEDED: &[u8] = b"sighted1 thefts";
/// A sight that is forgotten leaves its messages unread.
const MAX_SIGHTS: usize = 32;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Sighting {
    seqs: RangeInclusive<u64>,
    /// What the device had received by then.
    received: Seen,
}

fn key(chat: ChatId) -> Vec<u8> {
    [b"sighted1/", chat.as_ref()].concat()
}

impl Tail {
    /// Notes that the messages at `seqs` were in sight.
    pub(super) async fn note_sighted(
        &self,
        app: &App,
        seqs: RangeInclusive<u64>,
    ) -> Result<(), Error> {
        let new = Sighting { seqs, received: Seen::of(&self.received, u64::MAX) };
        let add = |all: &mut Vec<Sighting>| {
            if !all.contains(&new) {
                all.retain(|it| {
                    it.seqs.start() < new.seqs.start() || it.seqs.end() > new.seqs.end()
                });
                all.push(new.clone());
                all.drain(..all.len().saturating_sub(MAX_SIGHTS));
            }
            Ok(())
        };
        Row::update(&app.device, &key(self.chat), add).await
    }
}

impl App {
    /// Marks what this home has shown, wherever a thief's marks no longer count.
    pub(super) async fn mark_sighted(&self) -> Result<(), Error> {
        let settings = self.settings().await?;
        if settings.thefts == Thefts::default() {
            return Ok(());
        }
        let (mut row, heeded) = Row::read::<Thefts>(&self.device, HEEDED).await?;
        if heeded == settings.thefts {
            return Ok(());
        }
        for info in self.chat_infos().await?.iter().filter(|it| settings.has_skipped_marks(it.chat))
        {
            let (_, all) = Row::read::<Vec<Sighting>>(&self.device, &key(info.chat)).await?;
            let was_shown = |post: &super::Post| {
                let has = |it: &Sighting| {
                    it.seqs.contains(&post.shown_at) && it.received.covers(&post.device, post.seq)
                };
                !post.is_blocked && all.iter().any(has)
            };
            let tail = Tail::of(self, info).await?;
            if tail.unread().any(was_shown) {
                tail.mark(self, 0, was_shown).await?;
            }
        }
        row.replace(&self.device, &settings.thefts, Vec::new()).await.map(drop)
    }
}
