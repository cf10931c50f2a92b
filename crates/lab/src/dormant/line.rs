//! One connection that is used for account after account, and that repeats each call until it is answered.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use lanternpost_client::Probe;
use lanternpost_crypto::SigningKey;
use lanternpost_identity::AccountId;
use lanternpost_wire::{Answer, ClusterFile, ERA_SHIFT, Failure, Request, StaleReason};
use rand::seq::IndexedRandom;
use tokio::time::{sleep, timeout};

use super::Founder;

/// How long one node may take over a call before another is asked.
const TRY_TIMEOUT: Duration = Duration::from_secs(30);
/// How long all tries of a call may take.
const CALL_TIMEOUT: Duration = Duration::from_secs(300);
const REDIAL_PAUSE: Duration = Duration::from_millis(200);

pub(crate) struct Line {
    cluster: Arc<ClusterFile>,
    /// The connection, and the account that it is signed in to.
    open: Option<(Probe, Option<AccountId>)>,
    /// The cluster's era, as of the last sign-in.
    era: u64,
}

/// An account, and the key of one of its devices.
pub(crate) type Caller<'a> = Option<(AccountId, &'a SigningKey)>;

impl Line {
    pub fn new(cluster: Arc<ClusterFile>) -> Self {
        Self { cluster, open: None, era: 0 }
    }

    /// How often the cluster has been restored, as it tells one of its accounts.
    pub async fn restores(&mut self, founder: &Founder) -> Result<u64> {
        self.call(founder.caller(), Request::Facts { account: founder.account, after: 0 }).await?;
        Ok(self.era >> ERA_SHIFT)
    }

    /// Makes a call that is safe to repeat: as `caller`, or with `None` as anyone. A denial is an error.
    pub async fn call(&mut self, caller: Caller<'_>, request: Request) -> Result<Answer> {
        let tries = async {
            loop {
                let tried = timeout(TRY_TIMEOUT, self.try_call(caller, request.clone())).await;
                match tried.unwrap_or(Err(Failure::Unknown)) {
                    // An earlier try of a group's first record still waits for the ledger.
                    Ok(Answer::Stale(stale))
                        if stale.reason == StaleReason::Heads && stale.generation == 0 =>
                    {
                        sleep(REDIAL_PAUSE).await;
                    }
                    Ok(answer) => return Ok(answer),
                    Err(Failure::Denied(denial)) => bail!(denial),
                    Err(Failure::Unavailable { why, retry_ms }) => {
                        tracing::debug!(%why, retry_ms, "a call is retried");
                        sleep(Duration::from_millis(retry_ms.into())).await;
                    }
                    Err(Failure::Unknown | Failure::Unwritten(_)) => {
                        self.open = None;
                        sleep(REDIAL_PAUSE).await;
                    }
                }
            }
        };
        let silent = || format!("the cluster did not take a call in {CALL_TIMEOUT:?}");
        timeout(CALL_TIMEOUT, tries).await.with_context(silent)?
    }

    async fn try_call(&mut self, caller: Caller<'_>, request: Request) -> Result<Answer, Failure> {
        let (probe, signed_in) = match &mut self.open {
            Some(open) => open,
            closed => {
                let node = self.cluster.nodes.choose(&mut rand::rng()).ok_or(Failure::Unknown)?;
                let probe = Probe::connect(&self.cluster, &node.addr).await;
                closed.insert((probe.map_err(|_| Failure::Unknown)?, None))
            }
        };
        if let Some((account, key)) = caller.filter(|(account, _)| *signed_in != Some(*account)) {
            *signed_in = None;
            if let Answer::Welcome(welcome) = probe.sign_in(account, key).await? {
                self.era = welcome.era;
            }
            *signed_in = Some(account);
        }
        probe.call(request).await
    }
}
