//! Asks whether the backup that follows the cluster holds a change.

use lanternpost_wire::{Answer, BackedUp, ChatId, Request};

use super::flow::{Env, Flow, call, done, unexpected, when};
use crate::storage::Table;
use crate::{ChangeStatus, Error, Reply};

impl From<BackedUp> for ChangeStatus {
    fn from(backed_up: BackedUp) -> Self {
        match backed_up {
            BackedUp::Unfollowed | BackedUp::Yes => Self::Confirmed,
            BackedUp::No => Self::ConfirmedWithoutBackup,
        }
    }
}

pub(super) fn confirm_chat(env: &mut Env<'_>, chat: ChatId) -> Flow {
    *env.at_deadline = Ok(Reply::Change(ChangeStatus::Removing));
    env.cx.awaited_groups.entry(chat).or_default();
    when(move |env| !env.cx.awaited_groups.contains_key(&chat), move |env| ask(env, chat))
}

fn ask(env: &mut Env<'_>, chat: ChatId) -> Flow {
    let era = env.cx.standing.cluster_era;
    call(Request::BackedUp(chat), move |env, answer| match answer {
        // A restore has come in between, and may have lost the change.
        Answer::BackedUp(_) if env.cx.standing.cluster_era != era => Err(Error::Unconfirmed),
        Answer::BackedUp(backed_up) => {
            env.cx.db.delete(Table::Leaving.key().bytes(&chat.0));
            done(Reply::Change(backed_up.into()))
        }
        _ => Err(unexpected()),
    })
}
