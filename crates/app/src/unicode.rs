//! Comparing text as people see it.

use icu_normalizer::{ComposingNormalizerBorrowed, DecomposingNormalizerBorrowed};
use icu_properties::CodePointSetData;
use icu_properties::props::{
    DefaultIgnorableCodePoint, EnumeratedProperty, GeneralCategory, Script,
};
use icu_properties::script::ScriptWithExtensions;

/// It only stretches an Arabic word.
const TATWEEL: char = '\u{640}';

/// The same for texts that differ only in letter case, in Unicode form, or in invisible characters.
pub(crate) fn fold(text: &str) -> String {
    if text.is_ascii() {
        return text.to_ascii_uppercase();
    }
    let invisible = CodePointSetData::new::<DefaultIgnorableCodePoint>();
    let parts = DecomposingNormalizerBorrowed::new_nfkd().normalize_iter(text.chars());
    // A capital has one form wherever it stands, but ẞ must be lowered before it becomes SS.
    let capitals = parts
        .filter(|part| !invisible.contains(*part))
        .flat_map(char::to_lowercase)
        .flat_map(char::to_uppercase);
    // The Turkish İ is the capital of a plain i.
    let dotless = capitals.collect::<String>().replace("I\u{307}", "I");
    ComposingNormalizerBorrowed::new_nfc().normalize(&dotless).into_owned()
}

/// As [`fold`], and without the marks that people leave out when they type: accents, and the vowels
/// of Arabic, Hebrew and Syriac. The vowel signs of Indic scripts and Thai, and kana's voicing, stay.
pub(crate) fn fold_accents(text: &str) -> String {
    if text.is_ascii() {
        return fold(text);
    }
    let scripts = ScriptWithExtensions::new();
    let is_optional = |part: &char| {
        let of = |script| scripts.has_script(*part, script);
        matches!(*part, '\u{300}'..='\u{36f}' | TATWEEL)
            || GeneralCategory::for_char(*part) == GeneralCategory::NonspacingMark
                && [Script::Arabic, Script::Hebrew, Script::Syriac].into_iter().any(of)
    };
    let parts = DecomposingNormalizerBorrowed::new_nfkd().normalize_iter(text.chars());
    // Unicode does not take a stroke for a mark.
    let unstroked = |letter| match letter {
        'Ø' => 'O',
        'Ł' => 'L',
        'Đ' => 'D',
        'Ħ' => 'H',
        other => other,
    };
    fold(&String::from_iter(parts.filter(|it| !is_optional(it)))).chars().map(unstroked).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn case_form_and_invisible_characters_make_no_difference() {
        let alike = [
            ("cafe\u{301}", "CAF\u{c9}"),
            ("\u{130}stanbul", "istanbul"),
            ("ıspanak", "ISPANAK"),
            ("οδός", "ΟΔΌΣ"),
            ("STRA\u{1e9e}E", "strasse"),
            ("\u{1112}\u{1161}\u{11ab}", "한"),
            ("ﾊﾟﾝ ｂｒｅａｄ", "パン bread"),
            ("o\u{fb03}ce", "of\u{ad}fice"),
            ("\u{2764}\u{fe0f}", "\u{2764}"),
        ];
        for (one, other) in alike {
            assert_eq!(fold(one), fold(other));
        }
        assert_ne!(fold("año"), fold("ano"));
    }

    #[test]
    fn a_search_leaves_out_only_the_marks_that_people_do() {
        let alike = [
            ("καλημέρα", "ΚΑΛΗΜΕΡΑ"),
            ("ᾠδή", "ΩΔΗ"),
            ("José", "jose"),
            ("Łódź Đà Nẵng", "lodz da nang"),
            ("ёлка", "ЕЛКА"),
            ("مَرْحَبًـا", "مرحبا"),
            ("أحمد", "احمد"),
            ("שָׁלוֹם", "שלום"),
        ];
        for (written, typed) in alike {
            assert_eq!(fold_accents(written), fold_accents(typed));
        }
        for (one, other) in [("パン", "ハン"), ("कुल", "कल"), ("กิน", "กน")]
        {
            assert_ne!(fold_accents(one), fold_accents(other));
        }
    }
}
