//! Facts that come with no member's entry: those that are given back, and closings. The store writes
//! a marker into the log for them, so that members hear of them as of any entry. It writes one
//! with no facts when an account's change makes a key stale, and when members are barred.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use lanternpost_group::{Fact, FactId, Group, Signer};
use lanternpost_identity::{AccountId, Fact as AccountFact};
use lanternpost_replica::Kv;
use lanternpost_wire::{ChatId, Entry, Origin, Version};

use super::{Newcomers, Step, fact_key, group_state, load_group, may_begin};
use crate::chat::Chats;
use crate::chat::record;
use crate::chat::screen::Screen;
use crate::chat::state::{
    Access, KeyState, Listing, Log, MemberList, StoredMemberList, Writer, expelled, sorted,
};
use crate::closure::Closed;
use crate::cursor::Commit;
use crate::rules::Rules;
use crate::{Caller, Change, SavedEntry, closure};

/// The command that a marker is written in.
#[derive(Clone, Copy)]
pub(crate) struct Occasion {
    pub index: u64,
    /// The index that numbers the logs of a conversation which it founds.
    pub shelf: u64,
    /// How many eras have followed the first.
    pub restores: u64,
    pub era: u64,
    pub at_ms: u64,
}

/// What the gateway has found of returned facts whose signers the cluster has lost.
#[derive(Default)]
pub(crate) struct LostSigners {
    /// Those that come with sound credentials.
    pub credentials: Vec<(Signer, Vec<AccountFact>)>,
    /// The leavings that come with none. Each is taken only if no device would wait for its signer.
    pub unproven: Vec<FactId>,
}

impl Chats {
    /// Takes those of `facts` that are new and valid. The gateway has checked their receipts.
    pub(crate) fn return_facts(
        &mut self,
        chat: ChatId,
        facts: Vec<Bytes>,
        lost: LostSigners,
        (occasion, version): (Occasion, Version),
        kv: &mut Kv,
    ) -> Option<Change> {
        let step = self.returning(chat, facts, lost, occasion, kv)?;
        self.bring(step, (occasion, version), kv)
    }

    /// What [`Chats::return_facts`] takes. It puts out again whoever has been closed meanwhile.
    pub(super) fn returning(
        &mut self,
        chat: ChatId,
        facts: Vec<Bytes>,
        lost: LostSigners,
        occasion: Occasion,
        kv: &Kv,
    ) -> Option<Step> {
        let member_list = self.circles.load(&chat, kv).map(|it| MemberList::clone(it));
        let mut step = self.merging(chat, facts, lost, member_list.as_ref(), kv)?;
        let is_new = |account: &_| !member_list.as_ref().is_some_and(|it| it.holds(account));
        let newcomers = step.after.state.members().filter(is_new);
        // Reopening returns no seat, so neither does a joining from before the closing.
        let is_later = |it: &Closed| {
            let mut since = step.facts.iter().filter(|fact| fact.at_ms() >= it.number);
            !since.any(|fact| {
                fact.author() == Some(it.account) || fact.change().joiners().contains(&it.account)
            })
        };
        let closing = |it| {
            closure::closing(&it, kv).or_else(|| closure::last_closing(&it, kv).filter(is_later))
        };
        let closed = newcomers.filter_map(closing).collect();
        step.unseat(closed, occasion);
        Some(step)
    }

    /// Those of `facts` that are new and valid, whatever they cross. A first fact must fit `member_list`.
    pub(super) fn merging(
        &mut self,
        chat: ChatId,
        facts: Vec<Bytes>,
        LostSigners { credentials, unproven }: LostSigners,
        member_list: Option<&MemberList>,
        kv: &Kv,
    ) -> Option<Step> {
        let shelf = self.logs.load(&chat, kv).map(|log| log.shelf).unwrap_or_default();
        let facts = facts.into_iter().filter_map(|it| Fact::from_trusted(it).ok());
        let mut new = connected(chat, facts, member_list, kv);
        new.first()?;
        let mut step = Step::new(chat, kv);
        step.credentials.extend(credentials);
        if unproven.is_empty()
            && new.iter().try_for_each(|fact| step.after.state.push(fact)).is_ok()
        {
            step.facts = new;
        } else {
            let held = match step.after.end.count {
                0 => Group::new(chat),
                _ => load_group(chat, shelf, step.after.end, kv)?,
            };
            let group = loop {
                let mut group = held.clone();
                group.extend(new.iter().cloned()).ok();
                let mut awaited = BTreeSet::from_iter(group.signers().into_iter().map(Fact::id));
                awaited.retain(|it| unproven.contains(it) && !held.contains(it));
                if awaited.is_empty() {
                    break group;
                }
                let rest = new.into_iter().filter(|it| !awaited.contains(&it.id()));
                new = connected(chat, rest, member_list, kv);
            };
            step.facts = group.facts().skip(held.len()).cloned().collect();
            step.after.state = group.state().clone();
        }
        Some(step)
    }

    /// Saves facts that no entry brings.
    pub(super) fn bring(
        &mut self,
        mut step: Step,
        (occasion, version): (Occasion, Version),
        kv: &mut Kv,
    ) -> Option<Change> {
        let chat = step.chat;
        let member_list = self.circles.load(&chat, kv).map(|it| MemberList::clone(it));
        let admins = step.facts.iter().filter_map(|it| it.acting_admin().and(it.signer()));
        for Signer { account, device, .. } in BTreeSet::from_iter(admins) {
            self.enrol_signer(&Caller { account, device }, chat, kv);
        }
        if Rules::of(version).holds_resignations() {
            step.note_acts(occasion.at_ms);
            step.end_requests(Rules::of(version), kv);
        }
        let newcomers = Rules::of(version)
            .holds_newcomers()
            .then(|| Newcomers::after_return(&step, member_list.as_ref(), occasion.at_ms, kv));
        let (commit, change) = self.mark(step, member_list, occasion, kv)?;
        newcomers.into_iter().for_each(|it| it.save(&chat, kv));
        self.growth.push(commit, chat);
        Some(change)
    }

    /// Takes `closed` accounts out of their groups here. Their other conversations
    /// need new keys, which the store refuses for as long as they are closed.
    pub(crate) fn unseat(
        &mut self,
        closed: &[Closed],
        occasion: Occasion,
        kv: &mut Kv,
    ) -> Vec<Change> {
        let mut marked = Vec::new();
        for chat in self.chats_of_closed(closed, kv) {
            let Some((step, member_list)) = self.unseating(chat, closed, occasion, kv) else {
                continue;
            };
            marked.extend(self.mark(step, Some(member_list), occasion, kv).map(|it| (it, chat)));
        }
        self.grow(marked)
    }

    /// The conversations of `closed` accounts, whose keys it makes stale.
    pub(crate) fn chats_of_closed(&mut self, closed: &[Closed], kv: &mut Kv) -> BTreeSet<ChatId> {
        let accounts = closed.iter().map(|it| &it.account);
        accounts.clone().for_each(|account| _ = self.outdate_keys(account, kv));
        accounts.flat_map(|it| Listing::load(it, kv).into_chats(it, kv)).collect()
    }

    /// The facts that take `closed` accounts out of `chat`, and its members until then.
    pub(super) fn unseating(
        &mut self,
        chat: ChatId,
        closed: &[Closed],
        occasion: Occasion,
        kv: &Kv,
    ) -> Option<(Step, MemberList)> {
        let member_list = self.circles.load(&chat, kv).map(|it| MemberList::clone(it))?;
        let going: Vec<_> =
            closed.iter().filter(|it| member_list.holds(&it.account)).cloned().collect();
        let mut step = Step::new(chat, kv);
        if let Some(import) = Fact::import(&member_list.members).filter(|_| !going.is_empty()) {
            step.push(import);
        }
        step.unseat(going, occasion);
        Some((step, member_list))
    }

    /// Tells the members of `chats` that their keys are stale, so that they offer nothing under those.
    /// A marker has the time of the entry before it, since nothing has been said. An account that has
    /// muted one gets no push, so its devices are made to ask what has moved.
    pub(crate) fn mark_stale(
        &mut self,
        chats: Vec<ChatId>,
        place: (u64, u64),
        kv: &mut Kv,
    ) -> Vec<Change> {
        self.mark_each(chats, |chat, _| Entry::marker(chat, Vec::new()), place, kv)
    }

    /// Tells them in the same way that some others have been barred.
    pub(crate) fn mark_bars(
        &mut self,
        chats: Vec<ChatId>,
        place: (u64, u64),
        kv: &mut Kv,
    ) -> Vec<Change> {
        let marker =
            |chat, kv: &Kv| Entry::bar_marker(chat, group_state(&chat, kv).heads().to_vec());
        self.mark_each(chats, marker, place, kv)
    }

    fn mark_each(
        &mut self,
        chats: Vec<ChatId>,
        marker: impl Fn(ChatId, &Kv) -> Entry,
        place: (u64, u64),
        kv: &mut Kv,
    ) -> Vec<Change> {
        let (mut marked, mut muted) = (Vec::new(), BTreeSet::new());
        for chat in chats {
            let before = self.logs.load(&chat, kv).map(|log| **log);
            let member_list = self.circles.load(&chat, kv);
            muted.extend(member_list.iter().flat_map(|it| it.screen.muted()).copied());
            let Some((before, member_list)) = before.zip(member_list) else { continue };
            let (audience, entry) = (member_list.sorted.clone(), Arc::new(marker(chat, kv)));
            let log = before.next(&entry, place, before.at_ms, &self.skips);
            self.logs.insert(chat, log);
            marked.push((self.write_marker(entry, &log, audience, kv), chat));
        }
        self.grow(marked).into_iter().chain(muted.into_iter().map(Change::Registered)).collect()
    }

    fn write_marker(
        &mut self,
        entry: Arc<Entry>,
        &Log { shelf, seq, at_ms, index, hash, .. }: &Log,
        audience: Arc<[AccountId]>,
        kv: &mut Kv,
    ) -> (Commit, Change) {
        let audience = self.screen((&entry, 0), (index, at_ms), audience, true, kv);
        let audience = super::audience(audience, &expelled(&entry.chat, kv));
        let bars = self.bars.among(&audience, index);
        let (prev_seq, hints, seals) = Default::default();
        let saved =
            SavedEntry { seq, prev_seq, at_ms, hash, entry, hints, seals, bars, uptime: None };
        record::write(kv, &self.authors, shelf, &mut Writer::default(), &saved);
        (Commit { index, hash }, Change::Entry { saved, audience, cause: None })
    }

    /// Notes the markers that one command has written.
    fn grow(&mut self, mut marked: Vec<((Commit, Change), ChatId)>) -> Vec<Change> {
        marked.sort_by_key(|((commit, _), _)| *commit);
        marked.iter().for_each(|((commit, _), chat)| self.growth.push(*commit, *chat));
        marked.into_iter().map(|((_, change), _)| change).collect()
    }

    /// Saves the facts of `step` behind a marker, if it has any.
    fn mark(
        &mut self,
        step: Step,
        member_list: Option<MemberList>,
        Occasion { index, shelf, restores, at_ms, .. }: Occasion,
        kv: &mut Kv,
    ) -> Option<(Commit, Change)> {
        let (chat, state) = (step.chat, &step.after.state);
        let members = step.members().filter(|_| !step.facts.is_empty())?;
        let entry = Arc::new(Entry::marker(chat, state.heads().to_vec()));
        let before = self.logs.load(&chat, kv).map_or_else(Log::default, |log| **log);
        let at_ms = at_ms.max(before.at_ms);
        let mut log = before.shelved_at(shelf).next(&entry, (index, restores), at_ms, &self.skips);
        if step.outdates_key(member_list.as_ref()) {
            log.key = KeyState::Stale;
        }
        self.logs.insert(chat, log);

        let (earlier, screen) = match (member_list, members.origin) {
            (Some(member_list), _) => (member_list.sorted, member_list.screen),
            (None, Origin::Group { creator, .. }) => (Arc::default(), Screen::founded_by(creator)),
            (None, Origin::Direct) => Default::default(),
        };
        let after = StoredMemberList { members, screen }.into();
        let audience = self.regroup((&chat, &log), &earlier, after, |it| state.added_by(it), kv);
        // Their devices may believe that they are in, and must be able to see why they are not.
        let joiners = step.facts.iter().flat_map(|fact| fact.change().joiners());
        let visitors = sorted(joiners.copied().filter(|it| audience.binary_search(it).is_err()));
        for account in visitors.iter() {
            Access::edit(account, &chat, kv, |access, _| {
                access.join(&log);
                access.leave(&log);
            });
        }
        let audience = sorted(audience.iter().chain(&*visitors).copied());
        let marked = self.write_marker(entry, &log, audience, kv);
        step.save(&log, kv);
        Some(marked)
    }
}

impl Step {
    fn push(&mut self, fact: Fact) {
        self.facts.extend(self.after.state.push(&fact).is_ok().then_some(fact));
    }

    fn unseat(&mut self, closed: Vec<Closed>, occasion: Occasion) {
        for closing in closed {
            let (heads, closing) =
                (self.after.state.heads().to_vec(), closing.in_group(&self.chat));
            self.push(Fact::close(self.chat, heads, occasion.era, occasion.at_ms, closing));
        }
    }
}

/// Those of `facts` that the group lacks, and whose past is held or among them.
fn connected(
    chat: ChatId,
    facts: impl Iterator<Item = Fact>,
    member_list: Option<&MemberList>,
    kv: &Kv,
) -> Vec<Fact> {
    let mut taken = BTreeSet::new();
    let is_wanted = |fact: &Fact| {
        let is_held = |id: &_| taken.contains(id) || fact_key(&chat, id).get(kv) == Some(true);
        let fits = fact.chat() == chat
            && !is_held(&fact.id())
            && fact.parents().iter().all(is_held)
            && (!fact.change().is_root() || may_begin(fact, member_list));
        fits && taken.insert(fact.id())
    };
    facts.filter(is_wanted).collect()
}
