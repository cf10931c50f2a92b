//! What a front says on its link to a node: HTTP/2, with its callers' addresses and its beats.

use lanternpost_edge::{Budget, FrontBeat, Heard, Link, NodeBeat};
use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};
use tokio::sync::watch;

/// More turns than either end needs to do all that it can.
const TURNS: usize = 16;

/// The node echoes each stream. It must come to rest, whatever it is sent.
pub fn check(input: &[u8]) -> bool {
    let (mut has_heard, (mut near, far)) = (false, duplex(input.len() + (1 << 16)));
    play(async {
        near.write_all(input).await.expect("there is room");
        let Ok(link) = Link::to_front(far, Budget::new(1 << 20)).await else { return };
        let hear = |beat: Option<Heard<FrontBeat>>| has_heard |= beat.is_some();
        let echo = |_, stream| {
            let (mut up, mut down) = tokio::io::split(stream);
            tokio::spawn(async move { tokio::io::copy(&mut up, &mut down).await });
        };
        link.run(watch::channel(NodeBeat::default()).1, hear, echo).await;
    });
    has_heard
}

/// Runs `work` for a few turns.
fn play(work: impl Future<Output = ()>) {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build();
    runtime.expect("it needs no thread").block_on(async {
        let turns = async {
            for _ in 0..TURNS {
                tokio::task::yield_now().await;
            }
        };
        tokio::select! { biased; () = work => {}, () = turns => {} }
    });
}

/// What a real front says while a device calls.
pub fn seeds() -> Vec<Vec<u8>> {
    let (mut said, (near, mut far)) = (Vec::new(), duplex(1 << 16));
    play(async {
        let link = Link::to_node(near, Budget::new(1 << 20)).await.expect("there is room");
        let mut stream = link.opener().open([192, 0, 2, 7].into()).expect("the link is new");
        stream.write_all(b"hello").await.expect("there is room");
        let (beat, own) = watch::channel(FrontBeat { front: 1, leaving: None });
        beat.send_modify(|it| it.leaving = Some(1));
        let _ =
            tokio::join!(link.run::<NodeBeat>(own, drop, |_, _| {}), far.read_to_end(&mut said));
    });
    vec![said]
}
