//! Quotas, group requests and muting.

use lanternpost_identity::AccountId;
use lanternpost_store::{
    AccountLimits, Change, Command, Consent, GroupRequest, Outcome, Placed, Quota, ShardCursor,
    Usage,
};
use lanternpost_wire::limits::{MAX_GROUP_REQUESTS, STRANGERS_GROUPS_PER_DAY};
use lanternpost_wire::{Body, ChatId, Denial, Limit, Origin, Stance, Taken};
use rand::RngExt;

use crate::people::{Pen, Person, first_key, group, saved};
use crate::world::{SHARDS, World};

const MIB: u64 = 1 << 20;

fn charge(w: &mut World, account: AccountId, usage: Usage, defaults: AccountLimits) -> Quota {
    let (shard, usage) = (account.shard(SHARDS), vec![(account, usage)]);
    match w.apply(Command::Charge { shard, usage, defaults, at_ms: w.now_ms }) {
        Ok(Outcome::Quotas(quotas)) => quotas[0].1,
        other => panic!("not quotas: {other:?}"),
    }
}

#[test]
fn a_removal_frees_room_but_staged_ones_free_ever_less() {
    let w = &mut World::new(1);
    let limits = AccountLimits { total_bytes: 100 * MIB, ..Default::default() };
    let mut ann = Person::new(w, 1);
    let fill = |w: &mut World, ann: &Person| {
        let mut quota = *ann.session(w, &ann.devices[0]).unwrap().quota;
        let usage = Usage { bytes: MIB, chats: 0, removal_index: quota.removal_index };
        let mut stored_mib = 0;
        while quota.obstacle(Default::default(), &limits, w.now_ms).is_none() {
            (quota, stored_mib) = (charge(w, ann.id, usage, limits), stored_mib + 1);
        }
        stored_mib
    };
    let mut rooms = vec![fill(w, &ann)];
    for _ in 0..4 {
        ann.add(w);
        ann.remove(w, ann.devices.len() - 1);
        rooms.push(fill(w, &ann));
    }
    assert_eq!(rooms, [100, 50, 50, 1, 1]);
}

#[test]
fn what_a_thief_used_is_forgiven_even_if_it_is_reported_late() {
    let w = &mut World::new(2);
    let limits = AccountLimits { burst_bytes: MIB, bytes_per_s: 1, ..Default::default() };
    let mut ann = Person::new(w, 2);
    let (loot, wanted) = (Usage { bytes: 20 << 30, chats: 1 << 20, removal_index: 0 }, 1);
    let call = (Usage { chats: wanted, ..Default::default() }, Usage::default());
    assert!(charge(w, ann.id, loot, limits).obstacle(call, &limits, w.now_ms).is_some());
    ann.remove(w, 1);
    assert_eq!(charge(w, ann.id, loot, limits).obstacle(call, &limits, w.now_ms), None);
}

fn request(w: &mut World, account: AccountId, from: AccountId) -> Result<(), Limit> {
    let request = GroupRequest { account, from, chat: ChatId(w.rng.random()), at_ms: w.now_ms };
    match w.apply(Command::GroupRequest { request, answered: Vec::new() }) {
        Ok(_) => Ok(()),
        Err(Denial::Unwelcome { limit, .. }) => Err(limit),
        Err(other) => panic!("not a limit: {other:?}"),
    }
}

#[test]
fn many_strangers_together_are_limited_too_but_contacts_are_not() {
    let w = &mut World::new(3);
    let account = Person::new(w, 1).id;
    let strangers: Vec<_> = (0..300).map(|_| AccountId(w.rng.random())).collect();
    let tries = strangers.iter().flat_map(|from| [*from; MAX_GROUP_REQUESTS + 1]);
    let admitted = tries.filter(|from| request(w, account, *from).is_ok()).count();
    assert_eq!(admitted as u64, STRANGERS_GROUPS_PER_DAY);
    let [first, .., last] = strangers[..] else { unreachable!() };
    assert!(matches!(request(w, account, last), Err(Limit::Strangers { .. })));

    w.apply(Command::SetStance { account, by: None, taken: taken(first, Stance::Known, 0) })
        .unwrap();
    assert!((0..100).all(|_| request(w, account, first).is_ok()));
    w.apply(Command::SetStance { account, by: None, taken: taken(first, Stance::Blocked, 0) })
        .unwrap();
    w.now_ms += 60_000;
    let results = [first, last].map(|from| request(w, account, from));
    assert_eq!(results, [Err(Limit::Requests), Ok(())]);
}

/// Follows what has moved for one account in one conversation's shard.
struct Device(AccountId, ChatId, ShardCursor);

impl Device {
    fn heads(&mut self, w: &mut World) -> Vec<u64> {
        let Self(account, chat, _) = *self;
        let shard = chat.shard(SHARDS);
        let heads;
        (heads, self.2) = w.moved(shard, account, self.2);
        heads.iter().filter(|head| head.chat == chat).map(|head| head.seq).collect()
    }
}

fn taken(other: AccountId, stance: Stance, turn: u64) -> Taken {
    Taken { other, stance, turn }
}

fn is_pushed(w: &mut World, pen: &mut Pen, to: AccountId) -> bool {
    saved(pen.say(w));
    matches!(&w.change, Some(Change::Entry { audience, .. }) if audience.contains(&to))
}

#[test]
fn a_muted_conversation_is_neither_pushed_nor_listed_until_it_is_unmuted() {
    let w = &mut World::new(4);
    let [pest, ann] = [(); 2].map(|()| Person::new(w, 1));
    let (chat, account) = (ChatId::direct(&pest.id, &ann.id), ann.id);
    let intent = |consent| Command::Consent { chat, is_direct: true, account, consent };
    w.apply(intent(Consent::Stance(taken(pest.id, Stance::Blocked, 0)))).unwrap();
    let key = first_key(w, chat, Origin::Direct, &[pest.id, account]);
    let (mut p, mut a) = (pest.pen(w, 0, chat), ann.pen(w, 0, chat));
    saved(p.write(w, key));
    let mut device = Device(account, chat, ShardCursor::default());
    assert!(!is_pushed(w, &mut p, account));
    assert!(device.heads(w).is_empty());

    // Her own messages still reach her other devices.
    a.generation = 1;
    assert!(is_pushed(w, &mut a, account));
    assert_eq!(device.heads(w), [3]);
    for _ in 0..3 {
        assert!(!is_pushed(w, &mut p, account) && device.heads(w).is_empty());
    }

    let [mut other] = std::iter::repeat_with(|| group(w, [&ann]))
        .find(|[pen]| pen.chat.shard(SHARDS) == chat.shard(SHARDS))
        .unwrap();
    device.heads(w);
    assert!(!is_pushed(w, &mut p, account));
    saved(other.say(w));
    assert!(device.heads(w).is_empty());
    w.apply(intent(Consent::Stance(taken(pest.id, Stance::Stranger, 0)))).unwrap();
    assert_eq!(device.heads(w), [7]);
    assert!(is_pushed(w, &mut p, account));
}

#[test]
fn a_block_mutes_only_unanswered_groups_and_a_wish_opens_none() {
    let w = &mut World::new(5);
    let [pest, ann, outsider] = [(); 3].map(|()| Person::new(w, 1));
    let intent =
        |chat, account, consent| Command::Consent { chat, is_direct: false, account, consent };
    let [[mut unanswered, mut late], [mut accepted, _], [mut written, mut own]] =
        [(); 3].map(|()| group(w, [&pest, &ann]));
    w.apply(intent(accepted.chat, ann.id, Consent::Accept)).unwrap();
    own.generation = 1;
    saved(own.say(w));
    w.apply(intent(
        unanswered.chat,
        ann.id,
        Consent::Stance(taken(outsider.id, Stance::Blocked, 0)),
    ))
    .unwrap();
    assert!(is_pushed(w, &mut unanswered, ann.id), "it was muted for one who did not add her");
    let heard = [&mut unanswered, &mut accepted, &mut written].map(|pen| {
        w.apply(intent(pen.chat, ann.id, Consent::Stance(taken(pest.id, Stance::Blocked, 0))))
            .unwrap();
        is_pushed(w, pen, ann.id)
    });
    assert_eq!(heard, [false, true, true]);
    late.generation = 1;
    saved(late.say(w));
    assert!(is_pushed(w, &mut unanswered, ann.id));

    w.apply(intent(written.chat, outsider.id, Consent::Accept)).unwrap();
    let read = w.read(outsider.id, crate::world::everything(written.chat));
    assert_eq!(read, Err(Denial::NoSuchChat));
}

#[test]
fn an_answer_outlasts_the_device_that_wrote_it() {
    let w = &mut World::new(7);
    let (pest, mut ann) = (Person::new(w, 1), Person::new(w, 2));
    let [mut theirs, _] = group(w, [&pest, &ann]);
    let (chat, mut old) = (theirs.chat, ann.pen(w, 1, theirs.chat));
    let tip = saved(old.say(w)).tip;
    ann.remove(w, 1);
    w.tell();
    let mut own = ann.pen(w, 0, chat);
    saved(own.write(w, Body::ChainEnd { device: old.caller.device, tip, last_fact: None }));
    let consent = Consent::Stance(taken(pest.id, Stance::Blocked, 0));
    w.apply(Command::Consent { chat, is_direct: false, account: ann.id, consent }).unwrap();
    theirs.rekey(w, &[], &[]);
    assert!(is_pushed(w, &mut theirs, ann.id), "a group that she has written in was muted");
}

#[test]
fn a_full_request_can_still_lose_members() {
    let w = &mut World::new(6);
    let [pest, ann, bob] = [(); 3].map(|()| Person::new(w, 1));
    let [mut p, ..] = group(w, [&pest, &ann, &bob]);
    let refusal = (0..1100).find_map(|_| p.write(w, p.message(64 << 10)).err());
    assert!(matches!(refusal, Some(Denial::Limit(Limit::Unanswered { .. }))), "{refusal:?}");
    // Its founder can't accept it on the others' behalf.
    let consent = Consent::Accept;
    w.apply(Command::Consent { chat: p.chat, is_direct: false, account: pest.id, consent })
        .unwrap();
    assert!(p.say(w).is_err());
    p.rekey(w, &[], &[bob.id]);
    saved(p.write(w, Body::Leave));
}

#[test]
fn a_conversation_keeps_the_stance_of_the_later_turn() {
    let w = &mut World::new(8);
    let [pest, ann] = [(); 2].map(|()| Person::new(w, 1));
    let [mut pen, _] = group(w, [&pest, &ann]);
    use Stance::{Blocked, Stranger};
    let told = [(Stranger, 2), (Blocked, 1), (Blocked, 4), (Stranger, 3), (Stranger, 5)];
    let heard = told.map(|(stance, turn)| {
        let (chat, consent) = (pen.chat, Consent::Stance(taken(pest.id, stance, turn)));
        w.apply(Command::Consent { chat, is_direct: false, account: ann.id, consent }).unwrap();
        is_pushed(w, &mut pen, ann.id)
    });
    assert_eq!(heard, [true, true, false, false, true]);
}
