//! Putting rows back: one conditional write for each row that differs from an earlier version.
//!
//! A write has two conditions: that no delete is newer than those which are known, and that the row
//! has not changed since it was read. If one is false, the command reads again, and compares again. So
//! neither a pause nor another writer, even another revert, can make a write wrong.
//!
//! A row may take several writes. A condition cannot cover the rest of the tide that has the previous
//! one, so only the first may increment a counter. If more must, the row is read again before each.
//!
//! A busy row never meets the second condition. Unless its write deletes new data, it is then split.
//! The counters are corrected on condition that they have kept their values. The rest is right for any
//! value of the row, so it is sent with the first condition alone.

mod deletes;
mod difference;
mod join;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::pin::pin;

use futures::{Stream, TryStreamExt};
use tidemark_client::{Client, RowId};
use tidemark_crdt::{RowValue, TideNo, limits};

use self::deletes::Deletes;
use self::difference::Facts;
pub use self::difference::{Action, Difference};
use self::join::{Pair, join};
use crate::conditional::{
    MAX_ATTEMPTS, Verdict, WRITE_CONCURRENCY, not_deleted, unchanged, write_if,
};
use crate::live::{self, Live, scan};
use crate::ops::{Ops, addend, changes_counter, encode};
use crate::{Error, Start};

/// A report names this many rows for each action.
const MAX_NAMED_ROWS: usize = 5;
/// A row counts as busy once it has changed this often between its read and its write.
const MAX_CONFLICTS: usize = 2;

/// What to revert.
#[derive(Clone, Debug, Default)]
pub struct Options {
    /// The table.
    pub table: String,
    /// Only the rows whose keys start with this.
    pub prefix: String,
    /// Only the registers, counters and sets with these names, unless there are none.
    pub fields: BTreeSet<String>,
    /// Whether to create deleted rows again.
    pub undelete: bool,
    /// Whether to delete the rows that did not exist, or only their `fields` if there are any.
    pub delete_new: bool,
    /// Whether to write although it is unknown which rows have been deleted and written to again.
    pub without_history: bool,
    /// Whether to write anything.
    pub apply: bool,
}

impl Options {
    /// The start of a revert with these options.
    pub async fn start(&self, client: Client) -> Result<Start, tidemark_client::Error> {
        Start::now(client, &self.table, &self.prefix, self.apply && self.delete_new).await
    }
}

/// What a revert needs from the bucket, beside the earlier rows.
pub trait History {
    /// The last tide of the earlier version.
    fn tide(&self) -> TideNo;

    /// The store's time.
    fn now_ms(&self) -> u64;

    /// The keys that the tides from after `tide` until now delete, if those tides are all kept.
    fn deleted_since(
        &self,
        tide: TideNo,
    ) -> impl Future<Output = Result<Option<BTreeSet<String>>, Error>>;
}

/// What a revert has done, or would do.
#[derive(Debug, Default)]
pub struct Report {
    /// How many rows had each action in the end, and the keys of the first few.
    pub actions: BTreeMap<Action, (u64, Vec<String>)>,
    /// How many rows keep their deadline, because the earlier one has passed.
    pub passed_deadlines: u64,
    /// Whether some tides since the earlier version were no longer kept.
    pub lacks_history: bool,
}

/// Compares the `earlier` rows, which come in key order, with the live ones, and puts those back if
/// `options` say so. Each difference is shown before its write is sent, and again if it changes.
pub async fn revert(
    start: &Start,
    earlier: impl Stream<Item = Result<RowValue, Error>>,
    history: &impl History,
    options: &Options,
    show: impl Fn(&Difference) -> io::Result<()>,
) -> Result<Report, Error> {
    let may_have_gap = options.without_history || !options.apply;
    let deletes = Deletes::new(history, history.tide(), may_have_gap);
    if !options.undelete {
        deletes.reach(start.tide).await?;
    }
    let revert = Revert { start, history, deletes, options, show };
    let pairs = join(earlier, scan(start.client.clone(), &options.table, &options.prefix));
    let differing = pairs.try_filter_map(async |pair| {
        if options.apply && !options.undelete {
            revert.deletes.keep_up_with(pair.tide).await?;
        }
        Ok(revert.compare(&pair).map(|step| revert.put_back(pair, step)))
    });
    let (mut done, mut report) =
        (pin!(differing.try_buffered(WRITE_CONCURRENCY)), Report::default());
    while let Some(last) = done.try_next().await? {
        let Some(Difference { key, action, passed_deadline, .. }) = last else { continue };
        start.forget_upto(&key);
        report.passed_deadlines += u64::from(passed_deadline.is_some());
        let (count, keys) = report.actions.entry(action).or_default();
        *count += 1;
        keys.extend((keys.len() < MAX_NAMED_ROWS).then_some(key));
    }
    Ok(Report { lacks_history: revert.deletes.has_gap(), ..report })
}

struct Revert<'a, H, S> {
    start: &'a Start,
    history: &'a H,
    deletes: Deletes<'a, H>,
    options: &'a Options,
    show: S,
}

/// A difference, and the tides as of which all that it was computed from is known.
struct Step {
    difference: Difference,
    /// Of the row's deletes, if they matter.
    deletes_tide: Option<TideNo>,
    /// Of the row's writes.
    writes_tide: TideNo,
}

impl<H: History, S: Fn(&Difference) -> io::Result<()>> Revert<'_, H, S> {
    fn compare(&self, Pair { key, then, now, tide, .. }: &Pair) -> Option<Step> {
        let mut step = Step {
            difference: Difference::of_row(key, Action::TooLarge),
            deletes_tide: (then.is_some() && !self.options.undelete).then(|| self.deletes.tide()),
            writes_tide: *tide,
        };
        let Live::Row(now) = now else { return Some(step) };
        let was_deleted =
            self.deletes.includes(key, now.is_none()) || self.options.undelete && now.is_none();
        let mut facts = Facts { was_deleted, now_ms: self.history.now_ms(), ..Facts::default() };
        if then.is_none() {
            match self.start.untouched_until(key) {
                Some(tide) => step.writes_tide = step.writes_tide.min(tide),
                None => facts.is_written_meanwhile = true,
            }
        }
        step.difference =
            Difference::between(key, then.as_ref(), now.as_ref(), facts, self.options)?;
        Some(step)
    }

    /// Returns the row's last difference, unless another writer has put the row back.
    async fn put_back(&self, mut pair: Pair, mut step: Step) -> Result<Option<Difference>, Error> {
        let show = |difference: &Difference| (self.show)(difference).map_err(Error::Output);
        show(&step.difference)?;
        if !self.options.apply {
            return Ok(Some(step.difference));
        }
        let mut client = self.start.client.resume(&pair.session);
        let row = RowId::new(&self.options.table, &pair.key);
        let (mut conflicts, mut shown) = (0, step.difference.clone());
        let increments = shown.changes().filter(|it| addend(it).is_some());
        for _ in 0..MAX_ATTEMPTS + Ops::split(&row, increments).len().saturating_sub(1) {
            let can_split = pair.then.is_some() && can_split(&row, &step.difference);
            let allows_changes = can_split && conflicts >= MAX_CONFLICTS;
            let verdict = match allows_changes {
                true => Some(write_to_busy_row(&mut client, &row, &step).await?),
                false => write(&mut client, &row, &step).await?,
            };
            match verdict {
                None => {}
                Some(Verdict::Saved(_)) => return Ok(Some(shown)),
                Some(Verdict::Contended) if can_split && !allows_changes => {
                    conflicts = MAX_CONFLICTS
                }
                Some(Verdict::Contended) => break,
                Some(Verdict::False { tide, .. }) if pair.then.is_none() => {
                    self.start.reach(tide).await?
                }
                Some(Verdict::False { index: 0, tide }) if step.deletes_tide.is_some() => {
                    self.deletes.reach(tide).await?;
                }
                Some(Verdict::False { .. }) => conflicts += 1,
            }
            (pair.now, pair.tide) = live::get(&mut client, &row).await?;
            let Some(next) = self.compare(&pair) else {
                return Ok(verdict.is_none().then_some(shown));
            };
            let is_own_progress = verdict.is_none() && next.difference.action == Action::Revert;
            if !is_own_progress && next.difference != step.difference {
                show(&next.difference)?;
                shown = next.difference.clone();
            }
            step = next;
        }
        let busy = Difference::of_row(&pair.key, Action::Busy);
        show(&busy).map(|()| Some(busy))
    }
}

/// Makes the changes of `step`, if there are any. Each write but the first is tied to the one before.
/// Returns no verdict if it has made some, and the row must be read again for the rest.
async fn write(client: &mut Client, row: &RowId, step: &Step) -> Result<Option<Verdict>, Error> {
    let (mut deletes_tide, mut writes_tide) = (step.deletes_tide, step.writes_tide);
    for (number, ops) in Ops::split(row, step.difference.changes()).into_iter().enumerate() {
        if number > 0 && ops.counts() {
            return Ok(None);
        }
        let deletes = deletes_tide.map(|tide| not_deleted(row, tide));
        let conditions = deletes.into_iter().chain([unchanged(row, writes_tide)]).collect();
        match write_if(client, conditions, encode(&ops.rows)).await? {
            // A concurrent delete may be in the same tide.
            Verdict::Saved(tide) => (deletes_tide, writes_tide) = (Some(tide - 1), tide),
            failed => return Ok(Some(failed)),
        }
    }
    Ok(Some(Verdict::Saved(writes_tide)))
}

/// Whether one write can correct all the counters that differ.
fn can_split(row: &RowId, difference: &Difference) -> bool {
    let (conditions, changes) = difference.counter_write(row);
    conditions.len() < limits::CONDITIONS
        && Ops::split(row, changes.take(limits::OPS + 1)).len() <= 1
}

/// As [`write()`], but other writes to the row matter only if they delete it or change those counters.
async fn write_to_busy_row(
    client: &mut Client,
    row: &RowId,
    step: &Step,
) -> Result<Verdict, Error> {
    let is_not_deleted = not_deleted(row, step.deletes_tide.unwrap_or(step.writes_tide));
    let (mut tests, counts) = step.difference.counter_write(row);
    let rest = step.difference.changes().filter(|it| !changes_counter(it));
    for ops in Ops::split(row, counts).into_iter().chain(Ops::split(row, rest)) {
        let conditions = [is_not_deleted.clone()].into_iter().chain(tests.drain(..)).collect();
        match write_if(client, conditions, encode(&ops.rows)).await? {
            Verdict::Saved(_) => {}
            failed => return Ok(failed),
        }
    }
    Ok(Verdict::Saved(step.writes_tide))
}
