//! What devices are called.

use lanternpost_client::{Error, Notice};

use crate::note::Setting;
use crate::{App, Line, Out, Outcome, Progress, invalid};

const MAX_LABEL_BYTES: usize = 256;

/// The computer's own name, which only the account's other devices get to see.
pub fn default_label() -> String {
    #[cfg(not(target_family = "wasm"))]
    if let Some(name) = host_name() {
        return name;
    }
    "computer".to_owned()
}

impl App {
    pub(crate) async fn rename(&self, label: &str, out: &Out) -> Result<Outcome, Error> {
        let (device, label) = (self.me().await?.device, label.trim().to_owned());
        if !(1..=MAX_LABEL_BYTES).contains(&label.len()) {
            return Err(invalid(format!("a device's label has 1 to {MAX_LABEL_BYTES} bytes")));
        }
        self.store(Setting::Label { device, label }).await?;
        out.finish([Line::Change { status: Progress::Done, proposal: None }]).await
    }

    /// Gives the devices in `notices` their latest labels.
    pub(crate) async fn relabel(&self, mut notices: Vec<Notice>) -> Result<Vec<Notice>, Error> {
        let index = self.index().await?;
        for (device, label) in notices.iter_mut().flat_map(|notice| &mut notice.labels) {
            if let Some(newer) = index.settings().label(device) {
                label.clone_from(newer);
            }
        }
        Ok(notices)
    }
}

#[cfg(not(target_family = "wasm"))]
fn host_name() -> Option<String> {
    let system = rustix::system::uname();
    let host = system.nodename().to_string_lossy();
    host.split('.').next().filter(|name| !name.is_empty()).map(str::to_owned)
}
