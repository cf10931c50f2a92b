//! A group's log of who did what, as an app sees it.

use std::fmt;

use lanternpost_identity::AccountId;
use serde::{Deserialize, Serialize};

/// One line of a group's log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupEvent {
    /// It comes before the messages from this place on. Zero if this account was not in the group then.
    pub seq: u64,
    /// When it was done, by its author's word, in Unix milliseconds. Zero if that is not known.
    pub at_ms: u64,
    /// Who did it. `None` for the cluster's operator, and for a succession.
    pub by: Option<Named>,
    /// What was done.
    pub act: GroupAct,
    /// Whether it holds.
    pub standing: GroupEventStatus,
}

/// An account, with its name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Named {
    /// The account.
    pub account: AccountId,
    /// Empty until this device has fetched the account's facts.
    pub name: String,
}

/// What a [`GroupEvent`] did.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum GroupAct {
    /// Its author started the group.
    Created,
    /// This account became a member.
    Added(Named),
    /// This account was put out.
    Removed(Named),
    /// Its author left.
    Left,
    /// This member became an admin.
    Appointed(Named),
    /// This member stopped being an admin.
    Demoted(Named),
    /// No admin was left, so this member became one.
    Succeeded(Named),
    /// The group got this title. `None` if this device has not been given it.
    Renamed(Option<String>),
    /// The operator closed this account, which put it out.
    Closed(Named),
    /// This account left or was removed before version 0.4.0, which did not keep which.
    Departed(Named),
}

/// Whether a [`GroupEvent`] holds. Only a cluster that has lost data, or lies, causes the last two.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum GroupEventStatus {
    /// It holds.
    Counts,
    /// It would have given a seat or a post, but it crossed its author's loss of the post, or
    /// that account's departure.
    Void,
    /// It has taken a seat or a post away, although its author may have lost the right to by then.
    ByPastAdmin,
}

/// An account's coming into a group, or its going.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberChange {
    /// It comes before the messages from this place on.
    pub seq: u64,
    /// Who came or went. The name is empty until this device has fetched the account's facts.
    pub name: String,
    /// The name of the admin who added it. `None` if it left or was removed.
    pub added_by: Option<String>,
}

impl GroupEvent {
    /// A title in quotes, such that no part of it can pass for the text around it.
    pub fn quote(title: &str) -> String {
        // A sender session of spaces could push the rest onto a line of its own.
        let words: Vec<_> = title.split_whitespace().collect();
        format!("\"{}\"", words.join(" ").replace('\\', "\\\\").replace('"', "\\\""))
    }

    /// Who gave the group of this `log` its present title.
    pub fn last_to_name(log: &[Self]) -> Option<AccountId> {
        let names = |it: &&Self| matches!(it.act, GroupAct::Created | GroupAct::Renamed(_));
        let last = log.iter().filter(names).rfind(|it| it.standing != GroupEventStatus::Void)?;
        last.by.as_ref().map(|by| by.account)
    }

    /// Who came or went by it, if anyone did.
    pub fn member_change(&self) -> Option<MemberChange> {
        let (who, added_by) = match &self.act {
            _ if self.standing == GroupEventStatus::Void => return None,
            GroupAct::Added(who) => (who, self.by.as_ref().map(|by| by.name.clone())),
            GroupAct::Removed(who) | GroupAct::Closed(who) | GroupAct::Departed(who) => (who, None),
            GroupAct::Left => (self.by.as_ref()?, None),
            _ => return None,
        };
        Some(MemberChange { seq: self.seq, name: who.name.clone(), added_by })
    }

    /// Whether this device knows the names of all whom it mentions.
    pub fn has_names(&self) -> bool {
        use GroupAct::*;
        let who = match &self.act {
            Added(who) | Removed(who) | Appointed(who) | Demoted(who) | Succeeded(who)
            | Closed(who) | Departed(who) => Some(who),
            Created | Left | Renamed(_) => None,
        };
        self.by.iter().chain(who).all(|it| !it.name.is_empty())
    }

    /// What went wrong and how to mend it, unless it simply counts.
    pub fn remedy(&self) -> Option<String> {
        let cause = match self.standing {
            GroupEventStatus::Counts => return None,
            GroupEventStatus::Void => {
                "this does not count, since it crossed a change that the cluster had lost"
                    .to_owned()
            }
            GroupEventStatus::ByPastAdmin => {
                format!(
                    "this counts, although {} may no longer have been an admin",
                    self.by.as_ref()?
                )
            }
        };
        let remedy = match &self.act {
            GroupAct::Added(who) | GroupAct::Removed(who) => format!("add {who} again"),
            GroupAct::Appointed(who) | GroupAct::Demoted(who) => {
                format!("make {who} an admin again")
            }
            _ => "do it again".to_owned(),
        };
        Some(format!("{cause}; an admin can {remedy}"))
    }
}

impl fmt::Display for Named {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.name.as_str() {
            "" => write!(f, "account {:.16}", self.account),
            name => write!(f, "@{name}"),
        }
    }
}

impl fmt::Display for GroupEvent {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let by = self.by.as_ref().map_or("the operator".to_owned(), Named::to_string);
        match &self.act {
            GroupAct::Created => write!(f, "{by} created the group"),
            GroupAct::Added(who) => write!(f, "{by} added {who}"),
            GroupAct::Removed(who) => write!(f, "{by} removed {who}"),
            GroupAct::Left => write!(f, "{by} left"),
            GroupAct::Appointed(who) => write!(f, "{by} made {who} an admin"),
            GroupAct::Demoted(who) if self.by.as_ref() == Some(who) => {
                write!(f, "{by} stepped down as an admin")
            }
            GroupAct::Demoted(who) => write!(f, "{by} removed {who} as an admin"),
            GroupAct::Succeeded(who) => write!(f, "{who} became the admin"),
            GroupAct::Renamed(Some(title)) => {
                write!(f, "{by} renamed the group to {}", Self::quote(title))
            }
            GroupAct::Renamed(None) => write!(f, "{by} renamed the group"),
            GroupAct::Departed(who) => write!(f, "{who} left or was removed"),
            GroupAct::Closed(who) => write!(f, "{by} closed the account of {who}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_title_cannot_forge_a_line_of_the_log() {
        let by = Some(Named { account: AccountId::default(), name: "ada".into() });
        let act = GroupAct::Renamed(Some("x\"      @bob left".into()));
        let event = GroupEvent { seq: 1, at_ms: 1, by, act, standing: GroupEventStatus::Counts };
        assert_eq!(event.to_string(), r#"@ada renamed the group to "x\" @bob left""#);
    }
}
