//! Telling the page what has changed, so that it reads that again.

use std::time::Duration;

use lanternpost_client::{Command as Ask, Error, SyncState};
use lanternpost_platform::sleep;

use crate::{App, Event, Out, Outcome};

const FOLLOW_GAP: Duration = Duration::from_millis(25);
const FOLLOW_LOADING: Duration = Duration::from_secs(1);

impl App {
    pub(crate) async fn follow(&self, out: &Out) -> Result<Outcome, Error> {
        let _view = self.device.view();
        loop {
            match self.telling_stances(self.emit_changes(out)).await {
                // A commit that fails takes every open command with it, but what is stored can still be read.
                Err(Error::Disk { cause, .. }) => out.emit(Event::StorageFailed { cause }).await?,
                ended => return ended,
            }
            sleep(crate::sending::RETRY_PAUSE).await;
        }
    }

    async fn emit_changes(&self, out: &Out) -> Result<Outcome, Error> {
        let mut device_status = self.device.device_status();
        let warned = self.old_warnings(&device_status.borrow());
        let (mut warnings, mut synced_at) = (Vec::new(), None);
        // The lines, and the device status that they were read at.
        let mut held = (None, Vec::new());
        loop {
            let mut now = device_status.borrow_and_update().clone();
            let member = self.me.initialized()
                || !matches!(self.device.call(Ask::LocalStatus).await, Err(Error::NoAccount));
            // History loads without events, so the index's cursor is what tells of it.
            let loaded = if member { self.index().await.map(|it| it.cursor()) } else { Ok(0) };
            let is_suspended = matches!(loaded, Err(Error::HomeInUse(_)));
            let loaded = match loaded {
                // The owner is suspended. The page stays, with what the user is typing.
                Err(Error::HomeInUse(_)) => {
                    now.state = SyncState::Offline;
                    0
                }
                loaded => loaded?,
            };
            let (chats, account) = (format!("{}.{loaded}", now.chats), now.account.to_string());
            let (vault, signals) = (now.vault.to_string(), now.signals.to_string());
            if member && !is_suspended && held.0 != Some(now.held) {
                held = (Some(now.held), self.held().await?.into_iter().map(Into::into).collect());
            }
            let (current, caught_up, held) =
                (now.state.is_current(), now.state.is_caught_up(), held.1.clone());
            out.emit(Event::Changed {
                chats,
                account,
                vault,
                signals,
                current,
                caught_up,
                held,
                member,
            })
            .await?;
            if member
                && now.state.has_synced()
                && (now.warnings != warnings || synced_at != Some((now.account, now.held)))
            {
                self.give_back(out).await?;
            }
            synced_at = now.state.has_synced().then_some((now.account, now.held));
            self.warn_page(&warned, &now, out).await?;
            warnings = now.warnings;
            sleep(FOLLOW_GAP).await;
            tokio::select! {
                () = out.stopped() => return Ok(Outcome::Done),
                () = sleep(FOLLOW_LOADING), if !now.state.has_synced() => {}
                changed = device_status.changed() => changed.map_err(|_| Error::Closed)?,
            }
        }
    }
}
