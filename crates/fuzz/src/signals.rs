//! What a receipt or word of typing says.

use lanternpost_client::cipher::Channel;
use lanternpost_client::statement::{Anchor, Statement};
use lanternpost_crypto::{Secret, SigningKey};
use lanternpost_wire::{MessageId, Signal, to_bytes};

const TYPING: Statement = Statement::Typing { after: 7, is_typing: true };

/// Any statement that is accepted survives its padding and sealing, and no other bytes open.
pub fn check(input: &[u8]) -> bool {
    let (key, parsed) = (Secret::from_bytes([1; 32]), Statement::parse(input));
    let channel = Channel { chat: Default::default(), generation: 1 };
    let (statement, signing) = (parsed.unwrap_or(TYPING), SigningKey::from_seed(&key));
    let signal = statement.seal((channel, &key), (Default::default(), &signing), &mut crate::rng());
    assert_eq!(Statement::open(&signal, &key), Some(statement));
    assert_eq!(
        Statement::open(&Signal { ciphertext: input.to_vec().into(), ..signal }, &key),
        None
    );
    parsed.is_some()
}

/// One of each kind.
pub fn seeds() -> Vec<Vec<u8>> {
    let delivered = Anchor { seq: 300, id: MessageId([2; 16]) };
    let receipt = Statement::Receipt { first: 1, delivered, read: Some(delivered) };
    vec![to_bytes(&receipt), to_bytes(&TYPING)]
}
