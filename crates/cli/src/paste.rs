//! Reading secrets from a terminal, so that no rest of a paste is left for the shell, which would
//! run it and write it to its history.

use std::io::{self, Read};
use std::os::fd::AsFd;

use nix::sys::signal::{SigSet, Signal};
use nix::sys::signalfd::SignalFd;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::retry_on_intr;
use rustix::termios::{LocalModes, OptionalActions, Termios, tcdrain, tcgetattr, tcsetattr};

/// These switch "bracketed paste" on and off. What is printed next gets a line of its own.
const MARKS_ON: &[u8] = b"\x1b[?2004h";
const MARKS_OFF: &[u8] = b"\x1b[?2004l\n";
const START: &str = "\x1b[200~";
const END: &str = "\x1b[201~";
/// A paste with no marks is taken to have ended after this long.
const PAUSE: Timespec = Timespec { tv_sec: 0, tv_nsec: 300_000_000 };

/// A terminal that has been asked to mark where each paste starts and ends.
pub(crate) struct Terminal<T> {
    device: T,
    modes: Termios,
    /// Shows that one of the [`interruptions`] waits.
    signals: SignalFd,
    latest: [u8; START.len()],
    is_in_paste: bool,
    has_marks: bool,
    has_ended: bool,
}

impl<T: AsFd> Terminal<T> {
    pub(crate) fn open(device: T) -> io::Result<Self> {
        let modes = tcgetattr(&device)?;
        let terminal = Self {
            device,
            modes,
            signals: SignalFd::new(&interruptions())?,
            latest: Default::default(),
            is_in_paste: false,
            has_marks: false,
            has_ended: false,
        };
        terminal.set_up().map(|()| terminal)
    }

    fn set_up(&self) -> io::Result<()> {
        // A job in the background stops here, where a signal can still end it.
        tcdrain(&self.device)?;
        interruptions().thread_block()?;
        // Otherwise the marks are echoed as text.
        self.set_modes_without(LocalModes::ECHOCTL)?;
        self.tell(MARKS_ON);
        Ok(())
    }

    /// A signal that has come meanwhile then has its usual effect.
    fn give_back(&self) -> io::Result<()> {
        self.tell(MARKS_OFF);
        let restored = self.set_modes_without(LocalModes::empty());
        interruptions().thread_unblock()?;
        restored
    }

    /// A terminal that has hung up has none.
    fn has_input_within(&self, limit: Option<&Timespec>) -> io::Result<bool> {
        loop {
            let mut polled = [self.device.as_fd(), self.signals.as_fd()]
                .map(|it| PollFd::from_borrowed_fd(it, PollFlags::IN));
            retry_on_intr(|| poll(&mut polled, limit))?;
            if polled[1].revents().is_empty() {
                return Ok(polled[0].revents() == PollFlags::IN);
            }
            self.give_back().and_then(|()| self.set_up())?;
        }
    }

    /// Until a terminal has marked a paste, one looks just like typing.
    pub(crate) fn may_be_in_unmarked_paste(&self) -> bool {
        !self.has_marks && !self.has_ended
    }

    /// Drops the rest of a paste, and leaves the terminal as it was.
    pub(crate) fn close(self) -> io::Result<()> {
        self.close_with(Self::has_input_within)
    }

    fn close_with(
        mut self,
        mut has_input: impl FnMut(&Self, Option<&Timespec>) -> io::Result<bool>,
    ) -> io::Result<()> {
        // Otherwise nothing is seen of a line until its end, and a slow paste looks like a pause.
        self.set_modes_without(LocalModes::ICANON | LocalModes::ECHOCTL)?;
        let mut discard = || {
            while has_input(&self, (!self.is_in_paste).then_some(&PAUSE))?
                && self.read(&mut [0; 4096])? > 0
            {}
            Ok(())
        };
        let discarded = discard();
        self.give_back().and(discarded)
    }

    fn set_modes_without(&self, off: LocalModes) -> io::Result<()> {
        let mut modes = self.modes.clone();
        modes.local_modes.remove(off);
        Ok(tcsetattr(&self.device, OptionalActions::Now, &modes)?)
    }

    /// A terminal that was opened only for reading is like one that knows no marks.
    fn tell(&self, code: &[u8]) {
        rustix::io::write(&self.device, code).ok();
    }
}

impl<T: AsFd> Read for Terminal<T> {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        self.has_input_within(None)?;
        let length = retry_on_intr(|| rustix::io::read(&self.device, &mut *bytes))?;
        for &byte in &bytes[..length] {
            self.latest[0] = byte;
            self.latest.rotate_left(1);
            self.is_in_paste |= self.latest == START.as_bytes();
            self.is_in_paste &= self.latest != END.as_bytes();
            self.has_marks |= self.is_in_paste;
        }
        self.has_ended |= length == 0;
        Ok(length)
    }
}

pub(crate) fn without_marks(line: &str) -> String {
    line.replace(START, "").replace(END, "")
}

/// These wait until the terminal is as it was. The process has only one thread at that time.
fn interruptions() -> SigSet {
    Signal::SIGINT | Signal::SIGQUIT | Signal::SIGTERM | Signal::SIGTSTP
}

#[cfg(test)]
mod tests {
    use rustix::pty::{OpenptFlags, ioctl_tiocgptpeer, openpt, unlockpt};

    use super::*;

    /// Types one part at each wait. An empty part is a stall, which outlasts any limit.
    fn assert_all_is_discarded<'a>(parts: impl IntoIterator<Item = &'a [u8]>) {
        let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
        let keyboard = openpt(flags).unwrap();
        unlockpt(&keyboard).unwrap();
        let (device, mut parts) = (ioctl_tiocgptpeer(&keyboard, flags).unwrap(), parts.into_iter());
        let closed = Terminal::open(&device).unwrap().close_with(|terminal, limit| {
            match parts.find(|part| limit.is_some() || !part.is_empty()) {
                Some([]) | None => Ok(false),
                Some(part) => {
                    rustix::io::write(&keyboard, part)?;
                    terminal.has_input_within(None)
                }
            }
        });
        closed.unwrap();
        assert_eq!(parts.count(), 0, "the rest went to the shell");
        let mut line = [0; 64];
        rustix::io::read(&keyboard, &mut line).unwrap();
        assert!(line.starts_with(MARKS_ON));
        rustix::io::write(&keyboard, b"lx\x7fs\n").unwrap();
        let length = rustix::io::read(&device, &mut line).unwrap();
        assert_eq!(&line[..length], b"ls\n", "lines are edited as before");
    }

    #[test]
    fn a_paste_that_stalls_is_discarded_to_its_end() {
        let parts = [START, "one share\n", "", "and another\n", &END[..3], "", &END[3..]];
        assert_all_is_discarded(parts.map(str::as_bytes));
    }

    #[test]
    fn a_paste_that_comes_a_letter_at_a_time_is_discarded_to_its_end() {
        assert_all_is_discarded(b"one share\nand another".chunks(1));
    }
}
