//! The key of each forward and each new group that was tried without learning its fate, so that
//! another try makes no second one.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use lanternpost_client::Error;
use lanternpost_crypto::Hash;
use lanternpost_platform::system_time;

use crate::index::Row;
use crate::{App, Line, Out, Outcome};

const ROW: &[u8] = b"vault/forward keys";
const KEPT_FOR: Duration = Duration::from_secs(24 * 60 * 60);

type Keys = BTreeMap<Hash, (String, SystemTime)>;

impl App {
    pub(crate) async fn keep_forward_key(
        &self,
        copy: &str,
        key: Option<String>,
        out: &Out,
    ) -> Result<Outcome, Error> {
        let kept = self.keep_retry_key(copy, key).await?;
        out.finish(kept.map(|key| Line::ForwardKey { key })).await
    }

    /// Gives the key of what `copy` describes, which is `key` if it has none. Without `key`, forgets it.
    pub(crate) async fn keep_retry_key(
        &self,
        copy: &str,
        key: Option<String>,
    ) -> Result<Option<String>, Error> {
        let (copy, now) = (Hash::of("lanternpost forward", &[copy.as_bytes()]), system_time());
        let keep = |all: &mut Keys| {
            all.retain(|it, (_, at)| {
                now.duration_since(*at).unwrap_or_default() < KEPT_FOR
                    && (key.is_some() || *it != copy)
            });
            Ok(key.clone().map(|key| all.entry(copy).or_insert((key, now)).0.clone()))
        };
        Row::update(&self.device, ROW, keep).await
    }
}
