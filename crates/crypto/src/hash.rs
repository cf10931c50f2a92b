//! Domain-separated hashing.

crate::id_type! {
    /// A BLAKE3 digest. The default is all zeros, which stands for "nothing".
    pub struct Hash([u8; 32]);
}

impl Hash {
    /// Hashes `parts` for the purpose `context`. Each is prefixed with its length, so moving a
    /// boundary changes the result.
    pub fn of(context: &str, parts: &[&[u8]]) -> Self {
        Self(absorb(&mut blake3::Hasher::new(), context, parts))
    }
}

pub(crate) fn absorb(hasher: &mut blake3::Hasher, context: &str, parts: &[&[u8]]) -> [u8; 32] {
    for part in [context.as_bytes()].iter().chain(parts) {
        hasher.update(&(part.len() as u64).to_le_bytes()).update(part);
    }
    hasher.finalize().into()
}
