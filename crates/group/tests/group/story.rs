//! Seeded stories of one group: an honest store that is restored now and then, and devices that sleep.

use std::collections::BTreeMap;

use lanternpost_crypto::Hash;
use lanternpost_group::{Change, Closing, Fact, Group};
use lanternpost_identity::AccountId;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::cast::{account, act, founded, members, union};

/// The account of each device.
const DEVICES: [u8; 8] = [0, 0, 1, 1, 2, 3, 4, 5];
pub const ACCOUNTS: u8 = 6;
/// No honest device ever adds it.
pub const STRANGER: AccountId = account(ACCOUNTS);

pub struct Story {
    pub rng: ChaCha8Rng,
    /// Every fact, once all devices have given back what they hold.
    pub all: Group,
    /// The change that last named each account's seat, in real time.
    pub latest: BTreeMap<AccountId, Fact>,
}

/// Runs `check` on a few hundred stories, or on as many as `GROUP_STORIES` says.
pub fn each(mut check: impl FnMut(u64, Story)) {
    let count = std::env::var("GROUP_STORIES").map_or(200, |it| it.parse().unwrap());
    (0..count).for_each(|seed| check(seed, play(seed)));
}

pub fn draw_change(rng: &mut ChaCha8Rng, targets: &[AccountId]) -> Change {
    let count = rng.random_range(1..=2);
    let some: Vec<_> = targets.sample(rng, count).copied().collect();
    match rng.random_range(0..16) {
        0..=5 => Change::Add(some),
        6..=8 => Change::Remove(some),
        9..=11 => Change::Appoint(some[0]),
        12 => Change::Demote(some[0]),
        13 => Change::Rename(Hash(rng.random())),
        _ => Change::Leave,
    }
}

fn play(seed: u64) -> Story {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let (mut store, mut era, mut latest) = (founded(4), 0, BTreeMap::new());
    let (mut held, mut backups) = (DEVICES.map(|_| store.clone()), vec![store.clone()]);
    let (mut is_awake, mut last_acts) = (DEVICES.map(|_| true), BTreeMap::new());
    let everyone: Vec<_> = (0..ACCOUNTS).map(account).collect();
    for _ in 0..rng.random_range(30..90) {
        let mut device = rng.random_range(0..DEVICES.len());
        match rng.random_range(0..24) {
            roll if roll < 3 || !is_awake[device] => is_awake[device] ^= true,
            3 => backups.push(store.clone()),
            4 | 5 => (store, era) = (backups.choose(&mut rng).unwrap().clone(), era + 1),
            6..=10 => exchange(&mut store, &mut held, device),
            _ => {
                let change = draw_change(&mut rng, &everyone);
                let is_able =
                    |it: &usize| is_awake[*it] && store.state().is_admin(&account(DEVICES[*it]));
                let able = Vec::from_iter((0..DEVICES.len()).filter(is_able));
                device =
                    *able.choose(&mut rng).filter(|_| change != Change::Leave).unwrap_or(&device);
                exchange(&mut store, &mut held, device);
                let (by, is_leaving) = (account(DEVICES[device]), change == Change::Leave);
                let made = match is_leaving && rng.random_ratio(1, 4) {
                    true => close(&mut store, era, by, last_acts.get(&by)),
                    false => act(&mut store, era, by, change).ok(),
                };
                let Some(fact) = made else { continue };
                last_acts.extend(fact.acting_admin().map(|it| (it, fact.clone())));
                if is_leaving {
                    latest.insert(by, fact);
                } else if let Change::Add(all) | Change::Remove(all) = fact.change() {
                    latest.extend(all.iter().map(|it| (*it, fact.clone())));
                }
                held[device] = union(&held[device], &store);
                let hears = |it: &usize| is_awake[*it] && rng.random_bool(0.7);
                (0..DEVICES.len()).filter(hears).for_each(|it| exchange(&mut store, &mut held, it));
            }
        }
    }
    Story { rng, all: held.iter().fold(store, |all, it| union(&all, it)), latest }
}

/// The closing names the `last` fact of `account`, which the store may have lost.
fn close(store: &mut Group, era: u64, account: AccountId, last: Option<&Fact>) -> Option<Fact> {
    let last_facts = Vec::from_iter(last.map(Fact::id));
    let closing = Closing { account, number: 1, signature: Default::default(), last_facts };
    let chat = store.facts().next()?.chat();
    let fact = Fact::close(chat, store.state().heads().into(), era, 5, closing);
    store.extend([fact.clone()]).ok().map(|()| fact)
}

fn exchange(store: &mut Group, held: &mut [Group], device: usize) {
    store.extend(held[device].facts().cloned()).unwrap();
    if members(store).contains(&account(DEVICES[device])) {
        held[device].extend(store.facts().cloned()).unwrap();
    }
}
