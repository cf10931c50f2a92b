//! The commands in a shard's log and in backups, of this release and of earlier ones.

use lanternpost_store::{Command, Offered};
use lanternpost_wire::to_bytes;

/// Every kind is parsed, but only appends count as accepted. None is applied, since only nodes write them.
pub fn check(input: &[u8]) -> bool {
    let Some(offered) = Offered::parse(&input.to_vec().into()) else { return false };
    assert!(input.windows(offered.chat.0.len()).any(|it| it == offered.chat.0));
    true
}

/// An append of each kind of entry, in the present format and in that of 0.3.0.
pub fn seeds() -> Vec<Vec<u8>> {
    let (mut new, mut old) = (Vec::new(), Vec::new());
    for append in crate::entries::script() {
        let hash = append.entry.hash();
        let (version, kind) = (3u8, 0u8);
        old.push(to_bytes(&(version, kind, &append, hash, 1u64, 1u64)).to_vec());
        new.push(
            Command::Append { append, hash, membership_index: 1, at_ms: 1, uptime: None }
                .encode()
                .into(),
        );
    }
    [new, old].concat()
}
