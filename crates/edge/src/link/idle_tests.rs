//! What a link says while no one waits, and how soon it finds silence all the same.

use std::sync::Mutex;

use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex, split};
use tokio::time::sleep;

use super::*;

const SECOND: Duration = Duration::from_secs(1);

/// What the test sees of one end.
#[derive(Default)]
struct End {
    packets: usize,
    /// Nothing that it writes arrives any more.
    is_cut: bool,
    /// When it called the other end silent.
    silences: Vec<Instant>,
    is_watched: bool,
}

/// A link whose node echoes each byte, and calls the echo of a zero unhurried.
struct Watched {
    opener: Opener,
    front: Arc<Mutex<End>>,
    node: Arc<Mutex<End>>,
}

async fn pass(
    mut from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
    end: Arc<Mutex<End>>,
) {
    let mut packet = vec![0; 1 << 16];
    while let Ok(length @ 1..) = from.read(&mut packet).await {
        if !end.lock().unwrap().is_cut {
            end.lock().unwrap().packets += 1;
            to.write_all(&packet[..length]).await.ok();
        }
    }
}

/// The cores that answer take different times.
async fn echo(mut stream: Carried) {
    while let Ok(byte) = stream.read_u8().await {
        if byte == 0 {
            sleep(Duration::from_millis(stream.0.key.load(Relaxed) as u64 % 4)).await;
        }
        stream.set_unhurried(byte == 0);
        stream.write_u8(byte).await.unwrap();
    }
}

fn start(link: Link<DuplexStream>, end: Arc<Mutex<End>>) {
    let hear = move |heard: Option<Heard<u8>>| match heard {
        Some(heard) => end.lock().unwrap().is_watched = heard.is_watched,
        None => end.lock().unwrap().silences.push(Instant::now()),
    };
    tokio::spawn(link.run(watch::channel(1).1, hear, |_, it| drop(tokio::spawn(echo(it)))));
}

impl Watched {
    async fn new(attention: Attention) -> Self {
        let ((near, up), (far, down)) = (duplex(1 << 16), duplex(1 << 16));
        let ((up, down), budget) = ((split(up), split(down)), Budget::new(usize::MAX));
        let [front, node]: [Arc<Mutex<End>>; 2] = Default::default();
        tokio::spawn(pass(up.0, down.1, front.clone()));
        tokio::spawn(pass(down.0, up.1, node.clone()));
        let link = Link::to_node(near, budget.clone()).await.unwrap();
        let opener = link.opener();
        start(link, front.clone());
        start(Link::to_front(far, budget).await.unwrap(), node.clone());
        opener.attend(attention);
        Self { opener, front, node }
    }

    async fn streams(&self, count: usize) -> Vec<Carried> {
        let open = |_| self.opener.open([192, 0, 2, 1].into()).unwrap();
        let streams = Vec::from_iter((0..count).map(open));
        sleep(2 * SECOND).await;
        streams
    }

    fn take_packets(&self) -> [usize; 2] {
        [&self.front, &self.node].map(|it| std::mem::take(&mut it.lock().unwrap().packets))
    }
}

async fn ping(mut stream: Carried) -> Duration {
    let began = Instant::now();
    stream.set_unhurried(true);
    stream.write_u8(0).await.unwrap();
    stream.read_u8().await.unwrap();
    let took = began.elapsed();
    sleep(100 * SECOND).await;
    took
}

#[tokio::test(start_paused = true)]
async fn fifteen_pings_a_second_and_the_beats_take_one_packet_each_way() {
    let link = Watched::new(Attention::Slight).await;
    let (streams, mut pings) = (link.streams(150).await, Vec::new());
    link.take_packets();
    for stream in streams {
        pings.push(tokio::spawn(ping(stream)));
        sleep(SECOND / 15).await;
    }
    let packets = link.take_packets();
    assert!(packets.iter().all(|it| (10..=11).contains(it)), "{packets:?} in 10 s");
    for ping in pings {
        assert!(ping.await.unwrap() <= SECOND + SECOND / 20);
    }
    assert!([link.front, link.node].iter().all(|it| it.lock().unwrap().silences.is_empty()));
}

#[tokio::test(start_paused = true)]
async fn what_someone_waits_for_leaves_at_once_and_takes_its_streams_ping_along() {
    let link = Watched::new(Attention::Slight).await;
    for mut stream in link.streams(40).await {
        sleep(Duration::from_millis(37)).await;
        stream.set_unhurried(true);
        stream.write_u8(1).await.unwrap();
        let began = Instant::now();
        stream.set_unhurried(false);
        stream.write_u8(2).await.unwrap();
        assert_eq!((stream.read_u16().await.unwrap(), began.elapsed()), (0x0102, Duration::ZERO));
    }
}

#[tokio::test(start_paused = true)]
async fn a_crowd_of_pings_does_not_pile_up_for_the_round() {
    let link = Watched::new(Attention::Slight).await;
    let mut streams = link.streams(4 * 64).await;
    while !streams.is_empty() {
        let pings = Vec::from_iter(streams.drain(..64).map(|it| tokio::spawn(ping(it))));
        for ping in pings {
            assert!(ping.await.unwrap() < SECOND / 20);
        }
    }
}

/// The least and the most milliseconds, over all times of the second, until one end calls the other
/// silent. `then` is done when that is cut off.
async fn noticed_ms(
    attention: Attention,
    by_front: bool,
    then: impl AsyncFn(&Opener, &mut Carried),
) -> [u128; 2] {
    let mut all = Vec::new();
    for at_ms in (0..1_000).step_by(30) {
        let link = Watched::new(attention).await;
        let mut streams = link.streams(1).await;
        sleep(Duration::from_millis(at_ms)).await;
        assert_eq!(link.node.lock().unwrap().is_watched, attention == Attention::Mutual);
        let [judge, cut] = if by_front { [link.front, link.node] } else { [link.node, link.front] };
        cut.lock().unwrap().is_cut = true;
        let began = Instant::now();
        then(&link.opener, &mut streams[0]).await;
        sleep(2 * SECOND).await;
        let [at] = judge.lock().unwrap().silences[..] else { panic!("not once, at {at_ms}") };
        all.push((at - began).as_millis());
    }
    [*all.iter().min().unwrap(), *all.iter().max().unwrap()]
}

#[tokio::test(start_paused = true)]
async fn a_watcher_misses_a_front_in_half_a_second_and_another_node_a_round_later() {
    let [least, most] = noticed_ms(Attention::Mutual, false, async |_, _| {}).await;
    assert!(least >= 400 && most <= 610, "{least} to {most}");
    let [least, most] = noticed_ms(Attention::Slight, false, async |_, _| {}).await;
    assert!(least >= 500 && most <= 1_610, "{least} to {most}");
}

#[tokio::test(start_paused = true)]
async fn a_front_misses_a_node_in_half_a_second_if_a_device_speaks_or_peers_miss_it_too() {
    let speak = async |_: &Opener, stream: &mut Carried| stream.write_u8(1).await.unwrap();
    let [_, most] = noticed_ms(Attention::Slight, true, speak).await;
    assert!(most <= 560, "{most}");
    let suspect = async |link: &Opener, _: &mut Carried| {
        sleep(Duration::from_millis(300)).await;
        link.attend(Attention::Suspicious);
    };
    let [least, most] = noticed_ms(Attention::Slight, true, suspect).await;
    assert!(least >= 400 && most <= 610, "{least} to {most}");
    let [least, most] = noticed_ms(Attention::Slight, true, async |_, _| {}).await;
    assert!(least >= 400 && most <= 1_560, "{least} to {most}");
}
