//! Carries the node's operations to its ledger, and an operator's word on the ledger to the node.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, mpsc};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use futures_util::{StreamExt, TryFutureExt, TryStreamExt, stream};
use lanternpost_backup::{Chain, Choice, Claim, Halt, LedgerId, Mark, Op, Reading, Survey};
use lanternpost_node::{LedgerRequest, LedgerResult, NodeLane};
use lanternpost_replica::BackupFolder;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::runtime::Handle;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::Shared;
use super::input::{Input, visit};
use crate::control::{Holder, LedgerOrder, Reply};
use crate::ledger::link::{Asker, PULSE};
use crate::ledger::{Access, Place, Store, knock, note};
use crate::token::InvitationKey;

/// How long the node waits for one operation.
const PATIENCE: Duration = Duration::from_secs(5);
/// How many shards a survey looks at side by side.
const AT_ONCE: usize = 32;

/// The ways from this node to ledgers.
pub(super) struct Routes {
    dir: PathBuf,
    cluster_key: InvitationKey,
    runtime: Handle,
    notes: mpsc::Sender<Choice>,
    known: Mutex<Known>,
}

#[derive(Default)]
struct Known {
    /// By the identity of their ledgers' folders.
    followers: BTreeMap<u64, (Place, Arc<Asker>)>,
    /// By their places, each with why it can't be opened, if it can't.
    stores: BTreeMap<String, Result<Arc<Store>, String>>,
    /// The ledger in which this node's scrub has found damage.
    damaged: Option<LedgerId>,
}

impl Known {
    fn places_at(&self, path: &str) -> Vec<Place> {
        let places = self.followers.values().map(|(place, _)| place);
        places.filter(|it| it.name() == path).cloned().collect()
    }
}

impl Routes {
    /// Gives `node` the last word that was noted in `dir`. Needs a runtime.
    pub fn open(dir: &Path, node: &mut NodeLane) -> Result<Self> {
        let routes = Self {
            dir: dir.into(),
            cluster_key: InvitationKey::load(dir)?,
            runtime: Handle::current(),
            notes: note::start_writer(dir)?,
            known: Mutex::default(),
        };
        Access::load_all(dir)?.iter().for_each(|access| routes.add(access));
        note::read(dir)?.into_iter().for_each(|word| node.learn_ledger(word));
        Ok(routes)
    }

    pub fn add(&self, access: &Access) {
        let store = access.open(&self.cluster_key.0).map_err(|error| format!("{error:#}"));
        self.known().stores.insert(access.place().text(), store.map(Arc::new));
    }

    /// Where they lead.
    pub fn places(&self) -> Vec<String> {
        let known = self.known();
        let followers = known.followers.values().map(|(place, _)| place.text());
        followers.chain(known.stores.keys().cloned()).collect()
    }

    pub fn note(&self, word: Choice) {
        self.notes.send(word).ok();
    }

    pub fn note_damage(&self, ledger: Option<LedgerId>) {
        self.known().damaged = ledger;
    }

    pub fn damaged(&self) -> Option<LedgerId> {
        self.known().damaged
    }

    fn known(&self) -> MutexGuard<'_, Known> {
        self.known.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub async fn run(&self, place: &str, op: Op) -> LedgerResult {
        if let Some(identity) = Place::parse(place).identity() {
            let follower = self.known().followers.get(&identity).map(|it| it.1.clone());
            return in_time(follower.ok_or("its follower is not connected")?.ask(op)).await;
        }
        in_time(self.store(place)?.run(op)).await
    }

    /// A place that the node reaches by itself.
    pub fn store(&self, place: &str) -> Result<Arc<Store>, String> {
        self.known().stores.get(place).cloned().ok_or("this node has no key to it")?
    }
}

async fn in_time(operation: impl Future<Output = LedgerResult>) -> LedgerResult {
    timeout(PATIENCE, operation).await.map_err(|_| "it does not answer in time")?
}

/// Never waits.
pub(super) fn send(shared: &Arc<Shared>, lane: u8, request: LedgerRequest) {
    let may_be_slow = request.may_be_slow();
    let (LedgerRequest { ticket, place, op, .. }, own) = (request, shared.clone());
    shared.ledger.runtime.spawn(async move {
        let result = match may_be_slow {
            true => async { own.ledger.store(&place)?.run(op).await }.await,
            false => own.ledger.run(&place, op).await,
        };
        let result = result.map_err(|cause| format!("{}: {cause}", own.settings.node.name));
        own.lane(lane).send(Input::Visit(Box::new(move |node| node.ledger_done(ticket, result))));
    });
}

/// Tells a restore that is about to claim the ledger that this cluster still runs on it.
pub(super) async fn answer_knocks(shared: Arc<Shared>) {
    let due = |node: &mut NodeLane| {
        let is_due = node.host().leads(0) && node.host().active_version() >= knock::VERSION;
        node.ledger_choice().filter(|it| is_due && !it.is_retired)
    };
    while let Ok(word) = visit(&shared, due).await {
        // A follower's folder has its lock for this.
        if let Some(Ok(store)) = word.map(|it| shared.ledger.store(&it.place))
            && let Ok(listing) = in_time(store.run(knock::list())).await
        {
            for answer in knock::answers(&listing, shared.settings.node.id) {
                in_time(store.run(answer)).await.ok();
            }
        }
        tokio::time::sleep(knock::LOOK_EVERY).await;
    }
}

pub(super) async fn obey(shared: &Arc<Shared>, order: LedgerOrder) -> Result<()> {
    match order {
        LedgerOrder::Grant(access) => {
            let own = shared.clone();
            let store = access.open(&shared.ledger.cluster_key.0)?;
            in_time(store.run(Mark::list())).await.map_err(anyhow::Error::msg)?;
            spawn_blocking(move || access.save(&own.ledger.dir).map(|()| own.ledger.add(&access)))
                .await?
        }
        LedgerOrder::Name(place) => {
            let named = visit(shared, move |node| node.name_ledger(&place)).await?;
            named.map(drop).context("a ledger needs protocol version 6; run `cluster upgrade`")
        }
        LedgerOrder::NameFollower(path) => {
            let places = shared.ledger.known().places_at(&path);
            let [place] = <[_; 1]>::try_from(places).map_err(|found| match found.len() {
                0 => anyhow!("no follower of {path:?} is running"),
                _ => anyhow!("several followers have a folder at {path:?}; stop all but one"),
            })?;
            // The present ledger is about to be retired.
            let probed = shared
                .ledger
                .run(&place.text(), lanternpost_backup::probe(shared.settings.node.id))
                .await;
            probed.map_err(|cause| anyhow!("nothing was changed, since {place} fails: {cause}"))?;
            let place = visit(shared, move |node| as_first_named(node, &place)).await?;
            Box::pin(obey(shared, LedgerOrder::Name(place))).await
        }
        LedgerOrder::Learn(word) => {
            let learn = move |node: &mut NodeLane| {
                node.learn_ledger(word);
                node.ledger_choice()
            };
            let (word, dir) = (visit(shared, learn).await?, shared.ledger.dir.clone());
            spawn_blocking(move || word.iter().try_for_each(|it| note::write(&dir, it))).await?
        }
    }
}

/// Carries out [`Order::SurveyLedger`](crate::control::Order::SurveyLedger).
pub(super) async fn survey(
    shared: &Shared,
    shards: u16,
    seen: Vec<(u16, lanternpost_backup::Place)>,
) -> Result<Reply> {
    let word = visit(shared, |node| node.ledger_choice()).await?.filter(|it| !it.is_retired);
    let Choice { id: ledger, place, .. } = &word.context("the node knows of no ledger")?;
    let ask = |op| shared.ledger.run(place, op).map_err(anyhow::Error::msg);
    let seen = &BTreeMap::from_iter(seen);
    let look = |shard| async move {
        let chain = Chain { ledger: *ledger, shard };
        let claim = Claim::highest(&ask(chain.list_claims(None)).await?);
        let Some(next) = seen.get(&shard) else { return Ok((claim, None)) };
        let mut reading = Reading::new(chain, Some(*next));
        loop {
            match reading.handle(ask(reading.op()).await?) {
                Ok(None) => {}
                ended => return anyhow::Ok((claim, ended.err())),
            }
        }
    };
    let looks: Vec<_> = stream::iter(0..shards).map(look).buffered(AT_ONCE).try_collect().await?;
    let era = looks.iter().filter_map(|it| it.0).max().map_or(0, Claim::era);
    let marks = Survey::of(&ask(Mark::list()).await?);
    let is_dead = marks.is_retired(*ledger) || marks.has_ended(*ledger, era);
    let halt = looks.iter().find_map(|it| it.1).or(is_dead.then_some(Halt::Dead));
    Ok(Reply::LedgerSurvey(era, halt))
}

/// A follower that has outlived a restore holds no ledger of this cluster.
pub(super) async fn admits(shared: &Shared, holder: &Holder) -> Result<bool> {
    Ok(visit(shared, |node| node.host().map().map(|map| map.era)).await? == Some(holder.era))
}

/// Sends operations to a follower over `stream`, and keeps offering its folder to the node.
pub(super) async fn attach(
    shared: &Shared,
    Holder { path, identity, folder, .. }: Holder,
    stream: impl AsyncRead + AsyncWrite,
) -> Result<()> {
    let (place, (asker, linking)) = (Place::Follower { path, identity }, Asker::on(stream));
    shared.ledger.known().followers.insert(identity, (place.clone(), asker.clone()));
    let offering = async {
        loop {
            // A folder that fails stays linked, so that the shards can give the cause.
            let listed = timeout(PATIENCE, asker.ask(Mark::list())).await?;
            let mut pause = PULSE;
            if let Ok(marks) = listed {
                let (place, found) = (place.clone(), Survey::of(&marks).live());
                let is_alone = shared.ledger.known().followers.len() == 1;
                let offer = move |node: &mut NodeLane| offer(node, &place, found, folder, is_alone);
                pause = if visit(shared, offer).await? { PULSE / 10 } else { PULSE };
            }
            tokio::time::sleep(pause).await;
        }
    };
    let ended =
        tokio::select! { ended = linking => ended.map_err(Into::into), ended = offering => ended };
    asker.close();
    shared.ledger.known().followers.retain(|_, (_, it)| !Arc::ptr_eq(it, &asker));
    ended
}

/// Only a cluster's sole follower becomes its ledger unasked. Returns whether that is now due.
fn offer(
    node: &mut NodeLane,
    place: &Place,
    found: Option<LedgerId>,
    folder: u64,
    is_alone: bool,
) -> bool {
    let (here, place) = (place.name(), as_first_named(node, place));
    let first = BackupFolder { number: folder, path: Place::parse(&place).name().into() };
    if first.path != here && node.followers().contains(&(first.clone(), false)) {
        // It is the very folder, so no follower will come from where it was.
        node.retire_follower(&first);
    }
    if let Some(id) = found {
        node.learn_ledger(Choice::found(id, place.clone()));
    }
    let is_sole = is_alone && node.followers().iter().all(|(it, _)| it.number == folder);
    if is_sole {
        node.offer_ledger(&place, found);
    }
    let is_due = is_sole && node.host().active_version() >= lanternpost_backup::LEDGER_VERSION;
    is_due && node.ledger_choice().is_none_or(|it| it.is_retired)
}

/// A folder that has moved keeps the text under which it became the ledger.
fn as_first_named(node: &NodeLane, place: &Place) -> String {
    let named = node.ledger_choice().filter(|it| !it.is_retired).map(|it| it.place);
    named.filter(|it| Place::parse(it).identity() == place.identity()).unwrap_or(place.text())
}
