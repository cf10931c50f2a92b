//! Facts built straight from the documented encoding, with none of an honest author's checks and
//! no real secrets. They are cheap, and they can be invalid.

use lanternpost_crypto::{Hash, Secret};
use lanternpost_identity::{AccountId, Change, Fact, FactId, HolderKeys, Policy, Proposal};

/// The keys of holder number `n`.
pub fn keys(n: usize) -> HolderKeys {
    Secret::from_bytes(Hash::of("test holder", &[&(n as u64).to_le_bytes()]).0).into()
}

pub fn created(device: &HolderKeys, recovery: &HolderKeys, policy: Policy) -> Fact {
    let scope = AccountId(device.id().0);
    let change = Change::Created {
        name: "ada".into(),
        device: device.enrol(scope),
        policy,
        recovery: recovery.enrol(scope),
    };
    fact(AccountId::default(), &[], change, &[device], 0)
}

/// `signers` starts with the author. `salt` stands in for the epoch secret.
pub fn fact(
    account: AccountId,
    parents: &[FactId],
    change: Change,
    signers: &[&HolderKeys],
    salt: u64,
) -> Fact {
    let mut parents = parents.to_vec();
    parents.sort();
    parents.dedup();
    let mut proposal =
        Proposal { account, parents, change, attestations: Vec::new(), note: Vec::new() };
    signers[1..].iter().for_each(|signer| proposal.attest(signer));
    Fact::sign_bytes(bytes(&proposal, signers[0], salt), signers[0])
        .expect("the encoding is canonical")
}

pub fn bytes(proposal: &Proposal, author: &HolderKeys, salt: u64) -> Vec<u8> {
    let Proposal { account, parents, change, attestations, .. } = proposal;
    let secrets = Hash::of("test salt", &[&salt.to_le_bytes()]);
    let fields =
        (1u8, account, parents, author.id(), change, attestations, author.kem().public(), secrets);
    postcard::to_stdvec(&fields).expect("it encodes")
}
