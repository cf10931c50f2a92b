//! Finding the ledger for a restore.
//!
//! The backup says which ledger its cluster had, and a ledger that has moved says where to. The operator's
//! folder is only one more witness. A ledger is known by its id, but so is a copy of it.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, anyhow, bail};
use lanternpost_backup::{Choice, LedgerId, Mark, Op, Reply, Survey};
use lanternpost_server::audit::SettingName;
use lanternpost_server::ledger::{Access, Place};
use lanternpost_server::s3::{self, AccessKey};

use super::Operator;
use crate::archive::{Backup, LedgerFolder};
use crate::backup_place::bucket_url;
use crate::ledger_store::LedgerStore;
use crate::source::Source;

/// How an operator points `restore` at a ledger in a bucket.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct LedgerHint {
    /// The ledger's bucket, if it is not where the backup says. --credentials is then for this bucket
    #[arg(long = "ledger", value_name = "BUCKET", conflicts_with = "without_ledger")]
    pub url: Option<String>,
    /// A region and a key for that bucket, or for the one that the backup names.
    #[arg(skip)]
    pub key: Option<(String, AccessKey)>,
}

/// A folder or a bucket that has answered.
#[derive(Clone)]
pub(super) struct Shelf {
    pub store: std::sync::Arc<LedgerStore>,
    pub place: Place,
    /// `None` in a follower's folder.
    pub access: Option<Access>,
    survey: Survey,
}

/// The cluster's latest ledger, and the one that it took over from.
pub(super) struct Trail {
    pub latest: (LedgerId, Shelf),
    pub previous: Option<(LedgerId, Place)>,
    /// The ledgers that are known to be of the same cluster: the latest, and those that have passed on to it.
    pub line: Vec<LedgerId>,
}

pub(super) struct Search<'a> {
    operator: &'a Operator,
    hint: &'a LedgerHint,
    /// The backup's own folder or bucket, and a bucket that the operator has named.
    at_hand: Vec<Shelf>,
    /// That bucket.
    vouched: Option<Shelf>,
}

impl Shelf {
    fn read(store: LedgerStore, place: Place, access: Option<Access>) -> Result<Self> {
        let marks = store.run(Mark::list()).with_context(|| format!("can't read {place}"))?;
        Ok(Self { store: store.into(), place, access, survey: Survey::of(&marks) })
    }

    pub fn has(&self, ledger: LedgerId) -> bool {
        self.survey.ledgers().any(|it| it == ledger)
    }

    /// The ledger that has taken over from `ledger`, and where that is.
    fn after(&self, ledger: LedgerId) -> Result<Option<(LedgerId, Place)>> {
        let Some(next) = self.survey.next(ledger) else {
            let later = self.survey.ledgers().max().filter(|it| *it > ledger);
            return Ok(later.map(|it| (it, self.place.clone())));
        };
        let name = Mark::Next(next).name(ledger);
        let Reply::Object(object) = self.store.run(Op::Get { name: name.clone() })? else {
            bail!("the store's answer does not fit the question");
        };
        let place = lanternpost_backup::check(&name, object)?;
        Ok(Some((next, Place::parse(&String::from_utf8_lossy(&place)))))
    }
}

impl<'a> Search<'a> {
    pub fn begin(operator: &'a Operator, backup: &Source, hint: &'a LedgerHint) -> Result<Self> {
        let mut search = Self { operator, hint, at_hand: Vec::new(), vouched: None };
        if let Some(dir) = backup.folder().map(Backup::dir)
            && let Some(folder) = LedgerFolder::original(dir)?
        {
            let path = dir.canonicalize()?.to_string_lossy().into();
            let place = Place::Follower { path, identity: folder.identity };
            search.at_hand.push(Shelf::read(folder.open()?, place, None)?);
        }
        if let Some(access) = backup.access() {
            search.at_hand.push(search.open(access.clone())?);
        }
        if let Some(url) = &hint.url {
            let url =
                bucket_url(Path::new(url)).context("write a bucket as https://HOST/BUCKET")?;
            search.vouched = search.reach(&Place::Bucket(url.into()))?;
            search.at_hand.extend(search.vouched.clone());
        }
        Ok(search)
    }

    /// Follows `word`, and any later ledger. `None` if the latest is retired, or in another follower's folder.
    pub fn follow(&mut self, word: Option<&Choice>) -> Result<Option<Trail>> {
        if word.is_none() {
            // A command may have named a ledger, and ended before this folder heard of that.
            let last = Access::load_all(&self.operator.dir)?.pop().map(|it| it.place());
            let is_new = |it: &Place| self.at_hand.iter().all(|shelf| shelf.place != *it);
            let shelf = last.filter(is_new).map(|it| self.reach(&it)).transpose()?;
            self.at_hand.extend(shelf.flatten());
        }
        let named = |(id, place): (LedgerId, &str)| (id, Place::parse(place));
        let mut known =
            Vec::from_iter(word.and_then(|it| it.previous.as_ref()).map(|it| named((it.0, &it.1))));
        known.extend(word.map(|it| named((it.id, &it.place))));
        // Each ledger, with the one that it has taken over from.
        let mut links =
            BTreeMap::from_iter(word.and_then(|it| Some((it.id, it.previous.as_ref()?.0))));
        for shelf in &self.at_hand {
            let last = known.last().map(|it| it.0);
            let later = shelf.survey.ledgers().max().filter(|it| Some(*it) > last);
            known.extend(later.map(|it| (it, shelf.place.clone())));
        }
        while let Some((id, place)) = known.pop() {
            let is_given_up = word.is_some_and(|it| it.id == id && it.is_retired);
            // A store that the cluster has given up need not answer.
            let shelf = if is_given_up { self.near(id) } else { self.locate(id, &place)? };
            let Some(shelf) = shelf else { break };
            if let Some(next) = shelf.after(id)? {
                links.extend(shelf.survey.next(id).map(|next| (next, id)));
                known.extend([(id, place), next]);
            } else if !is_given_up && !shelf.survey.is_retired(id) {
                let line = std::iter::successors(Some(id), |it| links.remove(it)).collect();
                return Ok(Some(Trail { latest: (id, shelf), previous: known.pop(), line }));
            } else {
                break;
            }
        }
        Ok(None)
    }

    /// Where `ledger` is, which was last known to be at `place`. Another address may lead to an
    /// outdated copy, so it counts only if the operator has named it.
    pub fn locate(&self, ledger: LedgerId, place: &Place) -> Result<Option<Shelf>> {
        let vouched = self.vouched.as_ref().filter(|it| it.has(ledger));
        match (self.reach(place), vouched, self.near(ledger)) {
            (Ok(Some(known)), ..) if known.has(ledger) => Ok(Some(known)),
            (_, Some(vouched), _) => Ok(Some(vouched.clone())),
            (Err(error), _, Some(Shelf { place: other, .. })) => Err(error.context(format!(
                "if {other} is the ledger's own bucket at another address, and no copy of it, repeat this \
                 with --ledger {other}"
            ))),
            (known, ..) => known,
        }
    }

    fn near(&self, ledger: LedgerId) -> Option<Shelf> {
        self.at_hand.iter().rfind(|it| it.has(ledger)).cloned()
    }

    /// `None` for a folder that is not at hand. A bucket that can't be opened is an error.
    fn reach(&self, place: &Place) -> Result<Option<Shelf>> {
        let is_it = |it: &&Shelf| {
            it.place == *place || place.identity().is_some_and(|id| it.place.identity() == Some(id))
        };
        if let Some(shelf) = self.at_hand.iter().find(is_it) {
            return Ok(Some(shelf.clone()));
        }
        let kept = Access::load(&self.operator.dir, place)?;
        let Place::Bucket(url) = place else { return kept.map(|it| self.open(it)).transpose() };
        let is_for_it =
            self.hint.url.as_deref().is_none_or(|it| bucket_url(Path::new(it)) == Some(url));
        let given = self
            .hint
            .key
            .clone()
            .filter(|_| is_for_it)
            .map(|(region, key)| s3::Access::at(url, &region, key));
        // The authority opens the key that the cluster has recorded.
        let recorded =
            self.operator.standing().settings.remove(&SettingName::BucketKey(url.clone()));
        let recorded =
            recorded.and_then(|it| serde_json::from_str(&self.operator.open_setting(&it)?).ok());
        let mut opened = Err(anyhow!(
            "the cluster's ledger is in {url}; give the key to that with --credentials FILE"
        ));
        let mut keys = Vec::from_iter(
            given.transpose()?.map(Access::Bucket).into_iter().chain(recorded).chain(kept),
        );
        keys.dedup();
        for access in keys {
            opened = opened.or_else(|_| self.open(access));
        }
        opened.map(Some)
    }

    fn open(&self, access: Access) -> Result<Shelf> {
        Shelf::read(self.operator.open_ledger(&access)?, access.place(), Some(access))
    }
}
