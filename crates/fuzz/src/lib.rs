//! Fuzz targets. Each takes any bytes as far into the real code as they will go, and panics if a
//! rule breaks. They sign what they are given, so that signatures don't hide the code behind them.
//!
//! ```sh
//! cargo run -p lanternpost-fuzz --example seed -- crates/fuzz/corpus
//! cargo fuzz run --fuzz-dir crates/fuzz --features libfuzzer --sanitizer none entries
//! ```

pub mod attachments;
pub mod audit;
pub mod commands;
pub mod device;
pub mod entries;
pub mod facts;
pub mod frames;
pub mod fronts;
pub mod groups;
pub mod links;
pub mod messages;
pub mod pieces;
pub mod signals;
pub mod sockets;

use lanternpost_app::fuzzing as notes;
use lanternpost_bucket::fuzzing as buckets;
use lanternpost_node::fuzzing as gateways;
use lanternpost_replica::fuzzing;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

/// A target, for tools that run them all.
pub struct Target {
    /// Its name.
    pub name: &'static str,
    /// Panics on a broken rule. Says whether the product accepted the input.
    pub check: fn(&[u8]) -> bool,
    /// Inputs that the product accepts.
    pub seeds: fn() -> Vec<Vec<u8>>,
}

/// Every target.
pub const TARGETS: &[Target] = &[
    Target { name: "attachments", check: attachments::check, seeds: attachments::seeds },
    Target { name: "audit", check: audit::check, seeds: audit::seeds },
    Target { name: "frames", check: frames::check, seeds: frames::seeds },
    Target { name: "pieces", check: pieces::check, seeds: pieces::seeds },
    Target { name: "signals", check: signals::check, seeds: signals::seeds },
    Target { name: "facts", check: facts::check, seeds: facts::seeds },
    Target { name: "entries", check: entries::check, seeds: entries::seeds },
    Target { name: "device", check: device::check, seeds: device::seeds },
    Target { name: "commands", check: commands::check, seeds: commands::seeds },
    Target { name: "groups", check: groups::check, seeds: groups::seeds },
    Target { name: "links", check: links::check, seeds: links::seeds },
    Target { name: "messages", check: messages::check, seeds: messages::seeds },
    Target { name: "sockets", check: sockets::check, seeds: sockets::seeds },
    Target { name: "fronts", check: fronts::check, seeds: fronts::seeds },
    Target { name: "history", check: fuzzing::check_history, seeds: fuzzing::history_seeds },
    Target { name: "peers", check: fuzzing::check_peers, seeds: fuzzing::peers_seeds },
    Target { name: "gateways", check: gateways::check, seeds: gateways::seeds },
    Target { name: "notes", check: notes::check, seeds: notes::seeds },
    Target { name: "buckets", check: buckets::check, seeds: buckets::seeds },
];

fn rng() -> ChaCha8Rng {
    ChaCha8Rng::seed_from_u64(1)
}
