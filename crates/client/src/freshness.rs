//! Tells the user when the device becomes current, and when it stops being so.

use crate::{Ctx, Event};

/// A shorter lag, as between a push and the facts that it needs, is not worth an event.
const BEHIND_AFTER_MS: u64 = 1_000;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Freshness {
    #[default]
    Behind,
    /// Caught up, but for what it has reported as held.
    Holding,
    Current,
}

#[derive(Default)]
pub(crate) struct Announcer {
    told: Freshness,
    /// Since when the device has been behind without saying so.
    behind_ms: Option<u64>,
}

impl Announcer {
    pub(crate) fn update(&mut self, cx: &mut Ctx, now: Freshness) {
        let behind_ms = self.behind_ms.take();
        match now {
            Freshness::Current if self.told != now || behind_ms.is_some() => {
                cx.emit(Event::Current)
            }
            Freshness::Holding if self.told != now => cx.emit(Event::Holding),
            // Being offline has an event of its own.
            Freshness::Behind if self.told != now && cx.online() => {
                let since_ms = behind_ms.unwrap_or(cx.now_ms);
                if cx.now_ms < since_ms + BEHIND_AFTER_MS {
                    self.behind_ms = Some(since_ms);
                    return;
                }
                cx.emit(Event::Behind);
            }
            _ => {}
        }
        self.told = now;
    }

    pub(crate) fn next_wake_ms(&self) -> Option<u64> {
        self.behind_ms.map(|since_ms| since_ms + BEHIND_AFTER_MS)
    }
}
