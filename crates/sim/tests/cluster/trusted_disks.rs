//! What follows `trust-disk` when a shard has lost the end of its log, and others have not.

use lanternpost_client::{ChangeStatus, Command, Error, Reply, SendStatus, SignUp, Stance};
use lanternpost_replica::{Admin, ShardId};
use lanternpost_sim::{Setup, Who, World};
use lanternpost_store::{Claim, Placed};
use lanternpost_wire::NodeId;

const SHARDS: u16 = 16;

fn cluster(seed: u64) -> World {
    World::with(seed, Setup { nodes: 7, shards: SHARDS, ..Setup::default() })
}

fn homes(world: &World, shard: ShardId) -> Vec<NodeId> {
    let node = world.node_ids().into_iter().find_map(|id| world.node(id)).expect("a node runs");
    node.host().map().expect("it has the map").placement[usize::from(shard)].clone()
}

fn shard_of(world: &mut World, who: Who) -> ShardId {
    world.keys(who).0.shard(SHARDS)
}

/// Makes groups until one is on a shard that is `wanted`, and returns its title.
fn group(
    world: &mut World,
    who: Who,
    with: &[&str],
    wanted: impl Fn(&World, ShardId) -> bool,
) -> String {
    let mut titles = (0..200).map(|_| {
        let title = format!("club {}", world.now_ms());
        let shard = world.create_group(who, &title, with).shard(SHARDS);
        wanted(world, shard).then_some(title)
    });
    titles.find_map(|title| title).expect("no shard is of the kind wanted")
}

/// Whether a shard outlasts the loss of `lost`.
fn spared_by(lost: ShardId) -> impl Fn(&World, ShardId) -> bool {
    move |world, shard| {
        let (own, doomed) = (homes(world, shard), homes(world, lost));
        doomed[1..].iter().filter(|node| own.contains(node)).count() < 2
    }
}

/// Has `shard` go on from a replica that missed all that `meanwhile` did.
fn lose_end<T>(world: &mut World, shard: ShardId, meanwhile: impl FnOnce(&mut World) -> T) -> T {
    let homes = homes(world, shard);
    let result = go_back(world, shard, meanwhile);
    assert!(world.run_until(20_000, |world| world.is_serving()));
    homes[1..].iter().for_each(|node| world.admin(homes[0], Admin::Remove(*node)));
    world.run_for(20_000);
    result
}

/// As `lose_end`, up to the operator's word.
fn go_back<T>(world: &mut World, shard: ShardId, meanwhile: impl FnOnce(&mut World) -> T) -> T {
    let homes = homes(world, shard);
    let (late, gone) = (homes[0], homes[1..].to_vec());
    world.kill_node(late);
    world.run_for(3_000);
    let result = meanwhile(world);
    world.run_for(1_000);
    gone.iter().for_each(|node| world.kill_node(*node));
    world.start_node(late);
    world.run_for(3_000);
    force_recovery(world);
    result
}

fn force_recovery(world: &mut World) {
    let gone = Vec::from_iter(world.node_ids().into_iter().filter(|id| world.node(*id).is_none()));
    world.trust_disks(&gone);
}

fn fill(world: &mut World, who: Who, chat: &str) {
    (0..100).for_each(|_| _ = world.say(who, chat, "filler"));
}

#[test]
fn new_messages_of_a_shard_that_went_back_are_pushed() {
    for seed in 0..3 {
        let mut world = cluster(seed);
        let people = ["ada", "bob", "cyd", "dan"].map(|name| world.sign_up(name).0);
        let lost = 3;
        let on_it = |_: &World, shard| shard == lost;
        let padding = group(&mut world, people[0], &[], on_it);
        let club = group(&mut world, people[0], &["bob", "cyd", "dan"], on_it);
        lose_end(&mut world, lost, |world| fill(world, people[0], &padding));
        world.say(people[0], &club, "afterwards");
        world.run_for(2_000);
        for who in &people[1..] {
            assert!(world.shown(*who).contains(&"afterwards".into()), "seed {seed}: no push");
        }
    }
}

#[test]
fn a_message_has_one_seq_on_devices_that_saw_the_lost_ones_and_on_those_that_did_not() {
    for seed in 0..3 {
        let mut world = cluster(seed);
        let [ada, bob, cyd] = ["ada", "bob", "cyd"].map(|name| world.sign_up(name).0);
        let club = group(&mut world, ada, &["bob", "cyd"], |_, shard| shard == 3);
        world.say(ada, &club, "before");
        world.sync(cyd);
        world.set_online(cyd, false);
        lose_end(&mut world, 3, |world| fill(world, ada, &club));
        world.set_online(cyd, true);
        world.say(cyd, &club, "afterwards");
        let seqs = [ada, bob, cyd].map(|who| {
            world.sync(who);
            world.history(who, &club).pop().unwrap().seq
        });
        assert_eq!(seqs, [seqs[2]; 3], "seed {seed}");
        assert_eq!(seqs[2] >> lanternpost_wire::ERA_SHIFT, 1);
    }
}

#[test]
fn an_account_whose_shard_went_back_keeps_its_conversations_on_other_shards() {
    for seed in 0..3 {
        let mut world = cluster(seed);
        let [ada, bob] = ["ada", "bob"].map(|name| world.sign_up(name).0);
        let lost = shard_of(&mut world, bob);
        world.set_online(bob, false);
        let club = lose_end(&mut world, lost, |world| group(world, ada, &["bob"], spared_by(lost)));
        world.say(ada, &club, "afterwards");
        world.set_online(bob, true);
        world.sync(bob);
        assert_eq!(world.shown(bob), ["afterwards"], "seed {seed}");
    }
}

#[test]
fn a_removal_after_its_accounts_shard_went_back_holds_on_other_shards() {
    for (seed, waits) in (0..3).flat_map(|seed| [(seed, false), (seed, true)]) {
        let mut world = cluster(seed);
        let [ada, bob] = ["ada", "bob"].map(|name| world.sign_up(name).0);
        let phone = world.link(&[bob]);
        // In an era's first three days, one device alone only bars another.
        let signers = if waits { vec![bob] } else { vec![bob, world.link(&[bob, phone])] };
        let lost = shard_of(&mut world, bob);
        let padding = group(&mut world, ada, &[], |_, shard| shard == lost);
        let club = group(&mut world, ada, &["bob"], spared_by(lost));
        world.say(phone, &club, "before");
        lose_end(&mut world, lost, |world| {
            fill(world, ada, &padding);
            assert_eq!(world.change(&[bob], Command::Rotate), ChangeStatus::Done);
        });
        if waits {
            world.skip(lanternpost_wire::limits::REMOVAL_WAIT_MS);
        }
        [ada, bob, phone].into_iter().for_each(|who| world.sync(who));
        world.remove(&signers, phone);
        for who in [ada, bob] {
            assert_eq!(
                world.send(who, &club, "afterwards").status,
                SendStatus::Saved,
                "seed {seed}"
            );
        }
    }
}

#[test]
fn a_stance_after_its_accounts_shard_went_back_holds_on_other_shards() {
    for (early, late) in [(Stance::Blocked, Stance::Stranger), (Stance::Stranger, Stance::Blocked)]
    {
        let mut world = cluster(0);
        let [ada, bob] = ["ada", "bob"].map(|name| world.sign_up(name).0);
        let (lost, account) = (shard_of(&mut world, bob), world.keys(ada).0);
        let padding = group(&mut world, ada, &[], |_, shard| shard == lost);
        let club = group(&mut world, ada, &["bob"], spared_by(lost));
        let tell = |world: &mut World, stance| {
            let Ok(Reply::Count(turn)) = world.call(bob, Command::StanceTurn) else { panic!() };
            world.call(bob, Command::SetStance { account, stance, turn }).unwrap();
        };
        lose_end(&mut world, lost, |world| {
            fill(world, ada, &padding);
            tell(world, early);
        });
        tell(&mut world, late);
        world.say(ada, &club, "afterwards");
        world.sync(bob);
        assert_eq!(world.shown(bob).is_empty(), late == Stance::Blocked, "{late:?} was ignored");
    }
}

#[test]
fn a_shard_that_has_lost_a_removal_is_told_of_it_again() {
    for seed in 0..3 {
        let mut world = cluster(seed);
        let [ada, bob] = ["ada", "bob"].map(|name| world.sign_up(name).0);
        let phone = world.link(&[bob]);
        let own = shard_of(&mut world, bob);
        let lost = (0..SHARDS).find(|shard| spared_by(*shard)(&world, own)).unwrap();
        let club = group(&mut world, ada, &["bob"], |_, shard| shard == lost);
        world.say(phone, &club, "before");
        lose_end(&mut world, lost, |world| world.remove(&[bob], phone));
        for who in [ada, bob] {
            assert_eq!(
                world.send(who, &club, "afterwards").status,
                SendStatus::Saved,
                "seed {seed}"
            );
        }
        world.sync(ada);
    }
}

#[test]
fn an_account_keeps_a_name_whose_claim_was_lost() {
    let mut world = cluster(1);
    let lost = 3;
    let names = (0..).map(|number| format!("ada{number}"));
    let names = names.filter(|name| Claim::Name(name.clone()).shard(SHARDS) == lost).take(8);
    let is_spared = Vec::from_iter((0..SHARDS).map(|shard| spared_by(lost)(&world, shard)));
    let people = lose_end(&mut world, lost, |world| {
        Vec::from_iter(names.map(|name| (world.sign_up(&name).0, name)))
    });
    let mut spared = 0;
    for (who, name) in people {
        let own = shard_of(&mut world, who);
        if is_spared[usize::from(own)] {
            let stranger = world.add_device();
            let outcome = world.call(stranger, Command::SignUp(SignUp::new(&name, "")));
            assert_eq!(outcome.err(), Some(Error::NameTaken(name)));
            spared += 1;
        }
    }
    assert!(spared > 0);
}

#[test]
fn a_bar_that_its_accounts_shard_has_lost_is_lifted_on_other_shards() {
    for seed in 0..3 {
        let mut world = cluster(seed);
        let bob = world.sign_up("bob").0;
        let phone = world.link(&[bob]);
        let tablet = world.link(&[bob, phone]);
        let lost = shard_of(&mut world, bob);
        let club = group(&mut world, bob, &[], spared_by(lost));
        world.say(phone, &club, "before");
        // After one removal by a single device, the next one has to wait.
        world.remove(&[bob], tablet);
        let remove = Command::Remove(vec![world.keys(phone).1.id()]);
        // If it saw the vote, it would give that back itself.
        world.stop(phone);
        lose_end(&mut world, lost, |world| {
            assert!(matches!(world.change(&[bob], remove), ChangeStatus::Pending(_)));
            world.crash(bob);
        });
        world.skip(lanternpost_wire::limits::REMOVAL_WAIT_MS);
        world.restart(phone);
        world.run_for(5_000);
        assert_eq!(world.send(phone, &club, "afterwards").status, SendStatus::Saved, "seed {seed}");
        // The device that asked hears of the new era, and asks again.
        world.restart(bob);
        world.run_for(5_000);
        assert!(matches!(world.send(phone, &club, "barred").status, SendStatus::Refused(_)));
    }
}

#[test]
fn a_name_whose_claim_was_lost_is_never_free() {
    let mut world = cluster(1);
    let lost = 3;
    let names = (0..).map(|number| format!("ada{number}"));
    let names = names.filter(|name| Claim::Name(name.clone()).shard(SHARDS) == lost).take(8);
    let is_spared = Vec::from_iter((0..SHARDS).map(|shard| spared_by(lost)(&world, shard)));
    let (stranger, name) = go_back(&mut world, lost, |world| {
        let people = Vec::from_iter(names.map(|name| (world.sign_up(&name).0, name)));
        let mut spared =
            people.into_iter().filter(|it| is_spared[usize::from(shard_of(world, it.0))]);
        let (_, name) = spared.next().expect("an account is spared");
        (world.add_device(), name)
    });
    let outcome = world.call(stranger, Command::SignUp(SignUp::new(&name, "")));
    assert_eq!(outcome.err(), Some(Error::NameTaken(name)), "a stranger took the name");
    world.sign_up("newcomer");
}

#[test]
fn an_invitation_whose_claim_was_lost_makes_no_second_account() {
    assert_used_codes_stay_used(true, |_, _| ());
}

#[test]
fn an_invitation_that_no_account_records_stays_used_although_its_claim_was_lost() {
    let forget = |world: &mut World, who| {
        let (account, shard) = (world.keys(who).0, shard_of(world, who));
        let blank = lanternpost_store::Command::Invited { account, code: Default::default() };
        let leader = world.leader(shard).expect("the shard has just made the account");
        world.operate_lanes(leader, move |lane| {
            if lane.host().lane().has(shard) {
                lane.host_mut().propose(shard, blank.encode()).expect("it leads");
            }
        });
        world.run_for(100);
    };
    assert_used_codes_stay_used(false, forget);
}

fn assert_used_codes_stay_used(removes_nodes: bool, after_sign_up: fn(&mut World, Who)) {
    let setup = Setup { nodes: 7, shards: SHARDS, invitations: true, ..Setup::default() };
    let (mut world, lost) = (World::with(1, setup), 3);
    let sign_up = |world: &mut World, name: String, code: &String| {
        let (who, invitation) = (world.add_device(), Some(code.clone()));
        let command = Command::SignUp(SignUp { invitation, ..SignUp::new(&name, "") });
        world.call(who, command).map(|_| who)
    };
    let is_spared = Vec::from_iter((0..SHARDS).map(|shard| spared_by(lost)(&world, shard)));
    let use_codes = |world: &mut World| {
        let spared = (0..40).filter_map(|number| {
            let code = world.invite();
            let who = sign_up(world, format!("ada{number}"), &code).expect("the code is good");
            let shard = shard_of(world, who);
            after_sign_up(world, who);
            world.crash(who);
            is_spared[usize::from(shard)].then_some(code)
        });
        Vec::from_iter(spared)
    };
    let used = if removes_nodes {
        lose_end(&mut world, lost, use_codes)
    } else {
        let used = go_back(&mut world, lost, use_codes);
        world.run_for(20_000);
        used
    };
    assert!(used.len() > 10);
    for (number, code) in used.iter().enumerate() {
        let outcome = sign_up(&mut world, format!("bob{number}"), code);
        let error = outcome.expect_err("a used invitation made an account").to_string();
        assert!(error.contains("its disks"), "{error}");
    }
}

#[test]
fn a_removal_waits_for_a_shard_whose_registration_was_lost() {
    let mut world = World::with(0, Setup { nodes: 12, shards: SHARDS, ..Setup::default() });
    let [ada, bob] = ["ada", "bob"].map(|name| world.sign_up(name).0);
    let phone = world.link(&[bob]);
    let lost = shard_of(&mut world, bob);
    let own = homes(&world, lost);
    let is_apart =
        |world: &World, shard| homes(world, shard).iter().all(|node| !own.contains(node));
    let down = go_back(&mut world, lost, |world| {
        let title = group(world, ada, &["bob"], is_apart);
        world.sync(phone);
        let club = world.say(phone, &title, "before").chat;
        // It stays down, so it can't say that it has a conversation of Bob's.
        let shard = club.shard(SHARDS);
        homes(world, shard).into_iter().for_each(|node| world.kill_node(node));
        homes(world, shard)
    });
    world.run_for(10_000);
    let remove = Command::Remove(vec![world.keys(phone).1.id()]);
    let status = world.call(bob, remove);
    assert!(
        !matches!(status, Ok(Reply::Change(it)) if it.is_confirmed()),
        "confirmed while a shard had not heard"
    );
    down.into_iter().for_each(|node| world.start_node(node));
    world.run_for(3_000);
    // Some shards have only one replica left, on a node that was down when the word was given.
    force_recovery(&mut world);
    assert!(world.run_until(20_000, |world| world.is_serving()));
    assert_eq!(world.change(&[bob], Command::ConfirmRemovals), ChangeStatus::Confirmed);
}
