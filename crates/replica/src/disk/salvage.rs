//! Making a new tree from a damaged one, so that a bad block costs only the keys near it.
//!
//! A slot that can't be read whole loses its checkpoint and its keys, so it is no replica any more.
//! It keeps its history if the index of that is whole, and a copy then has only the keys to bring.

use std::fs;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;

use super::index::{CHECKPOINT, KEY, key};
use super::state::CONDEMNED;
use super::tree::{Change, Changes, Tree};
use super::{DiskError, Slot, read_twice, sync_folder};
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
            let end = key(slot + 1, 0, &[]);
            let pairs = |space| old.version().sweep(&key(slot, space, &[]), &end);
            let if_whole = |space| match read_twice(|| pairs(space).try_for_each(|it| it.map(drop)))
            {
                Err(DiskError::Damaged(_)) => None,
                outcome => Some(outcome.map(|()| space)),
            };
            let first = [CHECKPOINT, KEY + 1].into_iter().find_map(if_whole).transpose()?;
            let mut changes = Changes::new();
            if first != Some(CHECKPOINT) {
                tracing::error!(
                    slot,
                    keeps_history = first.is_some(),
                    "a replica has lost its keys"
                );
                changes.push((key(slot, CHECKPOINT, &[]), Change::Put(NO_CHECKPOINT.into())));
            }
            let history = dir.join("history").join(slot.to_string());
            if first.is_none() && history.try_exists()? {
                fs::rename(history, aside.join(slot.to_string()))?;
            }
            let mut bytes = 0;
            for pair in first.into_iter().flat_map(pairs) {
                let (name, value) = pair?;
                bytes += name.len() + value.len();
                changes.push((name.into(), Change::Put(value)));
                if bytes >= STEP_BYTES {
                    new.write(std::mem::take(&mut changes))?;
                    bytes = 0;
                }
            }
            new.write(changes)?;
        }
        Ok::<_, DiskError>(())
    };
    catch_unwind(AssertUnwindSafe(copy_all)).map_err(DiskError::from_recovery)??;
    fs::rename(&old_dir, aside.join("tree"))?;
    fs::rename(new_dir, old_dir)?;
    fs::remove_file(dir.join(CONDEMNED))?;
    Ok(sync_folder(dir)?)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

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

    #[test]
    fn a_slot_comes_out_whole_or_with_only_its_history_or_empty() {
        let (mut rng, mut outcomes) = (StdRng::seed_from_u64(1), [0; 3]);
        for tenth in 0..9 {
            let dir = tempfile::tempdir().unwrap();
            let disk = filled(dir.path(), &mut rng);
            let before = contents(&disk);
            drop(disk);
            let mut tables = dir.path().join("state/tree/tables").read_dir().unwrap();
            let table = tables.next().unwrap().unwrap().path();
            let mut bytes = fs::read(&table).unwrap();
            let at = 100 + bytes.len() * tenth / 10;
            bytes[at] ^= 1;
            fs::write(table, bytes).unwrap();

            let after = contents(&Disk::open(dir.path()).unwrap());
            let hit: Vec<_> = before.iter().zip(&after).filter(|(old, new)| old != new).collect();
            assert!((1..=2).contains(&hit.len()), "at {tenth} tenths");
            outcomes[0] += 3 - hit.len();
            for ((_, [_, history]), (checkpoint, [all, _])) in hit {
                assert_eq!(checkpoint, NO_CHECKPOINT);
                assert!(all == history || all.is_empty(), "at {tenth} tenths");
                outcomes[1 + usize::from(all.is_empty())] += 1;
            }
        }
        assert!(outcomes.iter().all(|count| *count > 0), "{outcomes:?}");
    }
}
