//! Several generators acting as one: they swap ids, agree on a start, and pool their records at the first.
//!
//! The links carry only those values. They are not authenticated, so they belong on a test network.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};

use crate::Micros;
use crate::clock::Clock;
use crate::pace::Pace;

const GREETING: &str = "lanternpost-lab fleet 1";
const MEET_TIMEOUT: Duration = Duration::from_secs(300);
const PINGS: usize = 64;

/// This generator's place among all.
pub struct Fleet {
    index: usize,
    count: usize,
    /// At the first generator, a link to each of the others; elsewhere, the link to the first.
    links: Vec<TcpStream>,
    /// How hard it presses the cluster outside the phases.
    pub pace: Pace,
}

/// How this generator's clock stands to the first's.
#[derive(Clone, Copy, Debug, Default)]
pub struct Offset {
    /// Added to this clock's age, it gives the first's.
    pub offset_us: Micros,
    /// The most by which that can be wrong.
    pub error_us: Micros,
}

async fn write<T: Serialize>(link: &mut TcpStream, value: &T) -> Result<()> {
    let mut frame = postcard::to_extend(value, vec![0; 4])?;
    let length =
        u32::try_from(frame.len() - 4).context("over 4 GiB to send; use more generators")?;
    frame[..4].copy_from_slice(&length.to_be_bytes());
    link.write_all(&frame).await.context("another generator has gone")
}

async fn read<T: DeserializeOwned>(link: &mut TcpStream) -> Result<T> {
    let length = link.read_u32().await.context("another generator has gone")?;
    let mut frame = Vec::new();
    link.take(length.into()).read_to_end(&mut frame).await?;
    postcard::from_bytes(&frame)
        .context("another generator sent something unreadable; are all the same build?")
}

impl Fleet {
    /// The only generator.
    pub fn solo() -> Self {
        Self { index: 0, count: 1, links: Vec::new(), pace: Pace::of(1, 1.0) }
    }

    /// Meets the others at `addr`, where generator 0 listens. They may start in any order.
    pub async fn meet(addr: &str, index: usize, count: usize) -> Result<Self> {
        ensure!(
            index < count,
            "generators are numbered 0 to {}, so there is no {index}",
            count.saturating_sub(1)
        );
        let meeting = async {
            if index == 0 {
                Self::host(addr, count).await
            } else {
                Self::visit(addr, index, count).await
            }
        };
        let links = timeout(MEET_TIMEOUT, meeting).await;
        let links = links.with_context(|| {
            format!("not all {count} generators came to {addr} in {MEET_TIMEOUT:?}")
        })??;
        links.iter().try_for_each(|link| link.set_nodelay(true))?;
        Ok(Self { index, count, links, pace: Pace::of(count, 1.0) })
    }

    async fn host(addr: &str, count: usize) -> Result<Vec<TcpStream>> {
        let listener =
            TcpListener::bind(addr).await.with_context(|| format!("cannot listen on {addr}"))?;
        let mut links = std::collections::BTreeMap::new();
        while links.len() + 1 < count {
            let (mut link, from) = listener.accept().await?;
            let (greeting, index, their_count): (String, usize, usize) = read(&mut link).await?;
            ensure!(greeting == GREETING, "{from} is not a generator of this version");
            ensure!(their_count == count, "{from} expects {their_count} generators, not {count}");
            ensure!(links.insert(index, link).is_none(), "two generators have the number {index}");
        }
        Ok(links.into_values().collect())
    }

    async fn visit(addr: &str, index: usize, count: usize) -> Result<Vec<TcpStream>> {
        loop {
            if let Ok(mut link) = TcpStream::connect(addr).await {
                write(&mut link, &(GREETING, index, count)).await?;
                return Ok(vec![link]);
            }
            sleep(Duration::from_millis(100)).await;
        }
    }

    /// Whether this generator checks and reports for all.
    pub fn is_first(&self) -> bool {
        self.index == 0
    }

    /// Whether this generator is dealt the user or circle with this number.
    pub fn owns(&self, number: u32) -> bool {
        number as usize % self.count == self.index
    }

    /// Brings every generator's value to the first, in their order. The others get none.
    pub async fn gather<T: Serialize + DeserializeOwned>(&mut self, value: T) -> Result<Vec<T>> {
        if !self.is_first() {
            write(&mut self.links[0], &value).await?;
            return Ok(Vec::new());
        }
        let others = futures_util::future::try_join_all(self.links.iter_mut().map(read)).await?;
        Ok(std::iter::once(value).chain(others).collect())
    }

    /// Gives every generator all their values, once all have called this.
    pub async fn share<T: Serialize + DeserializeOwned>(&mut self, value: T) -> Result<Vec<T>> {
        let values = self.gather(value).await?;
        if !self.is_first() {
            return read(&mut self.links[0]).await;
        }
        for link in &mut self.links {
            write(link, &values).await?;
        }
        Ok(values)
    }

    /// Waits until every generator has come this far.
    pub async fn barrier(&mut self) -> Result<()> {
        self.share(()).await.map(drop)
    }

    /// Measures each clock against the first's, by the quickest of many round trips.
    pub async fn compare_clocks(&mut self, clock: &Clock) -> Result<Offset> {
        self.barrier().await?;
        if self.is_first() {
            for link in &mut self.links {
                for _ in 0..PINGS {
                    read::<()>(link).await?;
                    write(link, &clock.age_us()).await?;
                }
            }
            return Ok(Offset::default());
        }
        let mut best = Offset { offset_us: 0, error_us: Micros::MAX };
        for _ in 0..PINGS {
            let sent_us = clock.age_us();
            write(&mut self.links[0], &()).await?;
            let theirs_us: Micros = read(&mut self.links[0]).await?;
            let error_us = (clock.age_us() - sent_us) / 2 + 1;
            if error_us < best.error_us {
                best = Offset { offset_us: theirs_us - sent_us - error_us, error_us };
            }
        }
        Ok(best)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn generators_share_values_and_find_their_offsets() {
        let mut ports = lanternpost_devcluster::Ports::default();
        let addr = ports.take().unwrap();
        let first_clock = Clock::default();
        sleep(Duration::from_millis(30)).await;
        let clocks = [first_clock, Clock::default(), Clock::default()];
        let generator = async |index: usize| {
            let mut fleet = Fleet::meet(&addr, index, 3).await.unwrap();
            assert_eq!(fleet.share(index * 10).await.unwrap(), [0, 10, 20]);
            assert_eq!(fleet.gather(index).await.unwrap().len(), if index == 0 { 3 } else { 0 });
            let Offset { offset_us, error_us } =
                fleet.compare_clocks(&clocks[index]).await.unwrap();
            let (before_us, ours_us, after_us) =
                (clocks[0].age_us(), clocks[index].age_us(), clocks[0].age_us());
            assert!(
                (before_us - error_us - 2..=after_us + error_us + 2)
                    .contains(&(ours_us + offset_us))
            );
        };
        tokio::join!(generator(2), generator(0), generator(1));
    }
}
