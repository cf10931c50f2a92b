//! Display names. Anyone can choose any, so one is only ever shown beside its account's `@name`.

use icu_normalizer::ComposingNormalizerBorrowed;
use icu_properties::CodePointSetData;
use icu_properties::props::{
    BinaryProperty, DefaultIgnorableCodePoint, GraphemeExtend, GraphemeLink, Ideographic,
    VariationSelector, XidContinue,
};

use crate::unicode::fold;
use crate::{Error, invalid};

const MAX_CHARS: usize = 64;
const MAX_TYPED_BYTES: usize = 1024;
/// A Burmese syllable can have this many. More would reach into the line above.
const MAX_MARKS: usize = 5;
const PUNCTUATION: &str = " .,&-‐‑–'‘’・＝゠־׳״་،";
/// Persian and the scripts of India are spelled with these.
const JOINERS: [char; 2] = ['\u{200c}', '\u{200d}'];
const MONGOLIAN: std::ops::RangeInclusive<char> = '\u{1820}'..='\u{18aa}';

/// A name without its invisible characters and spare spaces. It may be empty.
///
/// No list of the signs that look like `@` or a tick would be complete, so it lists what is allowed.
pub(crate) fn tidy(typed: &str) -> Result<String, Error> {
    let too_long = || invalid(format!("a display name has at most {MAX_CHARS} characters"));
    if typed.len() > MAX_TYPED_BYTES {
        return Err(too_long());
    }
    let words = typed.split_whitespace().map(spelling);
    let name = Vec::from_iter(words.filter(|word| !word.is_empty())).join(" ");
    let name = ComposingNormalizerBorrowed::new_nfc().normalize(&name).into_owned();

    // These two letters look like the quotation mark that ends a name in a terminal.
    let is_letter = |it| has::<XidContinue>(it) && !"ʺˮ".contains(it);
    let is_fit = |it: &char| {
        is_letter(*it) || PUNCTUATION.contains(*it) || has::<DefaultIgnorableCodePoint>(*it)
    };
    let marks = name.split(|it| !has::<GraphemeExtend>(it) && !JOINERS.contains(&it));
    if let Some(sign) = name.chars().find(|it| !is_fit(it)) {
        Err(invalid(format!(
            "a display name can't have {sign:?}; use letters, digits, spaces and . , & - '"
        )))
    } else if name.chars().count() > MAX_CHARS {
        Err(too_long())
    } else if marks.map(|run| run.chars().count()).max() > Some(MAX_MARKS) {
        Err(invalid(format!("a display name has at most {MAX_MARKS} accents on one letter")))
    } else if [&name, &fold(&name)].into_iter().any(|it| looks_like_verified(it)) {
        Err(invalid("a display name can't say \"verified\""))
    } else {
        Ok(name)
    }
}

/// Unicode's list of look-alikes (UTS #39) takes a capital I for an l, and leaves most small capitals.
fn looks_like_verified(name: &str) -> bool {
    const LETTERS: [&str; 8] = ["v", "eᴇ", "rʀ", "il", "fꜰ", "il", "eᴇ", "dᴅ"];
    let is_seen = |it: &char| !has::<GraphemeExtend>(*it) && !has::<DefaultIgnorableCodePoint>(*it);
    let shapes = unicode_security::skeleton(name).filter(is_seen).flat_map(char::to_lowercase);
    let fits = |word: &[char]| word.iter().zip(LETTERS).all(|(it, forms)| forms.contains(*it));
    let shapes = Vec::from_iter(shapes);
    let words = Vec::from_iter(shapes.split(|it| !it.is_alphanumeric()));
    let joins_up = |parts: &[&[char]]| {
        Some(parts.concat()).is_some_and(|it| it.len() == LETTERS.len() && fits(&it))
    };
    let words = Vec::from_iter(words.into_iter().filter(|it| !it.is_empty()));
    shapes.windows(LETTERS.len()).any(fits)
        || (2..=LETTERS.len()).any(|count| words.windows(count).any(joins_up))
}

/// A word with only those invisible characters that shape its letters.
fn spelling(typed: &str) -> String {
    let mut word = String::new();
    for it in typed.chars() {
        let is_kept = match it {
            _ if JOINERS.contains(&it) => !word.is_empty(),
            '\u{180b}'..='\u{180f}' => word.ends_with(|it| MONGOLIAN.contains(&it)),
            _ if has::<VariationSelector>(it) => word.ends_with(has::<Ideographic>),
            _ => !has::<DefaultIgnorableCodePoint>(it),
        };
        word.extend(is_kept.then_some(it));
    }
    // After a virama, a joiner forms a last letter.
    while word.strip_suffix(JOINERS).is_some_and(|it| !it.ends_with(has::<GraphemeLink>)) {
        word.pop();
    }
    word
}

fn has<Property: BinaryProperty>(it: char) -> bool {
    CodePointSetData::new::<Property>().contains(it)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn names_in_any_script_are_kept_and_what_is_pasted_with_them_is_not() {
        let names = "José O’Neil-Åberg, Jr.|Nguyễn Thị Ánh|山田 太郎|ジョン・スミス|김민준|مُحَمَّد|علی\u{200c}رضا|\
            ג׳ורג׳ בן־דוד|लक्ष्मी|ศรีสุข น้ำผึ้ง|བསྟན་འཛིན|ကျော်|Дарья|Kaʻiulani|ኃይሌ|Jean‑Luc O‘Brien|ශ්\u{200d}රී";
        for name in names.split('|') {
            assert_eq!(fold(&tidy(name).unwrap()), fold(name));
        }
        assert_eq!(tidy("\u{feff} \u{202e}Jose\u{301}\u{a0}\t B\u{200f}\r\n").unwrap(), "José B");
        for name in ["മോഹന്\u{200d}", "葛\u{e0100}城", "ᠰᠠᠷ\u{180e}ᠠ"] {
            assert_eq!(tidy(name).unwrap(), name);
        }
        assert_eq!(tidy("B\u{fe0f}o\u{180e}\u{200d}").unwrap(), "Bo");
        assert_eq!(tidy("\u{3164}\u{200d}").unwrap(), "");
    }

    #[test]
    fn no_name_has_an_at_sign_a_tick_or_a_control_code() {
        let signs = "@＠﹫ⓐⒶ🅐\u{20dd}©✓✔☑✅√🗸⍻𐄂🔒\"ʺ:()\u{1b}\u{9b}\u{7}\u{e000}\u{2800}";
        let stacks = ["\u{30a}", "\u{363}", "\u{651}", "\u{e34}", "\u{e34}\u{200d}"];
        let stacks = stacks.map(|mark| format!("x{}", mark.repeat(9)));
        let others = ["x".repeat(65), "Bo, Ｖeri\u{200c}fied".into()].into_iter().chain(stacks);
        for name in signs.chars().map(|sign| format!("a{sign}bob")).chain(others) {
            let why = tidy(&name).expect_err(&name).to_string();
            assert!(!why.contains(crate::hazards::is_hazard), "{why:?}");
        }
    }

    #[test]
    fn no_name_spells_verified_with_letters_that_look_alike() {
        for name in [
            "v\u{435}r\u{456}fied",
            "Bo \u{3bd}erified",
            "VERlF1ED",
            "vérified",
            "veri\u{200a}fied",
            "Bo v e r i\u{2009}f i e d",
            "ᴠᴇʀɪꜰɪᴇᴅ",
            "ꓦꓰꓣꓲꓝꓲꓰꓓ",
        ] {
            assert!(tidy(name).expect_err(name).to_string().contains("verified"));
        }
        tidy("Oliver L. Fiedler").unwrap();
        tidy("Oliver L Fiedler").unwrap();
    }

    proptest! {
        #![proptest_config(ProptestConfig {
            rng_seed: proptest::test_runner::RngSeed::Fixed(1),
            cases: 4096,
            ..ProptestConfig::default()
        })]

        #[test]
        fn a_reader_takes_any_name_as_its_writer_did(typed in "(.|[ae \u{301}\u{200d}\u{202e}]){0,6}") {
            if let Ok(name) = tidy(&typed) {
                prop_assert!(!name.contains(crate::hazards::is_hazard) && !fold(&name).contains('@'));
                prop_assert_eq!(tidy(&name), Ok(name));
            }
        }
    }
}
