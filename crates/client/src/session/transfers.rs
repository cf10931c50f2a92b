//! What the rest of the device may know of large transfers, and do to them.

use lanternpost_wire::{Part, Request};

use super::Session;
use crate::Output;

impl<T> Session<T> {
    /// The active link has carried some more kilobytes.
    pub(super) fn note_inflow(&mut self, now_ms: u64) {
        let Some(link) = &mut self.active else { return };
        link.progress_ms = Some(now_ms);
        if link.line.note_inflow(now_ms) {
            link.trickled_ms = Some(now_ms);
        }
        if self.calls.oldest_ms().is_some_and(|sent_ms| link.line.wants_probe(now_ms, sent_ms)) {
            let frame = self.calls.untracked(Request::Ping);
            link.line.note_probe(now_ms, frame.id);
            self.outputs.push_back(Output::Send { link: link.id, frame });
        }
    }

    /// Ends the `unwanted` calls that wait for the line, or have left only in part.
    pub(crate) fn withdraw(&mut self, unwanted: impl Fn(&T) -> bool) {
        let (gone, was_begun) = self.uplink.withdraw(|(tag, _)| unwanted(tag));
        gone.into_iter().for_each(|(tag, _)| self.refuse(tag));
        if was_begun {
            self.calls.push(None, Request::Part(Part::default()));
        }
    }

    /// Whether there is such a call to [withdraw](Self::withdraw).
    pub(crate) fn is_uploading(&self, is_meant: impl Fn(&T) -> bool) -> bool {
        self.uplink.holds(|(tag, _)| is_meant(tag))
    }

    /// When part of a call last arrived, with more to come.
    pub(crate) fn uploaded_ms(&self) -> u64 {
        self.uplink.advanced_ms()
    }

    /// By how much every deadline is now to be put off, for time that a large transfer has taken.
    pub(crate) fn take_extension_ms(&mut self) -> Option<u64> {
        self.extension.take_ms()
    }
}
