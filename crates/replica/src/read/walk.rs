//! Walking through rows in key order, for scans and digests.

use std::iter::Peekable;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tidemark_bucket::table::{Delta, Joined, KeyRange, Merge, Readahead};
use tidemark_crdt::{Row, RowKey, TideNo};

use crate::layers::{Barrens, View};
use crate::memory::Demand;
use crate::state::Shared;
use crate::write::OwnOp;
use crate::{Answer, Call, Error};

/// This many dead rows in a row are worth remembering as barren.
const BARREN_AFTER: u64 = 512;
/// After this many, a scan leaves the rest of the run to [`wade_for_ever`].
const WADE_AFTER: u64 = 4 * BARREN_AFTER;
const LONGEST_WADE: Duration = Duration::from_secs(60);
/// For walks that are known to be long.
pub(super) const FAR_AHEAD: Readahead = Readahead { first: 32, most: 96, depth: 4 };
/// About the memory that each block of readahead takes: one block in each of a few layers.
pub(super) const READAHEAD_MEMORY: usize = 128 << 10;

/// Is shown the rows of a walk.
pub(super) trait Visitor: Send {
    /// Takes the next row, which may not exist, and says whether to go on. If this fails it must
    /// change nothing, because the row may then be shown again.
    fn visit(
        &mut self,
        key: &RowKey,
        row: Joined,
    ) -> impl Future<Output = tidemark_bucket::Result<bool>> + Send;
}

/// Stops at the first row that may exist.
struct UntilLiveRow;

impl Visitor for UntilLiveRow {
    async fn visit(&mut self, _: &RowKey, row: Joined) -> tidemark_bucket::Result<bool> {
        Ok(!may_exist(&row))
    }
}

fn may_exist(row: &Joined) -> bool {
    row.whole().is_none_or(Row::exists)
}

/// Finds where long runs of dead rows end, on behalf of all the scans that have met them.
///
/// Left to themselves, each would fetch the whole run, and together they would all time out.
pub(crate) async fn wade_for_ever(shared: Arc<Shared>) {
    loop {
        let keys = shared.wait(|state| state.wading.clone()).await;
        let call = Call { timeout: LONGEST_WADE, ..Call::default() };
        // If it fails, the scans go on by themselves and meet the error.
        shared.walk(&keys, FAR_AHEAD, None, &call, || UntilLiveRow).await.ok();
        shared.lock().wading = None;
        shared.announce();
    }
}

impl Shared {
    /// Shows each row within `keys` to a visitor, until that says to stop. If the snapshot is swept
    /// meanwhile, it goes on in the next one if no row has changed, and otherwise begins again
    /// from `start` at a newer version.
    pub(super) async fn walk<T: Visitor>(
        &self,
        keys: &KeyRange,
        readahead: Readahead,
        demand: Option<Demand>,
        call: &Call,
        start: impl Fn() -> T,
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
                let rows = walk.run(&view, readahead, patient, &mut answer.value);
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
        visitor: &mut impl Visitor,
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
            self.track_dead(key.as_bytes(), may_exist(&row));
            if may_wait && self.call_wader() {
                drop(merge);
                self.shared.wait(|state| state.wading.is_none().then_some(())).await;
                return Ok(Walked::UntilWaded);
            }
            if !(self.visit_own_before(Some(&key), visitor).await?
                && self.visit(&key, row, visitor).await?)
            {
                return Ok(Walked::ToTheEnd);
            }
        }
        if let Some(end) = self.keys.until.clone() {
            self.track_dead(&end, true);
        }
        self.visit_own_before(None, visitor).await?;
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

    /// Visits the rows that only own writes have, up to `end`. Says whether to go on.
    async fn visit_own_before(
        &mut self,
        end: Option<&RowKey>,
        visitor: &mut impl Visitor,
    ) -> tidemark_bucket::Result<bool> {
        while let Some((key, _)) =
            self.own.peek().filter(|(key, _)| end.is_none_or(|end| key < end))
        {
            let key = key.clone();
            if !self.visit(&key, Joined::new(Row::default(), 0), visitor).await? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Visits `row` with the own writes on top, and moves past it. Says whether to go on.
    async fn visit(
        &mut self,
        key: &RowKey,
        mut row: Joined,
        visitor: &mut impl Visitor,
    ) -> tidemark_bucket::Result<bool> {
        if let Some((_, ops)) = self.own.peek().filter(|(own, _)| own == key) {
            row.push(Delta::Whole(OwnOp::layer(ops, self.tide)));
        }
        let go_on = visitor.visit(key, row).await?;
        self.own.next_if(|(own, _)| own == key);
        self.keys.from.clear();
        self.keys.from.extend(key.as_bytes().iter().chain(&[0]));
        Ok(go_on)
    }

    /// Long runs are remembered as they grow, so that even a scan that times out helps the next.
    fn track_dead(&mut self, key: &[u8], exists: bool) {
        if exists && self.dead.is_none() {
            return;
        }
        let (first, count) = self.dead.get_or_insert_with(|| (key.to_vec(), 0));
        *count += 1;
        if *count >= BARREN_AFTER && (exists || count.is_multiple_of(64 * BARREN_AFTER)) {
            remember_barren(self.shared, first, key, self.tide);
        }
        self.dead.take_if(|_| exists);
    }
}

/// Adds a stretch that was barren at the end of `tide`, less the keys touched since.
fn remember_barren(shared: &Shared, from: &[u8], until: &[u8], tide: TideNo) -> Option<()> {
    let mut barren = Barrens::of(from.to_vec(), until.to_vec());
    let mut state = shared.lock();
    for (_, later) in state.layers.tides_after(tide)? {
        later.resident_blocks(from, until)?.iter().for_each(|block| barren.exclude_keys_of(block));
    }
    state.barrens.merge(barren);
    Some(())
}
