//! Two ends of a link in memory, on a paused clock.

use std::sync::Mutex;

use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};
use tokio::sync::mpsc;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};

use super::*;

const SECOND: Duration = Duration::from_secs(1);

struct Pair {
    opener: Opener,
    accepted: mpsc::UnboundedReceiver<(IpAddr, Carried)>,
    budget: Arc<Budget>,
    node: JoinHandle<io::Error>,
}

impl Pair {
    async fn new(budget_bytes: usize) -> Self {
        let ((near, far), budget) = (duplex(8192), Budget::new(budget_bytes));
        let front = Link::to_node(near, budget.clone()).await.unwrap();
        let (opener, (accept, accepted)) = (front.opener(), mpsc::unbounded_channel());
        tokio::spawn(front.run::<u8>(watch::channel(1).1, drop, |_, _| {}));
        let node = Link::to_front(far, budget.clone()).await.unwrap();
        let accept = move |caller, stream| drop(accept.send((caller, stream)));
        Self {
            opener,
            accepted,
            budget,
            node: tokio::spawn(node.run::<u8>(watch::channel(2).1, drop, accept)),
        }
    }

    async fn stream(&mut self) -> (Carried, Carried) {
        let caller = "2001:db8::7".parse().unwrap();
        let (near, far) = (self.opener.open(caller).unwrap(), self.accepted.recv().await.unwrap());
        assert_eq!(far.0, caller);
        (near, far.1)
    }
}

/// Writes until nothing more is taken.
async fn fill(stream: &mut Carried, chunk_bytes: usize) -> usize {
    let mut all = 0;
    while let Ok(Ok(written)) = timeout(SECOND, stream.write(&vec![7; chunk_bytes])).await {
        all += written;
    }
    all
}

#[tokio::test(start_paused = true)]
async fn a_reader_that_stalls_holds_up_only_its_own_writer() {
    let mut pair = Pair::new(usize::MAX).await;
    let mut stalled = Vec::new();
    for chunk_bytes in [10, 100_000] {
        let (near, mut far) = pair.stream().await;
        assert_eq!(fill(&mut far, chunk_bytes).await, WINDOW_BYTES as usize + 64 * 1024);
        stalled.push((near, far));
    }
    let (mut near, mut far) = pair.stream().await;
    let (sent, mut got) = (Vec::from_iter((0..3_000_000).map(|at| (at % 251) as u8)), Vec::new());
    let writing = async {
        far.write_all(&sent).await.unwrap();
        drop(far);
    };
    let began = Instant::now();
    tokio::join!(writing, near.read_to_end(&mut got)).1.unwrap();
    assert!(got == sent && began.elapsed().is_zero());
    drop(stalled);
    sleep(SECOND).await;
    assert!(pair.budget.held_bytes() < 10);
}

#[tokio::test(start_paused = true)]
async fn past_the_budget_stalled_streams_end_and_others_stay() {
    let mut pair = Pair::new(1 << 20).await;
    let (mut quiet, mut stalled) = (pair.stream().await, Vec::new());
    for _ in 0..10 {
        let (near, mut far) = pair.stream().await;
        fill(&mut far, 5000).await;
        stalled.push((near, far));
    }
    assert!(pair.budget.held_bytes() <= 1 << 20);
    assert!(stalled.iter().filter(|(near, _)| near.is_drained()).count() >= 6);
    quiet.0.write_u8(3).await.unwrap();
    assert_eq!(quiet.1.read_u8().await.unwrap(), 3);
}

#[tokio::test(start_paused = true)]
async fn a_little_past_the_budget_readers_that_are_only_slow_stay() {
    let (mut pair, mut readers) = (Pair::new(1 << 20).await, Vec::new());
    for _ in 0..30 {
        let (mut near, mut far) = pair.stream().await;
        far.write_all(&[7; 60_000]).await.unwrap();
        readers.push(tokio::spawn(async move {
            for _ in 0..15 {
                sleep(SECOND / 2).await;
                near.read_exact(&mut [0; 4_000]).await.unwrap();
            }
            drop(far);
        }));
    }
    for reader in readers {
        reader.await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn thousands_that_hang_up_at_once_are_heard_to_their_end_and_spare_the_link() {
    let mut pair = Pair::new(usize::MAX).await;
    let mut lasting = pair.stream().await;
    for _ in 0..5000 {
        pair.opener.open([192, 0, 2, 1].into()).unwrap().write_u8(9).await.unwrap();
    }
    for _ in 0..5000 {
        let (mut far, mut said) = (pair.accepted.recv().await.unwrap().1, Vec::new());
        far.read_to_end(&mut said).await.unwrap();
        assert_eq!(said, [9]);
        far.write_u8(1).await.ok();
    }
    lasting.1.write_u8(3).await.unwrap();
    assert_eq!(lasting.0.read_u8().await.unwrap(), 3);
    pair.node.abort();
    assert_eq!(lasting.0.read(&mut [0]).await.unwrap(), 0);
    assert!(lasting.1.write_u8(3).await.is_err());
    assert!(pair.opener.open([192, 0, 2, 1].into()).is_none());
}

#[tokio::test(start_paused = true)]
async fn an_end_that_freezes_is_reported_at_once_and_given_up_later() {
    let ((near, far), budget) = (duplex(1 << 20), Budget::new(usize::MAX));
    let (heard, began) = (Arc::new(Mutex::new(Vec::new())), Instant::now());
    let (front, noted) = (Link::to_node(near, budget.clone()).await.unwrap(), heard.clone());
    let hear = move |heard: Option<Heard<u8>>| {
        noted.lock().unwrap().push((heard.map(|it| (it.beat, it.streams)), began.elapsed()))
    };
    let front = tokio::spawn(front.run(watch::channel(1).1, hear, |_, _| {}));
    let node = Link::to_front(far, budget).await.unwrap();
    let mut node = std::pin::pin!(node.run::<u8>(watch::channel(2).1, drop, |_, _| {}));
    assert!(timeout(3 * SECOND, &mut node).await.is_err());
    assert_eq!(front.await.unwrap().kind(), io::ErrorKind::TimedOut);
    let mut heard = heard.lock().unwrap();
    let (last, at) = heard.pop().unwrap();
    assert!(last.is_none() && (3400..=3700).contains(&at.as_millis()), "{at:?}");
    assert!(heard.len() > 25 && heard.iter().all(|(beat, _)| *beat == Some((2, 0))));
}

#[tokio::test(start_paused = true)]
async fn a_link_that_carries_bytes_leaves_out_most_beats_and_is_never_silent() {
    let ((near, far), budget) = (duplex(1 << 20), Budget::new(usize::MAX));
    let front = Link::to_node(near, budget.clone()).await.unwrap();
    let mut stream = front.opener().open([192, 0, 2, 1].into()).unwrap();
    tokio::spawn(front.run::<u8>(watch::channel(1).1, drop, |_, _| {}));
    let (mut heard, mut accepted) = (Vec::new(), Vec::new());
    let node = Link::to_front(far, budget).await.unwrap();
    let hear = |beat: Option<Heard<u8>>| heard.push(beat.is_some());
    let talk = async {
        for _ in 0..100 {
            stream.write_u8(1).await.unwrap();
            sleep(SECOND / 20).await;
        }
    };
    tokio::select! {
        why = node.run(watch::channel(2).1, hear, |_, it| accepted.push(it)) => panic!("{why}"),
        () = talk => {}
    }
    assert!((4..=7).contains(&heard.len()) && !heard.contains(&false), "{heard:?}");
}
