//! Passing the device's warnings on. It repeats them at each start until they have been shown.

use std::collections::BTreeSet;
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use lanternpost_client::{Command as Ask, Error, Warning};
use lanternpost_platform::timeout;

use crate::device_status::DeviceStatus;
use crate::{App, Event, Line, Out, Outcome};

/// How long the reader may take to show a warning, and the device to note that. After it, the warning
/// is only repeated at the next start.
const RECEIPT_PATIENCE: Duration = Duration::from_secs(1);

/// The numbers of the device status's warnings that one audience has been given.
#[derive(Default)]
pub(crate) struct Warned(Mutex<BTreeSet<u64>>);

/// What a process has passed on.
#[derive(Default)]
pub(crate) struct Audiences {
    pub commands: Warned,
    /// What any of its pages has had in sight.
    pub pages: Warned,
}

/// What one page has been given.
pub(crate) struct PageWarned {
    ever: Warned,
    /// A page takes only these for the reason why its device is behind.
    while_behind: Warned,
}

impl Warned {
    /// The wanted warnings that have not been taken before.
    pub fn take(
        &self,
        device_status: &DeviceStatus,
        is_wanted: impl Fn(&Warning) -> bool,
    ) -> Vec<Warning> {
        let mut given = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        given.retain(|id| device_status.warnings.iter().any(|it| it.0 == *id));
        let new =
            device_status.warnings.iter().filter(|(id, it)| is_wanted(it) && given.insert(*id));
        new.map(|(_, it)| it.clone()).collect()
    }
}

fn line(warning: Warning) -> Line {
    Event::Warning { message: warning.to_string() }.into()
}

impl App {
    /// Passes on the warnings that this process has not passed on yet.
    pub(crate) async fn warn(&self, out: &Out) -> Result<(), Error> {
        let new = self.warned.commands.take(&self.device.device_status().borrow(), |_| true);
        if !out.may_drop_warnings {
            return self.deliver_warnings(new, out).await;
        }
        out.finish(new.into_iter().map(line)).await.map(drop)
    }

    /// The warnings that a page which opens now does not need: all that others have shown, but the latest.
    /// Nor does it need word of an earlier wait for the ledger, which may be over.
    pub(crate) fn old_warnings(&self, device_status: &DeviceStatus) -> PageWarned {
        let shown = self.warned.pages.0.lock().unwrap_or_else(PoisonError::into_inner);
        let old = device_status.warnings.iter().rev().skip(1).filter(|(id, _)| shown.contains(id));
        let is_wait = |it: &Warning| matches!(it, Warning::Failed(Error::Unwritten { .. }));
        let old = old.chain(device_status.warnings.iter().filter(|(_, it)| is_wait(it)));
        let ever = Warned(Mutex::new(old.map(|(id, _)| *id).collect()));
        PageWarned { ever, while_behind: Warned::default() }
    }

    pub(crate) async fn warn_page(
        &self,
        page: &PageWarned,
        device_status: &DeviceStatus,
        out: &Out,
    ) -> Result<(), Error> {
        // The page shows such shares itself.
        let mut new = page.ever.take(device_status, |it| *it != Warning::SharesNotShown);
        if device_status.is_quarantined() {
            let reasons = page
                .while_behind
                .take(device_status, |it| *it == Warning::Failed(Error::Quarantined));
            new.retain(|it| !reasons.contains(it));
            new.extend(reasons);
        }
        let line = |warning| match warning {
            Warning::Failed(Error::Disk { cause, .. }) => Event::StorageFailed { cause }.into(),
            warning => line(warning),
        };
        out.finish(new.into_iter().map(line)).await.map(drop)
    }

    /// A hidden tab reads its lines too, so a page says this itself.
    pub(crate) async fn note_warning_shown(&self, message: String) -> Result<Outcome, Error> {
        self.warned
            .pages
            .take(&self.device.device_status().borrow(), |it| it.to_string() == message);
        self.device.call(Ask::WarningsShown(vec![message])).await.map(|_| Outcome::Done)
    }

    async fn deliver_warnings(&self, all: Vec<Warning>, out: &Out) -> Result<(), Error> {
        let (mut receipts, mut shown) = (Vec::new(), Vec::new());
        for warning in all {
            receipts
                .push((out.emit_with_receipt(line(warning.clone())).await?, warning.to_string()));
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

#[cfg(test)]
mod tests {
    use lanternpost_client::{Blocker, SyncState};

    use super::*;

    #[tokio::test]
    async fn a_warning_that_a_page_has_only_read_does_not_count_as_shown() {
        let (note, shown) = std::sync::mpsc::channel();
        let app = crate::model::app(std::path::Path::new("unused"), move |command| {
            let Ask::WarningsShown(all) = command else { return Err(Error::Closed) };
            note.send(all).unwrap();
            Ok(lanternpost_client::Reply::Done)
        });
        let warning = |text: &str| Warning::Failed(Error::Refused(text.into()));
        let device_status = DeviceStatus {
            warnings: vec![(1, warning("lost")), (2, warning("copied"))],
            ..DeviceStatus::fresh()
        };
        for _page in 0..2 {
            let (out, mut lines) = Out::channel();
            let warning = async {
                app.warn_page(&app.old_warnings(&device_status), &device_status, &out)
                    .await
                    .unwrap();
                drop(out);
            };
            tokio::join!(warning, async {
                for is_told in [true, true, false] {
                    assert_eq!(lines.recv().await.is_some(), is_told);
                }
            });
        }
        app.note_warning_shown("lost".into()).await.unwrap();
        assert_eq!(Vec::from_iter(shown.try_iter().flatten()), ["lost"]);
    }

    #[tokio::test]
    async fn a_reloaded_page_is_not_told_again_that_a_removal_waits_for_the_ledger() {
        let app = crate::model::app(std::path::Path::new("unused"), |_| Err(Error::Closed));
        let warnings = vec![(1, Warning::Failed(Error::Unwritten { has_barred: true }))];
        let ((out, mut lines), device_status) =
            (Out::channel(), DeviceStatus { warnings, ..DeviceStatus::fresh() });
        app.warn_page(&app.old_warnings(&device_status), &device_status, &out).await.unwrap();
        drop(out);
        assert!(lines.recv().await.is_none());
    }

    #[tokio::test]
    async fn a_page_hears_of_a_quarantine_again_once_it_is_behind() {
        let app = crate::model::app(std::path::Path::new("unused"), |_| Err(Error::Closed));
        let ((out, mut lines), mut device_status) = (Out::channel(), DeviceStatus::fresh());
        let page = app.old_warnings(&device_status);
        device_status.warnings = vec![(1, Warning::Failed(Error::Quarantined))];
        let behind = SyncState::Blocked(Blocker::Quarantine);
        for state in [SyncState::Current, SyncState::Current, behind, behind] {
            device_status.state = state;
            app.warn_page(&page, &device_status, &out).await.unwrap();
        }
        drop(out);
        for is_told in [true, true, false] {
            assert_eq!(lines.recv().await.is_some(), is_told);
        }
    }
}
