//! Talks to the store with a holder's keys, and without a device.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use lanternpost_client::Probe;
use lanternpost_identity::{AccountId, EpochId, Fact, HolderKeys, OwnSecrets};
use lanternpost_wire::limits::{MAX_SECRETS_ASKED, PAGE_ENTRIES};
use lanternpost_wire::{
    Answer, ChatId, ClusterFile, End, Failure, Filter, Read, Request, Stored, Welcome,
};

const TRIES: usize = 100;

/// A signed-in connection.
pub(crate) struct Holder {
    probe: Probe,
    account: AccountId,
    pub welcome: Welcome,
}

impl Holder {
    pub async fn sign_in(
        cluster: &ClusterFile,
        node: usize,
        account: AccountId,
        keys: &HolderKeys,
    ) -> Result<Self> {
        let mut probe =
            Probe::connect(cluster, &cluster.nodes[node % cluster.nodes.len()].addr).await?;
        match probe.sign_in(account, keys.signing()).await? {
            Answer::Welcome(welcome) => Ok(Self { probe, account, welcome }),
            other => bail!("a sign-in was answered {other:?}"),
        }
    }

    /// Makes a call that is safe to repeat, until it is answered or denied.
    pub async fn ask(&mut self, request: Request) -> Result<Answer> {
        for _ in 0..TRIES {
            match self.probe.call(request.clone()).await {
                Err(Failure::Unavailable { .. } | Failure::Unknown) => {}
                result => return Ok(result?),
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        bail!("the store stays unavailable")
    }

    /// The account's facts after the first `after`.
    pub async fn facts(&mut self, mut after: u64) -> Result<Vec<Fact>> {
        let mut facts = Vec::new();
        loop {
            let Answer::Facts(page) =
                self.ask(Request::Facts { account: self.account, after }).await?
            else {
                bail!("not a page of facts");
            };
            facts.extend(page.facts);
            if !page.more {
                return Ok(facts);
            }
            ensure!(page.next > after, "a page of facts does not advance past {after}");
            after = page.next;
        }
    }

    pub async fn secrets(&mut self, facts: &[Fact]) -> Result<Vec<(EpochId, OwnSecrets)>> {
        let mut all = Vec::new();
        while all.len() < facts.len() {
            let epochs = facts[all.len()..].iter().take(MAX_SECRETS_ASKED).map(Fact::id).collect();
            match self.ask(Request::Secrets(epochs)).await? {
                Answer::Secrets(secrets) if !secrets.is_empty() => all.extend(secrets),
                _ => bail!("the store lacks a fact's secrets"),
            }
        }
        Ok(all)
    }

    /// All that the account may read of a conversation.
    pub async fn entries(&mut self, chat: ChatId) -> Result<Vec<Stored>> {
        let (mut entries, mut after) = (Vec::new(), 0);
        loop {
            let read = Read {
                chat,
                after,
                until: u64::MAX,
                from: End::Oldest,
                filter: Filter::All,
                limit: PAGE_ENTRIES,
                bytes: None,
            };
            let Answer::Page(page) = self.ask(Request::Read(read)).await? else {
                bail!("not a page")
            };
            entries.extend(page.entries);
            if page.until >= page.head {
                return Ok(entries);
            }
            ensure!(page.until > after, "a page of {chat} does not advance past {after}");
            after = page.until;
        }
    }
}
