//! Comparing text as people see it.

use icu_normalizer::{ComposingNormalizerBorrowed, DecomposingNormalizerBorrowed};
use icu_properties::CodePointSetData;
use icu_properties::props::DefaultIgnorableCodePoint;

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
}
