//! Versions of the protocol. One number covers devices' frames, peers' frames and stored commands.

/// A version of the protocol.
pub type Version = u16;

/// The newest version that this program speaks.
pub const VERSION: Version = 5;
/// The oldest version whose frames this program reads.
pub const OLDEST_VERSION: Version = 4;
