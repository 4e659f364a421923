//! The write that gives counters their first value, and asking whether it has been made.
//!
//! Its key, its conditions and its operations follow from the file alone. So every run sends the very
//! same request, and the replica repeats the answer that the first one got.

use tidemark_client::{Client, Code, Condition, Pull, Row, RowId, WriteError, WriteOptions};
use tidemark_crdt::{Change, TideNo, limits};

use crate::ops::{Ops, addend, encode};
use crate::{Error, live};

/// What has become of a first write, in this run or another.
pub(super) enum First {
    /// It is saved in this tide.
    Saved(TideNo),
    /// It was not saved, and its key is used up.
    Refused,
    /// Its rows changed too often for it to be judged.
    Contended,
}

/// Makes a write of at most 16 rows, unless one of its counters exists.
pub(super) async fn write_first(client: &mut Client, ops: &Ops, key: &str) -> Result<First, Error> {
    let (found, _) = live::read(client, &ops.ids()).await?;
    match existing_counter(&ops.rows, &found) {
        Some(_) => ask(client, ops, key, &found).await,
        None => send(client, ops, key).await,
    }
}

/// Uses up the write's key, if this run is about to give one of its counters a value in another way.
/// The write may still be on its way, and no condition tells a counter that is back at zero from none.
pub(super) async fn cancel_first(client: &mut Client, ops: &Ops, key: String) -> Result<(), Error> {
    let (found, _) = live::read(client, &ops.ids()).await?;
    let lacks_counter = ops.rows.iter().zip(&found).any(|((_, changes), row)| {
        let mut fields = changes.iter().filter_map(addend);
        fields.any(|(field, _)| row.as_ref().is_none_or(|row| !row.counters.contains_key(field)))
    });
    if lacks_counter {
        probe(client, &ops.ids(), Some(key)).await?;
    }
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

/// Asks for the answer to a write whose rows were `found` with a counter.
pub(super) async fn ask(
    client: &mut Client,
    ops: &Ops,
    key: &str,
    found: &[Option<Row>],
) -> Result<First, Error> {
    // Counters at zero would let the write through, so it is then sent only if its key is used. That
    // alone shows nothing, since a refusal uses up a key too.
    let would_pass = bounds(ops).all(|bound| bound.holds(found));
    if would_pass && !probe(client, &ops.ids(), Some(key.into())).await? {
        return Ok(First::Refused);
    }
    send(client, ops, key).await
}

async fn send(client: &mut Client, ops: &Ops, key: &str) -> Result<First, Error> {
    let only_if = Some(bounds(ops).map(|bound| bound.condition(ops)).collect());
    let how = WriteOptions { key: Some(key.into()), only_if, ..WriteOptions::default() };
    match client.write_with(encode(&ops.rows), how).await {
        Ok(saved) => Ok(First::Saved(saved.seq)),
        Err(failure) => match cause(&failure).and_then(|it| it.code()) {
            Some(Code::ConditionFailed | Code::KeyReused) => Ok(First::Refused),
            Some(Code::Contended) => Ok(First::Contended),
            _ => Err(failure.into()),
        },
    }
}

/// Sends a write whose conditions contradict each other. Returns whether another request has used
/// `key`. A limited token's key belongs to the `rows`, so they must be those of that request.
pub(super) async fn probe(
    client: &mut Client,
    rows: &[RowId],
    key: Option<String>,
) -> Result<bool, Error> {
    let only_if = Some(vec![rows[0].exists(), rows[0].is_missing()]);
    let how = WriteOptions { key, only_if, pull: Pull::None, ..WriteOptions::default() };
    let failure = match client.write_with(rows.iter().map(|row| row.unset("none")), how).await {
        Ok(_) => return Err(Error::InDoubt("the replica does not test conditions".into())),
        Err(failure) => failure,
    };
    let Some(why) = cause(&failure) else { return Err(failure.into()) };
    match why.code() {
        Some(Code::KeyReused) => Ok(true),
        // A replica tests the token and looks for a receipt before it tests conditions.
        Some(Code::ConditionFailed | Code::Contended) => Ok(false),
        _ => Err(why.clone().into()),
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
