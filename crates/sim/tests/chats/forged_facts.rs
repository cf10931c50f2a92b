//! A store that lies about a group's facts seats no reader, whoever helps it (D1, D2, D7).

use lanternpost_group::{Change, Fact};

use super::admins::{appoint, remove_in_absence};
use super::by_hand::{Pen, Tale};
use super::restores::{leave, restore, wake};
use super::*;

/// Ada has left her club, so bob is its admin. He has removed his stolen phone. Eve is a stranger.
struct Plot {
    ada: Pen,
    bob: Pen,
    phone: Pen,
    cyd: Pen,
    dee: Pen,
    eve: Pen,
    tale: Tale,
    adas_first_fact: lanternpost_identity::Fact,
}

impl Plot {
    fn add_eve(&self) -> Change {
        Change::Add(vec![self.eve.signer.account])
    }
}

/// Whether dee lists eve, and whether she seals a key to her, once `lie` has been added to the
/// truth. The answer must be the same if she has no cache, and just after a restore.
fn fools(lie: fn(&mut Plot, Change)) -> (bool, bool) {
    let answers =
        [(false, false), (true, false), (false, true)].map(|(is_rebuilt, is_restored)| {
            let (mut world, [ada, bob, cyd, dee], chat) = club(1);
            let (eve, phone) = (world.sign_up("eve").0, world.link(&[bob]));
            world.chat(ada, leave(chat));
            world.say(phone, "club", "hello");
            let pens = [ada, bob, phone, cyd, dee, eve].map(|who| Pen::of(&mut world, who));
            world.remove(&[bob], phone);
            world.say(bob, "club", "that phone is stolen");
            world.sync(dee);
            if is_restored {
                let backup = world.back_up();
                world.say(bob, "club", "lost");
                restore(&mut world, &backup, &[]);
            }
            let tale = Tale::begin(&mut world, dee, chat);
            let request = Request::Facts { account: world.keys(ada).0, after: 0 };
            let Answer::Facts(mut adas) = ask_as(&mut world, ada, request) else { panic!() };
            let adas_first_fact = adas.facts.remove(0);
            let mut plot = {
                let [ada, bob, phone, cyd, dee, eve] = pens;
                Plot { ada, bob, phone, cyd, dee, eve, tale, adas_first_fact }
            };
            let add_eve = plot.add_eve();
            lie(&mut plot, add_eve);
            plot.tale.fools(&mut world, dee, eve, is_rebuilt)
        });
    assert_eq!(answers, [answers[0]; 3]);
    answers[0]
}

#[test]
fn an_addition_that_the_admin_signs_is_believed() {
    assert_eq!(fools(|it, add| _ = it.tale.then(&it.bob, add)), (true, true));
}

#[test]
fn no_stranger_plain_member_or_past_admin_adds_anyone() {
    let lies: [fn(&mut Plot, Change); 3] = [
        |it, add| _ = it.tale.then(&it.eve, add),
        |it, add| _ = it.tale.then(&it.cyd, add),
        |it, add| _ = it.tale.then(&it.ada, add),
    ];
    assert_eq!(lies.map(fools), [(false, false); 3]);
}

#[test]
fn no_one_signs_in_the_admins_name() {
    let lie = |it: &mut Plot, add| {
        (it.cyd.signer.account, it.cyd.signer.epoch) = (it.bob.signer.account, it.bob.signer.epoch);
        it.tale.then(&it.cyd, add);
    };
    assert_eq!(fools(lie), (false, false));
}

#[test]
fn no_one_becomes_the_admin_by_signing_the_admins_leaving() {
    let lie = |it: &mut Plot, add| {
        (it.eve.signer.account, it.eve.signer.epoch) = (it.bob.signer.account, it.bob.signer.epoch);
        it.tale.then(&it.eve, Change::Leave).then(&it.cyd, add);
    };
    assert_eq!(fools(lie), (false, false));
}

#[test]
fn a_past_admin_cannot_date_an_addition_back() {
    let lie = |it: &mut Plot, add| _ = it.tale.add(&it.ada, it.ada.fact(&it.tale.fact(1), add));
    assert_eq!(fools(lie), (false, false));
}

#[test]
fn a_past_admin_gains_nothing_by_putting_everyone_out_and_adding_one_again() {
    let lie = |it: &mut Plot, add| {
        let [bob, cyd, dee] = [&it.bob, &it.cyd, &it.dee].map(|pen| pen.signer.account);
        let ousting = it.ada.fact(&it.tale.fact(1), Change::Remove(vec![bob, cyd, dee]));
        it.tale.add(&it.ada, ousting).then(&it.ada, add).then(&it.ada, Change::Add(vec![dee]));
    };
    assert_eq!(fools(lie), (false, false));
}

#[test]
fn nothing_is_sealed_to_someone_whom_a_removed_device_adds() {
    assert!(!fools(|it, add| _ = it.tale.then(&it.phone, add)).1);
}

#[test]
fn a_removed_device_gains_nothing_by_putting_a_member_out_and_adding_it_after_an_accomplice() {
    let lie = |it: &mut Plot, add| {
        let dee = vec![it.dee.signer.account];
        it.tale.then(&it.phone, Change::Remove(dee.clone())).then(&it.phone, add);
        it.tale
            .then(&it.phone, Change::Appoint(it.eve.signer.account))
            .then(&it.eve, Change::Add(dee));
    };
    assert!(!fools(lie).1);
}

#[test]
fn a_removed_device_cannot_appoint_a_member_to_add_its_accomplice() {
    let lie = |it: &mut Plot, add| {
        it.tale.then(&it.phone, Change::Appoint(it.cyd.signer.account)).then(&it.cyd, add);
    };
    assert!(!fools(lie).1);
}

/// Ada takes the stolen key into her own account, and cuts it there.
#[test]
fn a_cut_by_another_account_vouches_for_nothing_that_a_removed_device_signs() {
    let lie = |it: &mut Plot, add| {
        let (ada, (twin, grant)) = (it.ada.signer.account, it.phone.in_account_of(&it.ada));
        it.tale.then(&it.phone, Change::Add(vec![ada])).then(&it.phone, Change::Appoint(ada));
        let adding = twin.fact(&it.tale.fact(0), add);
        let (device, tip) = (twin.signer.device, Default::default());
        let cut = Body::ChainEnd { device, tip, last_fact: Some(adding.id()) };
        it.tale.cut = Some(it.ada.entry(adding.chat(), tip, cut));
        let listed = it.tale.add(&it.ada, adding).facts.last_mut().expect("that fact");
        listed.credentials = vec![it.adas_first_fact.clone(), grant];
        it.tale.then(&it.ada, Change::Leave);
    };
    assert_eq!(fools(lie), (true, false));
}

/// These are also the facts of a true leaving that was lost, and given back after its device's removal.
#[test]
#[should_panic(expected = "the accomplice has a key")]
fn limit_a_removed_device_cannot_pass_the_post_on_by_signing_a_leaving() {
    let lie = |it: &mut Plot, add| _ = it.tale.then(&it.phone, Change::Leave).then(&it.cyd, add);
    assert!(!fools(lie).1, "the accomplice has a key");
}

/// This is that true leaving.
#[test]
fn an_admin_returns_and_sends_although_its_lost_leaving_came_back_after_a_recovery() {
    let mut world = World::new(34, 3);
    let [(ada, shares), (bob, _), (cyd, _), (eve, _)] =
        ["ada", "bob", "cyd", "eve"].map(|it| world.sign_up(it));
    let chat = world.create_group(ada, "club", &["bob", "cyd"]);
    world.sync(cyd);
    let backup = world.back_up_as_follower();
    world.crash(cyd);
    world.chat(ada, leave(chat));
    world.sync(bob);
    restore(&mut world, &backup, &[ada, bob]);
    let ada = world.recover(&shares);
    wake(&mut world, bob);
    world.chat(bob, add(chat, "eve"));
    wake(&mut world, cyd);
    world.say(cyd, "club", "welcome");
    world.chat(cyd, leave(chat));
    world.sync(bob);
    world.chat(bob, add(chat, "ada"));
    world.sync(ada);
    world.say(ada, &chat.to_string(), "back");
    world.sync(eve);
    assert_eq!(world.texts(eve, &chat.to_string()), ["welcome", "back"]);
}

/// These are also the facts of a member who vouches in good faith. So those three need no leaving.
#[test]
#[should_panic(expected = "the accomplice has a key")]
fn limit_a_removed_device_and_an_earlier_member_cannot_seat_a_reader() {
    let lie = |it: &mut Plot, add| {
        let cyd = it.cyd.signer.account;
        it.tale.then(&it.phone, add).then(&it.phone, Change::Appoint(cyd));
        it.tale.then(&it.cyd, Change::Demote(cyd));
    };
    assert!(!fools(lie).1, "the accomplice has a key");
}

#[test]
fn a_group_that_began_with_facts_cannot_be_passed_off_as_an_import() {
    let lie = |it: &mut Plot, _| {
        let Body::Key(record) = &it.tale.log[0].entry.body else { panic!("no record") };
        let accounts = [&it.ada, &it.dee, &it.eve].map(|pen| pen.signer.account);
        let members = lanternpost_wire::Members::founded(record.origin, &accounts[0], &accounts);
        it.tale.facts.clear();
        it.tale.add(&it.ada, Fact::import(&members.expect("ada made it")).expect("a group"));
    };
    assert_eq!(fools(lie), (false, false));
}

/// A restore loses the removal of ada's phone, and eve's from the group. The phone adds eve, who is in,
/// and no chain end is written for it.
#[test]
fn a_member_who_built_on_an_addition_that_seated_no_one_doubts_it_once_it_does() {
    let (mut world, [ada, bob, cyd], chat) = club(2);
    let (eve, phone) = (world.sign_up("eve").0, world.link(&[ada]));
    world.chat(ada, add(chat, "eve"));
    world.chat(ada, appoint(chat, "cyd"));
    world.sync(phone);
    let backup = world.back_up_as_follower();
    remove_in_absence(&mut world, ada, phone);
    world.say(ada, "club", "that phone is stolen");
    world.sync(bob);
    [ada, bob].into_iter().for_each(|who| world.crash(who));
    world.chat(cyd, remove(chat, "eve"));
    restore(&mut world, &backup, &[cyd, eve]);
    wake(&mut world, phone);
    world.chat(phone, add(chat, "eve"));
    world.crash(phone);
    let start = |world: &mut World, all: [Who; 2]| {
        for who in all {
            world.restart(who);
            world.run_for(5_000);
        }
    };
    on_appends(&mut world, ada, Verdict::Drop, |it| matches!(it.entry.body, Body::ChainEnd { .. }));
    start(&mut world, [ada, bob]);
    world.crash(ada);
    world.say(bob, "club", "one");
    start(&mut world, [cyd, eve]);
    let status = world.send(bob, "club", "secret").status;
    assert!(matches!(&status, SendStatus::Refused(why) if why.contains("@eve")), "{status:?}");
}
