//! What users have done to their groups, whatever the store has lost, and whether devices end up with that.
//!
//! It goes by the order in which things really happened, and does not use the devices' reducer.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use lanternpost_client::{
    ChatCommand, ChatInfo, ChatRef, ChatReply, GroupAct, GroupEventStatus, Person, SendStatus,
};
use lanternpost_group::{Change, Fact, FactId};
use lanternpost_identity::AccountId;
use lanternpost_wire::{Answer, Body, ChatId, Entry, FromNode, Request};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::{Checked, Marks};
use crate::{Frame, Verdict, Who, World};

/// An account in a group.
pub(super) type Seat = (ChatId, AccountId);

/// A joining or a departure that the store has saved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Turn {
    /// Rises with the time at which it was signed.
    number: usize,
    pub fact: FactId,
    pub seq: u64,
    pub is_in: bool,
}

#[derive(Default)]
pub(super) struct Deeds {
    /// Each fact that a device has signed, with its number.
    signed: BTreeMap<FactId, (usize, Fact)>,
    saved: BTreeSet<FactId>,
    turns: BTreeMap<Seat, BTreeSet<Turn>>,
    /// The saved facts that each device has built on, and so holds.
    held: BTreeMap<Who, BTreeSet<FactId>>,
    /// The last fact of the latest change that each device has had saved.
    latest_own: BTreeMap<Who, FactId>,
    /// The facts that have been given back.
    returned: BTreeSet<FactId>,
    /// Who has done that, and in which group, since the last check began.
    returners: BTreeSet<(Who, ChatId)>,
    /// The first key that was sealed to someone whom its author knew to have gone.
    leak: Option<String>,
}

/// A group as one device has it, less what differs between devices by right.
#[derive(Debug, PartialEq)]
struct Picture {
    members: Vec<(AccountId, bool)>,
    log: Vec<(Option<AccountId>, String, GroupEventStatus)>,
    voided: BTreeSet<AccountId>,
}

impl Deeds {
    /// Takes over the world's filter.
    pub fn watch(world: &mut World) -> Rc<RefCell<Self>> {
        let deeds = Rc::new(RefCell::new(Self::default()));
        let watched = deeds.clone();
        world.filter(move |who, frame| {
            watched.borrow_mut().see(who, &frame);
            Verdict::Pass
        });
        deeds
    }

    pub fn latest(&self, seat: Seat) -> Option<Turn> {
        self.turns.get(&seat)?.last().copied()
    }

    pub fn all_latest(&self) -> BTreeMap<Seat, Turn> {
        self.turns.keys().filter_map(|seat| Some((*seat, self.latest(*seat)?))).collect()
    }

    /// The user of `who` has been told that its change is made.
    pub fn note_done(&mut self, who: Who) {
        self.note_held(who, Vec::from_iter(self.latest_own.get(&who).copied()));
    }

    /// The device has lost its cache, or goes on with another copy of its home.
    pub fn note_forgotten(&mut self, who: Who) {
        self.held.remove(&who);
        self.latest_own.remove(&who);
    }

    fn see(&mut self, who: Who, frame: &Frame<'_>) {
        let parse = |bytes: &bytes::Bytes| Fact::from_trusted(bytes.clone()).expect("a fact");
        match frame {
            Frame::Up(call) => match &call.request {
                Request::Append(append) => self.see_entry(who, &append.entry, &[]),
                Request::ChangeGroup { append, facts } => {
                    self.see_entry(who, &append.entry, &Vec::from_iter(facts.iter().map(parse)))
                }
                _ => {}
            },
            Frame::Down(FromNode::Answer { result: Ok(answer), .. }, Some(request)) => {
                match (answer, request) {
                    (Answer::Saved(saved), Request::ChangeGroup { append, facts }) => {
                        // The answer may be for an earlier copy, with other facts.
                        let is_this_copy = append.entry.hash() == saved.tip.hash;
                        self.latest_own.remove(&who);
                        for fact in facts.iter().filter(|_| is_this_copy).map(parse) {
                            self.latest_own.insert(who, fact.id());
                            self.see_saved(&fact, saved.seq);
                        }
                    }
                    (Answer::GroupFacts(page), _) => {
                        page.facts.iter().for_each(|it| self.see_saved(&parse(&it.bytes), it.seq))
                    }
                    (_, Request::ReturnFacts { chat, facts, .. }) => {
                        self.returners.insert((who, *chat));
                        self.returned.extend(facts.iter().map(|it| parse(&it.bytes).id()));
                    }
                    _ => {}
                }
            }
            Frame::Down(..) => {}
        }
    }

    fn see_entry(&mut self, who: Who, entry: &Entry, new: &[Fact]) {
        for fact in new {
            let number = self.signed.len();
            self.signed.entry(fact.id()).or_insert((number, fact.clone()));
        }
        self.note_held(who, new.first().map_or(entry.body.heads(), Fact::parents).to_vec());
        let Body::Key(record) = &entry.body else { return };
        for account in record.roster.iter().map(|seat| seat.account) {
            let is_known = |turn: Turn| !turn.is_in && self.held[&who].contains(&turn.fact);
            if self.latest((entry.chat, account)).is_some_and(is_known)
                && !new.iter().any(|fact| fact.change().targets().contains(&account))
            {
                let why = format!(
                    "P6: d{} saw {account:?} go from {:?}, and seats it",
                    who.0, entry.chat
                );
                self.leak.get_or_insert(why);
            }
        }
    }

    fn see_saved(&mut self, fact: &Fact, seq: u64) {
        let Some(&(number, _)) =
            self.signed.get(&fact.id()).filter(|_| self.saved.insert(fact.id()))
        else {
            return;
        };
        let (accounts, is_in) = match fact.change() {
            change @ (Change::Create { .. } | Change::Add(_)) => (change.targets().to_vec(), true),
            Change::Remove(accounts) => (accounts.clone(), false),
            Change::Leave => (Vec::from_iter(fact.author()), false),
            _ => return,
        };
        for account in accounts {
            let turn = Turn { number, fact: fact.id(), seq, is_in };
            self.turns.entry((fact.chat(), account)).or_default().insert(turn);
        }
    }

    fn note_held(&mut self, who: Who, mut facts: Vec<FactId>) {
        let held = self.held.entry(who).or_default();
        while let Some(id) = facts.pop() {
            if let Some((_, fact)) = self.signed.get(&id).filter(|_| held.insert(id)) {
                facts.extend(fact.parents());
            }
        }
    }

    fn is_in_past(&self, earlier: FactId, of: FactId) -> bool {
        let (mut next, mut seen) = (vec![of], BTreeSet::new());
        while let Some(id) = next.pop() {
            if let Some((_, fact)) = self.signed.get(&id).filter(|_| seen.insert(id)) {
                next.extend(fact.parents());
            }
        }
        seen.contains(&earlier)
    }

    /// The latest era in which one of `facts` that crosses `fact` puts `account` out or demotes it.
    fn crossing_era(&self, facts: &[&Fact], fact: &Fact, account: AccountId) -> Option<u64> {
        let ousts = |it: &Fact| match it.change() {
            Change::Leave => it.author() == Some(account),
            change @ (Change::Remove(_) | Change::Demote(_)) => change.targets().contains(&account),
            _ => false,
        };
        let crosses = |id| !self.is_in_past(id, fact.id()) && !self.is_in_past(fact.id(), id);
        facts.iter().filter(|it| ousts(it) && crosses(it.id())).map(|it| it.era()).max()
    }

    /// A joining may be void only if it crosses its account's departure (G5), or if its author has
    /// acted across its own loss of the post, or owes a seat or the post to such a crossing (G4, G6).
    fn may_be_void(&self, kept: &BTreeSet<FactId>, joining: FactId, account: AccountId) -> bool {
        let facts = Vec::from_iter(kept.iter().map(|id| &self.signed[id].1));
        let mut suspects = BTreeSet::new();
        loop {
            let before = suspects.len();
            for fact in &facts {
                let is_crossed = |it: &AccountId| self.crossing_era(&facts, fact, *it).is_some();
                suspects.extend(fact.author().filter(is_crossed));
                if let change @ (Change::Add(_) | Change::Appoint(_)) = fact.change() {
                    let is_suspect = fact.author().is_some_and(|it| suspects.contains(&it));
                    suspects
                        .extend(change.targets().iter().filter(|it| is_suspect || is_crossed(it)));
                }
            }
            if suspects.len() == before {
                break;
            }
        }
        let joining = &self.signed[&joining].1;
        self.crossing_era(&facts, joining, account) >= Some(joining.era())
            || joining.author().is_some_and(|it| suspects.contains(&it))
    }

    /// With every device awake and the weather calm, checks each group against what its users did.
    pub fn check(
        deeds: &RefCell<Self>,
        world: &mut World,
        devices: &BTreeMap<Who, AccountId>,
        marks: &mut Marks,
    ) -> Checked {
        let chats: BTreeSet<_> = deeds.borrow().turns.keys().map(|seat| seat.0).collect();
        deeds.borrow_mut().returners.clear();
        for chat in chats {
            let kept = stored_facts(world, devices, chat);
            let picture = check_agreement(world, devices, chat)?;
            if stored_facts(world, devices, chat) != kept {
                return Err(format!("P4: facts of {chat:?} are still coming back"));
            }
            deeds.borrow().check_members(chat, &kept, picture.as_ref())?;
            for Picture { members, voided, .. } in picture.iter() {
                // A past member is not told that they are back, so it may offer them at each sync.
                for (who, account) in devices {
                    if deeds.borrow().returners.contains(&(*who, chat))
                        && members.iter().any(|it| it.0 == *account)
                    {
                        return Err(format!("P4: d{} is still giving facts back", who.0));
                    }
                }
                let has_several = members.iter().filter(|(_, is_admin)| *is_admin).count() > 1;
                *marks.entry("a group ended with several admins").or_default() +=
                    u64::from(has_several);
                *marks.entry("a joining was void").or_default() += voided.len() as u64;
            }
        }
        let deeds = deeds.borrow();
        marks.insert("a group's facts were given back", deeds.returned.len() as u64);
        deeds.leak.clone().map_or(Ok(()), Err)
    }

    /// The store has `kept` all that any device held. Whoever last went is out, and whoever last
    /// came is in, unless its joining may be void, and the members are shown that it is.
    fn check_members(
        &self,
        chat: ChatId,
        kept: &BTreeSet<FactId>,
        picture: Option<&Picture>,
    ) -> Checked {
        for (who, held) in &self.held {
            // A group that everyone has left lists no later fact to anyone.
            let mut lost =
                held.difference(kept).filter(|id| picture.is_some() || !self.returned.contains(id));
            if let Some(id) = lost.find(|id| self.signed[id].1.chat() == chat) {
                return Err(format!(
                    "P4: d{} has not given back {:?}",
                    who.0,
                    self.signed[id].1.change()
                ));
            }
        }
        for (&(_, account), turns) in self.turns.iter().filter(|(seat, _)| seat.0 == chat) {
            let joining = turns.iter().rfind(|it| kept.contains(&it.fact)).filter(|it| it.is_in);
            let is_listed = picture.is_some_and(|it| it.members.iter().any(|it| it.0 == account));
            match joining {
                None if is_listed => {
                    return Err(format!("P4: {chat:?} has {account:?}, who has gone"));
                }
                Some(joining) if !is_listed && !self.may_be_void(kept, joining.fact, account) => {
                    return Err(format!("P4: {chat:?} lacks {account:?}, for no cause"));
                }
                Some(_)
                    if !is_listed && picture.is_some_and(|it| !it.voided.contains(&account)) =>
                {
                    return Err(format!("P4: {chat:?} lacks {account:?}, and no one is told"));
                }
                _ => {}
            }
        }
        Ok(())
    }
}

/// The facts that the store lists to anyone.
fn stored_facts(
    world: &mut World,
    devices: &BTreeMap<Who, AccountId>,
    chat: ChatId,
) -> BTreeSet<FactId> {
    let mut kept = BTreeSet::new();
    for who in devices.keys() {
        let ((account, keys), after) = (world.keys(*who), Default::default());
        if let Ok(Answer::GroupFacts(page)) =
            world.ask(1, account, &keys, Request::GroupFacts { chat, after, bytes: None })
        {
            kept.extend(
                page.facts
                    .into_iter()
                    .flat_map(|it| Fact::from_trusted(it.bytes))
                    .map(|it| it.id()),
            );
        }
    }
    kept
}

/// Exactly the members take themselves for members. They have one picture of the group, with an
/// admin, and each reads what each sends. No one else sends or reads.
fn check_agreement(
    world: &mut World,
    devices: &BTreeMap<Who, AccountId>,
    chat: ChatId,
) -> Checked<Option<Picture>> {
    let (mut agreed, mut inside) = (None, BTreeSet::new());
    for &who in devices.keys() {
        let Some(picture) = picture(world, who, chat) else { continue };
        inside.insert(who);
        if let Some(other) = agreed.as_ref().filter(|other| **other != picture) {
            return Err(format!("P4: d{} has {picture:?} of {chat:?}, against {other:?}", who.0));
        }
        agreed = Some(picture);
    }
    let members = agreed.as_ref().map_or(&[][..], |it: &Picture| &it.members);
    if !members.is_empty() && members.iter().all(|(_, is_admin)| !is_admin) {
        return Err(format!("P4: {chat:?} has no admin"));
    }
    for (who, account) in devices {
        let is_member = members.iter().any(|it| it.0 == *account);
        if is_member != inside.contains(who) {
            return Err(format!(
                "P4: d{} does not know that it is in {chat:?}: {is_member}",
                who.0
            ));
        }
        let status = world.send(*who, &chat.to_string(), "last").status;
        if is_member != (status == SendStatus::Saved) {
            return Err(format!(
                "P4: d{} is in {chat:?}: {is_member}, and is told {status:?}",
                who.0
            ));
        }
    }
    let mut titles = BTreeSet::new();
    for &who in devices.keys() {
        world.sync(who);
        let Some(info) = group(world, who, chat) else { continue };
        let texts = world.history(who, &chat.to_string()).into_iter();
        let count = texts.filter(|it| it.content.text() == Some("last")).count();
        if count != if info.left { 0 } else { inside.len() } {
            return Err(format!("P5: d{} has {count} of the last messages of {chat:?}", who.0));
        }
        titles.extend((!info.left).then_some(info.title));
    }
    // A renaming can come back without its text, if all who had that have gone.
    if titles.len() > 1 && inside.iter().any(|who| knows_title(world, *who, chat)) {
        return Err(format!("P4: {chat:?} is called {titles:?}"));
    }
    Ok(agreed)
}

fn knows_title(world: &mut World, who: Who, chat: ChatId) -> bool {
    let ChatReply::GroupLog(log) = world.chat(who, ChatCommand::GroupLog(chat.into())) else {
        panic!("no log")
    };
    let counted = log.iter().filter(|it| it.standing != GroupEventStatus::Void);
    let latest = counted.map(|it| &it.act).rfind(|it| matches!(it, GroupAct::Renamed(_)));
    !matches!(latest, Some(GroupAct::Renamed(None)))
}

/// `None` unless the device takes its account for a member.
fn picture(world: &mut World, who: Who, chat: ChatId) -> Option<Picture> {
    let info = group(world, who, chat).filter(|info| !info.left)?;
    let ChatReply::GroupLog(events) = world.chat(who, ChatCommand::GroupLog(chat.into())) else {
        return None;
    };
    let members = info.members.iter().map(|it| (it.account, it.admin)).collect();
    let mut picture = Picture { members, log: Vec::new(), voided: BTreeSet::new() };
    for mut event in events {
        use GroupAct::*;
        if let (Added(whom), GroupEventStatus::Void) = (&event.act, event.standing) {
            picture.voided.insert(whom.account);
        }
        match &mut event.act {
            Added(it) | Removed(it) | Appointed(it) | Demoted(it) | Succeeded(it) => {
                it.name.clear()
            }
            Renamed(title) => *title = None,
            _ => {}
        }
        picture.log.push((
            event.by.map(|it| it.account),
            format!("{:?}", event.act),
            event.standing,
        ));
    }
    Some(picture)
}

pub(super) fn groups(world: &mut World, who: Who) -> Vec<ChatInfo> {
    let ChatReply::Chats(all) = world.chat(who, ChatCommand::List) else { panic!("no list") };
    all
}

pub(super) fn group(world: &mut World, who: Who, chat: ChatId) -> Option<ChatInfo> {
    groups(world, who).into_iter().find(|group| group.chat == chat)
}

pub(super) fn lists(group: &ChatInfo, account: AccountId) -> bool {
    group.members.iter().any(|member| member.account == account)
}

/// One of the group's admins, and something for it to do to one of `accounts`.
pub(super) fn draw_change(
    world: &mut World,
    group: &ChatInfo,
    accounts: &[AccountId],
) -> Option<(AccountId, ChatCommand)> {
    let admins = Vec::from_iter(group.members.iter().filter(|it| it.admin).map(|it| it.account));
    let (&admin, &account) = (admins.choose(&mut world.rng)?, accounts.choose(&mut world.rng)?);
    let (chat, to) = (ChatRef::Id(group.chat), Person::Account(account));
    let people = vec![to.clone()];
    let command = match world.rng.random_range(0..12) {
        _ if !lists(group, account) => ChatCommand::AddToGroup { chat, people },
        0 => ChatCommand::RenameGroup { chat, title: format!("t{}", world.now_ms()) },
        1 => ChatCommand::HandOver { chat, to },
        2..=5 if admins.contains(&account) => ChatCommand::DemoteAdmins { chat, people },
        2..=5 => ChatCommand::AppointAdmins { chat, people },
        _ => ChatCommand::RemoveFromGroup { chat, people },
    };
    Some((admin, command))
}
