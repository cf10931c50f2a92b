//! Work that only one of a home's processes does at a time.

use std::time::Duration;

use lanternpost_platform::sleep;

use crate::{App, Error};

/// Lets a process that has given up its turn get on with being suspended.
const PAUSE: Duration = Duration::from_millis(25);

pub(crate) enum Turn<T> {
    Done(T),
    /// Another process has it.
    Taken,
    /// The work was dropped, since a suspended process must keep no turn. Try again.
    GivenUp,
}

impl App {
    /// Does `work` while it holds the home's lock of that name.
    pub(crate) async fn in_turn<T>(
        &self,
        lock: &str,
        work: impl Future<Output = Result<T, Error>>,
    ) -> Result<Turn<T>, Error> {
        let mut is_aside = self.is_aside.subscribe();
        let working = async {
            let Some(_turn) = self.home.try_lock(lock)? else { return Ok(Turn::Taken) };
            work.await.map(Turn::Done)
        };
        tokio::select! {
            biased;
            _ = is_aside.wait_for(|it| *it) => {}
            done = working => return done,
        }
        drop(is_aside);
        sleep(PAUSE).await;
        Ok(Turn::GivenUp)
    }
}
