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
/// The others are read from `view`, a large one only when its future is awaited.
pub(crate) async fn projected_rows<'a>(
    recent: &RecentRows,
    (view, tide): (&View, TideNo),
    keys: &[&RowKey],
    fields: &'a [Text],
) -> Result<impl Iterator<Item = impl Future<Output = Result<(Row, bool)>> + use<'a>> + use<'a>> {
    let cached: Vec<_> = keys.iter().map(|key| recent.get(key, tide)).collect();
    let missing = keys.iter().zip(&cached).filter(|(_, row)| row.is_none());
    let missing: Vec<_> = missing.map(|(key, _)| *key).collect();
    let mut fetched = view.all_joined(&missing).await?.into_iter();
    Ok(cached.into_iter().map(move |row| {
        let found = row.ok_or_else(|| fetched.next().expect("it was missing"));
        async move {
            match found {
                Ok(row) => Ok((row, true)),
                Err(joined) => Ok((project(joined, fields).await?, false)),
            }
        }
    }))
}
