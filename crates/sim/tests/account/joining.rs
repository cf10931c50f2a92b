//! Signing up and linking.

use lanternpost_client::{
    ChangeInfo, ChangeStatus, ClusterFile, Command, Error, Event, Reply, SignUp, SignedUp, Signer,
};
use lanternpost_sim::{Frame, Setup, Verdict, Who, World};
use lanternpost_wire::{Answer, FromNode, Request};

use crate::cluster_files::held;
use crate::{ada_with, assert_agree, at_every_step, change_status, count_events, id};

fn sign_up(name: &str) -> Command {
    Command::SignUp(SignUp::new(name, "laptop"))
}

#[test]
fn a_name_is_taken_however_it_is_typed() {
    let (mut world, [ada], _) = ada_with(1);
    let other = world.add_device();
    assert_eq!(world.call(other, sign_up(" @Ada ")).unwrap_err(), Error::NameTaken("ada".into()));
    assert!(matches!(world.call(other, sign_up("a\u{1b}[2J")), Err(Error::Invalid(_))));
    assert_eq!(world.call(other, Command::Status).unwrap_err(), Error::NoAccount);
    world.call(other, sign_up("bob")).unwrap();
    assert_eq!(world.call(ada, sign_up("eve")).unwrap_err(), Error::HasAccount);
}

#[test]
fn shares_are_handed_out_once() {
    let (mut world, [ada], _) = ada_with(2);
    world.restart(ada);
    assert_eq!(world.call(ada, sign_up("ada")).unwrap_err(), Error::HasAccount);
}

#[test]
fn a_sign_up_that_dies_at_any_step_ends_with_working_shares() {
    at_every_step(|die| {
        let mut world = World::new(3, 3);
        let ada = world.add_device();
        let first = die(&mut world, ada, sign_up("ada"));
        let finished = first.is_ok();
        world.restart(ada);
        let Ok(Reply::SignedUp(new)) = first.or_else(|_| world.call(ada, sign_up("ada"))) else {
            panic!("no shares")
        };
        let heir = world.recover(&new.shares);
        assert_eq!(world.status(heir).account, new.account);
        finished
    });
}

/// A device whose sign-up as `ada` has made the account, and was never answered.
fn unanswered_sign_up(world: &mut World, invitation: Option<String>) -> Who {
    let who = world.add_device();
    world.filter(|_, frame| match frame {
        Frame::Down(_, Some(Request::SignUp(_))) => Verdict::Drop,
        _ => Verdict::Pass,
    });
    let request = Command::SignUp(SignUp { invitation, ..SignUp::new("ada", "laptop") });
    assert_eq!(world.call(who, request).err(), Some(Error::Unconfirmed));
    world.release();
    world.restart(who);
    who
}

fn assert_repeat_gives_shares(world: &mut World, who: Who) {
    let Ok(Reply::SignedUp(new)) = world.call(who, sign_up("ada")) else { panic!("no shares") };
    let heir = world.recover(&new.shares);
    assert_eq!(world.status(heir).name, "ada");
}

#[test]
fn nothing_that_follows_an_unanswered_sign_up_erases_its_shares() {
    for (between, is_invited) in (0..4).flat_map(|at| [(at, false), (at, true)]) {
        let mut world = World::with(8, Setup { invitations: is_invited, ..Setup::default() });
        let (bob, invitation) = (world.add_device(), Some(world.invite()));
        let request = Command::SignUp(SignUp { invitation, ..SignUp::new("bob", "") });
        let Ok(Reply::SignedUp(SignedUp { shares, .. })) = world.call(bob, request) else {
            panic!()
        };
        let invitation = is_invited.then(|| world.invite());
        let ada = unanswered_sign_up(&mut world, invitation);
        let link = Command::Link { name: "ada".into(), label: String::new() };
        let recover = Command::Recover { shares, label: String::new() };
        let command = [link, recover, sign_up("bob"), sign_up("cy")][between].clone();
        let outcome = world.call(ada, command);
        assert_repeat_gives_shares(&mut world, ada);
        assert!(matches!(outcome, Err(Error::Refused(why)) if why.contains("earlier sign-up")));
    }
}

#[test]
fn an_unfinished_sign_up_is_named_and_outlasts_a_wrong_invitation() {
    let mut world = World::with(9, Setup { invitations: true, ..Setup::default() });
    let invitation = world.invite();
    let ada = unanswered_sign_up(&mut world, Some(invitation.clone()));
    let unfinished = Error::SignUpUnfinished("ada".into());
    assert_eq!(world.call(ada, Command::Status).unwrap_err(), unfinished);
    let with =
        |typed| Command::SignUp(SignUp { invitation: Some(typed), ..SignUp::new("ada", "") });
    assert!(matches!(world.call(ada, with("typo".into())), Err(Error::Refused(_))));
    assert_eq!(world.call(ada, sign_up("cy")).unwrap_err(), unfinished);
    assert!(matches!(world.call(ada, with(invitation)), Ok(Reply::SignedUp(_))));
}

#[test]
fn two_sign_ups_at_once_make_one_account_and_give_its_shares() {
    let mut world = World::new(10, 3);
    let (who, other) = (world.add_device(), world.add_device());
    let tickets = ["ada", "bob"].map(|name| world.start(who, sign_up(name)));
    let [first, second] = tickets.map(|ticket| world.finish(ticket));
    assert!(matches!(first, Ok(Reply::SignedUp(_))) && second.is_err(), "{first:?} {second:?}");
    world.call(other, sign_up("bob")).expect("no account has that name");
}

#[test]
fn a_sign_up_that_never_left_binds_the_home_to_nothing() {
    let mut world = World::new(11, 3);
    let who = world.add_device();
    world.set_online(who, false);
    assert_eq!(world.call(who, sign_up("aad")).unwrap_err(), Error::Unreachable);
    world.set_online(who, true);
    assert_repeat_gives_shares(&mut world, who);
}

#[test]
fn a_removed_device_hands_out_no_shares() {
    let mut world = World::new(12, 3);
    let stolen = world.add_device();
    world.config(stolen).hold_shares = true;
    world.restart(stolen);
    world.call(stolen, sign_up("ada")).unwrap();
    let phone = world.link(&[stolen]);
    let removal = crate::removal(&mut world, stolen);
    world.crash(stolen);
    world.change(&[phone], removal);
    world.restart(stolen);
    assert!(matches!(world.call(stolen, sign_up("ada")), Err(Error::Removed { .. })));
    let Ok(Reply::SharesInfo(info)) = world.call(stolen, Command::Shares) else { panic!() };
    assert!(info.unshown.is_empty());
}

#[test]
fn a_device_approved_while_it_is_off_joins_at_its_next_command() {
    let (mut world, [ada], _) = ada_with(4);
    let (bob, _) = world.sign_up("bob");
    world.say(bob, "@ada", "before");
    let (phone, code) = world.offer("ada");
    assert_eq!(world.call(phone, Command::Status).unwrap_err(), Error::NotApproved);
    world.crash(phone);
    assert_eq!(
        world.change(&[ada], Command::Approve { code: code.to_uppercase() }),
        ChangeStatus::Done
    );
    world.say(bob, "@ada", "after");
    world.restart(phone);
    assert_eq!(world.texts(phone, "@bob"), ["before", "after"]);
    assert_eq!(world.shown(phone), ["after"]);
    assert_eq!(world.change(&[ada], Command::Approve { code }), ChangeStatus::Done);
    assert_eq!(assert_agree(&mut world, &[ada, phone]).epoch, 1);
}

#[test]
fn a_code_works_only_in_the_account_that_it_asked_for() {
    let (mut world, [ada], _) = ada_with(5);
    let (eve, _) = world.sign_up("eve");
    let (_, code) = world.offer("ada");
    assert!(matches!(world.call(eve, Command::Approve { code }), Err(Error::Refused(_))));
    let code = "0".repeat(26);
    assert!(matches!(world.call(ada, Command::Approve { code }), Err(Error::NotFound(_))));
}

#[test]
fn signers_need_not_be_online_together_and_everyone_hears_who_signed() {
    let (mut world, [a, b, c], _) = ada_with(6);
    let (new, code) = world.offer("ada");
    let signers = [b, a].map(|who| Signer::Device(id(&mut world, who))).to_vec();
    world.crash(b);
    let ChangeStatus::Pending(proposal) =
        world.change(&[a], Command::Approve { code: code.clone() })
    else {
        panic!("three members need two signatures")
    };
    assert_eq!(world.change(&[a], Command::Approve { code }), ChangeStatus::Pending(proposal));
    world.crash(a);
    world.run_for(60_000);
    world.restart(b);
    world.run_for(1_000);
    let asked = |event: &Event| matches!(event, Event::Proposal(info) if info.proposal == proposal && info.needs == 1);
    assert!(world.events(b).iter().any(asked));
    for _ in 0..2 {
        assert_eq!(change_status(world.call(b, Command::Sign(proposal))), Ok(ChangeStatus::Done));
    }
    world.restart(a);
    assert_agree(&mut world, &[a, b, c, new]);

    let change = ChangeInfo::Add { device: id(&mut world, new), label: format!("d{}", new.0) };
    for who in [a, b, c] {
        let told = |event: &&Event| matches!(event, Event::Notice(n) if n.change == change && n.approved_by == signers);
        assert_eq!(world.events(who).iter().filter(told).count(), 1);
    }
    let Ok(Reply::Devices(devices)) = world.call(new, Command::Devices) else { panic!() };
    assert_eq!((devices[0].label.as_str(), &devices[3].approved_by), ("first", &signers));
}

#[test]
fn a_name_stays_with_the_first_account_seen_under_it() {
    let (mut world, [ada], _) = ada_with(7);
    let (bob, _) = world.sign_up("bob");
    let (eve, _) = world.sign_up("eve");
    let (carl, _) = world.sign_up("carl");
    let contact = |world: &mut World, who, name: &str| match world
        .call(who, Command::Contact { name: name.into() })
    {
        Ok(Reply::Contact(contact)) => Ok(contact),
        other => Err(other.unwrap_err()),
    };
    let pinned = contact(&mut world, ada, "bob").unwrap();
    assert_eq!(pinned.safety_number, contact(&mut world, bob, "ada").unwrap().safety_number);
    assert_ne!(pinned.safety_number, contact(&mut world, ada, "eve").unwrap().safety_number);

    let impostor = world.status(eve).account;
    world.filter(move |_, frame| {
        if let Frame::Down(FromNode::Answer { result, .. }, Some(Request::FindName(_))) = frame {
            *result = Ok(Answer::Account(impostor));
        }
        Verdict::Pass
    });
    world.restart(ada);
    assert_eq!(contact(&mut world, ada, "@Bob"), Ok(pinned));
    assert_eq!(contact(&mut world, carl, "bob"), Err(Error::NoSuchName("bob".into())));
}

#[test]
fn what_is_sealed_for_an_account_opens_on_its_later_devices_only() {
    let (mut world, [ada], shares) = ada_with(8);
    let (bob, _) = world.sign_up("bob");
    let seal = Command::SealFor { name: "ada".into(), plaintext: "a share".into() };
    let Ok(Reply::Bytes(sealed)) = world.call(bob, seal) else { panic!() };
    world.crash(ada);
    let heir = world.recover(&shares);
    assert!(
        matches!(world.call(heir, Command::Unseal(sealed.clone())), Ok(Reply::Bytes(text)) if text == "a share")
    );
    assert!(matches!(world.call(bob, Command::Unseal(sealed)), Err(Error::Invalid(_))));
}

fn is_rotation(request: &Request) -> bool {
    let rotation = Some(&lanternpost_identity::Change::EpochRotated);
    matches!(request, Request::Submit(facts) if facts[0].0.change() == rotation)
}

#[test]
fn no_one_is_blamed_for_an_epoch_that_was_proposed_before_the_device_joined() {
    let (mut world, [phone, laptop, _], _) = ada_with(20);
    let set = Command::SetPolicy { grant: None, revoke: Some(2) };
    let ChangeStatus::Pending(policy) = world.change(&[phone], set) else { panic!("not pending") };
    let tablet = world.link(&[phone, laptop]);
    // A rotation by an older device would give the tablet that epoch.
    world.filter(|_, frame| match frame {
        Frame::Up(call) if is_rotation(&call.request) => Verdict::Hold,
        _ => Verdict::Pass,
    });
    assert_eq!(world.change(&[laptop], Command::Sign(policy)), ChangeStatus::Done);
    let (newcomer, code) = world.offer("ada");
    world.crash(newcomer);
    assert_eq!(world.change(&[phone, tablet], Command::Approve { code }), ChangeStatus::Done);
    world.run_for(3_000);
    let blames = |event: &Event| {
        matches!(event, Event::Warning(lanternpost_client::Warning::SpoiledEpoch { .. }))
    };
    assert_eq!(count_events(&world, tablet, blames), 0);
}

#[test]
fn a_link_that_is_approved_while_a_shard_is_down_hides_no_later_message() {
    let (mut world, [ada], _) = ada_with(21);
    let (bob, _) = world.sign_up("bob");
    let [down, _] = ["down", "up"].map(|title| world.create_group(bob, title, &["ada"]));
    ["down", "up"].into_iter().for_each(|chat| _ = world.say(bob, chat, "before"));
    world.sync(ada);
    let (tablet, code) = world.offer("ada");
    world.crash(tablet);
    world.filter(move |_, frame| {
        if let Frame::Down(FromNode::Answer { result: Ok(Answer::ChangesSince(moved)), .. }, _) =
            frame
        {
            moved.heads.retain(|head| head.chat != down);
            moved.complete = false;
        }
        Verdict::Pass
    });
    let approval = Command::Approve { code };
    let early = world.call(ada, approval.clone());
    assert!(early.is_err_and(|it| it.is_passing() && it.to_string().contains("out of reach")));
    world.release();
    assert_eq!(world.change(&[ada], approval), ChangeStatus::Done);
    ["up", "down"].into_iter().for_each(|chat| _ = world.say(bob, chat, chat));

    world.restart(tablet);
    world.sync(tablet);
    assert_eq!(world.shown(tablet), ["up", "down"]);
    assert_eq!(world.texts(tablet, "down"), ["before", "down"]);
}

/// Changes that wait for a signature cross a link, and one another, in every order.
#[test]
fn no_one_is_blamed_in_whatever_order_waiting_changes_cross_a_link() {
    let orders = [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]];
    for (seed, order) in (0..12).zip(orders.into_iter().cycle()) {
        let (mut world, [phone, laptop, old, desktop], _) = ada_with(seed);
        world.change(&[phone, laptop], Command::SetPolicy { grant: None, revoke: Some(2) });
        let (sibling, code) = world.offer("ada");
        let stricter = Command::SetPolicy { grant: Some(3), revoke: Some(2) };
        let waiting = [Command::Approve { code }, crate::removal(&mut world, old), stricter]
            .map(|change| world.change(&[phone], change));
        let tablet = world.link(&[phone, laptop]);
        if seed < 6 {
            world.filter(move |who, frame| match frame {
                Frame::Up(call) if who != tablet && is_rotation(&call.request) => Verdict::Hold,
                _ => Verdict::Pass,
            });
        }
        for at in order {
            let ChangeStatus::Pending(id) = waiting[at] else { panic!("not pending") };
            for signer in [laptop, desktop] {
                world.start(signer, Command::Sign(id));
                world.run_for(500);
            }
        }
        let (newcomer, code) = world.offer("ada");
        world.change(&[phone, laptop, tablet], Command::Approve { code });
        world.run_for(3_000);
        world.release();
        world.run_for(30_000);
        let blames = |event: &Event| {
            matches!(event, Event::Warning(lanternpost_client::Warning::SpoiledEpoch { .. }))
        };
        for who in [phone, laptop, desktop, tablet, sibling, newcomer] {
            assert_eq!(count_events(&world, who, blames), 0, "seed {seed}, {who:?}");
        }
        assert_agree(&mut world, &[phone, laptop, desktop, tablet, sibling, newcomer]);
    }
}

#[test]
fn a_home_gives_up_its_link_for_another_account_only_if_that_was_not_approved() {
    for (way, is_approved) in (0..4).flat_map(|way| [(way, true), (way, false)]) {
        let (mut world, [ada], _) = ada_with(9);
        let (_, shares) = world.sign_up("bob");
        let elsewhere = ClusterFile { ca: "another".into(), ..held(&mut world, ada) };
        let (new, code) = world.offer("ada");
        world.crash(new);
        if is_approved {
            assert_eq!(world.change(&[ada], Command::Approve { code }), ChangeStatus::Done);
        }
        world.restart(new);
        let other = match way {
            0 => sign_up("cyd"),
            1 => Command::Link { name: "bob".into(), label: String::new() },
            2 => Command::Recover { shares, label: String::new() },
            _ => Command::UseCluster(elsewhere),
        };
        let refusal = world.call(new, other).err();
        assert_eq!(refusal, is_approved.then_some(Error::HasAccount), "{way}");
        if is_approved {
            assert_agree(&mut world, &[ada, new]);
        }
    }
}

#[test]
fn a_code_that_its_home_has_given_up_adds_no_device() {
    for way in 0..4 {
        let (mut world, [ada], _) = ada_with(9);
        let (_, shares) = world.sign_up("bob");
        let elsewhere = ClusterFile { ca: "another".into(), ..held(&mut world, ada) };
        let (new, code) = world.offer("ada");
        let other = match way {
            0 => sign_up("cyd"),
            1 => Command::Link { name: "bob".into(), label: String::new() },
            2 => Command::Recover { shares, label: String::new() },
            _ => Command::UseCluster(elsewhere),
        };
        world.call(new, other).unwrap();
        let approved = world.call(ada, Command::Approve { code });
        let is_refused = matches!(&approved, Err(Error::Refused(why)) if why.contains("given up"));
        assert!(is_refused, "{way}: {approved:?}");
        assert_agree(&mut world, &[ada]);
    }
}

#[test]
fn a_wait_for_approval_ends_when_its_home_turns_to_another_account() {
    for way in 0..4 {
        let (mut world, [_], _) = ada_with(9);
        let (_, shares) = world.sign_up("bob");
        let (new, _) = world.offer("ada");
        let waiting = world.start(new, Command::Joined);
        let other = match way {
            0 => sign_up("cyd"),
            1 => sign_up("bob"),
            2 => Command::Link { name: "bob".into(), label: String::new() },
            _ => Command::Recover { shares, label: String::new() },
        };
        assert_eq!(world.call(new, other).is_ok(), way != 1);
        let ended = world.finish(waiting);
        let is_told = matches!(&ended, Err(Error::Refused(why)) if why.contains("given up"));
        assert!(is_told, "{way}: {ended:?}");
    }
}

#[test]
fn a_wait_for_approval_ends_when_its_home_turns_to_another_cluster() {
    let (mut world, [ada], _) = ada_with(9);
    let elsewhere = ClusterFile { ca: "another".into(), ..held(&mut world, ada) };
    let (new, _) = world.offer("ada");
    let waiting = world.start(new, Command::Joined);
    world.call(new, Command::UseCluster(elsewhere)).unwrap();
    world.run_for(3_000);
    assert!(world.reply(waiting).is_some(), "it still waits");
}

#[test]
fn a_home_that_has_withdrawn_its_code_can_be_linked_with_a_new_one() {
    // The sign-up either fails, or ends before the home has left its link.
    for is_cut_short in [false, true] {
        let (mut world, [ada], _) = ada_with(9);
        let (new, old_code) = world.offer("ada");
        world.filter(move |_, frame| match frame {
            Frame::Down(_, Some(Request::PutOffer { .. })) if is_cut_short => Verdict::Drop,
            _ => Verdict::Pass,
        });
        assert!(world.call(new, sign_up("ada")).is_err());
        world.release();
        let link = Command::Link { name: "ada".into(), label: String::new() };
        let Ok(Reply::Linking(again)) = world.call(new, link) else { panic!("no code") };
        assert_ne!(again.code, old_code);
        assert_eq!(world.change(&[ada], Command::Approve { code: again.code }), ChangeStatus::Done);
        assert_agree(&mut world, &[ada, new]);
    }
}

#[test]
fn an_approval_that_began_before_its_code_was_given_up_adds_no_device() {
    let (mut world, [phone, laptop, _], _) = ada_with(9);
    let (new, code) = world.offer("ada");
    let ChangeStatus::Pending(proposal) = world.change(&[phone], Command::Approve { code }) else {
        panic!("one of three devices has added a fourth")
    };
    world.call(new, sign_up("cyd")).unwrap();
    let signed = world.call(laptop, Command::Sign(proposal));
    let is_added = matches!(signed, Ok(Reply::Change(ChangeStatus::Done)));
    assert!(!is_added, "a device that will never act was added");
}

#[test]
fn a_link_that_was_given_up_stays_so_after_a_restore() {
    for is_home_back in [true, false] {
        let (mut world, [phone, laptop, tablet], _) = ada_with(9);
        let (new, code) = world.offer("ada");
        let approval = Command::Approve { code };
        let ChangeStatus::Pending(proposal) = world.change(&[phone], approval.clone()) else {
            panic!("one of three devices has added a fourth")
        };
        let backup = world.back_up();
        [phone, laptop].into_iter().for_each(|who| world.crash(who));
        world.call(new, sign_up("cyd")).unwrap();
        world.run_for(1_000);
        [new, tablet].into_iter().for_each(|who| world.crash(who));
        crate::restores::restore(&mut world, &backup);

        // The home and the tablet have the word, and the laptop has never heard it.
        let witness = if is_home_back { new } else { tablet };
        world.restart(witness);
        world.sync(witness);
        world.crash(witness);
        world.restart(laptop);
        let listed = world.call(laptop, Command::Proposals);
        assert!(
            matches!(&listed, Ok(Reply::Proposals(all)) if all.is_empty()),
            "it is listed again"
        );
        for command in [Command::Sign(proposal), approval] {
            assert!(world.call(laptop, command).is_err());
        }
        [phone, tablet].into_iter().for_each(|who| world.restart(who));
        assert_agree(&mut world, &[phone, laptop, tablet]);
    }
}

#[test]
fn a_fact_that_is_on_its_way_adds_no_device_that_has_given_up_its_link() {
    let (mut world, [ada], _) = ada_with(9);
    let new = world.add_device();
    let link = Command::Link { name: "ada".into(), label: String::new() };
    let Ok(Reply::Linking(asked)) = world.call(new, link) else { panic!("no code") };
    crate::hold_submissions(&mut world);
    let approving = world.start(ada, Command::Approve { code: asked.code });
    world.run_for(500);
    world.call(new, sign_up("cyd")).unwrap();
    world.release();
    let approved = world.finish(approving);
    assert!(
        matches!(&approved, Err(Error::Refused(why)) if why.contains("given up")),
        "{approved:?}"
    );
    assert_agree(&mut world, &[ada]);
    assert_ne!(crate::id(&mut world, new), asked.device);
}

#[test]
fn a_wait_for_approval_ends_although_the_command_that_gave_it_up_was_cut_short() {
    let (mut world, [_], _) = ada_with(9);
    let (new, _) = world.offer("ada");
    world.filter(|_, frame| match frame {
        Frame::Down(_, Some(Request::GiveUpLink(_))) => Verdict::Hold,
        _ => Verdict::Pass,
    });
    assert!(world.call(new, sign_up("cyd")).is_err());
    world.release();
    let ended = world.call(new, Command::Joined);
    assert!(matches!(&ended, Err(Error::Refused(why)) if why.contains("given up")), "{ended:?}");
}

#[test]
fn only_its_own_key_gives_a_link_up() {
    let (mut world, [ada], _) = ada_with(9);
    let (account, keys) = world.keys(ada);
    let mut word = lanternpost_wire::GiveUpLink::new(account, keys.signing());
    word.device = lanternpost_identity::HolderKeys::generate(&mut world.rng).id();
    let answer = world.ask(1, account, &keys, Request::GiveUpLink(word));
    assert_eq!(answer, Err(lanternpost_wire::Denial::BadSignature.into()));
}

/// A restore loses an approval before the new device has connected. Returns the approver, which is
/// off, the new device, and how its sync ends.
fn lose_an_approval() -> (World, Who, Who, Result<Reply, Error>) {
    let (mut world, [ada], _) = ada_with(31);
    let backup = world.back_up();
    let (phone, code) = world.offer("ada");
    world.crash(phone);
    assert_eq!(world.change(&[ada], Command::Approve { code }), ChangeStatus::Done);
    world.crash(ada);
    world.restore(&backup);
    world.run_for(10_000);
    world.restart(phone);
    let synced = world.call(phone, Command::Sync);
    (world, ada, phone, synced)
}

#[test]
fn a_device_whose_approval_was_lost_names_the_restore_and_joins_once_the_approver_syncs() {
    let (mut world, ada, phone, synced) = lose_an_approval();
    let why = synced.unwrap_err().to_string();
    assert!(why.contains("a restore has lost the approval"), "{why}");
    world.restart(ada);
    world.sync(ada);
    assert_agree(&mut world, &[ada, phone]);
}

#[test]
fn a_second_link_under_another_label_joins_under_that_one() {
    let (mut world, [ada], _) = ada_with(32);
    let new = world.add_device();
    let [_, code] = ["first", "second"].map(|label| {
        match world.call(new, Command::Link { name: "ada".into(), label: label.into() }) {
            Ok(Reply::Linking(linking)) => linking.code,
            other => panic!("{other:?}"),
        }
    });
    world.change(&[ada], Command::Approve { code });
    let Ok(Reply::Devices(all)) = world.call(new, Command::Devices) else { panic!() };
    assert_eq!(all[1].label, "second");
}
