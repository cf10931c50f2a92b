//! Fetches several pages of an account's secrets at once, as far as the line allows.
//!
//! A new device needs those of every change that its account has ever made, before it can join.

use lanternpost_identity::{EpochId, OwnSecrets};

/// A wave that is answered this soon has not queued on the line, so the next may be larger.
const PROMPT_MS: u64 = 500;
const MAX_PAGES: usize = 16;

pub(super) type Secrets = Vec<(EpochId, OwnSecrets)>;

/// Pages are asked for in *waves*, each of which is taken as one answer.
#[derive(Default)]
pub(super) struct SecretPages {
    /// How many pages the next wave has, and how many epochs each. Until a page has been cut short,
    /// one asks for all.
    shape: Option<(usize, usize)>,
    wave: Option<Wave>,
}

struct Wave {
    asked: Vec<EpochId>,
    asked_ms: u64,
    pages: usize,
    answers: Vec<Secrets>,
}

impl SecretPages {
    /// The epochs of each call that is to be made for the first of those that are `lacking`.
    pub(super) fn ask(&mut self, now_ms: u64, lacking: &[EpochId]) -> Vec<Vec<EpochId>> {
        let (pages, epochs) = self.shape.unwrap_or((1, lacking.len()));
        let epochs = if pages == 1 { lacking.len() } else { epochs };
        let calls = Vec::from_iter(lacking.chunks(epochs.max(1)).take(pages).map(<[_]>::to_vec));
        let (asked, pages) = (calls.concat(), calls.len());
        self.wave = Some(Wave { asked, asked_ms: now_ms, pages, answers: Vec::new() });
        calls
    }

    /// Takes one page. With the last of its wave, it gives them all, in the order that was asked for.
    pub(super) fn take(&mut self, now_ms: u64, page: Secrets) -> Option<Secrets> {
        let Some(wave) = &mut self.wave else { return Some(page) };
        wave.answers.push(page);
        let Wave { asked, asked_ms, pages, mut answers } =
            self.wave.take_if(|it| it.answers.len() == it.pages)?;
        // A page that is cut short leaves a hole, after which the rest of its wave is of little use.
        let epochs = match self.shape {
            Some((2.., epochs)) if answers.iter().map(Vec::len).sum::<usize>() == asked.len() => {
                epochs
            }
            _ => answers.iter().map(Vec::len).min().unwrap_or(0) * 3 / 4,
        };
        let pages = if now_ms < asked_ms + PROMPT_MS {
            (4 * pages).min(MAX_PAGES)
        } else {
            pages.div_ceil(2)
        };
        self.shape = Some((pages, epochs.max(1)));
        let place =
            |page: &Secrets| asked.iter().position(|id| page.first().is_some_and(|it| it.0 == *id));
        answers.sort_by_cached_key(place);
        Some(answers.into_iter().flatten().collect())
    }

    /// Starts afresh. Says whether other calls of a wave may still be answered.
    pub(super) fn reset(&mut self) -> bool {
        std::mem::take(self).wave.is_some_and(|it| it.pages > 1)
    }
}
