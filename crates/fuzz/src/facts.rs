//! Facts of any content, signed by a real holder, offered to a real journal.

use std::sync::LazyLock;

use lanternpost_identity::{
    Change, Fact, FullFact, HolderKeys, Journal, Keyring, MemoryKv, Policy, Proposal,
    create_account,
};

pub(crate) struct Fixture {
    /// The device, then the recovery key.
    pub signers: [HolderKeys; 2],
    pub history: Vec<FullFact>,
    pub proposal: Proposal,
    pub journal: Journal,
    kv: MemoryKv,
    /// Valid facts that are not in the journal, and which signer wrote each.
    next: Vec<(u8, FullFact)>,
}

pub(crate) static FIXTURE: LazyLock<Fixture> =
    LazyLock::new(|| fixture().expect("the fixture's facts are valid"));

fn fixture() -> Result<Fixture, lanternpost_identity::Invalid> {
    let rng = &mut crate::rng();
    let [device, recovery, second, third] = std::array::from_fn(|_| HolderKeys::generate(rng));
    let first = create_account("ada", Policy::default(), &device, &recovery, b"", rng)?;
    let account = first.fact.account();
    let (mut kv, mut journal) = (MemoryKv::new(), Journal::new(account));
    let keyrings = [&device, &recovery].map(|keys| Keyring::new(account, keys.clone()));
    keyrings[0].accept(&mut kv, &mut journal, &first);
    let added = keyrings[0].author_alone(
        &kv,
        &journal,
        Change::DeviceAdded(second.enrol(account)),
        b"",
        rng,
    )?;
    keyrings[0].accept(&mut kv, &mut journal, &added);

    let policy = Policy { grant: 1, revoke: 1 };
    let changes = [
        (0, Change::EpochRotated),
        (0, Change::remove([second.id()])),
        (0, Change::remove([device.id()])),
        (0, Change::DeviceAdded(third.enrol(account))),
        (0, Change::PolicyChanged { policy, recovery: None }),
        (1, Change::PolicyChanged { policy, recovery: Some(third.enrol(account)) }),
    ];
    let mut next = Vec::new();
    for (signer, change) in changes {
        next.push((
            signer,
            keyrings[usize::from(signer)].author_alone(&kv, &journal, change, b"", rng)?,
        ));
    }
    let proposal = keyrings[0].propose(&kv, &journal, Change::remove([second.id()]), b"", rng);
    Ok(Fixture {
        signers: [device, recovery],
        history: vec![first, added],
        proposal,
        journal,
        kv,
        next,
    })
}

/// The first byte picks the signer. Whatever the fact, the state must not depend on whether it
/// came first or last, and a fact that is not taken must change nothing.
pub fn check(input: &[u8]) -> bool {
    let Fixture { signers, history, journal: before, kv, .. } = &*FIXTURE;
    let Some((signer, bytes)) = input.split_first() else { return false };
    let Ok(fact) = Fact::sign_bytes(bytes.to_vec(), &signers[usize::from(signer % 2)]) else {
        return false;
    };
    let (mut kv, mut last) = (kv.clone(), before.clone());
    last.insert(&mut kv, [fact.clone()]);
    let taken = last.len() > before.len();
    assert!(taken || last.root() == before.root(), "a dropped fact changed the state");
    assert!(last.members().len() <= lanternpost_identity::MAX_MEMBERS);

    let mut first = Journal::new(before.account());
    let facts = [fact].into_iter().chain(history.iter().map(|full| full.fact.clone()));
    first.insert(&mut MemoryKv::new(), facts);
    assert_eq!((first.root(), first.sending_epoch()), (last.root(), last.sending_epoch()));
    assert_eq!(first.out_devices(), last.out_devices());
    assert_eq!(Journal::load(&kv, before.account()).map(|it| it.root()).ok(), Some(last.root()));
    taken
}

/// A valid fact of each kind.
pub fn seeds() -> Vec<Vec<u8>> {
    FIXTURE.next.iter().map(|(signer, full)| [&[*signer], full.fact.bytes()].concat()).collect()
}
