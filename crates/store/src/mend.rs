//! Makes shards fit together again when a restore lacks the last commands of some.
//!
//! A backup goes on without a shard that has no leader. The others may then hold effects whose
//! causes were lost with it. A cause that the effect names is made again. A receipt for something
//! that may be lost is dropped, so that the work is done again.

use lanternpost_replica::ShardId;

use crate::{Claim, Command};

/// What a restore must do about a command that may rest on a lost one.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Mend {
    /// It must be left out.
    pub is_dropped: bool,
    /// What came before it at other shards. Each is safe to repeat.
    pub causes: Vec<Command>,
}

impl Mend {
    /// For an encoded command, when the shards in `behind` may have lost some.
    pub fn of(command: &[u8], behind: &[ShardId]) -> Self {
        let Ok((_, command)) = Command::decode(command) else { return Self::default() };
        let after = |causes| Self { is_dropped: false, causes };
        let dropped = |is_dropped| Self { is_dropped, causes: Vec::new() };
        match command {
            // Unless it is registered, no later removal would reach this shard.
            Command::SetDeviceSets { shard: at, device_sets, .. } => after(
                device_sets
                    .iter()
                    .map(|&(account, _)| Command::Reregister { account, at })
                    .collect(),
            ),
            Command::Create { account, fact, .. } => {
                let name = fact.name().map(|name| Claim::Name(name.to_owned()));
                let claims = name.into_iter().chain(Claim::recovery_in(&fact));
                after(claims.map(|claim| Command::Reclaim { claim, account }).collect())
            }
            Command::Submit { account, facts } | Command::Admit { account, facts, .. } => {
                let claims = facts.iter().filter_map(|(fact, _)| Claim::recovery_in(fact));
                after(claims.map(|claim| Command::Claim { claim, account }).collect())
            }
            Command::Close { closures, era, .. } => after(
                behind
                    .iter()
                    .map(|&shard| Command::Close { shard, closures: closures.clone(), era })
                    .collect(),
            ),
            Command::Told { at, .. } => dropped(behind.contains(&at)),
            Command::Confirmed { .. } | Command::Reconciled { .. } => dropped(true),
            // All that the other shards brought is earlier in this log, and names were claimed because of it.
            Command::Assured { .. } => Self::default(),
            // The entries after it were saved only because of it, and a restore begins a new renewal anyway.
            Command::Renew { .. } => Self::default(),
            // These rest on nothing elsewhere, or on facts, which only devices can give back.
            Command::Append { .. }
            | Command::Wakeups(..)
            | Command::Echo { .. }
            | Command::OldHistory { .. }
            | Command::ChangeGroup { .. }
            | Command::ReturnFacts { .. }
            | Command::CancelAttempts { .. }
            | Command::WithdrawResignation { .. }
            | Command::BeginSenderSession { .. }
            | Command::EndSenderSessions { .. }
            | Command::Claim { .. }
            | Command::Propose { .. }
            | Command::Vote { .. }
            | Command::Cast { .. }
            | Command::ReturnBallots { .. }
            | Command::HoldFacts { .. }
            | Command::ReviewWaits { .. }
            | Command::BeginRollCall { .. }
            | Command::CheckIn { .. }
            | Command::GiveUpLink(_)
            | Command::Connected(_)
            | Command::Withdraw { .. }
            | Command::Decline { .. }
            | Command::PutOffer { .. }
            | Command::Register { .. }
            | Command::Reregister { .. }
            | Command::Abandon { .. }
            | Command::Revive { .. }
            | Command::Invited { .. }
            | Command::IndexJump { .. }
            | Command::Skip { .. }
            | Command::Reclaim { .. }
            | Command::Tick { .. }
            | Command::Reconcile { .. }
            | Command::Release { .. }
            | Command::Charge { .. }
            | Command::Restrict { .. }
            | Command::GroupRequest { .. }
            | Command::SetStance { .. }
            | Command::StanceTurn { .. }
            | Command::Consent { .. }
            | Command::File(_)
            | Command::Ledger { .. }
            | Command::Gate { .. }
            | Command::ReserveOffer { .. } => Self::default(),
        }
    }
}
