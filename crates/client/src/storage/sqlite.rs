//! A device's home folder: `vault.db`, and `cache/cache.db`, which may be deleted.
//!
//! Every value is encrypted and bound to its key. Keys are in the clear; they hold the ids and
//! positions that the cluster sees anyway.
//!
//! Damage to SQLite's index would hide rows, and nothing authenticates that. So each file has two
//! indexes of its keys, and a row counts as absent only if both say so.

#[cfg(not(target_family = "wasm"))]
mod folder;
mod generation;
#[cfg(not(target_family = "wasm"))]
mod rekey;

/// In a browser, SQLite's default file system needs no folders, and admits one worker at a time.
#[cfg(target_family = "wasm")]
mod folder {
    pub(super) struct Lock;

    pub(super) fn claim(_: &std::path::Path) -> Result<Lock, crate::Error> {
        Ok(Lock)
    }
}

use std::ops::{Bound, RangeBounds};
use std::path::{Path, PathBuf};

use lanternpost_crypto::Secret;
use rusqlite::{Connection, ErrorCode, OptionalExtension, params};

use self::generation::GENERATION;
use super::{Batch, Direction, Range, Rows, Space, Storage};
use crate::Error;

/// A file's `user_version`: 1 from 0.2.0, 2 from 0.3.0 and 3 from 0.4.0. Those are read as they are,
/// but their programs must not read what has been written since, and refuse a higher number.
const FORMAT: i64 = 4;

/// Sorts below every key that a device uses. Its value ties a cache to its vault.
const STAMP: &[u8] = b"";

/// One process owns the files, so SQLite needs no shared memory, and every commit is synced. On
/// macOS only `fullfsync` reaches the disk itself.
const SETUP: &str = "PRAGMA locking_mode = EXCLUSIVE;
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = FULL;
    PRAGMA fullfsync = ON;
    PRAGMA cache_size = -16384;";

const SCHEMA: &str = "BEGIN;
    CREATE TABLE kv (key BLOB NOT NULL UNIQUE, value BLOB NOT NULL);
    CREATE UNIQUE INDEX twin ON kv (key);
    PRAGMA user_version = 4;
    COMMIT;";

/// The index that SQLite makes for `UNIQUE`. Reads and deletions go by it.
const INDEX: &str = "sqlite_autoindex_kv_1";
/// The second one, which a file of version 0.2.0 gets when it is first opened.
const TWIN: &str = "twin";

const ROWS_AT_ONCE: usize = 1024;

const VAULT: &str = "vault.db";
const CACHE: &str = "cache/cache.db";
const CACHE_CURE: &str =
    " (if you move the cache folder out of the closed home, it is rebuilt from the cluster)";

/// Durable, encrypted storage in a folder, locked for as long as this value lives.
pub struct HomeStorage {
    dir: PathBuf,
    files: [Database; 2],
    _lock: folder::Lock,
}

struct Database {
    path: PathBuf,
    connection: Connection,
    key: Secret,
    format: i64,
}

impl HomeStorage {
    /// Opens or creates the home in `dir`, encrypted under `key`.
    pub fn open(dir: &Path, key: &Secret) -> Result<Self, Error> {
        let lock = folder::claim(dir)?;
        let [mut vault, mut cache] = open_files(dir, [VAULT, CACHE].map(|it| dir.join(it)), key)?;
        generation::check(&mut vault, &mut cache)?;
        Ok(Self { dir: dir.to_owned(), files: [vault, cache], _lock: lock })
    }

    /// Copies every row into a new home, which may have another key, and closes both.
    pub fn copy_into(self, mut other: Self) -> Result<(), Error> {
        self.copy(&mut other.files)
    }

    fn copy(&self, copies: &mut [Database; 2]) -> Result<(), Error> {
        for (space, copy) in [Space::Vault, Space::Cache].into_iter().zip(copies) {
            copy.set_generation(self.files[space as usize].generation()?)?;
            let mut start = Bound::Unbounded;
            loop {
                let range = (start.as_ref().map(Vec::as_slice), Bound::Unbounded);
                let rows = self.scan(space, range, Direction::Forward, ROWS_AT_ONCE)?;
                let Some((last, _)) = rows.last() else { break };
                start = Bound::Excluded(last.clone());
                let batch = rows.into_iter().map(|(key, value)| (key, Some(value))).collect();
                copy.write(batch).map_err(|cause| copy.failed(cause))?;
            }
        }
        Ok(())
    }
}

fn open_files(
    dir: &Path,
    [vault, cache]: [PathBuf; 2],
    key: &Secret,
) -> Result<[Database; 2], Error> {
    let mut vault = Database::open(vault, key.derive("lanternpost vault", &[]))?;
    let stamp = vault.stamp(|| {
        Error::invalid(format!("the key or passphrase does not open {}", dir.display()))
    })?;
    let cache_key = key.derive("lanternpost cache", &[&stamp]);
    let mut cache = Database::open(cache, cache_key)?;
    cache.stamp(|| {
        Error::invalid(format!("{}/cache belongs to another device; delete it", dir.display()))
    })?;
    vault.raise_format()?;
    cache.raise_format()?;
    Ok([vault, cache])
}

impl Storage for HomeStorage {
    fn get(&self, space: Space, key: &[u8]) -> Result<Option<Vec<u8>>, Error> {
        let file = &self.files[space as usize];
        file.read(key)?.map(|sealed| file.decrypt(key, &sealed)).transpose()
    }

    fn scan(
        &self,
        space: Space,
        range: Range<'_>,
        direction: Direction,
        limit: usize,
    ) -> Result<Rows, Error> {
        let file = &self.files[space as usize];
        let hidden = usize::from(RangeBounds::<[u8]>::contains(&range, &GENERATION[..]));
        file.select(range, direction, limit.saturating_add(hidden))?
            .into_iter()
            .filter(|(key, _)| *key != GENERATION)
            .take(limit)
            .map(|(key, sealed)| file.decrypt(&key, &sealed).map(|value| (key, value)))
            .collect()
    }

    fn commit(&mut self, space: Space, batch: Batch) -> Result<(), Error> {
        let file = &mut self.files[space as usize];
        file.write(batch).map_err(|cause| file.failed(cause))
    }

    fn scrub(&mut self) -> Result<(), Error> {
        let vault = &self.files[Space::Vault as usize];
        let rewrite = "VACUUM; PRAGMA wal_checkpoint(TRUNCATE);";
        vault.connection.execute_batch(rewrite).map_err(|cause| vault.failed(cause))
    }

    fn location(&self) -> String {
        self.dir.display().to_string()
    }
}

impl Database {
    fn open(path: PathBuf, key: Secret) -> Result<Self, Error> {
        let prepare = || {
            // SQLite reads a path that starts with `file:` as a URI.
            let connection = Connection::open(Path::new(".").join(&path))?;
            connection.set_prepared_statement_cache_capacity(48);
            connection.execute_batch(SETUP)?;
            let format: i64 =
                connection.pragma_query_value(None, "user_version", |row| row.get(0))?;
            if format == 0 {
                connection.execute_batch(SCHEMA)?;
                return Ok((connection, FORMAT));
            }
            if format <= FORMAT {
                let twin = format!("CREATE UNIQUE INDEX IF NOT EXISTS {TWIN} ON kv (key)");
                connection.execute_batch(&twin)?;
            }
            Ok::<_, rusqlite::Error>((connection, format))
        };
        let (connection, format) = prepare().map_err(|cause| Error::disk(path.display(), cause))?;
        if format > FORMAT {
            return Err(Error::Upgrade);
        }
        Ok(Self { path, connection, key, format })
    }

    /// Shuts earlier versions out of the file.
    fn raise_format(&mut self) -> Result<(), Error> {
        if self.format < FORMAT {
            let raised = self.connection.pragma_update(None, "user_version", FORMAT);
            raised.map_err(|cause| self.failed(cause))?;
            self.format = FORMAT;
        }
        Ok(())
    }

    /// The file's random stamp, written on first use. Reading it proves the key.
    fn stamp(&mut self, wrong_key: impl FnOnce() -> Error) -> Result<Vec<u8>, Error> {
        if let Some(sealed) = self.read(STAMP)? {
            return self.key.decrypt(STAMP, &sealed).ok_or_else(wrong_key);
        }
        let stamp = rand::random::<[u8; 16]>().to_vec();
        let batch = Batch::from([(STAMP.to_vec(), Some(stamp.clone()))]);
        self.write(batch).map_err(|cause| self.failed(cause))?;
        Ok(stamp)
    }

    fn read(&self, key: &[u8]) -> Result<Option<Vec<u8>>, Error> {
        let find = |index| {
            let sql = format!("SELECT value FROM kv INDEXED BY {index} WHERE key = ?1");
            (self.connection.prepare_cached(&sql))
                .and_then(|mut select| select.query_row([key], |row| row.get(0)).optional())
                .map_err(|cause| self.failed(cause))
        };
        match find(INDEX)? {
            None if find(TWIN)?.is_some() => Err(self.damaged()),
            found => Ok(found),
        }
    }

    fn select(&self, range: Range<'_>, direction: Direction, limit: usize) -> Result<Rows, Error> {
        let (from, start) = match range.0 {
            Bound::Included(start) => (">=", start),
            Bound::Excluded(start) => (">", start),
            Bound::Unbounded => (">", STAMP),
        };
        let (until, end) = match range.1 {
            Bound::Included(end) => ("<=", Some(end)),
            Bound::Excluded(end) => ("<", Some(end)),
            Bound::Unbounded => ("IS NOT", None),
        };
        let order = match direction {
            Direction::Forward => "ASC",
            Direction::Backward => "DESC",
        };
        let scan = |index, value| {
            // With a bound `LIMIT`, SQLite would compile the statement again on every use.
            let sql = format!(
                "SELECT key, {value} FROM kv INDEXED BY {index}
                 WHERE key {from} ?1 AND key {until} ?2 ORDER BY key {order}"
            );
            let mut select = self.connection.prepare_cached(&sql)?;
            let rows = select.query_map(params![start, end], |row| row.try_into())?;
            rows.take(limit).collect::<rusqlite::Result<Rows>>()
        };
        let found = scan(INDEX, "value").map_err(|cause| self.failed(cause))?;
        let listed = scan(TWIN, "x''").map_err(|cause| self.failed(cause))?;
        let agree = found.iter().map(|(key, _)| key).eq(listed.iter().map(|(key, _)| key));
        if agree { Ok(found) } else { Err(self.damaged()) }
    }

    fn write(&mut self, batch: Batch) -> rusqlite::Result<()> {
        let transaction = self.connection.transaction()?;
        {
            let mut put = transaction.prepare_cached(
                "INSERT INTO kv VALUES (?1, ?2) ON CONFLICT (key) DO UPDATE SET value = ?2",
            )?;
            let mut delete = transaction
                .prepare_cached(&format!("DELETE FROM kv INDEXED BY {INDEX} WHERE key = ?1"))?;
            let mut rng = rand::rng();
            for (key, value) in batch {
                match value {
                    Some(value) => {
                        put.execute([&key, &self.key.encrypt(&key, &value, &mut rng)])?
                    }
                    None => delete.execute([&key])?,
                };
            }
        }
        transaction.commit()
    }

    fn decrypt(&self, key: &[u8], sealed: &[u8]) -> Result<Vec<u8>, Error> {
        self.key.decrypt(key, sealed).ok_or_else(|| self.damaged())
    }

    fn damaged(&self) -> Error {
        let cure = if self.path.ends_with(CACHE) { CACHE_CURE } else { "" };
        Error::disk(self.path.display(), format!("a record is damaged{cure}"))
    }

    fn failed(&self, cause: rusqlite::Error) -> Error {
        match cause.sqlite_error_code() {
            // A write can break a constraint only if the two indexes differ.
            Some(ErrorCode::DatabaseCorrupt | ErrorCode::ConstraintViolation) => self.damaged(),
            _ => Error::disk(self.path.display(), cause),
        }
    }
}
