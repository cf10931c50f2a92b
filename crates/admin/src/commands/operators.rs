//! The commands about who operates the cluster: `cluster operator`, `revoke-node`, `authority` and `audit`.

use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use clap::Subcommand;
use lanternpost_server::audit::{Act, printable};
use lanternpost_server::pki::OperatorName;
use serde_json::{json, to_value};

use super::{confirm, remark, say};
use crate::{Operator, Spread};

/// One order to several nodes is logged by each, within this time.
const ONE_ORDER_MS: u64 = 60_000;
/// The last moment that has a date.
const YEAR_9999_MS: u64 = 253_402_300_799_000;
const SHARED_SECRETS: &str = "If the ledger, the backup or files are in a bucket, replace its keys. If \
    there are fronts, run `cluster front URL --new-key`.";

#[derive(Subcommand, Debug)]
pub(super) enum Command {
    /// Add, list and revoke operators
    #[command(subcommand)]
    Operator(OperatorCommand),
    /// Refuse a node's leaked key at once and for good, and rebuild its replicas elsewhere
    RevokeNode {
        /// The node's name
        node: String,
        // It ends a thief's hold on shards that have lost another replica. It is off because they then
        // refuse sends until that one is back. See journal/decisions/operators.md.
        /// Go on although some shards have no majority without this node
        #[arg(long)]
        stop_shards: bool,
    },
    /// Replace the cluster's authority
    #[command(subcommand)]
    Authority(AuthorityCommand),
    /// Print what operators have asked of the cluster, oldest first
    Audit {
        /// Only the last so long, such as 12h or 7d
        #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
        since: Option<Duration>,
        /// Only this operator's acts
        #[arg(long, value_name = "NAME")]
        by: Option<OperatorName>,
    },
}

#[derive(Subcommand, Debug)]
pub(super) enum OperatorCommand {
    /// Make a folder for a further operator. It needs the authority's key, and does not hold it
    Add {
        /// The operator's name
        name: OperatorName,
        /// The new folder [default: operator-NAME]
        #[arg(long, value_name = "DIR")]
        out: Option<PathBuf>,
    },
    /// Show every operator
    List,
    /// End an operator's folder and all copies of it, with its connections and unused invitations
    Revoke {
        /// The operator's name
        name: OperatorName,
    },
}

#[derive(Subcommand, Debug)]
pub(super) enum AuthorityCommand {
    /// Give the authority, this operator and every node a new key, while the cluster serves. All other operators' folders end
    Rotate {
        /// Don't ask first. It asks only at a terminal
        #[arg(long)]
        yes: bool,
    },
}

impl Command {
    pub(super) fn run(&self, operator: &Operator, json: bool) -> Result<()> {
        match self {
            Self::Operator(OperatorCommand::Add { name, out }) => {
                let dir = out.clone().unwrap_or(format!("operator-{name}").into());
                operator.add_operator(name, &dir)?;
                let text = format!(
                    "Give the folder {} to {name}, who names it with --operator, and keep no copy.",
                    dir.display()
                );
                let folder = dir.to_string_lossy();
                say(
                    json,
                    json!({"status": "done", "name": name.to_string(), "folder": folder}),
                    text,
                )
            }
            Self::Operator(OperatorCommand::List) => {
                operator.operators()?.iter().try_for_each(|it| {
                    let state = match (&it.revoked_by, it.is_own) {
                        (Some(by), _) => format!("revoked by {by}"),
                        (None, true) => "current, this folder".into(),
                        (None, false) => "current".into(),
                    };
                    let follower = if it.has_follower { ", runs a follower" } else { "" };
                    let text = format!("{:20} {}  {state}{follower}", it.name, it.key);
                    say(json, to_value(it)?, text)
                })
            }
            Self::Operator(OperatorCommand::Revoke { name }) => {
                let spread = operator.revoke_operator(name)?;
                let authority = match *name == OperatorName::founder() {
                    true => {
                        "The founder's folder was made with the authority's key, so unless no copy has it,"
                    }
                    false => {
                        "If that operator has ever had the authority's key, or a node's folder or token,"
                    }
                };
                let advice = [
                    format!(
                        "{authority} run `cluster authority rotate`. Until then, what that key has \
                         signed or will sign still counts: invitations, tokens and operators."
                    ),
                    SHARED_SECRETS.into(),
                    format!(
                        "Backups that {name} has taken stay readable. `cluster audit --by {name}` shows what was done."
                    ),
                ];
                let done = format!(
                    "{name} is revoked, with every copy of that folder, its connections, and the \
                     unused invitations that its own key has signed."
                );
                report(done, &spread, &advice, json)
            }
            Self::RevokeNode { node, stop_shards } => {
                let (spread, is_draining) = operator.revoke_node(node, *stop_shards)?;
                let next = match is_draining {
                    true => "Its replicas are being rebuilt elsewhere. Finish with",
                    false => "Once another node has joined in its place, finish with",
                };
                let advice = [format!("{next} `cluster remove {node}`."), SHARED_SECRETS.into()];
                report(format!("The key of {node} is revoked."), &spread, &advice, json)
            }
            Self::Authority(AuthorityCommand::Rotate { yes }) => rotate(operator, *yes, json),
            Self::Audit { since, by } => {
                let (mut acts, silent) = operator.audit()?;
                let from = UNIX_EPOCH.elapsed()?.saturating_sub(since.unwrap_or(Duration::MAX));
                acts.retain(|it| Duration::from_millis(it.at_ms) >= from);
                acts.retain(|it| by.as_ref().is_none_or(|by| by.to_string() == it.operator));
                gather(acts).iter().try_for_each(|it| print(it, json))?;
                if !silent.is_empty() {
                    remark(format!(
                        "This may lack acts that only these nodes have logged: {}.",
                        silent.join(", ")
                    ));
                }
                Ok(())
            }
        }
    }
}

fn report(done: String, spread: &Spread, advice: &[String], json: bool) -> Result<()> {
    let mut warnings = Vec::new();
    if !spread.silent_nodes.is_empty() {
        let names = spread.silent_nodes.join(", ");
        warnings.push(format!("These nodes hear of it once they reach another: {names}."));
    }
    if spread.has_stopped_follower {
        warnings.push(
            "A follower ran with that folder, and is cut off. Start it again with another's, since \
             changes wait for it if it keeps the ledger."
                .into(),
        );
    }
    if !spread.is_in_ledger {
        warnings.push(
            "No ledger has this yet, so a restore keeps it only from a later backup, or with this \
             operator's folder."
                .into(),
        );
    }
    warnings.extend_from_slice(advice);
    let mut value = to_value(spread)?;
    (value["status"], value["advice"]) = (json!("done"), json!(warnings));
    say(json, value, format!("{done}\n{}", warnings.join("\n")))
}

fn rotate(operator: &Operator, yes: bool, json: bool) -> Result<()> {
    let (own, mut all) = (operator.name()?.to_string(), operator.operators()?);
    all.retain(|it| it.revoked_by.is_none());
    let others = Vec::from_iter(all.iter().map(|it| it.name.as_str()).filter(|it| *it != own));
    let mut ends =
        vec!["All copies of this folder end, and so do unused tokens and invitations.".into()];
    if !others.is_empty() {
        ends.push(format!(
            "These operators need `cluster operator add` again: {}.",
            others.join(", ")
        ));
    }
    if all.iter().any(|it| it.has_follower) {
        ends.push(
            "A follower that runs from another folder than this very one is cut off. Start it again \
             with a new one, since changes wait for it if it keeps the ledger."
                .into(),
        );
    }
    let status = operator.status()?;
    let nodes = status.nodes.iter().filter(|it| it.is_in_cluster() && it.report.is_some());
    let nodes = nodes.map(|it| printable(&format!("{} at {}", it.info.name, it.info.addr)));
    let (nodes, ends) = (Vec::from_iter(nodes).join(", "), ends.join("\n"));
    if !yes && !json {
        confirm(format!(
            "{ends}\nThese nodes get new keys, so check that all are yours: {nodes}.\nGo on?"
        ))?;
    }
    operator.rotate_authority()?;
    let text = format!(
        "The authority is replaced, and these nodes have new keys: {nodes}.\n{ends}\n\
         Devices, fronts, links and cluster files go on as they are. Back up this folder and the \
         authority's key again."
    );
    say(json, json!({"status": "done", "ended_operators": others}), text)
}

/// Puts together the acts that are one order to several nodes, or its repeats.
fn gather(acts: Vec<Act>) -> Vec<Vec<Act>> {
    let mut orders: Vec<Vec<Act>> = Vec::new();
    for act in acts {
        let is_repeat = |order: &&mut Vec<Act>| {
            (&order[0].operator, &order[0].act) == (&act.operator, &act.act)
                && act.at_ms - order[0].at_ms < ONE_ORDER_MS
        };
        match orders.last_mut().filter(is_repeat) {
            Some(order) => order.push(act),
            None => orders.push(vec![act]),
        }
    }
    orders
}

fn print(order: &[Act], json: bool) -> Result<()> {
    let Act { at_ms, operator, act, .. } = &order[0];
    let mut nodes = Vec::from_iter(order.iter().map(|it| it.node.as_str()));
    nodes.sort_unstable();
    let times = nodes.chunk_by(|a, b| a == b).map(<[_]>::len).max().unwrap_or(1);
    let repeats = if times > 1 { format!(", {times} times") } else { String::new() };
    nodes.dedup();
    let at = UNIX_EPOCH + Duration::from_millis(YEAR_9999_MS.min(*at_ms));
    let at = humantime::format_rfc3339_seconds(at);
    let text = printable(&format!("{at}  {operator} {act}{repeats}  [{}]", nodes.join(", ")));
    say(
        json,
        json!({"at_ms": at_ms, "operator": operator, "act": act, "times": times, "nodes": nodes}),
        text,
    )
}
