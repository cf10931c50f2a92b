//! How the processes of one home find each other: a lock file that names the owner's socket.
//!
//! The socket is in a private temporary folder, because a home's path may be too long for one and
//! because a socket would break tools that copy the home. Systems clean such folders away, so the
//! owner watches whether it can still be found.

use std::env;
use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use lanternpost_client::Error;
use tempfile::TempDir;
use tokio::net::{UnixListener, UnixStream};

use super::folder::try_lock;

const LOCK_FILE: &str = "owner";
const SOCKET: &str = "socket";

/// The right to run a home's device. It ends with this value, or with the process.
pub(crate) struct Rendezvous {
    folder: Option<TempDir>,
    lock: File,
}

impl Rendezvous {
    /// `None` if another process is the owner.
    pub(crate) fn claim(home: &Path) -> Result<Option<Self>, Error> {
        Ok(try_lock(&home.join(LOCK_FILE))?.map(|lock| Self { folder: None, lock }))
    }

    /// False for a home that only the client library has opened.
    pub(crate) fn was_ever_claimed(home: &Path) -> bool {
        home.join(LOCK_FILE).exists()
    }

    /// The folder of this owner's socket.
    pub(super) fn folder(&self) -> Option<&Path> {
        self.folder.as_ref().map(TempDir::path)
    }

    /// Whether the lock file still leads to this owner's socket.
    pub(super) fn can_be_found(&self, home: &Path) -> bool {
        let own = self.folder();
        own.is_some_and(|own| advertised(home).as_deref() == Some(own) && own.join(SOCKET).exists())
    }

    /// Opens the socket and tells others where it is.
    pub(super) fn listen(&mut self, home: &Path) -> io::Result<UnixListener> {
        // The lock can be taken again only if its file has been deleted.
        if let Ok(Some(lock)) = try_lock(&home.join(LOCK_FILE)) {
            self.lock = lock;
        }
        if let Some(abandoned) = advertised(home) {
            fs::remove_file(abandoned.join(SOCKET)).and_then(|()| fs::remove_dir(abandoned)).ok();
        }
        let (folder, listener) = bind(&prefix(home)?, parents(home))?;
        self.lock.set_len(0)?;
        self.lock.write_all(folder.path().as_os_str().as_encoded_bytes())?;
        self.folder = Some(folder);
        Ok(listener)
    }
}

/// Where a socket's folder may go. The first is the one that other processes are likeliest to see.
fn parents(home: &Path) -> impl Iterator<Item = PathBuf> {
    let named =
        ["XDG_RUNTIME_DIR", "TMPDIR"].into_iter().filter_map(env::var_os).map(PathBuf::from);
    ["/tmp".into()].into_iter().chain(named).chain(["/dev/shm".into(), home.to_owned()])
}

/// Listens in a new private folder, under the first of `parents` that allows it.
fn bind(
    prefix: &str,
    mut parents: impl Iterator<Item = PathBuf>,
) -> io::Result<(TempDir, UnixListener)> {
    let bind_in = |parent| -> io::Result<_> {
        let folder = tempfile::Builder::new()
            .prefix(prefix)
            .permissions(Permissions::from_mode(0o700))
            .tempdir_in(parent)?;
        UnixListener::bind(folder.path().join(SOCKET)).map(|listener| (folder, listener))
    };
    let bound = parents.find_map(|parent| bind_in(parent).ok());
    bound.ok_or_else(|| io::Error::other("no folder takes a socket"))
}

/// The id of the home's owner, if a signal or a debugger has stopped it.
pub(super) async fn stopped_owner(home: &Path) -> Option<i32> {
    let pid = connect(home).await?.peer_cred().ok()?.pid()?;
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    stat.rsplit_once(") ")?.1.starts_with(['T', 't']).then_some(pid)
}

/// Connects to the home's owner, if one is listening.
pub(super) async fn connect(home: &Path) -> Option<UnixStream> {
    let stream = UnixStream::connect(advertised(home)?.join(SOCKET)).await.ok()?;
    // Another user could have made a folder with the name that a former owner left behind.
    let (peer, lock) = (stream.peer_cred().ok()?, fs::metadata(home.join(LOCK_FILE)).ok()?);
    (peer.uid() == lock.uid() || peer.uid() == 0).then_some(stream)
}

/// The folder that the lock file names, unless the file was copied from another home.
fn advertised(home: &Path) -> Option<PathBuf> {
    let folder = PathBuf::from(fs::read_to_string(home.join(LOCK_FILE)).ok()?);
    folder.file_name()?.to_str()?.starts_with(&prefix(home).ok()?).then_some(folder)
}

fn prefix(home: &Path) -> io::Result<String> {
    let lock = fs::metadata(home.join(LOCK_FILE))?;
    Ok(format!("lanternpost-{:x}-{:x}-", lock.dev(), lock.ino()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn folders_that_take_no_socket_are_passed_over() {
        let good = tempfile::tempdir_in("/tmp").unwrap();
        let [missing, long] = ["missing", &"x".repeat(120)].map(|it| good.path().join(it));
        fs::create_dir(&long).unwrap();
        let (folder, _listener) =
            bind("a", [missing, long, good.path().into()].into_iter()).unwrap();
        assert_eq!(folder.path().parent(), Some(good.path()));
    }
}
