//! Writing the rows of a file into a live database, in three passes.
//!
//! 1. [`check`] tests every row, so that a bad line writes nothing. It takes a digest, and keeps a
//!    private copy, so the other passes see exactly what was checked.
//! 2. [`survey()`] reads the live rows, and refuses a load that might count twice or have a row deleted.
//! 3. [`load`] writes.
//!
//! Only an increment must not be repeated. Each write of a file has one receipt, whatever the run's
//! token, and that exists only if the write was saved. An increment is made in one of two ways:
//!
//! - to a counter that a read has not found, on the condition that its row is unchanged since (`first`,
//!   `missing`);
//! - with `--add`, if there is no receipt of a first load, nor of this addition.
//!
//! If the write was saved before this run began, the rows may have changed since, and are compared with
//! the file.
//!
//! A write's key has the digest and the write's number, so no release may change either for the same
//! file. An earlier one made other rows of some files, and [`resume_earlier`] finishes its loads.

mod begun;
mod file;
mod first;
mod missing;
mod survey;

use std::sync::Arc;
use std::time::SystemTime;

use tidemark_client::{Client, Code, RowId, WriteError, WriteOptions};
use tidemark_crdt::TideNo;
use tokio::sync::Mutex;
use tokio::task::JoinSet;

pub use self::begun::resume_earlier;
use self::file::batches;
pub use self::file::{Checked, check};
use self::first::write_first;
use self::missing::write_missing;
pub use self::survey::{Surveyed, survey};
use crate::Error;
use crate::conditional::WRITE_CONCURRENCY;
use crate::ops::{Ops, encode};

/// Every replica has this much memory for writes that are in no tide yet.
const MIN_WRITE_BUFFER: u64 = 32 << 20;
/// A larger window only makes writes queue for the replica's thread.
const MAX_DEFAULT_WINDOW: u64 = 128 << 20;
/// Half of what a replica allows for requests' bodies by default.
const MAX_BODIES_SIZE: usize = 32 << 20;

/// What to do with a counter that exists, unless a receipt shows that this file has been added to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Existing {
    /// Write nothing at all.
    Refuse,
    /// Leave it as it is.
    Keep,
    /// Add to it. The writes' keys are dated with this Unix second, so a late repeat is rejected.
    Add(u64),
}

impl Existing {
    /// The key of the write with this `number`, of the file with `digest`. A replica knows these forms.
    fn key(self, digest: u128, number: u64) -> String {
        match self {
            Self::Add(born) => format!("tidemark:add.{born}.{digest:032x}/{number}"),
            Self::Refuse | Self::Keep => format!("tidemark:load.{digest:032x}/{number}"),
        }
    }
}

/// What a load has done.
#[derive(Clone, Copy, Debug, Default)]
pub struct Loaded {
    /// The rows that have a field.
    pub rows: u64,
    /// The rows that have none, and so cannot exist.
    pub without_fields: u64,
    /// The rows whose deadline has passed.
    pub overdue: u64,
    /// The writes that the rows make.
    pub writes: u64,
    /// Those that an earlier run had made, or may have.
    pub replayed: u64,
    /// The counters of those that were left with another value than the file's.
    pub other_counters: u64,
}

/// The window that leaves an eighth of the replica's write buffer to other clients. A token with
/// limits may not read the status, so the smallest buffer is then assumed.
pub async fn default_window(client: &Client) -> u64 {
    let buffer = client.status().await.ok().and_then(|it| it["write_buffer_bytes"].as_u64());
    (buffer.unwrap_or(MIN_WRITE_BUFFER) / 8 * 7).min(MAX_DEFAULT_WINDOW)
}

/// Sets the rows' registers, adds their members, and increments their counters. `on_row` is called
/// for each that is read. That blocks, so the writes run as tasks of their own.
///
/// A write with a plain key waits for a tide, so many must be in flight. They take at most `window`
/// bytes of the replica's memory. A replica that has no room refuses other clients' writes too.
pub async fn load(surveyed: Surveyed, window: usize, on_row: impl Fn()) -> Result<Loaded, Error> {
    let Surveyed { client, began, file: Checked { rows, digest, mut counts, .. }, existing } =
        surveyed;
    let rows = rows.into_rows().map_err(Error::Temp)?.inspect(|_| on_row());
    let mut writes = batches(rows).zip(0u64..);
    let (mut in_flight, mut memory, mut size) = (JoinSet::new(), 0, 0);
    // The parts of a large row take turns, since each would fail the others' conditions.
    let (mut first_row, mut turn) = (None, Arc::<Mutex<()>>::default());
    loop {
        while memory < window.max(1)
            && size < MAX_BODIES_SIZE
            && in_flight.len() < WRITE_CONCURRENCY
            && let Some((ops, number)) = writes.next()
        {
            let (ops, client) = (ops?, client.clone());
            let (key, row) = (existing.key(digest, number), &ops.rows[0].0);
            if first_row.replace(row.clone()).as_ref() != Some(row) {
                turn = Arc::default();
            }
            let turn = turn.clone();
            let taken = (ops.memory(), ops.size());
            (memory, size) = (memory + taken.0, size + taken.1);
            in_flight.spawn(async move {
                (taken, write(client, ops, key, existing, &turn, began).await)
            });
        }
        let Some(joined) = in_flight.join_next().await else { return Ok(counts) };
        let (taken, written) = joined.expect("a write does not panic");
        (memory, size) = (memory - taken.0, size - taken.1);
        counts.writes += 1;
        if let Some(other_counters) = written? {
            counts.replayed += 1;
            counts.other_counters += other_counters;
        }
    }
}

/// Makes a write, unless a tide up to `began` has it. Then only what is missing is written, and the
/// result says how many counters differ from the file's.
async fn write(
    mut client: Client,
    ops: Ops,
    key: String,
    existing: Existing,
    turn: &Mutex<()>,
    began: TideNo,
) -> Result<Option<u64>, Error> {
    if !ops.counts() {
        return Ok(client.write(encode(&ops.rows)).await.map(|_| None)?);
    }
    let _turn = turn.lock().await;
    let saved_in = match existing {
        Existing::Keep => None,
        Existing::Add(_) => Some(add(&mut client, &ops, key).await?),
        Existing::Refuse => Some(write_first(&mut client, &ops, &key).await?),
    };
    // Whichever attempt or run has saved it since this one began, what followed it must stay.
    if saved_in.is_some_and(|tide| tide > began) {
        return Ok(None);
    }
    write_missing(client, ops.rows).await.map(Some)
}

/// Makes a write under the dated `key`, unless a receipt shows that it is made, and returns its tide.
async fn add(client: &mut Client, ops: &Ops, key: String) -> Result<TideNo, Error> {
    let how = WriteOptions { key: Some(key), ..WriteOptions::default() };
    match client.write_with(encode(&ops.rows), how).await {
        Ok(saved) => Ok(saved.seq),
        Err(WriteError::Refused(why) | WriteError::Unknown { cause: why, .. }) if matches!(why.code(), Some(Code::KeyReused | Code::KeyInDoubt)) => Err(Error::InDoubt(
            "this file was loaded before the database was restored from a backup that lacks rows. \
             Finish that load with --keep-counters, or add the file again once `remember` has passed"
                .into(),
        )),
        Err(WriteError::KeyExpired(_)) => Err(too_late()),
        Err(error) => Err(error.into()),
    }
}

/// The refusal of a run whose dated keys have expired.
fn too_late() -> Error {
    Error::InDoubt(
        "the time of --add is older than the database's `remember`, so nothing shows which \
         counters an earlier run has added to. Compare them with the file, and load the rows \
         that are missing with a new time"
            .into(),
    )
}

/// The refusal of a counter that exists without a receipt.
fn unexplained(RowId { table, key }: &RowId, field: &str) -> Error {
    Error::InDoubt(format!(
        "the counter `{field}` of the row {key:?} of {table} exists, and nothing shows whether this \
         file has been added to it. If another load has written it, finish with --keep-counters. \
         To add the file to the counters that exist, give --add {}",
        now_s()
    ))
}

fn now_s() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}
