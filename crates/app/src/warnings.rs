//! Passing the device's warnings on. It repeats them at each start until they have been shown.

use std::collections::BTreeSet;
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use lanternpost_client::{Command as Ask, Error, Warning};
use lanternpost_platform::timeout;

use crate::pulse::Pulse;
use crate::{App, Event, Line, Out};

/// How long the reader may take to show a warning, and the device to note that. After it, the warning
/// is only repeated at the next start.
const RECEIPT_PATIENCE: Duration = Duration::from_secs(1);

/// The numbers of the pulse's warnings that one audience has been given.
#[derive(Default)]
pub(crate) struct Warned(Mutex<BTreeSet<u64>>);

/// What a process has passed on.
#[derive(Default)]
pub(crate) struct Audiences {
    pub commands: Warned,
    /// Any of its pages.
    pub pages: Warned,
}

impl Warned {
    /// The wanted warnings that have not been taken before.
    pub fn take(&self, pulse: &Pulse, is_wanted: impl Fn(&str) -> bool) -> Vec<String> {
        let mut given = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        given.retain(|id| pulse.warnings.iter().any(|it| it.0 == *id));
        let new = pulse.warnings.iter().filter(|(id, text)| is_wanted(text) && given.insert(*id));
        new.map(|(_, text)| text.clone()).collect()
    }
}

pub(crate) fn is_about_unshown_shares(warning: &str) -> bool {
    warning == Warning::SharesNotShown.to_string()
}

fn line(message: String) -> Line {
    Event::Warning { message }.into()
}

impl App {
    /// Passes on the warnings that this process has not passed on yet.
    pub(crate) async fn warn(&self, out: &Out) -> Result<(), Error> {
        let new = self.warned.commands.take(&self.device.pulse().borrow(), |_| true);
        if !out.may_drop_warnings {
            return self.deliver_warnings(new, out).await;
        }
        out.finish(new.into_iter().map(line)).await.map(drop)
    }

    /// The warnings that a page which opens now does not need: all that others have shown, but the latest.
    pub(crate) fn old_warnings(&self, pulse: &Pulse) -> Warned {
        let unshown = self.warned.pages.take(pulse, |_| true);
        let old = pulse.warnings.iter().rev().skip(1).filter(|(_, text)| !unshown.contains(text));
        Warned(Mutex::new(old.map(|(id, _)| *id).collect()))
    }

    pub(crate) async fn warn_page(
        &self,
        page: &Warned,
        pulse: &Pulse,
        out: &Out,
    ) -> Result<(), Error> {
        // The page shows such shares itself.
        self.deliver_warnings(page.take(pulse, |it| !is_about_unshown_shares(it)), out).await?;
        self.warned.pages.take(pulse, |_| true);
        Ok(())
    }

    async fn deliver_warnings(&self, all: Vec<String>, out: &Out) -> Result<(), Error> {
        let (mut receipts, mut shown) = (Vec::new(), Vec::new());
        for message in all {
            receipts.push((out.emit_with_receipt(line(message.clone())).await?, message));
        }
        let collecting = async {
            for (receipt, message) in receipts {
                shown.extend(receipt.await.map(|()| message));
            }
        };
        // A caller may read a command's lines only once it has ended.
        timeout(RECEIPT_PATIENCE, collecting).await.ok();
        if !shown.is_empty() {
            self.device.with_timeout(RECEIPT_PATIENCE).call(Ask::WarningsShown(shown)).await.ok();
        }
        Ok(())
    }
}
