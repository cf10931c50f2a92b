//! For tests: the app's own code on a model of the device.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use lanternpost_client::{AccountId, Command, DeviceId, Error, Membership, Reply};
use tokio::sync::OnceCell;

use crate::App;
use crate::device::Device;

/// An app whose rows are kept in memory, and whose other commands go to `answer`.
pub(crate) fn app(
    home: &Path,
    answer: impl Fn(Command) -> Result<Reply, Error> + Send + Sync + 'static,
) -> App {
    let rows = Mutex::new(BTreeMap::<Bytes, Bytes>::new());
    let device = Device::answered_by(home, move |command| {
        let mut rows = rows.lock().unwrap();
        std::future::ready(match command {
            Command::AppRead { from, to, backward, limit } => {
                let mut range = rows.range(from..to);
                let next = || if backward { range.next_back() } else { range.next() };
                let read = std::iter::from_fn(next).take(limit);
                Ok(Reply::AppRows(read.map(|(key, value)| (key.clone(), value.clone())).collect()))
            }
            Command::AppWrite { expect, batch } => {
                let won = expect.is_none_or(|(key, seen)| rows.get(&key) == seen.as_ref());
                for (key, value) in batch.into_iter().filter(|_| won) {
                    rows.remove(&key);
                    rows.extend(value.map(|value| (key, value)));
                }
                Ok(Reply::AppWritten(won))
            }
            command => answer(command),
        })
    });
    let me =
        Membership { account: AccountId([1; 32]), device: DeviceId::default(), name: "ada".into() };
    let (me, (index, warned, is_aside)) = (Arc::new(OnceCell::from(me)), Default::default());
    App { device, home: home.into(), me, index, warned, is_aside, syncs: false }
}
