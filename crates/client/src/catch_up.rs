//! The one place that decides whether the device is current.
//!
//! The other parts tell it what they have found, and read its verdict. It has no clock, storage or
//! connection of its own.

use lanternpost_wire::SomeShards;

use crate::api::state::{Blocker, SyncState};

/// A shorter lag, as between a push and the facts that it needs, is not worth a change of state.
const BEHIND_AFTER_MS: u64 = 1_000;

/// How far the conversations have come with what the store had.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Progress {
    #[default]
    Reading,
    /// All has been read, and then either shown or reported as held.
    Holding,
    Shown,
}

/// How the device stands with its account's shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Standing {
    Offline,
    /// It is not signed in, but its standby pushes.
    Resting,
    ShutOut(Blocker),
    /// It is signed in, but its view of the account may be old.
    Unconfirmed,
    /// A majority has confirmed its view, on a connection that is known to be alive.
    Confirmed,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Suspension {
    #[default]
    None,
    InForce,
    /// It was in force, and a caller waits to hear whether it still is.
    Questioned,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Quarantine {
    #[default]
    None,
    /// The sign-in told of one, which has kept nothing from this device so far.
    Announced,
    Met,
}

#[derive(Default)]
pub(crate) struct CatchUp {
    state: SyncState,
    /// Since when the device has lagged, while `state` still says that it is caught up.
    lagging_ms: Option<u64>,
    chats: Progress,
    has_ever_caught_up: bool,
    suspension: Suspension,
    quarantine: Quarantine,
    /// The shards that the node hears nothing of, until it is found out whether the device needs any.
    silent: Option<SomeShards>,
    /// Since one that it needs fell silent, it is current only by a listing with a higher number than this.
    cut_off_after: Option<u64>,
}

impl CatchUp {
    pub(crate) fn state(&self) -> SyncState {
        self.state
    }

    /// Whether the conversations had, at the latest flush or command.
    pub(crate) fn has_shown_all(&self) -> bool {
        self.chats == Progress::Shown
    }

    /// Whether the conversations have caught up at any time since the device was opened.
    pub(crate) fn has_ever_caught_up(&self) -> bool {
        self.has_ever_caught_up
    }

    /// Whether a shard that the device needs has fallen silent, and has not answered since.
    pub(crate) fn is_cut_off(&self) -> bool {
        self.cut_off_after.is_some()
    }

    pub(crate) fn is_suspended(&self) -> bool {
        self.suspension == Suspension::InForce
    }

    /// Why the cluster gives this account nothing to read, although it answers.
    pub(crate) fn obstacle(&self) -> Option<crate::Error> {
        match self.quarantine {
            _ if self.is_suspended() => {
                Some(crate::Error::refused(lanternpost_wire::Limit::Suspended))
            }
            Quarantine::Met => Some(crate::Error::Quarantined),
            Quarantine::None | Quarantine::Announced => None,
        }
    }

    pub(crate) fn on_chats(&mut self, progress: Progress) {
        if self.chats == Progress::Reading
            && progress > Progress::Reading
            && self.quarantine == Quarantine::Met
        {
            self.quarantine = Quarantine::None;
        }
        self.chats = progress;
        self.has_ever_caught_up |= progress > Progress::Reading;
    }

    /// A call has been denied, since the account is suspended. Says whether that is news.
    pub(crate) fn on_suspension(&mut self) -> bool {
        std::mem::replace(&mut self.suspension, Suspension::InForce) == Suspension::None
    }

    /// Only a fresh denial is to count for [`is_suspended`](Self::is_suspended).
    pub(crate) fn question_suspension(&mut self) {
        if self.suspension == Suspension::InForce {
            self.suspension = Suspension::Questioned;
        }
    }

    /// The store has listed every conversation, which it does for no suspended account.
    pub(crate) fn on_listed(&mut self) {
        self.suspension = Suspension::None;
    }

    /// The sign-in has told whether there is a quarantine that this device's check-in can't end.
    pub(crate) fn on_sign_in(&mut self, has_quarantine: bool) {
        self.quarantine = if has_quarantine { Quarantine::Announced } else { Quarantine::None };
    }

    /// A call has failed for a quarantine. Says whether that is news.
    pub(crate) fn on_quarantine(&mut self) -> bool {
        let is_news = self.quarantine == Quarantine::Announced;
        if is_news {
            self.quarantine = Quarantine::Met;
        }
        is_news
    }

    /// The node hears nothing of these shards. That replaces its earlier word.
    pub(crate) fn on_silence(&mut self, shards: SomeShards) {
        self.silent = Some(shards);
    }

    /// Takes the numbers of the latest listing that was asked for, and of the latest that every shard
    /// answered. `are_needed` says whether the device has anything on some shards.
    ///
    /// Says whether to ask for a listing. The end of a silence is only a reason for that, since the node
    /// may yet have to pass on what was saved meanwhile.
    pub(crate) fn review_silence(
        &mut self,
        (asked, complete): (u64, u64),
        are_needed: impl FnOnce(&SomeShards) -> bool,
    ) -> bool {
        self.cut_off_after.take_if(|after| complete > *after);
        let Some(shards) = self.silent.take() else { return false };
        let is_needed = are_needed(&shards);
        if is_needed {
            self.cut_off_after = Some(asked);
        }
        !is_needed && self.is_cut_off()
    }

    /// Decides the state, and returns it if the user is to be told. Being current is told again after
    /// a lag that was too short to tell of.
    pub(crate) fn decide(&mut self, now_ms: u64, standing: Standing) -> Option<SyncState> {
        let (lagging_ms, next) = (self.lagging_ms.take(), self.state_at_once(standing));
        if next == SyncState::Behind && self.state.is_caught_up() {
            let since_ms = lagging_ms.unwrap_or(now_ms);
            if now_ms < since_ms + BEHIND_AFTER_MS {
                self.lagging_ms = Some(since_ms);
                return None;
            }
        }
        let has_changed = std::mem::replace(&mut self.state, next) != next;
        (has_changed || lagging_ms.is_some() && next.is_current()).then_some(next)
    }

    pub(crate) fn next_wake_ms(&self) -> Option<u64> {
        self.lagging_ms.map(|since_ms| since_ms + BEHIND_AFTER_MS)
    }

    fn state_at_once(&self, standing: Standing) -> SyncState {
        let is_confirmed = standing == Standing::Confirmed && !self.is_cut_off();
        match (standing, self.chats) {
            (Standing::Resting, _) if self.state.has_synced() => SyncState::Resting,
            (Standing::Offline | Standing::Resting, _) => SyncState::Offline,
            (Standing::ShutOut(blocker), _) => SyncState::Blocked(blocker),
            (_, Progress::Shown) if is_confirmed => SyncState::Current,
            (_, Progress::Holding) if is_confirmed => SyncState::Holding,
            (_, Progress::Reading) if self.suspension != Suspension::None => {
                SyncState::Blocked(Blocker::Suspended)
            }
            (_, Progress::Reading) if self.quarantine == Quarantine::Met => {
                SyncState::Blocked(Blocker::Quarantine)
            }
            _ if self.state.has_synced() => SyncState::Behind,
            _ => SyncState::CatchingUp,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn current() -> CatchUp {
        let mut it = CatchUp::default();
        assert_eq!(it.decide(0, Standing::Offline), None);
        assert_eq!(it.decide(0, Standing::Confirmed), Some(SyncState::CatchingUp));
        it.on_chats(Progress::Shown);
        assert_eq!(it.decide(0, Standing::Unconfirmed), None);
        assert_eq!(it.decide(0, Standing::Confirmed), Some(SyncState::Current));
        it
    }

    #[test]
    fn a_lag_is_told_after_a_second_and_a_lost_connection_at_once() {
        let mut it = current();
        it.on_chats(Progress::Reading);
        assert_eq!((it.decide(100, Standing::Confirmed), it.next_wake_ms()), (None, Some(1_100)));
        assert_eq!(it.decide(1_100, Standing::Confirmed), Some(SyncState::Behind));
        it.on_chats(Progress::Holding);
        assert_eq!(it.decide(1_200, Standing::Confirmed), Some(SyncState::Holding));
        assert_eq!(it.decide(1_201, Standing::Offline), Some(SyncState::Offline));
        assert_eq!(it.decide(1_202, Standing::Unconfirmed), Some(SyncState::CatchingUp));
    }

    #[test]
    fn a_suspension_blocks_until_the_store_lists_the_conversations_again() {
        let mut it = current();
        assert!(it.on_suspension());
        it.on_chats(Progress::Reading);
        assert_eq!(it.decide(1, Standing::Confirmed), Some(SyncState::Blocked(Blocker::Suspended)));
        it.question_suspension();
        assert_eq!((it.decide(2, Standing::Confirmed), it.is_suspended()), (None, false));
        assert!(!it.on_suspension());
        it.on_listed();
        assert_eq!(it.decide(3, Standing::Confirmed), Some(SyncState::CatchingUp));
    }

    #[test]
    fn a_quarantine_blocks_only_once_it_has_withheld_something() {
        let mut it = CatchUp::default();
        assert!(!it.on_quarantine(), "this device's own check-in may yet end it");
        it.on_sign_in(true);
        assert_eq!(it.decide(0, Standing::Confirmed), Some(SyncState::CatchingUp));
        assert_eq!([it.on_quarantine(), it.on_quarantine()], [true, false]);
        assert_eq!(
            it.decide(1, Standing::Confirmed).and_then(SyncState::blocker),
            Some(Blocker::Quarantine)
        );
        it.on_chats(Progress::Shown);
        assert_eq!(it.decide(2, Standing::Confirmed), Some(SyncState::Current));
        it.on_chats(Progress::Reading);
        assert_eq!(it.decide(3, Standing::Confirmed), None);
    }

    #[test]
    fn only_a_complete_listing_ends_a_silence() {
        let (mut it, shards) = (current(), |list| SomeShards { of: 4, list });
        let are_needed = |silent: &SomeShards| !silent.list.is_empty();
        it.on_silence(shards(vec![2]));
        assert!(!it.review_silence((1, 1), are_needed));
        it.on_silence(shards(Vec::new()));
        assert!(it.review_silence((1, 1), are_needed) && it.is_cut_off());
        assert!(!it.review_silence((2, 1), are_needed) && it.is_cut_off());
        assert!(!it.review_silence((2, 2), are_needed) && !it.is_cut_off());
    }
}
