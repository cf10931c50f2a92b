//! A conversation as an app sees it.

use std::collections::BTreeSet;

use lanternpost_identity::AccountId;
use lanternpost_wire::{Body, ChatId, Member, Members, Origin};

use crate::Ctx;
use crate::chat::api::{ChatInfo, ChatMember, MemberChange};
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
    let has_quit = roster.left_at(&me).is_some();
    let named = |Member { account, admin }| ChatMember { account, name: name(cx, account), admin };
    let members: Vec<_> = members.list.into_iter().map(named).collect();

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
        group,
        creator,
        added_by,
        has_quit,
        members,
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

pub fn member_changes(cx: &mut Ctx, scheduler: &mut Scheduler, chat: ChatId) -> Vec<MemberChange> {
    let roster = &scheduler.get(&cx.db, chat).members.roster;
    let changes = roster.is_group().then(|| roster.changes(&cx.db, chat, &cx.me().account));
    let named = |(seq, account, by): (_, _, Option<_>)| MemberChange {
        seq,
        name: name(cx, account),
        added_by: by.map(|admin| name(cx, admin)),
    };
    changes.into_iter().flatten().map(named).collect()
}

/// Empty until the account's facts have come, which this asks for.
fn name(cx: &mut Ctx, account: AccountId) -> String {
    let name = facts::name(cx, account);
    if name.is_empty() {
        cx.want_facts(account);
    }
    name
}

fn best_known_members(
    cx: &Ctx,
    conversation: &Conversation,
    peer: Option<AccountId>,
) -> Option<Members> {
    let (me, chat) = (cx.me().account, conversation.chat);
    if let Some(verified) = conversation.members.roster.members(u64::MAX) {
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
    // They may be from a restored log, which lacked this account's departure.
    let has_gone = conversation.members.ledger().has_departed(&cx.db, &me);
    let last = conversation.members.last_members(&cx.db);
    last.map(|it| if has_gone { it.after_leave(&me).unwrap_or(it) } else { it }).or_else(|| {
        let peer = peer.or((chat == ChatId::direct(&me, &me)).then_some(me))?;
        let accounts: Vec<_> = BTreeSet::from([me, peer]).into_iter().collect();
        Members::founded(Origin::Direct, &me, &accounts).ok()
    })
}
