//! What a node keeps outside its data folder: the count of its writes, in the machine's shared
//! memory, and beside its settings a note that it has been in a cluster, alone or not.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Once};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use lanternpost_crypto::Hash;
use lanternpost_replica::{Counter, MAX_LANES, Outside};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;

use crate::count_file::{self, CountFile};
use crate::faults::Faults;
use crate::files;
use crate::follower_file::FollowerFile;
use crate::pki::Credentials;
use crate::settings::Settings;

const MEMORY: &str = "/dev/shm";
/// The file whose text changes whenever the machine boots.
pub const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
const JOINED: &str = "joined";
const SHELVED: &str = "counter";
const JOINED_TEXT: &str =
    "This node has been in a cluster, so it founds no other, even with an empty data folder.\n";
const PEER_REPLICAS_TEXT: &str =
    "It has met other nodes, so a data folder that knows of none is an old one.\n";
/// More than the counts of all the disks that a counter remembers take.
const COUNT_BYTES: usize = 512;

struct SharedMemory {
    /// Locked. Without it, every start is like the first after a reboot.
    file: Option<Arc<File>>,
    /// Where this lane's count is in it.
    offset: u64,
    copy: CountFile,
    joined: PathBuf,
    note_joining: Once,
    meetings: AtomicU32,
}

impl SharedMemory {
    fn note(&self, text: &str) {
        if let Err(error) = files::write(&self.joined, text) {
            tracing::warn!("{error:#}; renew the service with `lanternpost node unit`");
        }
    }
}

impl Counter for SharedMemory {
    fn read(&self) -> Vec<u8> {
        let mut bytes = vec![0; COUNT_BYTES];
        let read = self.file.as_ref().and_then(|file| file.read_at(&mut bytes, self.offset).ok());
        bytes.truncate(read.unwrap_or(0));
        bytes
    }

    fn write(&self, bytes: &[u8]) -> io::Result<()> {
        // The first count comes once the disk holds the cluster, and before any peer hears of that.
        self.note_joining.call_once(|| {
            if !self.joined.exists() {
                self.note(JOINED_TEXT);
            }
        });
        self.file.as_ref().map_or(Ok(()), |file| file.write_all_at(bytes, self.offset))?;
        self.copy.write(bytes)
    }

    fn note_meetings(&self, meetings: u32) {
        if self.meetings.fetch_max(meetings, Ordering::Relaxed) < meetings {
            self.note(&format!("{JOINED_TEXT}{PEER_REPLICAS_TEXT}{meetings}\n"));
        }
    }
}

/// `None` if the note is there, but can't be read or is not as a node writes it.
fn meetings_in(joined: &Path) -> Option<u32> {
    let text = match fs::read_to_string(joined) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Some(0),
        read => read.ok()?,
    };
    match text.strip_prefix(JOINED_TEXT)? {
        "" => Some(0),
        // Version 0.3.0 wrote no number after the text.
        PEER_REPLICAS_TEXT => Some(1),
        rest => rest.strip_prefix(PEER_REPLICAS_TEXT)?.trim().parse().ok().filter(|it| *it > 0),
    }
}

/// Takes the counter of the node in `dir`. A process that was just killed has `patience` to let go.
pub fn open(dir: &Path, settings: &Settings, patience: Duration) -> Result<Outside> {
    open_lanes(dir, settings, patience)?(0)
}

/// The same, for any of its lanes. Each has its own count, and its own note of whom it has met.
pub(crate) fn open_lanes(
    dir: &Path,
    settings: &Settings,
    patience: Duration,
) -> Result<impl Fn(u8) -> Result<Outside>> {
    let path = path(dir, settings)?;
    let file = open_own(&path).inspect_err(|error| {
        let path = path.display();
        tracing::warn!(
            "can't use {path}: {error}; after each start, shards need all their replicas"
        );
    });
    if let Ok(file) = &file {
        let started = Instant::now();
        while file.try_lock().is_err() {
            ensure!(started.elapsed() < patience, twin(&settings.node.name));
            std::thread::sleep(Duration::from_millis(20));
        }
    }
    // Only the tokens of `cluster init` begin at 1.
    let needs_backup = settings.first_number() > 1;
    // Version 0.2.0 wrote no `joined_at`, and no note of having been in a cluster.
    let may_have_joined = settings.joined_at.is_none() && !needs_backup;
    let (file, followers) = (file.ok().map(Arc::new), Arc::new(FollowerFile::open(dir)?));
    Ok(move |lane| {
        let joined = dir.join(if lane == 0 { JOINED.into() } else { format!("{JOINED}.{lane}") });
        let meetings = meetings_in(&joined);
        if meetings.is_none() {
            let path = joined.display();
            tracing::warn!("{path} is damaged, so after a reboot this node does not serve alone");
        }
        let offset = u64::from(lane) * COUNT_BYTES as u64;
        let (copy, earlier_count) = CountFile::open(dir, offset)?;
        Ok(Outside {
            earlier_count,
            followers: followers.clone(),
            authority: authority(dir)?,
            has_joined: meetings.is_none() || joined.exists() || may_have_joined,
            meetings,
            needs_backup,
            awaits_order: true,
            counter: Arc::new(SharedMemory {
                file: file.clone(),
                offset,
                copy,
                joined,
                note_joining: Once::new(),
                meetings: meetings.unwrap_or(0).into(),
            }),
        })
    })
}

/// Whether the node in `dir` has been in a cluster.
pub fn has_joined(dir: &Path) -> bool {
    dir.join(JOINED).exists()
}

/// Why a second process under a node's name stops.
pub fn twin(name: &str) -> String {
    format!(
        "another process is running as node {name}. A node's folder and token are for one machine \
         at a time: stop the other, or add a node with `lanternpost cluster token`"
    )
}

/// Does to the counter of a node that is not running what a reboot would.
pub fn forget(dir: &Path) -> Result<()> {
    match fs::remove_file(path(dir, &Settings::load(dir)?)?) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        removed => Ok(removed?),
    }
}

/// Deletes the count in the folder of a node that is not running, as if that had gone back with its data.
pub fn forget_earlier_count(dir: &Path) {
    fs::remove_file(count_file::path(dir)).ok();
}

/// Moves the counter of a node that is not running to a file beside its folder. A copy of the
/// cluster's folder then has the counts that go with its data, and a copy of one node's has not.
pub fn shelve(dir: &Path) -> Result<()> {
    let path = path(dir, &Settings::load(dir)?)?;
    fs::write(
        dir.with_extension(SHELVED),
        [path.as_os_str().as_encoded_bytes(), &fs::read(&path)?].concat(),
    )?;
    Ok(fs::remove_file(path)?)
}

/// Undoes [`shelve`], unless the machine has rebooted or the node has run since.
pub fn unshelve(dir: &Path) -> Result<()> {
    let (shelved, path) =
        (fs::read(dir.with_extension(SHELVED))?, path(dir, &Settings::load(dir)?)?);
    fs::remove_file(dir.with_extension(SHELVED))?;
    if let Some(count) = shelved.strip_prefix(path.as_os_str().as_encoded_bytes())
        && !path.exists()
    {
        open_own(&path)?.write_all_at(count, 0)?;
    }
    Ok(())
}

/// The boot is part of the name, in case something keeps that folder across reboots.
fn path(dir: &Path, settings: &Settings) -> Result<PathBuf> {
    let machine = settings.faults.as_deref().map(Faults::load).transpose()?.map(|it| it.machine);
    let boot = fs::read(BOOT_ID).unwrap_or_default();
    let parts: [&[u8]; 3] =
        [&authority(dir)?.to_be_bytes(), &boot, &machine.unwrap_or(0).to_be_bytes()];
    let name = hex::encode(&Hash::of("lanternpost 1 counter", &parts).0[..8]);
    Ok(Path::new(MEMORY).join(format!("lanternpost-{name}-{}", settings.node.id)))
}

/// Anyone can make files in that folder, so only one of this user's own will do.
fn open_own(path: &Path) -> io::Result<File> {
    let file = (File::options().read(true).write(true).create(true).truncate(false).mode(0o600))
        .custom_flags(rustix::fs::OFlags::NOFOLLOW.bits().cast_signed())
        .open(path)?;
    let found = file.metadata()?;
    if found.uid() != rustix::process::geteuid().as_raw() || found.nlink() != 1 {
        return Err(io::Error::other("another user made it"));
    }
    // No later write can then fail for want of room.
    rustix::fs::fallocate(
        &file,
        rustix::fs::FallocateFlags::KEEP_SIZE,
        0,
        u64::from(MAX_LANES) * COUNT_BYTES as u64,
    )?;
    Ok(file)
}

/// A hash of the authority's public key, which a renewed certificate keeps.
fn authority(dir: &Path) -> Result<u64> {
    let mut store = rustls::RootCertStore::empty();
    store.add(CertificateDer::from_pem_slice(Credentials::load(dir)?.authority.as_bytes())?)?;
    let key = &store.roots.first().context("the authority has no key")?.subject_public_key_info;
    let hash = Hash::of("lanternpost 1 authority", &[key]);
    Ok(u64::from_be_bytes(std::array::from_fn(|i| hash.0[i])))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_flipped_bit_makes_a_note_say_that_its_node_has_met_no_one() {
        let dir = tempfile::tempdir().unwrap();
        let (path, note) =
            (dir.path().join(JOINED), format!("{JOINED_TEXT}{PEER_REPLICAS_TEXT}2\n"));
        assert_eq!(meetings_in(&path), Some(0));
        fs::write(&path, &note).unwrap();
        assert_eq!(meetings_in(&path), Some(2));
        for bit in 0..8 * note.len() {
            let mut damaged = note.clone().into_bytes();
            damaged[bit / 8] ^= 1 << (bit % 8);
            fs::write(&path, damaged).unwrap();
            assert_ne!(meetings_in(&path), Some(0), "bit {bit}");
        }
    }
}
