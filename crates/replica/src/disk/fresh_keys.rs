//! Says of most keys that a newly written table lacks them, by reading one word.
//!
//! Each flush adds a table that spans all keys, so a look into the tree asks every one of them. The
//! table's own filter is behind an index and the block cache, which takes a dozen reads of cold memory.

/// At this size, about one absent key in two hundred passes.
const KEYS_PER_WORD: usize = 4;
const BITS_PER_KEY: u32 = 5;

/// A Bloom filter that has all of a key's bits in one word.
pub(super) struct FreshKeys(Box<[u64]>);

impl FreshKeys {
    pub fn of(hashes: impl ExactSizeIterator<Item = u64>) -> Self {
        let mut filter = Self(vec![0; hashes.len() / KEYS_PER_WORD + 1].into());
        for hash in hashes {
            let (word, bits) = filter.place(hash);
            filter.0[word] |= bits;
        }
        filter
    }

    pub fn may_have(&self, hash: u64) -> bool {
        let (word, bits) = self.place(hash);
        self.0[word] & bits == bits
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.0)
    }

    /// The hash's high bits choose the word, and its low ones the bits.
    fn place(&self, hash: u64) -> (usize, u64) {
        let word = (u128::from(hash) * self.0.len() as u128) >> u64::BITS;
        (word as usize, (0..BITS_PER_KEY).fold(0, |bits, nth| bits | 1 << (hash >> (6 * nth) & 63)))
    }
}

#[cfg(test)]
mod tests {
    use lsm_tree::table::filter::standard_bloom::Builder;

    use super::*;

    #[test]
    fn it_passes_all_its_keys_and_few_others() {
        let hash = |key: u32| Builder::get_hash(&key.to_be_bytes());
        let filter = FreshKeys::of((0..10_000).map(hash));
        assert!((0..10_000).all(|key| filter.may_have(hash(key))));
        let passed = (10_000..110_000).filter(|key| filter.may_have(hash(*key))).count();
        assert!(passed < 1_000, "{passed}");
    }
}
