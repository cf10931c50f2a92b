//! The devices that are connected to one worker, and what is known of their keys' roles.

mod received;
mod roles;
mod withhold;

use std::collections::{BTreeSet, VecDeque};

use foldhash::HashMap;
use lanternpost_crypto::PublicKey;
use lanternpost_identity::{AccountId, DeviceId, EpochId};
use lanternpost_store::{Asker, Quota};
use lanternpost_wire::{NodeId, Role, account_prefix};

pub(crate) use super::shard_set::ShardSet;
use crate::gateway::Checked;
use crate::gateway::allowance::Payer;
use crate::gateway::rate::Bucket;
use crate::links::Routes;
use crate::{ConnId, Limits};

/// A connection that is neither signed in nor a standby is closed after one to two such spells
/// without a call.
const GUEST_IDLE_MS: u64 = 20_000;

/// One connection.
#[derive(Debug, Default)]
pub(crate) struct Session {
    pub user: Option<User>,
    /// Calls that wait for a check on the session.
    pub waiting: VecDeque<Checked>,
    pub open_calls: usize,
    /// How many of those wait for a turn to catch up.
    pub calls_in_line: u8,
    /// Whether one of those has been voided by this node's word, so that the next need not line up again.
    pub keeps_place: bool,
    /// When it last asked what has changed.
    pub asked_ms: u64,
    pub guest_rate: Bucket,
    pub guest_changes: Bucket,
    pub last_call_ms: u64,
    /// Until when a question about its role queues nowhere.
    pub urgent_until_ms: u64,
    pub received: received::Received,
    /// The node that this standby connection watches. Only [`Sessions::set_watched`] changes it.
    pub watches: Option<NodeId>,
    /// A digest of the nodes that it was last told to avoid, or 0 for none.
    pub avoids: u64,
    /// Whether this node was among those.
    pub avoids_this_node: bool,
}

impl Session {
    /// Holds the calls behind a sign-in to a guest's rate, if it has given the session no better one.
    /// Returns those that are past it.
    pub fn charge_waiting_guest(&mut self, now_ms: u64, limits: Limits) -> VecDeque<Checked> {
        if self.user.as_ref().is_some_and(|user| !user.is_shut_out()) {
            return VecDeque::new();
        }
        let fits = |_: &_| self.guest_rate.take(now_ms, limits.guest_calls_per_s, limits.burst_s);
        let taken = (0..self.waiting.len()).take_while(fits).count();
        self.waiting.split_off(taken)
    }

    /// Anyone can name an account, so only a key that the store has vouched for spends its rate.
    pub fn payer(&self) -> Option<Payer> {
        let user = self.user.as_ref().filter(|user| user.is_holder())?;
        Some(Payer { account: user.account, key: user.key, facts: user.facts, is_absent: false })
    }
}

/// How far a connection's sign-in has come. No other may start before it is answered, or that one
/// would take its answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SignInStage {
    Asked,
    /// The account has changed since it was asked, so the answer may be older.
    Overtaken,
    Answered,
}

/// The key that a connection has proved.
#[derive(Debug)]
pub(crate) struct User {
    pub account: AccountId,
    pub key: PublicKey,
    pub sign_in: SignInStage,
    /// `None` until the store has answered the sign-in, or has pushed that the key is out.
    pub role: Option<Role>,
    /// The account's index at which `role` held.
    pub membership_index: u64,
    /// The length of the account's journal, as last heard.
    pub facts: u64,
    pub trust: Trust,
    /// Whether it is a standby that has yet to take over.
    pub is_standing_by: bool,
    /// When there last was, or may have been, news that it got only by its device's other connection.
    pub news_ms: u64,
    /// When it was told to sign in, if it has taken over and was told to wait.
    pub turn_ms: Option<u64>,
    /// Whether it is here because its home was lost, or was no home just then.
    pub is_displaced: bool,
    /// Whether the key was a member's when it began to sign in again, on its standby.
    pub was_member: bool,
    /// Whether it has been told to renew its cursor, and has yet to ask.
    pub is_renewing: bool,
    /// As the account's shard last said.
    pub quarantine: Option<lanternpost_wire::Quarantine>,
    /// As of its last check. A roll call can begin while it is connected.
    pub owes_check_in: bool,
    /// Whether the node lost track of changes while it was [asking](Trust::Asking) for the role.
    has_missed: bool,
    /// Whether news came for it while it was signing in, and was not passed on.
    has_missed_news: bool,
    /// Epochs at which the device is known to be a member, newest last.
    pub epochs: Vec<EpochId>,
    /// An append waits for the store to say whether the device is a member at its epoch.
    checking_epoch: bool,
    /// Those that hold its account's conversations, or all if that is not known.
    pub shards: ShardSet,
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
    /// A key whose sign-in has yet to be answered.
    pub fn new(account: AccountId, key: PublicKey) -> Self {
        Self {
            account,
            key,
            sign_in: SignInStage::Asked,
            role: None,
            membership_index: 0,
            facts: 0,
            trust: Trust::Asking,
            is_standing_by: false,
            news_ms: 0,
            turn_ms: None,
            is_displaced: false,
            was_member: false,
            is_renewing: false,
            quarantine: None,
            owes_check_in: false,
            has_missed: false,
            has_missed_news: false,
            epochs: Vec::new(),
            checking_epoch: false,
            shards: ShardSet::ALL,
            expects_pushes: false,
            is_in_line: false,
            is_foreground: false,
            watched_chats: Vec::new(),
            leased_shard: None,
            home: None,
        }
    }

    /// What follows a standby that signs in. Its pushes go on meanwhile, as far as their shards allow.
    pub fn signing_in_again(&self) -> Self {
        let Self { account, key, membership_index, quarantine, is_displaced, .. } = *self;
        let was_member = self.is_member();
        Self { was_member, membership_index, quarantine, is_displaced, ..Self::new(account, key) }
    }

    pub fn is_member(&self) -> bool {
        self.role.map_or(self.was_member, |role| role == Role::Member)
    }

    pub fn is_signing_in(&self) -> bool {
        self.sign_in != SignInStage::Answered
    }

    /// A sign-in's answer may still be on its way: what comes before it is covered by `ChangesSince`.
    pub fn takes_pushes(&self) -> bool {
        self.is_member() && !self.is_standing_by
    }

    /// What a shard needs to tell whether it is barred.
    pub fn asker(&self) -> Asker {
        Asker {
            device: DeviceId(self.key.0),
            membership_index: self.membership_index,
            quarantine: self.quarantine,
        }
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

/// Whom a check is about. One key can be in two accounts, and a connection can sign in again.
pub(crate) type Whose = (AccountId, PublicKey);

/// What a shard has been asked about a session.
#[derive(Debug)]
pub(crate) enum Check {
    /// A lapsed session's role.
    Role { conn: ConnId, whose: Whose },
    /// Whether a session's device is a member at an epoch.
    Epoch { conn: ConnId, whose: Whose, epoch: EpochId },
    /// Pushes that are kept from a doubted session.
    MayRead(withhold::Question),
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
    /// The number of the last entry that was kept for its standbys.
    pub last_moment: Option<u64>,
    /// Whether it has been announced for sessions that are not standing by, and for those that are.
    present: [bool; 2],
    /// Whether it is present by more than standbys.
    is_served: bool,
}

/// Whoever iterates a hash map sorts what it finds, as [`Sessions::matching`] does.
#[derive(Default)]
pub(crate) struct Sessions {
    /// Boxed, since the table grows just when a crowd comes, and would hold up messages while it moved them.
    by_conn: HashMap<ConnId, Box<Session>>,
    by_account: HashMap<AccountId, Local>,
    /// The standbys, by the node that each watches.
    standbys: BTreeSet<(NodeId, ConnId)>,
    /// Connections whose devices are to be told to sync.
    resyncs: BTreeSet<ConnId>,
    /// Connections whose keys' roles are to be asked again, since no current answer has come.
    doubted: BTreeSet<ConnId>,
    withheld: withhold::Withheld,
    /// The shards with gaps that the sessions have yet to be doubted for, and how many shards there are.
    gaps: Option<(ShardSet, u16)>,
    last_gap_ms: u64,
    guests_checked_ms: u64,
    accounts_served: u64,
}

impl Sessions {
    pub fn insert(&mut self, conn: ConnId, session: Session) {
        self.standbys.extend(session.watches.map(|node| (node, conn)));
        self.by_conn.insert(conn, Box::new(session));
    }

    /// Returns what is left of the session.
    pub fn remove(&mut self, conn: ConnId, links: &mut Routes) -> Option<Session> {
        self.set_user(conn, None, links);
        self.doubted.remove(&conn);
        self.withheld.forget(conn);
        let session = self.by_conn.remove(&conn)?;
        session.watches.into_iter().for_each(|node| _ = self.standbys.remove(&(node, conn)));
        Some(*session)
    }

    pub fn set_watched(&mut self, conn: ConnId, node: Option<NodeId>) {
        let Some(session) = self.by_conn.get_mut(&conn) else { return };
        let before = std::mem::replace(&mut session.watches, node);
        before.into_iter().for_each(|node| _ = self.standbys.remove(&(node, conn)));
        self.standbys.extend(node.map(|node| (node, conn)));
    }

    /// The standbys that watch any of these nodes.
    pub fn watching(&self, nodes: &BTreeSet<NodeId>) -> impl Iterator<Item = ConnId> {
        let of = |&node| self.standbys.range((node, 0)..=(node, ConnId::MAX));
        nodes.iter().flat_map(of).map(|(_, conn)| *conn)
    }

    /// The accounts that do more than stand by here, with their connections, in no order. It reads no session.
    pub fn served(&self) -> impl Iterator<Item = (&AccountId, &[ConnId])> {
        let served = self.by_account.iter().filter(|(_, local)| local.present[0]);
        served.map(|(account, local)| (account, &local.conns[..]))
    }

    pub fn get(&self, conn: ConnId) -> Option<&Session> {
        self.by_conn.get(&conn).map(Box::as_ref)
    }

    pub fn get_mut(&mut self, conn: ConnId) -> Option<&mut Session> {
        self.by_conn.get_mut(&conn).map(Box::as_mut)
    }

    /// In no order.
    pub fn all(&self) -> impl ExactSizeIterator<Item = &Session> {
        self.by_conn.values().map(Box::as_ref)
    }

    /// How many accounts have an active session that is no standby.
    pub fn accounts_served(&self) -> u64 {
        self.accounts_served
    }

    pub fn local_mut(&mut self, account: &AccountId) -> Option<&mut Local> {
        self.by_account.get_mut(account)
    }

    pub fn known_quota(&self, account: &AccountId) -> Option<Known> {
        self.by_account.get(account)?.quota
    }

    pub fn is_suspended(&self, account: &AccountId) -> bool {
        self.known_quota(account).is_some_and(|known| known.quota.is_suspended)
    }

    /// The account's connections, oldest first.
    pub fn conns_of(&self, account: &AccountId) -> Vec<ConnId> {
        self.of(account).map(|(conn, _)| conn).collect()
    }

    /// The guests that have made no call since the last look, if another is due.
    pub fn idle_guests(&mut self, now_ms: u64) -> Vec<ConnId> {
        if now_ms < self.guests_checked_ms + GUEST_IDLE_MS {
            return Vec::new();
        }
        let since_ms = std::mem::replace(&mut self.guests_checked_ms, now_ms);
        let is_guest = |it: &Session| it.user.is_none() && it.watches.is_none();
        self.matching(|it| is_guest(it) && it.open_calls == 0 && it.last_call_ms < since_ms)
    }

    /// The oldest connections of this one's key, past the `most` that it may have. Refusing the newest
    /// instead would let dead connections lock a device out.
    pub fn surplus(&mut self, conn: ConnId, most: usize) -> Vec<ConnId> {
        let Some(&mut User { account, key, .. }) = self.user(conn) else { return Vec::new() };
        let same_key = self.of(&account).filter(|(_, user)| user.key == key);
        let same_key = Vec::from_iter(same_key.map(|(conn, _)| conn));
        let surplus = same_key.len().saturating_sub(most);
        same_key.into_iter().filter(|&old| old != conn).take(surplus).collect()
    }

    pub fn user(&mut self, conn: ConnId) -> Option<&mut User> {
        self.by_conn.get_mut(&conn)?.user.as_mut()
    }

    pub fn matching(&self, wanted: impl Fn(&Session) -> bool) -> Vec<ConnId> {
        let mut conns: Vec<_> =
            self.by_conn.iter().filter(|(_, s)| wanted(s)).map(|(&conn, _)| conn).collect();
        conns.sort_unstable();
        conns
    }

    /// The account's connections, oldest first, with their users.
    pub fn of(&self, account: &AccountId) -> impl Iterator<Item = (ConnId, &User)> {
        let conns = self.by_account.get(account).into_iter().flat_map(|local| &local.conns);
        conns.filter_map(|&conn| Some((conn, self.by_conn.get(&conn)?.user.as_ref()?)))
    }

    /// Replaces the connection's user. A new one has nothing that shards allowed the last.
    pub fn set_user(&mut self, conn: ConnId, user: Option<User>, links: &mut Routes) {
        let Some(session) = self.by_conn.get_mut(&conn) else { return };
        if user.is_some() {
            self.withheld.forget(conn);
        }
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
    pub fn announce(&mut self, account: &AccountId, links: &mut Routes) {
        let active = |(_, user): (ConnId, &User)| user.role != Some(Role::Out);
        let online = [false, true]
            .map(|kind| self.of(account).any(|it| active(it) && it.1.is_standing_by == kind));
        let is_standby = |conn| self.get(conn).is_some_and(|it| it.watches.is_some());
        let is_served = self.of(account).any(|it| active(it) && !is_standby(it.0));
        let Some(local) = self.by_account.get_mut(account) else { return };
        self.accounts_served += u64::from(is_served);
        self.accounts_served -= u64::from(std::mem::replace(&mut local.is_served, is_served));
        let was_online = std::mem::replace(&mut local.present, online);
        if local.conns.is_empty() {
            self.by_account.remove(account);
        }
        // Arrivals first, so that a standby which takes over is never gone.
        for (is_online, kind) in [(true, 0), (true, 1), (false, 0), (false, 1)] {
            if online[kind] == is_online && was_online[kind] != is_online {
                links.announce(account_prefix(account), is_online, kind == 1);
            }
        }
    }
}

/// A gateway's copy of a quota, with all that the gateway has charged since.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Known {
    pub quota: Quota,
    /// When the account's shard last vouched for it, unless it is known to be out of date.
    pub fresh_at_ms: Option<u64>,
}
