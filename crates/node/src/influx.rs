//! Tells when a crowd is moving to a node. Its answers are then late now and then, as any node's would be,
//! and demoting it for that would only send the crowd on.

/// Connections are counted this often.
const GAP_MS: u64 = 500;
/// They are a crowd if they have grown by one in so many, and by at least the least number.
const ONE_IN: u64 = 200;
const LEAST: u64 = 10;
/// Peers judge a node by its last few seconds.
const LASTS_MS: u64 = 2_000;

#[derive(Debug, Default)]
pub(crate) struct Influx {
    count_at_ms: u64,
    connections: u64,
    until_ms: u64,
}

impl Influx {
    /// Whether the node's `connections` have lately grown by a crowd.
    pub fn is_on(&mut self, now_ms: u64, connections: u64) -> bool {
        if now_ms >= self.count_at_ms {
            let before = std::mem::replace(&mut self.connections, connections);
            self.count_at_ms = now_ms + GAP_MS;
            if connections >= before + LEAST.max(before / ONE_IN) {
                self.until_ms = now_ms + LASTS_MS;
            }
        }
        now_ms < self.until_ms
    }
}
