//! A bare connection, for tests and tools that speak the protocol themselves.

use lanternpost_crypto::SigningKey;
use lanternpost_identity::AccountId;
use lanternpost_wire::{
    Answer, Binding, Call, ClusterFile, Failure, FromNode, Request, SignIn, encode,
};
use tokio::sync::mpsc;

use super::link;
use crate::{Error, Input, LinkId};

/// One connection to one node. It makes one call at a time, ignores notices, and retries nothing.
#[derive(Debug)]
pub struct Probe {
    outbound: mpsc::UnboundedSender<link::Outbound>,
    inbound: mpsc::Receiver<Box<Input>>,
    binding: Binding,
    calls: u64,
}

impl Probe {
    /// Connects to the node at `addr`.
    pub async fn connect(cluster: &ClusterFile, addr: &str) -> Result<Self, Error> {
        let ((outbound, frames), (inputs, mut inbound)) =
            (mpsc::unbounded_channel(), mpsc::channel(64));
        lanternpost_platform::spawn(link::run(
            LinkId(0),
            addr.to_owned().into(),
            Some(link::trust(cluster)?),
            Default::default(),
            frames,
            inputs,
            link::Obstacle::default(),
        ));
        while let Some(input) = inbound.recv().await {
            if let Input::Connected(_, binding) = *input {
                return Ok(Self { outbound, inbound, binding, calls: 0 });
            }
        }
        Err(Error::invalid(format!("no node of this cluster answers at {addr}")))
    }

    /// Proves `key`, and answers as the node did.
    pub async fn sign_in(
        &mut self,
        account: AccountId,
        key: &SigningKey,
    ) -> Result<Answer, Failure> {
        self.call(Request::SignIn(SignIn::new(account, key, &self.binding))).await
    }

    /// Asks, and waits for the answer. A connection that closes first gives [`Failure::Unknown`].
    pub async fn call(&mut self, request: Request) -> Result<Answer, Failure> {
        self.calls += 1;
        let frame = encode(&Call::new(self.calls, request));
        self.outbound
            .send(link::Outbound { frame, is_unhurried: false })
            .map_err(|_| Failure::Unknown)?;
        loop {
            match *self.inbound.recv().await.ok_or(Failure::Unknown)? {
                Input::Frame(_, FromNode::Answer { id, result }) if id == self.calls => {
                    return result;
                }
                _ => {}
            }
        }
    }
}
