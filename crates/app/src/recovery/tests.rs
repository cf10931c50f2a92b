use std::sync::{Arc, Mutex};

use lanternpost_crypto::ShareError;

use super::*;
use crate::model;

#[test]
fn a_kit_reads_back_whole_or_as_a_quorum_of_its_parts() {
    let secret = RecoverySecret::generate(&mut rand::rng());
    let kit = kit("abandon", &secret.split(2, 3, &mut rand::rng()).unwrap(), 2);
    let seed = |text: &str| RecoverySecret::from_shares(text).map(|secret| secret.seed());
    let parts: Vec<_> = kit.split("- -\n").collect();
    assert_eq!(seed(&kit), Ok(secret.seed()));
    assert_eq!(seed(&[parts[3], parts[1]].concat()), Ok(secret.seed()));
    assert_eq!(seed(parts[2]), Err(ShareError::NotEnough { have: 1, need: 2 }));
}

fn new_set() -> String {
    RecoverySecret::generate(&mut rand::rng()).split(2, 3, &mut rand::rng()).unwrap().join("\n")
}

/// A device on which every installation of shares ends as `installed`, with a set prepared.
async fn prepared(installed: Result<Reply, Error>) -> (App, String, Vec<String>) {
    let app = model::app(Path::new("unused"), move |command| match command {
        Ask::CheckShare(_) => Ok(Reply::ShareChecked(true)),
        Ask::InstallShares { .. } => installed.clone(),
        Ask::ConfirmRemovals => Ok(Reply::Change(ChangeStatus::Confirmed)),
        _ => Err(Error::Closed),
    });
    let old = new_set();
    app.prepare(Some(Quorum::default()), old.clone()).await.unwrap();
    let new = kept(&app).await;
    (app, old, new)
}

async fn kept(app: &App) -> Vec<String> {
    Row::read::<Prepared>(&app.device, PREPARED).await.unwrap().1.shares
}

#[tokio::test]
async fn shares_that_may_yet_come_into_force_are_neither_dropped_nor_overwritten() {
    let ((app, old, new), (out, _lines)) =
        (prepared(Err(Error::Unconfirmed)).await, Out::channel());
    assert_eq!(app.confirm(old.clone(), new.clone(), &out).await, Err(Error::Unconfirmed));
    assert_eq!(app.abandon(new.clone()).await, Err(invalid(MAY_BE_IN_FORCE)));
    assert_eq!(app.prepare(Some(Quorum::default()), old).await, Err(invalid(MAY_BE_IN_FORCE)));
    assert_eq!(kept(&app).await, new);
    // Once other shares are in force, the confirmation can't land any more.
    assert_eq!(app.prepare(Some(Quorum::default()), new_set()).await, Ok(Outcome::Done));
}

#[tokio::test]
async fn the_old_shares_are_not_called_kept_once_another_tab_has_replaced_them() {
    let ((app, old, new), (out, _lines)) = (prepared(Ok(Reply::Done)).await, Out::channel());
    app.confirm(old, new.clone(), &out).await.ok();
    assert_eq!(app.abandon(new).await, Err(invalid(CHANGED_ELSEWHERE)));
}

#[tokio::test]
async fn shares_whose_confirmation_never_left_can_be_dropped() {
    let ((app, old, new), (out, _lines)) =
        (prepared(Err(Error::Unreachable)).await, Out::channel());
    assert_eq!(app.confirm(old, new.clone(), &out).await, Err(Error::Unreachable));
    assert_eq!(app.abandon(new).await, Ok(Outcome::Done));
    assert!(kept(&app).await.is_empty());
}

#[tokio::test]
async fn shares_whose_confirmation_was_overtaken_by_a_third_set_can_be_dropped() {
    let account = Arc::new(Mutex::new((None, true)));
    let seen = account.clone();
    let app = model::app(Path::new("unused"), move |command| {
        let (key, account_current) = *seen.lock().unwrap();
        match command {
            Ask::CheckShare(_) => Ok(Reply::ShareChecked(true)),
            Ask::Shares => Ok(Reply::SharesInfo(SharesInfo {
                may_reword: false,
                quorum: None,
                key,
                unshown: vec![],
            })),
            Ask::Status => Ok(Reply::Status(model::status(account_current))),
            _ => Err(Error::Unconfirmed),
        }
    });
    let (old, third, (out, _lines)) = (new_set(), new_set(), Out::channel());
    app.prepare(Some(Quorum::default()), old.clone()).await.unwrap();
    let new = kept(&app).await;
    assert_eq!(app.confirm(old.clone(), new.clone(), &out).await, Err(Error::Unconfirmed));
    for (in_force, is_current) in [(&old, true), (&new.join("\n"), true), (&third, false)] {
        *account.lock().unwrap() = (key_of(in_force).ok(), is_current);
        assert_eq!(app.abandon(new.clone()).await, Err(invalid(MAY_BE_IN_FORCE)));
    }
    *account.lock().unwrap() = (key_of(&third).ok(), true);
    assert_eq!(app.abandon(new).await, Ok(Outcome::Done));
}
