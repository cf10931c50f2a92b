//! The encryption of a file, piece by piece.

use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};
use serde::{Deserialize, Serialize};

use crate::Secret;

/// The key of one file. A piece's nonce is its index, so the same piece always gives the same
/// ciphertext. The caller must never disclose two different pieces under one key and index.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileKey(pub Secret);

impl FileKey {
    /// How much longer a piece's ciphertext is than its plaintext.
    pub const OVERHEAD_BYTES: usize = 16;

    /// Encrypts the piece at `index` with ChaCha20-Poly1305.
    pub fn encrypt(&self, index: u32, mut piece: Vec<u8>) -> Vec<u8> {
        let (key, nonce) = self.cipher(index);
        piece.reserve_exact(Self::OVERHEAD_BYTES);
        let sealed = key.seal_in_place_append_tag(nonce, Aad::empty(), &mut piece);
        sealed.expect("pieces are far below the 256 GiB limit");
        piece
    }

    /// Undoes [`encrypt`](Self::encrypt). `None` if the key, index or ciphertext differs.
    pub fn decrypt(&self, index: u32, mut piece: Vec<u8>) -> Option<Vec<u8>> {
        let (key, nonce) = self.cipher(index);
        let length = key.open_in_place(nonce, Aad::empty(), &mut piece).ok()?.len();
        piece.truncate(length);
        Some(piece)
    }

    fn cipher(&self, index: u32) -> (LessSafeKey, Nonce) {
        let (key, mut nonce) = (self.0.derive("lanternpost 1 file pieces", &[]), [0; 12]);
        nonce[8..].copy_from_slice(&index.to_be_bytes());
        let key = UnboundKey::new(&CHACHA20_POLY1305, key.as_bytes()).expect("it has 32 bytes");
        (LessSafeKey::new(key), Nonce::assume_unique_for_key(nonce))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_piece_opens_only_whole_in_its_place_and_under_its_key() {
        let [key, other] = [1, 2].map(|byte| FileKey(Secret::from_bytes([byte; 32])));
        let sealed = key.encrypt(3, b"piece".to_vec());
        assert_eq!(key.decrypt(3, sealed.clone()).as_deref(), Some(&b"piece"[..]));
        assert_eq!(key.decrypt(4, sealed.clone()), None);
        assert_eq!(key.decrypt(3, sealed[1..].to_vec()), None);
        assert_eq!(other.decrypt(3, sealed), None);
    }
}
