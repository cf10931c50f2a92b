//! What commands read from standard input and from the terminal.

use std::io::{self, BufRead, BufReader, IsTerminal, Read, Write};
use std::os::fd::AsFd;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use lanternpost_app::{Input, SharesWanted};
use lanternpost_crypto::{RecoverySecret, SHARE_WORDS, ShareError};
use lanternpost_wire::limits::{MAX_TEXT_BYTES, PIPELINE_WINDOW};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{FileType, fstat, stat};
use rustix::io::Errno;
use rustix::process::getpgrp;
use rustix::termios::tcgetpgrp;
use tokio::sync::mpsc;

use crate::output::note;
use crate::paste::{Terminal, without_marks};

/// More than any set of shares takes, so that the parser is the one to refuse.
const MAX_SHARES_BYTES: u64 = 1 << 20;
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();
const WIDE_MARKS: [&[u8]; 3] = [b"\xff\xfe", b"\xfe\xff", b"\0\0\xfe\xff"];
const WIDE: &str = "the input is UTF-16 or UTF-32; save it as UTF-8";
const MAX_LINE_BYTES: usize = MAX_TEXT_BYTES + BYTE_ORDER_MARK.len() + "\r\n".len();
/// No signal tells a running job that it has been brought to the foreground.
const FOREGROUND_POLL: Duration = Duration::from_millis(100);

/// Standard input's lines, read ahead on their own thread.
pub(crate) fn lines() -> mpsc::Receiver<Input> {
    let (sender, receiver) = mpsc::channel(PIPELINE_WINDOW);
    std::thread::spawn(move || {
        let (mut stdin, mut start) = (BufReader::new(Patient(io::stdin())), Start::Unread);
        while let Some(line) = next_line(&mut stdin, &mut start).transpose() {
            let failed = line.is_err();
            let line =
                line.unwrap_or_else(|cause| Err(format!("cannot read standard input: {cause}")));
            if sender.blocking_send(line).is_err() || failed {
                return;
            }
        }
    });
    receiver
}

/// All of standard input as one text, without its last line break.
pub(crate) fn text() -> Result<String> {
    whole_text(Patient(io::stdin()))
}

/// Whether reading standard input would leave nothing to read at `path`.
pub(crate) fn would_drain(path: &Path) -> bool {
    let (Ok(stdin), Ok(named)) = (fstat(io::stdin()), stat(path)) else { return false };
    (stdin.st_dev, stdin.st_ino) == (named.st_dev, named.st_ino)
        && !FileType::from_raw_mode(named.st_mode).is_file()
}

fn whole_text(from: impl Read) -> Result<String> {
    let mut all = Vec::new();
    from.take(MAX_LINE_BYTES as u64 + 1)
        .read_to_end(&mut all)
        .context("cannot read standard input")?;
    ensure!(!all.is_empty(), "standard input is empty, so there is nothing to send");
    let is_unmarked_wide = all.split_inclusive(|it| *it == b'\n').any(is_wide);
    ensure!(!has_wide_mark(&all) && !is_unmarked_wide, WIDE);
    let text = without_line_break(&all);
    let text = text.strip_prefix(BYTE_ORDER_MARK).unwrap_or(text);
    ensure!(
        text.len() <= MAX_TEXT_BYTES,
        "the text is over {MAX_TEXT_BYTES} bytes; send it with --file"
    );
    Ok(str::from_utf8(text).ok().context("the text is not UTF-8; convert the input")?.to_owned())
}

fn has_wide_mark(start: &[u8]) -> bool {
    WIDE_MARKS.iter().any(|mark| start.starts_with(mark))
}

fn without_line_break(text: &[u8]) -> &[u8] {
    text.strip_suffix(b"\r\n").or(text.strip_suffix(b"\n")).unwrap_or(text)
}

/// An input that is waited for, even if some program that shares it has made it non-blocking, or
/// it is the terminal of a job in the background.
struct Patient<T>(T);

impl<T: Read + AsFd> Read for Patient<T> {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        let is_background = |it: &T| tcgetpgrp(it).is_ok_and(|group| group != getpgrp());
        loop {
            let was_background = is_background(&self.0);
            match self.0.read(bytes) {
                Err(refused)
                    if Errno::from_io_error(&refused) == Some(Errno::IO)
                        && (was_background || is_background(&self.0)) =>
                {
                    std::thread::sleep(FOREGROUND_POLL);
                }
                Err(empty) if empty.kind() == io::ErrorKind::WouldBlock => {
                    poll(&mut [PollFd::new(&self.0, PollFlags::IN)], None)?;
                }
                read => return read,
            }
        }
    }
}

/// What the input's first bytes have shown.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Start {
    Unread,
    Plain,
    /// The mark of UTF-16 or UTF-32, whose later lines may well pass for UTF-8.
    Wide,
}

fn next_line(from: &mut impl BufRead, start: &mut Start) -> io::Result<Option<Input>> {
    let mut line = Vec::new();
    if from.take(MAX_LINE_BYTES as u64).read_until(b'\n', &mut line)? == 0 {
        return Ok(None);
    }
    if line.len() == MAX_LINE_BYTES && !line.ends_with(b"\n") {
        from.skip_until(b'\n')?;
    }
    let first = *start == Start::Unread;
    if first {
        *start = if has_wide_mark(&line) { Start::Wide } else { Start::Plain };
    }
    let text = without_line_break(&line);
    let text = text.strip_prefix(BYTE_ORDER_MARK).filter(|_| first).unwrap_or(text);
    Ok(Some(match str::from_utf8(text) {
        _ if *start == Start::Wide || is_wide(&line) => Err(WIDE.into()),
        _ if text.len() > MAX_TEXT_BYTES => {
            Err(format!("the line is over {MAX_TEXT_BYTES} bytes; split it"))
        }
        Ok(text) => Ok(text.to_owned()),
        Err(_) => Err("the line is not UTF-8; convert the input".into()),
    }))
}

/// Whether a line looks like UTF-16 with no mark. Half of a line break is then left at one of its
/// ends, or most letters have a high byte that no text has.
fn is_wide(line: &[u8]) -> bool {
    let line = line.strip_suffix(b"\n").unwrap_or(line);
    let (pairs, []) = line.as_chunks::<2>() else {
        return line.starts_with(b"\0") || line.ends_with(b"\0");
    };
    let is_high = |at: usize| 2 * pairs.iter().filter(|it| it[at] < b'\t').count() > pairs.len();
    line.ends_with(b"\r\0") || is_high(0) || is_high(1)
}

/// Reads shares: all of a pipe or file, or as many as are needed from a person.
pub(crate) fn shares(wanted: SharesWanted, may_prompt: bool) -> Result<String> {
    let stdin = io::stdin();
    if stdin.is_terminal() {
        let mut terminal = Terminal::open(&stdin).context("cannot set up the terminal")?;
        let mut keyboard = BufReader::new(&mut terminal);
        let typed = typed_shares(&mut keyboard, wanted, may_prompt);
        // Even with `--json`, since the rest of a paste would otherwise reach the shell.
        let may_go_on = keyboard.get_ref().may_be_in_unmarked_paste();
        let ended = if may_go_on { discard_until_done(keyboard) } else { Ok(()) };
        terminal.close().and(ended).context("cannot clear the terminal's input")?;
        return typed;
    }
    let text = io::read_to_string(Patient(stdin).take(MAX_SHARES_BYTES));
    text.context("cannot read the shares; save them as UTF-8 text")
}

/// No pause shows that a paste has ended, but the person knows. Its last line may have no end.
fn discard_until_done(typed: impl BufRead) -> io::Result<()> {
    let mut lines = typed.split(b'\n');
    loop {
        write!(io::stderr(), "That is enough. Type done to go on: ")?;
        let line = lines.next().transpose()?;
        if line.is_none_or(|it| it.trim_ascii().to_ascii_lowercase().ends_with(b"done")) {
            return Ok(());
        }
    }
}

/// A share may run over several lines. A mistake costs only the share that it is in.
fn typed_shares(typed: impl BufRead, wanted: SharesWanted, may_prompt: bool) -> Result<String> {
    let (mut accepted, mut current, mut have) = (String::new(), String::new(), 0);
    let mut lines = typed.lines();
    loop {
        if may_prompt {
            let prompt =
                if current.is_empty() { format!("Share {}", have + 1) } else { "    ...".into() };
            write!(io::stderr(), "{prompt}: ")?;
        }
        let Some(line) = lines.next().transpose()? else { return Ok(accepted + &current) };
        current = format!("{current}{}\n", without_marks(&line));
        let words =
            current.split(|c: char| !c.is_alphabetic()).filter(|word| !word.is_empty()).count();
        let all = format!("{accepted}{current}");
        match RecoverySecret::from_shares(&all) {
            Ok(_) => return Ok(all),
            _ if words == 0 => current.clear(),
            _ if words < SHARE_WORDS && !line.trim().is_empty() => {}
            Err(ShareError::NotEnough { .. }) if wanted == SharesWanted::One => return Ok(all),
            Err(ShareError::NotEnough { have: now, .. }) if now > have => {
                (accepted, current, have) = (all + "\n", String::new(), now);
            }
            Err(mistake) if may_prompt => {
                note(format!("{mistake}. Type this share again."));
                current.clear();
            }
            Err(mistake) => return Err(mistake.into()),
        }
    }
}

pub(crate) fn new_passphrase() -> io::Result<String> {
    let passphrase = rpassword::prompt_password("New passphrase: ")?;
    if passphrase.trim().is_empty() {
        return Err(io::Error::other("the passphrase is blank; nothing was changed"));
    }
    if passphrase != rpassword::prompt_password("The same again: ")? {
        return Err(io::Error::other("the two passphrases differ; nothing was changed"));
    }
    Ok(passphrase)
}

#[cfg(test)]
mod tests {
    use std::os::fd::BorrowedFd;
    use std::os::unix::net::UnixStream;

    use super::*;

    fn all_lines(mut from: &[u8]) -> Vec<Input> {
        let mut start = Start::Unread;
        std::iter::from_fn(|| next_line(&mut from, &mut start).unwrap()).collect()
    }

    #[test]
    fn a_utf_16_file_with_no_mark_is_refused() {
        for text in ["hello\r\nthere", "it’s\nme\n\n", "привет\nмир", "你好\r\n你好\r\n"]
        {
            for order in [u16::to_le_bytes, u16::to_be_bytes] {
                let read = all_lines(&Vec::from_iter(text.encode_utf16().flat_map(order)));
                assert!(read.iter().all(Result::is_err), "UTF-16 was taken for text: {read:?}");
            }
        }
        assert_eq!(all_lines(b"h\0i\0\na\0b\nhi")[1..], [Ok("a\0b".into()), Ok("hi".into())]);
    }

    #[test]
    fn every_line_of_a_utf_16_file_is_refused() {
        for order in [u16::to_le_bytes, u16::to_be_bytes] {
            let bytes: Vec<_> = "\u{feff}a\r\nb\r\nc".encode_utf16().flat_map(order).collect();
            let read = all_lines(&bytes);
            assert_eq!(read.len(), 3);
            assert!(read.iter().all(|line| line.as_ref().is_err_and(|it| it.contains("UTF-16"))));
        }
    }

    #[test]
    fn an_input_that_would_block_is_waited_for() {
        /// Its writer comes only once a read has found it empty.
        struct Late(UnixStream, Option<UnixStream>);
        impl Read for Late {
            fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
                let read = self.0.read(bytes);
                self.1.take().iter_mut().try_for_each(|writer| writer.write_all(b"late"))?;
                read
            }
        }
        impl AsFd for Late {
            fn as_fd(&self) -> BorrowedFd<'_> {
                self.0.as_fd()
            }
        }
        let (reader, writer) = UnixStream::pair().unwrap();
        reader.set_nonblocking(true).unwrap();
        assert_eq!(io::read_to_string(Patient(Late(reader, Some(writer)))).unwrap(), "late");
    }

    #[test]
    fn a_whole_text_loses_only_its_byte_order_mark_and_its_last_line_break() {
        for text in ["a\n\nb", "a\r\n\r\nb"] {
            for saved in [text.into(), format!("{text}\n"), format!("\u{feff}{text}\r\n")] {
                assert_eq!(whole_text(saved.as_bytes()).unwrap(), text);
            }
        }
        for (bytes, cause) in [(&b""[..], "empty"), (b"\xff\xfea\0", "UTF-16"), (b"\xe9", "UTF-8")]
        {
            assert!(whole_text(bytes).unwrap_err().to_string().contains(cause));
        }
        for endless in [b'x', b'\n'].map(io::repeat) {
            assert!(whole_text(BufReader::new(endless)).unwrap_err().to_string().contains("over"));
        }
    }

    #[test]
    fn a_bad_line_costs_only_itself() {
        let (most, over) = ("x".repeat(MAX_TEXT_BYTES), "x".repeat(3 * MAX_TEXT_BYTES));
        let bytes = [format!("\u{feff}a\r\n\n{over}\n{most}\r\n").as_bytes(), b"\xff\nz"].concat();
        let read: Vec<_> = all_lines(&bytes).into_iter().map(Result::ok).collect();
        let text = |text: &str| Some(text.to_owned());
        assert_eq!(read, [text("a"), text(""), None, text(&most), None, text("z")]);
    }

    #[test]
    fn a_mistyped_or_repeated_share_is_asked_for_again() {
        let secret = RecoverySecret::generate(&mut rand::rng());
        let shares = secret.split(2, 3, &mut rand::rng()).unwrap();
        let (broken, wrong) = (shares[0].replace(' ', "\n"), shares[1].replacen(' ', " zzz", 1));
        let typed = format!("\n{broken}\n{wrong}\n{}\n{}\n", shares[0], shares[2].to_uppercase());
        let text = typed_shares(typed.as_bytes(), SharesWanted::Quorum, true).unwrap();
        assert_eq!(RecoverySecret::from_shares(&text).unwrap().seed(), secret.seed());
    }
}
