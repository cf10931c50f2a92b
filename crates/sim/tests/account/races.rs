//! Changes that cross, and a thief who signs on old views.

use lanternpost_client::{ChangeStatus, Command, Error, Quorum, Reply, Secrets};
use lanternpost_identity::{
    Change, FullFact, HolderKeys, Journal, Keyring, MemoryKv, PolicyDate, ProposalId,
};
use lanternpost_sim::{Frame, Verdict, Who, World};
use lanternpost_wire::{Answer, FromNode, Notice, Request};

use crate::{ada_with, assert_agree, change_status, hold_submissions, id, removal};

/// Starts every command on the same heads, lets them all reach the store, and returns their ends.
fn cross<const N: usize>(
    world: &mut World,
    commands: [(Who, Command); N],
) -> [Result<Reply, Error>; N] {
    hold_submissions(world);
    let tickets = commands.map(|(who, command)| world.start(who, command));
    world.run_for(200);
    world.release();
    tickets.map(|ticket| world.finish(ticket))
}

fn pending(world: &mut World, who: Who, command: Command) -> Command {
    let ChangeStatus::Pending(proposal) = world.change(&[who], command) else {
        panic!("not pending")
    };
    Command::Sign(proposal)
}

fn secrets(world: &mut World, who: Who) -> Secrets {
    world.with_device(who, |device, _| device.secrets()).expect("it runs").expect("it has joined")
}

/// What a thief can build from one device's keys and all that the store gives that device.
pub struct Loot {
    pub keyring: Keyring,
    pub journal: Journal,
    pub kv: MemoryKv,
}

impl Loot {
    pub fn take(world: &mut World, who: Who) -> Self {
        let keyring = secrets(world, who).keyring;
        let mut loot =
            Self { journal: Journal::new(keyring.account()), keyring, kv: MemoryKv::new() };
        loot.learn_through(world, who);
        loot
    }

    /// Takes in every fact and link that the store gives `who`.
    fn learn_through(&mut self, world: &mut World, who: Who) {
        let (account, keys) = world.keys(who);
        let Ok(Answer::Facts(page)) =
            world.ask(1, account, &keys, Request::Facts { account, after: 0 })
        else {
            panic!()
        };
        self.journal.insert(&mut self.kv, page.facts);
        let wanted = Request::Secrets(self.journal.ids().collect());
        let Ok(Answer::Secrets(own)) = world.ask(1, account, &keys, wanted) else { panic!() };
        self.keyring.learn(&mut self.kv, &self.journal, own);
    }

    pub fn sign(&mut self, world: &mut World, keyring: &Keyring, change: Change) -> FullFact {
        let full = keyring
            .author_alone(&self.kv, &self.journal, change, &[], &mut world.rng)
            .expect("it may sign");
        keyring.accept(&mut self.kv, &mut self.journal, &full);
        full
    }
}

#[test]
fn a_removal_and_an_add_that_cross_both_stand() {
    for seed in 0..8 {
        let (mut world, [a, b, c, stolen], _) = ada_with(seed);
        let (bob, _) = world.sign_up("bob");
        world.say(stolen, "@bob", "before");
        let (new, code) = world.offer("ada");
        let (sign, remove) =
            (pending(&mut world, c, Command::Approve { code }), removal(&mut world, stolen));
        let ends = cross(&mut world, [(a, remove), (b, sign)]).map(change_status);
        assert_eq!(ends, [Ok(ChangeStatus::Confirmed), Ok(ChangeStatus::Done)]);
        world.say(bob, "@ada", "after");
        let epochs = assert_agree(&mut world, &[a, b, c, new]).epoch;
        let Ok(Reply::Notices(facts)) = world.call(new, Command::Notices) else { panic!() };
        assert!(facts.len() as u64 > epochs + 1, "the two really crossed");
        assert_eq!(world.texts(new, "@bob"), ["before", "after"]);
    }
}

#[test]
fn an_add_completed_after_a_removal_leaks_nothing_through_its_links() {
    let (mut world, [a, b, stolen], _) = ada_with(9);
    let mut loot = Loot::take(&mut world, stolen);
    let old_epoch = loot.journal.sending_epoch().unwrap();
    let (new, code) = world.offer("ada");
    let sign = pending(&mut world, a, Command::Approve { code });
    world.remove(&[a], stolen);
    assert_eq!(world.change(&[b], sign), ChangeStatus::Done);
    assert_agree(&mut world, &[a, b, new]);

    // The add was signed on the old parents, so its secret is sealed to the stolen device too.
    let add = *secrets(&mut world, b).epochs.iter().map(|(epoch, _)| epoch).nth_back(1).unwrap();
    loot.learn_through(&mut world, b);
    let fact = loot.journal.fact(&loot.kv, add).unwrap();
    assert_eq!(fact.parents(), [old_epoch]);
    let (account, keys) = world.keys(b);
    let Ok(Answer::Secrets(own)) = world.ask(1, account, &keys, Request::Secrets(vec![add])) else {
        panic!()
    };
    assert_eq!(own[0].1.links.iter().map(|link| link.epoch).collect::<Vec<_>>(), [old_epoch]);
    let opens = |epoch| loot.keyring.secret(&loot.kv, epoch).is_some();
    assert!(opens(old_epoch) && !opens(loot.journal.sending_epoch().unwrap()));
}

#[test]
fn back_dated_grants_are_void_even_if_the_store_offers_them() {
    let (mut world, [ada, stolen], _) = ada_with(10);
    let mut loot = Loot::take(&mut world, stolen);
    world.remove(&[ada], stolen);
    let (account, thief) = (loot.keyring.account(), loot.keyring.clone());
    let [x, y] = [(); 2].map(|()| HolderKeys::generate(&mut world.rng));
    let mut forged = vec![loot.sign(&mut world, &thief, Change::DeviceAdded(x.enrol(account)))];
    let mut add_y = thief.propose(
        &loot.kv,
        &loot.journal,
        Change::DeviceAdded(y.enrol(account)),
        &[],
        &mut world.rng,
    );
    add_y.attest(&x);
    forged.push(thief.author(&loot.kv, &loot.journal, &add_y, &[], &mut world.rng).unwrap());

    let batch = forged.iter().map(|full| (full.fact.clone(), full.secrets.clone())).collect();
    let keys = world.keys(ada).1;
    assert!(world.ask(1, account, &keys, Request::Submit(batch)).is_err());

    let offered = forged.clone();
    world.filter(move |_, frame| {
        match frame {
            Frame::Down(FromNode::Answer { result: Ok(Answer::Facts(page)), .. }, _) => {
                page.facts.extend(offered.iter().map(|full| full.fact.clone()));
            }
            Frame::Down(FromNode::Answer { result: Ok(Answer::Secrets(own)), .. }, _) => {
                own.extend(
                    offered.iter().map(|full| (full.fact.id(), full.secrets.for_holder(keys.id()))),
                );
            }
            _ => {}
        }
        Verdict::Pass
    });
    world.inject(ada, &FromNode::Notice(Notice::Resync));
    let status = world.status(ada);
    assert_eq!(status.epoch, 3, "the device took the forged facts in");
    assert_eq!(status.members, [id(&mut world, ada)]);
}

#[test]
fn of_two_adds_that_cross_at_eleven_one_is_refused_and_told_so() {
    let (mut world, devices, _) = ada_with::<11>(11);
    let [first, second] = [0, 1].map(|at| {
        let (_, code) = world.offer("ada");
        (devices[at + 2], pending(&mut world, devices[at], Command::Approve { code }))
    });
    let mut ends = cross(&mut world, [first, second]).map(change_status);
    ends.sort_by_key(Result::is_err);
    assert_eq!(ends[0], Ok(ChangeStatus::Done));
    assert!(matches!(&ends[1], Err(Error::Refused(why)) if why.contains("12 devices")), "{ends:?}");
    assert_eq!(world.status(devices[0]).members.len(), 12);
}

#[test]
fn a_removed_key_cannot_be_added_again() {
    let (mut world, [ada], _) = ada_with(12);
    let (phone, code) = world.offer("ada");
    world.change(&[ada], Command::Approve { code: code.clone() });
    world.sync(phone);
    world.remove(&[ada], phone);
    assert!(
        matches!(world.call(ada, Command::Approve { code }), Err(Error::Refused(why)) if why.contains("new keys"))
    );
}

#[test]
fn a_slow_approval_seals_nothing_to_a_device_that_has_come_and_gone_meanwhile() {
    let (mut world, [slow, quick], _) = ada_with(12);
    world.change(&[slow], Command::SetPolicy { grant: Some(1), revoke: None });
    let (phone, code) = world.offer("ada");
    let stall = move |world: &mut World, holds: bool| {
        world.filter(move |who, frame| {
            match frame {
                _ if who != slow => {}
                Frame::Down(FromNode::Answer { result: Ok(Answer::ChangesSince(it)), .. }, _) => {
                    it.complete = false
                }
                Frame::Up(call) if holds && matches!(call.request, Request::Submit(_)) => {
                    return Verdict::Hold;
                }
                _ => {}
            }
            Verdict::Pass
        })
    };
    stall(&mut world, true);
    let approval = world.start(slow, Command::Approve { code: code.clone() });
    world.run_for(200);
    // This removal crosses the quick approval, and so voids it.
    let remove = removal(&mut world, quick);
    let remove = world.start(slow, remove);
    world.run_for(100);
    world.change(&[quick], Command::Approve { code });
    world.sync(phone);
    let gone = id(&mut world, phone);
    world.release();
    stall(&mut world, false);
    assert_eq!(change_status(world.finish(remove)), Ok(ChangeStatus::Confirmed));
    assert_eq!(world.status(slow).members, [id(&mut world, slow)]);
    world.filter(move |_, frame| {
        if let Frame::Up(call) = frame
            && let Request::Submit(batch) = &call.request
        {
            let (_, last) = batch.last().unwrap();
            assert!(last.seals.iter().all(|(to, _)| *to != gone), "it could open today's epoch");
        }
        Verdict::Pass
    });
    assert!(matches!(world.finish(approval), Err(Error::Refused(why)) if why.contains("new keys")));
}

#[test]
fn two_devices_that_remove_each_other_never_both_stay() {
    let (mut world, [a, b, c], _) = ada_with(13);
    let commands = [(a, removal(&mut world, b)), (b, removal(&mut world, a))];
    let ends = cross(&mut world, commands);
    let winner = if ends[0].is_ok() { a } else { b };
    assert_eq!(ends.iter().filter(|end| matches!(end, Err(Error::Removed { .. }))).count(), 1);
    assert_agree(&mut world, &[winner, c]);
}

#[test]
fn members_that_settle_at_once_stop_after_one_round() {
    let (mut world, devices @ [a, b, c, d, _], _) = ada_with(14);
    let commands = [(a, removal(&mut world, devices[4])), (b, Command::Rotate)];
    let before = world.status(a).epoch;
    let leave = removal(&mut world, d);
    cross(&mut world, commands).into_iter().for_each(|end| drop(end.unwrap()));

    // A self-removal unsettles the account for everyone at the same moment.
    let facts = |world: &mut World| match world.call(a, Command::Notices) {
        Ok(Reply::Notices(facts)) => facts.len(),
        other => panic!("{other:?}"),
    };
    let facts_before = facts(&mut world);
    world.filter(move |who, frame| match frame {
        Frame::Up(call) if who != d && matches!(call.request, Request::Submit(_)) => Verdict::Hold,
        _ => Verdict::Pass,
    });
    let ticket = world.start(d, leave);
    world.finish(ticket).unwrap();
    world.run_for(1_000);
    world.release();
    let settled = assert_agree(&mut world, &[a, b, c]);
    assert_eq!(settled.epoch, before + 3);
    assert!(facts(&mut world) >= facts_before + 3, "the leaving, and rotations that really met");
    world.run_for(60_000);
    assert_eq!(world.status(c).root, settled.root);
}

#[test]
fn new_shares_stand_against_a_policy_change_that_crosses_them() {
    for seed in 20..24 {
        let (mut world, [a, b], old) = ada_with(seed);
        let (replace, new) = world.replacement(&old, Quorum { need: 3, of: 5 });
        let policy = Command::SetPolicy { grant: Some(3), revoke: None };
        let [Ok(Reply::Done), _] = cross(&mut world, [(a, replace), (b, policy)]) else { panic!() };
        let loser = world.add_device();
        let stale = world.call(loser, Command::Recover { shares: old, label: String::new() });
        assert!(
            matches!(&stale, Err(Error::Refused(why)) if why.contains("replaced")),
            "{stale:?}"
        );
        let heir = world.recover(&new[2..]);
        assert_agree(&mut world, &[heir]);
    }
}

#[test]
fn a_thief_who_writes_flat_out_cannot_hold_off_a_recovery() {
    for seed in 12..20 {
        let (mut world, [ada, stolen], shares) = ada_with(seed);
        world.crash(ada);
        let heir = world.add_device();
        let recovery = world.start(heir, Command::Recover { shares, label: String::new() });
        let started_ms = world.now_ms();
        let outcome = loop {
            world.start(stolen, Command::Rotate);
            world.run_for(1);
            if let Some(outcome) = world.reply(recovery) {
                break outcome;
            }
        };
        assert!(
            matches!(outcome, Ok(Reply::Recovered(done)) if done.status == ChangeStatus::Confirmed)
        );
        assert!(world.now_ms() - started_ms < 1_000);
        assert!(assert_agree(&mut world, &[heir]).epoch > 3, "the thief did write");
    }
}

#[test]
fn a_thief_cannot_steer_its_own_removal_onto_an_old_view() {
    let (mut world, [stolen, a, b], _) = ada_with(16);
    world.change(&[stolen, a], Command::SetPolicy { grant: None, revoke: Some(2) });
    let loot = Loot::take(&mut world, stolen);
    let late = world.link(&[stolen, a]);
    let (account, keys) = world.keys(stolen);
    let change = Change::remove([keys.id()]);
    let trap = loot.keyring.propose(&loot.kv, &loot.journal, change, &[], &mut world.rng);
    world.cast(account, &keys, |it| it.approve(&trap, 0, 0)).unwrap();

    let Ok(Reply::Proposals(waiting)) = world.call(a, Command::Proposals) else { panic!() };
    assert_eq!(waiting[0].voids, [id(&mut world, late)]);
    let remove = removal(&mut world, stolen);
    assert!(matches!(world.change(&[late], remove.clone()), ChangeStatus::Pending(_)));
    assert_eq!(world.change(&[a], remove), ChangeStatus::Confirmed);
    assert_agree(&mut world, &[a, b, late]);
}

#[test]
fn a_thief_who_drains_the_accounts_rate_is_slowed_and_its_removal_is_not() {
    let (mut world, [ada, stolen], _) = ada_with(17);
    let (account, keys) = world.keys(stolen);
    let mut loot = Loot::take(&mut world, stolen);
    let thief = loot.keyring.clone();
    let full = loot.sign(&mut world, &thief, Change::EpochRotated);
    let batch = Request::Submit(vec![(full.fact, full.secrets); 64]);
    let flood = |world: &mut World| {
        (1..=3).filter(|&node| world.ask(node, account, &keys, batch.clone()).is_ok()).count()
    };
    // Each call has a new connection, which must not bring a new allowance.
    let started_ms = world.now_ms();
    let admitted: usize = (0..100).map(|_| flood(&mut world)).sum();
    let seconds = 2 + (world.now_ms() - started_ms) as usize / 1_000;
    assert!((3..=3 * seconds * 225 / 64).contains(&admitted), "{admitted} in {seconds} s");

    let limited = std::rc::Rc::new(std::cell::Cell::new(false));
    let seen = limited.clone();
    world.filter(move |_, frame| {
        if let Frame::Down(lanternpost_wire::FromNode::Answer { result, .. }, _) = frame {
            seen.set(seen.get() || result.is_err());
        }
        Verdict::Pass
    });
    while flood(&mut world) > 0 {}
    world.remove(&[ada], stolen);
    assert!(!limited.get());
}

#[test]
fn a_policy_that_is_called_done_outlasts_new_shares_that_cross_it() {
    for seed in 30..42 {
        let (mut world, [a, b], shares) = ada_with(seed);
        world.filter(move |who, frame| match frame {
            Frame::Up(call) if who == a && matches!(call.request, Request::Submit(_)) => {
                Verdict::Hold
            }
            _ => Verdict::Pass,
        });
        let (replace, new) = world.replacement(&shares, Quorum::default());
        let replacing = world.start(a, replace);
        world.run_for(200);
        let stricter = Command::SetPolicy { grant: None, revoke: Some(2) };
        assert_eq!(world.change(&[b], stricter), ChangeStatus::Done);
        world.release();
        world.finish(replacing).expect("they are replaced");
        assert_eq!(assert_agree(&mut world, &[a, b]).revoke, 2, "seed {seed}");
        world.recover(&new);
    }
}

#[test]
fn a_removal_that_has_waited_does_not_undo_a_policy_that_its_target_signed_since() {
    for is_signed_by_id in [false, true] {
        let (mut world, [a, b, c, d, old], _) = ada_with(43);
        world.change(&[a, b], Command::SetPolicy { grant: None, revoke: Some(2) });
        let remove = removal(&mut world, old);
        let sign = pending(&mut world, a, remove.clone());
        world.change(&[old, b], Command::SetPolicy { grant: Some(3), revoke: Some(3) });
        let command = if is_signed_by_id { sign } else { remove };
        let mut ends = [b, c, d].into_iter().map(|who| world.change(&[who], command.clone()));
        assert!(ends.any(|status| status == ChangeStatus::Confirmed));
        let status = assert_agree(&mut world, &[a, b, c, d]);
        assert_eq!((status.grant, status.revoke), (3, 3));
    }
}

#[test]
fn a_thief_cannot_plant_a_removal_of_itself_that_undoes_the_policy() {
    let (mut world, [a, b, c, stolen], _) = ada_with(44);
    let Loot { keyring, journal, kv } = Loot::take(&mut world, stolen);
    world.change(&[a, stolen], Command::SetPolicy { grant: None, revoke: Some(2) });
    let trap = keyring.propose(&kv, &journal, Change::remove([keyring.id()]), &[], &mut world.rng);
    world.cast(keyring.account(), keyring.keys(), |it| it.approve(&trap, 0, 0)).unwrap();
    world.remove(&[a, b], stolen);
    assert_eq!(assert_agree(&mut world, &[a, b, c]).revoke, 2);
}

#[test]
fn a_removal_in_flight_does_not_undo_a_policy_that_is_called_done() {
    let (world, devices, _) = ada_with(45);
    assert_a_removal_in_flight_keeps_the_policy(world, devices);
}

#[test]
fn a_removal_in_flight_does_not_undo_a_policy_soon_after_a_restore_either() {
    let (mut world, devices, _) = ada_with(46);
    let backup = world.back_up();
    world.restore(&backup);
    world.run_for(20_000);
    assert_a_removal_in_flight_keeps_the_policy(world, devices);
}

fn assert_a_removal_in_flight_keeps_the_policy(mut world: World, [a, b, c, old]: [Who; 4]) {
    world.change(&[a, b], Command::SetPolicy { grant: None, revoke: Some(2) });
    let remove = removal(&mut world, old);
    let sign = pending(&mut world, a, remove);
    world.filter(move |who, frame| match frame {
        Frame::Up(call) if who == b && matches!(call.request, Request::Submit(_)) => Verdict::Hold,
        _ => Verdict::Pass,
    });
    let removing = world.start(b, sign);
    world.run_for(200);
    let stricter = Command::SetPolicy { grant: Some(3), revoke: None };
    assert_eq!(world.change(&[old, c], stricter), ChangeStatus::Done);
    world.release();
    let outcome = world.finish(removing);
    assert_eq!(world.status(a).grant, 3, "the policy was undone");
    assert!(matches!(outcome, Err(Error::Refused(why)) if why.contains("try again")));
    world.remove(&[b, a], old);
    assert_eq!(assert_agree(&mut world, &[a, b, c]).grant, 3);
}

#[test]
fn a_policy_that_was_given_up_does_not_undo_a_later_one_that_is_called_done() {
    // The later one is the policy in force, or a third. Which fact ranks higher depends on the seed.
    for (seed, later) in (50..56).flat_map(|seed| [(seed, 2), (seed, 3)]) {
        let (mut world, [phone, tablet], _) = ada_with(seed);
        let (late, seen) = std::sync::mpsc::channel();
        world.filter(move |_, frame| match frame {
            Frame::Up(call) if matches!(call.request, Request::Submit(_)) => {
                late.send(call.request.clone()).unwrap();
                Verdict::Drop
            }
            _ => Verdict::Pass,
        });
        let set = |grant| Command::SetPolicy { grant: Some(grant), revoke: None };
        assert_eq!(world.call(phone, set(1)).err(), Some(Error::Unconfirmed));
        world.release();
        assert_eq!(world.change(&[phone], set(later)), ChangeStatus::Done);
        let (account, keys) = world.keys(phone);
        world.ask(1, account, &keys, seen.recv().unwrap()).ok();
        assert_eq!(assert_agree(&mut world, &[phone, tablet]).grant, later, "seed {seed}");
    }
}

#[test]
fn new_shares_that_were_given_up_do_not_undo_a_later_policy() {
    // Which fact would rank higher depends on the seed.
    for (seed, is_restored) in (50..56).flat_map(|seed| [(seed, false), (seed, true)]) {
        let (mut world, [phone, tablet], shares) = ada_with(seed);
        if is_restored {
            let backup = world.back_up();
            crate::restores::restore(&mut world, &backup);
        }
        let (late, seen) = std::sync::mpsc::channel();
        world.filter(move |_, frame| match frame {
            Frame::Up(call) if matches!(call.request, Request::Submit(_)) => {
                late.send(call.request.clone()).unwrap();
                Verdict::Drop
            }
            _ => Verdict::Pass,
        });
        assert_eq!(world.replace_shares(phone, &shares), Err(Error::Unconfirmed));
        world.release();
        assert_eq!(world.change(&[phone], set_grant(3)), ChangeStatus::Done);
        let (account, keys) = world.keys(phone);
        let answer = world.ask(1, account, &keys, seen.recv().unwrap());
        assert_eq!(assert_agree(&mut world, &[phone, tablet]).grant, 3, "seed {seed}");
        assert!(matches!(answer, Ok(Answer::Missed(_))), "{answer:?}");
    }
}

/// The tablet's last signature on a policy reaches the store just before, or after, it declines that.
fn sign_and_decline(is_signed_first: bool) -> (Result<ChangeStatus, Error>, u8) {
    let (mut world, [phone, tablet, _], _) = ada_with(60);
    let set = || Command::SetPolicy { grant: Some(1), revoke: None };
    let ChangeStatus::Pending(proposal) = world.change(&[phone], set()) else { panic!() };
    let (late, seen) = std::sync::mpsc::channel();
    world.filter(move |_, frame| match frame {
        Frame::Up(call) if matches!(call.request, Request::Submit(_)) => {
            late.send(call.request.clone()).expect("it listens");
            Verdict::Drop
        }
        Frame::Up(call) if crate::is_decline(&call.request) => Verdict::Hold,
        _ => Verdict::Pass,
    });
    assert_eq!(world.call(tablet, Command::Sign(proposal)).err(), Some(Error::Unconfirmed));
    let ((account, keys), signature) = (world.keys(tablet), seen.recv().expect("it signed"));
    let declining = world.start(phone, Command::Decline(proposal));
    world.run_for(500);
    if is_signed_first {
        assert_eq!(world.ask(1, account, &keys, signature.clone()), Ok(Answer::Done));
    }
    world.release();
    let declined = change_status(world.finish(declining));
    world.ask(1, account, &keys, signature).ok();
    let grant = world.status(phone).grant;
    // A proposal that has been declined can be made again.
    assert_eq!(world.change(&[phone, tablet], set()), ChangeStatus::Done);
    (declined, grant)
}

#[test]
fn a_signature_that_was_given_up_does_not_complete_a_declined_proposal() {
    assert_eq!(sign_and_decline(false), (Ok(ChangeStatus::Done), 2));
}

#[test]
fn a_proposal_that_was_completed_meanwhile_is_not_called_declined() {
    let (declined, grant) = sign_and_decline(true);
    assert!(grant == 1 && matches!(declined, Err(Error::Refused(_))), "{declined:?}");
}

#[test]
fn a_signature_that_was_given_up_does_not_bring_back_a_declined_proposal() {
    let (mut world, [phone, tablet, laptop, _], _) = ada_with(61);
    world.change(&[phone, tablet], set_grant(3));
    let ChangeStatus::Pending(proposal) = world.change(&[phone], set_grant(1)) else { panic!() };
    let (late, seen) = std::sync::mpsc::channel();
    world.filter(move |_, frame| match frame {
        Frame::Up(call) if crate::is_signature(&call.request) => {
            late.send(call.request.clone()).expect("it listens");
            Verdict::Drop
        }
        _ => Verdict::Pass,
    });
    assert_eq!(world.call(tablet, Command::Sign(proposal)).err(), Some(Error::Unconfirmed));
    world.release();
    assert_eq!(world.change(&[tablet], Command::Decline(proposal)), ChangeStatus::Done);
    let (account, keys) = world.keys(tablet);
    world.ask(1, account, &keys, seen.recv().expect("it signed")).ok();
    let signed = change_status(world.call(laptop, Command::Sign(proposal)));
    assert!(matches!(signed, Err(Error::NotFound(_))), "{signed:?}");
    assert_eq!(world.change(&[phone, tablet, laptop], set_grant(1)), ChangeStatus::Done);
}

/// Has `who` run `command`, whose proposal is kept from the store. Returns that.
fn give_up_a_signature(world: &mut World, who: Who, command: Command) -> Request {
    let (late, seen) = std::sync::mpsc::channel();
    world.filter(move |_, frame| match frame {
        Frame::Up(call) if crate::is_signature(&call.request) => {
            late.send(call.request.clone()).expect("it listens");
            Verdict::Drop
        }
        _ => Verdict::Pass,
    });
    assert_eq!(world.call(who, command).err(), Some(Error::Unconfirmed));
    world.release();
    seen.recv().expect("it signed")
}

fn assert_lists_nothing_after(world: &mut World, who: Who, late: Request) {
    let (account, keys) = world.keys(who);
    world.ask(1, account, &keys, late).ok();
    let Ok(Reply::Proposals(listed)) = world.call(who, Command::Proposals) else { panic!() };
    assert!(listed.is_empty(), "it is listed again");
}

#[test]
fn a_late_signature_does_not_list_a_removal_that_has_been_made() {
    let (mut world, [phone, tablet, laptop, desk, old], _) = ada_with(62);
    world.change(&[phone, tablet], Command::SetPolicy { grant: Some(3), revoke: Some(3) });
    let remove = removal(&mut world, old);
    let sign = pending(&mut world, phone, remove);
    let late = give_up_a_signature(&mut world, tablet, sign.clone());
    assert_eq!(world.change(&[laptop, desk], sign), ChangeStatus::Confirmed);
    assert_lists_nothing_after(&mut world, tablet, late);
}

#[test]
fn a_late_signature_does_not_list_a_declined_proposal_however_many_follow_it() {
    let (mut world, [phone, tablet, laptop, _], _) = ada_with(63);
    world.change(&[phone, tablet], set_grant(3));
    let ChangeStatus::Pending(first) = world.change(&[phone], set_grant(1)) else { panic!() };
    let late = give_up_a_signature(&mut world, tablet, Command::Sign(first));
    world.change(&[laptop], Command::Decline(first));
    for _ in 0..64 {
        world.change(&[phone], Command::Rotate);
        let ChangeStatus::Pending(next) = world.change(&[phone], set_grant(2)) else { panic!() };
        assert_eq!(world.change(&[phone], Command::Decline(next)), ChangeStatus::Done);
    }
    let Ok(Reply::Proposals(listed)) = world.call(tablet, Command::Proposals) else { panic!() };
    assert!(listed.is_empty());
    assert_lists_nothing_after(&mut world, tablet, late);
}

#[test]
fn a_late_signature_does_not_list_a_proposal_that_has_been_declined_twice() {
    let (mut world, [phone, tablet, laptop, _], _) = ada_with(63);
    world.change(&[phone, tablet], set_grant(3));
    let ChangeStatus::Pending(proposal) = world.change(&[phone], set_grant(1)) else { panic!() };
    let late = give_up_a_signature(&mut world, tablet, Command::Sign(proposal));
    world.change(&[laptop], Command::Decline(proposal));
    assert_eq!(world.change(&[phone], set_grant(1)), ChangeStatus::Pending(proposal));
    world.change(&[laptop], Command::Decline(proposal));
    assert_lists_nothing_after(&mut world, tablet, late);
}

/// Has `who` decline `proposal`, and get no answer. The call itself arrives if `is_heard`.
fn decline_unconfirmed(world: &mut World, who: Who, proposal: ProposalId, is_heard: bool) {
    let mut is_cut = false;
    world.filter(move |whose, frame| {
        let declines = matches!(frame, Frame::Up(call) if crate::is_decline(&call.request));
        is_cut |= declines;
        if is_cut && whose == who && !(declines && is_heard) {
            Verdict::Drop
        } else {
            Verdict::Pass
        }
    });
    assert_eq!(world.call(who, Command::Decline(proposal)).err(), Some(Error::Unconfirmed));
    world.release();
    world.restart(who);
}

#[test]
fn an_unconfirmed_decline_can_be_repeated_and_still_tells_the_new_device() {
    let (mut world, [phone, tablet, _], _) = ada_with(64);
    let (new, code) = world.offer("ada");
    let ChangeStatus::Pending(proposal) = world.change(&[phone], Command::Approve { code }) else {
        panic!()
    };
    decline_unconfirmed(&mut world, tablet, proposal, true);
    assert_eq!(world.change(&[tablet], Command::Decline(proposal)), ChangeStatus::Done);
    assert!(matches!(world.call(new, Command::Joined), Err(Error::Refused(_))));
}

#[test]
fn a_repeated_decline_of_a_lone_removal_is_done_unless_that_has_been_made() {
    for is_heard in [true, false] {
        let (mut world, [phone, tablet, a, b], _) = ada_with(65);
        let remove = Command::Remove(vec![id(&mut world, a), id(&mut world, b)]);
        let ChangeStatus::Pending(proposal) = world.change(&[phone], remove) else { panic!() };
        decline_unconfirmed(&mut world, phone, proposal, is_heard);
        if !is_heard {
            world.change(&[tablet], Command::Sign(proposal));
        }
        let repeated = change_status(world.call(phone, Command::Decline(proposal)));
        match is_heard {
            true => assert_eq!(repeated, Ok(ChangeStatus::Done)),
            false => assert!(matches!(repeated, Err(Error::Refused(_))), "{repeated:?}"),
        }
    }
}

fn set_grant(grant: u8) -> Command {
    Command::SetPolicy { grant: Some(grant), revoke: None }
}

#[test]
fn the_policy_in_force_needs_no_signature_after_a_removal_or_beside_anothers_proposal() {
    let (mut world, [phone, tablet, old], _) = ada_with(57);
    pending(&mut world, tablet, set_grant(3));
    assert_eq!(world.change(&[phone], set_grant(2)), ChangeStatus::Done);
    world.remove(&[phone], old);
    assert_eq!(world.change(&[phone], set_grant(2)), ChangeStatus::Done);
}

#[test]
fn the_policy_in_force_is_not_done_while_this_devices_signature_of_another_may_arrive() {
    let (mut world, [phone, tablet, laptop], _) = ada_with(58);
    let sign = pending(&mut world, tablet, set_grant(1));
    let (late, seen) = std::sync::mpsc::channel();
    world.filter(move |_, frame| match frame {
        Frame::Up(call) if matches!(call.request, Request::Submit(_)) => {
            late.send(call.request.clone()).unwrap();
            Verdict::Drop
        }
        _ => Verdict::Pass,
    });
    assert_eq!(world.call(phone, sign).err(), Some(Error::Unconfirmed));
    world.release();
    let sign = pending(&mut world, phone, set_grant(2));
    assert_eq!(world.change(&[laptop], sign), ChangeStatus::Done);
    let (account, keys) = world.keys(phone);
    world.ask(1, account, &keys, seen.recv().unwrap()).ok();
    assert_eq!(assert_agree(&mut world, &[phone, tablet, laptop]).grant, 2);
}

/// A restore loses a `grant` of 1, which only the first two devices know of. They are switched off.
fn lose_a_policy(seed: u64) -> (World, [Who; 4]) {
    let (mut world, devices @ [a, b, c, d], _) = ada_with(seed);
    let backup = world.back_up_as_follower();
    [c, d].into_iter().for_each(|who| world.crash(who));
    assert_eq!(world.change(&[a, b], set_grant(1)), ChangeStatus::Done);
    [a, b].into_iter().for_each(|who| world.crash(who));
    crate::restores::restore(&mut world, &backup);
    [c, d].into_iter().for_each(|who| world.restart(who));
    (world, devices)
}

#[test]
fn one_device_does_not_call_the_restored_policy_done_while_a_lost_one_may_come_back() {
    let (mut world, [_, _, c, _]) = lose_a_policy(59);
    assert!(matches!(world.change(&[c], set_grant(2)), ChangeStatus::Pending(_)));
}

#[test]
fn a_policy_that_a_restore_lost_does_not_undo_one_that_was_set_since() {
    // Which fact ranks higher depends on the seed.
    for seed in 60..72 {
        let (mut world, devices @ [a, b, c, d]) = lose_a_policy(seed);
        assert_eq!(world.change(&[c, d], set_grant(3)), ChangeStatus::Done);
        [a, b].into_iter().for_each(|who| world.restart(who));
        world.run_for(10_000);
        let grant = assert_agree(&mut world, &devices).grant;
        assert_eq!(grant, 3, "a lost policy has undone a later one");
    }
}

#[test]
fn the_restored_policy_is_signed_once_however_late_and_then_outlasts_a_longer_lost_branch() {
    let (mut world, devices @ [a, b, c, d], _) = ada_with(73);
    let backup = world.back_up();
    [c, d].into_iter().for_each(|who| world.crash(who));
    (0..3).for_each(|_| _ = world.change(&[a], Command::Rotate));
    assert_eq!(world.change(&[a, b], set_grant(1)), ChangeStatus::Done);
    [a, b].into_iter().for_each(|who| world.crash(who));
    crate::restores::restore(&mut world, &backup);
    world.skip(2 * lanternpost_wire::limits::REMOVAL_WAIT_MS);
    [c, d].into_iter().for_each(|who| world.restart(who));
    let sign = pending(&mut world, c, set_grant(2));
    assert_eq!(world.change(&[d], sign), ChangeStatus::Done);
    assert_eq!(world.change(&[c], set_grant(2)), ChangeStatus::Done);
    [a, b].into_iter().for_each(|who| world.restart(who));
    world.run_for(10_000);
    assert_eq!(assert_agree(&mut world, &devices).grant, 2);
}

#[test]
fn a_policy_that_a_rollback_lost_does_not_undo_one_that_was_set_since() {
    (75..81).for_each(|seed| set_policies_around_a_rollback(seed, 0));
}

#[test]
#[should_panic(expected = "a lost policy has undone a later one")]
fn limit_a_policy_that_a_rollback_lost_undoes_no_later_one_although_its_clock_was_ahead() {
    set_policies_around_a_rollback(75, 3_600_000);
}

#[test]
fn a_policy_from_a_clock_that_was_ahead_gives_way_to_the_next_and_to_one_after_a_restore() {
    let (mut world, devices @ [a, b, c, d], _) = ada_with(81);
    let backup = world.back_up_as_follower();
    [c, d].into_iter().for_each(|who| world.crash(who));
    world.skew_device_clock(b, 3_600_000);
    assert_eq!(world.change(&[a, b], set_grant(1)), ChangeStatus::Done);
    assert_eq!(world.change(&[a], set_grant(2)), ChangeStatus::Done);
    assert_eq!(world.status(a).grant, 2);
    [a, b].into_iter().for_each(|who| world.crash(who));
    crate::restores::restore(&mut world, &backup);
    [c, d].into_iter().for_each(|who| world.restart(who));
    assert_eq!(world.change(&[c, d], set_grant(3)), ChangeStatus::Done);
    [a, b].into_iter().for_each(|who| world.restart(who));
    world.run_for(10_000);
    assert_eq!(assert_agree(&mut world, &devices).grant, 3);
}

#[test]
fn the_value_in_force_is_written_again_after_a_rollback_and_outranks_a_lost_policy() {
    (75..79).for_each(|seed| set_policy_after_a_rollback(seed, 0, (2, World::roll_back_and_skip)));
}

fn set_policies_around_a_rollback(seed: u64, first_ahead_ms: i64) {
    set_policy_after_a_rollback(seed, first_ahead_ms, (3, World::roll_back));
}

fn set_policy_after_a_rollback(
    seed: u64,
    first_ahead_ms: i64,
    (grant, roll_back): (u8, fn(&mut World, Vec<lanternpost_replica::MemoryDisk>)),
) {
    let (mut world, devices @ [a, b, c, d], _) = ada_with(seed);
    world.skew_device_clock(b, first_ahead_ms);
    let disks = world.copy_disks();
    [c, d].into_iter().for_each(|who| world.crash(who));
    world.change(&[a], Command::Rotate);
    assert_eq!(world.change(&[a, b], set_grant(1)), ChangeStatus::Done);
    [a, b].into_iter().for_each(|who| world.crash(who));
    roll_back(&mut world, disks);
    [c, d].into_iter().for_each(|who| world.restart(who));
    assert_eq!(world.change(&[c, d], set_grant(grant)), ChangeStatus::Done);
    [a, b].into_iter().for_each(|who| world.restart(who));
    world.run_for(10_000);
    assert_eq!(
        assert_agree(&mut world, &devices).grant,
        grant,
        "a lost policy has undone a later one"
    );
}

#[test]
fn a_lost_policy_comes_back_if_none_was_set_since() {
    let (mut world, devices @ [a, b, c, _]) = lose_a_policy(74);
    (0..3).for_each(|_| _ = world.change(&[c], Command::Rotate));
    [a, b].into_iter().for_each(|who| world.restart(who));
    world.run_for(10_000);
    assert_eq!(assert_agree(&mut world, &devices).grant, 1);
}

#[test]
fn a_thief_cannot_void_a_policy_by_calling_its_back_dated_removal_lost() {
    let (mut world, devices @ [a, stolen, old, _], _) = ada_with(72);
    let mut loot = Loot::take(&mut world, stolen);
    assert_eq!(world.change(&[a, old], set_grant(3)), ChangeStatus::Done);
    let backup = world.back_up();
    crate::restores::restore(&mut world, &backup);
    let (keyring, (account, keys)) = (loot.keyring.clone(), world.keys(stolen));
    let change = Change::remove([id(&mut world, old)]);
    let FullFact { fact, secrets } = loot.sign(&mut world, &keyring, change);
    let answer = world.ask(1, account, &keys, Request::Resubmit(vec![(fact, secrets)]));
    assert!(answer.is_err_and(|why| why.to_string().contains("would also undo")));
    assert_eq!(assert_agree(&mut world, &devices).grant, 3);
}

#[test]
fn a_lost_policy_undoes_no_later_one_although_the_last_restore_counts_from_old_copies() {
    for restores in [1, 2] {
        let (mut world, devices @ [a, b, c, d], _) = ada_with(74);
        let backup = world.back_up_as_follower();
        [c, d].into_iter().for_each(|who| world.crash(who));
        (0..restores).for_each(|_| crate::restores::restore(&mut world, &backup));
        (0..3).for_each(|_| _ = world.change(&[a], Command::Rotate));
        assert_eq!(world.change(&[a, b], set_grant(1)), ChangeStatus::Done);
        [a, b].into_iter().for_each(|who| world.crash(who));
        world.restore_from_old_copies(&backup);
        world.run_for(8_000);
        [c, d].into_iter().for_each(|who| world.restart(who));
        assert_eq!(world.change(&[c, d], set_grant(3)), ChangeStatus::Done);
        [a, b].into_iter().for_each(|who| world.restart(who));
        world.run_for(10_000);
        assert_eq!(assert_agree(&mut world, &devices).grant, 3, "after {restores}");
    }
}

/// The best date that a thief can give a policy which names that restore.
fn latest(restored_ms: u64) -> PolicyDate {
    PolicyDate { restored_ms, set_ms: u64::MAX }
}

#[test]
fn a_policy_cannot_name_a_restore_that_has_not_happened() {
    for submit in [Request::Submit, Request::Resubmit] {
        let (mut world, [phone], _) = ada_with(75);
        let (Loot { keyring, journal, kv }, (account, keys)) =
            (Loot::take(&mut world, phone), world.keys(phone));
        let policy = lanternpost_identity::Policy { grant: 1, revoke: 1 };
        let change = Change::PolicyChanged { policy, recovery: None };
        let proposal = keyring.propose(&kv, &journal, change, b"", &mut world.rng);
        for restored_ms in [u64::MAX, 1, 0] {
            let FullFact { fact, secrets } = keyring
                .author_after(latest(restored_ms), &kv, &journal, &proposal, b"", &mut world.rng)
                .unwrap();
            let answer = world.ask(1, account, &keys, submit(vec![(fact, secrets)]));
            assert_eq!(answer.is_ok(), restored_ms == 0, "{answer:?}");
        }
    }
}

/// The thief signs alone, on the view of a time when that was enough. Its fact changes nothing
/// today, but would outrank every policy from before the restore.
#[test]
fn a_thief_cannot_outrank_a_lost_policy_by_calling_the_one_in_force_lost() {
    let (mut world, devices @ [a, b, stolen, d], _) = ada_with(77);
    assert_eq!(world.change(&[a, b], set_grant(1)), ChangeStatus::Done);
    let Loot { keyring, journal, kv } = Loot::take(&mut world, stolen);
    assert_eq!(world.change(&[a], set_grant(2)), ChangeStatus::Done);
    let (backup, (account, keys)) = (world.back_up(), world.keys(stolen));
    [stolen, d].into_iter().for_each(|who| world.crash(who));
    assert_eq!(world.change(&[a, b], set_grant(3)), ChangeStatus::Done);
    [a, b].into_iter().for_each(|who| world.crash(who));
    crate::restores::restore(&mut world, &backup);

    let policy = lanternpost_identity::Policy { grant: 2, revoke: 1 };
    let change = Change::PolicyChanged { policy, recovery: None };
    let proposal = keyring.propose(&kv, &journal, change, b"", &mut world.rng);
    let FullFact { fact, secrets } =
        keyring.author_after(latest(1), &kv, &journal, &proposal, b"", &mut world.rng).unwrap();
    let answer = world.ask(1, account, &keys, Request::Resubmit(vec![(fact, secrets)]));
    devices.into_iter().for_each(|who| world.restart(who));
    world.run_for(10_000);
    assert_eq!(assert_agree(&mut world, &devices).grant, 3, "{answer:?}");
}

#[test]
fn a_thief_that_kept_a_signed_policy_gets_it_in_only_where_later_ones_outrank_it() {
    // It names the restore, or it has missed a policy from before that, or else it is harmless.
    for (restored_ms, is_raised_early) in [(1, false), (0, true), (0, false)] {
        let (mut world, devices @ [a, b, stolen, d], _) = ada_with(78);
        let Loot { keyring, journal, kv } = Loot::take(&mut world, stolen);
        if is_raised_early {
            assert_eq!(world.change(&[a, b], set_grant(3)), ChangeStatus::Done);
        }
        let (backup, (account, keys)) = (world.back_up(), world.keys(stolen));
        crate::restores::restore(&mut world, &backup);
        assert_eq!(world.change(&[a, b, d], set_grant(3)), ChangeStatus::Done);

        let policy = lanternpost_identity::Policy { grant: 1, revoke: 1 };
        let change = Change::PolicyChanged { policy, recovery: None };
        let mut proposal = keyring.propose(&kv, &journal, change, b"", &mut world.rng);
        proposal.attest(&world.keys(d).1);
        let full = keyring.author_after(
            latest(restored_ms),
            &kv,
            &journal,
            &proposal,
            b"",
            &mut world.rng,
        );
        let FullFact { fact, secrets } = full.unwrap();
        let answer = world.ask(1, account, &keys, Request::Resubmit(vec![(fact, secrets)]));
        assert_eq!(answer.is_ok(), restored_ms == 0 && !is_raised_early, "{answer:?}");
        assert_eq!(assert_agree(&mut world, &devices).grant, 3);
    }
}

#[test]
fn a_repeated_decline_is_not_done_if_another_proposal_has_made_the_same_change() {
    let (mut world, [phone, tablet, laptop], _) = ada_with(76);
    let ChangeStatus::Pending(proposal) = world.change(&[phone], set_grant(1)) else { panic!() };
    decline_unconfirmed(&mut world, tablet, proposal, true);
    world.change(&[phone], Command::Rotate);
    assert_eq!(world.change(&[phone, laptop], set_grant(1)), ChangeStatus::Done);
    let repeated = change_status(world.call(tablet, Command::Decline(proposal)));
    assert!(matches!(repeated, Err(Error::Refused(_))), "{repeated:?}");
}
