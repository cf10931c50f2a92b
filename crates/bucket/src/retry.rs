//! The one way in which nodes and commands repeat a request.

use bytes::Bytes;
use futures_util::future::BoxFuture;
use lanternpost_backup::{Op, Reply};

use crate::receipts::RECEIPTS;

/// The cause of a failure by which a store limits its rate.
pub const SLOW_DOWN: &str = "the store answers SlowDown";
/// That of a request which has moved nothing for too long.
pub const SILENT: &str = "the store does not answer in time";

/// For how long the first try may move nothing. Each later one gets twice as long, up to the second of these.
const PATIENCE_MS: (u64, u64) = (2_000, 64_000);
/// The pause after a failure doubles likewise.
const PAUSE_MS: (u64, u64) = (20, 1_000);
/// That after the store has asked for one.
const SLOW_PAUSE_MS: (u64, u64) = (100, 4_000);
/// How many reads of an object must fail in a row, each just before another object is served.
const STRIKES: u32 = 8;

/// A way to a store that tries each request once.
pub trait Link: Sync {
    /// It fails once the request has moved no byte for `patience_ms`.
    fn ask(&self, op: Op, patience_ms: u64) -> BoxFuture<'_, Result<Reply, String>>;

    /// Waits.
    fn sleep(&self, ms: u64) -> BoxFuture<'_, ()>;
}

/// Why a request was given up.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    /// Nothing is known of the object.
    #[error("{0}")]
    Unanswered(String),
    /// Some stores notice damage, and then break every read off.
    #[error("the store serves other objects, but not {name}: {cause}")]
    Unreadable {
        /// The object.
        name: String,
        /// That of the last failure.
        cause: String,
    },
}

impl Failure {
    /// The answer to `op` for readers that check all that they get. To them an unreadable object is a damaged
    /// one: as a whole it fits no hash, and it has no range of bytes.
    pub fn or_damaged(self, op: &Op) -> Result<Reply, String> {
        match (self, op) {
            (Failure::Unanswered(cause), _) => Err(cause),
            (_, Op::Read { .. }) => Ok(Reply::Object(Some(Bytes::new()))),
            _ => Ok(Reply::Object(Some(Bytes::from_static(b"unreadable")))),
        }
    }
}

fn doubled((least, most): (u64, u64), times: u32) -> u64 {
    (least << times.min(16)).min(most)
}

/// The patience of a try after so many that have failed.
pub(crate) fn patience_ms(failures: u32) -> u64 {
    doubled(PATIENCE_MS, failures)
}

/// The pause before the next try, when one has failed after so many `failures`.
pub fn pause_ms(failures: u32, cause: &str) -> u64 {
    doubled(if cause == SLOW_DOWN { SLOW_PAUSE_MS } else { PAUSE_MS }, failures)
}

/// Repeats `op` until it is answered, for as long as `goes_on` accepts each failure's cause. A read goes on
/// in any case while it may be showing that its object is damaged.
pub async fn persist(
    link: &dyn Link,
    op: Op,
    mut goes_on: impl FnMut(&str) -> bool + Send,
) -> Result<Reply, Failure> {
    let (mut failures, mut strikes) = (0, 0);
    loop {
        let cause = match link.ask(op.clone(), patience_ms(failures)).await {
            Ok(reply) => return Ok(reply),
            Err(cause) => cause,
        };
        if let Op::Get { name } | Op::Read { name, .. } = &op
            && failures > 0
        {
            strikes = if serves_another(link, name).await { strikes + 1 } else { 0 };
            if strikes == STRIKES {
                return Err(Failure::Unreadable { name: name.clone(), cause });
            }
        }
        if !goes_on(&cause) && strikes == 0 && failures > 0 {
            return Err(Failure::Unanswered(cause));
        }
        link.sleep(pause_ms(failures, &cause)).await;
        failures += 1;
    }
}

/// It asks right after a failure, so a store that is down or over its rate fails this too.
async fn serves_another(link: &dyn Link, name: &str) -> bool {
    let listed = link.ask(Op::First { folder: RECEIPTS.into() }, PATIENCE_MS.0).await;
    let other = listed.ok().and_then(|it| Some(format!("{RECEIPTS}{}", it.names()?.next()?)));
    // An object that is not there is answered for as well.
    let other = other.map(|it| if it == name { format!("{it}-0") } else { it });
    match other {
        Some(name) => link.ask(Op::Get { name }, PATIENCE_MS.0).await.is_ok(),
        None => false,
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Mutex;
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

    use futures_executor::block_on;
    use futures_util::FutureExt;
    use futures_util::future::ready;
    use lanternpost_backup::MemoryStore;

    use super::*;

    /// A store whose rule is given each request, and the time.
    struct Flaky<F>(Mutex<MemoryStore>, F, AtomicU64);

    impl<F: Fn(&Op, u64) -> Option<&'static str> + Sync> Link for Flaky<F> {
        fn ask(&self, op: Op, _: u64) -> BoxFuture<'_, Result<Reply, String>> {
            let served = || Ok(self.0.lock().unwrap().run(&op));
            ready(self.1(&op, self.2.load(Relaxed)).map_or_else(served, |it| Err(it.into())))
                .boxed()
        }

        fn sleep(&self, ms: u64) -> BoxFuture<'_, ()> {
            ready(_ = self.2.fetch_add(ms, Relaxed)).boxed()
        }
    }

    /// Reads an object, for so many tries.
    fn read(
        tries: u32,
        rule: impl Fn(&Op, u64) -> Option<&'static str> + Sync,
    ) -> Result<Reply, Failure> {
        let objects = ["pack", "receipts/pack"].map(|name| (name.into(), "content".into()));
        let (store, mut tries) =
            (Flaky(MemoryStore(objects.into()).into(), rule, 0.into()), 1..tries);
        block_on(persist(&store, Op::Get { name: "pack".into() }, |_| tries.next().is_some()))
    }

    #[test]
    fn an_object_that_keeps_failing_while_others_are_served_is_damaged() {
        let is_pack = |op: &Op| matches!(op, Op::Get { name } if name == "pack");
        for tries in [1, u32::MAX] {
            let failure = read(tries, |op, _| is_pack(op).then_some("broken off")).unwrap_err();
            assert!(matches!(failure, Failure::Unreadable { name, .. } if name == "pack"));
        }
    }

    #[test]
    fn a_store_that_serves_no_object_shows_no_damage() {
        let failure = read(100, |op, _| matches!(op, Op::Get { .. }).then_some("denied"));
        assert_eq!(failure, Err(Failure::Unanswered("denied".into())));
    }

    #[test]
    fn a_store_that_asks_for_a_pause_gets_a_longer_one() {
        let outcome = |cause| read(10, move |_, now_ms| (now_ms < 10_000).then_some(cause));
        assert!(outcome(SLOW_DOWN).is_ok() && outcome("refused").is_err());
    }
}
