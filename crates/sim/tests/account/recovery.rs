//! Recovery from shares, and replacing them.

use std::cell::RefCell;
use std::ops::Bound;
use std::rc::Rc;

use bytes::Bytes;
use lanternpost_client::{
    ChangeStatus, Command, Direction, Error, Event, Quorum, Reply, Secrets, SignUp, Signer, Space,
    Storage, Warning,
};
use lanternpost_crypto::RecoverySecret;
use lanternpost_identity::{
    Change, FullFact, HolderKeys, Journal, Keyring, MAX_NOTE_BYTES, MemoryKv,
};
use lanternpost_node::Inquiry;
use lanternpost_sim::{Frame, Verdict, Who, World, thief};
use lanternpost_store::{Outcome, Query, Restriction, SavedEntry};
use lanternpost_wire::limits::REMOVAL_WAIT_MS;
use lanternpost_wire::{Answer, Append, Body, FromNode, Request, encode};

use crate::{ada_with, assert_agree, at_every_step, count_events, hold_submissions};

fn recover(shares: &[String]) -> Command {
    Command::Recover { shares: shares.to_vec(), label: "new".into() }
}

#[test]
fn mail_that_came_while_no_device_existed_is_read_after_recovery() {
    let (mut world, [a, b], shares) = ada_with(1);
    let (bob, _) = world.sign_up("bob");
    world.say(a, "@bob", "hello");
    [a, b].into_iter().for_each(|who| world.crash(who));
    world.say(bob, "@ada", "one");
    world.change(&[bob], Command::Rotate);
    world.say(bob, "@ada", "two");
    world.set_online(bob, false);

    let hopeful = world.add_device();
    assert!(
        matches!(world.call(hopeful, recover(&shares[..1])), Err(Error::Invalid(why)) if why.contains("2 are needed"))
    );
    assert_eq!(world.call(hopeful, Command::Status).unwrap_err(), Error::NoAccount);

    let typed = shares[1..]
        .iter()
        .map(|share| format!("  {}\r\n", share.to_uppercase().replace(' ', "\t ")));
    let heir = world.recover(&typed.collect::<Vec<_>>());
    assert_eq!(world.texts(heir, "@bob"), ["hello", "one", "two"]);
    assert!(world.shown(heir).is_empty());
    world.set_online(bob, true);
    world.say(heir, "@bob", "back");
    assert_eq!(world.texts(bob, "@ada"), ["hello", "one", "two", "back"]);
    world.restart(a);
    assert_eq!(world.status(a).removed_by, [Signer::Recovery]);
}

#[test]
fn what_comes_after_a_recovery_is_new_even_if_the_device_stops_at_once() {
    let (mut world, [ada], shares) = ada_with(2);
    let (bob, _) = world.sign_up("bob");
    world.say(bob, "@ada", "old");
    world.crash(ada);
    let heir = world.add_device();
    world.call(heir, recover(&shares)).unwrap();
    world.crash(heir);
    world.say(bob, "@ada", "new");
    world.restart(heir);
    world.sync(heir);
    assert_eq!(world.shown(heir), ["new"]);
}

#[test]
fn a_recovery_that_dies_at_any_step_is_finished_by_repeating_it() {
    at_every_step(|die| {
        let (mut world, [ada], shares) = ada_with(3);
        world.sign_up("bob");
        world.say(ada, "@bob", "hello");
        let heir = world.add_device();
        let finished = die(&mut world, heir, recover(&shares)).is_ok();
        world.restart(heir);
        let again = world.call(heir, recover(&shares));
        assert!(
            matches!(&again, Ok(Reply::Recovered(done)) if done.status == ChangeStatus::Confirmed),
            "{again:?}"
        );
        assert_eq!(world.texts(heir, "@bob"), ["hello"]);
        assert_agree(&mut world, &[heir]);
        finished
    });
}

#[test]
fn a_replacement_that_dies_at_any_step_never_loses_the_shares() {
    at_every_step(|die| {
        let (mut world, [ada], old) = ada_with(4);
        world.sync(ada);
        let (replace, new) = world.replacement(&old, Quorum::default());
        let finished = die(&mut world, ada, replace.clone()).is_ok();
        world.restart(ada);
        if !finished {
            world.call(ada, replace).expect("a repeat finishes it");
        }
        let heir = world.recover(&new);
        assert_agree(&mut world, &[heir]);
        finished
    });
}

#[test]
fn another_accounts_shares_change_nothing() {
    let (mut world, [ada], _) = ada_with(5);
    let (_, shares) = world.sign_up("bob");
    assert_eq!(world.call(ada, recover(&shares)).unwrap_err(), Error::HasAccount);
    assert!(matches!(world.replace_shares(ada, &shares), Err(Error::Refused(_))));
    assert_eq!(world.status(ada).epoch, 0);
}

#[test]
fn recovery_works_after_a_thousand_devices_and_with_all_twelve_lost() {
    let (mut world, [ada], shares) = ada_with(6);
    world.sign_up("bob");
    world.say(ada, "@bob", "hello");
    for _ in 0..1_000 {
        let passing = world.add_device();
        let link = Command::Link { name: "ada".into(), label: String::new() };
        let Ok(Reply::Linking(linking)) = world.call(passing, link) else { panic!() };
        world.crash(passing);
        world.change(&[ada], Command::Approve { code: linking.code });
        assert_eq!(
            world.change(&[ada], Command::Remove(vec![linking.device])),
            ChangeStatus::Confirmed
        );
    }
    let second = world.link(&[ada]);
    for _ in 2..12 {
        let (passing, code) = world.offer("ada");
        world.crash(passing);
        assert_eq!(world.change(&[ada, second], Command::Approve { code }), ChangeStatus::Done);
    }
    assert_eq!(world.status(ada).members.len(), 12);
    [ada, second].into_iter().for_each(|who| world.crash(who));
    let heir = world.recover(&shares);
    assert_eq!(world.texts(heir, "@bob"), ["hello"]);
    assert_agree(&mut world, &[heir]);
}

#[test]
fn a_recovery_that_never_finishes_leaves_no_secret_on_the_device() {
    let (mut world, [ada], shares) = ada_with(7);
    let (account, _) = world.keys(ada);
    let hopeful = world.add_device();
    hold_submissions(&mut world);
    assert_eq!(world.call(hopeful, recover(&shares)).unwrap_err(), Error::Unconfirmed);
    let everything = (Bound::Unbounded, Bound::Unbounded);
    let rows = world
        .storage(hopeful)
        .scan(Space::Cache, everything, Direction::Forward, usize::MAX)
        .unwrap();
    let on_disk = |bytes: &[u8]| {
        rows.iter()
            .any(|(key, value)| [key, value].iter().any(|it| it.windows(32).any(|at| at == bytes)))
    };
    let secrets = world.with_device(ada, |device, _| device.secrets()).unwrap().unwrap();
    assert!(on_disk(&account.0) && !on_disk(secrets.epochs[0].1.as_bytes()));
}

#[test]
fn once_the_shares_are_replaced_contacts_have_a_new_key_whenever_the_device_dies() {
    at_every_step(|die| {
        let (mut world, [ada], old) = ada_with(8);
        let (bob, _) = world.sign_up("bob");
        world.say(bob, "@ada", "before");
        let ((account, keys), (other, bobs)) = (world.keys(ada), world.keys(bob));
        let (replace, _) = world.replacement(&old, Quorum::default());
        let finished = die(&mut world, ada, replace).is_ok();
        world.run_for(2_000);
        let [own, contacts] = [(account, keys), (other, bobs)].map(|(asker, keys)| {
            let answer = world.ask(1, asker, &keys, Request::Facts { account, after: 0 });
            let Ok(Answer::Facts(page)) = answer else { panic!("no facts: {answer:?}") };
            page.facts.len()
        });
        assert_eq!(own, contacts, "contacts still send under a key that the old shares open");
        finished
    });
}

#[test]
fn replaced_shares_and_a_copy_of_the_store_open_nothing_that_is_sent_later() {
    for is_contact_running in [true, false] {
        assert_replaced_shares_open_nothing_later(|world, [ada, bob], replace| {
            if !is_contact_running {
                world.crash(bob);
            }
            world.call(ada, replace).expect("they are in force");
        });
    }
}

#[test]
fn a_repeated_replacement_renews_the_keys_wherever_the_first_stopped() {
    at_every_step(|die| {
        let mut finished = false;
        assert_replaced_shares_open_nothing_later(|world, [ada, _], replace| {
            finished = die(world, ada, replace.clone()).is_ok();
            if !finished {
                world.restart(ada);
                world.call(ada, replace).expect("a repeat finishes it");
            }
        });
        finished
    });
}

#[test]
fn a_replacement_renews_the_key_of_a_conversation_that_had_been_quiet() {
    assert_replaced_shares_open_nothing_later(|world, [ada, _], replace| {
        world.skip(15 * 24 * 3_600_000);
        world.restart(ada);
        world.call(ada, replace).expect("they are in force");
    });
}

#[test]
fn replaced_shares_open_no_refused_attempt_of_a_contact_who_was_offline() {
    assert_replaced_shares_open_nothing_later(|world, [ada, bob], replace| {
        world.set_online(bob, false);
        world.call(ada, replace).expect("they are in force");
    });
}

#[test]
fn shares_that_are_replaced_under_a_suspension_open_nothing_later_in_the_log() {
    assert_copy_opens_nothing_later(Copied::Log, |world, [ada, _], replace| {
        replace_while_suspended(world, ada, replace);
    });
}

#[test]
fn no_text_under_a_removed_devices_key_is_logged() {
    for seed in 0..8 {
        let (mut world, [ada, stolen], _) = ada_with(seed);
        let bob = world.sign_up("bob").0;
        world.create_group(bob, "texts", &["ada"]);
        world.say(bob, "texts", "before");
        // A device that moves to its home node catches up, and would hear of the stale key.
        world.run_for(3_000);
        world.follow_with_ledger();
        // Ada's device would renew the keys before bob writes.
        let offered = Rc::new(RefCell::new(Vec::new()));
        let copy = offered.clone();
        world.filter(move |who, frame| {
            // Nor has the store's marker reached bob.
            if matches!(&frame, Frame::Down(lanternpost_wire::FromNode::Notice(lanternpost_wire::Notice::Entry(it)), _) if it.entry.is_marker())
            {
                return Verdict::Drop;
            }
            let Frame::Up(call) = frame else { return Verdict::Pass };
            let Request::Append(append) = &call.request else { return Verdict::Pass };
            if who != bob {
                return Verdict::Drop;
            }
            copy.borrow_mut().push(append.entry.clone());
            Verdict::Pass
        });
        world.remove(&[ada], stolen);
        for node in world.node_ids().into_iter().filter(|_| seed % 2 == 1) {
            world.disk(node).set_miss_rate(0.5, seed);
        }
        let sends = ["one", "two", "three"].map(|text| world.start_send(bob, "texts", text));
        sends.into_iter().for_each(|send| _ = world.finish_send(send));
        world.run_for(5_000);
        assert_eq!(world.texts(ada, "texts"), ["before", "one", "two", "three"]);

        let log = world.backup_so_far().commands();
        let mut stale = 0;
        for entry in offered.borrow().iter() {
            if let Body::Message { generation, ciphertext } = &entry.body {
                stale += usize::from(*generation == 1);
                assert_eq!(is_logged(&log, ciphertext), *generation > 1, "seed {seed}");
            }
        }
        assert!(stale > 0);
    }
}

fn is_logged(log: &[Bytes], part: &[u8]) -> bool {
    !part.is_empty() && log.iter().any(|it| it.windows(part.len()).any(|at| at == part))
}

#[test]
fn a_contact_is_told_of_a_stale_key_although_a_suspension_keeps_it_from_being_renewed() {
    let ways: [fn(&mut World, Who); 3] =
        [|_, _| {}, |world, bob| world.set_online(bob, false), World::stop];
    for go_away in ways {
        assert_replaced_shares_open_nothing_later(|world, [ada, bob], replace| {
            go_away(world, bob);
            replace_while_suspended(world, ada, replace);
        });
    }
}

/// The marker can come just after the store has named the new epoch, and before its facts.
#[test]
fn a_returning_contact_seals_no_new_key_to_a_stale_epoch_in_whatever_order_its_answers_come() {
    for pause_ms in 0..24 {
        assert_replaced_shares_open_nothing_later(|world, [ada, bob], replace| {
            world.set_online(bob, false);
            replace_while_suspended(world, ada, replace);
            world.run_for(7 * pause_ms);
        });
    }
}

#[test]
fn a_contact_who_has_muted_the_conversation_is_told_of_a_stale_key_too() {
    let ways: [fn(&mut World, Who); 3] =
        [|_, _| {}, |world, bob| world.set_online(bob, false), World::stop];
    for go_away in ways {
        assert_replaced_shares_open_nothing_later(|world, [ada, bob], replace| {
            let (account, stance) = (world.keys(ada).0, lanternpost_wire::Stance::Blocked);
            world.call(bob, Command::SetStance { account, stance, turn: 1 }).expect("it is taken");
            world.run_for(1_000);
            world.restart(bob);
            world.sync(bob);
            world.say(ada, "@bob", "muted");
            go_away(world, bob);
            world.call(ada, replace).expect("they are in force");
            if world.is_up(bob) {
                world.run_for(5_000);
                assert_eq!(world.shown(bob), [""; 0]);
            } else {
                world.restart(bob);
            }
            world.set_online(bob, true);
        });
    }
}

#[test]
fn a_contact_remembers_across_a_restart_that_it_was_told_of_a_stale_key() {
    assert_replaced_shares_open_nothing_later(|world, [ada, bob], replace| {
        replace_while_suspended(world, ada, replace);
        world.sync(bob);
        world.restart(bob);
    });
}

#[test]
fn a_replacement_that_is_repeated_after_a_suspension_renews_the_keys() {
    assert_replaced_shares_open_nothing_later(|world, [ada, _], replace| {
        replace_while_suspended(world, ada, replace.clone());
        world.restart(ada);
        world.call(ada, replace).expect("a repeat finishes it");
    });
}

fn replace_while_suspended(world: &mut World, ada: Who, replace: Command) {
    let account = world.keys(ada).0;
    let restrict = |world: &mut World, restriction| {
        let profile = world.query(&Query::Profile { account });
        let Some(Ok(Outcome::Profile { quota, .. })) = profile else { panic!("no profile") };
        let order = Inquiry::Restrict(account, restriction, quota.index);
        world.operate(1, |node| node.inquire(order, |result| assert!(result.is_ok())));
        world.run_for(2_000);
    };
    restrict(world, Restriction::Suspend);
    world.call(ada, replace).expect("they are in force");
    world.stop(ada);
    restrict(world, Restriction::Resume);
}

/// Which messages a thief has a copy of. Either way, those that the store refused are among them.
#[derive(PartialEq)]
enum Copied {
    Offers,
    Log,
}

fn assert_replaced_shares_open_nothing_later(act: impl FnOnce(&mut World, [Who; 2], Command)) {
    assert_copy_opens_nothing_later(Copied::Offers, act);
}

fn assert_copy_opens_nothing_later(
    copied: Copied,
    act: impl FnOnce(&mut World, [Who; 2], Command),
) {
    let mut world = World::new(17, 3);
    if copied == Copied::Log {
        world.follow();
    }
    let (facts, entries) = (Rc::new(RefCell::new(Vec::new())), Rc::new(RefCell::new(Vec::new())));
    let copies = (facts.clone(), entries.clone());
    world.filter(move |_, frame| {
        let Frame::Up(call) = frame else { return Verdict::Pass };
        let (mut facts, mut entries) = (copies.0.borrow_mut(), copies.1.borrow_mut());
        match call.request.clone() {
            Request::SignUp(it) => facts.push(FullFact { fact: it.fact, secrets: it.secrets }),
            Request::Submit(batch) => {
                facts.extend(batch.into_iter().map(|(fact, secrets)| FullFact { fact, secrets }));
            }
            Request::Append(Append { entry, seals, hints, .. }) => {
                let (bars, hash) = Default::default();
                entries.push(SavedEntry {
                    seq: 0,
                    prev_seq: 0,
                    at_ms: 0,
                    entry,
                    hints,
                    seals,
                    bars,
                    hash,
                    uptime: None,
                });
            }
            _ => {}
        }
        Verdict::Pass
    });
    let ((ada, old), (bob, _)) = (world.sign_up("ada"), world.sign_up("bob"));
    let (before, account) = (world.say(bob, "@ada", "before").id, world.keys(ada).0);
    world.sync(ada);
    world.restart(ada);
    let (replace, _) = world.replacement(&old, Quorum::default());
    act(&mut world, [ada, bob], replace);
    world.crash(ada);
    world.run_for(60_000);
    if !world.is_up(bob) {
        world.restart(bob);
    }
    world.set_online(bob, true);
    let after = world.say(bob, "@ada", "after").id;
    if copied == Copied::Log {
        world.run_for(5_000);
        let log = world.backup_so_far().commands();
        entries.borrow_mut().retain(|it| match &it.entry.body {
            Body::Message { ciphertext, .. } => is_logged(&log, ciphertext),
            _ => true,
        });
    }

    let keys = HolderKeys::recovery(&RecoverySecret::from_shares(&old.join("\n")).expect("a set"));
    let (device, keyring) = (keys.id(), Keyring::new(account, keys));
    let (epochs, channel_keys, known) = Default::default();
    let loot = Secrets { account, device, keyring, epochs, channel_keys, facts: known };
    let read = thief::opens(&loot, &facts.borrow(), &entries.borrow());
    assert!(read.contains(&before));
    assert!(!read.contains(&after), "the old shares open a later message");
}

/// A restore has lost ada's replacement of her shares, and no one has connected since.
struct Revived {
    world: World,
    ada: Who,
    bob: Who,
    /// It was removed after the backup.
    stolen: Who,
    retired: Vec<String>,
    current: Vec<String>,
}

impl Revived {
    fn new() -> Self {
        let (mut world, [ada, stolen], retired) = ada_with(9);
        let (bob, _) = world.sign_up("bob");
        world.say(bob, "@ada", "private");
        let backup = world.back_up();
        let removal = crate::removal(&mut world, stolen);
        world.crash(stolen);
        world.change(&[ada], removal);
        let current = world.replace_shares(ada, &retired).expect("they are in force");
        world.say(bob, "@ada", "lost by the store");
        [ada, bob].into_iter().for_each(|who| world.crash(who));
        world.restore(&backup);
        world.run_for(20_000);
        Self { world, ada, bob, stolen, retired, current }
    }

    /// Ada's device runs one `sync`, after which her current shares must win against `thief`.
    fn assert_owner_wins(mut self, thief: Who) {
        let world = &mut self.world;
        world.restart(self.ada);
        world.call(self.ada, Command::Sync).ok();
        world.crash(self.ada);
        let heir = world.add_device();
        assert_eq!(world.call(heir, recover(&self.current)).err(), None, "the owner is shut out");
        assert_agree(world, &[heir]);
        assert!(world.status(thief).removed);
        assert!(matches!(world.call(thief, recover(&self.retired)), Err(Error::Removed { .. })));
        world.restart(self.bob);
        world.say(self.bob, "@ada", "after");
        assert_eq!(world.texts(heir, "@bob"), ["private", "after"]);
    }
}

#[test]
fn retired_shares_that_act_first_after_a_restore_lose_to_the_current_ones() {
    for is_contact_first in [false, true] {
        let mut it = Revived::new();
        let thief = it.world.recover(&it.retired);
        if is_contact_first {
            it.world.restart(it.bob);
            it.world.send(it.bob, "@ada", "this gives the facts back, without their secrets");
            it.world.crash(it.bob);
        }
        it.assert_owner_wins(thief);
    }
}

#[test]
fn retired_shares_cannot_replace_themselves_before_their_lost_replacement_is_back() {
    let mut it = Revived::new();
    let thief = it.world.recover(&it.retired);
    it.world.replace_shares(thief, &it.retired).ok();
    it.assert_owner_wins(thief);
}

/// To the cluster, this is the story above with the parts exchanged.
#[test]
#[should_panic = "the leaked shares stay in force"]
fn known_issue_an_owner_with_only_her_shares_replaces_them_soon_after_a_restore() {
    let (mut world, [lost], leaked) = ada_with(18);
    world.crash(lost);
    let backup = world.back_up();
    crate::restores::restore(&mut world, &backup);
    let ada = world.recover(&leaked);
    assert!(world.replace_shares(ada, &leaked).is_ok(), "the leaked shares stay in force");
}

#[test]
fn an_owner_who_recovers_soon_after_a_restore_shuts_out_leaked_shares_and_can_recover_again() {
    let (mut world, [lost], leaked) = ada_with(18);
    world.crash(lost);
    let backup = world.back_up_as_follower();
    world.restore(&backup);
    world.run_for(20_000);
    let ada = world.recover(&leaked);
    let (replace, new) = world.replacement(&leaked, Quorum::default());
    let outcome = world.call(ada, replace);
    let [thief, heir] = [(); 2].map(|()| world.add_device());
    assert!(world.call(thief, recover(&leaked)).is_err(), "the leaked shares still work");
    assert!(world.call(heir, recover(&new)).is_ok(), "no shares work");
    assert!(outcome.is_ok());
}

#[test]
fn a_removed_device_that_waits_out_a_restore_does_not_keep_the_current_shares_out() {
    for is_contact_first in [false, true] {
        let mut it = Revived::new();
        it.world.skip(REMOVAL_WAIT_MS + 3_600_000);
        it.world.restart(it.stolen);
        it.world.run_for(5_000);
        let (mut others, me) =
            (it.world.status(it.stolen).members, crate::id(&mut it.world, it.stolen));
        others.retain(|device| *device != me);
        let evict = Command::Remove(others);
        assert_eq!(it.world.change(&[it.stolen], evict), ChangeStatus::Confirmed);
        if is_contact_first {
            it.world.restart(it.bob);
            it.world.send(it.bob, "@ada", "this gives the facts back, without their secrets");
            it.world.crash(it.bob);
        }
        let thief = it.stolen;
        it.assert_owner_wins(thief);
    }
}

#[test]
fn a_late_owner_wins_whatever_the_removed_device_has_done_meanwhile() {
    for (waits_again, links, evicts) in
        (0..8).map(|bits| (bits & 1 != 0, bits & 2 != 0, bits & 4 != 0))
    {
        let mut it = Revived::new();
        let (world, thief) = (&mut it.world, it.stolen);
        world.skip(REMOVAL_WAIT_MS + 3_600_000);
        world.restart(thief);
        let (mut owners, me) = (world.status(thief).members, crate::id(world, thief));
        owners.retain(|device| *device != me);
        if links {
            let accomplice = world.link(&[thief]);
            world.crash(accomplice);
        }
        if evicts {
            world.change(&[thief], Command::Remove(owners));
        }
        if waits_again {
            world.skip(REMOVAL_WAIT_MS + 3_600_000);
            world.restart(thief);
        }
        it.assert_owner_wins(thief);
    }
}

#[test]
fn a_running_device_that_retired_shares_put_out_gives_their_replacement_back() {
    let Revived { mut world, ada, retired, current, .. } = Revived::new();
    let thief = world.recover(&retired);
    world.restart(ada);
    world.run_for(5_000);
    assert!(world.status(thief).removed);
    world.recover(&current);
}

/// `stolen` stops being a device of its own, and writes 26 MB of notes.
fn write_long_notes(world: &mut World, stolen: Who) {
    let (account, keys) = world.keys(stolen);
    world.crash(stolen);
    let facts = world.ask(1, account, &keys, Request::Facts { account, after: 0 });
    let Ok(Answer::Facts(page)) = facts else { panic!("no facts") };
    let (mut journal, mut kv) = (Journal::new(account), MemoryKv::new());
    journal.insert(&mut kv, page.facts);
    let (keyring, note) = (Keyring::new(account, keys.clone()), vec![0; MAX_NOTE_BYTES - 64]);
    for _ in 0..100 {
        let full = keyring.author_alone(&kv, &journal, Change::EpochRotated, &note, &mut world.rng);
        let full = full.expect("it may rotate");
        let submit = Request::Submit(vec![(full.fact.clone(), full.secrets.clone())]);
        assert_eq!(world.ask_patiently(1, account, &keys, submit), Ok(Answer::Done));
        keyring.accept(&mut kv, &mut journal, &full);
    }
}

/// Runs `command` in a new process that gets 12 MB, which is its 10 s at 10 Mbit/s.
fn on_a_slow_line(world: &mut World, who: Who, command: Command) -> Result<Reply, Error> {
    with_bytes(12_000_000, world, who, command)
}

fn with_bytes(most: usize, world: &mut World, who: Who, command: Command) -> Result<Reply, Error> {
    let mut received = 0;
    world.filter(move |whose, frame| {
        if whose != who {
            return Verdict::Pass;
        }
        if let Frame::Down(frame, _) = frame {
            received += encode(&*frame).len();
        }
        if received > most { Verdict::Drop } else { Verdict::Pass }
    });
    world.restart(who);
    let outcome = world.call(who, command);
    world.crash(who);
    world.release();
    outcome
}

#[test]
fn long_notes_delay_no_removal_and_a_repeated_recovery_gets_through_them() {
    let (mut world, [stolen], shares) = ada_with(10);
    world.sign_up("bob");
    world.say(stolen, "@bob", "hello");
    write_long_notes(&mut world, stolen);
    let heir = world.add_device();
    assert!(on_a_slow_line(&mut world, heir, recover(&shares)).is_err());
    world.restart(stolen);
    assert!(world.status(stolen).removed, "the first attempt shuts the thief out");
    assert!((0..8).any(|_| on_a_slow_line(&mut world, heir, recover(&shares)).is_ok()));
    world.restart(heir);
    assert_eq!(world.texts(heir, "@bob"), ["hello"]);
    assert_agree(&mut world, &[heir]);
}

/// Runs `command` on a line that brings eight facts in its time.
fn with_eight_facts(world: &mut World, who: Who, command: Command) {
    let mut room = 8;
    world.filter(move |_, frame| match frame {
        Frame::Down(FromNode::Answer { result: Ok(Answer::Facts(page)), .. }, _) => {
            if room == 0 && !page.facts.is_empty() {
                return Verdict::Drop;
            }
            let cut = page.facts.split_off(room.min(page.facts.len())).len();
            (page.next, page.more) = (page.next - cut as u64, page.more || cut > 0);
            room -= page.facts.len();
            Verdict::Pass
        }
        _ => Verdict::Pass,
    });
    world.restart(who);
    world.call(who, command).ok();
    world.crash(who);
    world.release();
}

/// Whether the owner's removal gets the thief out in 20 turns. In each, the thief tries to add `added` facts,
/// and the owner's line brings eight.
fn outruns_a_thief<const N: usize>(added: usize, revoke: u8) -> bool {
    let (mut world, devices, _) = ada_with::<N>(12);
    let (owned, stolen) = (&devices[..revoke.into()], devices[N - 1]);
    world.change(&devices, Command::SetPolicy { grant: None, revoke: Some(revoke) });
    devices.into_iter().for_each(|who| world.sync(who));
    let (removal, (account, keys)) = (crate::removal(&mut world, stolen), world.keys(stolen));
    let mut loot = crate::races::Loot::take(&mut world, stolen);
    let keyring = loot.keyring.clone();
    devices.into_iter().for_each(|who| world.crash(who));
    let mut add = |world: &mut World, count| {
        let sign = |_| loot.sign(world, &keyring, Change::EpochRotated);
        let batch = (0..count).map(sign).map(|full| (full.fact, full.secrets)).collect();
        world.ask(1, account, &keys, Request::Submit(batch)) == Ok(Answer::Done)
    };
    assert!(add(&mut world, 32));
    // The owner's devices then hold different heads.
    with_eight_facts(&mut world, owned[0], Command::Devices);
    for _ in 0..20 {
        owned.iter().for_each(|who| with_eight_facts(&mut world, *who, removal.clone()));
        assert!(!add(&mut world, added), "the thief is not shut out");
    }
    world.restart(stolen);
    world.status(stolen).removed
}

#[test]
fn a_device_removes_a_thief_who_adds_facts_faster_than_its_line_brings_them() {
    assert!(outruns_a_thief::<2>(4, 1), "a slower thief holds off its removal too");
    assert!(outruns_a_thief::<2>(12, 1), "the thief is still in");
    assert!(outruns_a_thief::<3>(12, 1), "its own bar has made the removal wait");
}

/// A stolen device, and a way for its thief to add facts, which says whether they were taken.
fn flooded_account() -> (World, Vec<String>, impl FnMut(&mut World, usize) -> bool) {
    let (mut world, [stolen], shares) = ada_with(12);
    world.sync(stolen);
    let (account, keys) = world.keys(stolen);
    assert!(world.ask(1, account, &keys, Request::HoldFacts).is_err());
    let mut loot = crate::races::Loot::take(&mut world, stolen);
    let keyring = loot.keyring.clone();
    world.crash(stolen);
    let mut add = move |world: &mut World, count| {
        let mut batch = Vec::new();
        for _ in 0..count {
            let full = loot.sign(world, &keyring, Change::EpochRotated);
            batch.push((full.fact, full.secrets));
        }
        batch
    };
    let mut refused = Vec::new();
    let mut offer = move |world: &mut World, count| {
        if refused.is_empty() {
            refused = add(world, count);
        }
        let is_taken =
            world.ask(1, account, &keys, Request::Submit(refused.clone())) == Ok(Answer::Done);
        refused.retain(|_| !is_taken);
        is_taken
    };
    assert!(offer(&mut world, 32));
    (world, shares, offer)
}

#[test]
fn a_recovery_outruns_a_thief_who_adds_facts_faster_than_its_line_brings_them() {
    let (mut world, shares, mut add) = flooded_account();
    let heir = world.add_device();
    for _ in 0..6 {
        with_eight_facts(&mut world, heir, recover(&shares));
        assert!(!add(&mut world, 12), "the thief is not held back");
    }
    world.restart(heir);
    assert_eq!(world.change(&[heir], Command::Rotate), ChangeStatus::Done);
    assert!(matches!(world.call(heir, Command::Devices), Ok(Reply::Devices(it)) if it.len() == 1));
}

#[test]
fn a_recovery_that_is_given_up_holds_the_devices_back_for_an_hour() {
    let (mut world, shares, mut add) = flooded_account();
    let heir = world.add_device();
    with_eight_facts(&mut world, heir, recover(&shares));
    assert!(!add(&mut world, 1));
    world.skip(3_600_000);
    world.run_for(5_000);
    assert!(add(&mut world, 1));
}

#[test]
fn a_vote_from_before_a_restore_is_listed_as_one_whose_device_must_connect() {
    let (mut world, [phone, laptop, lost, stolen], _) = ada_with(2);
    let [first, targets @ ..] = [phone, lost, stolen].map(|who| world.keys(who).1.id());
    world.change(&[phone], Command::Remove(targets.to_vec()));
    let backup = world.back_up();
    world.stop(phone);
    world.restore(&backup);
    world.run_for(20_000);
    world.change(&[laptop], Command::Remove(targets.to_vec()));
    let Ok(Reply::Proposals(all)) = world.call(laptop, Command::Proposals) else { panic!() };
    assert_eq!((all[0].signed_by.len(), &all[0].must_connect[..]), (2, &[first][..]));
}

#[test]
fn two_devices_remove_such_a_thief_where_removals_take_two() {
    assert!(outruns_a_thief::<3>(12, 2), "the thief is still in");
}

#[test]
fn a_device_removes_a_thief_before_it_has_fetched_its_long_notes() {
    let (mut world, [ada, stolen], _) = ada_with(11);
    world.sign_up("bob");
    world.say(stolen, "@bob", "hello");
    let removal = crate::removal(&mut world, stolen);
    world.crash(ada);
    write_long_notes(&mut world, stolen);
    on_a_slow_line(&mut world, ada, removal.clone()).ok();
    world.restart(stolen);
    assert!(world.status(stolen).removed);
    world.restart(ada);
    assert_eq!(world.change(&[ada], removal), ChangeStatus::Confirmed);
    let new = world.link(&[ada]);
    assert_eq!(world.texts(new, "@bob"), ["hello"]);
}

#[test]
fn a_replacement_whose_device_is_lost_at_any_step_leaves_the_owner_shares_that_work() {
    at_every_step(|die| {
        let (mut world, [ada], old) = ada_with(12);
        world.sign_up("bob");
        world.say(ada, "@bob", "hello");
        let (replace, new) = world.replacement(&old, Quorum::default());
        let finished = die(&mut world, ada, replace).is_ok();
        world.run_for(2_000);
        let heir = world.add_device();
        if let Err(error) = world.call(heir, recover(&new)) {
            assert!(matches!(error, Error::NotFound(_)), "{error}");
            assert!(!finished, "the new shares were called installed");
            world.call(heir, recover(&old)).expect("the old shares still work");
        }
        world.sync(heir);
        assert_eq!(world.texts(heir, "@bob"), ["hello"]);
        finished
    });
}

#[test]
fn shares_whose_replacement_the_cluster_refused_are_called_unknown() {
    let (mut world, [ada, other], old) = ada_with(19);
    let (late, never_in_force) = world.replacement(&old, Quorum::default());
    world.filter(move |who, frame| match frame {
        Frame::Up(call) if who == ada && matches!(call.request, Request::Submit(_)) => {
            Verdict::Hold
        }
        _ => Verdict::Pass,
    });
    let late = world.start(ada, late);
    world.run_for(200);
    world.replace_shares(other, &old).unwrap();
    world.release();
    assert!(world.finish(late).is_err());
    let heir = world.add_device();
    let outcome = world.call(heir, recover(&never_in_force));
    assert!(matches!(outcome, Err(Error::NotFound(_))), "{:?}", outcome.err());
}

#[test]
fn shares_are_not_called_replaced_by_themselves_or_from_another_accounts() {
    let (mut world, [ada], shares) = ada_with(13);
    let (_, bobs) = world.sign_up("bob");
    for old in [shares.clone(), bobs] {
        let outcome = world.call(ada, Command::InstallShares { old, new: shares.clone() });
        assert!(matches!(outcome, Err(Error::Refused(_))), "{outcome:?}");
    }
}

#[test]
fn a_replacement_erases_the_shares_that_were_waiting_to_be_shown() {
    let mut world = World::new(14, 3);
    let ada = world.add_device();
    world.config(ada).hold_shares = true;
    world.restart(ada);
    let sign_up = Command::SignUp(SignUp::new("ada", ""));
    let Ok(Reply::SignedUp(made)) = world.call(ada, sign_up) else { panic!("no account") };
    world.replace_shares(ada, &made.shares).unwrap();
    world.restart(ada);
    world.sync(ada);
    let is_warning = |event: &_| matches!(event, Event::Warning(Warning::SharesNotShown));
    assert_eq!(count_events(&world, ada, is_warning), 0);
}

#[test]
fn retired_shares_lose_however_late_the_owner_comes_and_whatever_else_they_have_changed() {
    let mut it = Revived::new();
    let thief = it.world.recover(&it.retired);
    let accomplice = it.world.link(&[thief]);
    it.world.change(&[thief], Command::SetPolicy { grant: Some(3), revoke: Some(3) });
    for _ in 0..70 {
        it.world.change(&[thief], Command::Rotate);
    }
    it.world.crash(accomplice);
    it.world.skip(4 * 24 * 3_600_000);
    it.assert_owner_wins(thief);
}

#[test]
fn retired_shares_lose_to_a_lost_recovery_and_two_lost_replacements() {
    let (mut world, [lost], retired) = ada_with(15);
    let (bob, _) = world.sign_up("bob");
    world.say(bob, "@ada", "private");
    world.crash(lost);
    let backup = world.back_up();
    let ada = world.recover(&retired);
    let second = world.replace_shares(ada, &retired).unwrap();
    let current = world.replace_shares(ada, &second).unwrap();
    [ada, bob].into_iter().for_each(|who| world.crash(who));
    world.restore(&backup);
    world.run_for(20_000);
    let thief = world.recover(&retired);
    Revived { world, ada, bob, stolen: lost, retired, current }.assert_owner_wins(thief);
}

#[test]
fn a_recovery_that_stopped_after_its_removal_is_finished_elsewhere_with_all_history() {
    let (mut world, [stolen], shares) = ada_with(16);
    let (bob, _) = world.sign_up("bob");
    world.say(stolen, "@bob", "hello");
    write_long_notes(&mut world, stolen);
    world.say(bob, "@ada", "under the thief's key");
    let first = world.add_device();
    assert!(on_a_slow_line(&mut world, first, recover(&shares)).is_err());
    world.say(bob, "@ada", "with no device");
    let second = world.recover(&shares);
    let new = world.replace_shares(second, &shares).unwrap();
    world.crash(second);
    world.crash(bob);
    let heir = world.recover(&new);
    assert_eq!(world.texts(heir, "@bob"), ["hello", "under the thief's key", "with no device"]);
}

#[test]
fn repeated_commands_get_through_300_epochs_at_240_kbit_a_second() {
    let (mut world, [tablet, stolen], _) = ada_with(41);
    let remove = crate::removal(&mut world, stolen);
    world.crash(tablet);
    (0..300).for_each(|_| _ = world.change(&[stolen], Command::Rotate));
    assert!((0..8).any(|_| with_bytes(300_000, &mut world, tablet, remove.clone()).is_ok()));
    assert!(world.status(stolen).removed);
}
