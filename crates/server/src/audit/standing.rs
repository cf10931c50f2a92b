//! Who counts. It follows from the set of lines and the authority that is trusted, in whatever order
//! the lines came.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use lanternpost_crypto::{Hash, OperatorKey};
use lanternpost_replica::NodeId;
use lanternpost_wire::AuthorityKey;
use rustls::pki_types::CertificateDer;

use super::{AuditLog, Entry, Revoked, STANDING_PART, Setting, SettingName};
use crate::pki::{Keys, OperatorName, operator_in};

/// The operators under the trusted authority, and what they have revoked.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Standing {
    /// By their public keys.
    pub operators: BTreeMap<String, Listed>,
    /// Each with the era of its cluster's founding.
    pub revoked_nodes: BTreeSet<(u64, NodeId)>,
    /// The value of each that counts. It outlasts its signer's revocation, or an earlier one would count again.
    pub settings: BTreeMap<SettingName, Setting>,
    /// The keys of the trusted authority, and of the one that is replacing it.
    authorities: Vec<AuthorityKey>,
    /// How many authorities came before the trusted one.
    generation: usize,
}

/// One operator's key.
#[derive(Clone, Debug, PartialEq)]
pub struct Listed {
    /// The name in its certificate.
    pub name: OperatorName,
    /// The key.
    pub key: AuthorityKey,
    /// How many authorities came before the one that has certified it.
    pub generation: usize,
    /// Who has revoked it.
    pub revoked_by: Option<OperatorName>,
}

/// Why an operator's credentials no longer count.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// This operator has revoked them.
    Revoked(OperatorName),
    /// They are of an authority that has been replaced.
    Outdated,
}

impl Refusal {
    /// What each one's text begins with.
    pub const PREFIX: &str = "this operator's folder no longer counts";
}

impl fmt::Display for Refusal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Revoked(by) => write!(f, "{}, since {by} has revoked it", Self::PREFIX),
            Self::Outdated => write!(f, "{}, since the authority has been replaced", Self::PREFIX),
        }?;
        f.write_str("; `cluster operator add` makes a new one")
    }
}

impl Standing {
    /// Works it out.
    ///
    /// A revocation counts even if its signer is revoked too, since no line shows which came first.
    /// Nodes take none from a caller who is.
    pub fn of(log: &AuditLog, keys: &Keys) -> Self {
        let authorities = [keys.trusted_key(), keys.credentials().issuer_key()];
        let mut authorities = Vec::from_iter(authorities.into_iter().flatten());
        authorities.dedup();
        let generation = keys.successor().map_or(0, |it| it.generation as usize);
        let mut standing = Self { authorities, generation, ..Self::default() };
        let (mut revocations, mut settings) = (Vec::new(), Vec::new());
        for entry in log.lines_in(&[STANDING_PART]).iter().filter_map(|it| Entry::parse(it)) {
            match entry {
                Entry::Operator(chain) => standing.operators.extend(list(&chain, keys)),
                Entry::Revocation(revocation) => revocations.push(revocation),
                Entry::Setting(setting) => settings.push(setting),
                Entry::Act(_) => {}
            }
        }
        for revocation in revocations {
            let signer = standing.operators.get(&revocation.by).cloned();
            let Some(signer) = signer.filter(|it| revocation.is_signed_by(it.key)) else {
                continue;
            };
            match revocation.revoked {
                Revoked::Node(era, node) => _ = standing.revoked_nodes.insert((era, node)),
                // So whoever revokes is left.
                Revoked::Operator(key) if key == revocation.by => {}
                Revoked::Operator(key) => {
                    standing
                        .operators
                        .entry(key)
                        .and_modify(|it| it.revoked_by = Some(signer.name));
                }
            }
        }
        for setting in settings {
            let is_signed = |signer: &Listed| setting.is_signed_by(signer.key);
            if standing.settings.get(&setting.name).is_none_or(|it| setting.is_after(it))
                && standing.operators.get(&setting.by).is_some_and(is_signed)
            {
                standing.settings.insert(setting.name.clone(), setting);
            }
        }
        standing
    }

    /// Why the operator with this key, who has been listed, is to be refused.
    pub fn refusal(&self, key: &str) -> Option<Refusal> {
        match self.operators.get(key) {
            Some(listed) => listed.revoked_by.clone().map(Refusal::Revoked),
            None => Some(Refusal::Outdated),
        }
    }

    /// Whether a replacement of the trusted authority has been begun. Its first step lists a key of the next.
    pub fn has_later_authority(&self) -> bool {
        self.operators.values().any(|it| it.generation > self.generation)
    }

    /// Those who are not revoked.
    pub fn current(&self) -> impl Iterator<Item = &Listed> {
        self.operators.values().filter(|it| it.revoked_by.is_none())
    }

    /// Whether a current operator has signed `digest`.
    pub fn has_signed(&self, digest: &Hash, signature: &[u8]) -> bool {
        self.current().any(|it| OperatorKey::P256(it.key.0).verify(digest, signature))
    }

    /// The same for an invitation, which the authority may sign too.
    pub fn has_invited(&self, digest: &Hash, signature: &[u8]) -> bool {
        self.authorities.iter().any(|it| OperatorKey::P256(it.0).verify(digest, signature))
            || self.has_signed(digest, signature)
    }

    /// The revoked nodes of the cluster that was founded in `era`.
    pub fn revoked_in(&self, era: u64) -> Vec<NodeId> {
        self.revoked_nodes.iter().filter(|it| it.0 == era).map(|it| it.1).collect()
    }
}

fn list(chain: &[String], keys: &Keys) -> Option<(String, Listed)> {
    let decode = |it| hex::decode(it).ok().map(CertificateDer::from);
    let chain: Vec<_> = chain.iter().map(decode).collect::<Option<_>>()?;
    let (name, key) = operator_in(chain.first()?).filter(|_| keys.trusts(&chain))?;
    Some((key.to_string(), Listed { name, key, generation: chain.len() - 1, revoked_by: None }))
}

#[cfg(test)]
mod tests {
    use anyhow::Result;
    use lanternpost_wire::Certified;

    use super::*;
    use crate::audit::Revocation;
    use crate::pki::{Authority, Credentials};

    fn listing(who: &Credentials) -> String {
        Entry::operator(&who.chain().unwrap()).line()
    }

    fn key(who: &Credentials) -> String {
        who.public_key().unwrap().to_string()
    }

    fn revoke(by: &Credentials, revoked: Revoked) -> String {
        Entry::Revocation(Revocation::new(revoked, by).unwrap()).line()
    }

    fn standing(viewer: &Credentials, lines: &[String]) -> Standing {
        let mut log = AuditLog::default();
        log.add(lines.iter().cloned());
        Standing::of(&log, &Keys::new(viewer.clone()).unwrap())
    }

    #[test]
    fn only_another_operator_of_this_cluster_can_revoke() -> Result<()> {
        let [dir, elsewhere] = [tempfile::tempdir()?, tempfile::tempdir()?];
        let authority = Authority::create(dir.path())?;
        let [ada, bob] = ["ada", "bob"].map(|it| authority.issue_operator(&it.parse().unwrap()));
        let (ada, bob) = (ada?, bob?);
        let node = authority.issue_node(Certified { id: 1, era: Some(0) })?;
        let stranger = Authority::create(elsewhere.path())?.issue_operator(&"ada".parse()?)?;
        let targets = || [Revoked::Operator(key(&bob)), Revoked::Node(0, 2)];
        let mut lines = [&ada, &bob, &node, &stranger].map(listing).to_vec();
        for signer in [&node, &stranger] {
            let signed = targets().map(|it| revoke(signer, it));
            lines.extend(signed.iter().map(|it| it.replace(&key(signer), &key(&ada))));
            lines.extend(signed);
        }
        lines.push(revoke(&bob, Revoked::Operator(key(&bob))));
        lines.push(revoke(&ada, Revoked::Node(7, 3)).replace("[7,3]", "[0,2]"));
        let before = standing(&node, &lines);
        assert!(before.current().count() == 2 && before.revoked_nodes.is_empty());

        lines.extend(targets().map(|it| revoke(&ada, it)));
        let after = standing(&node, &lines);
        assert_eq!(after.refusal(&key(&bob)), Some(Refusal::Revoked("ada".parse()?)));
        assert_eq!((after.revoked_in(0), after.revoked_in(1)), (vec![2], vec![]));
        let digest = Hash([7; 32]);
        for (signer, counts) in [(&ada, true), (&bob, false), (&node, false), (&stranger, false)] {
            assert_eq!(after.has_invited(&digest, &signer.sign(&digest)?), counts);
        }
        Ok(())
    }

    #[test]
    fn a_replaced_authority_and_all_that_it_signs_stop_counting() -> Result<()> {
        let dir = tempfile::tempdir()?;
        let old = Authority::create(dir.path())?;
        let (new, rival, name) = (old.successor()?, old.successor()?, OperatorName::founder());
        let ada = new.issue_operator(&name)?;
        let mut lines = vec![listing(&ada)];
        for thief in [old.issue_operator(&name)?, rival.issue_operator(&name)?] {
            lines.extend([listing(&thief), revoke(&thief, Revoked::Operator(key(&ada)))]);
        }
        let (after, digest) = (standing(&ada, &lines), Hash([7; 32]));
        assert_eq!((after.operators.len(), after.refusal(&key(&ada))), (1, None));
        assert!(after.has_invited(&digest, &new.sign(&digest)?));
        assert!(!after.has_invited(&digest, &old.sign(&digest)?));
        Ok(())
    }
}
