//! The devices that are connected to one core.

use std::collections::VecDeque;

use foldhash::HashMap;
use lanternpost_crypto::PublicKey;
use lanternpost_identity::{AccountId, DeviceId, EpochId};
use lanternpost_store::{Asker, Quota};
use lanternpost_wire::{NodeId, Role, account_prefix};

use crate::ConnId;
use crate::gateway::Checked;
use crate::gateway::rate::Bucket;
use crate::links::Links;
use crate::message::PeerMessage;

/// One connection.
#[derive(Debug, Default)]
pub(crate) struct Session {
    pub user: Option<User>,
    /// Calls that wait for a check on the session.
    pub waiting: VecDeque<Checked>,
    pub open_calls: usize,
    /// How many of those wait for a turn to catch up.
    pub calls_in_line: u8,
    pub guest_rate: Bucket,
    pub guest_changes: Bucket,
    pub last_call_ms: u64,
    pub received: super::received::Received,
    /// The node that this standby connection watches.
    pub watches: Option<NodeId>,
    /// Which list of nodes to avoid it was last sent, or 0.
    pub avoid_version: u64,
}

/// The key that a connection has proved.
#[derive(Debug)]
pub(crate) struct User {
    pub account: AccountId,
    pub key: PublicKey,
    /// Whether the sign-in awaits its answer. No other may start, or it would take that answer.
    pub signing_in: bool,
    /// `None` until the store has answered the sign-in, or has pushed that the key is out.
    pub role: Option<Role>,
    /// The account's index at which `role` held.
    pub voucher: u64,
    /// The length of the account's journal, as last heard.
    pub facts: u64,
    pub trust: Trust,
    /// As the account's shard last said.
    pub quarantine: Option<lanternpost_wire::Quarantine>,
    /// As of its last check. A roll call can begin while it is connected.
    pub owes_check_in: bool,
    /// Whether the account changed while the sign-in awaited its answer, which may be older.
    pub is_overtaken: bool,
    /// Whether the node lost track of changes while it was [asking](Trust::Asking) for the role.
    pub has_missed: bool,
    /// Epochs at which the device is known to be a member, newest last.
    pub epochs: Vec<EpochId>,
    /// An append waits for the store to say whether the device is a member at its epoch.
    pub checking_epoch: bool,
    /// Whether the device counts on pushes of entries since some answer.
    pub expects_pushes: bool,
    /// Whether it has been told to wait for its turn to catch up, by a node with no time to spare. That
    /// turn brings all that is saved meanwhile, for less than pushes would cost.
    pub is_in_line: bool,
    /// Whether the device shows what it gets here, so that it is not woken.
    pub is_foreground: bool,
    /// The node that it was last told leads its account's shard.
    pub home: Option<NodeId>,
    /// The conversations whose signals it is pushed, newest first.
    pub watched_chats: Vec<lanternpost_wire::ChatId>,
    /// The shard of its own chat, while it counts on this node's lease on that.
    pub leased_shard: Option<lanternpost_replica::ShardId>,
}

impl User {
    /// What a shard needs to tell whether it is barred.
    pub fn asker(&self) -> Asker {
        Asker { device: DeviceId(self.key.0), voucher: self.voucher, quarantine: self.quarantine }
    }

    pub fn is_holder(&self) -> bool {
        matches!(self.role, Some(Role::Member | Role::Recovery | Role::Barred { .. }))
    }

    /// Whether it is out or barred, and so is to spend nothing of its account's.
    pub fn is_shut_out(&self) -> bool {
        matches!(self.role, Some(Role::Out | Role::Barred { .. }))
    }
}

/// Whether this node would have heard, had the key gone out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Trust {
    Watched,
    /// Not surely. Reads wait for the role to be asked again. Appends need not: a conversation
    /// refuses a device that is out or barred by itself.
    Lapsed,
    Asking,
}

/// An account's connections to this node.
#[derive(Debug, Default)]
pub(crate) struct Local {
    /// Oldest first.
    pub conns: Vec<ConnId>,
    pub rate: Bucket,
    /// Spent by each push to a second or later device.
    pub copies: Bucket,
    pub signals: Bucket,
    /// Known once a sign-in has been answered.
    pub quota: Option<Known>,
    present: bool,
}

/// Hash maps are only iterated through [`Sessions::matching`], which sorts.
#[derive(Debug, Default)]
pub(crate) struct Sessions {
    pub by_conn: HashMap<ConnId, Session>,
    pub by_account: HashMap<AccountId, Local>,
}

impl Sessions {
    pub fn user(&mut self, conn: ConnId) -> Option<&mut User> {
        self.by_conn.get_mut(&conn)?.user.as_mut()
    }

    pub fn matching(&self, wanted: impl Fn(&Session) -> bool) -> Vec<ConnId> {
        let mut conns: Vec<_> =
            self.by_conn.iter().filter(|(_, s)| wanted(s)).map(|(&conn, _)| conn).collect();
        conns.sort_unstable();
        conns
    }

    /// The account's connections, oldest first.
    pub fn of(&self, account: &AccountId) -> impl Iterator<Item = (ConnId, &User)> {
        let conns = self.by_account.get(account).into_iter().flat_map(|local| &local.conns);
        conns.filter_map(|&conn| Some((conn, self.by_conn.get(&conn)?.user.as_ref()?)))
    }

    /// Replaces the connection's user.
    pub fn set_user(&mut self, conn: ConnId, user: Option<User>, links: &mut Links) {
        let Some(session) = self.by_conn.get_mut(&conn) else { return };
        let new = user.as_ref().map(|user| user.account);
        let old = std::mem::replace(&mut session.user, user).map(|user| user.account);
        if let Some(local) = old.and_then(|account| self.by_account.get_mut(&account)) {
            local.conns.retain(|&other| other != conn);
        }
        if let Some(account) = new {
            self.by_account.entry(account).or_default().conns.push(conn);
        }
        for account in [old, new].into_iter().flatten() {
            self.announce(&account, links);
        }
    }

    /// Has the hub tell every node if the account has gained its first active session here, or lost its last.
    pub fn announce(&mut self, account: &AccountId, links: &mut Links) {
        let active = |(_, user): (ConnId, &User)| user.role != Some(Role::Out);
        let online = self.of(account).any(active);
        let Some(local) = self.by_account.get_mut(account) else { return };
        let was_online = std::mem::replace(&mut local.present, online);
        if local.conns.is_empty() {
            self.by_account.remove(account);
        }
        if online != was_online {
            links.send(links.me, PeerMessage::Presence { prefix: account_prefix(account), online });
        }
    }
}

/// A gateway's copy of a quota, with all that the gateway has charged since.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Known {
    pub(super) quota: Quota,
    /// When the account's shard last vouched for it, unless it is known to be out of date.
    pub(super) fresh_at_ms: Option<u64>,
}
