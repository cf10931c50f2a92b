//! The characters that can mislead a terminal or its reader.

/// Whether a terminal would act on this character, or let it reorder the text around it.
pub(crate) fn is_hazard(character: char) -> bool {
    character.is_control() || matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}
