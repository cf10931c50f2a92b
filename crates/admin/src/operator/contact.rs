//! Finding the cluster. Any node of its authority is a way in, whatever its number.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;

use anyhow::{Result, anyhow, bail, ensure};
use lanternpost_backup::Choice;
use lanternpost_replica::{ClusterMap, NodeInfo, NodeState, Role};
use lanternpost_server::control::{Order, Report};
use lanternpost_wire::era_rank;

use super::line::{OtherVersion, Refused};
use super::status::unasked_node;
use super::{ClusterStatus, ORDER_TIMEOUT, Operator, Roster, holdings, lock};

/// What was heard at each address.
type Answers = BTreeMap<String, Result<Report>>;

pub(super) struct Contact {
    answers: Answers,
    /// The newest map of the latest era.
    pub map: Option<ClusterMap>,
    cluster: Option<u32>,
}

impl Contact {
    fn of(answers: Answers, roster: &Roster) -> Self {
        let maps = answers.values().flatten().filter_map(|it| Some((it.map.as_ref()?, it.cluster)));
        let maps = maps.filter(|(map, _)| !roster.has_replaced(map.era));
        let newest = maps.max_by_key(|(map, _)| (era_rank(map.era), map.version));
        let (map, cluster) = newest.map(|(map, cluster)| (map.clone(), cluster)).unzip();
        Self { answers, map, cluster: cluster.flatten() }
    }

    /// The nodes that make up the cluster, or that are to found it.
    fn expected<'a>(&self, roster: &'a Roster) -> Vec<&'a NodeInfo> {
        match &roster.restore {
            Some(restore) if self.map.is_none() => restore.founders.iter().collect(),
            _ => roster.current().collect(),
        }
    }

    fn report(&self, node: &NodeInfo) -> Result<&Report, String> {
        let report = self.answers.get(&node.addr).ok_or("it has just moved")?;
        let report = report.as_ref().map_err(|error| format!("{error:#}"))?;
        let era = self.map.as_ref().map(|map| map.era);
        match &report.map {
            Some(map) if era != Some(map.era) => Err(
                "a node from before a restore is at its address; stop that one, or to give the \
                     restore up, use a copy of the operator's folder from before it"
                    .into(),
            ),
            _ if report.status.node != node.id => Err("another node is at its address".into()),
            Some(_) if report.cluster.zip(self.cluster).is_some_and(|(its, ours)| its != ours) => {
                Err("it has founded a cluster of its own; stop it, and move its data folder aside"
                    .into())
            }
            _ => Ok(report),
        }
    }

    /// Where else the cluster may be. The folder may hold a removal that the cluster has lost.
    fn unasked<'a>(&'a self, roster: &'a Roster) -> impl Iterator<Item = &'a String> {
        let members = self.map.iter().flat_map(|map| map.nodes.values());
        let members = members.filter(|it| it.state.is_in_cluster()).map(|it| &it.info);
        let addrs = roster.listed().chain(members).map(|node| &node.addr);
        addrs.filter(|addr| !self.answers.contains_key(*addr))
    }

    /// The latest era that any node of the cluster is in.
    pub fn era(&self) -> Option<u64> {
        let members = self.map.as_ref()?.nodes.values();
        let reports = members.filter_map(|it| self.report(&it.info).ok());
        reports.map(|it| it.era).max_by_key(|era| era_rank(*era))
    }

    /// The latest word on the ledger that any node of the cluster has.
    fn ledger(&self) -> Option<Choice> {
        let members = self.map.as_ref()?.nodes.values();
        members.filter_map(|it| self.report(&it.info).ok()?.ledger.choice.clone()).max()
    }

    /// Whether any shard has a leader that the ledger has not stopped, and so may be saving messages.
    fn is_serving(&self) -> bool {
        let serves = |report: &Report| {
            let mut led = report.status.shards.iter().filter(|it| it.role == Role::Leader);
            led.any(|it| report.ledger.shards.get(&it.shard).is_none_or(|it| it.serves))
        };
        self.map.is_some() && self.answers.values().flatten().any(serves)
    }

    fn has_map_from(&self, node: &NodeInfo) -> bool {
        self.report(node).is_ok_and(|report| report.map.is_some())
    }

    pub fn status(&self, roster: &Roster) -> ClusterStatus {
        let mut nodes = BTreeMap::new();
        for info in self.expected(roster) {
            let node = nodes.entry(info.id).or_insert(unasked_node(info));
            match self.report(info) {
                Ok(report) => node.report = Some(report.clone()),
                Err(error) => node.error = Some(error),
            }
            node.is_other_version =
                matches!(self.answers.get(&info.addr), Some(Err(it)) if it.is::<OtherVersion>());
        }
        let members = self.map.iter().flat_map(|map| map.nodes.values());
        for member in members.filter(|member| member.state != NodeState::Reserved) {
            nodes.entry(member.info.id).or_insert_with(|| unasked_node(&member.info)).state =
                Some(member.state);
        }
        ClusterStatus::of(usize::from(roster.plan.shards), self.map.as_ref(), nodes)
    }
}

impl Operator {
    /// Asks every node about itself, all at once. Fails only if none answers.
    ///
    /// The founders of a new cluster are given their order, if they wait for it.
    pub fn status(&self) -> Result<ClusterStatus> {
        let (mut contact, mut roster) = self.survey()?;
        if roster.restore.is_none()
            && !self.is_unproven_copy(&roster)?
            && self.order_founding(&contact, &roster)?
        {
            (contact, roster) = self.survey()?;
        }
        let mut first = contact.status(&roster);
        if self.remind_of_ledger(&first, &roster) | self.begin_sign_ups(&first) {
            first = self.survey().map(|(contact, roster)| contact.status(&roster))?;
        }
        // A folder that can't be written is no witness.
        self.witness_ledger(&first).ok();
        let Some(ends) = first.disputed_file_log_ends() else { return Ok(first) };
        // Replicas answer at different moments, so a busy cluster's never agree within one look.
        std::thread::sleep(holdings::HEARING);
        (contact, roster) = self.survey()?;
        let reports = contact.answers.values_mut().flatten();
        reports.for_each(|report| holdings::note_unheard(&mut report.files, &ends));
        Ok(contact.status(&roster))
    }

    /// Founds the cluster, new or restored, if its founders wait for that. Nothing else founds a
    /// restored one. Fails if its nodes run although it must not be founded.
    pub fn found(&self) -> Result<()> {
        let before = self.roster()?;
        if before.restore.is_none() && before.first_founder().is_none() {
            return Ok(());
        }
        let Ok((contact, roster)) = self.survey() else { return Ok(()) };
        if let Some(restore) = &roster.restore {
            if restore.founders.iter().all(|node| contact.report(node).is_err()) {
                return Ok(());
            }
            ensure!(
                !restore.is_cancelled,
                "the old cluster has been used since `cluster restore`, so its tokens found nothing. \
                 Stop the new nodes. To restore after all, run `cluster restore` again"
            );
            let old =
                running(contact.answers.iter().filter(|(_, answer)| {
                    !answer.as_ref().is_ok_and(|report| report.map.is_none())
                }));
            ensure!(
                old.is_empty(),
                "a restore replaces the whole cluster, so first stop {old}. To give the restore up, \
                 stop its new nodes"
            );
        }
        self.order_founding(&contact, &roster).map(drop)
    }

    /// No new machine can tell whether its token has been used before. The folder can, since it
    /// notes the first founder's disk before it gives the order.
    fn order_founding(&self, contact: &Contact, seen: &Roster) -> Result<bool> {
        let Some(first) = seen.first_founder() else { return Ok(false) };
        let report = contact.answers.get(&first.addr).and_then(|answer| answer.as_ref().ok());
        let report = report.filter(|report| report.status.node == first.id);
        let Some(disk) = report.and_then(|report| report.founding_disk) else { return Ok(false) };
        ensure!(
            !self.is_unproven_copy(seen)?,
            "this is a copy of the operator's folder, and another copy may have founded the cluster \
             already. If it has ever run, use the newest copy, or restore a backup. If not, run \
             `cluster wait --found`"
        );
        let _lock = lock(&self.dir)?;
        let mut roster = self.roster()?;
        if roster.first_founder() != Some(first) {
            return Ok(false);
        }
        self.hand_over_ledger(&roster)?;
        if !roster.allow_founding(disk) {
            return Ok(false);
        }
        self.save(&roster)?;
        // An order that is lost is given again the next time.
        let line = self.call(&first.addr, ORDER_TIMEOUT);
        Ok(line.and_then(|mut line| line.ask(&Order::Found(disk))).is_ok())
    }

    /// Asks the nodes, and brings the folder up to date.
    pub(super) fn survey(&self) -> Result<(Contact, Roster)> {
        let before = self.roster()?;
        let mut roster = before.clone();
        let contact = self.contact(&mut roster)?;
        // A folder that is busy or can't be written learns it another time.
        if roster != before
            && let Ok(folder) = File::open(&self.dir)
            && folder.try_lock().is_ok()
            && self.roster().is_ok_and(|now| now == before)
        {
            self.save(&roster).ok();
        }
        Ok((contact, roster))
    }

    /// Asks the nodes of `roster`, brings it up to date, and asks those that were news to it.
    pub(super) fn contact(&self, roster: &mut Roster) -> Result<Contact> {
        // A renewal that is under way leaves what was loaded before.
        self.reload().ok();
        let (answers, era_before) = (self.ask_all(roster.listed().map(|it| &it.addr)), roster.era);
        let mut errors = answers.values().filter_map(|it| it.as_ref().err());
        if let Some(refused) = errors.find_map(|it| it.downcast_ref::<Refused>())
            && !answers.values().any(Result::is_ok)
        {
            bail!(refused.clone());
        }
        let mut contact = Contact::of(answers, roster);
        let listed = Vec::from_iter(roster.current().cloned());
        while let Some(map) = &contact.map {
            let heard = map.nodes.values().filter(|it| contact.has_map_from(&it.info));
            roster.follow(map, &Vec::from_iter(heard.map(|it| it.info.id)));
            let more = self.ask_all(contact.unasked(roster));
            if more.is_empty() {
                break;
            }
            contact = Contact::of(contact.answers.into_iter().chain(more).collect(), roster);
        }
        // The map can't learn of a move while its keepers wait, as they do after a power cut.
        let is_waiting = !contact.is_serving();
        for node in listed.into_iter().filter(|it| is_waiting || contact.report(it).is_ok()) {
            roster.set_address_if(node, |mapped| contact.report(mapped).is_err());
        }
        let revoked = self.standing().revoked_in(roster.era);
        for node in roster.current().filter(|it| revoked.contains(&it.id)) {
            if let Some(Err(error)) = contact.answers.get_mut(&node.addr) {
                *error = anyhow!("its key is revoked; finish with `cluster remove {}`", node.name);
            }
        }
        contact.era().into_iter().for_each(|era| roster.see_era(era));
        // The nodes of a restore that goes on with the ledger name it from their start.
        let left = roster.ledger.clone().filter(|_| roster.era != era_before);
        let word = contact.ledger().or(left.map(|it| Choice { is_retired: true, ..it }));
        word.into_iter().for_each(|word| roster.see_ledger(word));
        if contact.is_serving() {
            roster.cancel_restore();
            roster.place = Some(self.place()?);
        }
        let expected = contact.expected(roster);
        let errors: Vec<_> = (expected.iter())
            .filter_map(|node| Some(format!("{}: {}", node.addr, contact.report(node).err()?)))
            .collect();
        if errors.len() == expected.len() {
            bail!("no node answers ({})", errors.join("; "));
        }
        let logs = |node: &&&NodeInfo| {
            contact.report(node).is_ok_and(|it| it.audit.is_some() && it.map.is_some())
        };
        // What is not logged now waits for the next command.
        expected.iter().find(logs).map(|node| self.send_notes(&node.addr));
        Ok(contact)
    }

    /// Fails if any node of this authority answers at an old or new address.
    pub(super) fn ensure_stopped(&self, roster: &Roster, others: &[String]) -> Result<()> {
        let known = roster.listed().map(|node| &node.addr);
        let answers = self.ask_all(known.chain(others));
        let running = running(answers.iter());
        ensure!(
            running.is_empty(),
            "a restore replaces the whole cluster, so first stop {running}"
        );
        Ok(())
    }

    fn ask_all<'a>(&self, addrs: impl Iterator<Item = &'a String>) -> Answers {
        let addrs = BTreeSet::from_iter(addrs);
        let ask_all = || {
            std::thread::scope(|scope| {
                let ask = |addr: &&'a String| {
                    let addr = *addr;
                    scope.spawn(move || (addr.clone(), self.report(addr)))
                };
                let asking: Vec<_> = addrs.iter().map(ask).collect();
                asking.into_iter().map(|it| it.join().expect("asking does not panic")).collect()
            })
        };
        let (revoked, answers) = (self.standing().revoked_nodes, ask_all());
        // One answer may have shown that another is not to be believed.
        if self.standing().revoked_nodes == revoked { answers } else { ask_all() }
    }
}

/// Lists the nodes that have given these answers.
fn running<'a>(answers: impl Iterator<Item = (&'a String, &'a Result<Report>)>) -> String {
    let names = answers.filter_map(|(addr, answer)| {
        let member = match answer {
            Ok(report) => report.map.as_ref().and_then(|map| map.nodes.get(&report.status.node)),
            Err(error) if error.is::<OtherVersion>() || error.is::<Refused>() => None,
            Err(_) => return None,
        };
        Some(member.map_or(format!("the node at {addr}"), |it| it.info.name.clone()))
    });
    Vec::from_iter(BTreeSet::from_iter(names)).join(", ")
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::net::TcpListener;

    use super::*;
    use lanternpost_server::Plan;

    #[test]
    fn a_node_of_another_version_is_named_as_such_and_counts_as_running() -> Result<()> {
        let (dir, listener) = (tempfile::tempdir()?, TcpListener::bind("127.0.0.1:0")?);
        let sites = [format!("a={}", listener.local_addr()?).parse()?];
        let plan = Plan { shards: 2, replicas: 1, invitations: false };
        let (operator, tokens) = Operator::init(dir.path(), plan, &sites)?;
        let config =
            lanternpost_server::pki::Keys::new(tokens[0].credentials.clone())?.server_config()?;
        std::thread::spawn(move || -> Result<()> {
            loop {
                let tls = rustls::ServerConnection::new(config.clone())?;
                let mut line = BufReader::new(rustls::StreamOwned::new(tls, listener.accept()?.0));
                line.read_line(&mut String::new())?;
                line.get_mut().write_all(b"{\"Report\": {}}\n")?;
                line.get_mut().flush()?;
            }
        });
        let status = operator.status().map(drop).unwrap_err().to_string();
        assert!(status.contains("upgrade"), "{status}");
        let restore = operator.ensure_stopped(&operator.roster()?, &[]).unwrap_err().to_string();
        assert!(restore.contains("first stop"), "{restore}");
        Ok(())
    }

    #[test]
    fn a_node_that_only_the_folder_calls_removed_is_asked() {
        let plan = Plan { shards: 1, replicas: 1, invitations: false };
        let mut roster = Roster::new(plan, &["a=127.0.0.1:1".parse().unwrap()]).unwrap();
        let info = roster.current().next().unwrap().clone();
        roster.removed.insert(info.id);
        for (state, asked) in [(NodeState::Active, 1), (NodeState::Removed, 0)] {
            let nodes = [(info.id, lanternpost_replica::Member::new(info.clone(), state))].into();
            let (keepers, placement) = (vec![info.id], vec![Vec::new()]);
            let map =
                Some(ClusterMap { version: 1, era: 0, replicas: 1, nodes, placement, keepers });
            let contact = Contact { answers: Answers::new(), map, cluster: None };
            assert_eq!(contact.unasked(&roster).count(), asked);
        }
    }

    #[test]
    fn trust_disk_gives_up_no_node_that_answers_as_another_version() -> Result<()> {
        let (dir, mut ports) = (tempfile::tempdir()?, lanternpost_devcluster::Ports::default());
        let addr = ports.take()?;
        let plan = Plan { shards: 2, replicas: 1, invitations: false };
        let (operator, _) = Operator::init(dir.path(), plan, &[format!("a={addr}").parse()?])?;
        let (roster, answers) = (operator.roster()?, [(addr, Err(anyhow!(OtherVersion)))]);
        let status = Contact::of(answers.into(), &roster).status(&roster);
        let error = operator.trust_disk(&status, "a").unwrap_err().to_string();
        assert!(error.contains("a runs another version"), "{error}");
        Ok(())
    }
}
