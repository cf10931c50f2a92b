//! The connection over which a follower carries out a node's operations on the ledger.
//!
//! The follower dials, as an operator. From then on the node asks, with many operations under way at
//! once. Each frame is a length, and then an operation or its result with that operation's number.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use lanternpost_backup::{Op, Reply};
use lanternpost_node::LedgerResult;
use lanternpost_wire::cbor;
use minicbor::{Decode, Encode};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;

use super::Store;

/// A node asks something at least this often.
pub(crate) const PULSE: Duration = Duration::from_secs(1);
/// A node that has asked nothing for this long is dialled again.
const SILENCE: Duration = Duration::from_secs(8);
/// How many frames may wait to be written.
const QUEUE: usize = 256;
/// Room for the names of ten million records.
const MAX_FRAME_BYTES: u32 = 256 << 20;

type Waiting = BTreeMap<u64, oneshot::Sender<LedgerResult>>;

/// The node's end.
pub(crate) struct Asker {
    frames: mpsc::Sender<(u64, Op)>,
    last_number: AtomicU64,
    /// `None` once the link has ended.
    waiting: Mutex<Option<Waiting>>,
}

/// Forgets an operation once no one waits for it.
struct Ticket<'a>(&'a Asker, u64);

impl Drop for Ticket<'_> {
    fn drop(&mut self) {
        self.0.take(self.1);
    }
}

impl Asker {
    /// Returns it, with the work that keeps it going. That ends when the link fails.
    pub fn on(
        stream: impl AsyncRead + AsyncWrite,
    ) -> (Arc<Self>, impl Future<Output = io::Result<()>>) {
        let ((frames, unsent), waiting) = (mpsc::channel(QUEUE), Mutex::new(Some(Waiting::new())));
        let asker = Arc::new(Self { frames, last_number: AtomicU64::new(0), waiting });
        (asker.clone(), async move {
            let (mut from, to) = tokio::io::split(stream);
            let hear = async {
                loop {
                    let (number, result): (u64, Result<Reply, String>) = read(&mut from).await?;
                    asker.take(number).map(|answer| answer.send(result));
                }
            };
            tokio::select! { ended = hear => ended, ended = write_all(to, unsent) => ended }
        })
    }

    /// Fails every operation that is under way, and all later ones.
    pub fn close(&self) {
        *self.waiting() = None;
    }

    pub async fn ask(&self, op: Op) -> LedgerResult {
        let (number, (answer, answered)) =
            (self.last_number.fetch_add(1, Relaxed), oneshot::channel());
        let _ticket = Ticket(self, number);
        let is_open = self.waiting().as_mut().map(|all| all.insert(number, answer)).is_some();
        let gone = || "its follower has gone".to_owned();
        if !is_open || self.frames.send((number, op)).await.is_err() {
            return Err(gone());
        }
        answered.await.map_err(|_| gone())?
    }

    fn take(&self, number: u64) -> Option<oneshot::Sender<LedgerResult>> {
        self.waiting().as_mut()?.remove(&number)
    }

    fn waiting(&self) -> MutexGuard<'_, Option<Waiting>> {
        self.waiting.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// The follower's end: carries out a node's operations until the link fails.
pub async fn serve(store: Arc<Store>, stream: impl AsyncRead + AsyncWrite) -> io::Result<()> {
    let ((mut from, to), (results, unsent)) = (tokio::io::split(stream), mpsc::channel(QUEUE));
    let hear = async {
        loop {
            // So no more are under way than the queue holds.
            let room = results.clone().reserve_owned().await.map_err(io::Error::other)?;
            let (number, op): (u64, Op) = timeout(SILENCE, read(&mut from)).await??;
            let store = store.clone();
            tokio::spawn(async move { room.send((number, store.run(op).await)) });
        }
    };
    tokio::select! { ended = hear => ended, ended = write_all(to, unsent) => ended }
}

async fn read<T: for<'a> Decode<'a, ()>>(from: &mut (impl AsyncRead + Unpin)) -> io::Result<T> {
    let (length, mut frame) = (from.read_u32().await?, Vec::new());
    if length > MAX_FRAME_BYTES {
        return Err(io::Error::other("a frame is too long"));
    }
    from.take(length.into()).read_to_end(&mut frame).await?;
    cbor::from_slice(&frame).map_err(io::Error::other)
}

async fn write_all<T: Encode<()>>(
    mut to: impl AsyncWrite + Unpin,
    mut unsent: mpsc::Receiver<T>,
) -> io::Result<()> {
    while let Some(value) = unsent.recv().await {
        let frame = cbor::to_vec(&value);
        let length = u32::try_from(frame.len()).map_err(io::Error::other)?;
        to.write_all(&[&length.to_be_bytes(), &frame[..]].concat()).await?;
        to.flush().await?;
    }
    Ok(())
}
