//! What an account's devices have told each other. Like a page, it is the same in any order.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};

use lanternpost_client::{ChatId, ChatInfo};
use lanternpost_identity::{AccountId, DeviceId};
use serde::{Deserialize, Serialize};

use super::thefts::Reports;
use super::{Seen, Statement, Thefts, Version};
use crate::ContactStatus;
use crate::note::{Flag, Kept, Picture, Setting, Title, place};

/// No true label or name is longer, and all of them are kept in one row.
const MAX_TEXT_BYTES: usize = 256;
/// Nor does anyone but a thief make more settings of one kind. Only the latest are kept.
const MAX_OF_A_KIND: usize = 100_000;
const MAX_SINCE_BLOCK: usize = 4;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Settings {
    read: BTreeMap<ChatId, Read>,
    /// By where each begins, with its end and its date.
    stretches: BTreeMap<Start, (Version, (u64, u64))>,
    pub accepted: BTreeMap<ChatId, Version>,
    pub people: BTreeMap<AccountId, Person>,
    labels: BTreeMap<DeviceId, (Version, String)>,
    namesakes: BTreeMap<(Title, ChatId), Version>,
    flags: BTreeMap<(Flag, ChatId), (Version, bool)>,
    pub display_name: (Version, String),
    pub picture: (Version, Picture),
    pub reports: Reports,
    /// Those whose settings have been skipped.
    pub thefts: Thefts,
    /// The same with nothing skipped, once anything has been.
    unfiltered: Option<Box<Self>>,
}

/// The place after which a stretch of one device's messages has been read.
type Start = (ChatId, DeviceId, u64);

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Person {
    pub name: String,
    pub standing: ContactStatus,
    pub version: Version,
    /// The version of the latest block, and those of the first and the last few settings since.
    blocked: Option<Version>,
    since: BTreeSet<Version>,
}

/// One conversation's read marks, each with its date.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Read {
    joined: (Seen, u64),
    /// It matters if a thief has set one far beyond the end.
    latest: (Version, (Seen, u64)),
}

/// What has been read of one conversation: marks, each with the date of the last message that it can cover.
/// Stretches add to them, and the places in the gaps are left out.
#[derive(Clone, Default)]
pub(crate) struct ReadMarks(Vec<(Seen, u64)>, Vec<(Stretch, u64)>, Vec<Range<u64>>);

/// A stretch of this device's is one of the [`ReadMarks::gaps`]. It begins after the first place of an era
/// and ends before it, so to earlier releases it is empty.
pub(crate) const GAP: DeviceId = DeviceId([0; 32]);

/// What has been read of one device's messages, beyond some that have not.
#[derive(Clone)]
struct Stretch {
    device: DeviceId,
    places: RangeInclusive<u64>,
}

impl Settings {
    /// The start of a fold that skips the settings of these `thefts`.
    pub(super) fn anew(&self, thefts: Thefts) -> Self {
        Self { reports: self.reports.clone(), thefts, ..Self::default() }
    }

    /// Folds one setting in, unless it is a thief's. False if it is no news.
    pub(super) fn hear(&mut self, said: Statement) -> bool {
        if matches!(said.setting, Setting::Theft { .. }) {
            return self.reports.insert(&said);
        }
        let is_void = self.thefts.void(&said);
        let Statement { version, setting, carrier, .. } = said;
        let heeding = if is_void { self.unfiltered() } else { &*self };
        let is_news = heeding.version_of(&setting).is_some_and(|it| it < version);
        if is_void && self.unfiltered.is_none() {
            self.unfiltered = Some(Box::new(Self { reports: Reports::default(), ..self.clone() }));
        }
        if let Some(unfiltered) = &mut self.unfiltered {
            unfiltered.apply((version, carrier.at_ms), setting.clone());
        }
        if !is_void {
            self.apply((version, carrier.at_ms), setting);
        }
        is_news
    }

    /// What a thief's settings have made of them. That is what the cluster and other people may have
    /// been told, and what a device goes by that does not know of the theft.
    pub(crate) fn unfiltered(&self) -> &Self {
        self.unfiltered.as_deref().unwrap_or(self)
    }

    /// Whether a thief's marks have covered more of `chat` than those that count.
    pub(crate) fn has_skipped_marks(&self, chat: ChatId) -> bool {
        let [counted, all] = [self, self.unfiltered()].map(|it| {
            let stretches = it.stretches.range((chat, DeviceId::default(), 0)..);
            let stretches = Vec::from_iter(stretches.take_while(|(start, _)| start.0 == chat));
            (it.read.get(&chat).map(|read| &read.joined), stretches)
        });
        counted != all
    }

    /// When the latest block of `account` ended, or `None` if it has not or nothing tells of it.
    pub(crate) fn block_ended_ms(&self, account: &AccountId) -> Option<u64> {
        let person = self.unfiltered().people.get(account).filter(|_| !self.blocks(account))?;
        let ended = person.unblocked().unwrap_or(person.version).date_ms();
        // A thief's block ends with no setting.
        Some(ended.filter(|_| person.standing != ContactStatus::Blocked).unwrap_or(u64::MAX))
    }

    /// The higher version wins. `at_ms` is the date of the message that brings the setting.
    pub(crate) fn apply(&mut self, (version, at_ms): (Version, u64), setting: Setting) {
        match setting {
            Setting::Read { chat, seq } => {
                self.apply((version, at_ms), Setting::Seen { chat, seen: Seen::up_to(seq) });
            }
            Setting::Seen { chat, seen } if seen.is_sound() => {
                let at_ms = at_ms.min(version.latest_date_ms());
                let Read { joined, latest } = self.read.entry(chat).or_default();
                (_, joined.1) = (joined.0.end(), joined.1).max((seen.end(), at_ms));
                joined.0.join(&seen);
                *latest = std::mem::take(latest).max((version, (seen, at_ms)));
            }
            Setting::Seen { .. } | Setting::Entrusting { .. } | Setting::Theft { .. } => {}
            Setting::SeenSince { chat, device, after, up_to } => {
                let latest = self.stretches.entry((chat, device, after)).or_default();
                *latest = (version, (up_to, at_ms.min(version.latest_date_ms()))).max(*latest);
            }
            Setting::Accept(chat) => {
                let latest = self.accepted.entry(chat).or_default();
                *latest = version.max(*latest);
            }
            Setting::Namesake { title, chat } => {
                let latest = self.namesakes.entry((title, chat)).or_default();
                *latest = version.max(*latest);
            }
            Setting::Flag { flag, chat, is_on } => {
                let latest = self.flags.entry((flag, chat)).or_default();
                *latest = (version, is_on).max(*latest);
            }
            Setting::DisplayName(name) => {
                let name = crate::display_name::tidy(&name).unwrap_or_default();
                self.display_name = std::mem::take(&mut self.display_name).max((version, name));
            }
            Setting::Picture(picture) => {
                let picture = picture.id().map(|_| picture).unwrap_or_default();
                self.picture = std::mem::take(&mut self.picture).max((version, picture));
            }
            Setting::Label { label: text, .. } | Setting::Person { name: text, .. }
                if text.len() > MAX_TEXT_BYTES => {}
            Setting::Label { device, label } => {
                let latest = self.labels.entry(device).or_default();
                *latest = std::mem::take(latest).max((version, label));
            }
            Setting::Person { account, name, standing } => {
                self.people.entry(account).or_default().set(version, name, standing);
            }
        }
    }

    /// The version in force for what `setting` is about. `None` for a kind that is not kept here.
    pub(super) fn version_of(&self, setting: &Setting) -> Option<Version> {
        let version = match setting {
            Setting::Person { account, .. } => self.people.get(account).map(Versioned::version),
            Setting::Label { device, .. } => self.labels.get(device).map(Versioned::version),
            Setting::Read { chat, .. } | Setting::Seen { chat, .. } => {
                self.read.get(chat).map(Versioned::version)
            }
            Setting::SeenSince { chat, device, after, .. } => {
                self.stretches.get(&(*chat, *device, *after)).map(Versioned::version)
            }
            Setting::Accept(chat) => self.accepted.get(chat).copied(),
            Setting::Namesake { title, chat } => self.namesakes.get(&(*title, *chat)).copied(),
            Setting::Flag { flag, chat, .. } => self.flags.get(&(*flag, *chat)).map(|it| it.0),
            Setting::DisplayName(_) => Some(self.display_name.0),
            Setting::Picture(_) => Some(self.picture.0),
            Setting::Theft { device, .. } => Some(self.reports.version_of(*device)),
            Setting::Entrusting { .. } => return None,
        };
        Some(version.unwrap_or_default())
    }

    /// The version that `setting` has to pass, both to count and to outlast a flood.
    pub(crate) fn to_pass(&self, setting: &Setting) -> Version {
        let Self { read, accepted, people, labels, namesakes, flags, .. } = self;
        let floods = [
            flood(read),
            flood(&self.stretches),
            flood(accepted),
            flood(people),
            flood(labels),
            flood(namesakes),
            flood(flags),
        ];
        let skipped = self.unfiltered.as_ref().map(|it| it.to_pass(setting));
        floods.into_iter().fold(self.version_of(setting).max(skipped), Ord::max).unwrap_or_default()
    }

    /// Drops the oldest settings of any kind that has too many, so that they always fit their row.
    pub(crate) fn trim(&mut self) {
        keep_latest(&mut self.read);
        keep_latest(&mut self.stretches);
        keep_latest(&mut self.accepted);
        keep_latest(&mut self.people);
        keep_latest(&mut self.labels);
        keep_latest(&mut self.namesakes);
        keep_latest(&mut self.flags);
        self.unfiltered.iter_mut().for_each(|it| it.trim());
    }

    /// Everything, in a form that [`Settings::apply`] takes again. Of the stretches it has only the
    /// gaps. The next send marks the others again.
    pub(crate) fn kept(&self) -> impl Iterator<Item = Kept> {
        let people = self.people.iter().flat_map(|(&account, it)| {
            let set = move |standing| Setting::Person { account, name: it.name.clone(), standing };
            let unblocked = it.unblocked().filter(|version| *version < it.version);
            let earlier = unblocked.map(|version| (version, set(ContactStatus::Stranger)));
            [(it.version, set(it.standing))].into_iter().chain(earlier)
        });
        let accepted = self.accepted.iter().map(|(&chat, it)| (*it, Setting::Accept(chat)));
        let read = self.read.iter().flat_map(|(&chat, Read { joined, latest })| {
            let (version, (latest, _)) = latest;
            let joined = (joined.0 != *latest).then_some((Version::default(), &joined.0));
            let marks = joined.into_iter().chain([(*version, latest)]);
            marks.map(move |(version, seen)| (version, Setting::Seen { chat, seen: seen.clone() }))
        });
        let gaps = self.stretches.iter().filter(|((_, device, _), _)| *device == GAP);
        let gaps = gaps.map(|(&(chat, device, after), &(version, (up_to, _)))| {
            (version, Setting::SeenSince { chat, device, after, up_to })
        });
        let labels = self.labels.iter().map(|(&device, (version, label))| {
            (*version, Setting::Label { device, label: label.clone() })
        });
        let namesakes = self
            .namesakes
            .iter()
            .map(|(&(title, chat), it)| (*it, Setting::Namesake { title, chat }));
        let flags = self.flags.iter();
        let flags =
            flags.map(|(&(flag, chat), &(it, is_on))| (it, Setting::Flag { flag, chat, is_on }));
        let ((named, name), (pictured, picture)) =
            (self.display_name.clone(), self.picture.clone());
        let profile = [(named, Setting::DisplayName(name)), (pictured, Setting::Picture(picture))];
        people
            .chain(profile.into_iter().filter(|(version, _)| *version != Version::default()))
            .chain(flags)
            .chain(namesakes)
            .chain(accepted)
            .chain(gaps)
            .chain(read)
            .chain(labels)
            .map(|(version, setting)| Kept::Versioned { version: version.shared(), setting })
    }

    /// A mark beyond the chat's end covers only what is older than itself, so that none makes a
    /// chat read for good.
    pub(crate) fn read_marks(&self, chat: &ChatInfo) -> ReadMarks {
        let marks = self.read.get(&chat.chat).into_iter().flat_map(|it| [&it.joined, &it.latest.1]);
        let until_ms = |end, at_ms| if end <= place(chat.last_seq) { u64::MAX } else { at_ms };
        let marks = marks.map(|(seen, at_ms)| (seen.clone(), until_ms(seen.end(), *at_ms)));
        let all = self.stretches.range((chat.chat, DeviceId::default(), 0)..);
        let stretches = all.take_while(|(start, _)| start.0 == chat.chat).map(
            |(&(_, device, after), &(_, (up_to, at_ms)))| {
                (
                    Stretch { device, places: after.saturating_add(1)..=up_to },
                    until_ms(up_to, at_ms),
                )
            },
        );
        ReadMarks(marks.collect(), stretches.collect(), Vec::new())
    }

    /// The groups that some device has seen share this title.
    pub(crate) fn titled(&self, title: Title) -> impl Iterator<Item = ChatId> {
        let all = (title, ChatId([0; 16]))..=(title, ChatId([u8::MAX; 16]));
        self.namesakes.range(all).map(|((_, chat), _)| *chat)
    }

    /// Every conversation for which `flag` has ever been set, and how it stands.
    pub(crate) fn flagged(&self, flag: Flag) -> impl Iterator<Item = (ChatId, (Version, bool))> {
        let all = (flag, ChatId([0; 16]))..=(flag, ChatId([u8::MAX; 16]));
        self.flags.range(all).map(|((_, chat), it)| (*chat, *it))
    }

    /// When `flag` was turned on, if it is.
    pub(crate) fn flagged_ms(&self, flag: Flag, chat: ChatId) -> Option<u64> {
        self.flags.get(&(flag, chat)).filter(|it| it.1).map(|it| it.0.latest_date_ms())
    }

    /// Whether a display name or a picture has ever been set.
    pub(crate) fn has_profile(&self) -> bool {
        let all = self.unfiltered();
        all.display_name.0.max(all.picture.0) != Version::default()
    }

    /// What a device has called itself since it was linked.
    pub(crate) fn label(&self, device: &DeviceId) -> Option<&String> {
        self.labels.get(device).map(|(_, label)| label)
    }

    pub(crate) fn standing(&self, account: &AccountId) -> ContactStatus {
        self.people.get(account).map(|person| person.standing).unwrap_or_default()
    }

    /// The contacts and blocked accounts that are saved under `name`.
    pub(crate) fn named(&self, name: &str) -> impl Iterator<Item = AccountId> {
        let saved = self.people.iter().filter(|(_, it)| it.standing != ContactStatus::Stranger);
        saved.filter(move |(_, it)| it.name == name).map(|(account, _)| *account)
    }

    pub(crate) fn blocks_name(&self, name: &str) -> bool {
        let mut blocked = self.people.values().filter(|it| it.standing == ContactStatus::Blocked);
        blocked.any(|person| person.name.eq_ignore_ascii_case(name))
    }

    pub(crate) fn blocks(&self, account: &AccountId) -> bool {
        self.standing(account) == ContactStatus::Blocked
    }
}

impl Person {
    fn set(&mut self, version: Version, name: String, standing: ContactStatus) {
        match standing {
            ContactStatus::Blocked => self.blocked = self.blocked.max(Some(version)),
            _ => _ = self.since.insert(version),
        }
        self.since.retain(|it| Some(*it) > self.blocked);
        if let Some(&second) =
            self.since.iter().nth(1).filter(|_| self.since.len() > MAX_SINCE_BLOCK)
        {
            self.since.remove(&second);
        }
        // Of two with one version a block wins, so that no tie depends on the order of arrival.
        if (self.version, self.standing as u8, &self.name) < (version, standing as u8, &name) {
            (self.version, self.standing, self.name) = (version, standing, name);
        }
    }

    /// The version of the setting that ended the latest block.
    fn unblocked(&self) -> Option<Version> {
        self.blocked.and(self.since.first().copied())
    }
}

impl ReadMarks {
    /// With a mark that the cluster does not have yet.
    pub(crate) fn and(mut self, unsaved: Option<&Seen>) -> Self {
        self.0.extend(unsaved.map(|seen| (seen.clone(), u64::MAX)));
        self
    }

    pub(crate) fn and_stretch(mut self, device: DeviceId, places: RangeInclusive<u64>) -> Self {
        self.1.push((Stretch { device, places }, u64::MAX));
        self
    }

    /// For the place at which an era begins, the last one before it that the marks are meant to cover.
    pub(crate) fn gaps(&self) -> BTreeMap<u64, u64> {
        let all = self.1.iter().filter(|(it, _)| it.device == GAP);
        let all = BTreeSet::from_iter(all.map(|(it, _)| (it.places.start() - 1, *it.places.end())));
        all.into_iter().filter(|(start, last)| last < start).collect()
    }

    pub(crate) fn leave_out(&mut self, gap: Range<u64>) {
        self.2.push(gap);
    }

    /// The devices for which a mark stops early, each with the place.
    pub(crate) fn stops(&self) -> BTreeSet<(DeviceId, u64)> {
        self.0.iter().flat_map(|(seen, _)| seen.behind.clone()).collect()
    }

    /// Makes every mark reach as far for `device` as for the rest.
    pub(crate) fn pass_over(&mut self, device: &DeviceId) {
        self.0.iter_mut().for_each(|(seen, _)| _ = seen.behind.remove(device));
    }

    /// Whether the message of `device` with this place and date is read.
    pub(crate) fn cover(&self, device: &DeviceId, (seq, at_ms): (u64, u64)) -> bool {
        let has = |it: &Stretch| it.device == *device && it.places.contains(&place(seq));
        let is_marked =
            |(seen, until_ms): &(Seen, _)| seen.covers(device, seq) && at_ms <= *until_ms;
        self.0.iter().any(is_marked) && !self.2.iter().any(|gap| gap.contains(&place(seq)))
            || self.1.iter().any(|(stretch, until_ms)| has(stretch) && at_ms <= *until_ms)
    }

    /// Whether everyone's messages up to this place and date are read.
    pub(crate) fn cover_all(&self, (seq, at_ms): (u64, u64)) -> bool {
        self.0.iter().any(|(seen, until_ms)| place(seq) <= seen.floor() && at_ms <= *until_ms)
            && self.2.iter().all(|gap| place(seq) < gap.start)
    }

    /// What is read, whatever its date.
    pub(crate) fn lasting(&self) -> Seen {
        let mut all = Seen::default();
        self.0.iter().filter(|(_, ms)| *ms == u64::MAX).for_each(|(seen, _)| all.join(seen));
        all
    }
}

trait Versioned {
    fn version(&self) -> Version;
}

impl Versioned for Version {
    fn version(&self) -> Version {
        *self
    }
}

impl<T> Versioned for (Version, T) {
    fn version(&self) -> Version {
        self.0
    }
}

impl Versioned for Person {
    fn version(&self) -> Version {
        self.version
    }
}

impl Versioned for Read {
    fn version(&self) -> Version {
        self.latest.0
    }
}

/// The highest version of a kind that is full.
fn flood<K>(settings: &BTreeMap<K, impl Versioned>) -> Option<Version> {
    let is_full = settings.len() >= MAX_OF_A_KIND;
    is_full.then(|| settings.values().map(Versioned::version).max())?
}

fn keep_latest<K: Copy + Ord>(settings: &mut BTreeMap<K, impl Versioned>) {
    let surplus = settings.len().saturating_sub(MAX_OF_A_KIND);
    if surplus > 0 {
        let mut ages: Vec<_> = settings.iter().map(|(key, it)| (it.version(), *key)).collect();
        ages.select_nth_unstable(surplus).0.iter().for_each(|(_, key)| drop(settings.remove(key)));
    }
}
