//! A link code, through floods, failovers, lost answers and wrong clocks.

use std::cell::Cell;
use std::rc::Rc;

use lanternpost_client::{ChangeStatus, Command, Error, Reply};
use lanternpost_crypto::{Hash, Secret};
use lanternpost_identity::HolderKeys;
use lanternpost_sim::{Frame, Setup, Verdict, Who, World};
use lanternpost_wire::{OfferId, Request, to_bytes};

use crate::{ada_with, assert_agree, change_status};

const DAY_MS: i64 = 24 * 60 * 60 * 1000;

fn one_shard(seed: u64) -> (World, Who) {
    let mut world = World::with(seed, Setup { shards: 1, ..Setup::default() });
    let (ada, _) = world.sign_up("ada");
    (world, ada)
}

fn approve(world: &mut World, who: Who, code: &str) -> Result<ChangeStatus, Error> {
    change_status(world.call(who, Command::Approve { code: code.to_owned() }))
}

/// Leaves as many offers as a shard keeps.
fn flood(world: &mut World, by: Who) {
    let (account, keys) = world.keys(by);
    for _ in 0..4096 {
        let id = OfferId(u128::from(world.now_ms()).to_be_bytes());
        world
            .ask(1, account, &keys, Request::PutOffer { id, ciphertext: "junk".into() })
            .expect("it is stored");
    }
}

#[test]
fn no_clock_ends_a_code() {
    let (mut world, ada) = one_shard(1);
    let (phone, code) = world.offer("ada");
    world.crash(phone);
    world.node_ids().into_iter().for_each(|node| world.skew_clock(node, 3 * DAY_MS));
    world.run_for(5_000);
    world.offer("ada");
    assert_eq!(approve(&mut world, ada, &code), Ok(ChangeStatus::Done));
    world.restart(phone);
    assert_agree(&mut world, &[ada, phone]);
}

#[test]
fn a_waiting_device_puts_back_an_offer_that_was_evicted() {
    let (mut world, ada) = one_shard(2);
    let (phone, code) = world.offer("ada");
    world.crash(phone);
    flood(&mut world, ada);
    world.restart(phone);
    assert_eq!(approve(&mut world, ada, &code), Ok(ChangeStatus::Done));
    assert_agree(&mut world, &[ada, phone]);
}

#[test]
fn an_offer_that_a_member_has_asked_for_outlasts_any_flood() {
    let (mut world, ada) = one_shard(3);
    let (phone, code) = world.offer("ada");
    world.crash(phone);
    flood(&mut world, ada);
    assert!(matches!(approve(&mut world, ada, &code), Err(Error::NotFound(_))));
    world.restart(phone);
    world.run_for(2_000);
    world.crash(phone);
    flood(&mut world, ada);
    assert_eq!(approve(&mut world, ada, &code), Ok(ChangeStatus::Done));
}

#[test]
fn a_link_ends_with_one_grant_whichever_answer_is_lost() {
    let ran_out = (0..40).find(|&lost| {
        let (mut world, [ada], _) = ada_with(4);
        let answers = Rc::new(Cell::new(0));
        let count = answers.clone();
        world.timeout_ms = 60_000;
        world.filter(move |_, frame| match frame {
            Frame::Down(_, Some(_)) if count.replace(count.get() + 1) == lost => Verdict::Drop,
            _ => Verdict::Pass,
        });
        let phone = world.link(&[ada]);
        let was_lost = answers.get() > lost;
        // Her own catching up may be what lost its answer. She must get over that unasked, once
        // she has given up on the link. With the wait to agree, that is 30 s at most.
        let is_current = |world: &mut World| {
            matches!(world.call(ada, Command::LocalStatus), Ok(Reply::Status(it)) if it.account_current)
        };
        let mut waited_ms = 0;
        while !is_current(&mut world) {
            waited_ms += 500;
            assert!(waited_ms <= 27_000, "answer {lost} was lost, and she is still behind");
            world.run_for(500);
        }
        // The answer may also be one that she is current without, but then she lacks nothing.
        let [hers, its] = [ada, phone].map(|who| match world.call(who, Command::LocalStatus) {
            Ok(Reply::Status(it)) => (it.epoch, it.root, it.key_check, it.members),
            other => panic!("no status: {other:?}"),
        });
        assert_eq!(hers, its, "answer {lost} was lost");
        world.run_for(27_000 - waited_ms);
        assert_eq!(assert_agree(&mut world, &[ada, phone]).epoch, 1);
        !was_lost
    });
    assert!(ran_out > Some(5), "{ran_out:?}");
}

#[test]
fn a_link_ends_with_one_grant_whenever_a_node_dies() {
    for (node, after_ms) in (1..=3).flat_map(|node| (0..90).step_by(3).map(move |ms| (node, ms))) {
        let (mut world, ada) = one_shard(5);
        world.after(after_ms, move |world| world.cut_power(node));
        let phone = world.link(&[ada]);
        assert_eq!(assert_agree(&mut world, &[ada, phone]).epoch, 1);
    }
}

#[test]
fn someone_who_saw_a_code_cannot_put_another_device_behind_it() {
    // The forged offer has no salt as in version 0.2.0, a salt, or a salt and more.
    [0, 16, 32].into_iter().for_each(assert_a_forged_offer_is_refused);
}

fn assert_a_forged_offer_is_refused(salt_bytes: usize) {
    let (mut world, ada) = one_shard(20);
    let (phone, code) = world.offer("ada");
    let (eve, _) = world.sign_up("eve");
    assert!(approve(&mut world, eve, &code).is_err());
    world.crash(phone);
    flood(&mut world, ada);
    let digits = code.chars().filter_map(|c| "0123456789abcdefghjkmnpqrstvwxyz".find(c));
    let bits: Vec<_> = digits.flat_map(|it| (0..5).rev().map(move |at| it >> at & 1)).collect();
    let byte = |bits: &[usize]| bits.iter().fold(0, |sum, bit| sum << 1 | *bit as u8);
    let seen: Vec<_> = bits.chunks_exact(8).map(byte).collect();
    let id =
        OfferId(Hash::of("lanternpost 1 offer id", &[&seen]).0[..16].try_into().expect("16 bytes"));
    let key = Secret::from_bytes(Hash::of("lanternpost 1 offer key", &[&seen]).0);
    let ((account, keys), stranger) = (world.keys(ada), HolderKeys::generate(&mut world.rng));
    let offer = to_bytes(&(1u8, account, stranger.enrol(account), "phone"));
    let offer = [offer, vec![7; salt_bytes]].concat();
    let ciphertext = key.encrypt(&[], &offer, &mut world.rng).into();
    world.ask(1, account, &keys, Request::PutOffer { id, ciphertext }).expect("it is stored");
    world.restart(phone);
    assert!(matches!(approve(&mut world, ada, &code), Err(Error::NotFound(_))));

    let link = Command::Link { name: "ada".into(), label: "phone".into() };
    let Ok(Reply::Linking(again)) = world.call(phone, link) else { panic!("no code") };
    assert_eq!(approve(&mut world, ada, &again.code), Ok(ChangeStatus::Done));
    assert_agree(&mut world, &[ada, phone]);
}
