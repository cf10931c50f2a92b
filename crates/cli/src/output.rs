//! Results go to standard output, and everything else to standard error.

use std::fmt::Display;
use std::fs::{self, File};
use std::io::{self, IsTerminal, Write};
use std::os::fd::AsFd;
use std::path::Path;

use lanternpost_app::text::Safe;
use lanternpost_app::{Event, Line, Lines};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;

/// Returns to the start of a terminal's line, and clears it.
const CLEAR_LINE: &str = "\r\x1b[K";
/// How long a reader may take nothing, once the command has been told to stop.
const LAST_WAIT: Timespec = Timespec { tv_sec: 0, tv_nsec: 200_000_000 };
/// How many of those it gets in the middle of a line. That is then cut, and not counted as shown.
const LAST_WAITS_IN_A_LINE: u32 = 25;
/// What a pipe that has room takes without blocking.
const PIECE_BYTES: usize = 4096;
const BUFFER_BYTES: usize = 64 * 1024;

/// Standard output, written so that no wait for its reader outlasts a request to stop.
struct Stdout<F> {
    unwritten: Vec<u8>,
    /// A file takes any amount at once, so it is never waited for.
    is_file: bool,
    is_stopped: F,
}

/// Prints lines as they come, until there are no more. `look` sees each of them first.
pub(crate) fn print(
    mut lines: Lines,
    json: bool,
    is_stopped: impl Fn() -> bool,
    look: impl FnMut(&Line),
) -> io::Result<()> {
    let is_file = stdout_file()?.is_some();
    let mut stdout = Stdout { unwritten: Vec::new(), is_file, is_stopped };
    let printed = print_to(&mut stdout, &mut lines, json, look);
    // A line that lacks only its end has been shown.
    if stdout.unwritten.len() > 1 && !lines.give_back() {
        note("warning: a message could not be printed, and is now only in `history`");
    }
    printed
}

fn print_to(
    stdout: &mut Stdout<impl Fn() -> bool>,
    lines: &mut Lines,
    json: bool,
    mut look: impl FnMut(&Line),
) -> io::Result<()> {
    let mut progress_shown = false;
    loop {
        let line =
            lines.blocking_recv_when(|| stdout.flush().and_then(|()| stdout.await_room(1)))?;
        if std::mem::take(&mut progress_shown) {
            write!(io::stderr(), "{CLEAR_LINE}")?;
        }
        line.iter().for_each(&mut look);
        let has_shares = matches!(line, Some(Line::Shares { .. }));
        match line {
            None => return stdout.flush(),
            Some(Line::Event(progress @ (Event::Progress { .. } | Event::Transfer { .. }))) => {
                progress_shown = io::stderr().is_terminal();
                if progress_shown {
                    write!(io::stderr(), "{progress}")?;
                }
            }
            Some(Line::Event(Event::Warning { message })) => {
                let warning = format!("warning: {}\n", Safe(&message));
                if io::stderr().write_all(warning.as_bytes()).is_err() {
                    lines.disown_warning();
                }
            }
            Some(line) if json => writeln!(stdout.unwritten, "{}", line.to_json())?,
            Some(ref line @ Line::Linking { ref code, .. }) if io::stdout().is_terminal() => {
                let drawn = lanternpost_qr::for_terminal(code).unwrap_or_default();
                writeln!(stdout.unwritten, "{line}\nOr scan this there, under Devices:\n\n{drawn}")?
            }
            Some(line) => writeln!(stdout.unwritten, "{line}")?,
        }
        if lines.must_flush() || has_shares || stdout.unwritten.len() >= BUFFER_BYTES {
            stdout.flush()?;
        }
        if has_shares {
            sync_stdout()?;
        }
    }
}

impl<F: Fn() -> bool> Stdout<F> {
    fn flush(&mut self) -> io::Result<()> {
        let piece_bytes = if self.is_file { usize::MAX } else { PIECE_BYTES };
        let mut is_in_line = false;
        while !self.unwritten.is_empty() {
            self.await_room(if is_in_line { LAST_WAITS_IN_A_LINE } else { 1 })?;
            let piece = &self.unwritten[..piece_bytes.min(self.unwritten.len())];
            let end =
                piece.iter().rposition(|byte| *byte == b'\n').map_or(piece.len(), |at| at + 1);
            match rustix::io::write(io::stdout(), &piece[..end]) {
                Ok(0) => return Err(io::ErrorKind::WriteZero.into()),
                Ok(bytes) => is_in_line = self.unwritten.drain(..bytes).next_back() != Some(b'\n'),
                // Any program that shares the output can make it non-blocking.
                Err(Errno::AGAIN | Errno::INTR) => {}
                Err(cause) => return Err(cause.into()),
            }
        }
        Ok(())
    }

    /// Waits until it takes more, but only so many `last_waits` once the command is stopped.
    fn await_room(&self, mut last_waits: u32) -> io::Result<()> {
        if self.is_file {
            return Ok(());
        }
        let stdout = io::stdout();
        let mut polled = [PollFd::new(&stdout, PollFlags::OUT)];
        while rustix::io::retry_on_intr(|| poll(&mut polled, Some(&LAST_WAIT)))? == 0 {
            last_waits -= u32::from((self.is_stopped)());
            if last_waits == 0 {
                return Err(io::ErrorKind::BrokenPipe.into());
            }
        }
        match polled[0].revents().intersects(PollFlags::ERR | PollFlags::HUP) {
            true => Err(io::ErrorKind::BrokenPipe.into()),
            false => Ok(()),
        }
    }
}

/// Standard output, if it is a file.
fn stdout_file() -> io::Result<Option<File>> {
    let file = File::from(io::stdout().as_fd().try_clone_to_owned()?);
    Ok(file.metadata()?.is_file().then_some(file))
}

/// If standard output is a file, makes it outlast a power cut. It may hold the only recovery shares.
fn sync_stdout() -> io::Result<()> {
    let Some(file) = stdout_file()? else { return Ok(()) };
    file.sync_all()?;
    // The shell has just made its name. Not every system says where, or lets that folder be read.
    let path = fs::read_link("/proc/self/fd/1").ok();
    let folder = path.as_deref().and_then(Path::parent).and_then(|it| File::open(it).ok());
    folder.map_or(Ok(()), |folder| folder.sync_all())
}

pub(crate) fn note(text: impl Display) {
    writeln!(io::stderr(), "{text}").ok();
}

/// An error may quote a name or a title that someone else chose.
pub(crate) fn complain(error: &anyhow::Error) {
    let message = format!("{error:#}");
    let lines: Vec<_> = message.lines().map(|line| Safe(line).to_string()).collect();
    note(format!("error: {}", lines.join("\n    | ")));
}
