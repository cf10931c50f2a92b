//! Stands in for the C library's file calls in this program, so that chosen ones can fail.
#![allow(unsafe_code, reason = "the storage libraries offer no other way in")]

use std::cell::Cell;
use std::ffi::{c_char, c_int, c_long, c_uint, c_void};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    Any,
    Read,
    Open,
    Look,
    /// A write or a sync of the tree's tables, and of its manifest.
    TableWrite,
    ManifestWrite,
    /// The test harness's own output, which never fails.
    Print,
}

struct Plan {
    calls: u64,
    failing: Range<u64>,
    errno: c_int,
    kind: Kind,
}

static PLAN: Mutex<Option<Plan>> = Mutex::new(None);
static SYNCED: Mutex<Option<Vec<PathBuf>>> = Mutex::new(None);

/// Runs `work`, in which the calls of a kind with these numbers fail, and returns how many there were.
pub fn failing(failing: Range<u64>, errno: c_int, kind: Kind, work: impl FnOnce()) -> u64 {
    *PLAN.lock().unwrap() = Some(Plan { calls: 0, failing, errno, kind });
    work();
    PLAN.lock().unwrap().take().unwrap().calls
}

/// Runs `work`, and returns the files and folders that it has synced.
pub fn synced(work: impl FnOnce()) -> Vec<PathBuf> {
    *SYNCED.lock().unwrap() = Some(Vec::new());
    work();
    SYNCED.lock().unwrap().take().unwrap()
}

type Watcher = Box<dyn FnMut(&Path)>;

thread_local! {
    static WATCHER: Cell<Option<Watcher>> = const { Cell::new(None) };
}

/// Runs `work`, and shows `watcher` each file just before this thread writes or syncs it.
pub fn watched(watcher: impl FnMut(&Path) + 'static, work: impl FnOnce()) {
    WATCHER.set(Some(Box::new(watcher)));
    work();
    WATCHER.set(None);
}

/// Within [`failing`], has every further call of its kind fail.
pub fn fail_from_now() {
    PLAN.lock().unwrap().as_mut().unwrap().failing = 0..u64::MAX;
}

fn note_sync(fd: c_int) -> Kind {
    if let Some(synced) = &mut *SYNCED.lock().unwrap() {
        synced.push(path_of(fd));
    }
    kind_of_write(fd)
}

fn kind_of_write(fd: c_int) -> Kind {
    let path = path_of(fd);
    if let Ok(Some(mut watcher)) = WATCHER.try_with(Cell::take) {
        watcher(&path);
        WATCHER.set(Some(watcher));
    }
    match fd {
        ..=2 => Kind::Print,
        _ if path.iter().any(|name| name == "tables") => Kind::TableWrite,
        _ if path.iter().any(|name| name == "tree") => Kind::ManifestWrite,
        _ => Kind::Any,
    }
}

fn path_of(fd: c_int) -> PathBuf {
    std::fs::read_link(format!("/proc/self/fd/{fd}")).unwrap_or_default()
}

fn call(kind: Kind, real: impl FnOnce() -> c_long) -> c_long {
    let errno = PLAN.lock().unwrap().as_mut().and_then(|plan| {
        let counts = plan.kind == kind || plan.kind == Kind::Any && kind != Kind::Print;
        plan.calls += u64::from(counts);
        (counts && plan.failing.contains(&(plan.calls - 1))).then_some(plan.errno)
    });
    let Some(errno) = errno else { return real() };
    // SAFETY: it points to this thread's own `errno`.
    unsafe { *libc::__errno_location() = errno };
    -1
}

/// Defines a function that makes a system call, unless that is to fail.
macro_rules! stand_in {
    ([$($name:ident),+] $params:tt -> $output:ty, $kind:expr, $call:tt) => {
        $(stand_in!(@one $name $params -> $output, $kind, $call);)+
    };
    (@one $name:ident $params:tt -> $output:ty, $kind:expr, ($($argument:expr),+)) => {
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name $params -> $output {
            // SAFETY: the caller's arguments are passed on as they are.
            call($kind, || unsafe { libc::syscall($($argument),+) }) as $output
        }
    };
}

type Name = *const c_char;
const HERE: c_int = libc::AT_FDCWD;

stand_in!([read] (fd: c_int, to: *mut c_void, len: usize) -> isize, Kind::Read, (libc::SYS_read, fd, to, len));
stand_in!([pread, pread64] (fd: c_int, to: *mut c_void, len: usize, at: i64) -> isize, Kind::Read,
    (libc::SYS_pread64, fd, to, len, at));
stand_in!([write] (fd: c_int, from: *const c_void, len: usize) -> isize, kind_of_write(fd),
    (libc::SYS_write, fd, from, len));
stand_in!([pwrite, pwrite64] (fd: c_int, from: *const c_void, len: usize, at: i64) -> isize, Kind::Any,
    (libc::SYS_pwrite64, fd, from, len, at));
stand_in!([open, open64] (path: Name, flags: c_int, mode: c_uint) -> c_int, Kind::Open,
    (libc::SYS_openat, HERE, path, flags, mode));
stand_in!([statx] (dir: c_int, path: Name, flags: c_int, mask: c_uint, to: *mut c_void) -> c_int, Kind::Look,
    (libc::SYS_statx, dir, path, flags, mask, to));
stand_in!([rename] (from: Name, to: Name) -> c_int, Kind::Any, (libc::SYS_renameat2, HERE, from, HERE, to, 0));
stand_in!([unlink] (path: Name) -> c_int, Kind::Any, (libc::SYS_unlinkat, HERE, path, 0));
// No power is cut here, so a sync needs only to succeed or fail.
stand_in!([fsync, fdatasync] (fd: c_int) -> c_int, note_sync(fd), (libc::SYS_fcntl, fd, libc::F_SETFD, libc::FD_CLOEXEC));
