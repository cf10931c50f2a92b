//! Second links from nodes whose links still work: a crossed dial, a restart that has yet to show, or a twin.
//!
//! A rival is not read unless the first link fails. Safety never rests on which one wins.

use std::collections::BTreeMap;

use lanternpost_replica::NodeId;

use super::link::{Link, name};
use super::stream::Scratch;

/// A rival is refused after this many rounds, which take over a second, and closed after as many more.
const ROUNDS: u32 = 25;

/// Each with how many rounds the first link has outlasted it.
#[derive(Default)]
pub(super) struct Rivals(BTreeMap<NodeId, (Link, u32)>);

impl Rivals {
    pub fn hold(&mut self, peer: NodeId, mut link: Link) {
        link.was_rival = true;
        self.0.insert(peer, (link, 0));
    }

    /// Ends a round. Returns those that are to replace links which have failed, and refuses those whose
    /// peers go on being heard.
    pub fn judge(
        &mut self,
        is_heard: impl Fn(NodeId) -> bool,
        scratch: &mut Scratch,
    ) -> Vec<(NodeId, Link)> {
        let heirs = self.0.extract_if(.., |peer, (_, rounds)| *rounds < ROUNDS && !is_heard(*peer));
        let heirs = heirs.map(|(peer, (link, _))| (peer, link)).collect();
        self.0.retain(|peer, (link, rounds)| {
            *rounds += 1;
            if *rounds == ROUNDS {
                let name = name(*peer);
                tracing::warn!("refused a second link from {name}, whose first still works");
                link.refuse(scratch);
            }
            *rounds < 2 * ROUNDS
        });
        heirs
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use anyhow::Result;
    use mio::{Events, Poll};

    use super::*;
    use crate::runtime::link::tests::pair;

    /// Whether the near end takes the far end's refusal for the sign of a twin.
    async fn shows_twin(has_crossed: bool) -> Result<bool> {
        let ((mut near, far), mut scratch) = (pair().await?, Scratch::new(1024));
        let (mut own, mut theirs) = (Rivals::default(), Rivals::default());
        theirs.hold(1, far);
        (0..ROUNDS).for_each(|_| assert!(theirs.judge(|_| true, &mut scratch).is_empty()));
        if has_crossed {
            own.hold(2, near);
            // The peer has died since it refused.
            near = own.judge(|_| false, &mut scratch).remove(0).1;
        }
        let (mut poll, mut events) = (Poll::new()?, Events::with_capacity(4));
        near.register(poll.registry(), 2)?;
        while near.read(&mut scratch, Instant::now(), |_, _| {}).is_ok() {
            poll.poll(&mut events, None)?;
            events.iter().for_each(|event| near.note(event));
        }
        Ok(near.is_refused)
    }

    #[tokio::test]
    async fn the_refusal_of_a_crossed_dial_shows_no_twin() -> Result<()> {
        assert_eq!((shows_twin(false).await?, shows_twin(true).await?), (true, false));
        Ok(())
    }
}
