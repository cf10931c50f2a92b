//! Conversations, on real nodes in virtual time.

mod admins;
mod between_restores;
mod by_hand;
mod catching_up;
mod clocks;
mod collusion;
mod file_link;
mod first_sight;
mod forged_facts;
mod forks;
mod groups;
mod held;
mod homes;
mod hostile;
mod keys;
mod lost_epoch_keys;
mod lost_epochs;
mod lost_joinings;
mod lost_leavings;
mod missed;
mod new_admins;
mod old_groups;
mod old_losses;
mod one_shard_down;
mod order;
mod past_admins;
mod receiving;
mod removal;
mod restores;
mod round_trips;
mod sending;
mod signals;
mod slow_lines;
mod starting_over;
mod succession;
mod thieves;
mod titles;
mod turns;
mod versions;

use lanternpost_client::{ChatCommand, ChatEvent, ChatId, ChatRef, Event, Person, SendStatus};
use lanternpost_identity::Journal;
use lanternpost_sim::{Frame, Verdict, Who, World};
use lanternpost_wire::{
    Answer, Append, Body, End, Entry, Filter, FromNode, MessageId, Notice, Read, Request, Stored,
};

const NAMES: [&str; 4] = ["ada", "bob", "cyd", "dee"];

/// A world with one device for each of the first `N` of [`NAMES`].
fn people<const N: usize>(seed: u64) -> (World, [Who; N]) {
    let mut world = World::new(seed, 3);
    let devices = std::array::from_fn(|at| world.sign_up(NAMES[at]).0);
    (world, devices)
}

/// As [`people`], all in ada's group `club`.
fn club<const N: usize>(seed: u64) -> (World, [Who; N], ChatId) {
    let (mut world, devices) = people::<N>(seed);
    let chat = world.create_group(devices[0], "club", &NAMES[1..N]);
    devices.iter().for_each(|&who| world.sync(who));
    (world, devices, chat)
}

fn add(chat: ChatId, name: &str) -> ChatCommand {
    ChatCommand::AddToGroup { chat: ChatRef::Id(chat), people: vec![Person::Name(name.into())] }
}

fn remove(chat: ChatId, name: &str) -> ChatCommand {
    ChatCommand::RemoveFromGroup {
        chat: ChatRef::Id(chat),
        people: vec![Person::Name(name.into())],
    }
}

fn numbered(count: usize) -> Vec<String> {
    (0..count).map(|number| number.to_string()).collect()
}

/// Sends all of `texts` at once, and waits until they are saved.
fn say_all(world: &mut World, who: Who, chat: &str, texts: &[String]) {
    let tickets: Vec<_> = texts.iter().map(|text| world.start_send(who, chat, text)).collect();
    for ticket in tickets {
        assert_eq!(world.finish_send(ticket).status, SendStatus::Saved);
    }
}

/// How a device's unconfirmed sends have ended.
fn settled(world: &World, who: Who) -> Vec<(MessageId, bool)> {
    let end = |event: &Event| match event {
        Event::Chat(ChatEvent::Settled { id, status, .. }) => {
            Some((*id, *status == SendStatus::Saved))
        }
        _ => None,
    };
    world.events(who).iter().filter_map(end).collect()
}

/// One call with a device's keys, behind its back.
fn ask_as(world: &mut World, who: Who, request: Request) -> Answer {
    let (account, keys) = world.keys(who);
    world.ask(1, account, &keys, request).expect("the store answers")
}

/// The log as the store gives it to `who`.
fn log(world: &mut World, who: Who, chat: ChatId) -> Vec<Stored> {
    let read = Read {
        chat,
        after: 0,
        until: u64::MAX,
        from: End::Oldest,
        filter: Filter::All,
        limit: 4096,
        bytes: None,
    };
    let Answer::Page(page) = ask_as(world, who, Request::Read(read)) else { panic!("not a page") };
    page.entries
}

/// An account's journal, from the facts that the store gives `who`.
fn journal(world: &mut World, who: Who) -> Journal {
    let account = world.keys(who).0;
    let Answer::Facts(page) = ask_as(world, who, Request::Facts { account, after: 0 }) else {
        panic!("not facts")
    };
    let mut journal = Journal::new(account);
    journal.insert(&mut lanternpost_identity::MemoryKv::new(), page.facts);
    journal
}

/// The entry that `who` would sign after its last one in `log`, at the place after the log's end.
fn forge(world: &mut World, who: Who, log: &[Stored], body: impl FnOnce(&Entry) -> Body) -> Stored {
    let keys = world.keys(who).1;
    let last = log.iter().rfind(|it| it.entry.device == keys.id()).expect("it has written there");
    let seq = log.len() as u64 + 1;
    let (n, prev, id) =
        (last.entry.n + 1, last.entry.hash(), MessageId(u128::from(seq).to_le_bytes()));
    let mut entry = Entry { n, prev, id, ..(*last.entry).clone() };
    entry.body = body(&entry);
    entry.sign(keys.signing());
    Stored {
        seq,
        prev_seq: last.seq,
        at_ms: 0,
        hash: Default::default(),
        entry: entry.into(),
        hints: Vec::new(),
        seal: None,
        uptime: None,
    }
}

/// It has no running hash, as a lying store may choose, so the device can't tell it by that.
fn push(world: &mut World, who: Who, stored: &Stored) {
    let stored = Stored { hash: Default::default(), ..stored.clone() };
    world.inject(who, &FromNode::Notice(Notice::Entry(stored)));
    world.run_for(200);
}

/// Edits answers so that a device reads its conversations again, once.
fn false_fork() -> impl FnMut(&mut Answer) {
    let mut has_lied = false;
    move |answer| match answer {
        Answer::ChangesSince(moved) if !has_lied => {
            moved.heads.iter_mut().for_each(|it| it.hash.0[0] ^= 1)
        }
        Answer::Checked(checked) if !std::mem::replace(&mut has_lied, true) => checked.held.clear(),
        _ => {}
    }
}

/// Keeps the entries that `hidden` picks from `victim`, in pushes and in pages.
fn withhold(world: &mut World, victim: Who, hidden: impl Fn(&Stored) -> bool + 'static) {
    world.filter(move |who, frame| match frame {
        Frame::Down(FromNode::Notice(Notice::Entry(stored)), _)
            if who == victim && hidden(stored) =>
        {
            Verdict::Drop
        }
        frame => {
            if let Some(entries) = fetched(frame).filter(|_| who == victim) {
                entries.retain(|stored| !hidden(stored));
            }
            Verdict::Pass
        }
    });
}

/// The entries of a page, or of a backlog.
fn fetched(frame: Frame<'_>) -> Option<&mut Vec<Stored>> {
    match frame {
        Frame::Down(FromNode::Answer { result: Ok(Answer::Page(page)), .. }, _) => {
            Some(&mut page.entries)
        }
        Frame::Down(FromNode::Answer { result: Ok(Answer::ChangesSince(moved)), .. }, _) => {
            Some(&mut moved.backlog)
        }
        _ => None,
    }
}

/// Does `verdict` to the appends of `sender` that `picked` accepts.
fn on_appends(
    world: &mut World,
    sender: Who,
    verdict: Verdict,
    mut picked: impl FnMut(&mut Append) -> bool + 'static,
) {
    world.filter(move |who, frame| match frame {
        Frame::Up(call) if who == sender => match &mut call.request {
            Request::Append(append) | Request::ChangeGroup { append, .. } => {
                if picked(append) {
                    verdict
                } else {
                    Verdict::Pass
                }
            }
            _ => Verdict::Pass,
        },
        _ => Verdict::Pass,
    });
}

/// Loses the answers to the appends of `sender`.
fn lose_answers(world: &mut World, sender: Who) {
    world.filter(move |who, frame| match frame {
        Frame::Down(_, Some(Request::Append(_) | Request::ChangeGroup { .. })) if who == sender => {
            Verdict::Drop
        }
        _ => Verdict::Pass,
    });
}

/// Has the store refuse every fact that is given back to it.
fn refuse_returns(world: &mut World) {
    world.filter(|_, frame| {
        if let Frame::Up(lanternpost_wire::Call {
            request: Request::ReturnFacts { facts, .. },
            ..
        }) = frame
        {
            facts.iter_mut().for_each(|fact| fact.receipt = Default::default());
        }
        Verdict::Pass
    });
}
