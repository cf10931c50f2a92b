//! What a device and a front say to each other about a tunnel, beside the bytes that it carries.
//!
//! None of it is trusted with more than a front can do anyway, which is to close a connection.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// A front's process draws one when it starts.
pub type FrontId = u64;

/// A front or a node that has said nothing on a link between them for this long is reported.
pub const LINK_SILENCE_MS: u64 = 500;
/// A front passes on its devices' [unhurried](Asides::is_unhurried) messages at least this often.
pub const LINK_ROUND_MS: u64 = 1_000;

/// What passes between a device and one tunnel's front, beside the bytes for its node.
#[derive(Clone)]
pub struct Asides(Arc<SharedAsides<dyn Fn(FrontNotice) + Send + Sync>>);

struct SharedAsides<F: ?Sized> {
    is_unhurried: AtomicBool,
    on_notice: F,
}

impl Asides {
    /// With what takes the front's notices.
    pub fn new(on_notice: impl Fn(FrontNotice) + Send + Sync + 'static) -> Self {
        Self(Arc::new(SharedAsides { is_unhurried: false.into(), on_notice }))
    }

    /// Takes a text message from the front.
    pub fn hear(&self, text: &str) {
        FrontNotice::parse(text).into_iter().for_each(&self.0.on_notice);
    }

    /// Whether no one waits for the bytes that are being written. A transport says so with an empty
    /// binary message before them.
    pub fn is_unhurried(&self) -> bool {
        self.0.is_unhurried.load(Relaxed)
    }

    /// The device says so before each write.
    pub fn set_unhurried(&self, is_unhurried: bool) {
        self.0.is_unhurried.store(is_unhurried, Relaxed);
    }
}

/// Passes over all notices.
impl Default for Asides {
    fn default() -> Self {
        Self::new(drop)
    }
}

/// What a device asks for, in the query of a tunnel's address.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TunnelTerms {
    /// It reads [`FrontNotice`]s. Any other device takes a text message for a fault.
    pub takes_notices: bool,
    /// The front of the connection that this one stands by for, or may replace.
    pub beside: Option<FrontId>,
    /// Even that front will do, since the balancer keeps choosing it.
    pub takes_any: bool,
}

impl TunnelTerms {
    /// Those of a transport that passes notices on.
    pub const NOTICES: Self = Self { takes_notices: true, beside: None, takes_any: false };

    /// Reads an address, or only its query. What it does not know is passed over.
    pub fn of(address: &str) -> Self {
        let mut words = address.split(['?', '&']);
        Self {
            takes_notices: words.clone().any(|it| it == "notices"),
            takes_any: words.clone().any(|it| it == "any"),
            beside: words.find_map(|it| it.strip_prefix("beside=")?.parse().ok()),
        }
    }

    /// The tunnel's `address` with these terms too.
    pub fn added_to(self, address: &str) -> String {
        let words = [
            self.beside.map(|front| format!("beside={front}")),
            self.takes_any.then(|| "any".into()),
            self.takes_notices.then(|| "notices".into()),
        ];
        words.into_iter().flatten().fold(address.to_owned(), |address, word| {
            format!("{address}{}{word}", if address.contains('?') { '&' } else { '?' })
        })
    }

    /// Whether `front`, which knows that so many `fronts` serve, answers [`FrontNotice::TryAnother`].
    pub fn rule_out(self, front: FrontId, fronts: u32) -> bool {
        self.takes_notices && self.beside == Some(front) && !self.takes_any && fronts > 1
    }
}

/// A text message from a front.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FrontNotice {
    /// The tunnel passes through this front. It is the first message.
    Through(FrontId),
    /// In place of that: the tunnel closes, since the device wants another front than this. Later, it
    /// tells a tunnel that had to share this front that there are others now, and closes nothing.
    TryAnother,
    /// The tunnel's node has fallen silent.
    NodeSilent,
    /// The front that this tunnel is [beside](TunnelTerms::beside) has died or fallen silent.
    Lost(FrontId),
}

impl FrontNotice {
    /// `None` for one of a later release.
    pub fn parse(text: &str) -> Option<Self> {
        match text.split_once(' ') {
            Some(("through", front)) => front.parse().ok().map(Self::Through),
            Some(("lost", front)) => front.parse().ok().map(Self::Lost),
            _ => [Self::TryAnother, Self::NodeSilent].into_iter().find(|it| it.to_string() == text),
        }
    }
}

impl fmt::Display for FrontNotice {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Through(front) => write!(f, "through {front}"),
            Self::TryAnother => f.write_str("try-another"),
            Self::NodeSilent => f.write_str("node-silent"),
            Self::Lost(front) => write!(f, "lost {front}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn terms_add_up_and_notices_read_as_they_were_written() {
        let standby = TunnelTerms { beside: Some(u64::MAX), takes_any: true, takes_notices: false };
        let address = TunnelTerms::NOTICES.added_to(&standby.added_to("wss://a/tunnel/1"));
        assert_eq!(address, "wss://a/tunnel/1?beside=18446744073709551615&any&notices");
        assert_eq!(TunnelTerms::of(&address), TunnelTerms { takes_notices: true, ..standby });
        assert_eq!(TunnelTerms::of("beside=x&later=1"), TunnelTerms::default());
        use FrontNotice::*;
        for notice in [Through(1), TryAnother, NodeSilent, Lost(u64::MAX)] {
            assert_eq!(FrontNotice::parse(&notice.to_string()), Some(notice));
        }
        assert_eq!(FrontNotice::parse("later 1"), None);
    }
}
