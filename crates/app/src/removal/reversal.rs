//! Bringing one group to the state that it would have without its thieves.

use std::collections::BTreeSet;

use lanternpost_client::{
    ChatCommand, ChatInfo, Command as Ask, Error, GroupAct, GroupUndoing, Person,
};
use lanternpost_identity::{AccountId, DeviceId};

use crate::App;
use crate::device::ask_chat;

/// Other admins and other runs can change the group meanwhile, so a run looks again when it is through.
const MAX_ROUNDS: usize = 5;
const IN_DOUBT: &str = "another device that the stolen one approved had added that person; add them again if that was you";
const POST_IN_DOUBT: &str = "another device that the stolen one approved had made that person an admin; do so again if that was you";

pub(super) struct Reversal<'a> {
    pub app: &'a App,
    pub group: &'a ChatInfo,
    /// Each stolen device, with the time at which its theft began.
    pub thefts: Vec<(DeviceId, u64)>,
    /// The devices that those have helped to approve, which may be the thief's.
    pub suspects: &'a [(DeviceId, u64)],
}

impl Reversal<'_> {
    /// Returns why the group is not as it was, if it is not. It fails only if another try may do better.
    pub(super) async fn run(&self, knows_all_thefts: bool) -> Result<Option<String>, Error> {
        let mut obstacle = None;
        for _ in 0..MAX_ROUNDS {
            let GroupUndoing { acts, mut steps } = self.plan(&[]).await?;
            if obstacle.is_some() || !knows_all_thefts {
                let added = acts.iter().filter_map(|(it, _)| match &it.act {
                    GroupAct::Added(who) => Some(Person::Account(who.account)),
                    _ => None,
                });
                let added = Vec::from_iter(added);
                steps.retain_mut(|step| {
                    let ChatCommand::RemoveFromGroup { people, .. } = change(step) else {
                        return false;
                    };
                    people.retain(|it| knows_all_thefts || added.contains(it));
                    !people.is_empty()
                });
            } else {
                obstacle = self.leave_out_doubtful(&mut steps).await?.map(str::to_owned);
            }
            if steps.is_empty() {
                return Ok(obstacle);
            }
            obstacle = self.make(steps).await?.or(obstacle);
        }
        obstacle.map(Some).ok_or(Error::Unconfirmed)
    }

    /// Gives no one a seat or a post that may have come from the thief alone. Says so if there is such a one.
    async fn leave_out_doubtful(
        &self,
        steps: &mut Vec<ChatCommand>,
    ) -> Result<Option<&'static str>, Error> {
        let due = Gains::of(steps);
        if due.seats.is_empty() && due.posts.is_empty() || self.suspects.is_empty() {
            return Ok(None);
        }
        let sure = Gains::of(&mut self.plan(self.suspects).await?.steps);
        let (seats, posts) = (&due.seats - &sure.seats, &due.posts - &sure.posts);
        steps.retain_mut(|step| {
            let (people, doubtful) = match change(step) {
                ChatCommand::AddToGroup { people, .. } => (people, seats.clone()),
                ChatCommand::AppointAdmins { people, .. } => (people, &seats | &posts),
                _ => return true,
            };
            people.retain(|it| !matches!(it, Person::Account(it) if doubtful.contains(it)));
            !people.is_empty()
        });
        Ok((!seats.is_empty()).then_some(IN_DOUBT).or((!posts.is_empty()).then_some(POST_IN_DOUBT)))
    }

    /// Returns the first refusal.
    async fn make(&self, mut steps: Vec<ChatCommand>) -> Result<Option<String>, Error> {
        let mut refusal = None;
        steps.reverse();
        while let Some(step) = steps.pop() {
            match self.app.device.call(Ask::Chat(step.clone())).await {
                Ok(_) => {}
                Err(error) if error.may_end() || error == Error::Unconfirmed => return Err(error),
                Err(error) => match singly(step) {
                    parts if parts.len() > 1 && !self.group.left => steps.extend(parts),
                    _ => _ = refusal.get_or_insert(error.to_string()),
                },
            }
        }
        Ok(refusal)
    }

    async fn plan(&self, also: &[(DeviceId, u64)]) -> Result<GroupUndoing, Error> {
        let (chat, stolen) = (self.group.chat, [&self.thefts, also].concat());
        ask_chat!(self.app.device, ChatCommand::GroupUndoing { chat, stolen } => GroupUndoing).await
    }
}

fn change(step: &mut ChatCommand) -> &mut ChatCommand {
    match step {
        ChatCommand::Automatic { change, .. } => change,
        step => step,
    }
}

/// Those whom some steps add, and those whom they make admins.
struct Gains {
    seats: BTreeSet<AccountId>,
    posts: BTreeSet<AccountId>,
}

impl Gains {
    fn of(steps: &mut [ChatCommand]) -> Self {
        let [mut seats, mut appointed, mut demoted]: [BTreeSet<_>; 3] = Default::default();
        for step in steps {
            let (all, people) = match change(step) {
                ChatCommand::AddToGroup { people, .. } => (&mut seats, people),
                ChatCommand::AppointAdmins { people, .. } => (&mut appointed, people),
                ChatCommand::DemoteAdmins { people, .. } => (&mut demoted, people),
                _ => continue,
            };
            let account = |it: &Person| if let Person::Account(it) = it { Some(*it) } else { None };
            all.extend(people.iter().filter_map(account));
        }
        // An admin who is demoted and appointed again only changes rank.
        Self { seats, posts: &appointed - &demoted }
    }
}

/// The same step for one person at a time, since one who can't be added or removed fails them all.
fn singly(mut step: ChatCommand) -> Vec<ChatCommand> {
    fn people(step: &mut ChatCommand) -> Option<&mut Vec<Person>> {
        match change(step) {
            ChatCommand::AddToGroup { people, .. }
            | ChatCommand::RemoveFromGroup { people, .. } => Some(people),
            _ => None,
        }
    }
    let all = people(&mut step).map(std::mem::take).unwrap_or_default();
    let part = |person| {
        let mut part = step.clone();
        people(&mut part)?.push(person);
        Some(part)
    };
    all.into_iter().rev().filter_map(part).collect()
}
