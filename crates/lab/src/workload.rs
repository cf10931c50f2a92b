//! The workload file: who exists, how busy they are, and what goes wrong when.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use lanternpost_crypto::Hash;
use lanternpost_wire::{LogHash, to_bytes};
use serde::{Deserialize, Serialize};

use crate::User;

/// The most devices that one user can have.
pub const MAX_DEVICES: usize = 12;
const MAX_GROUP_USERS: u32 = 1_000;
const MAX_MESSAGE_BYTES: u32 = 65_536;
const MAX_USERS: f64 = 10e6;
const MAX_STEPS: f64 = 200e6;
const MAX_SECS: f64 = 7.0 * 86_400.0;

/// A weighted choice of integer ranges: rows of `[lo, hi, weight]`.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct Dist(pub Vec<(u32, u32, f64)>);

/// A parsed workload file. `workloads/FORMAT.md` defines each key.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
#[expect(missing_docs, reason = "the fields are the file's keys")]
pub struct Workload {
    pub seed: i64,
    pub scale: f64,
    pub users: u32,
    #[serde(default)]
    pub dormant_users: u32,
    /// The number of its first circle among those of the whole, if it is a [part](Self::keep_part).
    #[serde(skip)]
    pub first_circle: u32,
    pub devices: Dist,
    pub online_share: f64,
    #[serde(default)]
    pub reconnects_per_s: f64,
    pub contacts: Dist,
    #[serde(default)]
    pub groups: u32,
    #[serde(default)]
    pub group_size: Dist,
    #[serde(default)]
    pub hot_size: u32,
    #[serde(default)]
    pub sender_zipf: f64,
    #[serde(default)]
    pub group_share: f64,
    #[serde(default)]
    pub chat_zipf: f64,
    pub message_bytes: Dist,
    #[serde(default)]
    pub churn_per_s: f64,
    #[serde(default)]
    pub churn_mix: ChurnMix,
    #[serde(default)]
    pub churn_zipf: f64,
    #[serde(default)]
    pub sleepers: u32,
    #[serde(default)]
    pub sleeper_messages: u32,
    #[serde(default)]
    pub sleeper_epochs: u32,
    #[serde(default)]
    pub sleeper_bytes: Dist,
    #[serde(default)]
    pub missed_messages: u32,
    #[serde(default)]
    pub delay_ms: Dist,
    #[serde(default)]
    pub duplicate_share: f64,
    #[serde(default)]
    pub reorder_share: f64,
    #[serde(default)]
    pub reorder_ms: f64,
    #[serde(default)]
    pub zones: u8,
    pub circles: Option<Circles>,
    #[serde(rename = "phase")]
    pub phases: Vec<Phase>,
    #[serde(default, rename = "event")]
    pub events: Vec<Event>,
}

/// How users form circles, which may take turns online.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Circles {
    /// The users in each.
    pub users: u32,
    /// How many have their turn at once. With 0 there are no turns, and all take part all the time.
    #[serde(default)]
    pub awake: u32,
    /// A device that missed a turn comes within this long of its end.
    #[serde(default)]
    pub away_s: f64,
    /// How long it then stays.
    #[serde(default)]
    pub visit_s: f64,
}

/// The weight of each identity or membership operation.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
#[expect(missing_docs, reason = "the fields are the file's keys")]
pub struct ChurnMix {
    pub add: f64,
    pub remove: f64,
    pub rotate: f64,
    pub race: f64,
    pub recover: f64,
    pub regroup: f64,
}

impl Circles {
    fn validate(&self, workload: &Workload) -> Result<()> {
        ensure!(self.users > 1, "`users` must be at least 2");
        let count = workload.circle_count();
        ensure!(self.awake < count, "`awake` must be below {count}");
        ensure!(
            self.awake > 0 || self.away_s + self.visit_s == 0.0,
            "`away_s` and `visit_s` need `awake`"
        );
        within("away_s", self.away_s, MAX_SECS)?;
        within("visit_s", self.visit_s, MAX_SECS)?;
        ensure!(workload.online_share > 0.0, "circles need an `online_share` above 0");
        let has_inbox = workload.phases.iter().any(|phase| phase.hot_inbox_share > 0.0);
        ensure!(
            workload.hot_size == 0 && workload.sleepers == 0 && !has_inbox,
            "circles can't have `hot_size`, `hot_inbox_share` or `sleepers`"
        );
        Ok(())
    }
}

impl ChurnMix {
    /// Each operation with its weight.
    pub fn weights(&self) -> [(Churn, f64); 6] {
        [
            (Churn::Add, self.add),
            (Churn::Remove, self.remove),
            (Churn::Rotate, self.rotate),
            (Churn::Race, self.race),
            (Churn::Recover, self.recover),
            (Churn::Regroup, self.regroup),
        ]
    }
}

/// A kind of identity or membership operation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Churn {
    /// A device joins an account.
    Add,
    /// A device is removed.
    Remove,
    /// The account starts a new epoch.
    Rotate,
    /// An add and a removal cross.
    Race,
    /// All devices are lost, and one is restored from the recovery shares.
    Recover,
    /// One user leaves a group, and another is added.
    Regroup,
}

/// A stretch of the run with one rate of sends.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Phase {
    /// Its length.
    pub secs: f64,
    /// Sends a second, over all users.
    pub rate: f64,
    /// Swaps a second, in place of the workload's own rate.
    pub reconnects_per_s: Option<f64>,
    /// The share of sends that go to the hot group.
    #[serde(default)]
    pub hot_group_share: f64,
    /// The share of sends that go to user 0.
    #[serde(default)]
    pub hot_inbox_share: f64,
}

/// Something that happens once. Which keys apply depends on `kind`.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
#[expect(missing_docs, reason = "the fields are the file's keys")]
pub struct Event {
    pub at_s: f64,
    pub kind: EventKind,
    pub share: Option<f64>,
    pub over_s: Option<f64>,
    pub for_s: Option<f64>,
    pub on: Option<Tier>,
    pub target: Option<Target>,
    pub count: Option<u32>,
    pub ms: Option<u32>,
    pub every_ms: Option<u32>,
    pub mbit_s: Option<f64>,
}

/// What an [`Event`] does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum EventKind {
    /// Sleepers come online.
    Wake,
    /// Online devices are cut off with no close, then return.
    Storm,
    /// Nodes die, and restart from their disks.
    Kill,
    /// Nodes freeze with their connections open.
    Pause,
    /// Nodes die, and restart with empty disks.
    Wipe,
    /// Nodes reach only each other.
    Partition,
    /// Nodes lose the other nodes, and keep their devices.
    Split,
    /// Nodes hear the other nodes, and are not heard.
    OneWay,
    /// Each write to the nodes' disks takes longer.
    SlowDisk,
    /// What nodes send is delayed, partly lost, or throttled.
    BadLink,
    /// Nodes freeze again and again, briefly.
    Stutter,
    /// Nodes are stopped and started, one after another.
    Restart,
}

impl EventKind {
    /// Whether this hits nodes rather than devices.
    pub fn is_fault(self) -> bool {
        !matches!(self, Self::Wake | Self::Storm)
    }
}

/// The servers that a fault hits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Tier {
    /// Storage nodes.
    #[default]
    Nodes,
    /// The fronts before them.
    Fronts,
}

impl std::fmt::Display for Tier {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(f)
    }
}

/// How a fault picks its nodes or fronts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Target {
    /// Any healthy node.
    #[default]
    Random,
    /// The healthy node with the most CPU time in the previous 10 s.
    Busiest,
    /// The healthy node that has gone longest without a fault, and so has all its devices.
    Unharmed,
    /// Every healthy node of one zone.
    Zone,
}

impl Workload {
    /// Reads and checks a file. `scale` overrides the file's own.
    pub fn load(path: &Path, scale: Option<f64>) -> Result<Self> {
        let text = std::fs::read_to_string(path)
            .with_context(|| format!("cannot read {}", path.display()))?;
        Self::parse(&text, scale)
            .with_context(|| format!("{} is not a valid workload", path.display()))
    }

    /// Parses and checks a file's text, and applies the scale: the result's own `scale` is 1.
    pub fn parse(text: &str, scale: Option<f64>) -> Result<Self> {
        let mut workload: Self = toml::from_str(text)?;
        workload.apply_scale(scale.unwrap_or(workload.scale))?;
        workload.validate()?;
        Ok(workload)
    }

    /// The length of all phases together.
    pub fn secs(&self) -> f64 {
        self.phases.iter().map(|phase| phase.secs).sum()
    }

    /// Drops all phases after the first `count`, and the events that begin in those.
    pub fn keep_phases(&mut self, count: usize) {
        self.phases.truncate(count);
        let secs = self.secs();
        self.events.retain(|event| event.at_s < secs);
    }

    /// Keeps one of `count` equal parts, with circles and draws of its own. All have the same events.
    pub fn keep_part(&mut self, index: u32, count: u32) -> Result<()> {
        ensure!(index < count, "parts are numbered 0 to {}, so there is no {index}", count - 1);
        ensure!(self.circles.is_some(), "only a workload with `[circles]` can be played in parts");
        self.apply_scale(1.0 / f64::from(count))?;
        self.first_circle = index * self.circle_count();
        self.seed = self.seed.wrapping_add(i64::from(index) << 32);
        Ok(())
    }

    /// How often one device goes offline and another comes online, in this phase.
    pub fn swaps_per_s(&self, phase: &Phase) -> f64 {
        phase.reconnects_per_s.unwrap_or(self.reconnects_per_s)
    }

    /// The dormant users that `owns` picks, as a workload in which nothing happens. They have as many groups
    /// each as the others.
    pub fn dormant_share(&self, owns: impl Fn(User) -> bool) -> Option<Self> {
        let mut own = (0..self.dormant_users).filter(|&user| owns(user));
        let (first, users) = (own.next()?, 1 + own.count() as u32);
        Some(self.part(self.seed.wrapping_add(1 + i64::from(first)), users))
    }

    /// The circles, if they take turns.
    pub fn turns(&self) -> Option<Circles> {
        self.circles.filter(|circles| circles.awake > 0)
    }

    /// How many circles there are.
    pub fn circle_count(&self) -> u32 {
        self.circles.map_or(0, |circles| self.users.div_ceil(circles.users))
    }

    /// One circle, as a workload in which nothing happens. Its seed follows from its number and shape alone,
    /// so workloads with other traffic, or more circles, share it.
    pub fn circle(&self, number: u32) -> Self {
        let part = self.part(0, self.circles.map_or(0, |circles| circles.users));
        let Self { users, devices, contacts, groups, group_size, .. } = &part;
        let number = self.first_circle + number;
        let shape = to_bytes(&(number, users, devices, contacts, groups, group_size));
        let seed =
            i64::from_le_bytes(LogHash::of(&Hash::of("lanternpost lab circle", &[&shape])).0);
        Self { seed, ..part }
    }

    fn part(&self, seed: i64, users: u32) -> Self {
        let groups = f64::from(self.groups) * f64::from(users) / f64::from(self.users);
        Self {
            seed,
            users,
            groups: groups.round() as u32,
            online_share: 0.0,
            hot_size: 0,
            sleepers: 0,
            missed_messages: 0,
            circles: None,
            delay_ms: Dist::default(),
            phases: Vec::new(),
            events: Vec::new(),
            ..self.clone()
        }
    }

    fn apply_scale(&mut self, scale: f64) -> Result<()> {
        ensure!(scale.is_finite() && scale > 0.0, "`scale` must be above 0, not {scale}");
        for (key, count) in [
            ("users", &mut self.users),
            ("dormant_users", &mut self.dormant_users),
            ("groups", &mut self.groups),
            ("sleepers", &mut self.sleepers),
            ("missed_messages", &mut self.missed_messages),
            ("awake", self.circles.as_mut().map_or(&mut 0, |circles| &mut circles.awake)),
        ] {
            // 1000 * 0.07 is a hair above 70, and must not round up to 71.
            let scaled = (f64::from(*count) * scale * (1.0 - 1e-12)).ceil();
            ensure!(
                scaled <= MAX_USERS,
                "`{key}` is {scaled} after scaling; the most is {MAX_USERS}"
            );
            *count = scaled as u32;
        }
        self.reconnects_per_s *= scale;
        self.churn_per_s *= scale;
        for phase in &mut self.phases {
            phase.rate *= scale;
            phase.reconnects_per_s = phase.reconnects_per_s.map(|rate| rate * scale);
        }
        self.scale = 1.0;
        Ok(())
    }

    fn validate(&self) -> Result<()> {
        ensure!(self.users > 0, "`users` must be at least 1");
        self.devices.validate("devices", true, 1, MAX_DEVICES as u32)?;
        self.contacts.validate("contacts", true, 0, u32::MAX)?;
        self.group_size.validate("group_size", self.groups > 0, 1, MAX_GROUP_USERS)?;
        self.message_bytes.validate("message_bytes", true, 0, MAX_MESSAGE_BYTES)?;
        self.sleeper_bytes.validate("sleeper_bytes", false, 0, MAX_MESSAGE_BYTES)?;
        self.delay_ms.validate("delay_ms", false, 0, 60_000)?;
        within("hot_size", f64::from(self.hot_size.min(self.users)), f64::from(MAX_GROUP_USERS))?;
        for (key, value, most) in [
            ("online_share", self.online_share, 1.0),
            ("group_share", self.group_share, 1.0),
            ("duplicate_share", self.duplicate_share, 1.0),
            ("reorder_share", self.reorder_share, 1.0),
            ("reorder_ms", self.reorder_ms, 60_000.0),
            ("reconnects_per_s", self.reconnects_per_s, MAX_STEPS),
            ("churn_per_s", self.churn_per_s, MAX_STEPS),
            ("sender_zipf", self.sender_zipf, 20.0),
            ("chat_zipf", self.chat_zipf, 20.0),
            ("churn_zipf", self.churn_zipf, 20.0),
        ] {
            within(key, value, most)?;
        }
        let weights = self.churn_mix.weights();
        weights.iter().try_for_each(|&(_, weight)| within("churn_mix", weight, 1e12))?;
        ensure!(
            self.churn_per_s == 0.0 || weights.iter().any(|&(_, weight)| weight > 0.0),
            "`churn_per_s` is above 0, so `churn_mix` needs a weight above 0"
        );
        ensure!(!self.phases.is_empty(), "at least one `[[phase]]` is needed");
        for (index, phase) in self.phases.iter().enumerate() {
            phase.validate(self.hot_size).with_context(|| format!("in phase {}", index + 1))?;
        }
        for (index, event) in self.events.iter().enumerate() {
            event.validate(self).with_context(|| format!("in event {}", index + 1))?;
        }
        if let Some(circles) = self.circles {
            circles.validate(self).context("in `[circles]`")?;
        }
        let people = f64::from(self.users + self.dormant_users);
        let arrivals = |phase: &Phase| phase.rate + self.swaps_per_s(phase) + self.churn_per_s;
        let steps = self.phases.iter().map(|phase| phase.secs * arrivals(phase)).sum::<f64>()
            + f64::from(self.sleepers)
                * (f64::from(self.sleeper_messages) + f64::from(self.sleeper_epochs))
            + f64::from(self.missed_messages)
            + people * self.contacts.mean().min(people)
            + people / f64::from(self.users) * f64::from(self.groups) * self.group_size.mean();
        ensure!(
            steps <= MAX_STEPS,
            "the run would take {steps:.0} steps; the most is {MAX_STEPS}: lower the scale"
        );
        Ok(())
    }
}

impl Dist {
    fn mean(&self) -> f64 {
        let total: f64 = self.0.iter().map(|row| row.2).sum();
        self.0
            .iter()
            .map(|&(lo, hi, weight)| (f64::from(lo) + f64::from(hi)) / 2.0 * weight / total)
            .sum()
    }

    fn validate(&self, key: &str, needed: bool, least: u32, most: u32) -> Result<()> {
        for &(lo, hi, weight) in &self.0 {
            ensure!(
                lo <= hi,
                "`{key}` has the row [{lo}, {hi}, {weight}], whose low end is above its high end"
            );
            ensure!(
                least <= lo && hi <= most,
                "`{key}` must stay within {least} to {most}, not {lo} to {hi}"
            );
            ensure!(
                (0.0..=1e12).contains(&weight),
                "`{key}` has the weight {weight}; weights are 0 to 1e12"
            );
        }
        if (needed || !self.0.is_empty()) && self.0.iter().all(|row| row.2 == 0.0) {
            bail!("`{key}` needs at least one row `[lo, hi, weight]` with a weight above 0");
        }
        Ok(())
    }
}

impl Phase {
    fn validate(&self, hot_size: u32) -> Result<()> {
        within("secs", self.secs, MAX_SECS)?;
        ensure!(self.secs > 0.0, "`secs` must be above 0");
        within("rate", self.rate, MAX_STEPS)?;
        within("reconnects_per_s", self.reconnects_per_s.unwrap_or(0.0), MAX_STEPS)?;
        within("hot_group_share", self.hot_group_share, 1.0)?;
        within("hot_inbox_share", self.hot_inbox_share, 1.0)?;
        ensure!(
            self.hot_group_share + self.hot_inbox_share <= 1.0,
            "the two hot shares add up to more than 1"
        );
        ensure!(
            self.hot_group_share == 0.0 || hot_size > 0,
            "`hot_group_share` needs a hot group: set `hot_size`"
        );
        Ok(())
    }
}

impl Event {
    fn validate(&self, workload: &Workload) -> Result<()> {
        use EventKind::{BadLink, Kill, Pause, Restart, SlowDisk, Stutter, Wake};
        within("at_s", self.at_s, workload.secs())
            .context("an event must fall within the phases")?;
        let (kind, fault) = (self.kind, self.kind.is_fault());
        let is_zone = self.target == Some(Target::Zone);
        for (key, value, applies, most) in [
            ("share", self.share, !fault || kind == BadLink, 1.0),
            ("over_s", self.over_s, !fault, MAX_SECS),
            ("for_s", self.for_s, !matches!(kind, Wake | Restart), MAX_SECS),
            ("count", self.count.map(f64::from), fault, 1_000.0),
            ("on", self.on.map(|_| 0.0), matches!(kind, Kill | Pause | Stutter | Restart), 0.0),
            ("target", self.target.map(|_| 0.0), fault, 0.0),
            ("ms", self.ms.map(f64::from), matches!(kind, SlowDisk | BadLink | Stutter), 3.6e6),
            ("every_ms", self.every_ms.map(f64::from), kind == Stutter, 3.6e6),
            ("mbit_s", self.mbit_s, kind == BadLink, 1e6),
        ] {
            let Some(value) = value else { continue };
            let name = toml::Value::try_from(kind)?;
            ensure!(
                applies,
                "`{key}` does not apply to a {} event",
                name.as_str().unwrap_or("such")
            );
            within(key, value, most)?;
        }
        ensure!(!is_zone || workload.zones > 0, "a fault of a zone needs `zones`");
        ensure!(!is_zone || self.on != Some(Tier::Fronts), "fronts have no zones");
        ensure!(!is_zone || self.count.is_none(), "`count` does not apply to a whole zone");
        ensure!(self.mbit_s.is_none_or(|mbit_s| mbit_s >= 0.01), "`mbit_s` must be 0.01 or more");
        ensure!(kind != Stutter || self.every_ms > self.ms, "`every_ms` must be above `ms`");
        Ok(())
    }
}

fn within(key: &str, value: f64, most: f64) -> Result<()> {
    ensure!((0.0..=most).contains(&value), "`{key}` must be between 0 and {most}, not {value}");
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    const SMALLEST: &str = "seed = 1\nscale = 1\nusers = 1000\ndevices = [[1, 2, 1]]\nonline_share = 1\n\
        contacts = [[1, 1, 1]]\nmessage_bytes = [[1, 9, 0.5]]\n";
    const PHASE: &str = "[[phase]]\nsecs = 10\nrate = 100\n";

    #[test]
    fn scale_multiplies_counts_and_rates() {
        let text = format!("\u{feff}{SMALLEST}sleepers = 2\n{PHASE}").replace('\n', "\r\n");
        let workload = Workload::parse(&text, Some(0.07)).unwrap();
        assert_eq!((workload.users, workload.sleepers, workload.groups), (70, 1, 0));
        assert!((workload.phases[0].rate - 7.0).abs() < 1e-9);
    }

    #[test]
    fn errors_name_their_cause() {
        for (top, tail, cause) in [
            ("usres = 3\n", "", "unknown field `usres`"),
            ("groups = 3\n", "", "`group_size` needs at least one row"),
            ("group_share = 1.5\n", "", "`group_share` must be between 0 and 1"),
            ("sender_zipf = nan\n", "", "`sender_zipf` must be between"),
            ("churn_per_s = 1\n", "", "`churn_mix` needs a weight"),
            ("delay_ms = [[9, 2, 1]]\n", "", "low end is above"),
            ("", "hot_group_share = 0.1\n", "set `hot_size`"),
            ("", "[[phase]]\nsecs = 1000\nrate = 1e6\n", "lower the scale"),
            ("", "[[event]]\nat_s = 11\nkind = \"kill\"\n", "within the phases"),
            (
                "",
                "[[event]]\nat_s = 1\nkind = \"kill\"\nshare = 1\n",
                "`share` does not apply to a kill event",
            ),
            ("", "[[event]]\nat_s = 1\nkind = \"kill\"\ntarget = \"zone\"\n", "needs `zones`"),
            ("", "[[event]]\nat_s = 1\nkind = \"stutter\"\nms = 9\n", "above `ms`"),
            ("", "[[event]]\nat_s = 1\nkind = 'wipe'\non = 'fronts'\n", "`on` does not apply"),
            ("circles = { users = 9, away_s = 1 }\n", "", "need `awake`"),
            ("", "[[event]]\nat_s = 1\nkind = \"melt\"\n", "unknown variant `melt`"),
        ] {
            let error =
                Workload::parse(&format!("{SMALLEST}{top}{PHASE}{tail}"), None).unwrap_err();
            assert!(format!("{error:#}").contains(cause), "{error:#} does not say {cause}");
        }
        assert!(
            Workload::parse(SMALLEST, None)
                .unwrap_err()
                .to_string()
                .contains("missing field `phase`")
        );
    }

    #[test]
    fn every_shipped_workload_is_valid() {
        let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads");
        let files = std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
        let loaded = files.filter(|path| path.extension().is_some_and(|ext| ext == "toml"));
        let loaded: Vec<_> = loaded.map(|path| Workload::load(&path, None).unwrap()).collect();
        assert!(loaded.len() >= 2);
    }
}
