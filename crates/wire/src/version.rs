//! Versions of the protocol. One number covers devices' frames, peers' frames and stored commands.
//!
//! A node stores, proposes and passes on nothing of a version until that is the cluster's active one, so
//! that it can go back to the release before. A device uses nothing newer than it has agreed on with its
//! node. Each addition has a constant that names it and its version, beside the code that it gates. The
//! store goes by the version that a command was logged with. See `journal/decisions/active-version.md`.

/// A version of the protocol.
pub type Version = u16;

/// The newest version that this program speaks.
pub const VERSION: Version = 7;
/// The oldest version that this program talks to, or serves under. It opens stored data of any.
pub const OLDEST_VERSION: Version = 5;
