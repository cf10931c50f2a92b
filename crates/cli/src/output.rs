//! Results go to standard output, and everything else to standard error.

use std::fmt::Display;
use std::fs::{self, File};
use std::io::{self, BufWriter, IsTerminal, Write};
use std::os::fd::AsFd;
use std::path::Path;

use lanternpost_app::text::Safe;
use lanternpost_app::{Event, Line, Lines};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

/// Returns to the start of a terminal's line, and clears it.
const CLEAR_LINE: &str = "\r\x1b[K";
/// How long a reader may take nothing, once the command has been told to stop.
const LAST_WAIT: Timespec = Timespec { tv_sec: 0, tv_nsec: 200_000_000 };

/// Prints lines as they come, until there are no more.
pub(crate) fn print(mut lines: Lines, json: bool, is_stopped: impl Fn() -> bool) -> io::Result<()> {
    let mut stdout = BufWriter::with_capacity(64 * 1024, io::stdout().lock());
    let mut progress_shown = false;
    loop {
        let line = lines.blocking_recv_when(|| await_room(&is_stopped))?;
        if std::mem::take(&mut progress_shown) {
            write!(io::stderr(), "{CLEAR_LINE}")?;
        }
        let has_shares = matches!(line, Some(Line::Shares { .. }));
        match line {
            None => return stdout.flush(),
            Some(Line::Event(progress @ Event::Progress { .. })) => {
                progress_shown = io::stderr().is_terminal();
                if progress_shown {
                    write!(io::stderr(), "{progress}")?;
                }
            }
            Some(Line::Event(Event::Warning { message })) => {
                note(format!("warning: {}", Safe(&message)))
            }
            Some(line) if json => writeln!(stdout, "{}", line.to_json())?,
            Some(line) => writeln!(stdout, "{line}")?,
        }
        if lines.must_flush() {
            stdout.flush()?;
        }
        if has_shares {
            sync_stdout()?;
        }
    }
}

/// If standard output is a file, makes it outlast a power cut. It may hold the only recovery shares.
fn sync_stdout() -> io::Result<()> {
    let file = File::from(io::stdout().as_fd().try_clone_to_owned()?);
    if !file.metadata()?.is_file() {
        return Ok(());
    }
    file.sync_all()?;
    // The shell has just made its name. Not every system says where, or lets that folder be read.
    let path = fs::read_link("/proc/self/fd/1").ok();
    let folder = path.as_deref().and_then(Path::parent).and_then(|it| File::open(it).ok());
    folder.map_or(Ok(()), |folder| folder.sync_all())
}

/// Waits until standard output takes more, so that no message is marked as shown and then held here.
fn await_room(is_stopped: impl Fn() -> bool) -> io::Result<()> {
    let stdout = io::stdout();
    let mut polled = [PollFd::new(&stdout, PollFlags::OUT)];
    while rustix::io::retry_on_intr(|| poll(&mut polled, Some(&LAST_WAIT)))? == 0 {
        if is_stopped() {
            return Err(io::ErrorKind::BrokenPipe.into());
        }
    }
    match polled[0].revents().intersects(PollFlags::ERR | PollFlags::HUP) {
        true => Err(io::ErrorKind::BrokenPipe.into()),
        false => Ok(()),
    }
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
