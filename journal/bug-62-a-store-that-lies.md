# Bug 62: what a lying store can do with old keys

This bug is open, and no fix was tried. A model review read three forms from the rules.

- **A removed device stops all sending.** A fact of a later version needs only a signer who held a key in its past. So the
  store and a removed device can make every device wait for an upgrade that does not exist.
  `known_issue_a_later_version_from_a_removed_device_stops_nothing` in `crates/identity/tests/journal/encoding.rs`
  reproduces it. Ignoring such a fact once its signer is out is not enough. The journal keeps only the newest version that
  it has seen, so the fact could come before the removal. And the fact may be a genuine removal, which would count (J3).
- **Replaced shares void the new ones.** A device would have to keep the first replacement that it saw, and devices that
  hold the same facts could then differ. Not reproduced.
- **A past member posts.** A leaving would have to end its author's chains, and a removal name their tips. Not reproduced.

Each needs a node that has been taken over, and none gives it a key.
