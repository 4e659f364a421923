//! The mix of requests that 300 replicas and a compactor make at their busiest.
//!
//! The load is open: each request is sent when it is due, however slow the earlier ones are.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use hdrhistogram::Histogram;
use object_store::aws::AmazonS3;
use object_store::path::Path;
use object_store::{Error, ObjectStore, ObjectStoreExt, PutMode};
use parking_lot::Mutex;
use tidemark_devstore::{Latency, Region};
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::client;

const REPLICAS: u64 = 300;
const FILES: u64 = 32;
const FILE_SIZE: u64 = 48 << 20;
const TIDE_SIZE: usize = 150_000;

/// Times are not recorded while the clients open their connections.
const WARM_UP: Duration = Duration::from_secs(5);

#[derive(Debug, Clone, Copy)]
enum Kind {
    PutSegment,
    GetSegment,
    PutTide,
    GetTide,
    GetBlock,
    Sweep,
    ReplaceFile,
}

/// Each kind of request, and how many are sent a second.
const MIX: [(Kind, u32); 7] = [
    (Kind::PutSegment, 3_000),
    (Kind::GetSegment, 5_000),
    (Kind::PutTide, 10),
    (Kind::GetTide, 3_500),
    (Kind::GetBlock, 15_000),
    (Kind::Sweep, 3),
    (Kind::ReplaceFile, 1),
];

struct Fleet {
    /// The first is in the bucket's region, and doubles as the compactor.
    clients: Vec<(Region, AmazonS3)>,
    /// Keeps this run's keys apart from those of earlier runs.
    run: u32,
    noise: Bytes,
    newest_tide: AtomicU64,
}

pub async fn run(endpoint: &str, length: Duration) -> Result<()> {
    let fleet = Arc::new(Fleet::new(endpoint)?);
    for file in 0..FILES {
        fleet.send(Kind::ReplaceFile, file, &fleet.clients[0].1).await?;
    }
    fleet.send(Kind::PutTide, 0, &fleet.clients[0].1).await?;

    let offers = MIX.map(|(kind, rate)| tokio::spawn(offer(fleet.clone(), kind, rate, length)));
    println!("{:12} {:>7} {:>8} {:>8} {:>8}  (ms)", "", "per s", "p50", "p99", "max");
    for ((kind, rate), times) in MIX.into_iter().zip(try_join_all(offers).await?) {
        let times = times?;
        let [p50, p99, max] = [0.5, 0.99, 1.0].map(|q| times.value_at_quantile(q) as f64 / 1e3);
        println!("{:12} {rate:7} {p50:8.1} {p99:8.1} {max:8.1}", format!("{kind:?}"));
    }
    Ok(())
}

/// Sends requests of one kind, and returns the microseconds by which each exceeded its round trip.
async fn offer(
    fleet: Arc<Fleet>,
    kind: Kind,
    rate: u32,
    length: Duration,
) -> Result<Histogram<u64>> {
    let times = Arc::new(Mutex::new(Histogram::<u64>::new(3)?));
    let mut requests = JoinSet::new();
    let start = Instant::now();
    for n in 0..u64::from(rate) * (WARM_UP + length).as_secs() {
        let due = start + Duration::from_secs(n) / rate;
        tokio::time::sleep_until(due).await;

        let (fleet, times) = (fleet.clone(), times.clone());
        requests.spawn(async move {
            let (region, s3) = fleet.sender(kind, n);
            let sent = Instant::now();
            fleet.send(kind, n, s3).await?;
            let excess =
                sent.elapsed().saturating_sub(Latency::Standard.round_trip(*region, Region::HOME));
            if due > start + WARM_UP {
                times.lock().record(excess.as_micros() as u64)?;
            }
            anyhow::Ok(())
        });
        while let Some(finished) = requests.try_join_next() {
            finished??;
        }
    }
    requests.join_all().await.into_iter().collect::<Result<()>>()?;
    Ok(times.lock().clone())
}

impl Fleet {
    fn new(endpoint: &str) -> Result<Self> {
        let replica = |(n, region): (u64, Region)| {
            let builder = client::builder(endpoint, &region.access_key_id(&format!("replica-{n}")));
            Ok((region, builder.with_unsigned_payload(true).build()?))
        };
        let replicas = (0..REPLICAS).zip(Region::ALL.into_iter().cycle());
        let mut noise = vec![0; FILE_SIZE as usize];
        rand::fill(noise.as_mut_slice());
        Ok(Self {
            clients: replicas.map(replica).collect::<Result<_>>()?,
            run: rand::random(),
            noise: noise.into(),
            newest_tide: AtomicU64::new(0),
        })
    }

    fn sender(&self, kind: Kind, n: u64) -> &(Region, AmazonS3) {
        match kind {
            Kind::PutSegment | Kind::GetTide | Kind::GetBlock => {
                &self.clients[(n % REPLICAS) as usize]
            }
            Kind::GetSegment | Kind::PutTide | Kind::Sweep | Kind::ReplaceFile => &self.clients[0],
        }
    }

    /// Makes request number `n` of its kind.
    async fn send(&self, kind: Kind, n: u64, s3: &AmazonS3) -> Result<()> {
        let noise = |size| self.noise.slice(n as usize..n as usize + size).into();
        match kind {
            Kind::PutSegment => {
                s3.put_opts(&self.segment(n), noise(1_000), PutMode::Create.into()).await?;
            }
            Kind::GetSegment => {
                // Three in five ask for a segment of a second ago, and the rest for one to come.
                let newest = n * 3 / 5;
                let wanted = if n % 5 < 3 { newest.saturating_sub(3_000) } else { newest + 9_000 };
                match s3.get(&self.segment(wanted)).await {
                    Err(Error::NotFound { .. }) => {}
                    found => drop(found?.bytes().await?),
                }
            }
            Kind::PutTide => {
                s3.put(&self.tide(n), noise(TIDE_SIZE)).await?;
                self.newest_tide.fetch_max(n, Relaxed);
            }
            Kind::GetTide => {
                s3.get(&self.tide(self.newest_tide.load(Relaxed))).await?.bytes().await?;
            }
            Kind::GetBlock => {
                let start = rand::random_range(0..FILE_SIZE - 16_384);
                let block = start..start + rand::random_range(4_096..=16_384);
                s3.get_range(&file(rand::random_range(0..FILES)), block).await?;
            }
            Kind::Sweep => {
                // Ten seconds behind the writers.
                let first = n.saturating_sub(30) * 1_000;
                let keys: Vec<_> = (first..first + 1_000).map(|n| Ok(self.segment(n))).collect();
                s3.delete_stream(stream::iter(keys).boxed()).try_collect::<Vec<_>>().await?;
            }
            Kind::ReplaceFile => drop(s3.put(&file(n % FILES), self.noise.clone().into()).await?),
        }
        Ok(())
    }

    fn segment(&self, n: u64) -> Path {
        format!("{}/logs/{}/{:020}", self.run, n % REPLICAS, n / REPLICAS).into()
    }

    fn tide(&self, n: u64) -> Path {
        format!("{}/tides/{n:020}", self.run).into()
    }
}

fn file(n: u64) -> Path {
    format!("snapshots/{n}").into()
}
