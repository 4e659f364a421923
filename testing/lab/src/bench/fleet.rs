//! The replicas under test: where they are, when they were healthy, and which tides they showed.

use std::collections::BTreeMap;
use std::net::{SocketAddr, ToSocketAddrs};
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::clock::{Micros, SECOND};
use crate::cluster::{Cluster, Region, Share, StoreControl};

/// A replica counts as healthy again this long after its fault ends.
const RECOVERY_GRACE_PERIOD: Micros = 10 * SECOND;

const REPLICAS_PER_CLIENT: usize = 3;

/// Everything that the benchmark talks to.
#[derive(Debug)]
pub struct Fleet {
    /// The replicas of all shares.
    pub replicas: Vec<Replica>,
    /// The part of the replicas that this machine loads and observes.
    pub share: Share,
    pub compactor_urls: Vec<String>,
    /// The stores that give statistics, by their region.
    pub stores: BTreeMap<Region, StoreControl>,
    /// The client for all requests except those of the load.
    pub http: reqwest::Client,
}

impl Fleet {
    /// A fleet of these replicas, with no compactors and no store.
    pub fn of(replicas: Vec<Replica>) -> Result<Fleet> {
        let (share, http) = (Share::default(), http_client()?);
        Ok(Fleet { replicas, share, compactor_urls: Vec::new(), stores: BTreeMap::new(), http })
    }

    pub fn local(cluster: &Cluster) -> Result<Fleet> {
        let replica = |node| Replica::new(cluster.address(node), node.region());
        Ok(Fleet {
            compactor_urls: cluster.compactors().map(|node| cluster.url(node)).collect(),
            stores: cluster.store_controls().clone(),
            ..Fleet::of(cluster.replicas().map(replica).collect())?
        })
    }

    /// Reads the file of `--fleet`, whose lines are `URL REGION` for a replica, or `URL compactor`.
    pub fn remote(file: &Path, store_url: Option<&str>) -> Result<Fleet> {
        let text = std::fs::read_to_string(file);
        let text = text.with_context(|| format!("cannot read {}", file.display()))?;
        let (mut replicas, mut compactor_urls) = (Vec::new(), Vec::new());
        for line in text.lines().map(str::trim).filter(|it| !it.is_empty() && !it.starts_with('#'))
        {
            let expected = || format!("{line:?} should be like `http://10.0.0.7:7400 sydney`");
            let (url, role) = line.split_once(char::is_whitespace).with_context(expected)?;
            let url = url.trim_end_matches('/');
            if role.trim() == "compactor" {
                compactor_urls.push(url.to_owned());
                continue;
            }
            let host = url.strip_prefix("http://").with_context(expected)?;
            let address = host.to_socket_addrs().with_context(expected)?.min();
            replicas.push(Replica::new(address.with_context(expected)?, role.trim().parse()?));
        }
        ensure!(!replicas.is_empty(), "{} names no replica", file.display());
        let store = store_url.map(StoreControl::new).transpose()?;
        let stores = store.map(|store| (Region::UsEast, store)).into_iter().collect();
        Ok(Fleet { compactor_urls, stores, ..Fleet::of(replicas)? })
    }

    /// The replicas of this machine's share.
    pub fn hosted(&self) -> impl Iterator<Item = usize> {
        (0..self.replicas.len()).filter(|&replica| self.share.has(replica))
    }

    pub fn addresses(&self) -> impl Iterator<Item = SocketAddr> {
        self.replicas.iter().map(|replica| replica.address)
    }

    /// The replicas that a client beside `replica` lists: that one, and then the nearest others.
    pub fn failover_from(&self, replica: usize) -> Vec<usize> {
        let count = self.replicas.len();
        let mut order: Vec<_> = (replica..replica + count).map(|index| index % count).collect();
        order.sort_by_key(|&other| self.replicas[other].region != self.replicas[replica].region);
        order.truncate(REPLICAS_PER_CLIENT);
        order
    }

    pub fn regions(&self) -> Vec<Region> {
        self.replicas.iter().map(|replica| replica.region).collect()
    }
}

fn http_client() -> Result<reqwest::Client> {
    Ok(reqwest::Client::builder().no_proxy().timeout(Duration::from_secs(10)).build()?)
}

/// One replica, as its clients know it.
#[derive(Debug)]
pub struct Replica {
    pub address: SocketAddr,
    pub region: Region,
    pub record: Mutex<Record>,
}

/// What has happened to a replica.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Record {
    /// Each tide that the replica showed without a session token forcing it to, in rising order.
    pub shown: Vec<Shown>,
    /// When the last answer that counts for `shown` came.
    pub last_answer_at: Micros,
    /// From the start of each injected fault until the replica counts as healthy again.
    pub unhealthy: Vec<Range<Micros>>,
}

/// The time during which a replica's answers had one tide.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Shown {
    pub tide: u64,
    pub first_answered: Micros,
    pub last_asked: Micros,
}

impl Replica {
    pub fn new(address: SocketAddr, region: Region) -> Replica {
        Replica { address, region, record: Mutex::default() }
    }

    /// Notes the tide of an answer that no session token can have waited for.
    pub fn note_answer(&self, tide: u64, asked: Micros, answered: Micros) {
        let mut record = self.record.lock();
        match record.shown.last_mut() {
            // A slow answer from an older tide says nothing about what the replica shows now.
            Some(last) if last.tide > tide => return,
            Some(last) if last.tide == tide => last.last_asked = last.last_asked.max(asked),
            _ => record.shown.push(Shown { tide, first_answered: answered, last_asked: asked }),
        }
        record.last_answer_at = answered;
    }

    pub fn newest_tide(&self) -> u64 {
        self.record.lock().newest_tide()
    }

    /// A tide that the replica had not yet passed at this moment. There is none near a fault, since
    /// a restarted replica may show less than it once knew.
    pub fn tide_shown_after(&self, moment: Micros) -> Option<u64> {
        let record = self.record.lock();
        let start = record.shown.partition_point(|shown| shown.first_answered <= moment);
        let candidates = &record.shown[start.saturating_sub(1)..];
        let shown = candidates.iter().find(|shown| shown.last_asked > moment)?;
        record.healthy_during(moment, shown.last_asked).then_some(shown.tide)
    }

    pub fn healthy_during(&self, start: Micros, end: Micros) -> bool {
        self.record.lock().healthy_during(start, end)
    }

    /// Notes a fault that is about to be injected.
    pub fn note_fault(&self, during: &Range<Micros>) {
        self.record.lock().unhealthy.push(during.start..during.end + RECOVERY_GRACE_PERIOD);
    }
}

impl Record {
    pub fn newest_tide(&self) -> u64 {
        self.shown.last().map_or(0, |shown| shown.tide)
    }

    /// When an answer first had this tide or a later one.
    pub fn first_showed(&self, tide: u64) -> Option<Micros> {
        let index = self.shown.partition_point(|shown| shown.tide < tide);
        self.shown.get(index).map(|shown| shown.first_answered)
    }

    pub fn healthy_during(&self, start: Micros, end: Micros) -> bool {
        self.unhealthy.iter().all(|period| period.end <= start || end < period.start)
    }

    pub fn next_fault_after(&self, moment: Micros) -> Option<Micros> {
        self.unhealthy.iter().map(|period| period.start).filter(|&start| start > moment).min()
    }
}
