//! `tidemark export --format parquet`

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use tidemark_admin::export::Rows;
use tidemark_admin::user_file::NewFile;
use tidemark_admin::{Progress, Selection};
use tidemark_crdt::TideNo;
use tidemark_formats::ParquetTable;

/// Writes `rows`, which are those of `selection`, to the file `to`. Returns how many they are, and their tide.
pub async fn export(
    rows: impl Future<Output = tidemark_admin::Result<Rows>>,
    selection: &Selection,
    to: &Path,
    temp: &Path,
    bar: Arc<dyn Progress>,
) -> Result<(u64, TideNo)> {
    let failure = || format!("cannot write {}", to.display());
    let mut file = NewFile::create(to).with_context(failure)?;
    let mut rows = rows.await?;
    let (mut table, mut count) = (ParquetTable::new(temp).with_context(failure)?, 0);
    bar.begin("writing", None);
    while let Some(row) = rows.next().await? {
        table.push(&row).with_context(failure)?;
        count += 1;
    }
    selection.check_found(count)?;
    table.write(&mut file).and_then(|()| file.finish()).with_context(failure)?;
    Ok((count, rows.tide))
}
