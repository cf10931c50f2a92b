//! Who can make an account, after a restore and with what is on a removed node's disk.

use lanternpost_client::{Command, Error, Reply, SignUp};
use lanternpost_crypto::Hash;
use lanternpost_identity::{AccountId, HolderKeys};
use lanternpost_replica::Admin;
use lanternpost_sim::{Frame, Setup, Verdict, Who, World};
use lanternpost_wire::limits::REMOVAL_WAIT_MS;
use lanternpost_wire::{Answer, FromNode, LostFact, Receipt, Request};

/// The key that the simulator's nodes share.
const KEY: [u8; 32] = [7; 32];

fn cluster() -> World {
    World::with(1, Setup { nodes: 4, invitations: true, ..Setup::default() })
}

fn sign_up(world: &mut World, name: &str, code: &str) -> Result<Who, Error> {
    let (who, invitation) = (world.add_device(), Some(code.to_owned()));
    world.call(who, Command::SignUp(SignUp { invitation, ..SignUp::new(name, "") })).map(|_| who)
}

fn assert_refused(outcome: Result<Who, Error>, why: &str) {
    let error = outcome.expect_err("an account was made").to_string();
    assert!(error.contains(why), "{error}");
}

fn remove_a_node(world: &mut World) {
    world.admin(1, Admin::Remove(4));
    world.run_for(10_000);
}

/// Whether a new account, with a receipt that was made with the nodes' key, is taken for a lost one.
fn forges_an_account(world: &mut World, name: &str, invitation: &str) -> bool {
    let (sender, sent) = std::sync::mpsc::channel();
    world.filter(move |_, frame| {
        if let Frame::Up(call) = frame
            && let Request::SignUp(sign_up) = &call.request
        {
            sender.send(sign_up.clone()).expect("the test waits");
        }
        Verdict::Pass
    });
    assert_refused(sign_up(world, name, "none"), "invitation");
    world.filter(|_, _| Verdict::Pass);
    let lanternpost_wire::SignUp { fact, secrets, .. } = *sent.recv().expect("it was sent");
    let tag = Hash::of("lanternpost 1 fact receipt", &[&KEY, &fact.id().0]);
    let byte = |at| u8::from_str_radix(&invitation[at..at + 2], 16).expect("a code is in hex");
    let receipt = Receipt(tag.0, (0..invitation.len()).step_by(2).map(byte).collect());
    let request = Request::GiveBack(Box::new(LostFact { fact, secrets, receipt }));
    let guest = HolderKeys::generate(&mut world.rng);
    world.ask_all(1, (AccountId([7; 32]), &guest), vec![request], 5_000)[1].is_ok()
}

#[test]
fn a_restore_ends_the_invitations_whose_use_it_may_have_lost() {
    let mut world = cluster();
    let (code, backup) = (world.invite(), world.back_up());
    let ada = sign_up(&mut world, "ada", &code).unwrap();
    world.crash(ada);
    world.restore(&backup);
    world.run_for(10_000);
    assert_refused(sign_up(&mut world, "bob", &code), "before the cluster was restored");
    let code = world.invite();
    sign_up(&mut world, "bob", &code).unwrap();
}

#[test]
fn an_interrupted_sign_up_outlasts_its_invitation_only_if_it_has_made_its_account() {
    let outcomes = Vec::from_iter((0..60).step_by(2).map(|cut_ms| {
        let mut world = World::with(1, Setup { nodes: 1, invitations: true, ..Setup::default() });
        let code = world.invite();
        let bob = sign_up(&mut world, "bob", &code).unwrap();
        let invitation = Some(world.invite_until(Some((world.unix_ms() / 1_000) as u32 + 30)));
        let command = || SignUp { invitation: invitation.clone(), ..SignUp::new("ada", "") };
        let ada = world.add_device();
        world.start(ada, Command::SignUp(command()));
        world.run_for(cut_ms);
        world.crash(ada);
        world.kill_node(1);
        world.start_node(1);
        world.run_for(40_000);
        let exists = world.call(bob, Command::Contact { name: "ada".into() }).is_ok();
        world.restart(ada);
        _ = world.call(ada, Command::SignUp(command()));
        assert_eq!(world.call(ada, Command::Sync).is_ok(), exists, "cut after {cut_ms} ms");
        exists
    }));
    assert!(outcomes.contains(&false) && outcomes.contains(&true), "{outcomes:?}");
}

#[test]
fn a_lost_account_returns_however_late_and_from_a_linked_device() {
    let mut world = cluster();
    let (code, backup) = (world.invite(), world.back_up());
    let ada = sign_up(&mut world, "ada", &code).unwrap();
    let laptop = world.link(&[ada]);
    [ada, laptop].into_iter().for_each(|who| world.crash(who));
    // The second time, it has only what the first restored cluster has given it.
    for _ in 0..2 {
        world.restore(&backup);
        world.run_for(10_000);
        world.skip(2 * REMOVAL_WAIT_MS);
        world.restart(laptop);
        world.run_for(10_000);
        world.sync(laptop);
        world.crash(laptop);
    }
    assert_refused(sign_up(&mut world, "bob", &code), "invitation");
}

#[test]
fn invitations_of_version_0_2_0_which_any_node_can_forge_make_no_account() {
    let mut world = cluster();
    let signed = world.invite();
    assert_refused(sign_up(&mut world, "ada", &World::tagged_code(1)), "valid, unused invitation");
    remove_a_node(&mut world);
    assert_refused(sign_up(&mut world, "bob", &World::tagged_code(2)), "valid, unused invitation");
    sign_up(&mut world, "bob", &signed).unwrap();
}

/// Puts every disk back to before `meanwhile`, with a power cut, so that no node can tell.
fn put_back<T>(world: &mut World, meanwhile: impl FnOnce(&mut World) -> T) -> T {
    world.run_for(5_000);
    let copies = Vec::from_iter(world.node_ids().into_iter().map(|id| (id, world.disk(id).copy())));
    let result = meanwhile(world);
    world.node_ids().into_iter().for_each(|id| world.cut_power(id));
    for (id, copy) in copies {
        *world.disk(id) = copy;
        world.start_node(id);
    }
    world.run_for(10_000);
    result
}

fn sign_up_and_leave(world: &mut World, code: &str) -> Who {
    let ada = sign_up(world, "ada", code).expect("the code is good");
    world.crash(ada);
    ada
}

fn assert_returns(world: &mut World, ada: Who) {
    world.restart(ada);
    world.run_for(10_000);
    world.sync(ada);
    let code = world.invite();
    assert_eq!(sign_up(world, "ada", &code).err(), Some(Error::NameTaken("ada".into())));
}

#[test]
fn a_lost_account_takes_its_invitation_again_as_it_returns() {
    let mut world = cluster();
    let code = world.invite();
    let ada = put_back(&mut world, |world| sign_up_and_leave(world, &code));
    remove_a_node(&mut world);
    assert_returns(&mut world, ada);
    assert_refused(sign_up(&mut world, "bob", &code), "has been used");
}

fn assert_returns_with_a_new_invitation(world: &mut World, ada: Who) {
    world.restart(ada);
    let error = world.call(ada, Command::Sync).expect_err("it has no invitation");
    assert!(matches!(&error, Error::AccountLost(why) if why.contains("--invitation")), "{error}");
    let code = world.invite();
    repeat_sign_up(world, ada, &code).expect("the code is good");
    world.crash(ada);
    assert_returns(world, ada);
}

#[test]
fn a_lost_account_whose_invitation_has_made_another_returns_with_a_new_one() {
    let mut world = cluster();
    let code = world.invite();
    let ada = put_back(&mut world, |world| sign_up_and_leave(world, &code));
    sign_up(&mut world, "bob", &code).unwrap();
    assert_returns_with_a_new_invitation(&mut world, ada);
}

#[test]
fn a_lost_account_of_version_0_2_0_returns_with_a_new_invitation_long_after_a_restore() {
    let mut world = cluster();
    let (code, backup) = (world.invite(), world.back_up());
    // That version kept no record of an account's invitation.
    world.filter(|_, frame| {
        match frame {
            Frame::Down(FromNode::Answer { result: Ok(Answer::Receipt(it)), .. }, _) => {
                it.1.clear()
            }
            Frame::Down(FromNode::Answer { result: Ok(Answer::Facts(page)), .. }, _) => {
                page.receipts.iter_mut().for_each(|(_, it)| it.1.clear());
            }
            _ => {}
        }
        Verdict::Pass
    });
    let ada = sign_up_and_leave(&mut world, &code);
    world.release();
    world.restore(&backup);
    world.run_for(10_000);
    world.skip(2 * REMOVAL_WAIT_MS);
    assert_returns_with_a_new_invitation(&mut world, ada);
}

/// The cluster is in the same state as in the next test.
#[test]
fn an_invitation_outlasts_a_reboot_of_every_node() {
    let mut world = cluster();
    let code = world.invite();
    put_back(&mut world, |_| ());
    assert!(sign_up(&mut world, "bob", &code).is_ok());
}

#[test]
#[should_panic(expected = "an account was made")]
fn limit_an_invitation_stays_used_after_all_disks_are_put_back() {
    let mut world = cluster();
    let code = world.invite();
    put_back(&mut world, |world| sign_up_and_leave(world, &code));
    assert_refused(sign_up(&mut world, "bob", &code), "has been used");
}

#[test]
fn with_a_ledger_an_invitation_stays_used_after_all_disks_are_put_back() {
    let mut world = cluster();
    world.use_bucket_ledger();
    let code = world.invite();
    put_back(&mut world, |world| sign_up_and_leave(world, &code));
    assert!(sign_up(&mut world, "bob", &code).is_err());
    world.trust_disks(&[]);
    world.await_whole_ledger();
    assert!(sign_up(&mut world, "bob", &code).is_err());
}

#[test]
fn a_removed_nodes_receipt_makes_no_account() {
    assert_no_account_is_forged(remove_a_node);
}

#[test]
fn an_old_nodes_receipt_makes_no_account_after_a_restore() {
    assert_no_account_is_forged(|world| {
        let backup = world.back_up();
        world.restore(&backup);
        world.run_for(10_000);
    });
}

/// These are also the calls of an account that the restore has lost.
#[test]
#[should_panic(expected = "a node's key made an account")]
fn known_issue_an_old_nodes_key_cannot_use_an_invitation_that_has_lapsed() {
    let mut world = cluster();
    let (code, backup) = (world.invite(), world.back_up());
    world.restore(&backup);
    world.run_for(10_000);
    assert!(!forges_an_account(&mut world, "eve", &code), "a node's key made an account");
}

/// A retired node's disk has the nodes' key, and the invitations that have been used.
fn assert_no_account_is_forged(retire: fn(&mut World)) {
    let mut world = cluster();
    let used = world.invite();
    sign_up_and_leave(&mut world, &used);
    retire(&mut world);
    for code in ["", &used, &World::tagged_code(1)] {
        assert!(!forges_an_account(&mut world, "eve", code), "a node's key made an account");
    }
    let unused = world.invite();
    assert!(forges_an_account(&mut world, "eve", &unused), "the receipt itself is not right");
}

/// Makes an account whose devices get no receipts, as from version 0.2.0, and switches them off.
fn without_receipts(world: &mut World) -> [Who; 2] {
    world.filter(|_, frame| {
        if let Frame::Down(FromNode::Answer { result: Ok(Answer::Facts(page)), .. }, _) = frame {
            page.receipts.clear();
        }
        Verdict::Pass
    });
    let code = world.invite();
    let ada = sign_up(world, "ada", &code).expect("the code is good");
    let laptop = world.link(&[ada]);
    // The new cache lacks the receipt that answered the sign-up.
    world.rebuild(ada);
    [ada, laptop].into_iter().for_each(|who| world.sync(who));
    [ada, laptop].into_iter().for_each(|who| world.crash(who));
    world.release();
    [ada, laptop]
}

fn repeat_sign_up(world: &mut World, who: Who, code: &str) -> Result<Reply, Error> {
    let invitation = Some(code.to_owned());
    world.call(who, Command::SignUp(SignUp { invitation, ..SignUp::new("ada", "") }))
}

#[test]
fn an_account_with_no_receipt_gets_one_at_its_next_sign_in_and_returns() {
    for device in 0..2 {
        let mut world = cluster();
        let backup = world.back_up();
        let who = without_receipts(&mut world)[device];
        world.restart(who);
        world.sync(who);
        world.crash(who);
        world.restore(&backup);
        assert_returns(&mut world, who);
    }
}

#[test]
fn a_lost_account_with_no_receipt_returns_with_an_invitation() {
    for device in 0..2 {
        let mut world = cluster();
        let backup = world.back_up();
        let devices = without_receipts(&mut world);
        let who = devices[device];
        world.restore(&backup);
        world.run_for(10_000);
        world.restart(who);
        for refused in [world.call(who, Command::Sync), repeat_sign_up(&mut world, who, "none")] {
            let error = refused.unwrap_err();
            assert!(matches!(&error, Error::AccountLost(why) if why.contains("--invitation")));
        }
        world.crash(who);
        world.restart(who);
        let code = world.invite();
        let Reply::SignedUp(back) = repeat_sign_up(&mut world, who, &code).unwrap() else {
            panic!("another reply")
        };
        assert!(back.shares.is_empty());
        world.sync(who);
        assert_returns(&mut world, devices[1 - device]);
        assert_refused(sign_up(&mut world, "bob", &code), "has been used");
    }
}

#[test]
fn a_repeated_sign_up_spends_no_invitation_on_an_account_that_is_not_lost() {
    let mut world = cluster();
    let [ada, _] = without_receipts(&mut world);
    world.restart(ada);
    let code = world.invite();
    assert_eq!(repeat_sign_up(&mut world, ada, &code).unwrap_err(), Error::HasAccount);
    sign_up(&mut world, "bob", &code).unwrap();
}

/// The home holds its lost first fact without the seals, as the sign-up of version 0.2.0 left it.
#[test]
fn a_lost_account_returns_from_a_home_that_only_signed_up_under_0_2_0() {
    [false, true].into_iter().for_each(assert_unused_account_returns);
}

fn assert_unused_account_returns(has_first_secret: bool) {
    use std::ops::Bound::{Excluded, Included};

    use lanternpost_client::{Direction, Space, Storage};
    const WHOLE_FACTS: u8 = 8;
    let mut world = World::new(1, 3);
    let backup = world.back_up();
    let (ada, shares) = world.sign_up("ada");
    world.filter(|_, frame| match frame {
        Frame::Down(_, Some(Request::Secrets(_))) => Verdict::Drop,
        _ => Verdict::Pass,
    });
    world.crash(ada);
    let storage = world.storage(ada);
    if has_first_secret {
        let range = (Included(&[WHOLE_FACTS][..]), Excluded(&[WHOLE_FACTS + 1][..]));
        let (key, _) =
            storage.scan(Space::Cache, range, Direction::Forward, 1).expect("it reads").remove(0);
        storage.commit(Space::Cache, [(key, None)].into()).expect("it writes");
    } else {
        storage.clear_cache();
    }
    world.restart(ada);
    world.run_for(2_000);
    world.crash(ada);
    world.restore(&backup);
    world.release();
    world.run_for(10_000);
    world.restart(ada);
    assert!(world.call(ada, Command::Sync).is_ok(), "the account does not return");
    world.run_for(5_000);
    let bob = world.sign_up("bob").0;
    world.say(bob, "@ada", "hello");
    assert_eq!(world.texts(ada, "@bob"), ["hello"]);
    world.crash(ada);
    world.crash(bob);
    let heir = world.recover(&shares);
    assert_eq!(world.texts(heir, "@bob"), ["hello"]);
}

#[test]
fn sign_ups_that_cross_are_refused_only_for_what_an_account_has() {
    for seed in 0..40 {
        let mut world = World::with(seed, Setup { invitations: true, ..Setup::default() });
        let codes = [world.invite(), world.invite()];
        let asked = [("ada", 0), ("bob", 0), ("ada", 1)];
        let tickets = asked.map(|(name, code)| {
            let (who, invitation) = (world.add_device(), Some(codes[code].clone()));
            world.start(who, Command::SignUp(SignUp { invitation, ..SignUp::new(name, "") }))
        });
        let ended = tickets.map(|ticket| world.finish(ticket).err());
        let made = || asked.iter().zip(&ended).filter(|(_, error)| error.is_none());
        for ((name, code), error) in asked.iter().zip(&ended) {
            let is_true = match error {
                None => true,
                Some(Error::NameTaken(_)) => made().any(|(made, _)| made.0 == *name),
                Some(error) => {
                    error.to_string().contains("has been used")
                        && made().any(|(made, _)| made.1 == *code)
                }
            };
            assert!(is_true, "seed {seed}: {ended:?}");
        }
    }
}
