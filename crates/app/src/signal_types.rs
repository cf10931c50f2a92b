//! What `receipts` prints, and what `privacy` takes and prints.

#![allow(missing_docs, reason = "docs/commands.md is the reference for these fields")]

use clap::ValueEnum;
use lanternpost_client::{ChatId, MessageId, MessageReceipt};
use serde::{Deserialize, Serialize};

/// How a setting stands.
#[derive(Clone, Copy, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Switch {
    On,
    Off,
}

impl std::fmt::Display for Switch {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(if *self == Self::On { "on" } else { "off" })
    }
}

#[derive(Clone, Default, PartialEq, Serialize)]
pub struct Receipts {
    pub chat: ChatId,
    pub receipts: Vec<MemberReceipt>,
    pub typing: Vec<String>,
    pub current: bool,
    /// Why there can be no receipts.
    #[serde(skip)]
    pub(crate) obstacle: Option<String>,
}

#[derive(Clone, PartialEq, Serialize)]
pub struct MemberReceipt {
    pub name: String,
    #[serde(flatten)]
    pub receipt: MessageReceipt,
    /// The last messages in `history` that are delivered and read.
    #[serde(skip)]
    pub(crate) ids: [Option<MessageId>; 2],
}
