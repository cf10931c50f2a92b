//! What a node says before its part of a TLS handshake, while many devices are connecting.

/// A device offers this too if it reads [`Busy`]. No node selects it.
pub const BUSY_PROTOCOL: &[u8] = b"lanternpost-busy";

/// The node asks that the device dial no one for this long. If the connection stays open, the device has
/// kept its place in line, and the handshake or another such word follows. A word that comes with the handshake
/// says for how long others have yet to wait, so that the device dials no standby before they are in.
///
/// Nothing shows that a node has said it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Busy {
    /// In milliseconds.
    pub wait_ms: u64,
}

impl Busy {
    /// Its first byte, with which no TLS record begins.
    pub const MARK: u8 = b'W';
    /// The most that one word can ask for.
    pub const LONGEST_MS: u64 = 30_000;

    /// The mark, and then the wait with its high byte first.
    pub fn to_bytes(self) -> [u8; 3] {
        let [high, low] = (self.wait_ms.min(Self::LONGEST_MS) as u16).to_be_bytes();
        [Self::MARK, high, low]
    }

    /// Reads a word that begins with the mark.
    pub fn from_bytes([_, high, low]: [u8; 3]) -> Self {
        Self { wait_ms: u16::from_be_bytes([high, low]).into() }
    }
}
