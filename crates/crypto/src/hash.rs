//! Domain-separated hashing.

use std::io::Write;

crate::id_type! {
    /// A BLAKE3 digest. The default is all zeros, which stands for "nothing".
    pub struct Hash([u8; 32]);
}

impl Hash {
    /// Hashes `parts` for the purpose `context`. Each is prefixed with its length, so moving a
    /// boundary changes the result.
    pub fn of(context: &str, parts: &[&[u8]]) -> Self {
        // Most inputs are short, and a hasher's state of 2 KB costs more than those.
        let mut short = [0; 256];
        let mut rest = &mut short[..];
        let fits = [context.as_bytes()].iter().chain(parts).all(|part| {
            rest.write_all(&(part.len() as u64).to_le_bytes()).is_ok()
                && rest.write_all(part).is_ok()
        });
        let unused = rest.len();
        Self(match fits {
            true => blake3::hash(&short[..short.len() - unused]).into(),
            false => absorb(&mut blake3::Hasher::new(), context, parts),
        })
    }
}

pub(crate) fn absorb(hasher: &mut blake3::Hasher, context: &str, parts: &[&[u8]]) -> [u8; 32] {
    for part in [context.as_bytes()].iter().chain(parts) {
        hasher.update(&(part.len() as u64).to_le_bytes()).update(part);
    }
    hasher.finalize().into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn short_and_long_inputs_are_hashed_alike() {
        for length in 0..300 {
            let parts: [&[u8]; 2] = [&vec![7; length], b"end"];
            assert_eq!(Hash::of("it", &parts).0, absorb(&mut blake3::Hasher::new(), "it", &parts));
        }
    }
}
