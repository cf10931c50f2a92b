use std::fs;

use lanternpost_replica::{Entries, Position};
use lanternpost_wire::cbor::{self, bytes::Blob};

use super::*;
use crate::verify_backup;

fn at(index: u64) -> Position {
    Position { term: 1, index }
}

fn stretch(index: u64) -> Stretch {
    let commands = vec![vec![7; 100].into()];
    Stretch {
        shard: 0,
        copy: 1,
        entries: Entries { after: at(index - 1), last: at(index), commands },
    }
}

fn open(dir: &Path) -> Result<Writer> {
    Writer::open(dir, "authority", Catalog::new(1, 0, 1))
}

fn cut_at(until: u64) -> Catalog {
    let points =
        vec![Point { copy: 1, from: at(1), until, whole_until: until, ..Point::default() }];
    let mut catalog = Catalog::new(1, 0, 1);
    catalog.cut = Some(ConsistentCut { points, behind: Vec::new(), is_followed: false });
    catalog
}

/// A node's answer: a part from the start to the end that keeps nothing.
fn part(pieces: Vec<u8>) -> Vec<u8> {
    let start = (0, (Blob([0u8; 0]),));
    cbor::to_vec(&(start, None::<()>, [false; 0], Blob(pieces)))
}

/// Takes a copy with its number as its header. The node answers each question with one key, or with
/// none to say that it lacks what the last copy has.
fn copy(writer: &mut Writer, number: u8, keys: &[&[u8]]) {
    let mut answers = keys.iter().map(|key| match key {
        [key] => part(vec![0, 1, *key, 1, number]).into(),
        _ => cbor::to_vec(&None::<()>).into(),
    });
    let new = writer.begin_copy(0, number.into());
    let files = new.take(&[number], &mut |_| Ok(answers.next().unwrap())).unwrap();
    writer.end_copy(number.into(), Some(files));
}

/// Saves a cut through that copy, with a log from entry 2 to entry 5.
fn cut_through(writer: &mut Writer, copy: u64) {
    (2..=5).for_each(|index| writer.append(&Stretch { copy, ..stretch(index) }).unwrap());
    let mut catalog = cut_at(5);
    catalog.cut.as_mut().unwrap().points[0].copy = copy;
    writer.save(catalog, true).unwrap();
}

fn restored(dir: &Path) -> Vec<u8> {
    Backup::open(dir).unwrap().chunks(0).flat_map(Result::unwrap).collect()
}

/// One shard's copy, and its log from entry 2 to entry 8, in four files.
fn written(dir: &Path) -> Writer {
    let mut writer = open(dir).unwrap();
    copy(&mut writer, 1, &[b"a"]);
    (2..=8).for_each(|index| writer.append(&stretch(index)).unwrap());
    writer.save(cut_at(8), true).unwrap();
    writer
}

#[test]
fn the_folder_with_the_later_cut_counts_more_entries_although_it_was_saved_first() {
    let (near, far) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    written(near.path());
    let mut writer = open(far.path()).unwrap();
    copy(&mut writer, 1, &[b"a"]);
    cut_through(&mut writer, 1);
    assert_eq!([near, far].map(|dir| verify_backup(dir.path()).unwrap().entries), [8, 5]);
}

#[test]
fn any_changed_or_missing_byte_of_any_file_is_found() {
    let dir = tempfile::tempdir().unwrap();
    let mut writer = written(dir.path());
    copy(&mut writer, 2, &[b"b"]);
    cut_through(&mut writer, 2);
    let paths: Vec<_> = dir.path().read_dir().unwrap().map(|file| file.unwrap().path()).collect();
    assert_eq!(paths.len(), 7);
    for path in paths {
        let whole = fs::read(&path).unwrap();
        // The manifest's last byte is a line's end.
        for place in 0..whole.len() - usize::from(path.ends_with(MANIFEST)) {
            let mut flipped = whole.clone();
            flipped[place] ^= 1;
            for bytes in [&flipped, &whole[..place]] {
                fs::write(&path, bytes).unwrap();
                assert!(verify_backup(dir.path()).is_err(), "{path:?} at {place}");
            }
        }
        fs::remove_file(&path).unwrap();
        assert!(verify_backup(dir.path()).is_err(), "{path:?}");
        fs::write(&path, whole).unwrap();
        verify_backup(dir.path()).unwrap();
    }
}

#[test]
fn what_a_killed_writer_had_not_saved_is_ignored_and_then_dropped() {
    let dir = tempfile::tempdir().unwrap();
    let mut writer = written(dir.path());
    (9..=15).for_each(|index| writer.append(&stretch(index)).unwrap());
    fs::write(dir.path().join(writer.begin_copy(0, 2).name), "half").unwrap();
    drop(writer);
    verify_backup(dir.path()).unwrap();

    let mut writer = open(dir.path()).unwrap();
    assert!(!dir.path().join("shard-0-2").exists());
    (9..=12).for_each(|index| writer.append(&stretch(index)).unwrap());
    writer.save(cut_at(12), true).unwrap();
    verify_backup(dir.path()).unwrap();
    assert_eq!(Backup::open(dir.path()).unwrap().log().count(), 11);
}

#[test]
fn a_fresh_copy_frees_the_old_files_except_in_a_cut_that_was_set_aside() {
    let dir = tempfile::tempdir().unwrap();
    let mut writer = written(dir.path());
    let kept = writer.set_aside().unwrap().unwrap();
    assert_eq!(writer.set_aside().unwrap().unwrap(), kept);

    copy(&mut writer, 2, &[b"", b"b"]);
    cut_through(&mut writer, 2);
    assert_eq!(restored(dir.path()), b"\x02\0\x01b\x01\x02");
    assert!(["shard-0-1", "log-0", "log-2"].iter().all(|name| !dir.path().join(name).exists()));

    verify_backup(&kept).unwrap();
    assert_eq!(open(&kept).unwrap().catalog(), &cut_at(8));
    verify_backup(dir.path()).unwrap();
}

#[test]
fn increments_are_restored_in_order_and_outlast_the_copies_that_they_build_on() {
    let dir = tempfile::tempdir().unwrap();
    let mut writer = written(dir.path());
    for number in [2, 3] {
        copy(&mut writer, number, &[b"b"]);
        cut_through(&mut writer, number.into());
        drop(writer);
        writer = open(dir.path()).unwrap();
    }
    assert_eq!(restored(dir.path()), b"\x03\0\x01a\x01\x01\0\x01b\x01\x02\0\x01b\x01\x03");
    assert!(["shard-0-2.inventory", "log-0"].iter().all(|name| !dir.path().join(name).exists()));

    fs::write(dir.path().join("shard-0-3.inventory"), "damaged").unwrap();
    copy(&mut writer, 4, &[b"c"]);
    cut_through(&mut writer, 4);
    assert_eq!(restored(dir.path()), b"\x04\0\x01c\x01\x04");
    assert!(!dir.path().join("shard-0-1").exists());
}

#[test]
fn a_folder_that_is_not_this_writers_alone_and_whole_is_refused() {
    let dir = tempfile::tempdir().unwrap();
    let refusal = |opened: Result<Writer>| format!("{:#}", opened.err().unwrap());
    let mut writer = written(dir.path());
    assert!(refusal(open(dir.path())).contains("another backup is being written"));
    fs::rename(dir.path().join("log-3"), dir.path().join("aside")).unwrap();
    assert!(writer.save(cut_at(8), true).is_err());
    drop(writer);
    assert!(refusal(open(dir.path())).contains("log-3 is cut short"));
    fs::rename(dir.path().join("aside"), dir.path().join("log-3")).unwrap();
    assert!(refusal(Writer::open(dir.path(), "other", cut_at(1))).contains("another cluster"));
    fs::remove_file(dir.path().join("shard-0-1")).unwrap();
    assert!(refusal(open(dir.path())).contains("has lost shard-0-1"));
    fs::remove_file(dir.path().join(MANIFEST)).unwrap();
    assert!(refusal(open(dir.path())).contains("not empty"));
}

#[test]
fn a_bad_inventory_is_reported_and_keeps_no_restore_from_going_ahead() {
    let dir = tempfile::tempdir().unwrap();
    drop(written(dir.path()));
    let (inventory, whole) = (dir.path().join("shard-0-1.inventory"), restored(dir.path()));
    let check = || {
        verify_shards(dir.path(), false).unwrap();
        assert_eq!(restored(dir.path()), whole);
        assert!(verify_backup(dir.path()).unwrap_err().to_string().contains("can be restored"));
    };
    fs::write(&inventory, "damaged").unwrap();
    check();
    fs::remove_file(&inventory).unwrap();
    check();
}

#[test]
fn a_writer_saves_nothing_once_a_copy_has_taken_the_place_of_its_log_or_folder() {
    for is_folder in [false, true] {
        let root = tempfile::tempdir().unwrap();
        let [dir, old] = ["live", "old"].map(|name| root.path().join(name));
        let mut writer = written(&dir);
        if is_folder {
            fs::rename(&dir, &old).unwrap();
            fs::create_dir(&dir).unwrap();
            for file in old.read_dir().unwrap().flatten() {
                fs::copy(file.path(), dir.join(file.file_name())).unwrap();
            }
        } else {
            fs::copy(dir.join("log-3"), &old).unwrap();
            fs::rename(&old, dir.join("log-3")).unwrap();
        }
        writer.append(&stretch(9)).unwrap();
        assert!(writer.save(cut_at(9), true).unwrap_err().to_string().contains("was replaced"));
        verify_backup(&dir).unwrap();
    }
}

#[test]
fn a_copy_that_takes_the_folders_place_in_the_middle_of_a_save_stays_whole() {
    let root = tempfile::tempdir().unwrap();
    let [dir, old, new] = ["live", "old", "new"].map(|name| root.path().join(name));
    let mut writer = written(&dir);
    lanternpost_server::files::copy_dir(&dir, &new).unwrap();
    // This save also frees the first copy's files, which the other folder still needs.
    copy(&mut writer, 2, &[b"", b"b"]);
    (2..=5).for_each(|index| writer.append(&Stretch { copy: 2, ..stretch(index) }).unwrap());
    let mut catalog = cut_at(5);
    catalog.cut.as_mut().unwrap().points[0].copy = 2;
    fs::rename(&dir, &old).unwrap();
    fs::rename(&new, &dir).unwrap();
    let saved = writer.commit(catalog, true);
    assert_eq!(verify_backup(&dir).unwrap().entries, 8);
    assert!(saved.unwrap_err().to_string().contains("was replaced"));
    verify_backup(&old).unwrap();
}

#[test]
fn a_writer_saves_nothing_once_an_older_copy_has_been_written_over_its_log() {
    let dir = tempfile::tempdir().unwrap();
    let mut writer = written(dir.path());
    let older = [MANIFEST, "log-3"].map(|name| dir.path().join(name));
    let older = older.map(|path| (fs::read(&path).unwrap(), path));
    writer.append(&stretch(9)).unwrap();
    writer.save(cut_at(9), true).unwrap();
    older.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    let saved = writer.append(&stretch(10)).and_then(|()| writer.save(cut_at(10), true));
    assert!(saved.unwrap_err().to_string().contains("was changed"));
    verify_backup(dir.path()).unwrap();
}

#[test]
fn verify_reads_no_finished_file_again_when_the_writer_deletes_one_that_it_needs() {
    let dir = tempfile::tempdir().unwrap();
    let (mut writer, mut read) = (written(dir.path()), Vec::new());
    let verify = |file: &ChunkFile| {
        if read.is_empty() {
            copy(&mut writer, 2, &[b"b"]);
            cut_through(&mut writer, 2);
        }
        read.push(file.name.clone());
        file.verify(dir.path())
    };
    verify_with(dir.path(), verify).unwrap();
    assert_eq!(read, ["shard-0-1", "shard-0-2", "shard-0-2.inventory"]);
}

#[test]
fn a_copy_moves_on_when_the_files_of_its_cut_are_deleted() {
    let (dir, to) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let mut writer = written(dir.path());
    let begun = Backup::open(dir.path()).unwrap();
    copy(&mut writer, 2, &[b"b"]);
    cut_through(&mut writer, 2);
    begun.copy_to(to.path()).unwrap();
    verify_backup(to.path()).unwrap();
    assert_eq!(restored(to.path()), restored(dir.path()));
}

#[test]
fn a_token_names_a_cut_in_all_its_copies_and_none_spares_the_quarantine() {
    let (dir, to) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let (dir, to) = (dir.path(), to.path());
    let mut writer = written(dir);
    let id = Backup::open(dir).unwrap().id;
    let mut catalog = writer.catalog().clone();
    catalog.cut.as_mut().unwrap().is_followed = true;
    writer.save(catalog, true).unwrap();
    Backup::open(dir).unwrap().copy_to(to).unwrap();
    for at_node in [dir, to] {
        assert!(!Backup::open_as(at_node, &id).unwrap().cut.is_followed);
    }
    assert!(Backup::open_as(to, "another").is_err());
}

#[test]
fn a_value_of_any_size_is_backed_up_and_read_back() {
    let dir = tempfile::tempdir().unwrap();
    let mut writer = open(dir.path()).unwrap();
    let piece = lanternpost_wire::to_bytes(&(0u8, "key", "x".repeat(70 << 20)));
    let answer = part(piece.clone());
    let mut line = Vec::new();
    write_chunk(&mut line, &answer).unwrap();
    let ask = &mut |_: &[u8]| Ok(read_chunk(&mut &line[..])?.unwrap());
    let files = writer.begin_copy(0, 1).take(&[1], ask).unwrap();
    writer.end_copy(1, Some(files));
    cut_through(&mut writer, 1);
    assert!(restored(dir.path())[1..] == piece);
}

#[test]
fn a_run_inherits_no_files_from_one_that_may_have_skipped_them() {
    let dir = tempfile::tempdir().unwrap();
    let mut writer = open(dir.path()).unwrap();
    // Whether the next run would inherit files, without a bucket and with one.
    let save = |writer: &mut Writer, active_version| {
        let mut catalog = Catalog::new(1, 0, 1);
        catalog.active_version = active_version;
        writer.save(catalog, true).unwrap();
        [false, true].map(|has_bucket| writer.inherits_files_until_s(has_bucket) > 0)
    };
    assert_eq!(save(&mut writer, Some(4)), [false, false]);
    writer.cover(Coverage { lists: [(0, 3)].into(), behind_since_s: None });
    assert_eq!(save(&mut writer, Some(4)), [true, false]);
    assert_eq!(save(&mut writer, Some(5)), [true, true]);
    writer.skip_files();
    assert_eq!(save(&mut writer, Some(5)), [false, false]);
}

#[test]
fn a_folder_from_after_trust_disk_has_the_higher_era_although_it_has_fewer_entries() {
    let (old, new) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    written(old.path());
    let mut catalog = cut_at(5);
    catalog.trusted_era = Some(1);
    written(new.path()).save(catalog, true).unwrap();
    let [old, new] = [old, new].map(|dir| verify_backup(dir.path()).unwrap());
    assert!(new.entries < old.entries && new.era > old.era);
}

#[test]
fn a_cut_that_the_cluster_has_gone_on_from_keeps_its_era() {
    let dir = tempfile::tempdir().unwrap();
    let mut writer = written(dir.path());
    let mut catalog = writer.catalog().clone();
    catalog.cut.as_mut().unwrap().points[0].term = Some(1);
    catalog.trusted_era = Some(1 << ERA_SHIFT | 7);
    writer.save(catalog, true).unwrap();
    let kept = Backup::open(&writer.set_aside().unwrap().unwrap()).unwrap();
    assert_eq!(kept.summary().era, kept.era());
    assert_eq!(kept.latest_era() >> ERA_SHIFT, 1);
}

#[test]
fn a_backup_of_0_2_0_is_copied() {
    let dir = tempfile::tempdir().unwrap();
    let sum = serde_json::json!({"bytes": 0, "blake3": blake3::hash(b"").to_string()});
    let manifest = serde_json::json!({
        "version": 1, "authority": "authority", "era": 0, "taken_at_s": 1, "shards": [sum]
    });
    fs::write(dir.path().join(MANIFEST), manifest.to_string()).unwrap();
    fs::write(dir.path().join("shard-0"), "").unwrap();
    let copy = dir.path().join("copy");
    copy_backup(dir.path(), &copy, verify_backup).unwrap();
    verify_backup(&copy).unwrap();
    Backup::open_as(&copy, &Backup::open(dir.path()).unwrap().id).unwrap();
}
