//! A group's title. Its facts commit to one, and its key records hold the text.

use std::collections::BTreeSet;

use bytes::Bytes;
use lanternpost_crypto::{Hash, Secret};
use lanternpost_group::Title;

use super::MemberState;
use crate::Ctx;
use crate::chat::common::tables::Table;
use crate::chat::keys::Keys;
use crate::chat::keys::cipher::Channel;
use crate::chat::keys::generation::NoKey;
use crate::storage::Db;

impl MemberState {
    /// Whether a group has no title to show, or an outdated one.
    pub fn lacks_title(&self) -> bool {
        self.roster.is_group() && self.roster.title.is_none()
            || self.roster.facts().is_some_and(|view| view.title != view.state.title())
    }

    /// Shows the title that the facts name, or until that is known any that a record holds.
    pub fn read_title(&mut self, cx: &mut Ctx, keys: &mut Keys) {
        if !self.lacks_title() {
            return;
        }
        let wanted = self.roster.facts().and_then(|view| view.state.title());
        let shown = match wanted {
            Some(wanted) => {
                let latest =
                    |it: &Self, cx: &mut Ctx, keys| it.learn_title(cx, keys, it.roster.generation);
                let found = self.known_title(&cx.db, &wanted).or_else(|| latest(self, cx, keys));
                let fits = |it: &Title| it.commitment() == wanted || self.roster.title.is_none();
                found.filter(fits).map(|title| (Some(title.commitment()), title.text))
            }
            None => self.first_title(cx, keys).map(|text| (None, text)),
        };
        if let Some((commitment, text)) = shown {
            self.roster.view.iter_mut().for_each(|view| view.title = commitment);
            if let Some(text) = self.roster.title.replace(text) {
                // No fact commits to the title of an imported group.
                self.keep_title(&mut cx.db, &Title { text, salt: Default::default() });
                self.news.has_changed = true;
            }
            self.news.is_retitled = true;
        }
    }

    /// The other titles that this device has read, in alphabetical order.
    pub fn former_titles(&self, db: &Db) -> Vec<String> {
        let rows = self.roster.facts().map(|_| Table::Titles.all_of::<Bytes>(db, self.chat));
        let texts =
            rows.into_iter().flatten().filter_map(|row| Some(Title::from_bytes(&row)?.text));
        Vec::from_iter(BTreeSet::from_iter(
            texts.filter(|it| Some(it) != self.roster.title.as_ref()),
        ))
    }

    pub fn known_title(&self, db: &Db, commitment: &Hash) -> Option<Title> {
        Title::from_bytes(&db.get::<Bytes>(&Table::Titles.of(self.chat).bytes(&commitment.0))?)
    }

    pub fn keep_title(&self, db: &mut Db, title: &Title) {
        let key = Table::Titles.of(self.chat).bytes(&title.commitment().0);
        db.put(key, &Bytes::from(title.to_bytes()));
    }

    /// Keeps the title in the record of `generation`.
    pub(super) fn learn_title(
        &self,
        cx: &mut Ctx,
        keys: &mut Keys,
        generation: u64,
    ) -> Option<Title> {
        self.title_in(cx, keys, generation).inspect(|title| self.keep_title(&mut cx.db, title))
    }

    /// Whether this device knows the group's title, and the latest record's author did not.
    /// It says so once for each record.
    pub fn must_supply_title(&mut self, cx: &mut Ctx, keys: &mut Keys) -> bool {
        // A record holds the title that the store's facts name.
        let view = self.roster.facts().filter(|view| view.is_listed());
        let Some(wanted) = view.and_then(|view| view.state.title()) else { return false };
        let generation = self.roster.generation;
        if self.exchange.title_sought == Some((generation, wanted))
            || self.roster.is_outdated()
            || keys.get(cx, generation).is_err()
        {
            return false;
        }
        self.exchange.title_sought = Some((generation, wanted));
        self.known_title(&cx.db, &wanted)
            .is_some_and(|known| self.title_in(cx, keys, generation) != Some(known))
    }

    /// The `info` of a new record, whose facts name the title `wanted`.
    pub fn seal_title(
        &self,
        cx: &mut Ctx,
        (channel, key): (Channel, &Secret),
        wanted: Option<Hash>,
    ) -> Bytes {
        let shown = wanted.and(self.roster.facts().and_then(|view| view.title));
        match [wanted, shown].iter().flatten().find_map(|it| self.known_title(&cx.db, it)) {
            Some(title) => channel.encrypt_salted_title(key, &title, &mut cx.rng),
            None => {
                channel.encrypt_title(key, self.roster.title.as_deref().unwrap_or(""), &mut cx.rng)
            }
        }
    }

    fn title_in(&self, cx: &mut Ctx, keys: &mut Keys, generation: u64) -> Option<Title> {
        let key = keys.get(cx, generation).ok()?;
        keys.channel(generation).decrypt_salted_title(&key, &self.record(&cx.db, generation)?.info)
    }

    /// The title of a group that no fact has named. Every record repeats it, and the first that
    /// opens counts.
    fn first_title(&self, cx: &mut Ctx, keys: &mut Keys) -> Option<String> {
        for generation in [self.roster.first, self.roster.generation] {
            let key = keys.get(cx, generation);
            if key == Err(NoKey::Fact) {
                break;
            }
            if let Ok(key) = key
                && let Some(row) = self.record(&cx.db, generation)
                && let Some(title) = keys.channel(generation).decrypt_title(&key, &row.info)
                && !title.is_empty()
            {
                return Some(title);
            }
        }
        None
    }
}
