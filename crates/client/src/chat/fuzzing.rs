//! Fuzzes what is inside a message, which any member of a conversation can choose.

use lanternpost_crypto::Secret;
use lanternpost_wire::{ChatId, MessageId, cbor};

use crate::api::content::{Amendment, Content, DISCLOSURE, has_mention, is_quiet};
use crate::chat::keys::cipher::{Channel, Ratchet};
use crate::chat::repair::missed::Disclosure;

/// Gives a message's plaintext to every parser that meets one. Panics if they disagree, and says
/// whether any accepted it.
pub fn check_plaintext(plaintext: &[u8], rng: &mut impl rand::CryptoRng) -> bool {
    let (key, channel) =
        (Secret::from_bytes([1; 32]), Channel { chat: ChatId::default(), generation: 1 });
    let (root, device) = Default::default();
    let at = Ratchet { root, device, n: 1, id: MessageId::default() };
    let ciphertext = channel.encrypt(&key, &at, plaintext, rng);
    let (envelope, sequel) = channel.decrypt_sequel(&key, &at, &ciphertext).expect("its own key");
    assert_eq!(sequel.map_or(envelope.clone(), |it| it.wrap(&envelope)), plaintext);

    let content = Content::decode(&envelope);
    if let Some(again) = content.encode() {
        assert_eq!(Content::decode(&again), content);
    }
    assert_eq!(Content::file_in(&envelope).is_some(), matches!(content, Content::File(_)));
    assert!(Amendment::of(&envelope).is_none() || is_quiet(&envelope));
    let is_mentioned = content.text().is_some_and(|text| crate::mentions(text, "ada"));
    assert!(has_mention(&envelope) || !is_mentioned);

    let disclosed = Disclosure::parse(&envelope);
    if let Some(disclosed) = &disclosed {
        let again = Disclosure::parse(&[&DISCLOSURE[..], &cbor::to_vec(disclosed)].concat());
        assert!(again.is_some_and(|it| it.entry == disclosed.entry));
    }
    content != Content::Unreadable || disclosed.is_some()
}
