//! Reads that walk through rows in key order: scans and digests.

use std::iter::Peekable;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use serde::Serialize;
use tidemark_bucket::table::{KeyRange, Merge, Readahead};
use tidemark_crdt::{Row, RowKey, RowValue, Text, TideNo, limits};
use tokio::time::{Instant, timeout_at};
use xxhash_rust::xxh3::Xxh3;

use super::{TYPICAL_ROW_MEMORY, row_memory};
use crate::layers::{Barrens, View};
use crate::memory::{Demand, Priority, charge};
use crate::state::Shared;
use crate::write::OwnOp;
use crate::{Answer, Call, Error, Replica};

/// This many dead rows in a row are worth remembering as barren.
const BARREN_AFTER: u64 = 512;
/// After this many, a scan leaves the rest of the run to [`wade_for_ever`].
const WADE_AFTER: u64 = 4 * BARREN_AFTER;
const LONGEST_WADE: Duration = Duration::from_secs(60);
/// For walks that are known to be long.
const FAR_AHEAD: Readahead = Readahead { first: 32, most: 96, depth: 4 };
/// About how many rows a block holds, for sizing a scan's first request.
const ROWS_PER_BLOCK: usize = 100;
/// About the memory that each block of readahead takes: one block in each of a few layers.
const READAHEAD_MEMORY: usize = 128 << 10;
/// About the memory that a digest takes. It keeps no rows, so that does not grow.
const DIGEST_MEMORY: usize = FAR_AHEAD.most * READAHEAD_MEMORY;

/// Asks for one page of a table.
#[derive(Clone, Debug)]
pub struct Scan {
    /// The table, and what the keys start with. See [`RowKey::prefix`].
    pub prefix: RowKey,
    /// Only rows after this one.
    pub after: Option<RowKey>,
    /// The most rows to return.
    pub limit: usize,
}

/// One page of a table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Page {
    /// In key order.
    pub rows: Vec<RowValue>,
    /// What to scan after for the next page, if there is one.
    pub next: Option<Text>,
}

/// Equal on two replicas when they would return the same rows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Digest {
    /// A hash of every row as reads return it.
    pub digest: String,
    /// How many rows there are.
    pub rows: u64,
}

impl Replica {
    /// One page of a table, at one version.
    pub async fn scan(&self, scan: &Scan, call: &Call) -> Result<Answer<Page>, Error> {
        if !(1..=limits::ROWS).contains(&scan.limit) {
            return Err(Error::Invalid(format!("`limit` must be from 1 to {}", limits::ROWS)));
        }
        let mut keys = KeyRange::with_prefix(scan.prefix.as_bytes());
        if let Some(after) = &scan.after {
            keys.from = keys.from.max([after.as_bytes(), &[0]].concat());
        }
        let readahead = Readahead { first: 2 + scan.limit / ROWS_PER_BLOCK, most: 64, depth: 2 };
        let collect = |(page, size): &mut (Page, usize), row: RowValue| {
            if page.rows.len() == scan.limit || *size > limits::ANSWER {
                page.next = page.rows.last().map(|last| last.key.clone());
            } else {
                if !charge(row_memory(&row)) {
                    return false;
                }
                *size += row.size();
                page.rows.push(row);
            }
            page.next.is_none()
        };
        let empty = || (Page { rows: Vec::new(), next: None }, 0);
        let demand = Some(Demand {
            buffers: readahead.first * READAHEAD_MEMORY,
            expected: scan.limit * TYPICAL_ROW_MEMORY,
            max: usize::MAX,
            priority: Priority::Request,
        });
        let answer = self.shared.walk(&keys, readahead, demand, call, empty, collect);
        Ok(answer.await?.map(|(page, _)| page))
    }

    /// A hash of the whole database, at one version. It reads every row.
    pub async fn digest(&self, call: &Call) -> Result<Answer<Digest>, Error> {
        let deadline = call.deadline();
        let _turn = timeout_at(deadline, self.shared.digests.acquire())
            .await
            .map_err(|_| Error::Timeout)?;
        let _memory =
            self.shared.answers.reserve(DIGEST_MEMORY, Priority::Request, deadline).await?;
        let call = &Call { timeout: deadline - Instant::now(), ..*call };
        let absorb = |(hasher, rows): &mut (Box<Xxh3>, u64), row| {
            hasher
                .update(&postcard::to_stdvec::<RowValue>(&row).expect("a vector takes any bytes"));
            *rows += 1;
            true
        };
        let start = || (Box::new(Xxh3::new()), 0);
        let answer = self.shared.walk(&KeyRange::ALL, FAR_AHEAD, None, call, start, absorb).await?;
        Ok(answer
            .map(|(hasher, rows)| Digest { digest: format!("{:032x}", hasher.digest128()), rows }))
    }
}

/// Finds where long runs of dead rows end, on behalf of all the scans that have met them.
///
/// Left to themselves, each would fetch the whole run, and together they would all time out.
pub(crate) async fn wade_for_ever(shared: Arc<Shared>) {
    loop {
        let keys = shared.wait(|state| state.wading.clone()).await;
        let call = Call { timeout: LONGEST_WADE, ..Call::default() };
        // If it fails, the scans go on by themselves and meet the error.
        shared.walk(&keys, FAR_AHEAD, None, &call, || (), |(), _| false).await.ok();
        shared.lock().wading = None;
        shared.announce();
    }
}

impl Shared {
    /// Shows each row within `keys` to `visit`, until that says to stop. If the snapshot is swept
    /// meanwhile, it goes on in the next one if no row has changed, and otherwise begins again
    /// from `start` at a newer version.
    async fn walk<T>(
        &self,
        keys: &KeyRange,
        readahead: Readahead,
        demand: Option<Demand>,
        call: &Call,
        start: impl Fn() -> T,
        visit: impl Fn(&mut T, RowValue) -> bool,
    ) -> Result<Answer<T>, Error> {
        let deadline = call.deadline();
        // A walk that reads far ahead is as quick as the wader, or is the wader.
        let may_wait = AtomicBool::new(readahead.most < FAR_AHEAD.most);
        let attempt = || async {
            let (mut view, mut walk, answer) = {
                let state = self.lock();
                let own = state.own.as_ref().map_or(Vec::new(), |own| own.shown_rows(keys, 0));
                // An own write needs its row's tombstone, which stepping over it would miss.
                let mut barrens = state.barrens.clone();
                own.iter().for_each(|(key, _)| barrens.exclude(key.as_bytes()));
                let (tide, own) = (state.header.tide, own.into_iter().peekable());
                let keys = barrens.skip(keys);
                let walk = Walk { shared: self, tide, keys, own, barrens, dead: None };
                (state.layers.view(), walk, self.answer(&state, call, start()))
            };
            let Some(mut answer) = answer else { return Ok(None) };
            loop {
                let patient = may_wait.load(Ordering::Relaxed);
                let rows = walk.run(&view, readahead, patient, |row| visit(&mut answer.value, row));
                match self.read_view(&view, deadline, rows).await? {
                    Some(Walked::ToTheEnd) => return Ok(Some(answer)),
                    Some(Walked::UntilWaded) => {
                        may_wait.store(false, Ordering::Relaxed);
                        return Ok(None);
                    }
                    None => {}
                }
                let layers = &self.lock().layers;
                if layers.tides_after(walk.tide).is_none_or(|mut since| since.next().is_some()) {
                    return Ok(None);
                }
                view = layers.view();
            }
        };
        self.read_when_fresh(call, deadline, demand, attempt).await
    }
}

/// How a walk ended.
enum Walked {
    ToTheEnd,
    /// It waited for the wader, and should begin again with what that has learnt.
    UntilWaded,
}

/// One pass over a view, with the own writes that are shown on top of it.
struct Walk<'a> {
    shared: &'a Shared,
    tide: TideNo,
    /// Those still to be visited.
    keys: KeyRange,
    own: Peekable<std::vec::IntoIter<(RowKey, Vec<OwnOp>)>>,
    barrens: Barrens,
    /// The first key, and the length, of the run of dead rows that the walk is in.
    dead: Option<(Vec<u8>, u64)>,
}

impl Walk<'_> {
    async fn run(
        &mut self,
        view: &View,
        readahead: Readahead,
        may_wait: bool,
        mut visit: impl FnMut(RowValue) -> bool,
    ) -> tidemark_bucket::Result<Walked> {
        let env = self.shared.bucket.env();
        let mut merge = Merge::open(env, view.layers(), &self.keys, readahead).await?;
        while let Some(versions) = merge.next().await? {
            if let Some(end) = self.barrens.end_of(versions.key()) {
                self.keys.from = end.to_vec();
                merge = Merge::open(env, view.layers(), &self.keys, readahead).await?;
                continue;
            }
            let (key, row) = (versions.row_key()?, versions.join(0)?);
            self.track_dead(key.as_bytes(), row.exists());
            if may_wait && self.call_wader() {
                drop(merge);
                self.shared.wait(|state| state.wading.is_none().then_some(())).await;
                return Ok(Walked::UntilWaded);
            }
            self.keys.from.clear();
            self.keys.from.extend(key.as_bytes().iter().chain(&[0]));
            if !self.visit_up_to(Some((key, row)), &mut visit) {
                return Ok(Walked::ToTheEnd);
            }
        }
        if let Some(end) = self.keys.until.clone() {
            self.track_dead(&end, true);
        }
        self.visit_up_to(None, &mut visit);
        Ok(Walked::ToTheEnd)
    }

    /// Whether the run of dead rows has just become long, and the wader is now at work on it.
    fn call_wader(&self) -> bool {
        let Some((first, WADE_AFTER)) = &self.dead else { return false };
        let wanted = || KeyRange { from: first.clone(), until: self.keys.until.clone() };
        let wading = self.shared.lock().wading.get_or_insert_with(wanted).clone();
        self.shared.announce();
        wading.from <= *first && !wading.ends_before(first)
    }

    /// Visits the rows that only own writes have before `stored`, and then that. Says whether to go on.
    fn visit_up_to(
        &mut self,
        stored: Option<(RowKey, Row)>,
        visit: &mut impl FnMut(RowValue) -> bool,
    ) -> bool {
        let tide = self.tide;
        let mut show = |key: &RowKey, row: Row, ops: &[OwnOp]| {
            OwnOp::apply_all(Arc::new(row), ops, tide).value(key).is_none_or(&mut *visit)
        };
        let is_before = |own: &RowKey| stored.as_ref().is_none_or(|(key, _)| own < key);
        while let Some((key, ops)) = self.own.next_if(|(own, _)| is_before(own)) {
            if !show(&key, Row::default(), &ops) {
                return false;
            }
        }
        let Some((key, row)) = stored else { return false };
        let ops = self.own.next_if(|(own, _)| *own == key).map_or(Vec::new(), |(_, ops)| ops);
        show(&key, row, &ops)
    }

    /// Long runs are remembered as they grow, so that even a scan that times out helps the next.
    fn track_dead(&mut self, key: &[u8], exists: bool) {
        if exists && self.dead.is_none() {
            return;
        }
        let (first, count) = self.dead.get_or_insert_with(|| (key.to_vec(), 0));
        *count += 1;
        if *count >= BARREN_AFTER && (exists || count.is_multiple_of(64 * BARREN_AFTER)) {
            remember_barren(self.shared, Barrens::of(first.clone(), key.to_vec()), self.tide);
        }
        self.dead.take_if(|_| exists);
    }
}

/// Adds a stretch that was barren at the end of `tide`, less the keys touched since.
fn remember_barren(shared: &Shared, mut barren: Barrens, tide: TideNo) -> Option<()> {
    let mut state = shared.lock();
    for (_, later) in state.layers.tides_after(tide)? {
        later.resident_blocks()?.iter().for_each(|block| barren.exclude_keys_of(block));
    }
    state.barrens.merge(barren);
    Some(())
}
