//! The ledger, through outages, power cuts, rollbacks, restores, moves and its retirement.

use lanternpost_backup::Halt;
use lanternpost_client::{ChangeStatus, ChatCommand, Command, Person, SendStatus};
use lanternpost_node::LedgerStage;
use lanternpost_sim::{BUCKET, Setup, Who, World};
use lanternpost_store::{Caller, Outcome, Placed, Query};
use lanternpost_wire::{Answer, Role};

/// Ada has a phone, a tablet and a laptop, and has written to Bob.
struct Cast {
    phone: Who,
    tablet: Who,
    laptop: Who,
    bob: Who,
}

fn cast(world: &mut World) -> Cast {
    let (phone, bob) = (world.sign_up("ada").0, world.sign_up("bob").0);
    let tablet = world.link(&[phone]);
    let laptop = world.link(&[phone, tablet]);
    world.say(phone, "@bob", "before");
    Cast { phone, tablet, laptop, bob }
}

fn with_ledger(seed: u64) -> (World, Cast) {
    let mut world = World::new(seed, 3);
    world.use_bucket_ledger();
    let cast = cast(&mut world);
    (world, cast)
}

impl Cast {
    fn remove_laptop(&self, world: &mut World) {
        assert_eq!(self.remove_laptop_somehow(world), ChangeStatus::Confirmed);
    }

    fn remove_laptop_somehow(&self, world: &mut World) -> ChangeStatus {
        let remove = Command::Remove(vec![world.keys(self.laptop).1.id()]);
        world.change(&[self.phone, self.tablet], remove)
    }

    /// Switches every device off, and returns what tells whether the store has the laptop as out.
    fn switch_off(&self, world: &mut World) -> impl Fn(&mut World) -> bool + use<> {
        world.restart(self.laptop);
        let (account, keys) = world.keys(self.laptop);
        [self.phone, self.tablet, self.laptop, self.bob].into_iter().for_each(|it| world.crash(it));
        move |world| match world.query(&Query::SignIn {
            account,
            key: keys.id().key(),
            is_check: None,
        }) {
            Some(Ok(Outcome::Session(session))) => session.role == Role::Out,
            other => panic!("{other:?}"),
        }
    }

    /// Whether the phone can send while its account's other devices stay off.
    fn phone_alone_sends(&self, world: &mut World) -> bool {
        world.restart(self.phone);
        world.send(self.phone, "@bob", "after").status == SendStatus::Saved
    }
}

fn reaches(world: &mut World, stage: LedgerStage) {
    let has_reached = world.run_until(20_000, |world| world.is_ledger(stage));
    assert!(has_reached, "not {stage:?}: {:?}", world.shard_ledgers());
}

fn none_serves(world: &mut World) -> bool {
    world.shard_ledgers().values().all(|it| !it.serves)
}

fn cut_power(world: &mut World) {
    world.node_ids().into_iter().for_each(|id| world.cut_power(id));
    world.node_ids().into_iter().for_each(|id| world.start_node(id));
}

#[test]
fn messages_go_on_while_the_ledger_is_down_and_changes_wait_for_it() {
    let (mut world, it) = with_ledger(1);
    world.set_ledger_up(BUCKET, false);
    world.run_for(6_000);
    assert!(world.shard_ledgers().values().all(|it| it.serves && it.outage.is_some()));
    world.say(it.phone, "@bob", "meanwhile");
    let refusal = world.call(it.bob, Command::Rotate).unwrap_err().to_string();
    assert!(refusal.contains("ledger"), "{refusal}");

    world.set_ledger_up(BUCKET, true);
    world.run_for(2_000);
    assert!(world.shard_ledgers().values().all(|it| it.outage.is_none()));
    world.call(it.bob, Command::Rotate).unwrap();
    assert_eq!(world.texts(it.bob, "@ada"), ["before", "meanwhile"]);
}

#[test]
fn after_a_power_cut_the_cluster_waits_for_its_ledger_and_spends_no_era() {
    let (mut world, it) = with_ledger(2);
    let _ = it.switch_off(&mut world);
    world.set_ledger_up(BUCKET, false);
    cut_power(&mut world);
    world.run_for(15_000);
    assert!(world.is_ledger(LedgerStage::Opening) && none_serves(&mut world));
    assert!(!it.phone_alone_sends(&mut world));

    world.set_ledger_up(BUCKET, true);
    reaches(&mut world, LedgerStage::Whole);
    assert!(it.phone_alone_sends(&mut world));
    assert_eq!(world.node(1).unwrap().host().era(), 0);
}

#[test]
fn disks_from_before_a_removal_stop_until_they_are_trusted_and_then_have_it() {
    for is_from_before_the_ledger in [false, true] {
        let mut world = World::with(3, Setup { shards: 1, ..Setup::default() });
        let it = cast(&mut world);
        let earlier = world.copy_disks();
        world.use_bucket_ledger();
        let disks = if is_from_before_the_ledger { earlier } else { world.copy_disks() };
        it.remove_laptop(&mut world);
        let is_out = it.switch_off(&mut world);
        world.boot_on(disks);
        reaches(&mut world, LedgerStage::Halted(Halt::Forked));
        assert!(none_serves(&mut world));

        world.trust_disks(&[]);
        reaches(&mut world, LedgerStage::Whole);
        assert!(is_out(&mut world) && it.phone_alone_sends(&mut world));
    }
}

#[test]
fn a_backup_from_before_the_ledger_is_restored_with_all_that_the_ledger_has() {
    let mut world = World::new(4, 3);
    let empty = world.back_up();
    let it = cast(&mut world);
    world.use_bucket_ledger();
    it.remove_laptop(&mut world);
    let is_out = it.switch_off(&mut world);
    assert!(world.restore_with(&empty, Some(BUCKET)));
    reaches(&mut world, LedgerStage::Whole);
    assert!(is_out(&mut world) && it.phone_alone_sends(&mut world));
}

#[test]
fn a_restore_without_the_ledger_begins_a_quarantine_and_no_ledger_is_whole_during_it() {
    let (mut world, it) = with_ledger(5);
    let backup = world.back_up();
    let _ = it.switch_off(&mut world);
    *world.ledger_store(BUCKET) = Default::default();
    assert!(!world.restore_with(&backup, None));
    reaches(&mut world, LedgerStage::InQuarantine);
    assert!(!it.phone_alone_sends(&mut world));
    let backup = world.back_up();
    assert!(!world.restore_with(&backup, Some(BUCKET)));
}

#[test]
fn a_cluster_stops_saving_once_a_restore_has_claimed_its_ledger() {
    let (mut world, it) = with_ledger(6);
    let era = 1 << 32 | 1_800_000_000;
    assert!(world.seal_ledger(BUCKET, era).unwrap().unwrap().is_whole);
    world.run_for(2_000);
    assert!(world.is_ledger(LedgerStage::Halted(Halt::Superseded)) && none_serves(&mut world));
    assert_ne!(world.send(it.phone, "@bob", "lost").status, SendStatus::Saved);

    // Neither a restart nor the ledger's retirement ends that.
    world.retire_ledger();
    cut_power(&mut world);
    world.run_for(15_000);
    assert!(world.is_ledger(LedgerStage::Halted(Halt::Superseded)) && none_serves(&mut world));
}

#[test]
fn a_change_that_a_recovery_dropped_stays_dropped_although_its_put_lands_later() {
    let (mut world, it) = with_ledger(7);
    let (backup, account) = (world.back_up(), world.keys(it.bob).0);
    let facts = |world: &mut World| match world.query(&Query::Progress { account }) {
        Some(Ok(Outcome::Progress(progress))) => progress.facts,
        other => panic!("{other:?}"),
    };
    let before = facts(&mut world);
    world.hold_ledger_puts();
    world.start(it.bob, Command::Rotate);
    world.run_for(500);
    let _ = it.switch_off(&mut world);
    world.node_ids().into_iter().for_each(|id| world.kill_node(id));
    let land = world.take_held_puts();
    assert!(world.restore_with(&backup, Some(BUCKET)));
    reaches(&mut world, LedgerStage::Whole);

    let objects = world.ledger_store(BUCKET).0.len();
    land(&mut world);
    assert!(world.ledger_store(BUCKET).0.len() > objects);
    assert!(world.restore_with(&backup, Some(BUCKET)));
    reaches(&mut world, LedgerStage::Whole);
    assert_eq!(facts(&mut world), before);
}

#[test]
fn a_moved_ledger_has_everything_and_the_old_one_says_that_it_is_retired() {
    let (mut world, it) = with_ledger(8);
    let backup = world.back_up();
    world.set_ledger_up("elsewhere", true);
    world.operate(2, |node| _ = node.name_ledger("elsewhere"));
    it.remove_laptop_somehow(&mut world);
    world.run_for(1_000);
    world.await_whole_ledger();
    assert_eq!(world.seal_ledger(BUCKET, 1 << 32 | 1_800_000_000), None);

    let is_out = it.switch_off(&mut world);
    world.set_ledger_up(BUCKET, false);
    assert!(world.restore_with(&backup, Some("elsewhere")));
    reaches(&mut world, LedgerStage::Without);
    assert!(is_out(&mut world) && it.phone_alone_sends(&mut world));
}

#[test]
fn changes_go_on_once_a_dead_ledger_is_retired_and_it_is_marked_if_it_returns() {
    let (mut world, it) = with_ledger(9);
    let old = world.ledger_choice().unwrap().id;
    world.set_ledger_up(BUCKET, false);
    world.retire_ledger();
    reaches(&mut world, LedgerStage::Without);
    assert_eq!(it.remove_laptop_somehow(&mut world), ChangeStatus::ConfirmedWithoutBackup);
    cut_power(&mut world);
    world.run_for(10_000);
    assert!(it.phone_alone_sends(&mut world));

    world.set_ledger_up(BUCKET, true);
    world.run_for(3_000);
    world.await_whole_ledger();
    assert!(world.ledger_choice().unwrap().id > old);
    assert!(world.ledger_store(BUCKET).0.contains_key(&format!("marks/{old:016x}-retired")));
}

#[test]
fn retiring_a_ledger_that_shards_wait_for_is_a_recovery_with_a_quarantine() {
    let (mut world, it) = with_ledger(10);
    let _ = it.switch_off(&mut world);
    world.set_ledger_up(BUCKET, false);
    cut_power(&mut world);
    world.retire_ledger();
    reaches(&mut world, LedgerStage::AwaitsRecovery);
    assert!(none_serves(&mut world));

    world.trust_disks(&[]);
    reaches(&mut world, LedgerStage::Without);
    assert!(!it.phone_alone_sends(&mut world));
    world.restart(it.bob);
    world.say(it.bob, "@ada", "an account with one device is not held up");
}

#[test]
fn a_ledger_that_has_gone_back_is_not_filled_again() {
    let mut world = World::with(11, Setup { shards: 1, ..Setup::default() });
    world.use_bucket_ledger();
    let old = world.ledger_store(BUCKET).clone();
    let it = cast(&mut world);
    world.run_for(1_000);
    *world.ledger_store(BUCKET) = old.clone();
    reaches(&mut world, LedgerStage::Halted(Halt::Damaged));
    assert!(world.call(it.bob, Command::Rotate).is_err());
    world.say(it.phone, "@bob", "messages go on");
    assert_eq!(*world.ledger_store(BUCKET), old);
}

#[test]
fn a_cluster_takes_a_ledger_only_once_version_6_is_active_and_serves_meanwhile() {
    let mut world = World::founded_by(5, 12, Setup::default());
    let it = cast(&mut world);
    world.offer_ledger(BUCKET);
    for id in world.node_ids() {
        world.kill_node(id);
        world.install(id, 6);
        world.start_node(id);
        world.run_for(5_000);
    }
    assert!(world.ledger_choice().is_none() && world.ledger_store(BUCKET).0.is_empty());
    assert!(world.activate(1, 6));
    let is_whole = world.run_until(10_000, |world| {
        assert!(world.shard_ledgers().values().all(|it| it.serves));
        world.is_ledger(LedgerStage::Whole)
    });
    assert!(is_whole);
    it.remove_laptop(&mut world);
}

#[test]
fn machines_that_go_back_with_their_memory_stop_once_they_look_at_the_ledger() {
    let mut world = World::with(13, Setup { shards: 1, ..Setup::default() });
    world.use_bucket_ledger();
    let it = cast(&mut world);
    let disks = world.copy_disks();
    it.remove_laptop(&mut world);
    let (is_out, before) = (it.switch_off(&mut world), world.ledger_store(BUCKET).clone());
    world.resume_on(disks);
    reaches(&mut world, LedgerStage::Halted(Halt::Forked));
    assert_eq!(*world.ledger_store(BUCKET), before);
    world.trust_disks(&[]);
    reaches(&mut world, LedgerStage::Whole);
    assert!(is_out(&mut world) && it.phone_alone_sends(&mut world));
}

/// Plays a rollback that loses only `messages`, and no `seq` may be used again.
fn loses_more_places_than_logs_skip(cuts: usize, messages: u64) {
    let mut world = World::with(15, Setup { shards: 1, ..Setup::default() });
    world.use_bucket_ledger();
    let [ada, bob] = ["ada", "bob"].map(|name| world.sign_up(name).0);
    world.say(ada, "@bob", "before");
    let disks = world.copy_disks();
    world.crash(bob);
    for _ in 0..cuts {
        cut_power(&mut world);
        world.run_for(20_000);
        reaches(&mut world, LedgerStage::Whole);
    }
    for _ in 0..messages.div_ceil(64) {
        let sends = Vec::from_iter((0..64).map(|_| world.start_send(ada, "@bob", "lost")));
        sends.into_iter().for_each(|it| drop(world.finish(it).expect("it is answered")));
    }
    world.boot_on(disks);
    reaches(&mut world, LedgerStage::Halted(Halt::Forked));
    world.trust_disks(&[]);
    reaches(&mut world, LedgerStage::Whole);
    world.say(ada, "@bob", "after");
    world.sync(ada);
    assert!(
        world.history(ada, "@bob").pop().expect("a message").seq > 1 << lanternpost_wire::ERA_SHIFT
    );
}

#[test]
fn disks_from_before_a_power_cut_stop_until_they_are_trusted() {
    loses_more_places_than_logs_skip(1, 1);
}

#[test]
fn disks_that_lack_half_as_many_messages_as_logs_skip_stop_until_they_are_trusted() {
    loses_more_places_than_logs_skip(0, lanternpost_wire::LEAST_SKIP / 2);
}

#[test]
fn whole_machines_from_before_the_ledger_wait_for_it_if_their_settings_name_it() {
    let mut world = World::with(14, Setup { shards: 1, ..Setup::default() });
    let it = cast(&mut world);
    let disks = world.copy_disks();
    world.use_bucket_ledger();
    let (_, choice) = (it.switch_off(&mut world), world.ledger_choice().unwrap());
    world.set_ledger_up(BUCKET, false);
    world.node_ids().into_iter().for_each(|id| world.cut_power(id));
    for (id, disk) in (1..).zip(disks) {
        world.put_machine_back(id, disk);
        let choice = choice.clone();
        world.operate(id, move |node| node.learn_ledger(choice));
    }
    assert!(!world.run_until(20_000, |world| !none_serves(world)), "old machines serve");
    world.set_ledger_up(BUCKET, true);
    reaches(&mut world, LedgerStage::Halted(Halt::Forked));
}

#[test]
fn a_majority_that_was_given_up_stops_although_it_reaches_only_the_ledger() {
    let (mut world, it) = with_ledger(15);
    world.partition(&[3]);
    world.run_for(10_000);
    let era = world.brief_nodes();
    world.operate_lanes(3, move |node| node.trust_disk(&[1, 2], era));
    world.set_reachable(3, false);
    world.run_for(10_000);
    world.restart(it.phone);
    assert_ne!(world.send(it.phone, "@bob", "lost").status, SendStatus::Saved);
    world.set_reachable(3, true);
    [1, 2].into_iter().for_each(|id| world.kill_node(id));
    reaches(&mut world, LedgerStage::Whole);
    assert!(it.phone_alone_sends(&mut world));
}

#[test]
fn a_closed_account_is_never_served_by_disks_from_before_its_closing() {
    let (mut world, it) = with_ledger(16);
    let (disks, (account, keys)) = (world.copy_disks(), world.keys(it.bob));
    assert!(world.set_closed(account, "bob", true));
    let _ = it.switch_off(&mut world);
    world.boot_on(disks);
    for is_trusted in [false, true] {
        for id in (1..=3).cycle().take(300) {
            let answer = world.ask_all(id, (account, &keys), Vec::new(), 20).pop();
            assert!(!matches!(answer, Some(Ok(_))), "it is let in, with trust: {is_trusted}");
            world.run_for(10);
        }
        if !is_trusted {
            world.trust_disks(&[]);
        }
    }
    reaches(&mut world, LedgerStage::Whole);
}

#[test]
fn a_members_removal_of_a_device_replaces_the_key_although_a_dropped_expulsion_barred_it() {
    // Ada's account must stay in reach of the ledger while the group is not.
    let (mut world, it, chat, leader) = (17..)
        .find_map(|seed| {
            let (mut world, it) = with_ledger(seed);
            let (chat, account) =
                (world.create_group(it.bob, "club", &["ada"]), world.keys(it.phone).0);
            // A stand-in would hand the group over, to a node that reaches the ledger.
            let first = world.node(1)?.host().map()?.placement[usize::from(chat.shard(4))][0];
            assert!(world.run_until(10_000, |world| world.leader(chat.shard(4)) == Some(first)));
            let [leader, home] =
                [chat.shard(4), account.shard(4)].map(|it| world.leader(it).unwrap());
            (leader != home).then_some((world, it, chat, leader))
        })
        .unwrap();
    world.set_cut_from_ledger(leader, true);
    let people = vec![Person::Name("ada".into())];
    let expel = Command::Chat(ChatCommand::RemoveFromGroup { chat: chat.into(), people });
    assert!(world.call(it.bob, expel).is_err());
    let (account, keys) = world.keys(it.bob);
    world.crash(it.bob);
    it.remove_laptop_somehow(&mut world);

    let _ = it.switch_off(&mut world);
    cut_power(&mut world);
    world.set_cut_from_ledger(leader, false);
    reaches(&mut world, LedgerStage::Whole);
    assert_eq!(world.members(chat).unwrap().len(), 2);
    let (asker, caller) = (Default::default(), Caller { account, device: keys.id() });
    let Some(Ok(Outcome::Answer(Answer::Chat(state)))) =
        world.query(&Query::Open { asker, chat, caller })
    else {
        panic!("the group does not open")
    };
    assert!(state.reseat.is_some(), "the removed laptop has the group's key");
}

#[test]
fn disks_whose_unwritten_record_is_not_the_ledgers_do_not_pass_for_a_power_cut() {
    let mut world = World::with(18, Setup { shards: 1, ..Setup::default() });
    world.use_bucket_ledger();
    let it = cast(&mut world);
    let earlier = world.copy_disks();
    world.hold_ledger_puts();
    world.start(it.phone, Command::Rotate);
    let disks = world.copy_disks();
    let _ = it.switch_off(&mut world);
    let _never = world.take_held_puts();

    // In the history that went on, another change took that record's place.
    world.resume_on(earlier);
    reaches(&mut world, LedgerStage::Whole);
    world.restart(it.bob);
    world.call(it.bob, Command::Rotate).unwrap();
    world.crash(it.bob);
    world.boot_on(disks);
    reaches(&mut world, LedgerStage::Halted(Halt::Forked));
}

#[test]
fn a_node_that_alone_cannot_reach_the_ledger_leads_nothing_until_it_can() {
    let (mut world, it) = with_ledger(1);
    let leaders =
        |world: &mut World| Vec::from_iter((0..Setup::default().shards).map(|it| world.leader(it)));
    world.run_for(10_000);
    let usual = leaders(&mut world);
    assert!(usual.contains(&Some(3)));
    world.set_ledger_up(BUCKET, false);
    assert!(!world.run_until(40_000, |world| leaders(world) != usual));
    world.set_ledger_up(BUCKET, true);
    assert!(!world.run_until(40_000, |world| leaders(world) != usual));

    world.set_cut_from_ledger(3, true);
    let leads_nothing = |world: &mut World| !leaders(world).contains(&Some(3));
    assert!(world.run_until(40_000, leads_nothing));
    assert!(!world.run_until(60_000, |world| !leads_nothing(world)));
    it.remove_laptop(&mut world);
    world.set_cut_from_ledger(3, false);
    assert!(world.run_until(60_000, |world| leaders(world) == usual));
}
