//! Who made the settings that are given back after a restore. A thief's must not pass for the giver's.

use std::collections::BTreeMap;

use super::version::{Source, Statement};
use crate::note::{Author, Kept, Setting, Subject, Version};

/// Finds the authors of some settings among all that the account's devices have said.
pub(crate) struct Authors(BTreeMap<(Subject, Version), Found>);

/// The author so far. For a join of read marks, it is that of the one which reaches this furthest place.
type Found = Option<(Author, u64)>;

impl Authors {
    pub(crate) fn of(all: &[Kept]) -> Self {
        Self(all.iter().filter_map(key).map(|it| (it, None)).collect())
    }

    pub(crate) fn read(&mut self, said: &Statement) {
        let (Some(author), subject) = (said.author(), said.setting.subject()) else { return };
        if let Some(found) = self.0.get_mut(&(subject, said.version.shared()))
            && (found.is_none() || said.source == Source::Original)
        {
            *found = Some((author, 0));
        }
        let end = match &said.setting {
            Setting::Seen { seen, .. } => seen.end(),
            Setting::Read { seq, .. } => *seq,
            _ => return,
        };
        if let Some(found) = self.0.get_mut(&(subject, Version::default()))
            && found.is_none_or(|(_, furthest)| end > furthest)
        {
            *found = Some((author, end));
        }
    }

    pub(crate) fn name(&self, kept: Kept) -> (Kept, Option<Author>) {
        let found = key(&kept).and_then(|key| *self.0.get(&key)?);
        (kept, found.map(|(author, _)| author))
    }
}

fn key(kept: &Kept) -> Option<(Subject, Version)> {
    let Kept::Versioned { version, setting } = kept else { return None };
    Some((setting.subject(), *version))
}
