//! What a person at a terminal is asked, where a safe default needs something that only they know.

use std::io::{self, IsTerminal};

use lanternpost_app::{Command, DeviceCommand, Event, Line};

use crate::{input, output, suspend};

/// A script has one of these redirected, or passes `--json`, and is asked nothing.
pub(crate) fn is_attended(json: bool) -> bool {
    !json && io::stdin().is_terminal() && io::stdout().is_terminal() && io::stderr().is_terminal()
}

pub(crate) fn first_passphrase(protect_none: &str) -> io::Result<String> {
    output::note(format!(
        "This system has no keyring, so choose a passphrase for this device's keys and chats.\n\
         To leave them unencrypted instead, press Ctrl-C and run `{protect_none}` first."
    ));
    suspend::allow(input::new_passphrase)
}

/// The device that `line` shows to have done something that stands, and whose theft no one has reported.
pub(crate) fn suspect(line: &Line) -> Option<String> {
    match line {
        Line::Event(Event::Acts { device, is_reported: false, acts, .. }) => {
            acts.iter().any(|it| !it.undone).then(|| device.to_string())
        }
        _ => None,
    }
}

/// Asks when `device` was stolen, and gives the command that undoes that. It comes after the removal,
/// which no question may delay.
pub(crate) fn undoing(device: String) -> io::Result<Option<Command>> {
    loop {
        output::note(format!(
            "If device {device:.8} was stolen, how many hours ago did you last have it? Press Enter if it was not."
        ));
        let mut typed = String::new();
        suspend::allow(|| io::stdin().read_line(&mut typed))?;
        match typed.trim().parse() {
            _ if typed.trim().is_empty() => return Ok(None),
            Ok(hours @ 1..) => {
                let (devices, undo_hours) = (vec![device], Some(hours));
                let removal = DeviceCommand::Remove { devices, dry_run: false, undo_hours };
                return Ok(Some(Command::Device(removal)));
            }
            _ => output::note("Give a whole number of hours, such as 12."),
        }
    }
}
