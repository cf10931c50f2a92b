//! Accounts with real keys.

use lanternpost_crypto::{Secret, SigningKey};
use lanternpost_group::{Change, Draft, Fact, FactId, Group, Invalid, Signer};
use lanternpost_identity::{AccountId, DeviceId};

pub const fn account(number: u8) -> AccountId {
    AccountId([number; 32])
}

/// An account's first device is its owner's, and its second is the one that may be stolen.
pub fn device(account: AccountId, is_stolen: bool) -> (Signer, SigningKey) {
    let mut seed = account.0;
    seed[0] ^= u8::from(is_stolen);
    let key = SigningKey::from_seed(&Secret::from_bytes(seed));
    (Signer { account, device: DeviceId(key.public().0), epoch: Default::default() }, key)
}

pub fn root() -> Fact {
    Fact::create(account(0), [1; 16])
}

pub fn sign(by: &(Signer, SigningKey), parents: &[FactId], era: u64, change: Change) -> Fact {
    let (chat, parents) = (root().chat(), parents.to_vec());
    Fact::sign(Draft { chat, parents, era, at_ms: 5, signer: by.0, change }, &by.1)
}

/// Makes a change on the heads of `group`.
pub fn act(group: &mut Group, era: u64, by: AccountId, change: Change) -> Result<Fact, Invalid> {
    group.state().check(&by, &change)?;
    let fact = sign(&device(by, false), group.state().heads(), era, change);
    group.extend([fact.clone()]).map(|()| fact)
}

/// A group of the first `size` accounts.
pub fn founded(size: u8) -> Group {
    let mut group = Group::new(root().chat());
    group.extend([root()]).unwrap();
    act(&mut group, 0, account(0), Change::Add((1..size).map(account).collect())).unwrap();
    group
}

pub fn union(a: &Group, b: &Group) -> Group {
    let mut both = a.clone();
    both.extend(b.facts().cloned()).unwrap();
    both
}

pub fn members(group: &Group) -> Vec<AccountId> {
    group.state().members().collect()
}
