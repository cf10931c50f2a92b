//! A queue into a thread that also waits on sockets.

use std::io;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use mio::{Events, Poll, Token, Waker};

/// The token of the event that says only that there is mail.
pub(super) const MAIL: Token = Token(usize::MAX);

/// Senders make a system call only if the owner is asleep, so a busy thread costs them none.
pub(super) struct Mailbox<T> {
    state: Mutex<State<T>>,
    waker: Waker,
}

struct State<T> {
    items: Vec<T>,
    /// Whether there is work that is no item.
    is_rung: bool,
    asleep: bool,
}

impl<T> Mailbox<T> {
    /// A mailbox, and the poll on which its owner waits.
    pub fn new() -> io::Result<(Self, Poll)> {
        let poll = Poll::new()?;
        let state = Mutex::new(State { items: Vec::new(), is_rung: false, asleep: false });
        Ok((Self { state, waker: Waker::new(poll.registry(), MAIL)? }, poll))
    }

    fn state(&self) -> MutexGuard<'_, State<T>> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn send(&self, item: T) {
        self.deliver(|state| state.items.push(item));
    }

    /// Has the owner take a round.
    pub fn ring(&self) {
        self.deliver(|state| state.is_rung = true);
    }

    fn deliver(&self, add: impl FnOnce(&mut State<T>)) {
        let mut state = self.state();
        add(&mut state);
        let asleep = std::mem::take(&mut state.asleep);
        drop(state);
        if asleep {
            self.waker.wake().expect("a waker's descriptor stays writable");
        }
    }

    /// Waits for mail, a socket or the timeout, then swaps the mail into `mail`, which is empty.
    pub fn wait(
        &self,
        poll: &mut Poll,
        events: &mut Events,
        timeout: Duration,
        mail: &mut Vec<T>,
    ) -> io::Result<()> {
        let mut state = self.state();
        state.asleep = state.items.is_empty() && !state.is_rung && !timeout.is_zero();
        let timeout = if state.asleep { timeout } else { Duration::ZERO };
        drop(state);
        match poll.poll(events, Some(timeout)) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            other => other?,
        }
        let mut state = self.state();
        (state.asleep, state.is_rung) = (false, false);
        std::mem::swap(&mut state.items, mail);
        Ok(())
    }
}
