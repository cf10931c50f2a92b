//! Every share of `memory_mib`. A setting may lower its own, and never raises it.
//!
//! Caches fill and stay full. Queues fill only in an overload, and each kind of overload has its own.
//! The test below adds them up. See `journal/decisions/one-budget.md`.

use lanternpost_replica::Tuning;

use crate::settings::{Limits, Settings};

/// What threads, tables and the room between live blocks take on a node of any size.
const FIXED_BYTES: usize = 96 << 20;
/// A queue of commands or of peers' frames has room for two of the longest.
const LEAST_QUEUE_BYTES: usize = 8 << 20;

impl Limits {
    /// One `parts`-th of the memory for caches and queues. A node may take a quarter more than its
    /// budget, and has less to share out where that does not cover its fixed costs.
    pub(crate) fn share(&self, parts: usize) -> usize {
        let whole = self.memory_share(1);
        whole.saturating_add(whole / 4).saturating_sub(FIXED_BYTES).clamp(whole / 2, whole) / parts
    }

    /// The blocks of the tree, over all lanes.
    pub(crate) fn block_bytes(&self) -> usize {
        self.share(8)
    }

    /// The rows that shards keep decoded.
    pub(crate) fn decoded_bytes(&self) -> usize {
        self.share(8)
    }

    /// What devices' unfinished and unsent frames may hold.
    pub(crate) fn socket_bytes(&self) -> usize {
        self.share(8).max(self.device_queue_bytes)
    }

    /// What the streams of fronts' links may hold besides.
    pub(crate) fn stream_bytes(&self) -> usize {
        self.share(8)
    }

    /// What may wait for one peer, in each of so many `lanes`, before that link is closed.
    pub(crate) fn link_bytes(&self, lanes: usize) -> usize {
        (self.share(16) / lanes).max(self.share(8).clamp(2 * LEAST_QUEUE_BYTES, 32 << 20))
    }

    /// The most of the logs in one answer to a follower.
    pub(crate) fn follower_bytes(&self) -> usize {
        self.share(32).min(32 << 20)
    }

    pub(crate) fn bucket_pace(&self) -> lanternpost_bucket::Pace {
        lanternpost_bucket::Pace::within(self.share(1))
    }
}

impl Settings {
    /// The bounds of the gateway, and of the shards' feeds.
    pub(crate) fn load_within_budget(&self) -> lanternpost_node::Limits {
        let (mut load, share) = (self.load, |parts| self.limits.share(parts));
        load.open_bytes = load.open_bytes.min(share(16).max(LEAST_QUEUE_BYTES));
        // Each is held about four times over: for its device, and for each home.
        load.open_pieces = load.open_pieces.min((share(16) >> 20).max(4));
        load.shared_frame_bytes = share(16);
        load.moment_bytes = share(16);
        load.ring_bytes = load.ring_bytes.min(share(32));
        load.old_history_bytes = load.old_history_bytes.min(share(64));
        load.inbox_bytes = load.inbox_bytes.min(share(16));
        load.receipt_bytes = load.receipt_bytes.min(share(32));
        load
    }

    /// Those of the replicas in each of so many `lanes`.
    pub(crate) fn tuning_within_budget(&self, lanes: usize) -> Tuning {
        let (mut tuning, share) = (self.tuning.clone(), |parts| self.limits.share(parts));
        let flush_bytes = share(32 * lanes) as u64;
        tuning.flush_after_bytes = tuning.flush_after_bytes.min(flush_bytes);
        tuning.regroup_step_bytes = flush_bytes;
        tuning.proposed_bytes =
            tuning.proposed_bytes.min(flush_bytes.max(LEAST_QUEUE_BYTES as u64));
        tuning.recent_history_bytes = tuning.recent_history_bytes.min(share(8)) / lanes;
        tuning.row_cache_bytes = tuning.row_cache_bytes.min(share(12)) / lanes;
        tuning.retain_log_bytes =
            tuning.retain_log_bytes.min(self.limits.memory_share(1) as u64) / lanes as u64;
        tuning
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The sum of a node's caches, and that of the queues which each kind of overload fills.
    fn sums(settings: &Settings, lanes: usize) -> (usize, [(&'static str, usize); 5]) {
        let (limits, load) = (&settings.limits, settings.load_within_budget());
        let (tuning, bucket) = (settings.tuning_within_budget(lanes), limits.bucket_pace());
        let caches = [
            limits.block_bytes(),
            limits.decoded_bytes(),
            lanes * (tuning.recent_history_bytes + tuning.row_cache_bytes),
            load.inbox_bytes + load.ring_bytes + load.receipt_bytes,
            load.old_history_bytes + load.moment_bytes,
        ];
        // A follower takes entries until eight flushes are due, and a step's buffer grows by doubling.
        let lane =
            8 * tuning.flush_after_bytes + 2 * tuning.regroup_step_bytes + tuning.proposed_bytes;
        let backup = (bucket.backlog_bytes + bucket.cache_bytes + 4 * bucket.part_bytes)
            .max(limits.follower_bytes());
        let usual = lanes * 2 * tuning.flush_after_bytes as usize + backup;
        let readers = limits.socket_bytes() + limits.stream_bytes() + load.shared_frame_bytes;
        let peer = limits.link_bytes(lanes) + tuning.retain_log_bytes as usize / 10;
        let queues = [
            ("writes", lanes * lane as usize + load.open_bytes + backup),
            ("slow readers", usual + readers),
            ("files", usual + 4 * (load.open_pieces << 20)),
            ("a stalled peer", usual + lanes * peer),
            ("old history", usual + lanes * load.old_history_queue_bytes(lanes)),
        ];
        (caches.iter().sum(), queues)
    }

    #[test]
    fn the_caches_and_the_queues_of_any_overload_add_up_to_at_most_a_quarter_over_the_budget() {
        let node = "[node]\nid = 1\nname = 'a'\naddr = 'a:1'\nzone = ''";
        let cluster = "[cluster]\nshards = 1\nreplicas = 1\ninvitations = false";
        let text = format!(
            "version = 1\nlisten = '127.0.0.1:1'\ndata = 'data'\nseeds = []\n{node}\n{cluster}"
        );
        let mut settings: Settings = toml::from_str(&text).unwrap();
        for mib in [128, 192, 256, 384, 512, 1_024, 2_048, 16_384] {
            settings.limits.memory_mib = mib;
            for lanes in 1..=crate::lanes::usual_count(256, mib) {
                let ((caches, queues), budget) =
                    (sums(&settings, lanes.into()), (mib << 20) as usize);
                assert!(caches <= budget / 3 * 2, "{} of {mib} MiB", caches >> 20);
                for (kind, queues) in queues {
                    let sum = caches + queues;
                    assert!(
                        sum <= budget / 4 * 5,
                        "{kind}, {lanes} lanes: {} of {mib} MiB",
                        sum >> 20
                    );
                }
            }
        }
    }
}
