//! What commands read from standard input and from the terminal.

use std::io::{self, BufRead, IsTerminal, Read, Write};

use anyhow::{Context, Result};
use lanternpost_app::{Input, SharesWanted};
use lanternpost_crypto::{RecoverySecret, SHARE_WORDS, ShareError};
use lanternpost_wire::limits::{MAX_TEXT_BYTES, PIPELINE_WINDOW};
use tokio::sync::mpsc;

use crate::output::note;

/// More than any set of shares takes, so that the parser is the one to refuse.
const MAX_SHARES_BYTES: u64 = 1 << 20;
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// Standard input's lines, read ahead on their own thread.
pub(crate) fn lines() -> mpsc::Receiver<Input> {
    let (sender, receiver) = mpsc::channel(PIPELINE_WINDOW);
    std::thread::spawn(move || {
        let (mut stdin, mut first) = (io::stdin().lock(), true);
        while let Some(line) = next_line(&mut stdin, std::mem::take(&mut first)).transpose() {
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

fn next_line(from: &mut impl BufRead, first: bool) -> io::Result<Option<Input>> {
    let mut line = Vec::new();
    let most = MAX_TEXT_BYTES + BYTE_ORDER_MARK.len() + "\r\n".len();
    if from.take(most as u64).read_until(b'\n', &mut line)? == 0 {
        return Ok(None);
    }
    if line.len() == most && !line.ends_with(b"\n") {
        from.skip_until(b'\n')?;
    }
    let text = line.strip_suffix(b"\r\n").or(line.strip_suffix(b"\n")).unwrap_or(&line);
    let text = text.strip_prefix(BYTE_ORDER_MARK).filter(|_| first).unwrap_or(text);
    Ok(Some(match str::from_utf8(text) {
        _ if text.len() > MAX_TEXT_BYTES => {
            Err(format!("the line is over {MAX_TEXT_BYTES} bytes; split it"))
        }
        Ok(text) => Ok(text.to_owned()),
        Err(_) => Err("the line is not UTF-8; convert the input".into()),
    }))
}

/// Reads shares: all of a pipe or file, or as many as are needed from a person.
pub(crate) fn shares(wanted: SharesWanted, may_prompt: bool) -> Result<String> {
    let stdin = io::stdin();
    if stdin.is_terminal() {
        return typed_shares(stdin.lock(), wanted, may_prompt);
    }
    let text = io::read_to_string(stdin.take(MAX_SHARES_BYTES));
    text.context("cannot read the shares; save them as UTF-8 text")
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
        current = format!("{current}{line}\n");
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
    if passphrase != rpassword::prompt_password("The same again: ")? {
        return Err(io::Error::other("the two passphrases differ; nothing was changed"));
    }
    Ok(passphrase)
}

pub(crate) fn yes(question: &str) -> io::Result<bool> {
    write!(io::stderr(), "{question} [y/N] ")?;
    let answer = io::stdin().lines().next().transpose()?.unwrap_or_default();
    Ok(matches!(answer.trim().to_lowercase().as_str(), "y" | "yes"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bad_line_costs_only_itself() {
        let (most, over) = ("x".repeat(MAX_TEXT_BYTES), "x".repeat(3 * MAX_TEXT_BYTES));
        let bytes = [format!("\u{feff}a\r\n\n{over}\n{most}\r\n").as_bytes(), b"\xff\nz"].concat();
        let (mut from, mut first) = (&bytes[..], true);
        let read = std::iter::from_fn(|| next_line(&mut from, std::mem::take(&mut first)).unwrap());
        let read: Vec<_> = read.map(Result::ok).collect();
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
