//! What rests on the order of the link between two nodes. Each story is played as the link is, and
//! then with one kind of message overtaken, which it must notice.

use std::cell::Cell;
use std::rc::Rc;

use lanternpost_sim::{Frame, Setup, Straggler, Verdict, Who, World};
use lanternpost_store::{Outcome, Placed, Query};
use lanternpost_wire::{ChatId, FromNode, Notice, VERSION, Version};

const SHARDS: u16 = 8;
const LATE_MS: u64 = 400;

/// Ada's account and her gateway are on one node, and her conversation with bo is on another.
struct Apart {
    world: World,
    ada: Who,
    bo: Who,
    /// How ada names bo.
    name: String,
    chat: ChatId,
}

fn apart(replicas: u8) -> Apart {
    apart_at(VERSION, replicas)
}

fn apart_at(version: Version, replicas: u8) -> Apart {
    apart_after(version, replicas, |_, _| ())
}

/// The same, but that ada can reach neither her one home node nor her conversation's.
fn visiting() -> Apart {
    let mut it = apart_after(VERSION, 1, |world, ada| {
        let shard = world.keys(ada).0.shard(SHARDS);
        world.set_reachable(world.leader(shard).expect("it has a leader"), false);
        world.restart(ada);
        world.run_for(10_000);
        world.sync(ada);
    });
    it.world.set_reachable(it.world.leader(it.chat.shard(SHARDS)).expect("it has a leader"), false);
    it.world.run_for(10_000);
    it
}

fn apart_after(version: Version, replicas: u8, prepare: fn(&mut World, Who)) -> Apart {
    let mut world = World::founded_by(
        version,
        1,
        Setup { replicas, shards: SHARDS, workers: 4, threads: true, ..Setup::default() },
    );
    world.run_for(15_000);
    let ada = world.sign_up("ada").0;
    prepare(&mut world, ada);
    let account = world.keys(ada).0;
    let candidate = |n| {
        let bo = world.sign_up(&format!("bo{n}")).0;
        world.run_for(1_000);
        let chat = ChatId::direct(&account, &world.keys(bo).0);
        let near = [world.leader(account.shard(SHARDS))?, world.nodes_of(ada)[0]];
        (!near.contains(&world.leader(chat.shard(SHARDS))?)).then(|| (bo, format!("@bo{n}"), chat))
    };
    let (bo, name, chat) = (0..100).find_map(candidate).expect("some conversation is elsewhere");
    Apart { world, ada, bo, name, chat }
}

/// What ada is shown, if bo writes as soon as her return has told her that nothing has moved.
fn shown_after_a_return(apart: Apart, straggler: Option<Straggler>) -> Vec<String> {
    let Apart { mut world, ada, bo, name, .. } = apart;
    world.say(ada, &name, "hello");
    world.say(bo, "@ada", "before");
    world.run_for(1_000);
    let earlier = world.shown(ada).len();
    world.set_online(ada, false);
    world.run_for(1_000);

    world.set_straggler(straggler.map(|it| (it, LATE_MS)));
    world.set_online(ada, true);
    world.sync(ada);
    world.say(bo, "@ada", "after");
    world.run_for(10 * LATE_MS);
    world.shown(ada).split_off(earlier)
}

#[test]
fn presence_precedes_rounds_so_a_device_that_has_just_returned_misses_no_push() {
    assert_eq!(shown_after_a_return(visiting(), None), ["after"]);
    assert_eq!(shown_after_a_return(visiting(), Some(Straggler::Presence)), [""; 0]);
    // Until version 6 there are no homes, so every device is a visitor.
    assert_eq!(shown_after_a_return(apart_at(5, 3), None), ["after"]);
    assert_eq!(shown_after_a_return(apart_at(5, 3), Some(Straggler::Presence)), [""; 0]);
}

#[test]
fn a_device_that_returns_to_its_home_needs_no_presence() {
    assert_eq!(shown_after_a_return(apart(3), Some(Straggler::Presence)), ["after"]);
}

/// How many of her own three messages ada is pushed. Either way, each is held once.
fn echoes(straggler: Option<Straggler>) -> u32 {
    let Apart { mut world, ada, bo, name, .. } = apart(3);
    world.say(ada, &name, "0");
    world.run_for(1_000);
    let echoes = Rc::new(Cell::new(0));
    let count = echoes.clone();
    world.filter(move |who, frame| {
        let is_push = matches!(frame, Frame::Down(FromNode::Notice(Notice::Entry(_)), _));
        count.set(count.get() + u32::from(who == ada && is_push));
        Verdict::Pass
    });

    world.set_straggler(straggler.map(|it| (it, LATE_MS)));
    for text in ["1", "2", "3"] {
        world.say(ada, &name, text);
    }
    world.run_for(2 * LATE_MS);
    assert_eq!(world.texts(ada, &name), ["0", "1", "2", "3"]);
    assert_eq!(world.texts(bo, "@ada"), ["0", "1", "2", "3"]);
    echoes.get()
}

#[test]
fn answers_precede_pushes_so_a_sender_is_not_pushed_its_own_message() {
    assert_eq!([None, Some(Straggler::Answer)].map(echoes), [0, 3]);
}

/// How many cuts have ada's device set at her conversation's shard, without the registration at her
/// account's shard by which a removal would reach it. The follower is far from the first of those.
fn cuts_with_an_effect_but_not_its_cause(straggler: Option<Straggler>) -> usize {
    let mut torn = 0;
    for offset_ms in [0, 120, 240, 360] {
        // From version 6 on, a restored shard collects its registrations, which hides a torn cut.
        let Apart { mut world, ada, name, chat, .. } = apart_at(5, 1);
        let (account, shard) = (world.keys(ada).0, chat.shard(SHARDS));
        world.follow();
        world.delay_backups(world.leader(shard).expect("it has a leader"), 250);
        world.set_straggler(straggler.map(|it| (it, LATE_MS)));
        world.run_for(1_000 + offset_ms);
        world.say(ada, &name, "hello");
        world.crash(ada);
        let cuts = [(); 6].map(|()| {
            world.run_for(250);
            world.backup_so_far()
        });
        let states = cuts.map(|backup| {
            world.restore(&backup);
            world.run_for(3_000);
            let device_set = world.query(&Query::Published { shard, accounts: vec![account] });
            let shards = world.query(&Query::Shards { account });
            let has_cause = matches!(shards, Some(Ok(Outcome::Shards(at))) if at.contains(&shard));
            (matches!(device_set, Some(Ok(Outcome::Answer(_)))), has_cause)
        });
        assert_eq!(states[5], (true, true), "the last cut lacks the conversation");
        torn += states.iter().filter(|it| **it == (true, false)).count();
    }
    torn
}

#[test]
fn markers_precede_later_work_so_no_cut_holds_an_effect_without_its_cause() {
    assert_eq!(cuts_with_an_effect_but_not_its_cause(None), 0);
    assert!(cuts_with_an_effect_but_not_its_cause(Some(Straggler::Marker)) > 0);
}
