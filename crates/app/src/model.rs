//! For tests: the app's own code on a model of the device.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use lanternpost_client::{AccountId, Command, DeviceId, Error, Membership, MessageId, Reply};
use lanternpost_platform::spawn;
use tokio::sync::{OnceCell, mpsc, oneshot, watch};

use crate::App;
use crate::device::{Answer, Device, DeviceStatus, Handle};

struct Model(mpsc::UnboundedSender<(Command, oneshot::Sender<Result<Reply, Error>>)>);

impl Handle for Model {
    fn submit(&self, command: Command, _: Option<MessageId>, _: Duration) -> Answer {
        let (caller, reply) = oneshot::channel();
        self.0.send((command, caller)).ok();
        Box::pin(async { reply.await.unwrap_or(Err(Error::Closed)) })
    }

    fn close(&self) -> BoxFuture<'_, ()> {
        Box::pin(async {})
    }
}

impl Device {
    /// A device whose commands are answered by `answer`, each in a task of its own.
    pub(crate) fn answered_by<F>(answer: impl Fn(Command) -> F + Send + 'static) -> Self
    where
        F: Future<Output = Result<Reply, Error>> + Send + 'static,
    {
        let (calls, mut queue) = mpsc::unbounded_channel();
        let (model, (beat, device_status)) = (Model(calls), watch::channel(DeviceStatus::fresh()));
        spawn(async move {
            let _beat = beat;
            while let Some((command, caller)) = queue.recv().await {
                let reply = answer(command);
                spawn(async move { drop(caller.send(reply.await)) });
            }
        });
        Self::new(model, device_status, App::TIMEOUT)
    }
}

/// An app whose rows are kept in memory, and whose other commands go to `answer`.
pub(crate) fn app(
    home: &Path,
    answer: impl Fn(Command) -> Result<Reply, Error> + Send + Sync + 'static,
) -> App {
    let rows = Mutex::new(BTreeMap::<Bytes, Bytes>::new());
    let device = Device::answered_by(move |command| {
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
    App { device, home: crate::native::Folder::at(home), me, index, warned, is_aside, syncs: false }
}

pub(crate) fn status(account_current: bool) -> lanternpost_client::Status {
    lanternpost_client::Status {
        account: Default::default(),
        device: Default::default(),
        name: "ada".into(),
        epoch: 0,
        root: Default::default(),
        members: Vec::new(),
        key_check: None,
        grant: 2,
        revoke: 1,
        current: account_current,
        account_current,
        removed: false,
        removed_by: Vec::new(),
        barred_by: None,
        removing: false,
        unwritten: Vec::new(),
        closed: false,
        suspended: false,
    }
}
