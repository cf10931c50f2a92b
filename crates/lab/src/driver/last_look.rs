//! The drain's comparison of one user's devices, with each other and with the store.
//!
//! Each device syncs once, and must then hold every fact that the store had before. A device that was
//! away may still bring a rotation that it signed long ago, so all stay connected, and must come to
//! agree with no further sync.

use std::collections::HashSet;
use std::time::Duration;

use anyhow::{Result, ensure};
use lanternpost_identity::{Change, Fact, FactId};
use tokio::time::timeout;

use super::Crowd;
use super::operate::{catch_up, persist};
use super::play::AGREE_US;
use super::puppet::Puppet;
use crate::User;
use crate::record::Comparison;
use crate::scenario::probe::Holder;

/// How long one node is given to list an account's facts, before another is asked.
const ASKING: Duration = Duration::from_secs(10);

impl Crowd {
    /// Has each of a user's member devices catch up, and compares them.
    pub(super) async fn last_look(&self, user: User) -> Result<Comparison> {
        let devices = self.person(user).devices.iter().map(|&device| (device, self.puppet(device)));
        let members: Vec<_> = devices.filter(|(_, puppet)| puppet.is_member()).collect();
        let Some(&(_, witness)) = members.first() else {
            return Ok(self.compare(user, |_| true).await);
        };
        // A device may give back facts that a restore has lost.
        let mut known: HashSet<_> =
            self.stored_facts(witness).await?.iter().map(Fact::id).collect();
        for (_, puppet) in &members {
            known.extend(puppet.client.secrets().await?.facts);
        }

        let (mut holds, mut amiss) = (Vec::new(), Vec::new());
        for &(device, puppet) in &members {
            let stored = self.stored_facts(witness).await?;
            let hold = puppet.hold();
            catch_up(puppet).await;
            let held: HashSet<FactId> = puppet.client.secrets().await?.facts.into_iter().collect();
            // Staying connected must not make up for a sync that left a message out.
            hold.end_shows();
            holds.push(hold);
            let lacking = stored.iter().filter(|fact| !held.contains(&fact.id())).count();
            if lacking > 0 {
                amiss
                    .push(format!("device {device} ended its sync without {lacking} stored facts"));
            }
        }
        let due_us = self.stage.clock.now_us() + AGREE_US;
        let comparison = loop {
            let comparison = self.compare(user, |_| true).await;
            if comparison.agrees() || comparison.at_us >= due_us {
                break comparison;
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        };

        let mut late = self.stored_facts(witness).await?;
        late.retain(|fact| !known.contains(&fact.id()));
        let is_rotation = |fact: &Fact| matches!(fact.change(), Some(Change::EpochRotated));
        if late.len() > members.len() || !late.iter().all(is_rotation) {
            let changes: Vec<_> = late.iter().map(Fact::change).collect();
            amiss.push(format!("the account did not come to rest: {changes:?}"));
        }
        Ok(Comparison { amiss, ..comparison })
    }

    /// The facts that the store has of a device's account, read over a connection of the lab's own.
    async fn stored_facts(&self, puppet: &Puppet) -> Result<Vec<Fact>> {
        let secrets = &puppet.client.secrets().await?;
        let mut node = puppet.log.lock().device as usize;
        let read = |node| async move {
            let (account, keys) = (secrets.account, secrets.keyring.keys());
            let mut holder = Holder::sign_in(&puppet.cluster, node, account, keys).await?;
            ensure!(holder.welcome.current, "the node has no majority");
            holder.facts(0).await
        };
        let attempt = || {
            node += 1;
            let reading = timeout(ASKING, read(node));
            async { reading.await? }
        };
        Ok(persist("reading an account's facts", attempt).await)
    }
}
