//! Times reduction from scratch, opening from a checkpoint, and a late removal that reaches back
//! to the account's start: `cargo run --release -p lanternpost-identity --example journal_speed`.

#![allow(clippy::disallowed_methods, reason = "it does not run in a browser")]

#[path = "../tests/journal/forge.rs"]
mod forge;

use std::time::Instant;

use lanternpost_identity::{Change, Fact, Journal, MemoryKv, Policy};

/// A history in which the first device adds and removes another over and over, while a second
/// rotates or changes the policy concurrently. Also a removal of the first device, by the second,
/// that is concurrent with nearly all of it.
fn history(length: usize) -> (Vec<Fact>, Fact) {
    let (first, second, policy) = (forge::keys(0), forge::keys(2), Policy { grant: 1, revoke: 1 });
    let mut facts = vec![forge::created(&first, &forge::keys(1), policy)];
    let account = facts[0].account();
    let write = |parents: &[&Fact], change, author| {
        let parents: Vec<_> = parents.iter().map(|parent| parent.id()).collect();
        forge::fact(account, &parents, change, &[author], 0)
    };
    facts.push(write(&[&facts[0]], Change::DeviceAdded(second.enrol(account)), &first));
    let late = write(&[&facts[1]], Change::remove([first.id()]), &second);
    while facts.len() < length {
        let (guest, head) = (forge::keys(facts.len() + 1), &facts[facts.len() - 1]);
        let add = write(&[head], Change::DeviceAdded(guest.enrol(account)), &first);
        let other = write(&[head], Change::PolicyChanged { policy, recovery: None }, &second);
        let removal = write(&[&add, &other], Change::remove([guest.id()]), &first);
        let rotation = write(&[&removal], Change::EpochRotated, &second);
        facts.extend([add, other, removal, rotation]);
    }
    facts.truncate(length);
    (facts, late)
}

fn ms<T>(work: impl FnOnce() -> T) -> (T, f64) {
    let start = Instant::now();
    (work(), start.elapsed().as_secs_f64() * 1e3)
}

fn main() {
    println!(
        "facts | signatures ms | reduce ms | open ms (median of 9) | checkpoint bytes | late removal ms"
    );
    for length in [7, 999, 9_999, 99_999] {
        let (facts, late) = history(length);
        let (account, mut kv) = (late.account(), MemoryKv::new());
        let ((), signatures_ms) = ms(|| assert!(facts.iter().all(|fact| fact.check().is_ok())));
        let mut journal = Journal::new(account);
        let (inserted, reduce_ms) = ms(|| journal.insert(&mut kv, facts));
        assert_eq!((inserted.added.len(), journal.members().len()), (length, 3));
        let open = || ms(|| Journal::load(&kv, account).expect("it was just saved"));
        // All are kept, so that each gets fresh memory and none pays for freeing another.
        let (_kept, mut open_ms): (Vec<_>, Vec<_>) = (0..9).map(|_| open()).unzip();
        open_ms.sort_by(f64::total_cmp);
        let mut opened = open().0;
        assert_eq!(opened.root(), journal.root());
        let bytes: usize = kv
            .iter()
            .filter(|(key, _)| matches!(key[32], 0 | 1 | 5))
            .map(|(_, value)| value.len())
            .sum();
        let (_, late_ms) = ms(|| opened.insert(&mut kv, [late]));
        assert_eq!(opened.members().len(), 1, "the last guest is void");
        println!(
            "{length} | {signatures_ms:.1} | {reduce_ms:.2} | {:.4} | {bytes} | {late_ms:.2}",
            open_ms[4]
        );
    }
}
