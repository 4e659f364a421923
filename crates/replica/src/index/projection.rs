//! Reading the indexed registers of rows, whatever the size of the rest.

use tidemark_bucket::Result;
use tidemark_bucket::sst::Joined;
use tidemark_crdt::{ElementKey, Row, RowKey, Text, TideNo};
use tidemark_index::RecentRows;

use crate::cache::View;

/// The tombstone of `joined`, and its registers `fields`, which must ascend.
pub(super) async fn project(joined: Joined, fields: &[Text]) -> Result<Row> {
    if let Some(row) = joined.whole() {
        return Ok(row.projected(fields));
    }
    let mut row = Row::of_tombstone(joined.tombstone());
    for field in fields {
        let key = ElementKey { field: field.clone(), ..ElementKey::MIN };
        let chunk = Box::pin(joined.duplicate().read_from(key.clone()).next()).await?;
        if let Some(element) =
            chunk.and_then(|it| it.row.into_elements().find(|it| *it.key() == key))
        {
            row.push(element);
        }
    }
    Ok(row)
}

/// The rows `keys` at the end of `tide`, projected on `fields`, each with whether it was `recent`.
/// The others are read from `view`.
pub(crate) async fn projected_rows(
    recent: &RecentRows,
    (view, tide): (&View, TideNo),
    keys: &[&RowKey],
    fields: &[Text],
) -> Result<Vec<(Row, bool)>> {
    let cached: Vec<_> = keys.iter().map(|key| recent.get(key, tide)).collect();
    let missing = keys.iter().zip(&cached).filter(|(_, row)| row.is_none());
    let missing: Vec<_> = missing.map(|(key, _)| *key).collect();
    let mut fetched = view.all_joined(&missing).await?.into_iter();
    let mut rows = Vec::with_capacity(keys.len());
    for row in cached {
        rows.push(match row {
            Some(row) => (row, true),
            None => (project(fetched.next().expect("it was missing"), fields).await?, false),
        });
    }
    Ok(rows)
}
