//! Keys from a peer replica that is behind, which stand in for those that this one can't read.
//!
//! They are of an earlier state. So they count only if every key that this replica has written since is
//! accounted for elsewhere, by the notes of its flushes.

use std::collections::BTreeSet;

use bytes::Bytes;
use lanternpost_cbor::bytes::Blob;
use minicbor::{Decode, Encode};
use xxhash_rust::xxh3::xxh3_64;

use crate::DiskError;
use crate::disk::{Pairs, Snapshot};

/// About the most that one [`Excerpt`] holds.
const EXCERPT_BYTES: usize = 128 << 10;
/// A replica with more damage is not patched.
const MOST_STRETCHES: usize = 256;

pub(crate) fn hash(key: &[u8]) -> u64 {
    xxh3_64(key)
}

pub(crate) fn short(hash: u64) -> [u8; 4] {
    (hash as u32).to_le_bytes()
}

/// What some flushes have written.
#[derive(Default)]
pub(crate) struct Written {
    /// For each, the short hashes of the keys that it has put, in the keys' order, and the sum of the whole hashes.
    pub puts: Vec<(Vec<[u8; 4]>, u64)>,
    pub deleted: BTreeSet<Vec<u8>>,
}

/// A replica's flushed keys from one on, as far as it can read them.
#[derive(Encode, Decode)]
pub(crate) struct Excerpt {
    #[n(0)]
    pub from: Blob,
    #[n(1)]
    pairs: Vec<(Blob, Blob)>,
    #[n(2)]
    is_all: bool,
}

/// In order, and apart.
#[derive(Default)]
pub(crate) struct Patch(Vec<Stretch>);

struct Stretch {
    /// Just after the last sound key, if there is one.
    from: Bytes,
    until: Option<Bytes>,
    pairs: Vec<(Bytes, Bytes)>,
}

/// A patch that is being made.
pub(crate) struct Draft {
    state: Box<dyn Snapshot>,
    patch: Patch,
    /// Since the state that the excerpts are of.
    written: Written,
    excerpt: Option<Excerpt>,
}

pub(crate) enum Step {
    /// It needs an excerpt from this key on.
    Lacks(Box<Draft>, Bytes),
    Done(Patch),
    /// The damaged keys may have changed, or a read has failed.
    Failed,
}

fn after(key: &[u8]) -> Bytes {
    [key, &[0]].concat().into()
}

impl Excerpt {
    /// Waits for the disk.
    pub(crate) fn of(state: &dyn Snapshot, from: Blob) -> Self {
        let (mut rest, mut pairs, mut bytes) = (state.keys(&from.0), Vec::new(), 0);
        loop {
            match rest.next() {
                Some(Ok((key, value))) if bytes < EXCERPT_BYTES => {
                    bytes += key.len() + value.len();
                    pairs.push((Blob(key), Blob(value)));
                }
                end => return Self { from, pairs, is_all: end.is_none() },
            }
        }
    }

    /// Whether its replica is damaged just there too.
    pub(crate) fn is_useless(&self) -> bool {
        self.pairs.is_empty() && !self.is_all
    }

    /// The part of it before the first place from which `state` can be read again.
    fn until_sound(self, state: &dyn Snapshot) -> Option<Stretch> {
        let mut pairs = Vec::from_iter(self.pairs.into_iter().map(|(key, it)| (key.0, it.0)));
        let is_sound = |from: &Bytes| state.keys(from).next().is_none_or(|it| it.is_ok());
        let until = match pairs.iter().flat_map(|(key, _)| [key.clone(), after(key)]).find(is_sound)
        {
            None if !self.is_all => Some(after(&pairs.last()?.0)),
            until => until,
        };
        pairs.retain(|(key, _)| until.as_ref().is_none_or(|until| key < until));
        (until.as_ref() != Some(&self.from.0)).then_some(Stretch {
            from: self.from.0,
            until,
            pairs,
        })
    }
}

impl Stretch {
    fn has(&self, key: &[u8]) -> bool {
        self.from <= key && self.until.as_ref().is_none_or(|until| key < until)
    }
}

impl Patch {
    /// As [`Snapshot::keys`], with the damaged ones replaced.
    pub(crate) fn keys(&self, state: &dyn Snapshot, from: &[u8]) -> Pairs {
        let (mut parts, mut next) = (Vec::<Pairs>::new(), Some(Bytes::copy_from_slice(from)));
        for stretch in &self.0 {
            let Some(start) = next.take_if(|it| *it < stretch.from || stretch.has(it)) else {
                continue;
            };
            if start < stretch.from {
                // Reading on past the last sound key would fail.
                let (mut sound, end, mut is_over) =
                    (state.keys(&start), stretch.from.clone(), false);
                parts.push(Box::new(std::iter::from_fn(move || {
                    let pair = if is_over { None } else { sound.next() }?;
                    is_over = pair.as_ref().is_ok_and(|(key, _)| after(key) >= end);
                    Some(pair)
                })));
            }
            let lent = stretch.pairs.iter().filter(|(key, _)| *key >= start);
            parts.push(Box::new(Vec::from_iter(lent.cloned().map(Ok)).into_iter()));
            next.clone_from(&stretch.until);
        }
        parts.extend(next.map(|start| state.keys(&start)));
        Box::new(parts.into_iter().flatten())
    }

    fn has(&self, key: &[u8]) -> bool {
        self.0.iter().any(|it| it.has(key))
    }
}

impl Draft {
    pub(crate) fn new(state: Box<dyn Snapshot>) -> Box<Self> {
        Box::new(Self {
            state,
            patch: Patch::default(),
            written: Written::default(),
            excerpt: None,
        })
    }

    pub(crate) fn take(&mut self, excerpt: Excerpt, written: Written) {
        (self.excerpt, self.written) = (Some(excerpt), written);
    }

    /// Reads all keys, as far as the next damage. It waits for the disk.
    pub(crate) fn step(mut self: Box<Self>) -> Step {
        if let Some(excerpt) = self.excerpt.take() {
            let Some(stretch) = excerpt.until_sound(&*self.state) else { return Step::Failed };
            self.patch.0.push(stretch);
        }
        let Written { puts, deleted } = &self.written;
        if deleted.iter().any(|key| self.patch.has(key)) {
            return Step::Failed;
        }
        let mut found = vec![(0, 0u64); puts.len()];
        let mut account_for = |key: &[u8]| {
            let hash = hash(key);
            for ((shorts, _), (count, sum)) in puts.iter().zip(&mut found) {
                if shorts.get(*count) == Some(&short(hash)) {
                    (*count, *sum) = (*count + 1, sum.wrapping_add(hash));
                }
            }
        };
        let (mut deleted, mut next) = (deleted.iter().peekable(), Bytes::new());
        for pair in self.patch.keys(&*self.state, &[]) {
            let key = match pair {
                Ok((key, _)) => key,
                Err(DiskError::Damaged(_)) if self.patch.0.len() < MOST_STRETCHES => {
                    let patched = self.patch.0.last().and_then(|it| it.until.clone());
                    return Step::Lacks(self, next.max(patched.unwrap_or_default()));
                }
                Err(_) => return Step::Failed,
            };
            while let Some(gone) = deleted.next_if(|it| **it <= key) {
                (*gone != key).then(|| account_for(gone));
            }
            if !self.patch.has(&key) {
                account_for(&key);
            }
            next = after(&key);
        }
        deleted.for_each(|gone| account_for(gone));
        let due = puts.iter().map(|(shorts, sum)| (shorts.len(), *sum));
        if due.eq(found) { Step::Done(self.patch) } else { Step::Failed }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::MemoryDisk;
    use crate::disk::{Keys, StateStore, StateWrite};

    /// Patches a replica that has flushed `changes` since, and can't read `damaged`.
    fn patched(changes: &[(u8, Option<&'static str>)], damaged: u8) -> Option<bool> {
        let name = |key: u8| Bytes::from(vec![key]);
        let (behind, ahead) = (MemoryDisk::new(), MemoryDisk::new());
        let flush = |disk: &MemoryDisk, keys: Keys| {
            let (keys, records) = (Arc::new(keys), Arc::default());
            disk.write(&[StateWrite { slot: 1, checkpoint: None, keys, records }]).unwrap();
        };
        for disk in [&behind, &ahead] {
            flush(disk, [2, 4, 6, 8].map(|key| (name(key), Some("old".into()))).into());
        }
        flush(&ahead, changes.iter().map(|(key, it)| (name(*key), it.map(Bytes::from))).collect());
        let due = ahead.keys();
        ahead.damage_key(&[damaged]);
        let mut draft = Draft::new(ahead.snapshot(1));
        loop {
            let put = changes.iter().filter(|it| it.1.is_some()).map(|it| hash(&[it.0]));
            let puts = vec![(put.clone().map(short).collect(), put.fold(0, u64::wrapping_add))];
            let deleted = changes.iter().filter(|it| it.1.is_none()).map(|it| vec![it.0]).collect();
            match draft.step() {
                Step::Lacks(more, from) => {
                    draft = more;
                    let excerpt = Excerpt::of(&*behind.snapshot(1), Blob(from));
                    draft.take(excerpt, Written { puts, deleted });
                }
                Step::Failed => return None,
                Step::Done(patch) => {
                    let reads_right = |from: u8| {
                        let keys = patch.keys(&*ahead.snapshot(1), &[from]).map(Result::unwrap);
                        keys.eq(due.clone().into_iter().filter(|it| it.0[0] >= from))
                    };
                    return Some((0..10).all(reads_right));
                }
            }
        }
    }

    #[test]
    fn a_patch_is_exact_or_refused() {
        let changes = (1..10).flat_map(|key| [(key, Some("new")), (key, None)]);
        for (first, second) in changes.clone().flat_map(|a| changes.clone().map(move |b| (a, b))) {
            for damaged in (1..10).filter(|_| first.0 < second.0) {
                let is_right = patched(&[first, second], damaged);
                assert_ne!(is_right, Some(false), "{first:?} {second:?} {damaged}");
                let is_far = |key: u8| key.abs_diff(damaged) > 1 && damaged % 2 == 0;
                let is_near = |(key, value): (u8, Option<_>)| {
                    !is_far(key) || value.is_none() && key.abs_diff(damaged) < 4
                };
                assert!(is_right.is_some() || is_near(first) || is_near(second));
            }
        }
    }
}
