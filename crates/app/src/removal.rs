//! Removing devices, by id or by label.

mod acts;
mod approved;
mod orders;
mod reversal;
mod undoing;

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use lanternpost_client::{ChangeInfo, Command as Ask, Error, Reply};
use lanternpost_identity::DeviceId;
use lanternpost_platform::{system_time, timeout, unix_time};

use self::acts::Acts;
use self::orders::{Order, Stage};
pub(crate) use self::undoing::Undoings;
use crate::device::ask;
use crate::held::despite_held;
use crate::index::Row;
use crate::unicode::fold;
use crate::{App, Event, Line, Named, Out, Outcome, by_part};

/// After this, a label is more likely to mean some other device than a removal left unfinished.
const RESUMABLE_FOR: Duration = Duration::from_secs(24 * 60 * 60);
/// Someone with a stolen device can't wait long for the latest labels, which the thief can hold back.
const LABELS_WAIT: Duration = Duration::from_secs(3);
/// What a step gets that follows the command's deadline.
const LAST_WORD: Duration = Duration::from_millis(500);
/// How far back a removal that undoes nothing lists what the device did.
const RECENT_MS: u64 = 7 * 24 * 3_600_000;
const ROW: &[u8] = b"removing";
const UNDO_LATER: &str = "what the device did is not undone yet; once its removal is confirmed, `sync` here does that, as does this command on any of your devices";
const UNDO_ELSEWHERE: &str = "this device is out of the account, so it can undo nothing; once the other is removed, run this command with --undo-hours on a device that is still in";

/// The removals that this home began by label and has not yet called confirmed: each device's
/// label, and when it was last typed. No other former device answers to its label, or "confirmed"
/// could speak of last year's phone while the stolen one stayed.
type Begun = BTreeMap<DeviceId, (String, SystemTime)>;

impl App {
    pub(crate) async fn remove(
        &self,
        typed: &[String],
        dry_run: bool,
        undo_hours: Option<u32>,
        out: &Out,
    ) -> Result<Outcome, Error> {
        self.device.call(Ask::ExpectRemoval).await?;
        let deadline = self.deadline();
        let (found, is_answered) = self.find_devices(typed).await?;
        // A wait for the cluster counts against the command's time, unless it has led to answers.
        let deadline = if is_answered { self.deadline() } else { deadline };
        let ids: Vec<_> = found.iter().map(|(id, _)| *id).collect();
        if dry_run {
            return self.until(deadline).preview_removal(ids, out).await;
        }
        if undo_hours.is_some() && ids.contains(&self.me().await?.device) {
            return Err(Error::Invalid(
                "a device can undo no settings once it is out; run this on another device, or without --undo-hours".into(),
            ));
        }
        let labelled =
            found.into_iter().filter_map(|(id, label)| Some((id, (label?, system_time()))));
        self.change_begun(|begun| begun.extend(labelled.clone())).await?;
        let undoings = Undoings { app: self, out };
        let earlier = undoings.order(&ids, undo_hours).await?;
        let asked = self.until(deadline).ask_for_change(Ask::Remove(ids.clone())).await;
        let (line, outcome) = match (asked, undo_hours) {
            (Err(error), Some(_)) => {
                match Outcome::from(&error) {
                    Outcome::Unconfirmed => undoings.edit(&ids, |it| it.stage = Stage::Asked).await,
                    _ => undoings.put_back(&ids, earlier).await,
                }?;
                undoings.dated().await?;
                return Err(error);
            }
            (asked, _) => asked?,
        };
        let mut undone = Ok(outcome);
        if undo_hours.is_some() && outcome == Outcome::Done {
            let finish = async {
                undoings.report(&ids).await?;
                undoings.finish(&ids).await
            };
            undone = Box::pin(finish).await.map(|()| outcome);
        } else {
            // Two steps share what is left.
            let hurried = self.until(deadline);
            let device = hurried.device.with_timeout(hurried.device.timeout() / 2);
            let hurried = Self { device, ..hurried };
            if undo_hours.is_some() {
                let asked = |it: &mut Order| {
                    it.stage = Stage::Asked;
                    it.was_pending |= outcome == Outcome::Pending;
                };
                undoings.edit(&ids, asked).await?;
                // A device that is barred or out can't, and its next sync tries again.
                let patience = hurried.device.timeout().clamp(LAST_WORD, LABELS_WAIT);
                timeout(patience, Box::pin(undoings.report(&ids))).await.ok();
            }
            hurried.list_acts(&ids, out).await;
        }
        self.conclude_change(line, outcome, out).await?;
        if undo_hours.is_some() && undone != Ok(Outcome::Done) {
            if let Err(error) = undone {
                // The removal stands, so the command has not been refused.
                undone = Ok(Outcome::Unconfirmed);
                out.emit(Event::Warning { message: error.to_string() }).await?;
                undoings.edit(&ids, |it| it.stage = Stage::Asked).await?;
            }
            let status = ask!(self.device, Ask::LocalStatus, Reply::Status(it) => it).await?;
            let is_out = status.removed && status.barred_by.is_none();
            let message = if is_out { UNDO_ELSEWHERE } else { UNDO_LATER }.into();
            out.emit(Event::Warning { message }).await?;
        } else if outcome == Outcome::Done {
            self.change_begun(|begun| begun.retain(|id, _| !ids.contains(id))).await?;
        }
        undone
    }

    /// Lists what `removed` have lately done, as far as a short wait shows. The removal stands whatever
    /// comes of that.
    pub(crate) async fn list_acts(&self, removed: &[DeviceId], out: &Out) {
        let listing = async {
            let me = self.me().await?.device;
            let ordered = BTreeMap::from_iter(Undoings { app: self, out }.dated().await?.open());
            let recent_ms = self.cluster_ms().await?.unwrap_or(0).saturating_sub(RECENT_MS);
            let since_ms = |id| ordered.get(id).and_then(|it| it.since_ms()).unwrap_or(recent_ms);
            let others = removed.iter().filter(|it| **it != me).map(|it| (*it, since_ms(it)));
            let are_reported = removed.iter().all(|it| ordered.contains_key(it));
            let acts = Acts { app: self, stolen: others.collect(), are_reported };
            if acts.stolen.is_empty() {
                return Ok(());
            }
            // No long transfer may keep the user from hearing of the removal.
            let patience = self.device.timeout().clamp(LAST_WORD, LABELS_WAIT);
            let syncing =
                timeout(patience + LAST_WORD, self.device.with_timeout(patience).call(Ask::Sync));
            let is_synced = syncing.await.is_ok_and(|it| despite_held(it.map(drop)).is_ok());
            acts.list(None, is_synced, out).await
        };
        Box::pin(listing).await.ok();
    }

    /// The clock that dates all that a thief has done. `None` until the device has signed in.
    async fn cluster_ms(&self) -> Result<Option<u64>, Error> {
        ask!(self.device, Ask::ClusterTime, Reply::Count(ms) => (ms > 0).then_some(ms)).await
    }

    async fn begun(&self) -> Result<(Row, Begun), Error> {
        let (row, mut begun) = Row::read::<Begun>(&self.device, ROW).await?;
        begun.retain(|_, (_, at)| {
            system_time().duration_since(*at).unwrap_or_default() < RESUMABLE_FOR
        });
        Ok((row, begun))
    }

    async fn change_begun(&self, change: impl Fn(&mut Begun)) -> Result<(), Error> {
        loop {
            let (mut row, before) = self.begun().await?;
            let mut after = before.clone();
            change(&mut after);
            if after == before || row.replace(&self.device, &after, Vec::new()).await? {
                return Ok(());
            }
        }
    }

    /// Each device, with its label if that is what named it. Also says whether the cluster has
    /// answered all that it was asked.
    async fn find_devices(
        &self,
        typed: &[String],
    ) -> Result<(Vec<(DeviceId, Option<String>)>, bool), Error> {
        if let Ok(ids) = typed.iter().map(|text| text.parse().map(|id| (id, None))).collect() {
            return Ok((ids, true));
        }
        // Removed devices count too, so that repeating a removal resumes it.
        let notices = ask!(self.device, Ask::Notices, Reply::Notices(all) => all);
        let (members, notices, are_labels_current) =
            tokio::join!(self.devices(), notices, self.read_labels());
        let (members, notices) = (members?, notices?);
        let former = notices.into_iter().filter_map(|notice| match notice.change {
            ChangeInfo::Remove(devices) => Some(devices),
            _ => None,
        });
        let mut known: BTreeMap<_, _> = former.flatten().map(|id| (id, String::new())).collect();
        known.extend(self.begun().await?.1.into_iter().map(|(id, (label, _))| (id, label)));
        // A thief can rename its device, so the label that it was linked under names it still.
        let index = self.index().await?;
        let renamed = |id| Some((id, index.settings().label(&id)?.clone()));
        let renamed: BTreeMap<_, _> = members.iter().filter_map(|it| renamed(it.device)).collect();
        known.extend(members.into_iter().map(|it| (it.device, it.label)));
        let find = |text: &String| {
            if let Ok(id) = text.parse() {
                return Ok((id, None));
            }
            let by_id = by_part("device", text, known.keys().copied());
            let fits = |label: &String| !label.is_empty() && fold(label) == fold(text.trim());
            let mut named = known.iter().filter_map(|(id, label)| {
                Some((id, renamed.get(id).into_iter().chain([label]).find(|it| fits(it))?))
            });
            // A thief may label its device with the start of another's id.
            match (by_id, named.next(), named.next()) {
                (by_id, None, _) => Ok((by_id?, None)),
                (Err(_), Some((id, _)), None) if !are_labels_current && !fits(&known[id]) => {
                    Err(Error::Unavailable(format!(
                        "the latest labels can't be read now, and {text} may have passed to another device; when they were last read it was {id}, so check `device list` and give the id"
                    )))
                }
                (Err(_), Some((id, label)), None) => Ok((*id, Some(label.clone()))),
                (Ok(id), Some((same, _)), None) if id == *same => Ok((id, None)),
                _ => Err(Error::Invalid(format!(
                    "{text} fits several devices; give the whole id, which `device list --json` or `device log --json` shows"
                ))),
            }
        };
        Ok((typed.iter().map(find).collect::<Result<_, _>>()?, are_labels_current))
    }

    /// Reads the settings, where new labels are, and says whether the cluster has confirmed them.
    async fn read_labels(&self) -> bool {
        let patience = LABELS_WAIT.min(self.device.timeout() / 2);
        let reading = self.await_settings(self.device.now() + patience);
        matches!(timeout(patience, reading).await, Ok(Ok(())))
    }

    async fn preview_removal(&self, ids: Vec<DeviceId>, out: &Out) -> Result<Outcome, Error> {
        let preview = Ask::PreviewRemoval(ids.clone());
        let preview = ask!(self.device, preview, Reply::RemovalPreview(preview) => preview);
        let (preview, members) = tokio::try_join!(preview, self.devices())?;
        let named = |device: DeviceId| {
            let member = members.iter().find(|member| member.device == device);
            Named { device, label: member.map_or("removed".into(), |member| member.label.clone()) }
        };
        let [removes, approved, voided] = [ids, preview.approved, preview.voided]
            .map(|devices| devices.into_iter().map(named).collect());
        out.finish([Line::RemovalPreview { removes, approved, voided }]).await
    }
}

fn now_ms() -> u64 {
    unix_time().as_millis() as u64
}

#[cfg(test)]
mod tests;
