//! The write that gives counters their first value, and asking whether it has been made.
//!
//! Its key, its conditions and its operations follow from the file alone. So every run sends the very
//! same request, and the replica repeats the answer that the first one got.
//!
//! A refusal uses up a key, so a write has a sequence of them. Each is used only once all before it have
//! been. So every write leaves a receipt, and a search for that ends at the first key that was unused.

use tidemark_client::{Client, Code, Condition, Pull, Row, RowId, WriteError, WriteOptions};
use tidemark_crdt::{Change, TideNo, limits};

use super::unexplained;
use crate::ops::{Ops, addend, encode};
use crate::{Error, live};

/// What has become of a first write, in this run or another.
pub(super) enum First {
    /// It is saved in this tide.
    Saved(TideNo),
    /// It was not saved, and its key is used up. If by this request, that was judged on this tide.
    Refused(Option<TideNo>),
    /// Its rows changed too often for it to be judged.
    Contended,
}

impl First {
    /// Whether a later key may have been used by the end of `tide`.
    fn may_have_successor(&self, tide: TideNo) -> bool {
        matches!(self, Self::Refused(judged_on) if judged_on.is_none_or(|it| it < tide))
    }
}

/// The keys of one write, in the order in which they are used.
struct Keys<'a> {
    first: &'a str,
    used: u64,
}

impl<'a> Keys<'a> {
    fn new(first: &'a str) -> Self {
        Self { first, used: 0 }
    }

    fn take(&mut self) -> String {
        self.used += 1;
        if self.used == 1 { self.first.into() } else { format!("{}/{}", self.first, self.used) }
    }
}

/// Makes a write of at most 16 rows, and returns its tide, or `None` if it is contended. Fails if one of
/// its counters exists without a receipt.
pub(super) async fn write_first(
    client: &mut Client,
    ops: &Ops,
    key: &str,
) -> Result<Option<TideNo>, Error> {
    let mut keys = Keys::new(key);
    loop {
        let (found, tide) = live::read(client, &ops.ids()).await?;
        let existing = existing_counter(&ops.rows, &found);
        let answer = match existing {
            Some(_) => ask(client, ops, key, &found, tide).await?,
            None => send(client, ops, &keys.take()).await?,
        };
        match (answer, existing) {
            (First::Saved(tide), _) => return Ok(Some(tide)),
            (First::Contended, _) => return Ok(None),
            (First::Refused(_), Some((row, field))) => return Err(unexplained(row, field)),
            (First::Refused(_), None) => {}
        }
    }
}

/// Uses up the write's key, if this run is about to give one of its counters a value in another way.
/// The write may still be on its way, and no condition tells a counter that is back at zero from none.
pub(super) async fn cancel_first(client: &mut Client, ops: &Ops, key: String) -> Result<(), Error> {
    let (found, tide) = live::read(client, &ops.ids()).await?;
    let lacks_counter = ops.rows.iter().zip(&found).any(|((_, changes), row)| {
        let mut fields = changes.iter().filter_map(addend);
        fields.any(|(field, _)| row.as_ref().is_none_or(|row| !row.counters.contains_key(field)))
    });
    if lacks_counter {
        use_up(client, ops, &key, tide).await?;
    }
    Ok(())
}

/// Uses up every key under which the write may have been sent by the end of `tide`.
pub(super) async fn use_up(
    client: &mut Client,
    ops: &Ops,
    key: &str,
    tide: TideNo,
) -> Result<(), Error> {
    let mut keys = Keys::new(key);
    while probe(client, &ops.ids(), Some(keys.take())).await?.may_have_successor(tide) {}
    Ok(())
}

/// A counter that the changes to these `rows` would add to, and that was `found` in them.
pub(super) fn existing_counter<'a>(
    rows: &'a [(RowId, Vec<Change>)],
    found: &[Option<Row>],
) -> Option<(&'a RowId, &'a str)> {
    rows.iter().zip(found).find_map(|((id, changes), row)| {
        let counters = &row.as_ref()?.counters;
        let mut fields = changes.iter().filter_map(addend);
        fields.find(|(field, _)| counters.contains_key(*field)).map(|(field, _)| (id, field))
    })
}

/// Asks for the answer to a write whose rows were `found` with a counter at `tide`.
pub(super) async fn ask(
    client: &mut Client,
    ops: &Ops,
    key: &str,
    found: &[Option<Row>],
    tide: TideNo,
) -> Result<First, Error> {
    // Counters at zero would let the write through, so it is then sent only if another request has used
    // its key. That alone shows nothing, since a refusal uses up a key too.
    let would_pass = bounds(ops).all(|bound| bound.holds(found));
    let mut keys = Keys::new(key);
    loop {
        let (key, mut answer) = (keys.take(), First::Refused(None));
        if would_pass {
            answer = probe(client, &ops.ids(), Some(key.clone())).await?;
        }
        if let First::Refused(None) = answer {
            answer = send(client, ops, &key).await?;
        }
        if !answer.may_have_successor(tide) {
            return Ok(answer);
        }
    }
}

async fn send(client: &mut Client, ops: &Ops, key: &str) -> Result<First, Error> {
    let only_if = Some(bounds(ops).map(|bound| bound.condition(ops)).collect());
    let how = WriteOptions { key: Some(key.into()), only_if, ..WriteOptions::default() };
    match client.write_with(encode(&ops.rows), how).await {
        Ok(saved) => Ok(First::Saved(saved.seq)),
        Err(failure) => refusal(&failure).ok_or_else(|| failure.into()),
    }
}

/// Sends a write whose conditions contradict each other, which shows whether another request has used
/// `key`.
pub(super) async fn probe(
    client: &mut Client,
    rows: &[RowId],
    key: Option<String>,
) -> Result<First, Error> {
    let only_if = Some(vec![rows[0].exists(), rows[0].is_missing()]);
    let how = WriteOptions { key, only_if, pull: Pull::None, ..WriteOptions::default() };
    let failure = match client.write_with(rows.iter().map(|row| row.unset("none")), how).await {
        Ok(_) => return Err(Error::InDoubt("the replica does not test conditions".into())),
        Err(failure) => failure,
    };
    let Some(why) = cause(&failure) else { return Err(failure.into()) };
    refusal(&failure).ok_or_else(|| why.clone().into())
}

/// A replica tests the token and looks for a receipt before it tests conditions.
fn refusal(failure: &WriteError) -> Option<First> {
    match cause(failure)? {
        tidemark_client::Error::ConditionFailed { tide, .. } => Some(First::Refused(Some(*tide))),
        other => match other.code()? {
            Code::KeyReused => Some(First::Refused(None)),
            Code::Contended => Some(First::Contended),
            _ => None,
        },
    }
}

fn cause(failure: &WriteError) -> Option<&tidemark_client::Error> {
    match failure {
        WriteError::Refused(cause) | WriteError::Unknown { cause, .. } => Some(cause),
        _ => None,
    }
}

/// A test that a counter in a write's row with this index is not above zero, or not below it.
struct Bound<'a> {
    index: usize,
    field: &'a str,
    is_upper: bool,
}

impl Bound<'_> {
    fn condition(&self, ops: &Ops) -> Condition {
        let row = &ops.rows[self.index].0;
        if self.is_upper { row.at_most(self.field, 0) } else { row.at_least(self.field, 0) }
    }

    fn holds(&self, found: &[Option<Row>]) -> bool {
        let count = found[self.index].as_ref().and_then(|row| row.counters.get(self.field));
        count.is_none_or(|&count| if self.is_upper { count <= 0 } else { count >= 0 })
    }
}

/// As many bounds as one write may have. First come those that the write itself would break, and each
/// row gets one before any gets a second.
fn bounds(ops: &Ops) -> impl Iterator<Item = Bound<'_>> {
    let mut bounds = Vec::new();
    for (index, (_, changes)) in ops.rows.iter().enumerate() {
        for (rank, (field, by)) in changes.iter().filter_map(addend).enumerate() {
            bounds.push(((by < 0, rank), Bound { index, field, is_upper: true }));
            bounds.push(((by > 0, rank), Bound { index, field, is_upper: false }));
        }
    }
    bounds.sort_by_key(|(order, _)| *order);
    bounds.into_iter().map(|(_, bound)| bound).take(limits::CONDITIONS)
}
