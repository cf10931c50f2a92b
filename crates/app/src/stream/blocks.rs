//! Which blocks a reader goes by. A line can't be taken back, so the cluster must confirm them.
//!
//! A node confirms them with each push, as they were up to a lease's length earlier. So a command
//! that begins or ends a block waits that long.
//!
//! They are in the settings. But no command calls a block or its end done before the account's
//! shard has been told too, so that shard can stand in while the settings are out of reach.

use std::time::Duration;

use lanternpost_client::{AccountId, ChatCommand, Command, Error, Reply};
use lanternpost_platform::{Instant, sleep_until};
use lanternpost_wire::PUSH_LEASE_MS;

use crate::device::ask;
use crate::index::Index;
use crate::stances::ToldBlocks;
use crate::{App, Event, Out};

/// How long settings that were out of reach a moment ago get to answer.
const SECOND_CHANCE: Duration = Duration::from_millis(200);

/// A lease, and room for the nodes' clocks to differ.
const LEASE_WAIT: Duration = Duration::from_millis(PUSH_LEASE_MS + 100);

impl App {
    /// Waits until the account's other devices go by a block, or its end, that was `saved` then.
    pub(crate) async fn outlast_leases(&self, saved: Instant) {
        let devices =
            ask!(self.device, Command::LocalStatus, Reply::Status(it) => it.members.len());
        if devices.await != Ok(1) {
            sleep_until(saved + LEASE_WAIT).await;
        }
    }
}

pub(super) struct Blocks<'a> {
    app: &'a App,
    out: &'a Out,
    /// The cluster has confirmed them since the inbox reached this position.
    confirmed: u64,
    /// Those that stand in for the settings' own, while these are out of reach.
    told: Option<ToldBlocks>,
    /// Whether the last try confirmed none.
    has_failed: bool,
}

impl<'a> Blocks<'a> {
    pub(super) fn new(app: &'a App, out: &'a Out) -> Self {
        Self { app, out, confirmed: 0, told: None, has_failed: false }
    }

    pub(super) fn confirmed(&self) -> u64 {
        self.confirmed
    }

    pub(super) fn has_failed(&self) -> bool {
        self.has_failed
    }

    pub(super) fn are_stand_ins(&self) -> bool {
        self.told.is_some()
    }

    /// Whether the account counts as blocked only because its block may be in force.
    pub(super) fn doubts(&self, account: &AccountId) -> bool {
        self.told.as_ref().is_some_and(|it| it.doubted.contains(account))
    }

    pub(super) fn has_doubts(&self) -> bool {
        self.told.as_ref().is_some_and(|it| !it.doubted.is_empty())
    }

    /// The index, with the blocks that were last confirmed.
    pub(super) async fn index(&self) -> Result<Index, Error> {
        Ok(self.app.index().await?.with_blocks(self.told.as_ref().map(|told| told.all.clone())))
    }

    /// True if the cluster answers, but withholds part of the settings. Then only the messages that
    /// would be hidden are set aside, since a gap in one sender's messages must delay no one else's.
    pub(super) async fn confirm(&mut self) -> Result<bool, Error> {
        let device = match self.told.take() {
            Some(_) => self.app.device.with_timeout(SECOND_CHANCE),
            None => self.app.device.clone(),
        };
        let read = self.app.read_settings_with(&device, ChatCommand::ReadOwnChatForInbox).await?;
        if !read.is_current && !read.is_held {
            self.told = self.app.told_blocks().await.ok();
        }
        let is_confirmed = read.is_current || self.told.is_some();
        let has_warned = std::mem::replace(&mut self.has_failed, !is_confirmed);
        if is_confirmed {
            self.confirmed = read.inbox;
            return Ok(false);
        }
        let message = match read.is_held {
            true => {
                "this device can't read the latest changes to your blocks, and goes by those that it has"
            }
            false if self.app.is_removed().await => {
                "this device can't learn your latest blocks any more, so other accounts' new messages are only in `history`"
            }
            false => "the latest changes to your blocks are out of reach, so new messages wait",
        };
        if !has_warned {
            self.out.emit(Event::Warning { message: message.into() }).await?;
        }
        Ok(read.is_held)
    }
}
