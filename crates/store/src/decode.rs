//! Reads a command of any version from a log.

use lanternpost_cbor as cbor;
use lanternpost_wire::{Denial, Version};
use minicbor::Decoder;

use crate::command::Command;
use crate::migrate::v3_commands;

impl Command {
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
