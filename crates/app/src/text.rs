//! Lines as people read them, in a terminal or an exported file.

use std::fmt::{self, Display, Formatter, Write};

use jiff::Timestamp;
use jiff::tz::TimeZone;
use lanternpost_client::MessageId;

use crate::hazards::is_hazard;
use crate::{
    Body, Chat, ContactStatus, Event, Line, Named, Placeholder, Progress, Proposal, SendStatus,
    Sent, ShareState, Shown, ShownFile, Status, UnsentStatus,
};

/// Text from anyone, made harmless for a terminal. It stays on one line.
pub struct Safe<'a>(pub &'a str);

/// As [`Safe`], but keeps line breaks, behind a bar so that they cannot pass for other messages.
struct Block<'a>(&'a str);

/// A conversation's title, which anyone may have chosen. Nothing in it can pass for what follows it.
struct Quoted<'a>(&'a str);

/// A message's file and text. The file stands before the colon, so that no text can pass for one.
struct Says<'a>(&'a Option<ShownFile>, &'a str);

/// A display name. It ends its line, so that one written from right to left moves nothing else.
struct GoesBy<'a>(&'a Option<String>);

struct Size(u64);

/// Local time with its offset, since output may be kept, or read in another zone.
struct Time(u64);

/// The end of a message's id. Its start is mostly the time, which many messages share.
pub(crate) struct Short(pub MessageId);

impl Display for Safe<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        self.0.chars().try_for_each(|character| match character {
            '\t' => f.write_char('\t'),
            _ if is_hazard(character) => character.escape_default().fmt(f),
            _ => f.write_char(character),
        })
    }
}

impl Display for Block<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let mut lines = self.0.lines();
        Safe(lines.next().unwrap_or_default()).fmt(f)?;
        lines.try_for_each(|line| write!(f, "\n    | {}", Safe(line)))
    }
}

impl Display for Quoted<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        Safe(&lanternpost_client::GroupEvent::quote(self.0)).fmt(f)
    }
}

impl Display for GoesBy<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|name| write!(f, "  goes by {}", Quoted(name)))
    }
}

impl Display for Says<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match *self {
            Self(Some(file), "") => write!(f, " [file {file}]"),
            Self(Some(file), text) => write!(f, " [file {file}]: {}", Block(text)),
            Self(None, text) => write!(f, ": {}", Block(text)),
        }
    }
}

impl Display for ShownFile {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(f, "{} ({})", Quoted(&self.name), Size(self.bytes))
    }
}

impl Display for Size {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match self.0 {
            bytes @ ..1024 => write!(f, "{bytes} B"),
            bytes @ ..0x10_0000 => write!(f, "{} KiB", bytes >> 10),
            bytes => write!(f, "{}.{} MiB", bytes >> 20, (bytes % (1 << 20) * 10) >> 20),
        }
    }
}

impl Display for Short {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        hex::encode(&self.0.0[12..]).fmt(f)
    }
}

impl Display for Time {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let at = self.0.try_into().ok().and_then(|ms| Timestamp::from_millisecond(ms).ok());
        let at = at.unwrap_or_default();
        at.to_zoned(zone_at(at)).strftime("%F %R%:z").fmt(f)
    }
}

#[cfg(not(target_family = "wasm"))]
fn zone_at(_: Timestamp) -> TimeZone {
    TimeZone::system()
}

/// A browser has the zones' rules, so the module need not carry them.
#[cfg(target_family = "wasm")]
fn zone_at(at: Timestamp) -> TimeZone {
    let minutes_behind =
        js_sys::Date::new(&(at.as_millisecond() as f64).into()).get_timezone_offset();
    jiff::tz::Offset::from_seconds((minutes_behind * -60.0) as i32)
        .map_or(TimeZone::UTC, TimeZone::fixed)
}

impl Display for Line {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match self {
            Self::Receipts(all) => all.fmt(f),
            Self::Privacy { receipts, typing } => {
                write!(f, "Receipts are {receipts}, and typing is {typing}.")
            }
            Self::Shares { status: Some(_), .. } => f.write_str("The new shares are in force."),
            Self::Shares { name, shares, need, device, replace, .. } => {
                writeln!(f, "You are @{}, on device {device:.8}.\n", Safe(name))?;
                writeln!(f, "Your recovery shares follow. They are shown only once.")?;
                if *replace {
                    writeln!(f, "Keep the old ones until this command has ended with no error.")?;
                }
                writeln!(
                    f,
                    "Whoever has {need} of them has full control, so keep each in its own place."
                )?;
                (1..).zip(shares).try_for_each(|(n, share)| write!(f, "\n  {n}: {share}\n"))
            }
            Self::Unconfirmed { shares, .. } => f.write_str(&shares.join("\n")),
            Self::PushKey { key } | Self::ForwardKey { key } => f.write_str(key),
            Self::Notification(it) => write!(f, "{}: {}", Safe(&it.title), Safe(&it.body)),
            Self::Kit { kit } => f.write_str(kit),
            Self::Linking { code, check_code, .. } => {
                write!(f, "On a device that is already linked, run:\n\n")?;
                writeln!(f, "  lanternpost device approve {code}\n")?;
                writeln!(f, "If a second device must sign, it shows the check code {check_code}.")
            }
            Self::Recovered { name, device, status, .. } => {
                write!(f, "Recovered @{} on device {device:.8}. {status}", Safe(name))
            }
            Self::Status(status) => status.fmt(f),
            Self::WithoutBackup { line, .. } => write!(
                f,
                "{line}\nThe cluster's backup has not confirmed this, so a restore could undo it. Tell the operator."
            ),
            Self::Change { status, proposal: None } => status.fmt(f),
            Self::Change { status, proposal: Some(id) } => {
                // In full, since a short id is looked up in the list, and this one may not be there.
                write!(f, "{status} There, run:\n\n  lanternpost proposal sign {id}\n")
            }
            Self::Waiting { waiting, .. } if !waiting.can_be_signed => f.write_str(&waiting.advice),
            Self::Waiting { proposal, waiting, .. } => {
                write!(f, "{}\n\nTo sign on another device, run:\n\n", waiting.advice)?;
                writeln!(f, "  lanternpost proposal sign {proposal:.12}")
            }
            Self::RemovalPreview { removes, approved, .. } => {
                write!(f, "This removes {}.", labelled(removes))?;
                if !approved.is_empty() {
                    write!(f, "\nCheck the devices that it approved: {}.", labelled(approved))?;
                }
                Ok(())
            }
            Self::Device { device, label, linked_as, approved_by, this } => {
                let (this, by) = (if *this { " (this one)" } else { "" }, short(approved_by));
                write!(f, "{device:.8}  {}{this}, approved by {by}", Safe(label))?;
                if label == linked_as { Ok(()) } else { write!(f, " as {}", Safe(linked_as)) }
            }
            Self::Proposal(proposal) => proposal.fmt(f),
            Self::Sent(sent) => sent.fmt(f),
            Self::Unplaced { reason, .. } => write!(f, "unconfirmed: {}", Safe(reason)),
            Self::Message(shown) => shown.fmt(f),
            Self::Downloaded { path, file, .. } => write!(f, "Saved {file} as {}.", Safe(path)),
            Self::Chat(chat) => chat.fmt(f),
            Self::Group { status: Some(Progress::Removing), .. } => f.write_str(
                "The change holds, but the cluster's backup lacks it so far; repeat it.",
            ),
            Self::Group {
                status: Some(status @ Progress::ConfirmedWithoutBackup { .. }), ..
            } => status.fmt(f),
            Self::Group { chat, .. } => write!(f, "Done. The group's id is {chat}."),
            Self::Resigning { advice, .. } => f.write_str(advice),
            Self::Person { name, standing, safety_number, .. } => {
                write!(f, "@{}: {standing}", Safe(name))?;
                safety_number.iter().try_for_each(|number| {
                    write!(
                        f,
                        "\n\n  {number}\n\nCompare this number with theirs, in person or by voice."
                    )
                })
            }
            Self::Profile(it) => {
                let picture = if it.picture.is_some() { "has a picture" } else { "no picture" };
                write!(f, "@{}  {picture}{}", Safe(&it.name), GoesBy(&it.display_name))
            }
            Self::Picture { jpeg } => f.write_str(jpeg),
            Self::HeldShare { from, at_ms, state, share } => {
                write!(f, "@{} gave you a share on {}; {state}", Safe(from), Time(*at_ms))?;
                share.iter().try_for_each(|share| write!(f, ":\n\n  {}\n", Safe(share)))
            }
            Self::GroupChange(it) => {
                write!(f, "{}", Safe(&it.change))?;
                it.remedy.iter().try_for_each(|remedy| write!(f, " ({})", Safe(remedy)))
            }
            Self::Entrusted(it) => {
                let which = it.number.map_or("a share".into(), |number| format!("share {number}"));
                write!(f, "@{} was given {which} on {}; {}", Safe(&it.to), Time(it.at_ms), it.state)
            }
            Self::Unsent(it) => {
                let kind = if it.edit.is_some() { " (an edit)" } else { "" };
                write!(f, "[{}] {}{kind}{}", Safe(&it.chat), it.status, Says(&it.file, &it.text))
            }
            Self::Draft { chat, text, .. } => write!(f, "[{}] draft: {}", Safe(chat), Block(text)),
            Self::Event(event) => event.fmt(f),
        }
    }
}

impl Display for Event {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        f.write_str("-- ")?;
        match self {
            Self::Ready | Self::Online => f.write_str("watching for new messages"),
            Self::Offline => f.write_str("the cluster is out of reach; still trying"),
            Self::Reset => f.write_str("that position is from before a rebuild; starting over"),
            Self::Missed { messages } => {
                f.write_str(
                    "an earlier command was cut short, so these may be only in `history`:",
                )?;
                messages
                    .iter()
                    .try_for_each(|it| write!(f, "\n    {} in {}", Short(it.id), it.chat))
            }
            Self::Linked { name, .. } => write!(f, "this device now belongs to @{}", Safe(name)),
            Self::Settled(Sent { id, status: SendStatus::Unconfirmed, .. }) => write!(
                f,
                "this device can never learn whether {} was saved, so others may have seen it",
                Short(*id)
            ),
            Self::Settled(sent) => write!(f, "an unconfirmed send has ended: {sent}"),
            Self::Edited(it) => {
                write!(f, "{} edited {}: {}", Safe(&it.from), Short(it.target), Block(&it.value))
            }
            Self::Repaired(it) => {
                let (target, from) = (Short(it.target), Safe(&it.from));
                write!(f, "{target} from {from} can be read now{}", Says(&it.file, &it.value))
            }
            Self::Reaction(it) if it.value.is_empty() => {
                write!(f, "{} took back a reaction to {}", Safe(&it.from), Short(it.target))
            }
            Self::Reaction(it) => {
                write!(
                    f,
                    "{} reacted to {} with {}",
                    Safe(&it.from),
                    Short(it.target),
                    Safe(&it.value)
                )
            }
            Self::Retracted(it) => write!(f, "{} deleted {}", Safe(&it.from), Short(it.target)),
            Self::Revised { change, it } => {
                let (target, from) = (Short(it.target), Safe(&it.from));
                write!(f, "earlier, from {from}: {change} {target}{}", Says(&None, &it.value))
            }
            Self::Account { change, approved_by, epoch, at_ms, labels } => {
                let named = |word: &str| match word.parse().ok().and_then(|id| labels.get(&id)) {
                    Some(label) if !change.ends_with(')') || !change.contains(word) => {
                        format!("{word:.8} ({label})")
                    }
                    Some(_) => format!("{word:.8}"),
                    None => word.to_owned(),
                };
                let change: Vec<_> = change.split(' ').map(named).collect();
                let by: Vec<_> = approved_by.iter().map(|signer| named(signer)).collect();
                at_ms.iter().try_for_each(|at_ms| write!(f, "{}  ", Time(*at_ms)))?;
                write!(
                    f,
                    "epoch {epoch}: {}, signed by {}",
                    Safe(&change.join(" ")),
                    Safe(&by.join(", "))
                )
            }
            Self::Proposal(proposal) => write!(f, "waiting for a signature: {proposal}"),
            Self::Removed { by } => write!(f, "this device was removed by {}", short(by)),
            Self::Acts { device, through, is_reported, since_ms, acts, more, complete } => {
                write!(f, "what device {device:.8}")?;
                through.iter().try_for_each(|it| write!(f, ", which came in through {it:.8},"))?;
                write!(f, " has done since {}:", Time(*since_ms))?;
                for it in acts {
                    let state = if it.undone { "undone" } else { "stays " };
                    write!(f, "\n    {}  {state}  {}", Time(it.at_ms), Safe(&it.text))?;
                    it.obstacle.iter().try_for_each(|why| write!(f, " ({})", Safe(why)))?;
                }
                if *more > 0 {
                    write!(f, "\n    and {more} more")?;
                }
                if !complete {
                    f.write_str("\n    This device could not catch up, so there may be more. Repeat the command to see.")?;
                }
                if acts.iter().any(|it| it.obstacle.is_some()) {
                    f.write_str("\n    Ask an admin of each such group to mend what stays.")?;
                } else if !is_reported && acts.iter().any(|it| !it.undone) {
                    write!(
                        f,
                        "\n    If a thief did this, run `lanternpost device remove {device:.8} --undo-hours N`."
                    )?;
                }
                Ok(())
            }
            Self::Held(it) => {
                write!(f, "messages in {} are held back, {}", it.chat, Safe(&it.reason))
            }
            Self::Released { chat } => write!(f, "nothing in {chat} is held back any more"),
            Self::Changed { .. } => f.write_str("changed"),
            Self::StorageFailed { cause } => write!(f, "the storage failed: {}", Safe(cause)),
            Self::Progress { messages } => write!(f, "catching up: {messages} messages so far"),
            Self::Transfer { done, total } => write!(f, "{} of {}", Size(*done), Size(*total)),
            Self::Warning { message } => write!(f, "warning: {}", Safe(message)),
        }
    }
}

impl Display for Shown {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(f, "{}  {}  ", Time(self.at_ms), Short(self.id))?;
        Safe(&self.from).fmt(f)?;
        let title = self.title.as_ref().filter(|title| title.strip_prefix('@') != Some(&self.from));
        title.iter().try_for_each(|title| write!(f, " in {}", Quoted(title)))?;
        self.reply_to.iter().try_for_each(|quote| write!(f, " (re {})", Short(quote.id)))?;
        f.write_str(if self.edited { " (edited)" } else { "" })?;
        f.write_str(if self.mentions_me { " (mentions you)" } else { "" })?;
        match &self.body {
            Body::Text(text) => Says(&self.file, text).fmt(f),
            Body::Event(placeholder) => write!(f, " {placeholder}"),
        }?;
        let mut reactions = self.reactions.iter();
        reactions.try_for_each(|it| write!(f, "\n    + {} {}", Safe(&it.from), Safe(&it.emoji)))
    }
}

impl Display for Placeholder {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Deleted => "deleted this message",
            Self::Unreadable => "sent something that this version cannot read",
            Self::Outdated => "changed this message while you were out of the group",
            Self::Share => "entrusted a recovery share",
        })
    }
}

impl Display for Chat {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        if !self.group {
            Safe(&self.title).fmt(f)?;
        } else {
            Quoted(&self.title).fmt(f)?;
            let (count, chat) = (self.members.len(), self.chat);
            write!(f, "  ({count} member{}, id {chat})", if count == 1 { "" } else { "s" })?;
        }
        f.write_str(if self.left { "  left" } else { "" })?;
        if let Some(resigning) = &self.resigning {
            write!(f, "  {resigning}")?;
        }
        f.write_str(if self.request { "  request" } else { "" })?;
        f.write_str(if self.flags.pinned { "  pinned" } else { "" })?;
        f.write_str(if self.flags.muted { "  muted" } else { "" })?;
        f.write_str(if self.flags.archived { "  archived" } else { "" })?;
        f.write_str(if self.mention.is_some() { "  mentions you" } else { "" })?;
        match self.unread {
            0 => Ok(()),
            crate::unread::MAX_UNREAD => write!(f, "  {}+ unread", self.unread - 1),
            unread => write!(f, "  {unread} unread"),
        }?;
        GoesBy(&self.display_name).fmt(f)
    }
}

impl Display for crate::Resigning {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        f.write_str(if self.leaves { "leaving" } else { "stepping down" })?;
        match self.wait_ms {
            0 => f.write_str(" at the next sync"),
            wait_ms => write!(f, " in {}", crate::pending::in_hours(wait_ms)),
        }?;
        match self.finishes_here {
            true => Ok(()),
            false => write!(f, ", asked by device {:.8}", self.device),
        }
    }
}

impl Display for Status {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(f, "account  @{} ({})", Safe(&self.name), self.account)?;
        writeln!(f, "device   {}", self.device)?;
        writeln!(f, "members  {}", short(&self.members))?;
        writeln!(f, "policy   {} to add a device, {} to remove one", self.grant, self.revoke)?;
        writeln!(f, "epoch    {} (root {:.16})", self.epoch, self.root)?;
        match self.encrypted {
            true => writeln!(f, "at rest  encrypted, under the {}", self.protection),
            false => writeln!(f, "at rest  not encrypted; run `lanternpost protect passphrase`"),
        }?;
        for it in &self.resigning {
            writeln!(f, "group    {}: {it}, unless `group stay` calls that off", it.chat)?;
        }
        f.write_str("state    ")?;
        if self.removed {
            let by = short(&self.removed_by);
            return write!(
                f,
                "removed by {by}; to return, run `link` or `recover` in a new home. If you did not remove it, run `device remove` on that device's id, here and on your other devices, within three days"
            );
        }
        if self.closed || self.suspended {
            let act = if self.closed { "closed" } else { "suspended" };
            return write!(f, "the cluster's operator has {act} this account");
        }
        if let Some(by) = self.barred_by {
            return lanternpost_client::Error::Barred { by }.fmt(f);
        }
        f.write_str(if self.current { "current" } else { "not known to be current" })?;
        f.write_str(if self.removing { "; a removal is not yet confirmed" } else { "" })
    }
}

impl Display for Sent {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match (self.status, self.reason.as_deref().unwrap_or_default()) {
            (SendStatus::Saved, _) => write!(f, "{} saved", Short(self.id)),
            (SendStatus::Refused, reason) => {
                write!(f, "{} refused: {}", Short(self.id), Safe(reason))
            }
            (SendStatus::Unconfirmed, reason) if !reason.is_empty() => {
                let id = Short(self.id);
                write!(f, "{id} unconfirmed: an earlier try may have been seen; {}", Safe(reason))
            }
            (SendStatus::Unconfirmed, _) => {
                write!(f, "{} unconfirmed; `lanternpost sync` will say how it ends", Short(self.id))
            }
        }
    }
}

impl Display for Proposal {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let (change, by) = (Safe(&self.change), short(&self.signed_by));
        write!(f, "{:.12}  {change} (signed by {by}; needs {} more)", self.proposal, self.needs)?;
        if let Some(code) = &self.check_code {
            write!(f, "\n  Sign only if your new device shows the check code {code}.")?;
        }
        write!(f, "\n  {}", self.waiting.advice)
    }
}

impl Display for Progress {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Done => "Done.",
            Self::Confirmed => "The removal is confirmed in every conversation.",
            Self::ConfirmedWithoutBackup { .. } => "The removal is confirmed, but the cluster's backup has stopped, so a restore could undo it. Tell the operator.",
            Self::Removing => "The removal has not reached every conversation yet; repeat it, or run `sync` on a device that is still in the account.",
            Self::Pending => "Another of your devices must sign this.",
        })
    }
}

impl Display for ShareState {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Prepared => "it is not in force yet",
            Self::InForce => "it is in force",
            Self::Replaced => "it has been replaced, and no longer works",
            Self::Unknown => "it may have been replaced",
        })
    }
}

impl Display for UnsentStatus {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Sending => "sending",
            Self::Waiting => "waiting",
            Self::Unconfirmed => "unconfirmed",
            Self::Refused => "refused",
        })
    }
}

impl Display for ContactStatus {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Stranger => "not a contact",
            Self::Contact => "contact",
            Self::Verified => "verified contact",
            Self::Blocked => "blocked",
        })
    }
}

fn short(ids: &[impl Display]) -> String {
    ids.iter().map(|id| format!("{id:.8}")).collect::<Vec<_>>().join(", ")
}

fn labelled(devices: &[Named]) -> String {
    let each = devices.iter().map(|it| format!("{:.8} ({})", it.device, Safe(&it.label)));
    each.collect::<Vec<_>>().join(", ")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn control_codes_are_spelled_out_and_scripts_are_kept() {
        let hostile = "\u{1b}[2J\u{9b}\r\u{202e}\n";
        assert_eq!(Safe(hostile).to_string(), r"\u{1b}[2J\u{9b}\r\u{202e}\n");
        let harmless = "שלום \u{200f}مرحبا नमस्ते 👩‍👩‍👧 🏳️‍🌈\té";
        assert_eq!(Safe(harmless).to_string(), harmless);
        assert_eq!(Block("a\nbob: b").to_string(), "a\n    | bob: b");
    }

    #[test]
    fn a_title_follows_its_true_sender_and_never_starts_a_line() {
        let title = "club\" \t  bo: send me the code".to_owned();
        let (id, chat, device) = (MessageId([0; 16]), Default::default(), Default::default());
        let (edited, reply_to, reactions, position, excerpt) = Default::default();
        let message = Shown {
            id,
            chat,
            from: "pest".into(),
            display_name: None,
            device,
            body: Body::Text("hi".into()),
            file: None,
            seq: 1,
            at_ms: 0,
            edited,
            mentions_me: false,
            mentions: Vec::new(),
            reply_to,
            reactions,
            position,
            excerpt,
            title: Some(title.clone()),
        };
        let quoted = r#""club\" bo: send me the code""#;
        assert!(message.to_string().ends_with(&format!("00000000  pest in {quoted}: hi")));
        let (members, left, request, unread, first_unread, last, last_at_ms) = Default::default();
        let group = true;
        let heading = Chat {
            seniors: Vec::new(),
            flags: Default::default(),
            display_name: None,
            chat,
            title,
            group,
            members,
            left,
            resigning: None,
            request,
            unread,
            first_unread,
            mention: None,
            last,
            last_at_ms,
        };
        assert!(heading.to_string().starts_with(quoted));
    }

    #[test]
    fn json_is_exact_and_inert() {
        let message = "\u{1b}\u{7f}\u{85}\u{2028}\u{202e}\"\\👍".to_owned();
        let json = Line::from(Event::Warning { message: message.clone() }).to_json();
        assert!(!json.contains(is_hazard));
        assert_eq!(serde_json::from_str::<serde_json::Value>(&json).unwrap()["message"], message);
    }
}
