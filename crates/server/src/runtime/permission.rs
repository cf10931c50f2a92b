//! Who is calling, what each kind of caller may ask, and what the audit log says of it.
//!
//! | Certificate | May |
//! |---|---|
//! | None | Connect as a device |
//! | A node's | Link, fetch pieces, look, swap lines of the audit log, and fetch the keys of its settings |
//! | An operator's | Give every order, and add certificates, and signed revocations and settings, to the audit log |
//! | A revoked one, or one of a replaced authority | Hear why it is refused |
//!
//! An order that changes something also needs fresh word that its caller is not revoked: from most nodes,
//! from the ledger, or from the authority itself.

use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use lanternpost_node::Inquiry;
use lanternpost_replica::{Admin, ClusterMap, NodeId, NodeState};
use lanternpost_store::{HistoryStep, Outcome, Restriction};
use lanternpost_wire::{Certified, Version};
use rustls::CommonState;

use super::input::visit;
use super::inquiries::inquire;
use super::peer_check::Verdict;
use super::{Shared, audit};
use crate::audit::{
    AuditLog, Entry, OPERATORS_VERSION, Refusal, Revoked, STANDING_PART, UNHEARD, fingerprint,
};
use crate::control::{LedgerOrder, OLD_PROGRAM, Order, Reply};
use crate::ledger::Place;
use crate::pki::{OperatorName, node_behind, operator_in};

const NO_OPERATOR: &str = "this needs the operator's credentials";

/// What the other end of a connection has proved to be.
pub(super) enum Caller {
    Node(Certified),
    /// With her public key.
    Operator(OperatorName, String),
    Refused(String),
}

/// What an operator's order takes.
enum Need {
    /// It changes nothing, and copies no one's messages.
    Look,
    /// It is a backup's, of which the log takes note once a day.
    Backup,
    /// It is logged, in these words, before it is obeyed.
    Act(String),
    /// It only asks for these words to be logged. `None` if they have been, but the answer came too late.
    Note(Option<String>),
}

impl Caller {
    /// An operator whom the audit log lacks is added to it, so that none stays unseen.
    pub fn behind(shared: &Shared, connection: &CommonState) -> Self {
        let chain = connection.peer_certificates().unwrap_or_default();
        let Some((name, key)) = chain.first().and_then(operator_in) else {
            let node = Self::node_behind(shared, connection);
            return node.map_or(Self::Refused(NO_OPERATOR.into()), Self::Node);
        };
        if !shared.audit.keys.trusts(chain) {
            return Self::Refused(Refusal::Outdated.to_string());
        }
        let key = key.to_string();
        if !shared.audit.standing().operators.contains_key(&key) {
            shared.audit.add([Entry::operator(chain).line()]);
            audit::write(shared, &name, format!("is listed, with the key {}", fingerprint(&key)));
        }
        match shared.audit.standing().refusal(&key) {
            Some(refusal) => Self::Refused(refusal.to_string()),
            None => Self::Operator(name, key),
        }
    }

    /// Fails unless it is a node under the trusted authority. A [`Verdict`] says whether that is a member.
    pub fn node_behind(shared: &Shared, connection: &CommonState) -> Result<Certified> {
        let node = node_behind(connection).context("it has no node's certificate")?;
        let chain = connection.peer_certificates().unwrap_or_default();
        ensure!(shared.audit.keys.trusts(chain), "its authority has been replaced");
        Ok(node)
    }

    /// If it is an operator.
    pub fn name(&self) -> Option<&OperatorName> {
        if let Self::Operator(name, _) = self { Some(name) } else { None }
    }

    /// Ends once the caller no longer counts.
    pub async fn lapse(&self, shared: &Shared) {
        let authorities = shared.audit.dropped_authorities();
        let mut standing = shared.audit.watch();
        let lapsed = standing.wait_for(|standing| match self {
            Self::Operator(_, key) => standing.refusal(key).is_some(),
            Self::Node(_) => shared.audit.dropped_authorities() != authorities,
            Self::Refused(_) => true,
        });
        lapsed.await.map(drop).ok();
    }

    /// Returns the order if the caller may give it. `None` stands for one that this release does not know.
    /// `is_vouched` says that the newest authority has vouched for this connection, and `speaks` is the
    /// version of the caller's program.
    pub async fn permit(
        &self,
        shared: &Arc<Shared>,
        order: Option<Order>,
        (is_vouched, speaks): (bool, Version),
    ) -> Result<Order> {
        let (name, key) = match (self, &order) {
            (Self::Operator(name, key), _) => (name, key),
            (
                Self::Node(node),
                Some(Order::AuditDigests | Order::SwapAudit(..) | Order::FetchKeys),
            ) => {
                let mut faults = shared.faults.subscribe();
                faults.wait_for(|it| !it.deaf_to.contains(&node.id)).await?;
                let verdict = Verdict::on_caller(shared, *node, None).await?;
                return order.filter(|_| matches!(verdict, Verdict::Welcome)).context(NO_OPERATOR);
            }
            _ => bail!(NO_OPERATOR),
        };
        let order = order.context(
            "the node doesn't know that order; upgrade it, or this program if that is older",
        )?;
        let mut may_be_revoked = false;
        match need(shared, key, &order).await? {
            Need::Look => {}
            Need::Backup => audit::note_backup(shared, name).await,
            Need::Act(words) => {
                let active = visit(shared, |node| node.host().active_version()).await?;
                // The made-up next version changes no order.
                ensure!(speaks >= active.min(lanternpost_wire::VERSION), OLD_PROGRAM);
                // A node that has been away hears of her revocation here.
                may_be_revoked = !log(shared, name, Some(words)).await
                    && !is_vouched
                    && has_operators(shared).await?
                    && !audit::hear(shared).await;
            }
            Need::Note(words) => _ = log(shared, name, words).await,
        }
        let lines = match &order {
            Order::SwapAudit(_, lines) if !may_be_revoked => &lines[..],
            _ => &[],
        };
        shared.audit.add_for(key, lines).map_err(anyhow::Error::msg)?;
        ensure!(
            !may_be_revoked,
            "{UNHEARD}, so it can't tell whether this operator is revoked. Bring those back, or name \
             the authority's key with --authority"
        );
        Ok(order)
    }
}

/// Returns whether most nodes have answered.
async fn log(shared: &Arc<Shared>, name: &OperatorName, words: Option<String>) -> bool {
    if let Some(words) = words {
        audit::set_clock(shared).await;
        audit::write(shared, name, words);
    }
    audit::spread(shared).await
}

/// Until then no one can be revoked, and peers may have no audit log.
async fn has_operators(shared: &Shared) -> Result<bool> {
    visit(shared, |node| {
        node.host().map().is_none() || node.host().active_version() >= OPERATORS_VERSION
    })
    .await
}

/// `key` is the caller's.
async fn need(shared: &Shared, key: &str, order: &Order) -> Result<Need> {
    let map = async || visit(shared, |node| node.host().map().cloned()).await;
    Ok(Need::Act(match order {
        Order::Report
        | Order::ReportUsage
        | Order::AuditDigests
        | Order::DrawKey
        | Order::Speaks(_)
        | Order::SurveyLedger(..)
        | Order::Vouch(_) => {
            return Ok(Need::Look);
        }
        // A key does nothing until a setting names it.
        Order::GiveKeys(_) => return Ok(Need::Look),
        Order::FetchKeys => {
            bail!("only nodes and the authority get the keys of fronts and buckets")
        }
        Order::Backup(_)
        | Order::Export(..)
        | Order::Piece(_)
        | Order::OldSegments(..)
        | Order::FilesBehind(_)
        | Order::HoldLedger(_) => return Ok(Need::Backup),
        Order::Inquire(inquiries) => {
            let mut acts = Vec::new();
            for inquiry in inquiries {
                acts.extend(describe_inquiry(shared, inquiry).await);
            }
            acts.dedup();
            return Ok(if acts.is_empty() { Need::Look } else { Need::Act(acts.join("; ")) });
        }
        Order::SwapAudit(_, lines) => {
            let is_proof = |line: &String| AuditLog::part_of(line) == STANDING_PART;
            ensure!(lines.iter().all(is_proof), "only nodes write acts into the audit log");
            let (map, news) = (map().await?, lines.iter().filter(|it| !shared.audit.has(it)));
            let acts = Vec::from_iter(news.filter_map(|it| describe_line(shared, &map, key, it)));
            return Ok(if acts.is_empty() { Need::Look } else { Need::Act(acts.join("; ")) });
        }
        Order::Change(change) | Order::SignedChange(change, _) => {
            describe_change(&map().await?, change)
        }
        Order::Found(_) => "founds the cluster".into(),
        Order::Brief(briefing) => format!(
            "prepares `trust-disk`, with {} closings and reopenings, and the removed nodes [{}]",
            briefing.closures.len(),
            names(&map().await?, briefing.removed.as_deref().unwrap_or_default())
        ),
        Order::TrustDisk(gone, _) => {
            format!("trusts the disk, and gives up the nodes [{}]", names(&map().await?, gone))
        }
        Order::Activate(version) => format!("activates protocol version {version}"),
        Order::RetireBackup(folder) => format!("retires the backup in {:?}", folder.path),
        Order::Ledger(LedgerOrder::Grant(access)) => {
            format!("gives the node a key to {:?}", access.place().name())
        }
        Order::Ledger(LedgerOrder::Name(place)) => {
            format!("moves the ledger to {:?}", Place::parse(place).name())
        }
        Order::Ledger(LedgerOrder::NameFollower(path)) => format!("moves the ledger to {path:?}"),
        Order::Ledger(LedgerOrder::Learn(word)) => {
            let act = match (word.is_retired, word.has_backup) {
                (true, _) => "retires the ledger",
                (false, true) => "keeps the ledger and a backup",
                (false, false) => "keeps the ledger",
            };
            format!("{act} in {:?}", Place::parse(&word.place).name())
        }
        Order::Note(number, words) => {
            return Ok(Need::Note(shared.audit.take_note(key, *number).then(|| words.clone())));
        }
        Order::UseKey(_) => "gives the node a new key".into(),
        Order::DropOutgoingAuthority => "ends the outgoing authority".into(),
    }))
}

fn describe_change(map: &Option<ClusterMap>, change: &Admin) -> String {
    let (act, node) = match change {
        Admin::Join(it) | Admin::JoinWithLanes(it, _) | Admin::Reserve(it) => {
            return format!("adds the node {} at {}", it.name, it.addr);
        }
        Admin::Drain(node) | Admin::Set { node, state: NodeState::Draining, .. } => {
            ("drains", node)
        }
        Admin::Resume(node) | Admin::Set { node, state: NodeState::Active, .. } => {
            ("resumes", node)
        }
        Admin::Remove(node) | Admin::Set { node, state: NodeState::Removed, .. } => {
            ("removes", node)
        }
        Admin::Set { node, .. } => ("gives up", node),
    };
    format!("{act} the node {}", names(map, &[*node]))
}

async fn describe_inquiry(shared: &Shared, inquiry: &Inquiry) -> Option<String> {
    match inquiry {
        Inquiry::Find(_)
        | Inquiry::List(..)
        | Inquiry::Profile(_)
        | Inquiry::LastFacts(_)
        | Inquiry::Progress(_)
        | Inquiry::FileLog(..)
        | Inquiry::AnyFileLog(..)
        | Inquiry::FilesBackedUp(..)
        | Inquiry::FilesCopied(..)
        | Inquiry::OldHistory(_, HistoryStep::Copied(..) | HistoryStep::CopiedBy(..)) => None,
        Inquiry::Restrict(account, restriction, _) => {
            let name = match inquire(shared, vec![Inquiry::Profile(*account)]).await {
                Ok(Reply::Outcomes(found, _)) => match found.first() {
                    Some(Ok(Outcome::Profile { name, .. })) => name.clone(),
                    _ => account.to_string(),
                },
                _ => account.to_string(),
            };
            Some(match restriction {
                Restriction::Suspend => format!("suspends the account {name}"),
                Restriction::Resume => format!("resumes the account {name}"),
                Restriction::DefaultLimits => format!("resets the limits of the account {name}"),
                Restriction::FileBytes(bytes) => {
                    format!("limits the files of the account {name} to {bytes} bytes")
                }
                Restriction::Limits(limits) => {
                    format!("limits the account {name}: {}", serde_json::json!(limits))
                }
            })
        }
        Inquiry::OldHistory(_, HistoryStep::Policy(policy)) => {
            Some(format!("sets how old history moves: {}", serde_json::json!(policy)))
        }
        Inquiry::OldHistory(shard, _) => Some(format!("changes the old history of shard {shard}")),
        Inquiry::Revoke(id) => Some(format!("revokes the invitation {}", hex::encode(&id.0[..6]))),
        Inquiry::Close(closures) => {
            let acts = closures.iter().map(|it| {
                let act = if it.signature.is_some() { "closes" } else { "reopens" };
                match &it.name[..] {
                    "" => format!("{act} the lost account {}", it.account),
                    name => format!("{act} the account {name}"),
                }
            });
            Some(Vec::from_iter(acts).join("; "))
        }
    }
}

/// What a revocation or a setting does, and who has signed it if the `caller` has not.
fn describe_line(
    shared: &Shared,
    map: &Option<ClusterMap>,
    caller: &str,
    line: &str,
) -> Option<String> {
    let standing = shared.audit.standing();
    let name = |key: &String| match standing.operators.get(key) {
        Some(listed) => listed.name.to_string(),
        None => format!("with the key {}", fingerprint(key)),
    };
    let revocation = match Entry::parse(line)? {
        Entry::Revocation(revocation) => revocation,
        Entry::Setting(it) if it.by == caller => return Some(format!("records {}", it.name)),
        Entry::Setting(it) => {
            return Some(format!(
                "passes on that the operator {} has recorded {}",
                name(&it.by),
                it.name
            ));
        }
        Entry::Act(_) | Entry::Operator(_) => return None,
    };
    let target = match &revocation.revoked {
        Revoked::Operator(key) => format!("operator {}", name(key)),
        Revoked::Node(era, node) => {
            format!("node {}", names(&map.clone().filter(|it| it.era == *era), &[*node]))
        }
    };
    Some(match revocation.by == caller {
        true => format!("revokes the {target}"),
        false => {
            format!("passes on that the operator {} has revoked the {target}", name(&revocation.by))
        }
    })
}

fn names(map: &Option<ClusterMap>, nodes: &[NodeId]) -> String {
    let name = |id: &NodeId| match map.as_ref().and_then(|it| it.nodes.get(id)) {
        Some(member) => member.info.name.clone(),
        None => format!("number {id}"),
    };
    Vec::from_iter(nodes.iter().map(name)).join(", ")
}
