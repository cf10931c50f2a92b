//! A node's part in a backup: what follows its replies, in chunks.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use lanternpost_files::{PieceName, Task};
use lanternpost_node::NodeLane;
use lanternpost_node::backup::{Answering, Ask, Pin, Point, Reader};
use lanternpost_replica::{Export, ShardId};
use lanternpost_store::{OldHistory, OldSegment};
use lanternpost_wire::{Answer, Denial, Failure};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep_until, timeout};

use super::Shared;
use super::input::{visit_lanes, visit_shard};
use super::peer_check::Own;
use crate::control::{MAX_LINE_BYTES, Reply};

/// How many segments of old history one reply has. The follower copies those side by side.
const PAGE_SEGMENTS: usize = 16;

pub(super) async fn old_segments(shared: &Shared, shard: ShardId, first: u64) -> Result<Reply> {
    let page = move |node: &mut NodeLane| {
        node.host_mut().read(shard, |_, kv| {
            Reply::OldSegments(OldHistory::load(kv), OldSegment::page(first, PAGE_SEGMENTS, kv))
        })
    };
    visit_shard(shared, shard, page).await?.with_context(|| format!("it can't read shard {shard}"))
}

/// What an operator's connection is to be sent after the reply.
#[derive(Default)]
pub(super) enum Backup {
    #[default]
    Nothing,
    Answer(Vec<u8>),
    Export(Export),
}

impl Backup {
    pub async fn ask(&mut self, shared: &Arc<Shared>, ask: Ask) -> Result<()> {
        let own = shared.clone();
        let take = move |node: &mut NodeLane| {
            Own::by_map(node).check_backup(&own, ask.era());
            node.ask_for_backup(ask)
        };
        let answers = visit_lanes(shared, take).await?.into_iter();
        let answering = answers.reduce(Answering::join).context("a node has a lane")?;
        let most_bytes = shared.settings.limits.follower_bytes();
        *self = Self::Answer(
            spawn_blocking(move || lanternpost_wire::cbor::to_vec(&answering.run(most_bytes)))
                .await?,
        );
        Ok(())
    }

    pub async fn piece(&mut self, shared: &Shared, name: PieceName) -> Result<Reply> {
        let (done, result) = tokio::sync::oneshot::channel();
        shared.files.wait().run(Task::BackUp(name), |answer| drop(done.send(answer)));
        match result.await? {
            Ok(Answer::Piece(bytes)) => *self = Self::Answer(bytes.into()),
            Ok(Answer::MissingPieces(_)) => return Ok(Reply::Unreadable),
            Err(Failure::Denied(Denial::FileLost)) => return Ok(Reply::Lost),
            other => return Err(other.err().unwrap_or(Failure::Unknown).into()),
        }
        Ok(Reply::Done)
    }

    pub async fn pin(
        &mut self,
        shared: &Shared,
        shard: ShardId,
        reader: Reader,
        cut: Option<Point>,
    ) -> Result<Pin> {
        let export =
            visit_shard(shared, shard, move |node| node.export(shard, reader, cut)).await?;
        let (pin, export) = export
            .with_context(|| format!("it has no current replica of shard {shard} to copy"))?;
        *self = Self::Export(export);
        Ok(pin)
    }

    /// An export is its header, and then an answer to each question until the line closes. It goes at
    /// the rate of shard copies.
    pub async fn stream(
        &mut self,
        shared: &Shared,
        line: &mut (impl AsyncRead + AsyncWrite + Unpin),
        patience: Duration,
    ) -> Result<()> {
        let export = match std::mem::take(self) {
            Self::Nothing => return Ok(()),
            Self::Answer(answer) => return send(line, &answer, patience).await,
            Self::Export(export) => Arc::new(export),
        };
        send(line, &export.header(), patience).await?;
        let bytes_per_s = shared.settings.tuning.copy_bytes_per_s.max(1) as f64;
        loop {
            let (started, export) = (Instant::now(), export.clone());
            let question = timeout(patience, receive(line)).await??;
            let answer = spawn_blocking(move || export.answer(&question))
                .await?
                .inspect_err(|error| tracing::error!("a backup failed: {error}"))?;
            send(line, &answer, patience).await?;
            sleep_until(started + Duration::from_secs_f64(answer.len() as f64 / bytes_per_s)).await;
        }
    }
}

async fn receive(from: &mut (impl AsyncRead + Unpin)) -> Result<Vec<u8>> {
    let length = from.read_u32().await?;
    ensure!(u64::from(length) <= MAX_LINE_BYTES, "a backup's question is too long");
    let mut chunk = vec![0; length as usize];
    from.read_exact(&mut chunk).await?;
    Ok(chunk)
}

async fn send(to: &mut (impl AsyncWrite + Unpin), chunk: &[u8], patience: Duration) -> Result<()> {
    let send = async {
        to.write_u32(chunk.len() as u32).await?;
        to.write_all(chunk).await?;
        to.flush().await
    };
    Ok(timeout(patience, send).await??)
}
