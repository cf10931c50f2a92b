//! Finds devices that have vanished. The kernel's probes can't, since a balancer answers them.
//!
//! A node wakes a phone only once its connection has closed, and then for all that it has pushed
//! since the phone last spoke. An awake device pings its node often enough never to be asked here.

/// How long a device may be silent before it is asked. Even a standby pings sooner.
const IDLE_S: u32 = 75;
/// The same, once it has been sent news.
const AFTER_NEWS_S: u32 = 20;
/// What comes sooner than this after the device has spoken is taken for its answer.
const ANSWER_S: u32 = 2;
/// How long it has to answer, once the question can have reached it.
const PONG_S: u32 = 10;
/// A balancer may hold what was sent before the question, and pass it on this slowly.
const SLOWEST_BYTES_PER_S: u32 = 4096;
const LONGEST_BACKLOG_S: u32 = 300;

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    Wait,
    Ask,
    Gone,
}

/// Its times are whole seconds.
pub(crate) struct Liveness {
    heard_s: u32,
    due_s: u32,
    /// Since it was heard.
    sent_bytes: u32,
    is_asked: bool,
}

impl Liveness {
    /// Of a device that has just spoken.
    pub fn heard(now_s: u32) -> Self {
        Self { heard_s: now_s, due_s: now_s + IDLE_S, sent_bytes: 0, is_asked: false }
    }

    pub fn sent(&mut self, now_s: u32, bytes: usize) {
        self.sent_bytes = self.sent_bytes.saturating_add(bytes as u32);
        if !self.is_asked && now_s >= self.heard_s + ANSWER_S {
            self.due_s = self.due_s.min(now_s + AFTER_NEWS_S);
        }
    }

    /// When to [`judge`](Self::judge) next.
    pub fn due_s(&self) -> u32 {
        self.due_s
    }

    pub fn judge(&mut self, now_s: u32) -> Verdict {
        if now_s < self.due_s {
            return Verdict::Wait;
        }
        let backlog_s = LONGEST_BACKLOG_S.min(self.sent_bytes / SLOWEST_BYTES_PER_S);
        self.due_s = now_s + PONG_S + backlog_s;
        if std::mem::replace(&mut self.is_asked, true) { Verdict::Gone } else { Verdict::Ask }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When a device that last spoke at 0, and was sent this much at `sent_s`, is asked and given up.
    fn ends(sent_s: u32, bytes: usize) -> [u32; 2] {
        let mut it = Liveness::heard(0);
        it.sent(sent_s, bytes);
        [Verdict::Ask, Verdict::Gone]
            .map(|verdict| (sent_s..).find(|now_s| it.judge(*now_s) == verdict).unwrap())
    }

    #[test]
    fn news_hastens_the_question_and_a_backlog_gets_time() {
        assert_eq!(ends(0, 50), [75, 85]);
        assert_eq!(ends(5, 500), [25, 35]);
        assert_eq!(ends(5, 400 * 1024), [25, 135]);
    }
}
