//! The mirrors' part of `verify` and `repair`: reading every file of every mirror.
//!
//! Nothing that is found here is a loss, since the home has each of these files.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use tidemark_bucket::Result;
use tidemark_bucket::format::File;
use tidemark_places::{Mirror, Places};

use crate::Progress;
use crate::mirrors::Contents;
use crate::verify::{Damage, Problem};

/// Each check holds a whole file in memory.
const MAX_CONCURRENT_FILES: usize = 8;

/// What was found in one mirror.
#[derive(Clone, Debug, Default)]
pub struct MirrorReport {
    /// The snapshot's files that the mirror has intact.
    pub intact: usize,
    /// The files that are newer than the mirror's own snapshot, and have not been copied yet.
    pub pending: usize,
    /// The files that are damaged or missing.
    pub problems: Vec<Problem>,
    /// How many of those have now been copied again.
    pub restored: usize,
}

/// Checks each mirror's copy of the snapshot, and copies bad files again if it should `restore` them.
/// Returns each mirror's name with its report.
pub async fn check_mirrors(
    places: &Places,
    restore: bool,
    progress: &dyn Progress,
) -> Vec<(String, Result<MirrorReport>)> {
    let mut reports = Vec::new();
    for mirror in places.mirrors().iter() {
        reports.push((mirror.name().into(), check_mirror(places, mirror, restore, progress).await));
    }
    reports
}

async fn check_mirror(
    places: &Places,
    mirror: &Arc<Mirror>,
    restore: bool,
    progress: &dyn Progress,
) -> Result<MirrorReport> {
    let own = Contents::read(mirror).await?.snapshot;
    let files = Vec::from_iter(places.home().manifest().await?.value.files().cloned());
    progress.begin("mirror", Some(files.iter().map(File::size).sum()));
    let check = |file| places.env().spawn(check_file(mirror.clone(), file));
    // The newest files are the first to be replaced.
    let checks = stream::iter(files.into_iter().rev()).map(check).buffered(MAX_CONCURRENT_FILES);
    let checked: Vec<_> =
        checks.inspect_ok(|it| progress.advance(it.0.size())).try_collect().await?;

    let (later, mut report) = (places.home().manifest().await?.value, MirrorReport::default());
    for (file, damage) in checked {
        match damage {
            None => report.intact += 1,
            Some(_) if !later.names(file.key()) => {}
            Some(Damage::Missing) if own.as_ref().is_some_and(|own| !own.names(file.key())) => {
                report.pending += 1;
            }
            Some(damage) => {
                let database = Some(later.database);
                report.problems.push(Problem { database, ..Problem::new(file.key(), damage) });
                report.restored += usize::from(restore && places.copy_to(mirror, &file).await?);
            }
        }
    }
    Ok(report)
}

async fn check_file(mirror: Arc<Mirror>, file: File) -> Result<(File, Option<Damage>)> {
    let damage = match mirror.bucket()?.get_file(&file, file.key()).await? {
        Some(found) => {
            found.checked.err().map(|_| Damage::Corrupt("it fails its checksums".into()))
        }
        None => Some(Damage::Missing),
    };
    Ok((file, damage))
}
