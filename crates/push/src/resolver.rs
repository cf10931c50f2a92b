//! Looks names up, and gives the connector only public addresses.
//!
//! The address that is checked is thus the one that is dialled, however a name's answers change.

use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::task::{Context, Poll};

use hyper_util::client::legacy::connect::dns::Name;
use lanternpost_node::is_public;

type Addresses = std::vec::IntoIter<SocketAddr>;

#[derive(Clone)]
pub(crate) struct PublicResolver;

impl tower_service::Service<Name> for PublicResolver {
    type Response = Addresses;
    type Error = io::Error;
    type Future = Pin<Box<dyn Future<Output = io::Result<Addresses>> + Send>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, name: Name) -> Self::Future {
        Box::pin(async move {
            let all = tokio::net::lookup_host((name.as_str(), 0)).await?;
            match Vec::from_iter(all.filter(|it| is_public(it.ip()))) {
                public if public.is_empty() => Err(io::Error::other("it has no public address")),
                public => Ok(public.into_iter()),
            }
        })
    }
}
