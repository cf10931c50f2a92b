//! How large an account and its changes may be.

/// A device can be added only while the account has fewer members than this.
pub const MAX_MEMBERS: usize = 12;

/// The longest encrypted note.
pub const MAX_NOTE_BYTES: usize = 256 * 1024;
