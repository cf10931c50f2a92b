//! The extents of history that 0.2.0 wrote have no first position.

/// The last field of an entry in history's index, which says how far back its extent reaches.
pub(crate) fn span(rest: &[u8]) -> postcard::Result<Option<u64>> {
    if rest.is_empty() { Ok(None) } else { postcard::from_bytes(rest) }
}
