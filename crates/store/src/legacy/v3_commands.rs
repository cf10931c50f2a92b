//! Commands of version 1, which 0.2.0 proposed, and of versions 2 and 3, which builds of 0.3.0 did.
//! Each is a byte for its kind, and then its fields in the postcard format. The serde derives of those
//! fields' types define that format, and must keep it.

use lanternpost_wire::{Append, LogHash, Version};
use postcard::{Error, from_bytes};

use crate::Command;

/// The last version in this format.
pub(crate) const VERSION: Version = 3;

pub(crate) fn decode(version: Version, bytes: &[u8]) -> Result<Command, Error> {
    let (kind, fields) = bytes.split_first().ok_or(Error::DeserializeUnexpectedEnd)?;
    // The fields that were stored, in their order, and after `;` the values of later ones.
    macro_rules! read {
        ($name:ident: $($field:ident),+ $(; $($later:tt)+)?) => {{
            let ($($field,)+) = from_bytes(fields)?;
            Command::$name { $($field,)+ $($($later)+)? }
        }};
    }
    Ok(match (version, kind) {
        (1, 0) => {
            let ((attempt, entry, seals, hints), hash, membership_index, at_ms) =
                from_bytes(fields)?;
            let key_record = LogHash::default();
            let append = Append {
                attempt,
                entry,
                seals,
                hints,
                key_record,
                run: None,
                is_quiet: None,
                read_to: None,
                file: None,
                amends: None,
            };
            Command::Append { append, hash, membership_index, at_ms, uptime: None }
        }
        (2, 0) => {
            let ((attempt, entry, seals, hints, key_record), hash, membership_index, at_ms) =
                from_bytes(fields)?;
            let append = Append {
                attempt,
                entry,
                seals,
                hints,
                key_record,
                run: None,
                is_quiet: None,
                read_to: None,
                file: None,
                amends: None,
            };
            Command::Append { append, hash, membership_index, at_ms, uptime: None }
        }
        (1, 9) => {
            read!(SetDeviceSets: shard, device_sets; bars: Vec::new(), sender_sessions: Vec::new())
        }
        (_, 0) => read!(Append: append, hash, membership_index, at_ms; uptime: None),
        (_, 1) => read!(CancelAttempts: chat, caller, membership_index, attempt),
        (_, 2) => read!(Claim: claim, account),
        (_, 3) => read!(Create: account, fact, secrets),
        (_, 4) => read!(Submit: account, facts),
        (_, 5) => read!(Propose: account, by, proposal),
        (_, 6) => read!(Withdraw: account, by, proposal),
        (_, 7) => read!(PutOffer: id, ciphertext),
        (_, 8) => read!(Register: account, at),
        (_, 9) => read!(SetDeviceSets: shard, device_sets, bars, sender_sessions),
        (_, 10) => read!(Told: shard, at, accounts),
        (_, 11) => read!(Confirmed: account, index),
        (_, 12) => read!(Abandon: account),
        (_, 13) => read!(Release: claim, account),
        (_, 14) => read!(ReserveOffer: id, by),
        (_, 15) => read!(BeginSenderSession: caller, after, run),
        (_, 16) => read!(Admit: account, facts, times, origin),
        (_, 17) => read!(Vote: caller, devices, vote, times),
        (_, 18) => read!(Charge: shard, usage, defaults, at_ms),
        (_, 19) => read!(Restrict: account, restriction, seen),
        (_, 20) => read!(GroupRequest: request, answered),
        (_, 21) => read!(SetStance: account, taken; by: None),
        (_, 22) => read!(Consent: chat, is_direct, account, consent),
        (_, 23) => read!(Reregister: account, at),
        (_, 24) => read!(Revive: account),
        (_, 25) => read!(IndexJump: shard, recovery_id; was_serving: None),
        (_, 26) => read!(Reconcile: account, at, held),
        (_, 27) => read!(Reconciled: shard, by),
        (_, 28) => read!(Invited: account, code),
        (_, 29) => read!(StanceTurn: account),
        (_, 30) => read!(Decline: account, by, proposal, mark),
        (_, 31) => read!(Reclaim: claim, account),
        (_, 32) => read!(Assured: shard, by),
        (_, 33) => read!(Tick: shard, times),
        (_, 34) => read!(EndSenderSessions: shard, caller, before),
        _ => return Err(Error::DeserializeBadEnum),
    })
}
