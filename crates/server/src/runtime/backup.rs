//! A node's part in a backup.

use std::collections::BTreeMap;
use std::sync::mpsc;
use std::time::Duration;

use anyhow::{Context, Result};
use lanternpost_replica::{Export, Role, ShardId, ShardStatus, Status};
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until, timeout};

use super::{Input, Shared};

type Pins = (Vec<ShardStatus>, BTreeMap<ShardId, Export>);

/// What one operator's connection holds.
#[derive(Default)]
pub(super) struct Backup {
    /// Takes the place for the pins, if the core is still frozen.
    frozen: Option<mpsc::Sender<oneshot::Sender<Pins>>>,
    pinned: BTreeMap<ShardId, Export>,
    chosen: Option<Export>,
}

impl Backup {
    /// Returns once the core stands still. It thaws by itself before its peers would miss it.
    pub async fn freeze(&mut self, shared: &Shared) -> Result<()> {
        let at_most = Duration::from_millis(shared.settings.tuning.silence_ms / 2);
        let (pin, pin_asked) = mpsc::channel::<oneshot::Sender<Pins>>();
        let (frozen, has_frozen) = oneshot::channel();
        shared.core.send(Input::Visit(Box::new(move |node| {
            frozen.send(()).ok();
            if let Ok(answer) = pin_asked.recv_timeout(at_most) {
                let Status { node: me, shards: replicas, .. } = node.host().status();
                let led = replicas
                    .iter()
                    .filter(|replica| replica.role == Role::Leader)
                    .map(|replica| replica.shard);
                let serving: Vec<ShardId> =
                    led.filter(|&shard| node.host().leader(shard) == Some(me)).collect();
                let pins = serving
                    .into_iter()
                    .filter_map(|shard| Some((shard, node.host_mut().export(shard)?)))
                    .collect();
                answer.send((replicas, pins)).ok();
            }
        })));
        self.frozen = Some(pin);
        Ok(has_frozen.await?)
    }

    /// Returns the state of each replica, less those of leaders that could not be pinned.
    pub async fn pin(&mut self) -> Result<Vec<ShardStatus>> {
        let (answer, answered) = oneshot::channel();
        self.frozen.take().map(|frozen| frozen.send(answer));
        let mut replicas;
        (replicas, self.pinned) = answered
            .await
            .ok()
            .context("the nodes were too slow to answer the operator; run this nearer to them")?;
        replicas.retain(|replica| {
            replica.role != Role::Leader || self.pinned.contains_key(&replica.shard)
        });
        Ok(replicas)
    }

    pub fn choose(&mut self, shard: ShardId) -> Result<()> {
        self.chosen = Some(self.pinned.remove(&shard).context("that shard is not pinned here")?);
        Ok(())
    }

    /// Sends the chosen shard, if any, at the rate of shard copies.
    pub async fn stream(
        &mut self,
        shared: &Shared,
        to: &mut (impl AsyncWrite + Unpin),
        patience: Duration,
    ) -> Result<()> {
        let Some(mut export) = self.chosen.take() else { return Ok(()) };
        let bytes_per_s = shared.settings.tuning.copy_bytes_per_s.max(1) as f64;
        loop {
            let started = Instant::now();
            let chunk;
            (chunk, export) = tokio::task::spawn_blocking(move || {
                (export.find(|chunk| !chunk.as_ref().is_ok_and(|chunk| chunk.is_empty())), export)
            })
            .await?;
            let chunk = chunk
                .transpose()
                .inspect_err(|error| tracing::error!("a backup failed: {error}"))?
                .unwrap_or_default();
            let send = async {
                to.write_u32(chunk.len() as u32).await?;
                to.write_all(&chunk).await?;
                to.flush().await
            };
            timeout(patience, send).await??;
            if chunk.is_empty() {
                return Ok(());
            }
            sleep_until(started + Duration::from_secs_f64(chunk.len() as f64 / bytes_per_s)).await;
        }
    }
}
