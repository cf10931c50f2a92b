//! Judges the bars that stand in for removals while the ledger is away.

use std::collections::{BTreeMap, BTreeSet};

use lanternpost_client::{ChatEvent, Event};
use lanternpost_group::{Change, Fact};
use lanternpost_identity::{AccountId, DeviceId, DeviceState, Journal};
use lanternpost_wire::{
    Answer, Barred, Body, ChatId, Failure, FromNode, MessageId, Notice, Request, Stored,
};

use super::audit::{Truth, key_record, while_member};
use super::{Checked, Run};
use crate::{Frame, Who};

#[derive(Default)]
pub(super) struct Bars {
    /// The last place in each log that a sender has been told of.
    heads: BTreeMap<ChatId, u64>,
    /// The messages that have been offered, each with how many were before it.
    messages: BTreeMap<MessageId, usize>,
    /// Each offer to put an account out of a group, with its log's head at the time.
    partings: Vec<(AccountId, ChatId, u64)>,
    promises: Vec<Promise>,
    /// The devices that the cluster has listed as barred by the votes of two or more.
    outvoted: BTreeSet<DeviceId>,
    /// How many frames have passed.
    frames: u64,
    /// The frame in which each device's removal was first asked for.
    asked: BTreeMap<DeviceId, u64>,
    /// Who has asked for it.
    askers: BTreeMap<DeviceId, BTreeSet<Who>>,
    /// The frame in which a device was first given each entry.
    given: BTreeMap<(Who, MessageId), u64>,
}

/// The cluster's word that some are barred.
struct Promise {
    to: Who,
    barred: Barred,
    /// The group that they are barred from, and its log's head.
    group: Option<(ChatId, u64)>,
    /// How many messages had been offered by then.
    messages: usize,
}

impl Bars {
    pub fn watch(&mut self, who: Who, frame: &Frame<'_>) {
        self.frames += 1;
        for device in targets(frame) {
            self.asked.entry(device).or_insert(self.frames);
            self.askers.entry(device).or_default().insert(who);
        }
        for stored in entries(frame) {
            self.given.entry((who, stored.entry.id)).or_insert(self.frames);
        }
        match frame {
            Frame::Up(call) => match &call.request {
                Request::Append(append) if matches!(append.entry.body, Body::Message { .. }) => {
                    let count = self.messages.len();
                    self.messages.entry(append.entry.id).or_insert(count);
                }
                Request::ChangeGroup { append, facts, .. } => {
                    let (chat, head) = (append.entry.chat, self.head(append.entry.chat));
                    for fact in facts.iter().filter_map(|it| Fact::from_trusted(it.clone()).ok()) {
                        let going = match fact.change() {
                            Change::Leave => &[append.entry.account],
                            Change::Remove(accounts) => &accounts[..],
                            _ => &[],
                        };
                        self.partings.extend(going.iter().map(|it| (*it, chat, head)));
                    }
                }
                _ => {}
            },
            Frame::Down(FromNode::Answer { result, .. }, request) => {
                let chat = request.and_then(|it| match it {
                    Request::Append(it) | Request::ChangeGroup { append: it, .. } => {
                        Some(it.entry.chat)
                    }
                    _ => None,
                });
                match (result, chat) {
                    (Ok(Answer::Saved(saved)), Some(chat)) => {
                        self.heads.insert(chat, self.head(chat).max(saved.seq));
                    }
                    (Ok(Answer::Pending(pending)), _) => {
                        let all = pending.removals.iter();
                        let lost = all.filter(|it| it.is_barred && it.signed_by.len() > 1);
                        self.outvoted.extend(lost.map(|it| it.device));
                    }
                    (Err(Failure::Unwritten(barred)), _) => self.promises.push(Promise {
                        to: who,
                        barred: barred.clone(),
                        group: chat.map(|it| (it, self.head(it))),
                        messages: self.messages.len(),
                    }),
                    _ => {}
                }
            }
            Frame::Down(..) => {}
        }
    }

    fn head(&self, chat: ChatId) -> u64 {
        self.heads.get(&chat).copied().unwrap_or(0)
    }

    fn is_after(&self, promise: &Promise, id: &MessageId) -> bool {
        self.messages.get(id).is_some_and(|it| *it >= promise.messages)
    }

    /// Whether all who had seats before `seq` may have been barred, so that an entry was given to no one.
    pub fn may_cover_all(&self, log: &BTreeMap<u64, Stored>, seq: u64) -> bool {
        let record = log.range(..seq).rev().find_map(|(_, it)| key_record(&it.entry));
        let is_parting = |account| {
            self.partings.iter().any(|it| (it.0, it.1) == (account, log[&seq].entry.chat))
        };
        record.is_some_and(|it| it.roster.iter().all(|seat| is_parting(seat.account)))
    }

    /// Who may have barred `device`. A promise also names accomplices, and those whom others have barred.
    fn authors(&self, promise: &Promise, device: DeviceId) -> Vec<Who> {
        match self.askers.get(&device).filter(|it| !it.contains(&promise.to)) {
            Some(others) => others.iter().copied().chain([promise.to]).collect(),
            None => vec![promise.to],
        }
    }

    /// Whether `who` was given a message before anyone had asked for the removal of `asker`.
    fn was_given_early(&self, who: Who, id: MessageId, asker: DeviceId) -> bool {
        let asked = self.asked.get(&asker).copied().unwrap_or(u64::MAX);
        self.given.get(&(who, id)).is_some_and(|at| *at < asked)
    }

    /// The places that a bar may have kept from `account`: from the first bar after the offer of a change
    /// that puts it out, until it is out.
    pub fn excused(&self, account: AccountId, log: &BTreeMap<u64, Stored>) -> BTreeSet<u64> {
        let Some(chat) = log.values().next().map(|it| it.entry.chat) else { return [].into() };
        let offers = self.partings.iter().filter(|it| (it.0, it.1) == (account, chat));
        let barred = offers.flat_map(|&(.., head)| {
            let marked = until_out(account, log, head)
                .into_iter()
                .skip_while(|it| !it.entry.is_bar_marker());
            // One whose addition that offer has crossed is barred as it joins.
            let joining = log.range(head + 1..).map(|(_, it)| it).find(|it| brings_facts(it));
            let is_seated = while_member(log, account).any(|it| it.seq == head);
            let joined = joining.filter(|_| !is_seated).map(|it| until_out(account, log, it.seq));
            marked.chain(joined.into_iter().flatten())
        });
        barred.map(|it| it.seq).collect()
    }
}

/// The devices whose removal a frame asks for.
fn targets(frame: &Frame<'_>) -> Vec<DeviceId> {
    let Frame::Up(call) = frame else { return Vec::new() };
    match &call.request {
        Request::Cast(cast) => cast.act.targets().to_vec(),
        Request::Submit(facts) => facts
            .iter()
            .filter_map(|(it, _)| it.change())
            .flat_map(|it| it.removed())
            .copied()
            .collect(),
        _ => Vec::new(),
    }
}

/// The entries that a frame gives a device.
fn entries<'a>(frame: &'a Frame<'_>) -> Vec<&'a Stored> {
    match frame {
        Frame::Down(FromNode::Notice(Notice::Entry(stored)), _) => vec![stored],
        Frame::Down(FromNode::Answer { result: Ok(Answer::Page(page)), .. }, _) => {
            page.entries.iter().collect()
        }
        Frame::Down(FromNode::Answer { result: Ok(Answer::ChangesSince(news)), .. }, _) => {
            news.backlog.iter().collect()
        }
        _ => Vec::new(),
    }
}

/// A device's bars end with it.
fn is_removed_before(journal: &Journal, one: DeviceId, other: DeviceId) -> bool {
    let place = |device| match journal.device(device)?.state {
        DeviceState::Removed { fact, .. } => journal.ids().position(|it| it == fact),
        _ => None,
    };
    place(one).zip(place(other)).is_some_and(|(one, other)| one < other)
}

fn brings_facts(stored: &Stored) -> bool {
    matches!(&stored.entry.body, Body::Group { heads } if !heads.is_empty())
        && !stored.entry.is_bar_marker()
}

/// The entries after `head`, if `account` was a member there and is put out later, up to that.
fn until_out(account: AccountId, log: &BTreeMap<u64, Stored>, head: u64) -> Vec<&Stored> {
    let seated = BTreeSet::from_iter(while_member(log, account).map(|it| it.seq));
    let mut rest = Vec::from_iter(log.range(head + 1..).map(|(_, it)| it));
    let end = rest.iter().position(|it| !seated.contains(&it.seq));
    // Behind a marker, only the next key record says who has gone, and there may be none.
    let end =
        end.or_else(|| rest.iter().rposition(|it| matches!(it.entry.body, Body::Group { .. })));
    rest.truncate(end.filter(|_| seated.contains(&head)).unwrap_or(0));
    rest
}

impl Run {
    /// P6: whoever was said to be barred, and is out in the end, was shown nothing that was sent later.
    pub(super) fn check_bars(&mut self, truth: &Truth) -> Checked {
        let (wire, mut kept) = (self.wire.borrow(), [0; 2]);
        let bars = &wire.bars;
        for (&who, actor) in &self.actors {
            let Some(device) = actor.id else { continue };
            let (journal, mut closed) =
                (&truth.journals[actor.person], <[BTreeSet<MessageId>; 2]>::default());
            for promise in &bars.promises {
                let is_later = |id: &&MessageId| bars.is_after(promise, id);
                if promise.barred.devices.contains(&device) && journal.is_out(device) {
                    // A bar that has ended no longer keeps earlier messages back.
                    let ended = bars.authors(promise, device).into_iter().filter_map(|by| {
                        let id = self.actors.get(&by)?.id?;
                        (self.was_outvoted(by) || is_removed_before(journal, id, device))
                            .then_some(id)
                    });
                    let ended = Vec::from_iter(ended);
                    let is_closed = |id: &&MessageId| {
                        ended.iter().all(|by| bars.was_given_early(who, **id, *by))
                    };
                    let others = wire.entries.iter().filter(|it| it.entry.device != device);
                    closed[0]
                        .extend(others.map(|it| &it.entry.id).filter(is_later).filter(is_closed));
                }
                if let Some((chat, head)) = promise.group
                    && let Some(log) = truth.logs.get(&chat)
                    && promise.barred.members.contains(&journal.account())
                {
                    // It may be added again before any key record shows that it has gone.
                    let entries = until_out(journal.account(), log, head)
                        .into_iter()
                        .take_while(|it| !brings_facts(it));
                    closed[1].extend(entries.map(|it| &it.entry.id).filter(is_later));
                }
            }
            if let Some(id) = self.ids_shown(who).find(|id| closed.iter().any(|it| it.contains(id)))
            {
                return Err(format!("P6: a message was shown behind a bar: {id:?} (d{})", who.0));
            }
            kept = [0, 1].map(|at| kept[at] + closed[at].len() as u64);
        }
        self.marks.insert("a barred device was kept from a message", kept[0]);
        self.marks.insert("a barred member was kept from a message", kept[1]);
        Ok(())
    }

    /// Its own votes then bar no one any more. A device that is lost by then never hears of it.
    fn was_outvoted(&self, who: Who) -> bool {
        let is_device = |id| self.actors.values().any(|it| it.id == Some(id));
        let is_bar = |it: &Event| matches!(*it, Event::Barred { by: Some(by) } if is_device(by));
        let is_listed = |id| self.wire.borrow().bars.outvoted.contains(&id);
        self.world.events(who).iter().any(is_bar)
            || self.actors.get(&who).and_then(|it| it.id).is_some_and(is_listed)
    }

    fn ids_shown(&self, who: Who) -> impl Iterator<Item = MessageId> {
        self.world.events(who).iter().filter_map(|event| match event {
            Event::Chat(ChatEvent::Message(message)) => Some(message.id),
            _ => None,
        })
    }
}
