//! A stolen device against its owner's groups: no resignation at once (G9), and the undoing of the rest.

use lanternpost_client::{ChatReply, Command, DeviceId, Error, GroupUndoing};
use lanternpost_sim::Setup;
use lanternpost_wire::limits::REMOVAL_WAIT_MS;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::admins::{appoint, demote, info, rename};
use super::restores::{leave, restore};
use super::*;

const HOUR_MS: u64 = 3_600_000;

/// A world whose nodes hold resignations, as real ones do.
pub(super) fn guarded(seed: u64) -> World {
    World::with(seed, Setup { holds_resignations: true, ..Setup::default() })
}

pub(super) fn pass(world: &mut World, ms: u64) {
    world.skip(ms);
    world.run_for(5_000);
}

/// Ada has had these devices for over three days, and runs a club with bob and cyd.
struct Club<const N: usize> {
    world: World,
    devices: [Who; N],
    shares: Vec<String>,
    bob: Who,
    chat: ChatId,
}

impl<const N: usize> Club<N> {
    fn new(seed: u64) -> Self {
        let mut world = guarded(seed);
        let (first, shares) = world.sign_up("ada");
        let [bob, _] = ["bob", "cyd"].map(|it| world.sign_up(it).0);
        let mut devices = vec![first];
        while devices.len() < N {
            devices.push(world.link(&devices));
        }
        let chat = world.create_group(first, "club", &["bob", "cyd"]);
        pass(&mut world, REMOVAL_WAIT_MS);
        devices.iter().chain([&bob]).for_each(|it| world.sync(*it));
        Self { world, devices: devices.try_into().expect("there are N"), shares, bob, chat }
    }

    /// In how many hours `change` can be repeated, or 0 if it has been made.
    fn hours_left(&mut self, who: Who, change: ChatCommand) -> u64 {
        self.world.sync(who);
        match self.world.call(who, Command::Chat(change)) {
            Ok(_) => 0,
            Err(Error::ResignsLater { wait_ms }) => wait_ms.div_ceil(HOUR_MS),
            Err(error) => panic!("{error}"),
        }
    }

    fn leave(&mut self, who: Who) -> u64 {
        self.hours_left(who, leave(self.chat))
    }
}

#[test]
fn one_device_resigns_only_after_three_days_even_if_it_is_the_only_one() {
    for way in 0..3 {
        let mut club = Club::<1>::new(1);
        let ([ada], chat) = (club.devices, club.chat);
        let hand_over = ChatCommand::HandOver { chat: chat.into(), to: Person::Name("bob".into()) };
        let change = [leave(chat), demote(chat, "ada"), hand_over][way].clone();
        club.world.chat(ada, appoint(chat, "bob"));
        assert_eq!(club.hours_left(ada, change.clone()), 72);
        pass(&mut club.world, 70 * HOUR_MS);
        assert_eq!(club.hours_left(ada, change.clone()), 2);
        pass(&mut club.world, 2 * HOUR_MS);
        assert_eq!(club.hours_left(ada, change), 0);
        assert_eq!(super::admins::admins(&mut club.world, club.bob, chat), "bob");
    }
}

#[test]
fn two_devices_resign_at_once_unless_the_thief_can_have_linked_either() {
    let mut club = Club::<2>::new(2);
    let [phone, stolen] = club.devices;
    let planted = club.world.link(&[stolen]);
    for who in [planted, stolen, planted, stolen] {
        assert_eq!(club.leave(who), 72);
    }
    assert_eq!(club.leave(phone), 0);
}

#[test]
fn a_thief_gains_nothing_by_removing_the_other_device_first() {
    let mut club = Club::<2>::new(3);
    let [phone, stolen] = club.devices;
    club.world.remove(&[stolen], phone);
    assert_eq!(club.leave(stolen), 72);
}

#[test]
fn a_request_goes_with_its_device() {
    let mut club = Club::<3>::new(4);
    let [phone, laptop, stolen] = club.devices;
    assert_eq!(club.leave(stolen), 72);
    club.world.remove(&[phone], stolen);
    pass(&mut club.world, REMOVAL_WAIT_MS);
    assert_eq!(club.leave(laptop), 72);
}

#[test]
fn a_barred_devices_request_seconds_nothing() {
    let mut club = Club::<4>::new(4);
    let [phone, laptop, stolen, lost] = club.devices;
    assert_eq!(club.leave(stolen), 72);
    let both = [stolen, lost].map(|it| club.world.keys(it).1.id());
    club.world.change(&[phone], Command::Remove(both.into()));
    assert_eq!(club.leave(laptop), 72);
}

#[test]
fn the_owners_request_serves_no_other_heir_and_lapses() {
    for is_lapsed in [false, true] {
        let mut club = Club::<2>::new(5);
        let [phone, stolen] = club.devices;
        assert_eq!(club.leave(phone), 72);
        pass(&mut club.world, if is_lapsed { 10 * REMOVAL_WAIT_MS } else { REMOVAL_WAIT_MS });
        if !is_lapsed {
            club.hours_left(stolen, appoint(club.chat, "cyd"));
        }
        assert_eq!(club.leave(stolen), 72);
    }
}

#[test]
fn the_shares_let_their_device_resign_for_an_hour() {
    for (is_late, is_recovered) in [(false, false), (true, false), (false, true)] {
        let mut club = Club::<1>::new(6);
        let ([mut ada], shares) = (club.devices, club.shares.clone());
        match is_recovered {
            true => ada = club.world.recover(&shares),
            false => drop(club.world.call(ada, Command::ShowShares(shares)).unwrap()),
        }
        if is_late {
            pass(&mut club.world, HOUR_MS);
        }
        assert_eq!(club.leave(ada), if is_late { 72 } else { 0 });
    }
}

#[test]
fn replacing_the_shares_gives_a_thief_no_say() {
    let mut club = Club::<2>::new(6);
    let [phone, stolen] = club.devices;
    club.world.replace_shares(phone, &club.shares).unwrap();
    assert_eq!(club.leave(stolen), 72);
}

#[test]
fn a_thief_cannot_empty_a_group_and_leave_it() {
    let mut club = Club::<2>::new(7);
    let ([_, stolen], chat) = (club.devices, club.chat);
    for name in ["bob", "cyd"] {
        club.world.chat(stolen, remove(chat, name));
    }
    assert_eq!(club.leave(stolen), 72);
}

#[test]
fn a_junior_admin_goes_at_once_unless_it_has_lately_changed_the_members() {
    for (has_acted, waited_ms, hours) in [(false, 0, 0), (true, 0, 72), (true, REMOVAL_WAIT_MS, 0)]
    {
        let mut club = Club::<1>::new(8);
        let ([ada], bob, chat) = (club.devices, club.bob, club.chat);
        club.world.chat(ada, appoint(chat, "bob"));
        if has_acted {
            club.hours_left(bob, remove(chat, "cyd"));
        }
        pass(&mut club.world, waited_ms);
        assert_eq!(club.leave(bob), hours);
    }
}

#[test]
fn a_member_and_the_founder_of_an_empty_group_leave_at_once() {
    let mut club = Club::<1>::new(9);
    let empty = club.world.create_group(club.devices[0], "notes", &[]);
    assert_eq!([club.leave(club.bob), club.hours_left(club.devices[0], leave(empty))], [0, 0]);
}

#[test]
fn a_restore_starts_the_wait_again() {
    let mut club = Club::<1>::new(10);
    let [ada] = club.devices;
    assert_eq!(club.leave(ada), 72);
    let backup = club.world.back_up_as_follower();
    pass(&mut club.world, 71 * HOUR_MS);
    restore(&mut club.world, &backup, &[]);
    pass(&mut club.world, 2 * HOUR_MS);
    assert_eq!(club.leave(ada), 70);
}

fn undoing(world: &mut World, who: Who, chat: ChatId, stolen: &[(DeviceId, u64)]) -> GroupUndoing {
    world.sync(who);
    match world.chat(who, ChatCommand::GroupUndoing { chat, stolen: stolen.into() }) {
        ChatReply::GroupUndoing(it) => it,
        other => panic!("{other:?}"),
    }
}

/// The title, the members, and the admins by rank.
fn shape(world: &mut World, who: Who, chat: ChatId) -> (String, Vec<String>, Vec<String>) {
    let info = info(world, who, chat);
    let name = |id| {
        info.members.iter().find(|it| it.account == id).expect("the store has it").name.clone()
    };
    let request = Request::GroupFacts { chat, after: Default::default(), bytes: None };
    let Answer::GroupFacts(page) = ask_as(world, who, request) else { panic!("no facts") };
    let mut group = lanternpost_group::Group::new(chat);
    let facts = page
        .facts
        .into_iter()
        .map(|it| lanternpost_group::Fact::from_trusted(it.bytes).expect("the store has it"));
    group.extend(facts).expect("the store has it");
    let mut members = Vec::from_iter(group.state().members().map(name));
    members.sort();
    (info.title.clone(), members, group.state().admins().into_iter().map(name).collect())
}

#[test]
fn a_thief_cannot_date_its_change_before_the_theft() {
    let mut club = Club::<2>::new(11);
    let ([phone, stolen], chat, world) = (club.devices, club.chat, &mut club.world);
    world.sign_up("mal");
    let theft = [(world.keys(stolen).1.id(), world.unix_ms())];
    world.skew_device_clock(stolen, -48 * HOUR_MS as i64);
    world.crash(stolen);
    world.restart(stolen);
    world.sync(stolen);
    world.chat(stolen, add(chat, "mal"));
    world.remove(&[phone], stolen);
    assert_eq!(undoing(world, phone, chat, &theft).steps.len(), 1);
    let ChatReply::GroupLog(log) = world.chat(phone, ChatCommand::GroupLog(chat.into())) else {
        panic!("no log")
    };
    assert!(log.last().is_some_and(|it| it.at_ms < theft[0].1), "the fact has its true date");
}

#[test]
fn an_undoing_keeps_what_the_owner_did_before_the_theft_and_others_did_meanwhile() {
    let mut club = Club::<2>::new(12);
    let ([phone, stolen], bob, chat, world) = (club.devices, club.bob, club.chat, &mut club.world);
    ["dee", "eve", "mal"].into_iter().for_each(|it| drop(world.sign_up(it)));
    for change in [add(chat, "dee"), appoint(chat, "bob")] {
        world.chat(stolen, change);
    }
    pass(world, HOUR_MS);
    let theft = [(world.keys(stolen).1.id(), world.unix_ms())];
    for change in [add(chat, "mal"), remove(chat, "cyd")] {
        world.chat(stolen, change);
    }
    world.sync(bob);
    for change in [add(chat, "eve"), add(chat, "cyd"), remove(chat, "cyd")] {
        world.chat(bob, change);
    }
    world.remove(&[phone], stolen);
    for step in undoing(world, phone, chat, &theft).steps {
        world.chat(phone, step);
    }
    let (_, members, admins) = shape(world, phone, chat);
    assert_eq!([members.join(" "), admins.join(" ")], ["ada bob dee eve", "ada bob"]);
}

/// Ada is the senior admin of one group and a junior one of another. For under three days a thief
/// with her tablet, a device that it links, and two accomplices try changes at random. One of those is
/// a member already. She then removes the thief's devices, and makes the steps that the undoing names.
#[test]
fn random_thieves_leave_no_trace_in_groups() {
    let (mut steps_made, mut resignations_held) = (0, 0);
    for seed in 0..24 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let Club { mut world, devices: [phone, stolen], shares, bob, chat: own } = Club::new(seed);
        let world = &mut world;
        let [_, max, mal] = ["dee", "max", "mal"].map(|it| world.sign_up(it).0);
        let other = world.create_group(bob, "choir", &["ada", "cyd", "dee", "max"]);
        for change in [add(own, "dee"), add(own, "max"), appoint(own, "cyd"), appoint(own, "dee")] {
            world.chat(phone, change);
        }
        for change in [appoint(other, "ada"), appoint(other, "cyd"), appoint(other, "dee")] {
            world.chat(bob, change);
        }
        pass(world, REMOVAL_WAIT_MS);
        let before = [own, other].map(|chat| shape(world, bob, chat));
        let (since_ms, planted) = (world.unix_ms(), world.link(&[stolen]));

        let mut has_only_left = false;
        for _ in 0..40 {
            let chat = *[own, own, other].choose(rng).unwrap();
            let who = *[stolen, stolen, planted, max, mal].choose(rng).unwrap();
            let name = *["ada", "bob", "cyd", "dee", "max", "mal", "mal"].choose(rng).unwrap();
            let change = match rng.random_range(0..9) {
                0 | 1 => add(chat, name),
                2 | 3 => appoint(chat, name),
                4 => remove(chat, name),
                5 => demote(chat, name),
                6 => rename(chat, &format!("{name}'s {}", rng.random_range(0..99))),
                7 => ChatCommand::HandOver { chat: chat.into(), to: Person::Name(name.into()) },
                // An accomplice who leaves has only left.
                _ if [max, mal].contains(&who) => continue,
                _ => leave(chat),
            };
            world.sync(who);
            let result = world.call(who, Command::Chat(change));
            resignations_held += usize::from(matches!(result, Err(Error::ResignsLater { .. })));
            let is_ada = |it: &lanternpost_client::ChatMember| it.name == "ada" && it.admin;
            has_only_left |= !info(world, bob, other).members.iter().any(is_ada);
            pass(world, rng.random_range(0..HOUR_MS));
        }

        let theft = [stolen, planted].map(|it| (world.keys(it).1.id(), since_ms));
        world.call(phone, Command::Recover { shares, label: "first".into() }).unwrap();
        for (chat, before) in [own, other].into_iter().zip(before) {
            let steps = undoing(world, phone, chat, &theft).steps;
            if chat == other && has_only_left {
                // A junior admin who has touched no one else's place can go at once. Only bob can mend that.
                let (_, members, admins) = shape(world, bob, chat);
                let others =
                    |all: Vec<String>| Vec::from_iter(all.into_iter().filter(|it| it != "ada"));
                assert_eq!(
                    [members, admins].map(others),
                    [before.1, before.2].map(others),
                    "seed {seed}"
                );
                continue;
            }
            for step in steps {
                world.chat(phone, step);
                steps_made += 1;
            }
            assert_eq!(shape(world, phone, chat), before, "seed {seed}");
            let again = undoing(world, phone, chat, &theft);
            assert!(again.steps.is_empty() && again.acts.iter().all(|it| !it.1), "seed {seed}");
            let id = chat.to_string();
            world.say(phone, &id, "after");
            world.sync(mal);
            assert!(world.texts(bob, &id).contains(&"after".into()), "seed {seed}");
            assert!(!world.shown(mal).contains(&"after".into()), "seed {seed}");
        }
    }
    assert!(steps_made > 100 && resignations_held > 50, "{steps_made} {resignations_held}");
}

#[test]
fn a_request_that_any_device_has_withdrawn_counts_for_nothing() {
    for withdrawer in 0..2 {
        let mut club = Club::<3>::new(7);
        let ([phone, _, stolen], chat) = (club.devices, club.chat);
        assert_eq!(club.leave(phone), 72);
        club.world.call(club.devices[withdrawer], Command::WithdrawResignation(chat)).unwrap();
        pass(&mut club.world, REMOVAL_WAIT_MS);
        assert_eq!(club.leave(stolen), 72);
        if withdrawer == 1 {
            club.world.sync(phone);
            let error = club.world.call(phone, Command::Chat(leave(chat))).unwrap_err();
            assert!(!error.may_end() && error.to_string().contains("called this off"), "{error}");
        }
        assert_eq!(club.leave(phone), 0);
    }
}
