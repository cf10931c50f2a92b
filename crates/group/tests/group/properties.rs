//! What must hold at the end of every story, and after attacks on it.

use std::collections::BTreeSet;

use lanternpost_crypto::SigningKey;
use lanternpost_group::{Change, Effect, Fact, FactId, Group, Kind, Signer};
use lanternpost_identity::AccountId;
use lanternpost_wire::RosterEntry;
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand_chacha::ChaCha8Rng;

use crate::cast::{account, device, members, root, sign, union};
use crate::reference::Reference;
use crate::story::{ACCOUNTS, STRANGER, Story, draw_change, each};

const ATTACKS_PER_STORY: usize = 8;

fn voids(group: &Group) -> BTreeSet<(FactId, AccountId)> {
    let log = group.log().into_iter();
    let void = log.filter(|it| it.effect == Effect::Void && it.kind != Kind::Renamed);
    void.map(|it| (it.fact, it.account)).collect()
}

fn describe(group: &Group) -> String {
    let line = |it: &Fact| {
        let (id, parents, era, by, change) =
            (it.id(), it.parents(), it.era(), it.author(), it.change());
        format!("\n{id:?} on {parents:?} in era {era}: {by:?} {change:?}")
    };
    group.facts().map(line).collect()
}

/// What a store that lies can make of `real` with these keys. It offers facts on any parents and of any
/// era, and last has each key try to add everyone.
fn attack(real: &Group, keys: &[(Signer, SigningKey)], rng: &mut ChaCha8Rng) -> Group {
    let everyone: Vec<_> = (0..=ACCOUNTS).map(account).collect();
    let (mut all, mut heads) = (real.clone(), Vec::new());
    for step in 0..rng.random_range(1..12) {
        if step == 0 || rng.random_ratio(1, 3) {
            let count = rng.random_range(1..=2);
            heads = all.facts().map(Fact::id).sample(rng, count);
            heads.sort();
        }
        let (key, change) = (keys.choose(rng).unwrap(), draw_change(rng, &everyone));
        if all.state_at(&heads).unwrap().check(&key.0.account, &change).is_ok() {
            let fact = sign(key, &heads, rng.random_range(0..20), change);
            heads = vec![fact.id()];
            all.extend([fact]).unwrap();
        }
    }
    for key in keys {
        all.extend([sign(key, all.state().heads(), 20, Change::Add(everyone.clone()))]).ok();
    }
    all
}

/// Whether a member's device would send under a key that `author` has sealed to itself and `reader`.
fn takes_key(group: &Group, author: AccountId, reader: AccountId) -> bool {
    [[author, reader], [reader, author]].iter().any(|pair| {
        let roster =
            pair.map(|account| RosterEntry { account, epoch: Default::default(), admin: false });
        group.state().may_seal(&author, &roster)
    })
}

#[test]
fn the_reducer_agrees_with_the_reference_whoever_has_signed_what() {
    let keys: Vec<_> = (0..=ACCOUNTS).map(|it| device(account(it), false)).collect();
    each(|seed, Story { mut rng, all, .. }| {
        for group in [attack(&all, &keys, &mut rng), all] {
            let (model, state) = (Reference::of(group.facts()), group.state());
            let expected = (model.members(), model.admins(), model.void);
            let found = (members(&group), state.admins(), voids(&group));
            assert_eq!(found, expected, "seed {seed}{}", describe(&group));
            assert_eq!(state.admins().is_empty(), state.members().len() == 0, "seed {seed}");
            assert!(state.admins().iter().all(|it| state.is_member(it)), "seed {seed}");
        }
    });
}

#[test]
fn the_same_facts_give_the_same_state_and_log_in_any_order() {
    each(|seed, Story { mut rng, all, .. }| {
        let mut other = Group::new(root().chat());
        while other.len() < all.len() {
            let is_due = |it: &&Fact| {
                !other.contains(&it.id()) && it.parents().iter().all(|id| other.contains(id))
            };
            other.extend(all.facts().filter(is_due).choose(&mut rng).cloned()).unwrap();
        }
        assert_eq!((other.state(), other.log()), (all.state(), all.log()), "seed {seed}");
    });
}

#[test]
fn a_departure_always_counts_and_a_joining_that_does_not_is_shown() {
    let (mut crossed, mut voided) = (0, 0);
    each(|seed, Story { all, latest, .. }| {
        let (void, mut has_void) = (voids(&all), false);
        for (account, fact) in latest {
            let is_member = all.state().is_member(&account);
            if fact.change().is_departure() {
                assert!(!is_member, "seed {seed}: {account:?} is back{}", describe(&all));
            } else if !is_member {
                has_void = true;
                assert!(void.contains(&(fact.id(), account)), "seed {seed}{}", describe(&all));
            }
        }
        voided += u64::from(has_void);
        let parents: BTreeSet<_> = all.facts().map(Fact::parents).collect();
        crossed += u64::from(parents.len() < all.len());
    });
    println!("facts crossed in {crossed} stories, and a last joining was void in {voided}");
    assert!(voided > 0, "no story reached a void joining");
}

#[test]
fn past_admins_and_a_store_that_lies_seat_no_reader() {
    let mut ousted = 0;
    each(|seed, Story { mut rng, all: real, .. }| {
        let accounts = || (0..=ACCOUNTS).map(account);
        let outsiders: Vec<_> = accounts().filter(|it| !real.state().is_member(it)).collect();
        let plain = members(&real).into_iter().filter(|it| !real.state().is_admin(it));
        let mut has_ousted = false;
        // All who are out work together. Each member who is no admin works alone.
        for gang in plain.map(|it| vec![it]).chain([outsiders.clone()]) {
            let keys: Vec<_> = gang.iter().map(|it| device(*it, false)).collect();
            for _ in 0..ATTACKS_PER_STORY {
                let forged = attack(&real, &keys, &mut rng);
                for &outsider in &outsiders {
                    let reads = forged.state().is_member(&outsider)
                        || accounts().any(|author| takes_key(&forged, author, outsider));
                    assert!(
                        !reads,
                        "seed {seed}: {gang:?}, from fact {}{}",
                        real.len(),
                        describe(&forged)
                    );
                }
                has_ousted |= members(&real)
                    .iter()
                    .any(|it| !gang.contains(it) && !forged.state().is_member(it));
            }
        }
        ousted += u64::from(has_ousted);
    });
    println!("they put a member out in {ousted} stories");
    assert!(ousted > 0, "no forged fact had any effect");
}

#[test]
fn no_member_seals_a_key_to_anyone_whom_a_removed_device_has_brought_in() {
    attack_with_removed_devices(|_, admin| vec![admin]);
}

#[test]
fn removed_devices_of_all_the_members_together_seat_no_reader() {
    attack_with_removed_devices(|group, _| members(group));
}

/// The store shows a member the thief's facts before the latest real ones, and has it write a key.
#[test]
fn a_member_who_builds_on_a_thiefs_facts_vouches_only_for_those_that_would_have_stopped_it() {
    let mut built = 0;
    each(|seed, Story { mut rng, all: real, .. }| {
        let mut early = Group::new(root().chat());
        early.extend(real.facts().take(rng.random_range(2..=real.len())).cloned()).unwrap();
        let Some(&victim) = early.state().admins().choose(&mut rng) else { return };
        let thief = device(victim, true);
        let is_sound = |it: &Fact| it.signer() != Some(thief.0);
        for me in members(&early).into_iter().filter(|it| real.state().is_member(it)) {
            let (mut shown, others) =
                (early.clone(), early.state().members().filter(|it| *it != me));
            shown
                .extend([sign(&thief, early.state().heads(), 20, Change::Add(others.collect()))])
                .ok();
            let all = union(&shown, &real);
            assert_eq!(shown.doubtful(&me, is_sound, &[]), [], "seed {seed}");
            let doubts = all.doubtful(&me, is_sound, &[(me, shown.state().heads())]);
            for reader in members(&all).iter().filter(|it| !real.state().is_member(it)) {
                built += 1;
                assert!(doubts.iter().any(|it| it.0 == *reader), "seed {seed}{}", describe(&all));
            }
        }
    });
    assert!(built > 0, "the thief's addition never seated anyone");
}

/// `victims` says whose devices the thief has, given the group and one of its admins.
fn attack_with_removed_devices(victims: impl Fn(&Group, AccountId) -> Vec<AccountId>) {
    let mut seated = 0;
    each(|seed, Story { mut rng, all: real, .. }| {
        let Some(&victim) = real.state().admins().choose(&mut rng) else { return };
        let outsiders = (0..=ACCOUNTS).map(account).filter(|it| !real.state().is_member(it));
        let outsiders: Vec<_> = outsiders.collect();
        let accomplices = outsiders.iter().map(|it| device(*it, false));
        let mut keys = Vec::from_iter(victims(&real, victim).iter().map(|it| device(*it, true)));
        let stolen: Vec<_> = keys.iter().map(|key| Some(key.0)).collect();
        keys.extend(accomplices);
        for _ in 0..ATTACKS_PER_STORY {
            let forged = attack(&real, &keys, &mut rng);
            seated += u64::from(forged.state().is_member(&STRANGER));
            let records: Vec<_> =
                outsiders.iter().map(|it| (*it, forged.state().heads())).collect();
            for me in members(&real) {
                let doubts = forged.doubtful(&me, |it| !stolen.contains(&it.signer()), &records);
                let is_sealed_to = |it: &&AccountId| {
                    forged.state().is_member(it) && !doubts.iter().any(|(who, _)| who == *it)
                };
                let reader = outsiders.iter().find(is_sealed_to);
                assert_eq!(
                    reader,
                    None,
                    "seed {seed}: {me:?}, from fact {}{}",
                    real.len(),
                    describe(&forged)
                );
            }
        }
    });
    println!("the thief's facts seated the stranger in {seated} attacks");
    assert!(seated > 0, "the thief never got that far");
}
