//! The app's own rows in the device's encrypted storage.

use bytes::Bytes;
use lanternpost_client::{AppRow, Command, Error, Reply};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::device::{Device, ask};

const CLEARED_AT_ONCE: usize = 32;

/// One row, as last read or written. Any process may replace it, but only the version that it saw.
#[derive(Clone)]
pub(crate) struct Row {
    key: Bytes,
    seen: Option<Bytes>,
}

impl Row {
    pub(crate) async fn read<T: DeserializeOwned + Default>(
        device: &Device,
        key: &[u8],
    ) -> Result<(Self, T), Error> {
        let seen = get(device, key).await?;
        let value = seen.as_deref().map(decode).transpose()?.unwrap_or_default();
        Ok((Self { key: Bytes::copy_from_slice(key), seen }, value))
    }

    pub(crate) fn exists(&self) -> bool {
        self.seen.is_some()
    }

    /// Changes a row, starting over if another process changes it meanwhile.
    pub(crate) async fn update<T: Serialize + DeserializeOwned + Default + Clone + PartialEq, R>(
        device: &Device,
        key: &[u8],
        change: impl Fn(&mut T) -> Result<R, Error>,
    ) -> Result<R, Error> {
        loop {
            let (mut row, before) = Self::read::<T>(device, key).await?;
            let mut after = before.clone();
            let result = change(&mut after)?;
            if after == before || row.replace(device, &after, Vec::new()).await? {
                return Ok(result);
            }
        }
    }

    /// Deletes the row. False if another process has changed it since it was read.
    pub(crate) async fn delete(self, device: &Device) -> Result<bool, Error> {
        let (batch, expect) = (vec![(self.key.clone(), None)], Some((self.key, self.seen)));
        ask!(device, Command::AppWrite { expect, batch }, Reply::AppWritten(won) => won).await
    }

    /// Writes `value` and `also` together. False if another process got there first.
    pub(crate) async fn replace<T: Serialize>(
        &mut self,
        device: &Device,
        value: &T,
        mut also: Vec<AppRow>,
    ) -> Result<bool, Error> {
        // If the owner dies between the write and its answer, the write is repeated and fails. The
        // random tail then shows whose write it was.
        let written = Some(encode(&(value, rand::random::<u64>())));
        also.push((self.key.clone(), written.clone()));
        let expect = Some((self.key.clone(), self.seen.take()));
        let write = Command::AppWrite { expect, batch: also };
        let won = ask!(device, write, Reply::AppWritten(won) => won).await?;
        let won = won || get(device, &self.key).await? == written;
        self.seen = written;
        Ok(won)
    }
}

pub(super) async fn get(device: &Device, key: &[u8]) -> Result<Option<Bytes>, Error> {
    let rows = scan(device, key.to_vec().into(), [key, &[0]].concat().into(), false, 1).await?;
    Ok(rows.into_iter().next().map(|(_, value)| value))
}

pub(crate) fn scan(
    device: &Device,
    from: Bytes,
    to: Bytes,
    backward: bool,
    limit: usize,
) -> impl Future<Output = Result<Vec<(Bytes, Bytes)>, Error>> + use<> {
    ask!(device, Command::AppRead { from, to, backward, limit }, Reply::AppRows(rows) => rows)
}

pub(super) async fn clear(device: &Device, prefix: &[u8]) -> Result<(), Error> {
    let (from, to) = (Bytes::copy_from_slice(prefix), Bytes::from([prefix, &[u8::MAX]].concat()));
    loop {
        let rows = scan(device, from.clone(), to.clone(), false, CLEARED_AT_ONCE).await?;
        if rows.is_empty() {
            return Ok(());
        }
        let batch = rows.into_iter().map(|(key, _)| (key, None)).collect();
        device.call(Command::AppWrite { expect: None, batch }).await?;
    }
}

pub(crate) fn encode<T: Serialize>(value: &T) -> Bytes {
    postcard::to_stdvec(value).expect("rows fit in memory").into()
}

pub(super) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Error> {
    postcard::from_bytes(bytes).map_err(|cause| {
        Error::Invalid(format!(
            "the cache cannot be read ({cause}); delete the home's cache folder"
        ))
    })
}
