//! Mending what went wrong in a conversation: keys that do not open, and messages that a rewind would show late.
//!
//! These parts decide what is needed. The outbox writes it.

pub mod keys;
pub mod missed;
pub mod notices;
pub mod overtaken;

use lanternpost_wire::ChatId;

use self::keys::KeyRepair;
use self::missed::Missed;
use self::notices::Notices;
use self::overtaken::Overtaken;
use crate::storage::Db;

pub struct Repair {
    pub keys: KeyRepair,
    pub overtaken: Overtaken,
    pub missed: Missed,
    pub notices: Notices,
}

impl Repair {
    /// With no repair under way. [`KeyRepair::resume`] loads one that an earlier sender session left.
    pub fn load(db: &Db, chat: ChatId) -> Self {
        Self {
            keys: KeyRepair::new(chat),
            overtaken: Overtaken::load(db, chat),
            missed: Missed::new(chat),
            notices: Notices::default(),
        }
    }

    pub fn is_idle(&self) -> bool {
        self.keys.is_idle() && self.missed.is_idle() && self.notices.is_idle()
    }
}
