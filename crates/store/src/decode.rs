//! Gives a command its version, and reads a command of any version from a log.

use bytes::Bytes;
use lanternpost_cbor as cbor;
use lanternpost_wire::{Denial, Version};
use minicbor::Decoder;

use crate::command::Command;
use crate::legacy::v3_commands;

impl Command {
    /// Puts an encoded command under the rules of the version `active`. Only the commands of version 4
    /// and later share an encoding, so any other is left as it is.
    pub fn stamp(bytes: Bytes, active: Version) -> Bytes {
        let mut from = Decoder::new(&bytes);
        match from.u16() {
            Ok(version) if v3_commands::VERSION < version && version < active => {
                [&cbor::to_vec(&active), &bytes[from.position()..]].concat().into()
            }
            _ => bytes,
        }
    }

    /// The command's version, and the command.
    pub(crate) fn decode(bytes: &[u8]) -> Result<(Version, Self), Denial> {
        let mut from = Decoder::new(bytes);
        let decoded = from.u16().and_then(|version| {
            let rest = &bytes[from.position()..];
            let command = match version {
                ..=v3_commands::VERSION => {
                    v3_commands::decode(version, rest).map_err(cbor::Error::message)?
                }
                _ => cbor::from_slice(rest)?,
            };
            Ok((version, command))
        });
        decoded.map_err(|error| Denial::Malformed(error.to_string()))
    }
}
