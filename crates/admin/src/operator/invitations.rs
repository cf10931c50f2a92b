//! Making, listing and revoking invitations.
//!
//! An invitation carries its own terms, so making one needs no running cluster. The operator's
//! folder lists those that were made there, and the cluster knows which are used or revoked.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use lanternpost_crypto::Secret;
use lanternpost_identity::is_valid_name;
use lanternpost_node::{Inquiry, Invitation, InvitationKeys};
use lanternpost_server::files;
use lanternpost_server::pki::OperatorName;
use lanternpost_server::token::InvitationKey;
use lanternpost_store::Claim;
use lanternpost_wire::{JoinLink, era_rank};
use serde::{Deserialize, Serialize};

use super::Operator;
use super::accounts::bare;

const FILE: &str = "invitations.json";
const VERSION: u32 = 1;

/// An invitation that was made with an operator's folder.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Issued {
    /// The code.
    pub invitation: String,
    /// The only name that it can take.
    pub name: Option<String>,
    /// When it expires, in Unix seconds.
    pub expires_at_s: Option<u32>,
}

/// What has become of an invitation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "status", rename_all = "snake_case")]
pub enum InvitationStatus {
    /// It can be used.
    Open,
    /// An account was made with it.
    Used {
        /// That account's name.
        used_by: String,
    },
    /// Its time has passed, or a new era has begun since it was made.
    Expired,
    /// An operator has revoked it.
    Revoked,
}

#[derive(Serialize, Deserialize)]
struct Register {
    version: u32,
    invitations: Vec<Issued>,
}

impl Operator {
    /// Makes invitations, each good for one account: of this `name`, and `within` this time.
    pub fn invite(
        &self,
        count: u32,
        name: Option<&str>,
        within: Option<Duration>,
    ) -> Result<Vec<Issued>> {
        let name = name.map(bare);
        if let Some(name) = &name {
            ensure!(
                is_valid_name(name),
                "a name has up to 64 letters, digits, `.`, `_` and `-`, and starts with a letter or a digit"
            );
            // A cluster that can't say so now will still refuse the name.
            let is_taken =
                self.desk().and_then(|mut desk| desk.owner_of(name)).is_ok_and(|it| it.is_some());
            ensure!(
                !is_taken,
                "an account is already named {name}, so no one could use this invitation"
            );
        }
        let now = UNIX_EPOCH.elapsed()?;
        // Rounded down, so that none lasts longer than was asked.
        let expiry = |within| u32::try_from(now.saturating_add(within).as_secs());
        let expires_at_s =
            within.map(expiry).transpose().context("an invitation expires by 2106, or never")?;
        // Her own key's end with her. The authority's are the only ones that nodes of 0.5.0 take.
        let uses_authority = self.name()? == OperatorName::founder()
            && self.authority_key.exists()
            && !self.keys.is_between_authorities();
        let authority = uses_authority.then(|| self.authority()).transpose()?;
        self.note(match &name {
            Some(name) => format!("makes an invitation for the name {name}"),
            None => format!("makes {count} invitation{}", if count == 1 { "" } else { "s" }),
        })?;
        let (key, era) = (self.invitation_keys()?.shared, self.era()?);
        let (own, rng) = (self.keys.credentials(), &mut rand::rng());
        let issue = |_| {
            let sign = |digest: &_| {
                authority.as_ref().map_or_else(|| own.sign(digest), |it| it.sign(digest))
            };
            let invitation =
                Invitation::mint((&key, era), name.as_deref(), expires_at_s, rng, sign)?;
            Ok(Issued { invitation, name: name.clone(), expires_at_s })
        };
        let new: Vec<_> = (0..count).map(issue).collect::<Result<_>>()?;
        // Two commands at once would each write a list without the other's.
        let folder = std::fs::File::open(&self.dir)?;
        folder.lock()?;
        let invitations = [self.issued()?, new.clone()].concat();
        files::write_json(&self.dir.join(FILE), &Register { version: VERSION, invitations })?;
        Ok(new)
    }

    /// Every invitation that was made with this folder, oldest first.
    pub fn invitations(&self) -> Result<Vec<(Issued, InvitationStatus)>> {
        let (issued, mut desk) = (self.issued()?, self.desk()?);
        let (keys, era) = (self.invitation_keys()?, self.era()?);
        // Those whose signer has been revoked or replaced are listed too.
        let any = InvitationKeys { is_signed: Arc::new(|_, _| true), ..keys.clone() };
        let parsed: Vec<_> =
            issued.iter().map(|it| parse(&any, &it.invitation)).collect::<Result<_>>()?;
        let owners = desk.owners(parsed.iter().map(|it| Claim::Invitation(it.id)))?;
        let users = desk.describe(owners.iter().flatten().copied().collect())?;
        let names: BTreeMap<_, _> = users.into_iter().map(|it| (it.account, it.name)).collect();
        let now_ms = UNIX_EPOCH.elapsed()?.as_millis() as u64;
        let status = |(invitation, owner): (Invitation, Option<_>)| match owner
            .and_then(|owner| names.get(&owner))
        {
            Some(name) => InvitationStatus::Used { used_by: name.clone() },
            None if owner == Some(Invitation::REVOKED) => InvitationStatus::Revoked,
            None if invitation.has_expired(now_ms) || invitation.era != era => {
                InvitationStatus::Expired
            }
            None => InvitationStatus::Open,
        };
        let check = |(issued, status): (Issued, _)| match status {
            InvitationStatus::Open if parse(&keys, &issued.invitation).is_err() => {
                (issued, InvitationStatus::Revoked)
            }
            status => (issued, status),
        };
        Ok(issued.into_iter().zip(parsed.into_iter().zip(owners).map(status)).map(check).collect())
    }

    /// Makes an unused invitation useless, wherever it was made. Safe to repeat.
    ///
    /// One from before a restore is called expired, since the restore may have lost its use.
    pub fn revoke_invitation(&self, code: &str) -> Result<InvitationStatus> {
        let parse = || parse(&self.invitation_keys()?, code);
        // This folder may not have heard of its signer yet.
        let Invitation { id, era, .. } = parse().or_else(|_| {
            self.survey().ok();
            parse()
        })?;
        // The cluster's era counts, since the folder may have seen a restore that was given up.
        let present = self.contact(&mut self.roster()?)?.era();
        let is_old = present.is_some_and(|it| era_rank(era) < era_rank(it));
        let mut desk = self.desk()?;
        // Only whoever holds its claim can still use it. A free claim is left for a lost account.
        if is_old && desk.ask(Inquiry::Find(Claim::Invitation(id)))?.is_err() {
            return Ok(InvitationStatus::Expired);
        }
        if desk.ask(Inquiry::Revoke(id))?.is_err() {
            bail!("an account was already made with that invitation; suspend the account instead");
        }
        Ok(if is_old { InvitationStatus::Expired } else { InvitationStatus::Revoked })
    }

    /// The cluster's era, by its own word if any node answers.
    fn era(&self) -> Result<u64> {
        // The founders may be waiting for their order.
        if self.roster()?.first_founder().is_some() {
            self.status().ok();
        }
        let (has_map, roster) = match self.survey() {
            Ok((contact, roster)) => (contact.map.is_some(), roster),
            Err(error) if error.is::<super::line::Refused>() => return Err(error),
            Err(_) => (false, self.roster()?),
        };
        ensure!(
            has_map || !roster.awaits_restore(),
            "a restore is waiting for its nodes, and ends all invitations; make new ones once they serve"
        );
        Ok(roster.present_era())
    }

    fn invitation_keys(&self) -> Result<InvitationKeys> {
        let (shared, standing) =
            (Secret::from_bytes(InvitationKey::load(&self.dir)?.0), self.standing());
        let is_signed = move |digest: &_, signature: &[u8]| standing.has_invited(digest, signature);
        Ok(InvitationKeys { shared, is_signed: Arc::new(is_signed) })
    }

    fn issued(&self) -> Result<Vec<Issued>> {
        let path = self.dir.join(FILE);
        if !path.exists() {
            return Ok(Vec::new());
        }
        let Register { version, invitations } = files::read_json(&path)?;
        ensure!(version == VERSION, "{FILE} is of version {version}; upgrade Lanternpost");
        Ok(invitations)
    }
}

fn parse(keys: &InvitationKeys, code: &str) -> Result<Invitation> {
    let code = JoinLink::invitation_in(code)?.unwrap_or_default();
    Invitation::parse(keys, &code).context(
        "that is not an invitation to this cluster, or its signer no longer counts; copy it again",
    )
}

#[cfg(test)]
mod tests {
    use super::*;
    use lanternpost_devcluster::Ports;
    use lanternpost_server::Plan;

    #[test]
    fn an_invitation_is_not_called_revoked_on_the_folders_word_that_a_restore_has_ended_it() {
        let (dir, mut ports) = (tempfile::tempdir().unwrap(), Ports::default());
        let site = format!("a={}", ports.take().unwrap()).parse().unwrap();
        let plan = Plan { shards: 2, replicas: 1, invitations: true };
        let (operator, _) = Operator::init(dir.path(), plan, &[site]).unwrap();
        let code = operator.invite(1, None, None).unwrap().remove(0).invitation;
        let mut roster = operator.roster().unwrap();
        roster.era = 1 << 32;
        operator.save(&roster).unwrap();
        let error = operator.revoke_invitation(&code).unwrap_err().to_string();
        assert!(error.contains("no node answers"), "{error}");
    }
}
