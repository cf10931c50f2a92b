//! A group's facts and title as bytes, and runs of changes that cross in any way.

use lanternpost_crypto::Hash;
use lanternpost_group::{Change, Draft, Fact, Group, Signer, Title};
use lanternpost_identity::AccountId;
use lanternpost_wire::cbor;

/// An author, how far back each parent is, an era, and a change.
type Step = (u8, Vec<u8>, u64, Change);

fn account(number: u8) -> AccountId {
    AccountId([number; 32])
}

/// The input is a fact, a title or a list of steps.
pub fn check(input: &[u8]) -> bool {
    assert!(Title::from_bytes(input).is_none_or(|title| title.to_bytes() == input));
    if let Ok(fact) = Fact::from_trusted(input.to_vec().into()) {
        _ = (fact.is_canonical(), fact.is_forged());
        for mut group in [Group::new(fact.chat()), play(Vec::new())] {
            _ = group.extend([fact.clone()]);
            check_rules(&group);
        }
        return true;
    }
    let group = play(cbor::from_slice(input).unwrap_or_default());
    check_rules(&group);
    group.len() > 1
}

/// Signs each step, and keeps those that the group takes.
fn play(steps: Vec<Step>) -> Group {
    let (root, key) =
        (Fact::create(account(1), [7; 16]), crate::facts::FIXTURE.signers[0].signing());
    let (chat, mut group) = (root.chat(), Group::new(root.chat()));
    group.extend([root]).expect("a group can begin");
    for (author, back, era, change) in steps {
        let parent = |back: &u8| Some(group.facts().nth_back(usize::from(*back))?.id());
        let mut parents: Vec<_> = back.iter().filter_map(parent).collect();
        parents.sort();
        let (device, epoch) = Default::default();
        let signer = Signer { account: account(author), device, epoch };
        let signed = Fact::sign(Draft { chat, parents, era, at_ms: 1, signer, change }, key);
        _ = group.extend(Fact::from_trusted(signed.bytes().clone()));
    }
    group
}

/// A group with members has an admin among them, and its facts give one state in any order.
fn check_rules(group: &Group) {
    let (state, admins) = (group.state(), group.state().admins());
    assert_eq!(admins.is_empty(), state.members().len() == 0);
    assert!(admins.iter().all(|admin| state.is_member(admin)));
    let Some(root) = group.facts().next() else { return };
    let mut other = Group::new(root.chat());
    while other.len() < group.len() {
        let is_ready = |it: &&Fact| {
            !other.contains(&it.id()) && it.parents().iter().all(|parent| other.contains(parent))
        };
        let newest = group.facts().rfind(is_ready).expect("parents come first").clone();
        other.extend([newest]).expect("a fact is valid in any order");
    }
    assert_eq!(other.state(), state);
    assert_eq!(other.log().len(), group.log().len());
}

/// A group's life with changes that cross, and each of its facts.
pub fn seeds() -> Vec<Vec<u8>> {
    let steps: Vec<Step> = vec![
        (1, vec![0], 0, Change::Add([2, 3, 4].map(account).into())),
        (1, vec![0], 0, Change::Appoint(account(2))),
        (2, vec![0], 0, Change::Add(vec![account(5)])),
        (1, vec![1], 0, Change::Demote(account(2))),
        (1, vec![0, 1], 1, Change::Remove(vec![account(3)])),
        (1, vec![0], 1, Change::Leave),
        (1, vec![1], 1, Change::Rename(Hash::default())),
    ];
    let (listed, count) = (cbor::to_vec(&steps), steps.len());
    let group = play(steps);
    assert_eq!(group.len(), count + 1);
    group.facts().map(|fact| fact.bytes().to_vec()).chain([listed]).collect()
}
