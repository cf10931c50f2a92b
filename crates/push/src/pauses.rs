//! The endpoints whose services have asked for a pause (RFC 8030, section 8.4).

use std::collections::HashMap;
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant, SystemTime};

use http::header::RETRY_AFTER;
use http::response::Parts;

/// One wrong answer must not keep an alert back for long.
const LONGEST: Duration = Duration::from_secs(60 * 60);

/// When each ends.
#[derive(Default)]
pub(crate) struct Pauses(Mutex<HashMap<String, Instant>>);

impl Pauses {
    pub fn holds(&self, endpoint: &str) -> bool {
        let ends = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        ends.get(endpoint).is_some_and(|end| Instant::now() < *end)
    }

    pub fn note(&self, endpoint: &str, answer: &Parts) {
        let Some(wait) = wait(answer) else { return };
        let mut ends = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let now = Instant::now();
        if ends.len() == ends.capacity() {
            ends.retain(|_, end| now < *end);
            let kept = ends.len();
            ends.reserve(kept);
        }
        ends.insert(endpoint.into(), now + wait.min(LONGEST));
    }
}

fn wait(answer: &Parts) -> Option<Duration> {
    let text =
        answer.headers.get(RETRY_AFTER).filter(|_| !answer.status.is_success())?.to_str().ok()?;
    let until_date =
        || httpdate::parse_http_date(text).ok()?.duration_since(SystemTime::now()).ok();
    text.parse().ok().map(Duration::from_secs).or_else(until_date)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_refusal_asks_for_a_pause() {
        for (status, seconds) in [(201, None), (429, Some(600))] {
            let answer = http::Response::builder().status(status).header(RETRY_AFTER, 600);
            let (head, ()) = answer.body(()).unwrap().into_parts();
            assert_eq!(wait(&head), seconds.map(Duration::from_secs));
        }
    }
}
