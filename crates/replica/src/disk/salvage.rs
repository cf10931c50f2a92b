//! Making a new tree from a damaged one, so that a bad block costs only the keys near it.
//!
//! A damaged slot keeps all but a [`Gap`]. One that has lost both of its checkpoints loses its keys too,
//! so it is no replica any more. Either keeps its history if the index of that is whole, and a copy then
//! has only keys to bring.

use std::fs;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::Arc;

use super::gap::Gap;
use super::index::{CHECKPOINT, GAP, KEY, SPARE_CHECKPOINT, key};
use super::state::CONDEMNED;
use super::tree::{Change, Changes, Tree, Version};
use super::{DiskError, Pairs, Slot, checkpoint, read_twice, sync_folder};
use crate::stored::NO_CHECKPOINT;

const STEP_BYTES: usize = 8 << 20;

/// Replaces the tree in the state folder `dir` with one that has what is sound of `slots`. All that
/// it gives up moves to `aside`. If it is cut short, the next start does it again.
pub(super) fn salvage(dir: &Path, slots: &[Slot], aside: &Path) -> Result<(), DiskError> {
    fs::write(dir.join(CONDEMNED), "it is being salvaged")?;
    sync_folder(dir)?;
    let (old_dir, new_dir) = (dir.join("tree"), dir.join("salvaged"));
    match (old_dir.try_exists()?, new_dir.try_exists()?) {
        (true, true) => fs::remove_dir_all(&new_dir)?,
        // The last try was cut short between its two renames, so the new tree is whole.
        (false, true) => fs::rename(&new_dir, &old_dir)?,
        (_, false) => {}
    }
    fs::create_dir_all(aside)?;
    let copy_all = || {
        let (old, new) = (Tree::open_unverified(&old_dir, 0)?, Tree::open(&new_dir, 0)?);
        for &slot in slots {
            let history = dir.join("history").join(slot.to_string());
            if !copy_slot(&old.version(), &new, slot)? && history.try_exists()? {
                fs::rename(history, aside.join(slot.to_string()))?;
            }
        }
        Ok::<_, DiskError>(())
    };
    catch_unwind(AssertUnwindSafe(copy_all)).map_err(DiskError::from_recovery)??;
    fs::rename(&old_dir, aside.join("tree"))?;
    fs::rename(new_dir, old_dir)?;
    fs::remove_file(dir.join(CONDEMNED))?;
    Ok(sync_folder(dir)?)
}

/// Says whether the slot keeps its history.
fn copy_slot(old: &Arc<Version>, new: &Tree, slot: Slot) -> Result<bool, DiskError> {
    let [start, keys, index, gap_key, end] =
        [CHECKPOINT, KEY, KEY + 1, GAP, SPARE_CHECKPOINT + 1].map(|space| key(slot, space, &[]));
    let sweep = |from: &[u8], to: &[u8]| -> Pairs {
        // Even an empty sweep would read the block that it lies in.
        if from < to { old.sweep(from, to) } else { Box::new(std::iter::empty()) }
    };
    let is_whole = |from: &[u8], to: &[u8]| {
        if_sound(|| sweep(from, to).try_for_each(|pair| pair.map(drop))).map(|it| it.is_some())
    };
    if is_whole(&start, &end)? {
        return copy(sweep(&start, &end), new).map(|()| true);
    }
    let keeps_history = is_whole(&index, &gap_key)?;
    if keeps_history {
        copy(sweep(&index, &gap_key), new)?;
    }
    if let Some(Some(checkpoint)) = if_sound(|| checkpoint::load(old, slot))?
        && let Some(earlier) = if_sound(|| Gap::load(old, slot))?
    {
        let among_keys = if is_whole(&keys, &index)? { None } else { Some(Gap::find(old, slot)?) };
        let gaps = [earlier, among_keys, (!keeps_history).then(|| Gap::after_keys(slot))];
        let gap = gaps.into_iter().flatten().reduce(Gap::join);
        let (from, until) = gap.as_ref().map_or((&index, &index), |gap| (&gap.from, &gap.until));
        if is_whole(&keys, from)? && is_whole(until, &index)? {
            if let Some(gap) = &gap {
                tracing::error!(slot, keeps_history, "a replica has lost some of its state");
                new.write(vec![gap.put(slot)])?;
            }
            new.write(checkpoint::set(slot, Some(&checkpoint)).into())?;
            let sound = sweep(&keys, from).chain(sweep(until, &index));
            return copy(Box::new(sound), new).map(|()| keeps_history);
        }
    }
    tracing::error!(slot, keeps_history, "a replica has lost its keys");
    new.write(checkpoint::set(slot, Some(&NO_CHECKPOINT.into())).into())?;
    Ok(keeps_history)
}

/// `None` if `read` meets damage.
fn if_sound<T>(read: impl Fn() -> Result<T, DiskError>) -> Result<Option<T>, DiskError> {
    match read_twice(read) {
        Err(DiskError::Damaged(_)) => Ok(None),
        outcome => outcome.map(Some),
    }
}

fn copy(pairs: Pairs, new: &Tree) -> Result<(), DiskError> {
    let (mut changes, mut bytes) = (Changes::new(), 0);
    for pair in pairs {
        let (name, value) = pair?;
        bytes += name.len() + value.len();
        changes.push((name.into(), Change::Put(value)));
        if bytes >= STEP_BYTES {
            new.write(std::mem::take(&mut changes))?;
            bytes = 0;
        }
    }
    new.write(changes)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::ops::Bound;

    use bytes::Bytes;
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;
    use crate::Disk;
    use crate::disk::regroup::tests::copy_folder;
    use crate::disk::{LogOp, StateWrite};
    use crate::transfer::{Cursor, Part};

    fn filled(dir: &Path, rng: &mut StdRng) -> Disk {
        let disk = Disk::open(dir).unwrap();
        let mut write = |slot| {
            let mut noise = || Bytes::copy_from_slice(&rng.random::<[u8; 16]>());
            let keys = Arc::new((0..1_000).map(|_| (noise(), Some(noise()))).collect());
            let records = Arc::new((0..2_000).map(|log| ((log, 1), noise())).collect());
            disk.log.write(&[LogOp::Put(slot, 0, Vec::new())]).unwrap();
            StateWrite { slot, checkpoint: Some(noise()), keys, records }
        };
        disk.state.write(&[1, 2, 3].map(&mut write)).unwrap();
        disk
    }

    /// For each of slots 1 to 3: its checkpoint, all of it as a copy would send it, and its history alone.
    fn contents(disk: &Disk) -> Vec<(Bytes, [Bytes; 2])> {
        let of = |slot| {
            let state = disk.state.snapshot(slot);
            let from = |at| Part::whole(&*state, at).unwrap().pieces;
            let checkpoint = disk.state.checkpoint(slot).unwrap().unwrap_or_default();
            (checkpoint, [from(Cursor::START), from(Cursor::Record(0, 0))])
        };
        (1..=3).map(of).collect()
    }

    #[test]
    fn a_salvage_that_is_cut_short_at_any_step_loses_nothing_more() {
        type Step<'a> = &'a dyn Fn(&Path) -> std::io::Result<()>;
        // No child process may do this. Until it has started, it would hold other tests' disks locked.
        let copy = |state: &Path| {
            copy_folder(&state.join("tree"), &state.join("salvaged"));
            Ok(())
        };
        let steps: [Step; 5] = [
            &|state| fs::write(state.join(CONDEMNED), ""),
            &|state| fs::create_dir(state.join("salvaged")),
            &copy,
            &|state| fs::rename(state.join("tree"), state.join("../aside")),
            &|state| fs::rename(state.join("salvaged"), state.join("tree")),
        ];
        for done in 1..=steps.len() {
            let dir = tempfile::tempdir().unwrap();
            let disk = filled(dir.path(), &mut StdRng::seed_from_u64(1));
            let before = contents(&disk);
            drop(disk);
            steps[..done].iter().for_each(|step| step(&dir.path().join("state")).unwrap());
            assert!(contents(&Disk::open(dir.path()).unwrap()) == before, "after step {done}");
        }
    }

    fn flip(dir: &Path, percent: usize) {
        let tables = dir.join("state/tree/tables").read_dir().unwrap();
        let table =
            tables.map(|it| it.unwrap().path()).max_by_key(|it| it.metadata().unwrap().len());
        let mut bytes = fs::read(table.as_ref().unwrap()).unwrap();
        let at = 100 + bytes.len() * percent / 100;
        bytes[at] ^= 1;
        fs::write(table.unwrap(), bytes).unwrap();
    }

    fn keys_of(disk: &Disk, slot: Slot) -> Vec<(Bytes, Bytes)> {
        disk.state.snapshot(slot).keys(&[]).map(Result::unwrap).collect()
    }

    /// Checks that every way to read each key gives its value or fails, and counts those that fail.
    fn count_lost(disk: &Disk, slot: Slot, keys: &[(Bytes, Bytes)]) -> usize {
        let state = &disk.state;
        let is_lost = |(nth, (name, value)): &(usize, &(Bytes, Bytes))| {
            let (mut next, got) = (None, state.get(slot, name));
            let after = nth
                .checked_sub(1)
                .map_or(Bound::Included(&[][..]), |it| Bound::Excluded(&keys[it].0[..]));
            let scanned = state.scan(slot, &[], after, &mut |_, it| next.replace(it).is_some());
            let swept = state.snapshot(slot).keys(name).next().transpose();
            let reads = [got.clone(), scanned.map(|()| next), swept.map(|it| Some(it?.1))];
            let cached = state.cache().get(slot, name).ok();
            assert!(reads.into_iter().flatten().chain(cached).all(|it| it.as_ref() == Some(value)));
            got.is_err()
        };
        keys.iter().enumerate().filter(is_lost).count()
    }

    #[test]
    fn a_bad_block_costs_only_the_keys_near_it_or_a_history_and_never_a_checkpoint() {
        let (sound, mut outcomes) = (tempfile::tempdir().unwrap(), BTreeSet::new());
        let disk = filled(sound.path(), &mut StdRng::seed_from_u64(1));
        let (before, keys) = (contents(&disk), [1, 2, 3].map(|slot| keys_of(&disk, slot)));
        drop(disk);
        // These steps are shorter than a block.
        for percent in 0..90 {
            let root = tempfile::tempdir().unwrap();
            let dir = root.path().join("copy");
            copy_folder(sound.path(), &dir);
            flip(&dir, percent);

            let (disk, mut damaged) = (Disk::open(&dir).unwrap(), 0);
            for ((slot, (checkpoint, [all, history])), keys) in (1..).zip(&before).zip(&keys) {
                let from = |at| Part::whole(&*disk.state.snapshot(slot), at).map(|it| it.pieces);
                let (left, left_history) = (from(Cursor::START), from(Cursor::Record(0, 0)));
                assert_eq!(disk.state.checkpoint(slot).unwrap().as_ref(), Some(checkpoint));
                assert!(left.iter().all(|it| it == all), "a part passes for the whole");
                assert!(left_history.iter().all(|it| it == history), "some history is missed");
                assert_eq!(disk.state.has_gap(slot), left.is_err());
                let lost = if left.is_ok() { 0 } else { count_lost(&disk, slot, keys) };
                assert!(lost < 500, "{lost} keys were lost at {percent}%");
                damaged += usize::from(left.is_err());
                outcomes.insert((lost > 0, left_history.is_err()));
            }
            assert!((1..=2).contains(&damaged), "at {percent}%");
        }
        assert_eq!(outcomes.len(), 4, "{outcomes:?}");
    }

    #[test]
    fn a_slot_that_has_lost_both_checkpoints_is_no_replica_any_more() {
        let dir = tempfile::tempdir().unwrap();
        let disk = Disk::open(dir.path()).unwrap();
        disk.log.write(&[LogOp::Put(1, 0, Vec::new())]).unwrap();
        for bytes in [10, 1_000] {
            let keys = Arc::new([("key".into(), Some(vec![7; bytes].into()))].into());
            let write = StateWrite::of_checkpoint(1, bytes.to_string().into());
            disk.state.write(&[StateWrite { keys, ..write }]).unwrap();
        }
        drop(disk);
        flip(dir.path(), 0);
        let state = Disk::open(dir.path()).unwrap().state;
        assert_eq!(state.checkpoint(1), Ok(Some(NO_CHECKPOINT.into())));
        assert_eq!(state.get(1, b"key"), Ok(None));
    }

    #[test]
    fn a_gap_outlasts_further_salvages_and_hides_older_values() {
        let dir = tempfile::tempdir().unwrap();
        let disk = Disk::open(dir.path()).unwrap();
        disk.log.write(&[LogOp::Put(1, 0, Vec::new())]).unwrap();
        for bytes in [10, 100] {
            let pair = |n: u32| (n.to_be_bytes().to_vec().into(), Some(vec![7; bytes].into()));
            let keys = Arc::new((0..2_000).map(pair).collect());
            disk.state
                .write(&[StateWrite { keys, ..StateWrite::of_checkpoint(1, "c".into()) }])
                .unwrap();
        }
        let (keys, mut lost) = (keys_of(&disk, 1), 0);
        drop(disk);
        for percent in [30, 50] {
            flip(dir.path(), percent);
            let now = count_lost(&Disk::open(dir.path()).unwrap(), 1, &keys);
            assert!((lost + 1..1_000).contains(&now), "{lost} keys were lost, and then {now}");
            lost = now;
        }
    }
}
