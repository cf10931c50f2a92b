//! Mentions. One is just `@name` in a text, so any program can write it, and it needs no format.

use lanternpost_identity::{MAX_NAME_BYTES, is_valid_name};
use serde::Serialize;

/// These begin a part of a link, although their last marks often end one.
const OPENERS: [&str; 3] = ["/?", "=\"", "='"];

/// The invisible word joiner. After a name, it says that the marks before it belong to that name.
const END_OF_NAME: char = '\u{2060}';

/// Where a text mentions a name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Mention {
    /// In lower case. No account need have it.
    pub name: String,
    /// How many of the text's characters come before the `@`.
    pub start: usize,
    /// How many come before the name's end.
    pub end: usize,
}

/// Whether `text` mentions the account with this name. An e-mail address or a link mentions no one.
pub fn mentions(text: &str, name: &str) -> bool {
    words(text).flat_map(|word| readings(text, word)).any(|it| it.eq_ignore_ascii_case(name))
}

/// Every name that `text` [`mentions`], in order. `@sam.` mentions both `sam` and `sam.`.
pub fn mentions_in(text: &str) -> Vec<Mention> {
    let mut names = Vec::from_iter(words(text).flat_map(|word| readings(text, word)));
    names.sort_by_key(|name| offset(text, name));
    let (mut bytes, mut characters) = (0, 0);
    let locate = |typed: &str| {
        let name = Some(typed.to_ascii_lowercase()).filter(|it| is_valid_name(it))?;
        characters += text[bytes..offset(text, typed)].chars().count();
        bytes = offset(text, typed);
        Some(Mention { start: characters - 1, end: characters + name.len(), name })
    };
    names.into_iter().filter_map(locate).collect()
}

pub(crate) fn mentions_anyone(text: &str) -> bool {
    let mut names = words(text).flat_map(|word| readings(text, word));
    names.any(|it| is_valid_name(&it.to_ascii_lowercase()))
}

/// The names that a `word` of `text` may stand for, shortest first.
fn readings<'a>(text: &str, word: &'a str) -> impl Iterator<Item = &'a str> + use<'a> {
    let is_exact = text[offset(text, word) + word.len()..].starts_with(END_OF_NAME);
    let ends = 1..=word.len().min(MAX_NAME_BYTES);
    let is_end = move |end: &usize| match is_exact {
        true => *end == word.len(),
        false => {
            let rest = &word[*end..];
            rest.find(|it| !".-".contains(it)).is_none_or(|at| rest[..at].contains("..."))
        }
    };
    ends.filter(is_end).map(|end| &word[..end])
}

/// Where `part`, which is a slice of `text`, begins in it.
fn offset(text: &str, part: &str) -> usize {
    part.as_ptr().addr() - text.as_ptr().addr()
}

/// Without the marks that a name may have, but that more often follow one.
fn bare(word: &str) -> &str {
    word[..word.find("...").unwrap_or(word.len())].trim_end_matches(['.', '-'])
}

/// What follows each `@` that begins a word. Scripts without spaces may stand right beside it.
fn words(text: &str) -> impl Iterator<Item = &str> {
    let ends_link =
        |it: char| it.is_whitespace() || ",)]}>«»".contains(it) || it >= '\u{2000}' && it != '＠';
    // Most texts have no sign at all, which is quick to see.
    let text = if text.contains('@') || text.contains('＠') { text } else { &text[..0] };
    text.split(ends_link).flat_map(around_link).flat_map(words_of_run)
}

/// What comes before a link, and from the first `@` that follows the end of a sentence in it.
fn around_link(run: &str) -> [&str; 2] {
    let (before, link) = run.split_once("://").unwrap_or((run, ""));
    let mut signs = link.match_indices(['@', '＠']).map(|(at, _)| link.split_at(at));
    let end = signs.find(|(link, _)| {
        link.ends_with(['.', '!', '?', ';', '\'', '"'])
            && !OPENERS.iter().any(|it| link.ends_with(it))
            && !(link.ends_with("...") && link.contains('/'))
    });
    [before, end.map_or("", |(_, after)| after)]
}

fn words_of_run(text: &str) -> impl Iterator<Item = &str> {
    let first = text.find(['@', '＠']);
    let is_in_name = |it: char| it.is_ascii_alphanumeric() || "._-".contains(it);
    let is_accented = |it: char| ('\u{c0}'..'\u{370}').contains(&it);
    let joins = move |it: char| it.is_ascii_alphanumeric() || "_=@".contains(it) || is_accented(it);
    text.match_indices('@').chain(text.match_indices('＠')).filter_map(move |(at, sign)| {
        let rest = &text[at + sign.len()..];
        let (word, after) = rest.split_at(rest.find(|it| !is_in_name(it)).unwrap_or(rest.len()));
        let before = text[..at].trim_end_matches('_');
        let host = after.strip_prefix('@').and_then(|it| it.split(|it| !is_in_name(it)).next());
        let is_part = before.ends_with(joins)
            || first == Some(at) && is_in_path(before, after)
            || after.starts_with(is_accented)
            || host.is_some_and(|it| bare(it).contains('.'));
        // Underscores on both sides are emphasis.
        let emphasis = Some(&text[before.len()..at]).filter(|it| !it.is_empty());
        (!is_part).then(|| emphasis.and_then(|it| bare(word).strip_suffix(it)).unwrap_or(word))
    })
}

/// A slash in shorthand, as in `w/@bo`, makes no path.
fn is_in_path(before: &str, after: &str) -> bool {
    before.strip_suffix('/').is_some_and(|word| {
        let goes_on = after.strip_prefix('/').is_some_and(|it| !it.starts_with(['@', '＠']));
        let word = word.trim_start_matches(['(', '[', '"', '*', '_']);
        goes_on || !["w", "cc", "and", "or"].iter().any(|it| word.eq_ignore_ascii_case(it))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn emphasis_and_shorthand_mention_someone_and_handles_and_paths_do_not() {
        for text in [
            "_@bo_",
            "__@bo__, look",
            "(_@bo._)",
            "_@bo look_",
            "w/@bo",
            "me and/@bo",
            "@al/@bo/@cy",
        ] {
            assert!(mentions(text, "bo"), "{text}");
        }
        assert!(mentions("_@bo__", "bo_") && !mentions("_@bo_", "bo_"));
        for text in [
            "@bo@example.org",
            "first_@bo",
            "a.example/@bo",
            "/@bo",
            "src/lib/@bo",
            "rm -rf node_modules/@bo",
            "cd ~/@bo",
            "localhost/@bo",
            "modules/@bo/core",
            "https://x.example/compare/a...@bo",
        ] {
            assert!(!mentions_anyone(text), "{text}");
        }
    }

    #[test]
    fn the_spans_are_those_of_the_names_that_count() {
        let spans = |text| {
            Vec::from_iter(mentions_in(text).into_iter().map(|it| (it.name, it.start, it.end)))
        };
        let span = |name: &str, start, end| (name.to_owned(), start, end);
        assert_eq!(
            spans("🎉 _@Bo_ ＠cy @bo@example.org w/@al"),
            [span("bo", 3, 6), span("cy", 8, 11), span("al", 30, 33)]
        );
        assert_eq!(spans("@sam. hi"), [span("sam", 0, 4), span("sam.", 0, 5)]);
        assert_eq!(spans("@sam.\u{2060} hi"), [span("sam.", 0, 5)]);
        assert!(mentions("@sam.\u{2060}", "sam.") && !mentions("@sam.\u{2060}", "sam"));
    }

    #[test]
    fn a_name_counts_as_people_type_it_and_not_inside_an_address() {
        for text in
            ["@jos", "hi @Jos.", "(@jos)", "@jos's", "@al,@jos: hi", "ねえ＠josさん", "so...@jos--"]
        {
            assert!(mentions(text, "jos") && mentions_anyone(text), "{text}");
        }
        for text in
            ["jos", "@", "@ jos", "me@jos", "https://a.example/@jos", "@josé", "@jos\u{301}"]
        {
            assert!(!mentions(text, "jos") && !mentions_anyone(text), "{text}");
        }
        for text in ["@jo", "@josh", "@jos.h", "@jos--bot", "@jos_"] {
            assert!(!mentions(text, "jos") && mentions_anyone(text), "{text}");
        }
        assert!(mentions("ask @jr..", "jr."));
        for text in [
            "@jos...are you there?",
            "(https://a.example)@jos",
            "@al/@jos",
            "\"https://a.example\"@jos",
            "[https://a.example]@jos",
            "«https://a.example»@jos",
            "https://a.example;@jos",
            "seen https://a.example/x?@jos",
            "https://a.example!@jos",
            "https://a.example...@jos",
            "https://a.example。@jos",
        ] {
            assert!(mentions(text, "jos") && mentions_anyone(text), "{text}");
        }
        for path in ["find?q=by:@jos", "?@jos", "a?q=\"@jos\""] {
            assert!(!mentions_anyone(&format!("https://a.example/{path}")), "{path}");
        }
    }
}
