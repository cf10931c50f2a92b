//! Which files a shard's messages carry, read from a backup without loading it.

use std::collections::{BTreeMap, BTreeSet};

use lanternpost_replica::INDEX_ERA_SHIFT;
use lanternpost_wire::limits::UPLOAD_LIFE_MS;
use lanternpost_wire::{ERA_SHIFT, FileId, Piece};

use crate::files::File;
use crate::keys::{Space, decode};
use crate::{Command, FileCommand, Upload};

/// One shard's files. It is given the rows of a copy, and then the commands since.
#[derive(Default)]
pub struct SentFiles {
    unsent: BTreeMap<FileId, Found>,
    sent: BTreeMap<FileId, Found>,
    /// Those whose messages the shard refuses for certain. In doubt a file counts as sent.
    held: BTreeSet<FileId>,
    /// Whether a follower has ever copied, so that each new file is held for it.
    has_copiers: bool,
}

struct Found {
    upload: Upload,
    /// When it became whole, in Unix time.
    whole_ms: Option<u64>,
}

impl SentFiles {
    /// Takes a row, or its deletion.
    pub fn see_row(&mut self, key: &[u8], value: Option<&[u8]>) {
        let id_in =
            |space: Space| key.strip_prefix(space.key().bytes())?.try_into().ok().map(FileId);
        self.has_copiers |= key == Space::FileCopiers.key().bytes() && value.is_some();
        if let Some(id) = id_in(Space::FileHold) {
            _ = if value.is_some() { self.held.insert(id) } else { self.held.remove(&id) };
        }
        let Some(id) = id_in(Space::File) else { return };
        self.unsent.remove(&id);
        self.sent.remove(&id);
        if let Some((upload, whole_ms, is_sent)) = value.map(|it| decode::<File>(it).into_parts()) {
            let files = if is_sent { &mut self.sent } else { &mut self.unsent };
            files.insert(id, Found { upload, whole_ms });
        }
    }

    /// Takes a command of this era or an earlier one. A message counts once it is logged for a whole file
    /// that is not held, even if it was then refused, unless a later era may have ended the upload.
    pub fn see_command(&mut self, bytes: &[u8], era: u64) {
        match Command::decode(bytes).map(|(_, command)| command) {
            Ok(Command::File(FileCommand::Reserve { charge, pieces, .. })) => {
                self.reserve(charge.file, pieces)
            }
            Ok(Command::File(FileCommand::Complete { file, number, at_ms, .. })) => {
                if let Some(found) = self.unsent.get_mut(&file) {
                    found.upload.number = number.max(found.upload.number);
                    let was_whole = found.whole_ms.replace(at_ms).is_some();
                    if !self.has_copiers {
                        self.held.remove(&file);
                    } else if !was_whole {
                        self.held.insert(file);
                    }
                }
            }
            Ok(Command::File(FileCommand::Hold { file, hold: None, .. })) => {
                self.held.remove(&file);
            }
            Ok(Command::File(FileCommand::Copied { .. })) => self.has_copiers = true,
            Ok(Command::File(FileCommand::Expire { at_ms, .. })) => {
                let is_due = |whole_ms: u64| whole_ms.saturating_add(UPLOAD_LIFE_MS) <= at_ms;
                self.unsent.retain(|_, found| !found.whole_ms.is_some_and(is_due));
                self.held.retain(|id| self.unsent.contains_key(id));
            }
            Ok(Command::Append { append, .. }) => {
                let is_whole = |id: &FileId| {
                    self.unsent.get(id).is_some_and(|it| {
                        it.whole_ms.is_some()
                            && it.upload.number >> INDEX_ERA_SHIFT >= era >> ERA_SHIFT
                    })
                };
                let file = append.file.filter(|id| is_whole(id) && !self.held.contains(id));
                self.sent.extend(file.and_then(|id| self.unsent.remove_entry(&id)));
            }
            _ => {}
        }
    }

    fn reserve(&mut self, id: FileId, pieces: Vec<Piece>) {
        if !self.sent.contains_key(&id) {
            let found = Found { upload: Upload { number: 0, pieces }, whole_ms: None };
            self.unsent.entry(id).or_insert(found);
        }
    }

    /// The sent files that were whole before this Unix time.
    pub fn whole_before(&self, time_ms: u64) -> impl Iterator<Item = &Upload> {
        self.sent.values().filter(move |it| it.whole_ms < Some(time_ms)).map(|it| &it.upload)
    }
}
