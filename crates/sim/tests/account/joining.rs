//! Signing up and linking.

use lanternpost_client::{ChangeInfo, ChangeStatus, Command, Error, Event, Reply, SignUp, Signer};
use lanternpost_sim::{Frame, Verdict, World};
use lanternpost_wire::{Answer, FromNode, Request};

use crate::{ada_with, assert_agree, at_every_step, change_status, id};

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
