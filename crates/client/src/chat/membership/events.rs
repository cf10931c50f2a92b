//! A group's log of who did what.

use lanternpost_group::{Change, Effect, Event, FactId, Kind};
use lanternpost_identity::AccountId;

use super::MemberState;
use crate::Ctx;
use crate::api::group_event::{GroupAct, GroupEvent, GroupEventStatus, Named};
use crate::chat::common::facts;
use crate::chat::common::tables::Table;
use crate::chat::common::timing::Alarm;
use crate::ctx::Kept;
use crate::storage::Db;

const NAMES_PATIENCE_MS: u64 = 1_000;
const NAMES_POLL_MS: u64 = 20;

impl MemberState {
    /// Oldest first, each at its place in the store's log.
    pub fn events(&mut self, cx: &mut Ctx) -> Vec<GroupEvent> {
        let root = self.held(&cx.db).and_then(|(held, _)| held.group.facts().next().cloned());
        let imported = root.as_ref().map_or(&[][..], |root| root.change().targets());
        let old = self.roster.old_changes(&cx.db, self.chat, &cx.me().account, imported);
        let old = old.into_iter().filter(|_| self.roster.is_group()).map(|(seq, account, by)| {
            let (who, by) = (named(cx, account), by.map(|by| named(cx, by)));
            let act = if by.is_some() { GroupAct::Added(who) } else { GroupAct::Departed(who) };
            GroupEvent { seq, at_ms: 0, by, act, standing: GroupEventStatus::Counts }
        });
        let mut events: Vec<_> = old.collect();
        let log = self.held(&cx.db).map(|(held, _)| held.group.log()).unwrap_or_default();
        events.extend(log.into_iter().filter_map(|event| self.describe(cx, event)));
        events
    }

    pub fn has_warning(&self) -> bool {
        !self.news.upsets.is_empty()
    }

    /// Takes up the warnings that were waiting for names when an earlier process ended.
    pub(super) fn resume_upsets(&mut self, db: &mut Db) {
        let key = Table::Upsets.of(self.chat);
        let Some(waiting) = db.get::<Vec<(FactId, AccountId)>>(&key) else { return };
        let mut all = self.held(db).map(|(held, _)| held.group.log()).unwrap_or_default();
        all.retain(|it| it.effect != Effect::Counts && waiting.contains(&(it.fact, it.account)));
        if all.is_empty() {
            db.delete(key);
        }
        self.news.upsets = all;
    }

    /// Tells the user of changes that have turned out to be void or a past admin's, or that stay lost.
    pub fn warn(&mut self, cx: &mut Ctx, alarm: &mut Alarm) {
        if self.news.upsets.is_empty() && !self.news.is_refused {
            return;
        }
        let key = Table::Upsets.of(self.chat);
        let people = self.news.upsets.iter().flat_map(|it| it.by.into_iter().chain([it.account]));
        if people.filter(|it| facts::name_or_fetch(cx, *it).is_empty()).count() > 0
            && cx.now_ms < *self.news.names_due_ms.get_or_insert(cx.now_ms + NAMES_PATIENCE_MS)
        {
            let waiting = Vec::from_iter(self.news.upsets.iter().map(|it| (it.fact, it.account)));
            if cx.db.get(&key).as_ref() != Some(&waiting) {
                cx.db.put(key, &waiting);
            }
            return alarm.set(cx.now_ms + NAMES_POLL_MS);
        }
        self.news.names_due_ms = None;
        cx.db.delete(key);
        let upsets = std::mem::take(&mut self.news.upsets).into_iter();
        let events = upsets.filter_map(|upset| self.describe(cx, upset));
        let mut all: Vec<_> =
            events.filter_map(|it| Some(format!("{it}, and {}", it.remedy()?))).collect();
        if std::mem::take(&mut self.news.is_refused) {
            all.push("the cluster has lost changes and does not take them back; this device sends nothing to anyone who has gone".to_owned());
        }
        for why in all {
            let (chat, title) = (self.chat, self.roster.title.clone().unwrap_or_default());
            cx.warn(Kept::GroupUndone { chat, title, why });
        }
    }

    /// `None` for what is only part of a group's beginning.
    pub(super) fn describe(&mut self, cx: &mut Ctx, event: Event) -> Option<GroupEvent> {
        let (held, view) = self.held(&cx.db)?;
        let (fact, seq) =
            (held.group.get(&event.fact)?.clone(), held.seq_of(&event.fact, &view.listing));
        let is_creation =
            |id| held.group.get(id).is_some_and(|it| matches!(it.change(), Change::Create { .. }));
        let who = named(cx, event.account);
        let act = match (event.kind, fact.change()) {
            (Kind::Created, _) => GroupAct::Created,
            (Kind::Added, _) => GroupAct::Added(who),
            (Kind::Removed, _) => GroupAct::Removed(who),
            (Kind::Left, _) => GroupAct::Left,
            (Kind::Closed, _) => GroupAct::Closed(who),
            (Kind::Appointed, _) => GroupAct::Appointed(who),
            (Kind::Demoted, _) => GroupAct::Demoted(who),
            (Kind::Succeeded, _) => GroupAct::Succeeded(who),
            (Kind::Renamed, Change::Rename(title)) if !fact.parents().iter().any(is_creation) => {
                GroupAct::Renamed(self.known_title(&cx.db, title).map(|title| title.text))
            }
            (Kind::Imported | Kind::Renamed, _) => return None,
        };
        let standing = match event.effect {
            Effect::Counts => GroupEventStatus::Counts,
            Effect::Void => GroupEventStatus::Void,
            Effect::ByPastAdmin => GroupEventStatus::ByPastAdmin,
        };
        let seq = seq.filter(|seq| self.roster.could_read(&cx.me().account, *seq)).unwrap_or(0);
        Some(GroupEvent {
            seq,
            at_ms: event.at_ms,
            by: event.by.map(|by| named(cx, by)),
            act,
            standing,
        })
    }
}

fn named(cx: &mut Ctx, account: AccountId) -> Named {
    Named { account, name: facts::name_or_fetch(cx, account) }
}
