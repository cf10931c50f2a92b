//! Shares as words, and finding them again in whatever a person typed or saved.
//!
//! The reader knows no layout. It takes any 24 words in a row whose checksum holds, and looks at
//! what is left over only to explain a failure.

use bip39::Language::English;

use super::{SHARE_WORDS, Share, ShareError};
use crate::Hash;

const WORD_BITS: usize = 11;
const CHECKSUM_BYTES: usize = 4;

pub(super) fn spell(share: &Share) -> String {
    let bytes = zeroize::Zeroizing::new([&share[..], &checksum(&share[..])].concat());
    let bit = |at: usize| usize::from(bytes[at / 8] >> (7 - at % 8) & 1);
    let index = |word| (0..WORD_BITS).fold(0, |sum, at| sum << 1 | bit(word * WORD_BITS + at));
    (0..SHARE_WORDS).map(|word| English.word_list()[index(word)]).collect::<Vec<_>>().join(" ")
}

fn checksum(share: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let [a, b, c, d, ..] = Hash::of("lanternpost share checksum", &[share]).0;
    [a, b, c, d]
}

/// The share that exactly [`SHARE_WORDS`] word indexes spell, if its checksum holds.
fn read(words: &[u16]) -> Option<Share> {
    let mut bytes = zeroize::Zeroizing::new([0; SHARE_WORDS * WORD_BITS / 8]);
    for at in 0..SHARE_WORDS * WORD_BITS {
        let bit = words[at / WORD_BITS] >> (WORD_BITS - 1 - at % WORD_BITS) & 1;
        bytes[at / 8] |= (bit as u8) << (7 - at % 8);
    }
    let (share, sum) = bytes.split_last_chunk::<CHECKSUM_BYTES>()?;
    (checksum(share) == *sum).then_some(Share::new(share.try_into().ok()?))
}

fn look_up(word: &str) -> Option<u16> {
    English.find_word(word).or_else(|| {
        match English.words_by_prefix_iter(word).collect::<Vec<_>>()[..] {
            [only] if word.len() >= 4 => English.find_word(only),
            _ => None,
        }
    })
}

#[derive(Clone, Copy)]
struct Token {
    line: usize,
    /// `None` if it is not in the word list.
    index: Option<u16>,
    /// On a line of a share, and not part of its label.
    in_share_line: bool,
}

pub(super) struct Scan {
    pub shares: Vec<Share>,
    /// The first run of words that looks like a share and is none, and which share it is.
    attempt: Option<(usize, Vec<Option<u16>>)>,
}

impl Scan {
    pub fn of(text: &str) -> Self {
        let tokens = tokens(&text.to_lowercase());
        let mut scan = Self { shares: Vec::new(), attempt: None };
        let mut run = Vec::new();
        let mut at = 0;
        while let Some(token) = tokens.get(at) {
            let window = tokens.get(at..at + SHARE_WORDS);
            let words: Option<Vec<_>> = window.and_then(|w| w.iter().map(|t| t.index).collect());
            if let Some(share) = words.and_then(|words| read(&words)) {
                scan.end_run(&mut run);
                scan.shares.push(share);
                at += SHARE_WORDS;
                continue;
            }
            at += 1;
            if token.in_share_line {
                run.push(token.index);
            }
            let line_ends = tokens.get(at).is_none_or(|next| next.line != token.line);
            let complete = read_more(&tokens[at..]) + run.len() > SHARE_WORDS + 1;
            if !token.in_share_line || line_ends && complete {
                scan.end_run(&mut run);
            }
        }
        scan.end_run(&mut run);
        scan
    }

    fn end_run(&mut self, run: &mut Vec<Option<u16>>) {
        let run = std::mem::take(run);
        if run.len() >= SHARE_WORDS / 4 && self.attempt.is_none() {
            self.attempt = Some((self.shares.len() + 1, run));
        }
    }

    /// What is wrong with the first thing that was meant as a share and is none.
    pub fn first_mistake(&self) -> Option<ShareError> {
        let &(share, ref run) = self.attempt.as_ref()?;
        if let Some(at) = run.iter().position(Option::is_none) {
            return Some(ShareError::UnknownWord { share, word: at + 1 });
        }
        let words: Vec<u16> = run.iter().flatten().copied().collect();
        if words.len() != SHARE_WORDS {
            return Some(ShareError::WordCount { share, words: words.len() });
        }
        let mended_by = |edit: &dyn Fn(&mut [u16])| {
            let mut words = words.clone();
            edit(&mut words);
            read(&words).is_some()
        };
        let mut pairs = (0..SHARE_WORDS).flat_map(|b| (0..b).map(move |a| (a, b)));
        if let Some((a, b)) = pairs.find(|&(a, b)| mended_by(&|words| words.swap(a, b))) {
            return Some(ShareError::Swapped { share, first: a + 1, second: b + 1 });
        }
        let wrong = |&at: &usize| (0..1 << WORD_BITS).any(|w| mended_by(&|words| words[at] = w));
        Some(match (0..SHARE_WORDS).find(wrong) {
            Some(at) => ShareError::WrongWord { share, word: at + 1 },
            None => ShareError::Checksum { share },
        })
    }
}

/// How many words the next line would add to a run.
fn read_more(rest: &[Token]) -> usize {
    rest.iter().take(SHARE_WORDS + 2).take_while(|token| token.line == rest[0].line).count()
}

fn tokens(text: &str) -> Vec<Token> {
    let words = |text: &str| -> Vec<_> {
        text.split(|c: char| !c.is_alphabetic()).filter(|w| !w.is_empty()).map(look_up).collect()
    };
    let lines = text.split(['\n', '\r', '"']).map(split_label);
    let lines = lines.map(|(label, rest)| (words(label), words(rest)));
    let lines: Vec<_> = lines.filter(|(label, rest)| label.len() + rest.len() > 0).collect();
    let in_share = share_lines(&lines.iter().map(|(_, rest)| &rest[..]).collect::<Vec<_>>());
    let mut tokens = Vec::new();
    for (line, ((label, rest), in_share)) in lines.into_iter().zip(in_share).enumerate() {
        for (words, in_share_line) in [(label, false), (rest, in_share)] {
            tokens.extend(words.into_iter().map(|index| Token { line, index, in_share_line }));
        }
    }
    tokens
}

/// Tells a share's lines from the text around it: by their words, or if many of those are misspelt,
/// by their being as long as a share or as the row beside them.
fn share_lines(lines: &[&[Option<u16>]]) -> Vec<bool> {
    let listed = |line: &[Option<u16>]| line.iter().flatten().count();
    let by_itself = |line: &&[Option<u16>]| match line.len() {
        0 => false,
        1 => true,
        SHARE_WORDS => 3 * listed(line) >= SHARE_WORDS,
        words => 4 * listed(line) >= 3 * words,
    };
    let mut in_share: Vec<_> = lines.iter().map(by_itself).collect();
    let downward = (1..lines.len()).map(|at| (at - 1, at));
    for (from, to) in downward.clone().chain(downward.rev().map(|(above, below)| (below, above))) {
        let (row, words) = (lines[from].len(), lines[to].len());
        let is_last_row = from < to && words > 0 && SHARE_WORDS.checked_rem(row) == Some(words);
        in_share[to] |= in_share[from] && (words == row || is_last_row);
    }
    in_share
}

/// Splits off a label such as `share 2 of 3:`, since `share` is itself in the word list.
fn split_label(line: &str) -> (&str, &str) {
    let numbered = |rest: &str| rest.trim_start().starts_with(|c: char| c.is_ascii_digit());
    if !line.trim_start().strip_prefix("share").is_some_and(numbered) {
        return ("", line);
    }
    line.split_once(':').or_else(|| line.split_once("share")).unwrap_or(("", line))
}
