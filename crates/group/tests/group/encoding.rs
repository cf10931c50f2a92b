//! Facts as bytes.

use bytes::Bytes;
use lanternpost_group::{Change, Closing, Fact, Invalid, OperatorKey};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use crate::cast::{account, device, root, sign};

fn verify(bytes: impl Into<Bytes>, operator: OperatorKey) -> Result<Vec<Fact>, Invalid> {
    Fact::verify_all(vec![bytes.into()], &operator, &mut ChaCha20Rng::seed_from_u64(1))
}

fn addition() -> Fact {
    sign(&device(account(0), false), &[root().id()], 0, Change::Add(vec![account(1)]))
}

#[test]
fn no_byte_of_a_fact_can_be_changed() {
    for fact in [root(), addition()] {
        assert!(fact.is_canonical() && !fact.is_forged());
        assert_eq!(verify(fact.bytes().clone(), OperatorKey::Unknown), Ok(vec![fact.clone()]));
        for at in 0..fact.bytes().len() {
            let mut bytes = fact.bytes().to_vec();
            assert!(verify(bytes[..at].to_vec(), OperatorKey::Unknown).is_err());
            bytes[at] ^= 1;
            assert!(verify(bytes, OperatorKey::Unknown).is_err(), "byte {at}");
        }
    }
}

#[test]
fn a_change_of_an_unknown_kind_asks_for_an_upgrade() {
    let mut bytes = addition().bytes().to_vec();
    let change = lanternpost_wire::cbor::to_vec(addition().change());
    let at = bytes.windows(change.len()).position(|it| it == change).unwrap();
    bytes[at + 1] = 23;
    assert_eq!(verify(bytes, OperatorKey::Unknown), Err(Invalid::Unsupported));
}

#[test]
fn only_the_operator_closes_an_account() {
    let (_, key) = device(account(9), false);
    let signed = key.sign(OperatorKey::CONTEXT, &Closing::digest(&account(1), 7, &[]).0);
    let is_taken = |account, operator, last_facts| {
        let closing =
            Closing { account, number: 7, signature: signed.0.to_vec().into(), last_facts };
        let fact = Fact::close(root().chat(), vec![root().id()], 0, 5, closing);
        verify(fact.bytes().clone(), operator).is_ok()
    };
    assert!(is_taken(account(1), OperatorKey::Ed25519(key.public()), vec![]));
    assert!(!is_taken(account(2), OperatorKey::Ed25519(key.public()), vec![]));
    assert!(!is_taken(account(1), OperatorKey::Unknown, vec![]));
    assert!(!is_taken(account(1), OperatorKey::Ed25519(key.public()), vec![root().id()]));
}
