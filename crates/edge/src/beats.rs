//! What the two ends of a link tell each other in their beats, as lines of JSON on its first stream.
//! An empty line repeats the last, so a long list of lost fronts is sent only when it changes.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use lanternpost_wire::{FrontId, NodeId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, ReadBuf};

use crate::carried::{Carried, Pipe};

const MAX_LINE_BYTES: usize = 64 * 1024;

/// What a front says.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FrontBeat {
    /// Which it is.
    pub front: FrontId,
    /// If the node is to ask the link's devices to leave: how many tunnels the front has, to all nodes.
    pub leaving: Option<u64>,
}

/// What a node says.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeBeat {
    /// Which it is.
    pub node: NodeId,
    /// Its zone, or nothing.
    pub zone: String,
    /// The other nodes that it has a link to, and does not hear.
    pub silent_nodes: Vec<NodeId>,
    /// How the fronts stand.
    pub fronts: OfFronts,
}

/// What a node says of all fronts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OfFronts {
    /// How many it hears that are not stopping.
    pub serving: u32,
    /// Those that are silent, or whose links have just ended.
    pub lost: Vec<FrontId>,
    /// The silent ones of those that it [watches over](crate::Attention::Mutual).
    pub missed: Vec<FrontId>,
}

pub(crate) struct Beats {
    stream: Carried,
    partial: Vec<u8>,
    last_heard: Vec<u8>,
    /// Whether the other end has been sent the present beat.
    pub is_told: bool,
}

impl Beats {
    pub fn new(stream: Carried) -> Self {
        Self { stream, partial: Vec::new(), last_heard: Vec::new(), is_told: false }
    }

    pub fn is_on(&self, pipe: &Arc<Pipe>) -> bool {
        Arc::ptr_eq(&self.stream.0, pipe)
    }

    /// It is left out if the last has yet to leave.
    pub fn say(&mut self, beat: &impl Serialize) -> io::Result<()> {
        let mut line = if self.is_told { Vec::new() } else { serde_json::to_vec(beat)? };
        line.push(b'\n');
        self.is_told |= self.stream.offer(&line);
        Ok(())
    }

    pub fn poll_next<B: DeserializeOwned>(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<B>> {
        loop {
            if let Some(end) = self.partial.iter().position(|it| *it == b'\n') {
                let line = self.partial.drain(..=end);
                if end > 0 {
                    self.last_heard = line.collect();
                }
                return Poll::Ready(Ok(serde_json::from_slice(&self.last_heard)?));
            }
            let mut buffer = [0; 256];
            let mut buffer = ReadBuf::new(&mut buffer);
            std::task::ready!(Pin::new(&mut self.stream).poll_read(cx, &mut buffer))?;
            if buffer.filled().is_empty() || self.partial.len() > MAX_LINE_BYTES {
                return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
            }
            self.partial.extend_from_slice(buffer.filled());
        }
    }
}
