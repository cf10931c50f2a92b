//! How a page's commands are answered, whether they come by HTTP or from a browser's tab.

use std::future::ready;

use futures_util::{Stream, StreamExt, stream};
use lanternpost_platform::spawn;
use tokio::sync::oneshot;

use crate::{App, Command, Error, Line, Out, Outcome};

const LINES_PER_CHUNK: usize = 256;

impl App {
    /// Starts a page's command. Gives its lines in chunks, as JSON or as text, and then its
    /// [`ending`]. Dropping the stream ends a command that only waits, and lets a change finish.
    pub fn answer(&self, command: Command, as_text: bool) -> impl Stream<Item = String> + use<> {
        let render =
            move |line: Line| (if as_text { line.to_string() } else { line.to_json() }) + "\n";
        let ((mut out, mut lines), (end, ended)) = (Out::channel(), oneshot::channel());
        out.follows = true;
        out.may_drop_warnings = true;
        // The device follows the cluster for as long as it is open, so reads need not wait. But an export
        // is kept as the whole history, and has no place for news of how it was made.
        let is_export = matches!(command, Command::Export { .. });
        let app = if is_export { self.clone() } else { self.clone().without_sync() };
        spawn(async move { drop(end.send(app.run(command, out).await)) });
        let lines = stream::poll_fn(move |context| lines.poll_recv(context))
            .filter(move |line| ready(!(is_export && matches!(line, Line::Event(_)))))
            .map(render);
        let end = stream::once(async move {
            match ended.await.unwrap_or(Err(Error::Closed)) {
                Ok(outcome) => ending(outcome, None),
                Err(error) => failure(&error),
            }
        });
        lines.chain(end).ready_chunks(LINES_PER_CHUNK).map(|lines| lines.concat())
    }

    /// Runs a closing tab's last commands in order, up to the first that fails. No one reads their lines.
    pub fn run_unread(&self, commands: Vec<Command>) {
        let app = self.clone().without_sync();
        spawn(async move {
            for command in commands {
                let (out, _) = Out::channel();
                if app.run(command, out).await.is_err() {
                    break;
                }
            }
        });
    }
}

/// An [`ending`] that also has the `cause` which a page must tell from others with the same exit code.
fn failure(error: &Error) -> String {
    let cause = match error {
        Error::Unreachable => Some("unreached"),
        Error::Disk { .. } => Some("disk"),
        _ => None,
    };
    let exit = Outcome::from(error) as u8;
    let error = match error {
        Error::Disk { cause, .. } => format!("this device's storage failed: {cause}"),
        error => error.to_string(),
    };
    serde_json::json!({"exit": exit, "error": error, "cause": cause}).to_string() + "\n"
}

/// The line that tells a page how its command ended.
pub fn ending(outcome: Outcome, error: Option<&str>) -> String {
    serde_json::json!({"exit": outcome as u8, "error": error}).to_string() + "\n"
}
