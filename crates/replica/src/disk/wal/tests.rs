//! The log on a real folder, and what can befall its files.

use super::*;

fn put(wal: &Wal, value: Vec<u8>) {
    wal.write(&[LogOp::Put(1, 0, value)]).unwrap();
}

#[test]
fn a_file_that_could_not_be_started_does_not_spoil_the_log() {
    let (live, crashed) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let wal = Wal::open(live.path()).unwrap();
    let out_of_space = || -> raft_engine::Result<()> {
        fs::write(live.path().join("0000000000000002.raftlog"), [])?;
        Err(std::io::Error::from(std::io::ErrorKind::StorageFull).into())
    };
    assert_eq!(wal.with(|it| it.writing(LogQueue::Append, out_of_space)), Err(DiskError::Full));
    put(&wal, vec![7]);
    for file in fs::read_dir(live.path()).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), crashed.path().join(file.file_name())).unwrap();
    }
    assert_eq!(Wal::open(crashed.path()).unwrap().get(1, 0), Some(vec![7]));
}

#[test]
fn no_spare_can_bring_old_writes_back() {
    let dir = tempfile::tempdir().unwrap();
    let file = |seq| dir.path().join(FileId { queue: LogQueue::Append, seq }.build_file_name());
    drop(Wal::open(dir.path()).unwrap());
    // Twice, a crash comes between a spare's renaming and the writing of its header.
    fs::write(file(2), [0; 4_096]).unwrap();
    let wal = Wal::open(dir.path()).unwrap();
    (1..=20).for_each(|number| put(&wal, vec![number; 1 << 20]));
    wal.purge().unwrap();
    let next = wal.with(|it| it.engine.file_span(LogQueue::Append)).1 + 1;
    drop(wal);
    fs::rename(dir.path().join("spare-1"), file(next)).unwrap();
    assert_eq!(Wal::open(dir.path()).unwrap().get(1, 0).unwrap()[0], 20);
}

fn entry(index: u64, bytes: usize) -> Entry {
    Entry { index, data: vec![7; bytes].into(), ..Entry::default() }
}

/// Writes enough to another slot to start this many files, and trims it.
fn fill(wal: &Wal, files: u64) {
    let next = wal.span(9).map_or(1, |span| span.end);
    let last = next + files;
    for index in next..=last {
        let bytes = if index < last { FILE_BYTES as usize } else { 1 };
        wal.write(&[LogOp::Append(9, vec![entry(index, bytes)])]).unwrap();
    }
    wal.write(&[LogOp::Trim(9, last - 1)]).unwrap();
}

#[test]
#[should_panic(expected = "one key keeps the trimmed files")]
fn known_issue_a_purge_frees_trimmed_files_although_a_busy_slot_has_a_key_there() {
    let dir = tempfile::tempdir().unwrap();
    let wal = Wal::open(dir.path()).unwrap();
    put(&wal, vec![7]);
    fill(&wal, 2);
    wal.write(&[LogOp::Append(1, (1..=40).map(|index| entry(index, 1)).collect())]).unwrap();
    fill(&wal, 1);
    wal.purge().unwrap();
    assert!(wal.with(Files::first_files)[0] > 1, "one key keeps the trimmed files");
}

/// A log whose only copy of a vote is in the rewrite queue, after an earlier vote.
fn rewritten_votes() -> tempfile::TempDir {
    let dir = tempfile::tempdir().unwrap();
    let wal = Wal::open(dir.path()).unwrap();
    for vote in [b"vote for A", b"vote for B"] {
        put(&wal, vote.to_vec());
        fill(&wal, 2);
        wal.purge().unwrap();
    }
    dir
}

#[test]
fn a_removed_slot_stays_removed_although_a_purge_has_failed() {
    let dir = tempfile::tempdir().unwrap();
    let wal = Wal::open(dir.path()).unwrap();
    // It fills a file of the rewrite queue, so that the next write there needs another.
    put(&wal, vec![7; FILE_BYTES as usize]);
    fill(&wal, 2);
    wal.purge().unwrap();
    wal.write(&[LogOp::Remove(1)]).unwrap();
    fill(&wal, 2);
    let next = wal.with(|it| it.engine.file_span(LogQueue::Rewrite)).1 + 1;
    fs::write(file(dir.path(), LogQueue::Rewrite, next), []).unwrap();
    wal.purge().unwrap_err();
    wal.purge().unwrap();
    drop(wal);
    assert_eq!(Wal::open(dir.path()).unwrap().slots(), [9]);
}

fn file(dir: &Path, queue: LogQueue, seq: u64) -> PathBuf {
    FileId { queue, seq }.build_file_path(dir)
}

fn is_damaged(dir: &Path) -> bool {
    matches!(Wal::open(dir), Err(DiskError::Damaged(_)))
}

#[test]
fn no_flipped_bit_in_the_rewrite_queue_takes_a_vote_back() {
    let dir = rewritten_votes();
    let path = file(dir.path(), LogQueue::Rewrite, 1);
    let manifest = dir.path().join(crate::disk::manifest::FILE);
    let (whole, listed) = (fs::read(&path).unwrap(), fs::read(&manifest).unwrap());
    assert!(whole.windows(10).any(|bytes| bytes == b"vote for B"));
    let mut refused = 0;
    for at in (0..whole.len()).step_by(5) {
        let mut bytes = whole.clone();
        bytes[at] ^= 1 << (at % 8);
        fs::write(&path, bytes).unwrap();
        fs::write(&manifest, &listed).unwrap();
        match Wal::open(dir.path()) {
            Ok(wal) => assert_eq!(wal.get(1, 0).unwrap(), b"vote for B", "a flip at {at}"),
            Err(_) => {
                assert!(is_damaged(dir.path()), "a second start forgot the flip at {at}");
                refused += 1;
            }
        }
    }
    assert!(refused > 0);
}

#[test]
fn a_missing_file_is_damage() {
    let lose = |pick: fn(&Wal) -> (LogQueue, u64)| {
        let dir = rewritten_votes();
        let wal = Wal::open(dir.path()).unwrap();
        fill(&wal, 2);
        let (queue, seq) = pick(&wal);
        drop(wal);
        fs::remove_file(file(dir.path(), queue, seq)).unwrap();
        assert!(is_damaged(dir.path()), "{queue:?} {seq}");
    };
    lose(|_| (LogQueue::Rewrite, 1));
    lose(|wal| (LogQueue::Append, wal.with(|it| it.first_files())[0]));
    lose(|wal| (LogQueue::Append, wal.with(|it| it.first_files())[0] + 1));
}

#[test]
fn a_flipped_bit_at_the_end_of_a_finished_file_is_damage() {
    let dir = tempfile::tempdir().unwrap();
    fill(&Wal::open(dir.path()).unwrap(), 1);
    let path = file(dir.path(), LogQueue::Append, 1);
    let mut bytes = fs::read(&path).unwrap();
    bytes[1 << 20] ^= 1;
    fs::write(path, bytes).unwrap();
    assert!(is_damaged(dir.path()));
}

#[test]
fn a_rewrite_that_a_crash_cut_short_or_a_lost_manifest_is_no_damage() {
    let dir = rewritten_votes();
    let path = file(dir.path(), LogQueue::Rewrite, 1);
    fs::write(&path, [fs::read(&path).unwrap(), vec![9; 100]].concat()).unwrap();
    assert_eq!(Wal::open(dir.path()).unwrap().get(1, 0).unwrap(), b"vote for B");
    fs::write(dir.path().join(crate::disk::manifest::FILE), [1; 132]).unwrap();
    assert_eq!(Wal::open(dir.path()).unwrap().get(1, 0).unwrap(), b"vote for B");
}

#[test]
fn a_start_reads_the_end_of_the_log_from_the_disk_and_not_from_the_cache() {
    // The temporary folder may be in memory, where the cache is the only copy.
    let beside_the_tests = std::env::current_exe().unwrap().with_file_name("");
    let dir = tempfile::tempdir_in(beside_the_tests).unwrap();
    put(&Wal::open(dir.path()).unwrap(), vec![7; 4 << 20]);
    let read_bytes = || -> u64 {
        let io = fs::read_to_string("/proc/self/io").unwrap();
        io.lines().find_map(|line| line.strip_prefix("read_bytes: ")).unwrap().parse().unwrap()
    };
    let before = read_bytes();
    Wal::open(dir.path()).unwrap();
    assert!(read_bytes() - before >= 4 << 20);
}

#[test]
fn a_long_log_holds_few_descriptors() {
    let dir = tempfile::tempdir().unwrap();
    let open_files = || {
        let links = fs::read_dir("/proc/self/fd").unwrap().flatten();
        let files = links.filter_map(|link| fs::read_link(link.path()).ok());
        files.filter(|file| file.starts_with(dir.path())).count()
    };
    let wal = Wal::open(dir.path()).unwrap();
    let when_new = open_files();
    wal.write(&[LogOp::Append(1, vec![entry(1, 10)])]).unwrap();
    fill(&wal, 3);
    assert_eq!(open_files(), when_new);
    drop(wal);
    let wal = Wal::open(dir.path()).unwrap();
    assert_eq!(wal.entries(1, 1..2, 0).unwrap(), [entry(1, 10)]);
    assert_eq!(open_files(), when_new);
}

#[test]
fn a_read_that_races_a_purge_gets_its_entries() {
    let dir = tempfile::tempdir().unwrap();
    let wal = Wal::open(dir.path()).unwrap();
    for slot in 10..16 {
        (1..=30).for_each(|at| wal.write(&[LogOp::Append(slot, vec![entry(at, 500)])]).unwrap());
        fill(&wal, 2);
        std::thread::scope(|scope| {
            let purge = scope.spawn(|| wal.purge().unwrap());
            let purge = Arc::new(purge);
            // More readers than CPUs, so that some are held up in the middle of a read.
            for _ in 0..2 * std::thread::available_parallelism().unwrap().get() {
                let (wal, purge) = (&wal, purge.clone());
                scope.spawn(move || {
                    while !purge.is_finished() {
                        assert_eq!(wal.entries(slot, 1..31, usize::MAX).unwrap().len(), 30);
                    }
                });
            }
        });
    }
}

#[test]
fn entries_may_be_replaced_while_a_purge_moves_them() {
    let entries = |indexes: Range<u64>, term| {
        Vec::from_iter(indexes.map(|index| Entry { term, ..entry(index, 20_000) }))
    };
    let ways = [(vec![], 3), (vec![LogOp::Trim(1, 40)], 3), (vec![LogOp::Remove(1)], 1)];
    for (before, first) in ways {
        let dir = tempfile::tempdir().unwrap();
        let wal = Wal::open(dir.path()).unwrap();
        // A purge moves these in five batches.
        wal.write(&[LogOp::Append(1, entries(1..31, 1))]).unwrap();
        fill(&wal, 2);
        let rewritten = wal.with(|it| it.rewritten.clone());
        let (wrote, has_written) = std::sync::mpsc::channel();
        std::thread::scope(|scope| {
            // This holds the purge between writing its first batch and noting that.
            let hold = rewritten.end();
            let purge = scope.spawn(|| wal.purge());
            let path = file(dir.path(), LogQueue::Rewrite, 1);
            while !fs::read(&path).unwrap().windows(99).any(|bytes| bytes == [7; 99]) {
                std::thread::yield_now();
            }
            scope.spawn(|| {
                wal.write(&before).unwrap();
                wal.write(&[LogOp::Append(1, entries(first..31, 2))]).unwrap();
                wrote.send(()).unwrap();
            });
            // A write that rightly waits for the purge gives no sign.
            has_written.recv_timeout(std::time::Duration::from_millis(300)).ok();
            drop(hold);
            assert_eq!(purge.join().unwrap(), Ok(()));
        });
        drop(wal);
        let read = Wal::open(dir.path()).unwrap().entries(1, first..31, usize::MAX).unwrap();
        assert!(read == entries(first..31, 2));
    }
}

/// The last vote after a restart, when a file is reused in which a command looks like a second one.
fn vote_beside_a_planted_one(is_wiped: bool, is_killed: bool) -> Result<u8, DiskError> {
    let dirs = [(); 4].map(|()| tempfile::tempdir().unwrap());
    let [forger, trial, live, crashed] = [0, 1, 2, 3].map(|nth| dirs[nth].path());
    // A command fills the first file, which is then reused as the third.
    let run = |dir, mut command: Vec<u8>, votes: &[u8]| {
        let wal = Wal::open(dir).unwrap();
        command.resize(FILE_BYTES as usize, 7);
        wal.write(&[LogOp::Append(9, vec![Entry { data: command.into(), ..entry(1, 0) }])])
            .unwrap();
        let first = fs::read(file(dir, LogQueue::Append, 1)).unwrap();
        let second = entry(2, FILE_BYTES as usize);
        wal.write(&[LogOp::Append(9, vec![second]), LogOp::Trim(9, 1)]).unwrap();
        wal.purge().unwrap();
        votes.iter().for_each(|vote| put(&wal, vec![*vote; 1_000]));
        (wal, first, fs::read(file(dir, LogQueue::Append, 3)).unwrap())
    };
    let (_, _, forged) = run(forger, Vec::new(), &[1, 2]);
    let (_, first, _) = run(trial, b"marker".into(), &[1]);
    let at = first.windows(6).position(|bytes| bytes == b"marker").unwrap();
    let (running, old, mut reused) = run(live, forged[at..4_000].into(), &[1]);
    if !is_wiped {
        let end = reused.iter().rposition(|byte| *byte != 0).unwrap() + 1;
        reused[end..4_096].copy_from_slice(&old[end..4_096]);
        // No reader can tell this from the log in which the second vote was really cast.
        assert!(reused[..4_000] == forged[..4_000]);
        fs::write(file(live, LogQueue::Append, 3), reused).unwrap();
    }
    let _running = is_killed.then_some(running);
    fs::create_dir(crashed.join("log")).unwrap();
    for file in fs::read_dir(live).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), crashed.join("log").join(file.file_name())).unwrap();
    }
    if is_wiped {
        // Every release that wipes its files marks its folder too.
        fs::write(crashed.join("log/pair"), []).unwrap();
    }
    Ok(crate::Disk::open(crashed)?.log.get(1, 0).unwrap()[0])
}

#[test]
fn no_command_in_a_reused_file_is_taken_for_a_write() {
    assert_eq!(vote_beside_a_planted_one(true, true), Ok(1));
}

#[test]
fn a_clean_stop_cuts_off_the_old_bytes_of_a_file_that_was_not_wiped() {
    assert_eq!(vote_beside_a_planted_one(false, false), Ok(1));
}

#[test]
fn a_reused_file_that_0_2_0_was_writing_when_it_crashed_is_refused() {
    let opened = vote_beside_a_planted_one(false, true);
    assert!(
        matches!(&opened, Err(DiskError::Failed(why)) if why.contains("cleanly")),
        "{opened:?}"
    );
}

#[test]
fn a_spare_that_an_earlier_version_left_unwiped_is_not_used() {
    let (earlier, dir) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    put(&Wal::open(earlier.path()).unwrap(), vec![7]);
    fs::copy(file(earlier.path(), LogQueue::Append, 1), dir.path().join("spare-0")).unwrap();
    let wal = Wal::open(dir.path()).unwrap();
    wal.space().unwrap();
    assert!(fs::read(dir.path().join("spare-0")).unwrap().iter().all(|byte| *byte == 0));
    let log = fs::read(file(dir.path(), LogQueue::Append, 1)).unwrap();
    assert!(log.iter().skip(64).all(|byte| *byte == 0));
}

#[test]
fn a_spare_that_is_taken_during_a_survey_is_no_failure() {
    use std::io::Write;

    use rustix::fs::{CWD, FileType, Mode, mknodat};

    let dir = tempfile::tempdir().unwrap();
    let (wal, spare) = (Wal::open(dir.path()).unwrap(), dir.path().join("spare-0"));
    // A pipe holds the survey between opening the spare and reading it.
    mknodat(CWD, &spare, FileType::Fifo, Mode::RWXU, 0).unwrap();
    std::thread::scope(|scope| {
        let survey = scope.spawn(|| wal.space().map(drop));
        let mut taken = File::options().write(true).open(&spare).unwrap();
        fs::rename(&spare, dir.path().join("taken")).unwrap();
        taken.write_all(b"a header").unwrap();
        drop(taken);
        assert_eq!(survey.join().unwrap(), Ok(()));
    });
}

#[test]
fn trimmed_entries_stay_trimmed_when_the_log_is_opened_again_in_use() {
    let dir = tempfile::tempdir().unwrap();
    let wal = Wal::open(dir.path()).unwrap();
    wal.write(&[LogOp::Append(1, vec![entry(1, 1)])]).unwrap();
    fill(&wal, 2);
    wal.purge().unwrap();
    wal.write(&[LogOp::Append(1, vec![entry(2, 1)]), LogOp::Trim(1, 2)]).unwrap();
    fill(&wal, 2);
    wal.purge().unwrap();
    (0..2).for_each(|_| wal.open_again().unwrap());
    wal.write(&[LogOp::Append(1, vec![entry(3, 1)])]).unwrap();
    assert_eq!(wal.span(1), Some(3..4));
}
