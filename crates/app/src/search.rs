//! Finding messages by the words in them.

use std::borrow::Cow;

use lanternpost_client::Error;

use crate::index::Walk;
use crate::{App, Event, Line, Out, Outcome, Search};

/// How many characters an excerpt has, and how many of them come before the match.
const EXCERPT_CHARS: usize = 120;
const LEAD_CHARS: usize = 12;

impl App {
    pub(crate) async fn search(&self, search: Search, out: &Out) -> Result<Outcome, Error> {
        let mut index = self.current_index(out).await?;
        let query = fold(&search.words.join(" "));
        let words: Vec<_> = query.split_whitespace().collect();
        let Some(first_word) = words.first() else {
            return Err(Error::Invalid("give a word to look for".into()));
        };
        let matches = |text: &Cow<str>| {
            let text = fold(text);
            words.iter().all(|word| text.contains(word))
        };
        // One more than the limit shows whether there are more.
        let (most, mut hits) = (search.limit.saturating_add(1), Vec::new());
        for info in self.selected(search.chat.as_deref()).await? {
            let (mut walk, mut wanted) = (Walk::newest_first(info.chat), most);
            while wanted > 0
                && let Some(page) = walk.next(&index).await?
            {
                for post in page.posts().rev() {
                    if wanted > 0
                        && let Some(text) = post.words().ok().filter(matches)
                        && !index.hides(post)
                    {
                        let mut shown = index.show(info.chat, post).await?;
                        shown.title = Some(info.title.clone());
                        shown.excerpt = Some(excerpt(&text, first_word));
                        hits.push(shown);
                        wanted -= 1;
                    }
                }
            }
            hits.sort_by_key(|shown| std::cmp::Reverse(shown.at_ms));
            hits.truncate(most);
        }
        let more = (hits.len() == most).then(|| {
            let limit = search.limit;
            let message = format!("only the newest {limit} are shown; raise --limit for more");
            Line::from(Event::Warning { message })
        });
        out.finish(hits.into_iter().take(search.limit).map(Line::from).chain(more)).await
    }
}

/// Keyboards differ in the accents, apostrophes and quotation marks that they type.
fn fold(text: &str) -> String {
    crate::unicode::fold_accents(text)
        .replace(['‘', '’', '‚', 'ʼ'], "'")
        .replace(['“', '”', '„'], "\"")
}

/// The part of `text` around the first `word`, which is folded.
fn excerpt(text: &str, word: &str) -> String {
    // Folding changes lengths, so the match is found by bisection over the text itself.
    let starts: Vec<_> = text.char_indices().map(|(at, _)| at).collect();
    let has_word = |from: usize, to: usize| fold(&text[from..to]).contains(word);
    let end =
        starts.get(starts.partition_point(|to| !has_word(0, *to))).map_or(text.len(), |at| *at);
    let after_start = starts.partition_point(|from| *from < end && has_word(*from, end));
    let skipped = after_start.saturating_sub(1 + LEAD_CHARS);
    let dots = (skipped > 0).then_some('…');
    dots.into_iter().chain(text.chars().skip(skipped).take(EXCERPT_CHARS)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn straight_and_curly_marks_find_each_other() {
        for curly in ["“don’t”", "„don‘t“", "\"donʼt\""] {
            assert_eq!(fold(curly), fold("\"don't\""));
        }
    }

    #[test]
    fn an_excerpt_holds_the_match_wherever_it_is() {
        let far = format!("{} a cafe\u{301} and a café", "ß\u{ad}".repeat(500));
        assert!(excerpt(&far, &fold("café")).ends_with(" a cafe\u{301} and a café"));
        assert_eq!(excerpt("tea for two", "TWO"), "tea for two");
        assert_eq!(excerpt("0123456789abcdefghij", "J"), "…789abcdefghij");
    }
}
