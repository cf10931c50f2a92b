//! How far into the inbox the home's `sync` and `watch` have printed, to the line.
//!
//! A row in the cache reserves messages durably, many at a time. The file `shown` says how many of
//! those were really printed. It is never synced, so it is cheap to write for every line and
//! outlives any process, but it is believed only until the computer restarts. After that it only says
//! which messages are in doubt.
//!
//! A line counts there just before it is written, so that no two readers print it. Its reader notes
//! it as unfinished first, and until it is out. If that reader dies, the next one names the message.
//!
//! What a reader prints also depends on the list of messages that are set aside for a block. So the
//! file names an [`Edition`] of that list, and only a reader that goes by that one can move the place.

use std::cell::Cell;
use std::fmt::Debug;
use std::ops::RangeInclusive;
use std::sync::Arc;

use futures_util::future::BoxFuture;

use crate::Error;
use crate::cursor::{Cursor, Edition, Noted};
use crate::device::Device;
use crate::index::Row;

/// The home's place, as one reader found it.
pub(crate) struct Shown {
    /// Every message up to this position has been taken.
    pub position: u64,
    pub edition: Edition,
    file: Arc<dyn Cursor>,
    row: Row,
    reserved: u64,
}

/// Positions that the place has passed, and whose messages may not have been printed.
pub(crate) enum Doubt {
    /// Its reader died while writing it.
    Line(u64),
    /// The computer has restarted since. A block may have hidden some of them.
    Reserved(RangeInclusive<u64>),
}

impl Doubt {
    pub fn positions(&self) -> RangeInclusive<u64> {
        match self {
            Self::Line(position) => *position..=*position,
            Self::Reserved(all) => all.clone(),
        }
    }
}

/// The right to print one message, unless another reader takes it first.
#[derive(Debug)]
pub(crate) struct Claim {
    file: Arc<dyn Cursor>,
    /// Where the line before it was. If that one has been given back, this one must wait.
    after: u64,
    position: u64,
    edition: Edition,
}

impl Shown {
    /// `tell` first gets the positions that a kill, or a restart of the computer, has left in doubt.
    pub async fn read<'a>(
        file: Arc<dyn Cursor>,
        device: &Device,
        tell: impl Fn(Doubt) -> BoxFuture<'a, Result<(), Error>>,
    ) -> Result<Self, Error> {
        loop {
            // Before the place is read, which then covers all that their readers took.
            let unfinished = file.unfinished()?;
            // The row is raised before the file is, so in this order a sound file is never ahead.
            let Noted { position: noted, of_any_boot, edition } = file.update_any(&|_| None)?;
            let (row, reserved) = Row::read::<u64>(device, b"shown").await?;
            let position = noted.filter(|noted| *noted <= reserved).unwrap_or(reserved);
            let printed = of_any_boot.unwrap_or(0);
            for line in unfinished {
                // Any other was never taken, or is named below.
                if line.position <= printed.min(position) {
                    tell(Doubt::Line(line.position)).await?;
                }
                (line.forget)();
            }
            if printed < position {
                tell(Doubt::Reserved(printed + 1..=position)).await?;
            }
            if noted == Some(position)
                || file.update(|now| (now == noted).then_some(position))? == noted
            {
                return Ok(Self { position, edition, file, row, reserved });
            }
        }
    }

    /// Makes sure that no message up to `last` is shown again after a power cut. False if another
    /// reader has moved on meanwhile.
    pub async fn reserve(&mut self, device: &Device, last: u64) -> Result<bool, Error> {
        if last > self.reserved && self.row.replace(device, &last, Vec::new()).await? {
            self.reserved = last;
        }
        Ok(last <= self.reserved)
    }

    /// Voids every claim that has been made, and holds the place until the list has this reader's new
    /// edition, or another reader does the same. False if another reader has moved on meanwhile.
    pub fn begin_edition(&mut self) -> Result<bool, Error> {
        let (position, edition) = (self.position, self.edition);
        let is_as_read = |now: Noted| (now.position, now.edition) == (Some(position), edition);
        self.edition = Some(rand::random());
        let next = (position, self.edition);
        self.file.update_any(&|now| is_as_read(now).then_some(next)).map(is_as_read)
    }

    /// As [`Cursor::set_printing`], for a line that is taken from the list and so has no claim.
    pub fn set_printing(&self, position: Option<u64>) -> Result<(), Error> {
        self.file.set_printing(position)
    }

    /// For a message that has been reserved, and is the next that has a line.
    pub fn claim(&mut self, position: u64) -> Claim {
        let after = std::mem::replace(&mut self.position, position);
        Claim { file: self.file.clone(), after, position, edition: self.edition }
    }

    /// Takes whatever is left up to `last`: messages that have no line. False if a line before
    /// them has been given back, or a new edition has begun.
    pub fn pass(&mut self, last: u64) -> Result<bool, Error> {
        self.claim(last).take_if(|| true)?;
        Ok(self.file.update(|_| None)? >= Some(last))
    }
}

impl Claim {
    /// Whether the message is this reader's to print. [`Shown::pass`] reports a failure.
    pub fn take(&self) -> bool {
        self.take_if(|| self.file.set_printing(Some(self.position)).is_ok()).unwrap_or(false)
    }

    /// The line is out, or is another's to print.
    pub fn finish(&self) {
        self.file.set_printing(None).ok();
    }

    fn take_if(&self, prepare: impl Fn() -> bool) -> Result<bool, Error> {
        let is_free = |now: Noted| {
            now.edition == self.edition
                && now.position.is_some_and(|it| (self.after..self.position).contains(&it))
        };
        let is_taken = Cell::new(false);
        self.file.update_any(&|now| {
            is_taken.set(is_free(now) && prepare());
            is_taken.get().then_some((self.position, self.edition))
        })?;
        Ok(is_taken.get())
    }

    /// For one that was taken and could not be printed. False if another reader has gone past it.
    pub fn give_back(&self) -> bool {
        let is_last = |noted| noted == Some(self.position);
        let noted = self.file.update(|noted| is_last(noted).then_some(self.position - 1));
        // After a restart, the file must not say that more was printed than was.
        self.file.sync();
        let is_back = noted.is_ok_and(is_last);
        if is_back {
            self.finish();
        }
        is_back
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Mutex;

    use futures_util::FutureExt;

    use super::*;
    use crate::{App, Event, Out};

    /// The home's place, and the positions that are named before it is given.
    async fn read(app: &App) -> (Shown, Vec<u64>) {
        let named = Mutex::new(Vec::new());
        let tell = |doubt: Doubt| {
            named.lock().unwrap().extend(doubt.positions());
            std::future::ready(Ok(())).boxed()
        };
        let shown = Shown::read(app.home.cursor().unwrap(), &app.device, tell).await.unwrap();
        (shown, named.into_inner().unwrap())
    }

    #[tokio::test]
    async fn a_line_whose_reader_dies_is_named_until_that_is_told() {
        let home = tempfile::tempdir().unwrap();
        let app = crate::model::app(home.path(), |_| Err(Error::Unreachable));
        let ((mut shown, _), (out, mut lines)) = (read(&app).await, Out::channel());
        assert!(shown.reserve(&app.device, 3).await.unwrap());
        let all = (1..=3).map(|at| (Event::Ready.into(), Some(shown.claim(at))));
        assert!(out.deliver(all.collect()).now_or_never().is_none());
        assert!(lines.recv().await.is_some() && lines.recv().await.is_some());
        assert!(read(&app).await.1.is_empty(), "its reader may yet finish it");

        drop((shown, out, lines));
        assert_eq!(app.home.printed(), Ok(1));
        let unheard = |_| std::future::ready(Err(Error::Closed)).boxed();
        assert!(Shown::read(app.home.cursor().unwrap(), &app.device, unheard).await.is_err());
        let (next, named) = read(&app).await;
        assert_eq!((next.position, named), (2, vec![2]));
        assert!(read(&app).await.1.is_empty());
    }

    #[test]
    fn no_reader_goes_past_a_line_that_another_has_given_back() {
        let home = tempfile::tempdir().unwrap();
        let file = crate::native::Folder::at(home.path()).cursor().unwrap();
        file.update(|_| Some(4)).unwrap();
        let claim = |after, position| Claim { file: file.clone(), after, position, edition: None };
        assert!(claim(4, 5).take() && !claim(4, 5).take());
        assert!(claim(4, 5).give_back());
        assert!(!claim(5, 6).take());
        assert!(claim(4, 5).take() && claim(5, 6).take());
        assert!(!claim(4, 5).give_back());
    }
}
