//! Removing devices, by id or by label.

mod awaiting;
mod thefts;
mod undoing;

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use lanternpost_client::{ChangeInfo, Command as Ask, Error, Reply};
use lanternpost_identity::DeviceId;
use lanternpost_platform::{Instant, system_time, timeout};

use crate::device::ask;
use crate::index::Row;
use crate::unicode::fold;
use crate::{App, Event, Line, Named, Out, Outcome, by_part};

/// After this, a label is more likely to mean some other device than a removal left unfinished.
const RESUMABLE_FOR: Duration = Duration::from_secs(24 * 60 * 60);
/// Someone with a stolen device can't wait long for the latest labels, which the thief can hold back.
const LABELS_WAIT: Duration = Duration::from_secs(3);
const ROW: &[u8] = b"removing";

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
        let found = self.find_devices(typed).await?;
        let ids: Vec<_> = found.iter().map(|(id, _)| *id).collect();
        if dry_run {
            return self.preview_removal(ids, out).await;
        }
        if undo_hours.is_some() && ids.contains(&self.me().await?.device) {
            return Err(Error::Invalid(
                "a device can undo no settings once it is out; run this on another device, or without --undo-hours".into(),
            ));
        }
        let labelled =
            found.into_iter().filter_map(|(id, label)| Some((id, (label?, system_time()))));
        self.change_begun(|begun| begun.extend(labelled.clone())).await?;
        match undo_hours {
            Some(hours) => self.note_theft(&ids, hours).await?,
            None => self.forget_spared(out).await,
        }
        let outcome = self.change(Ask::Remove(ids.clone()), out).await?;
        if undo_hours.is_some() {
            let undone = match outcome {
                Outcome::Done => Box::pin(self.undo_settings(&ids, out)).await.map(|()| outcome),
                _ => Ok(outcome),
            };
            self.set_awaited(&ids, undone != Ok(Outcome::Done)).await?;
            if undone != Ok(Outcome::Done) {
                let message = "the device's settings are not undone yet; once its removal is confirmed, `sync` here does that, as does this command on any of your devices".into();
                out.emit(Event::Warning { message }).await?;
                return undone;
            }
        }
        if outcome == Outcome::Done {
            self.change_begun(|begun| begun.retain(|id, _| !ids.contains(id))).await?;
            if undo_hours.is_none()
                && let Ok(Ok(Some(message))) = timeout(LABELS_WAIT, self.name_mutes(&ids)).await
            {
                out.emit(Event::Warning { message }).await?;
            }
        }
        Ok(outcome)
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

    /// Each device, with its label if that is what named it.
    async fn find_devices(
        &self,
        typed: &[String],
    ) -> Result<Vec<(DeviceId, Option<String>)>, Error> {
        if let Ok(ids) = typed.iter().map(|text| text.parse().map(|id| (id, None))).collect() {
            return Ok(ids);
        }
        let (members, are_labels_current) = tokio::join!(self.devices(), self.read_labels());
        let members = members?;
        // Removed devices count too, so that repeating a removal resumes it.
        let notices = ask!(self.device, Ask::Notices, Reply::Notices(all) => all).await?;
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
        typed.iter().map(find).collect()
    }

    /// Reads the settings, where new labels are, and says whether the cluster has confirmed them.
    async fn read_labels(&self) -> bool {
        let patience = LABELS_WAIT.min(self.device.timeout() / 2);
        let reading = self.await_settings(Instant::now() + patience);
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

#[cfg(test)]
mod tests;
