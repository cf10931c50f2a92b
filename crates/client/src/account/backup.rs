//! Asks whether the backup that follows the cluster holds a change.

use lanternpost_identity::ProposalId;
use lanternpost_wire::{Answer, BackedUp, ChatId, Denial, Request};

use super::flow::{Env, Flow, call, done, try_call, unexpected, when};
use crate::storage::Table;
use crate::{ChangeStatus, Error, Event, Reply, Warning};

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
    env.cx.awaited_groups.insert(chat);
    let confirm = move |env: &mut Env<'_>, status| {
        env.cx.db.delete(Table::Leaving.key().bytes(&chat.0));
        done(Reply::Change(status))
    };
    when(move |env| !env.cx.awaited_groups.contains(&chat), move |env| ask(env, chat, confirm))
}

pub(super) fn await_backup(env: &mut Env<'_>, chat: Option<ChatId>) -> Flow {
    *env.at_deadline = Ok(Reply::Change(ChangeStatus::ConfirmedWithoutBackup));
    let account = env.cx.me().account;
    // Ids are placed by their first bytes, so this one stands for the account's shard.
    let chat = chat.unwrap_or(ChatId(std::array::from_fn(|at| account.0[at])));
    ask(env, chat, |_, status| done(Reply::Change(status)))
}

fn ask(
    env: &mut Env<'_>,
    chat: ChatId,
    then: impl FnOnce(&mut Env<'_>, ChangeStatus) -> Flow + Send + 'static,
) -> Flow {
    let era = env.cx.session_state.cluster_era;
    call(Request::BackedUp(chat), move |env, answer| match answer {
        // A restore has come in between, and may have lost the change.
        Answer::BackedUp(_) if env.cx.session_state.cluster_era != era => Err(Error::Unconfirmed),
        Answer::BackedUp(backed_up) => then(env, backed_up.into()),
        _ => Err(unexpected()),
    })
}

/// Answers for a pending removal once the backup has its votes, or else warns that it has not.
pub(super) fn report_pending(env: &mut Env<'_>, proposal: ProposalId) -> Flow {
    let pending = Reply::Change(ChangeStatus::Pending(proposal));
    // A device that is barred or out may not ask, and its vote bars no one.
    if env.cx.session_state.out || env.cx.session_state.barred_by.is_some() {
        return done(pending);
    }
    *env.at_deadline = Err(Error::Unconfirmed);
    let (account, era) = (env.cx.me().account, env.cx.session_state.cluster_era);
    // Ids are placed by their first bytes, so this one stands for the account's shard.
    let beside = ChatId(std::array::from_fn(|at| account.0[at]));
    try_call(Request::BackedUp(beside), move |env, answer| {
        match answer {
            _ if env.cx.session_state.cluster_era != era => return Err(Error::Unconfirmed),
            Ok(Answer::BackedUp(BackedUp::No)) => {
                let why = "the cluster's backup has stopped, so a restore could lift these bars until this device next connects; tell the operator";
                env.cx.emit(Event::Warning(Warning::Failed(Error::refused(why))));
            }
            Ok(Answer::BackedUp(_)) | Err(Denial::Barred | Denial::Removed) => {}
            Ok(_) => return Err(unexpected()),
            Err(denial) => return Err(env.denied(denial)),
        }
        done(pending)
    })
}
