//! A conversation as an app sees it.

use std::collections::BTreeSet;

use lanternpost_identity::AccountId;
use lanternpost_wire::{Body, ChatId, Member, Members, Origin};

use crate::Ctx;
use crate::api::chat::{ChatInfo, ChatMember, GroupEvent, MemberChange};
use crate::chat::common::facts;
use crate::chat::conversation::Conversation;
use crate::chat::history::last_active_ms;
use crate::chat::keys::generation::Generation;
use crate::chat::schedule::Scheduler;

/// `None` if nothing is known of the members. `peer` is the other account, if it was named by one.
pub fn info(
    cx: &mut Ctx,
    scheduler: &mut Scheduler,
    chat: ChatId,
    peer: Option<AccountId>,
) -> Option<ChatInfo> {
    scheduler.read_title(cx, chat);
    let (me, conversation) = (cx.me().account, scheduler.get(&cx.db, chat));
    let members = best_known_members(cx, conversation, peer)?;
    let (left, group) = (members.get(&me).is_none(), members.origin != Origin::Direct);
    let (creator, roster) = (creator(members.origin), &conversation.members.roster);
    let added_by = creator.map(|creator| roster.added_by(&cx.db, chat, &me).unwrap_or(creator));
    let has_quit = roster.has_quit(&me);
    let was_demoted = roster.facts().is_some_and(|view| view.was_demoted == Some(true));
    let mut seniors = roster.facts().map(|view| view.state.admins()).unwrap_or_default();
    seniors.truncate(seniors.iter().position(|it| *it == me).unwrap_or(0));
    let named = |Member { account, admin }| ChatMember {
        account,
        name: facts::name_or_fetch(cx, account),
        admin,
    };
    let members: Vec<_> = members.list.into_iter().map(named).collect();
    for member in members.iter().filter(|it| it.name.is_empty()) {
        cx.contacts.unnamed_in.entry(member.account).or_default().insert(chat);
    }

    let title = match members.iter().find(|member| member.account != me).or(members.first()) {
        Some(other) if !group => format!("@{}", other.name),
        _ => conversation.members.roster.title.clone().unwrap_or_default(),
    };
    let log = &conversation.log;
    let (answered, last_seq, last_at_ms) =
        (log.answered, log.last_message, last_active_ms(&cx.db, log));
    Some(ChatInfo {
        chat,
        title,
        former_titles: conversation.members.former_titles(&cx.db),
        group,
        creator,
        added_by,
        has_quit,
        was_demoted,
        members,
        seniors,
        left,
        answered,
        last_seq,
        last_at_ms,
    })
}

pub fn creator(origin: Origin) -> Option<AccountId> {
    match origin {
        Origin::Group { creator, .. } => Some(creator),
        Origin::Direct => None,
    }
}

pub fn group_log(cx: &mut Ctx, scheduler: &mut Scheduler, chat: ChatId) -> Vec<GroupEvent> {
    scheduler.update(cx, chat, |cx, conversation, around| {
        let mut events = conversation.members.events(cx);
        for event in events.iter_mut().filter(|event| event.seq > 0) {
            let at = around.shared.history.place_of(cx, &conversation.log, event.seq, event.at_ms);
            event.seq = at.seq;
        }
        events
    })
}

/// The comings and goings in `log` that this account was there for.
pub fn member_changes(log: Vec<GroupEvent>) -> Vec<MemberChange> {
    log.iter().filter(|it| it.seq > 0).filter_map(GroupEvent::member_change).collect()
}

fn best_known_members(
    cx: &Ctx,
    conversation: &Conversation,
    peer: Option<AccountId>,
) -> Option<Members> {
    let (me, chat) = (cx.me().account, conversation.chat);
    if let Some(verified) = conversation.members.roster.members() {
        return Some(verified);
    }
    // Messages can show while the first record waits for a fact.
    if let Some((generation, _)) = Generation::after(&cx.db, chat, 0)
        && let Some(entry) = conversation.keys.unverified(&cx.db, generation)
        && let Body::Key(record) = &entry.body
        // Only a one-to-one conversation's id vouches for its members.
        && record.origin == Origin::Direct
    {
        return Members::stated(&chat, record).ok();
    }
    conversation.members.last_members(&cx.db).or_else(|| {
        let peer = peer.or((chat == ChatId::direct(&me, &me)).then_some(me))?;
        let accounts: Vec<_> = BTreeSet::from([me, peer]).into_iter().collect();
        Members::founded(Origin::Direct, &me, &accounts).ok()
    })
}
