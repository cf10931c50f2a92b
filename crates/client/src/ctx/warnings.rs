//! Warnings that nothing would raise a second time.
//!
//! Each is stored with the change that causes it, and is reported at every start until it is known
//! to have been delivered.

use serde::{Deserialize, Serialize};

use crate::storage::Table;
use crate::{ChatId, Ctx, Error, Event, Signer, Warning};

/// A [`Warning`] as the vault has it. New kinds go last.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) enum Kept {
    SpoiledEpoch { author: Signer },
    StoreRestored,
    GroupUndone { chat: ChatId, title: String, why: String },
    HomeCopied,
    Refused(String),
    NewsByClocks,
}

impl From<Kept> for Warning {
    fn from(kept: Kept) -> Self {
        match kept {
            Kept::SpoiledEpoch { author } => Self::SpoiledEpoch { author },
            Kept::StoreRestored => Self::StoreRestored,
            Kept::GroupUndone { chat, title, why } => Self::GroupUndone { chat, title, why },
            Kept::HomeCopied => Self::HomeCopied,
            Kept::NewsByClocks => Self::NewsByClocks,
            Kept::Refused(why) => Self::Failed(Error::Refused(why)),
        }
    }
}

impl Ctx {
    pub(crate) fn warn(&mut self, warning: Kept) {
        let mut all = self.kept_warnings();
        if !all.contains(&warning) {
            all.push(warning.clone());
            self.db.put(Table::Warnings.key(), &all);
        }
        self.report(warning);
    }

    /// Reports those that an earlier process has left.
    pub(crate) fn repeat_warnings(&mut self) {
        self.kept_warnings().into_iter().for_each(|warning| self.report(warning));
    }

    /// Forgets the warnings that have these texts, and gives those of the rest.
    pub(crate) fn forget_warnings(&mut self, shown: &[String]) -> Vec<String> {
        let is_shown = |it: &Kept| shown.contains(&Warning::from(it.clone()).to_string());
        let (gone, left): (Vec<_>, Vec<_>) = self.kept_warnings().into_iter().partition(is_shown);
        if !gone.is_empty() {
            self.db.put(Table::Warnings.key(), &left);
        }
        left.into_iter().map(|it| Warning::from(it).to_string()).collect()
    }

    /// For when every event has been handed out. Returns whether there is anything to commit.
    pub(crate) fn forget_reported_warnings(&mut self) -> bool {
        let is_due = std::mem::take(&mut self.has_warned) && !self.config.hold_warnings;
        if is_due {
            self.db.delete(Table::Warnings.key());
        }
        is_due
    }

    fn report(&mut self, warning: Kept) {
        self.has_warned = true;
        self.emit(Event::Warning(warning.into()));
    }

    fn kept_warnings(&self) -> Vec<Kept> {
        self.db.get(&Table::Warnings.key()).unwrap_or_default()
    }
}
