//! Fuzzes the app's notes and display names, which any member of a conversation can choose.

use lanternpost_client::Content;
use lanternpost_wire::to_bytes;

use crate::display_name::tidy;
use crate::hazards::is_hazard;
use crate::note::{Note, Picture, ProfileNote, Setting, Target};
use crate::unicode::fold;

/// A note must mean the same once written again, and no display name may pass for an `@name`.
pub fn check(input: &[u8]) -> bool {
    check_name(&String::from_utf8_lossy(input));
    let content = Content::App { kind: Content::FIRST_APP_KIND, bytes: input.to_vec() };
    let Some(note) = Note::parse(&content) else { return false };
    let written = Content::from(note.clone());
    assert_eq!(Note::parse(&written).map(Content::from).as_ref(), Some(&written));
    match note {
        Note::Reply { text, .. } => assert_eq!(written.text(), Some(&text[..])),
        Note::Profile(ProfileNote { name, picture, .. }) => {
            check_name(&name);
            let picture = picture.filter(|it| it.id().is_some());
            assert!(picture.is_none_or(|it| it.0.starts_with(b"\xff\xd8")));
        }
        _ => assert_eq!(content.text(), None),
    }
    true
}

fn check_name(typed: &str) {
    if let Ok(name) = tidy(typed) {
        assert!(!name.contains(is_hazard) && !fold(&name).contains(['@', '"']), "{name:?}");
        assert_eq!(tidy(&name), Ok(name));
    }
}

/// A profile, a setting and a reply.
pub fn seeds() -> Vec<Vec<u8>> {
    let (name, picture) =
        ("Jose\u{301} علی\u{200c}رضا 김", Picture(b"\xff\xd8\xff\xe0"[..].into()));
    let (readers, replaces, id) = Default::default();
    let notes = [
        Note::Profile(ProfileNote { name: name.into(), picture: Some(picture), readers }),
        Note::Set { replaces, setting: Setting::DisplayName(name.into()) },
        Note::Reply { to: Target { seq: 1, id }, text: "yes".into() },
    ];
    notes.iter().map(to_bytes).collect()
}
