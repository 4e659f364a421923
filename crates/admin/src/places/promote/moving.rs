//! Moving the home while it answers (rules M9 and M10 in `docs/protocol.md`).
//!
//! 1. Copy the snapshot's files and the kept tides while the database runs, until few are missing.
//! 2. Swap the old home's manifest for a *final* one, which names the new home. From then on no
//!    manifest is published there, no term begins, and each process that reads it exits.
//! 3. Seal the last term and every live log, so that a paused process can add nothing.
//! 4. Copy the tides and their cuts, the segments that the snapshot lacks, also of retired logs, the
//!    seals, the reports of losses, and the remaining files.
//! 5. Commit the final manifest, and swap the mirror's manifest for the one that it holds.
//!
//! The first gatherer at the new home finds what it would after a crash of every process.
//!
//! After step 3 the old home no longer changes, and the term's seal names a successor that follows
//! from the final manifest. So two commands copy the same bytes, however late one of them is.

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use tidemark_bucket::format::{
    Manifest, MirrorManifest, PlaceInfo, PlaceList, TideHeader, TideId, may_be_seal,
};
use tidemark_bucket::{Bucket, Error as BucketError, ObjectKey, Revision};
use tidemark_places::{ANSWER_TIMEOUT, Root};
use tokio::time::timeout;

use super::files::{copy_loss_reports, copy_missing, named_files};
use super::final_manifest::{check_is_mirror, commit, freeze};
use super::slots::{copy_inputs_of_tides, copy_kept_tides, copy_slot, seal_log, seal_tides};
use super::{
    COPY_CONCURRENCY, MAX_ATTEMPTS, Promoted, Promotion, TOO_SLOW, Target, is_mirror_before,
};
use crate::export::LaterObjects;
use crate::places::examine::unfit;
use crate::stranded::copy_stranded;
use crate::{Error, Result};

/// The database is stopped once a round of copying has found no more than this many files missing.
const FEW_FILES: usize = 8;
const MAX_COPY_ROUNDS: usize = 5;

impl Promotion<'_> {
    /// Moves the database from the place `old`, whose client `home` has never read the manifest.
    pub(super) async fn move_home(&self, old: &PlaceInfo, home: &Bucket) -> Result<Promoted> {
        let Self { places, target, progress, .. } = *self;
        let to = &target.bucket.for_database(self.database);
        for _ in 0..MAX_COPY_ROUNDS {
            let Root::Home(manifest) = Root::read(home).await? else { break };
            check_is_mirror(&manifest, target)?;
            match check_can_move(&places.connect(old)?).await {
                // Another command has stored the final manifest meanwhile.
                Err(Error::Bucket(BucketError::Incompatible(_))) => break,
                checked => checked?,
            }
            copy_kept_tides(home, to, &manifest).await?;
            let files = named_files(&home.into(), &manifest).await?;
            match copy_missing(files, &manifest, &[to, home], to, progress).await {
                Ok(copied) if copied <= FEW_FILES => break,
                Ok(_) => {}
                // A merge has replaced the file meanwhile.
                Err(BucketError::Corrupt { key, .. }) if !matches!(Root::read(home).await?, Root::Home(now) if now.names(key)) =>
                    {}
                Err(error) => return Err(error.into()),
            }
        }

        progress.begin("sealing", None);
        let manifest = freeze(old, home, target).await?;
        match self.finish(old, home, manifest).await {
            Err(Error::Bucket(damage @ BucketError::Corrupt { .. })) if !self.accept_loss => {
                Err(Error::Refused(format!(
                    "{damage}. The database has stopped. Undo that with `tidemark places promote \
                     {old}`, and then run `tidemark repair`"
                )))
            }
            moved => moved,
        }
    }

    /// Steps 3 to 5, which give the target its first `manifest`.
    async fn finish(&self, old: &PlaceInfo, home: &Bucket, manifest: Manifest) -> Result<Promoted> {
        let Self { target, progress, .. } = *self;
        let to = &target.bucket.for_database(self.database);
        let (head, tides) = seal_tides(home, &manifest).await?;
        let logs = head.vector.logs.keys().map(|&log| seal_log(home, &head, log));
        let segments = try_join_all(Vec::from_iter(logs)).await?.concat();
        let (files, sources) = (named_files(&home.into(), &manifest).await?, [to, home]);
        let last_seal = seal_after(&head);
        let mut moved = Promoted::Moved(old.clone());
        for _ in 0..MAX_ATTEMPTS {
            let root = target.read_root().await?;
            if self.has_arrived(&root, &manifest).await? {
                return Ok(moved);
            }
            if may_have_lost_writes(home, to, &root, &manifest, last_seal).await? {
                if !self.accept_loss {
                    return Err(unfit(
                        target.place,
                        format!(
                            "it may have been the home, and has since been emptied or rolled back. Add \
                         --accept-loss to go on from what {old} had when it stopped"
                        ),
                    ));
                }
                moved = Promoted::MovedAgain(old.clone());
            }
            // If the mirror is emptied during the copies, the swap fails.
            let Some(revision) = self.mark_as_mirror(root, old, &manifest).await? else { continue };
            let slots = tides.iter().chain(&segments).map(|&key| copy_slot(home, to, key));
            futures::try_join!(
                stream::iter(Vec::from_iter(slots))
                    .buffer_unordered(COPY_CONCURRENCY)
                    .try_collect::<()>(),
                copy_missing(files.clone(), &manifest, &sources, to, progress),
                copy_kept_tides(home, to, &manifest),
                copy_inputs_of_tides(home, to, &manifest, &head),
                copy_loss_reports(home, to),
                copy_stranded(std::slice::from_ref(home), to, &manifest, &head),
            )?;
            commit(old, home, &manifest).await?;
            if target.publish(&manifest, &revision).await? {
                return Ok(moved);
            }
        }
        Err(TOO_SLOW)
    }

    /// Fails if the move from the `former` home, which has the final manifest `last`, lacks only its last
    /// step. The new home is then still a mirror, as it is after a rollback, but nothing need be lost.
    pub(super) async fn check_move_has_ended(
        &self,
        former: &Bucket,
        last: &MirrorManifest,
    ) -> Result<()> {
        let next = last.snapshot.as_ref().filter(|_| last.is_former_home());
        let Some((next, new)) = next.zip(last.places.home.as_ref()) else { return Ok(()) };
        let to = self.places.connect(new).map_err(|it| unfit(new, it))?.for_database(self.database);
        let Ok(Ok(root)) = timeout(ANSWER_TIMEOUT, Root::read(&to)).await else { return Ok(()) };
        if matches!(&root, Root::Mirror(it) if is_mirror_before(&it.value, next.places.version)) {
            let (head, _) = seal_tides(former, next).await?;
            if !may_have_lost_writes(former, &to, &root, next, seal_after(&head)).await? {
                let why = format!("the home is moving to {new}; promote that to finish the move");
                return Err(unfit(self.target.place, why));
            }
        }
        Ok(())
    }

    /// Whether the target, which has `root`, has been given `manifest`. Fails if it can never get it.
    async fn has_arrived(&self, root: &Root, manifest: &Manifest) -> Result<bool> {
        let refuse = |why| Err(unfit(self.target.place, why));
        match root {
            _ if root.database().is_some_and(|id| id != self.database) => refuse(
                "it holds another database, as after a forced promotion. The old home has stopped; \
                 promote that with --accept-loss to go on there",
            ),
            Root::Home(it) if it.places.version >= manifest.places.version => Ok(true),
            Root::Home(_) => refuse("it holds a copy of the old home"),
            Root::Mirror(it) => Ok(it.value.is_former_home()),
            _ if self.target.bucket.databases_with_manifest_copy().await?.is_empty() => Ok(false),
            _ => refuse("it has been the home, and has lost its manifest; run `tidemark repair`"),
        }
    }

    /// The revision of the target's `root`, which is first stored if it is missing or damaged.
    async fn mark_as_mirror(
        &self,
        root: Root,
        old: &PlaceInfo,
        next: &Manifest,
    ) -> Result<Option<Revision>> {
        let damaged = match root {
            Root::Mirror(it) => return Ok(Some(it.revision)),
            Root::Unreadable(revision, _) => Some(revision),
            Root::Home(_) | Root::Missing => None,
        };
        let Target { place, bucket } = self.target;
        let mirrors = [&next.places.mirrors[..], &[(*place).clone()]].concat();
        let (version, home) = (next.places.version - 1, Some(old.clone()));
        let places = PlaceList { version, home, mirrors, ..PlaceList::default() };
        let (database, name) = (self.database, place.name.clone());
        let marker = MirrorManifest { database, name, places, snapshot: None };
        Ok(bucket.swap_or_create(ObjectKey::Manifest, marker.encode(), damaged).await?)
    }
}

fn seal_after(last: &TideHeader) -> ObjectKey {
    TideId { tide: last.tide + 1, ..last.id() }.key()
}

/// Whether the target `to`, which has `root`, may have been the home of `next` and has forgotten that.
/// It gets the `last_seal` of the old home before the commit.
async fn may_have_lost_writes(
    home: &Bucket,
    to: &Bucket,
    root: &Root,
    next: &Manifest,
    last_seal: ObjectKey,
) -> Result<bool> {
    // A rival may commit at any time, so the seal is read last.
    let is_frozen =
        matches!(Root::read(home).await?, Root::Mirror(it) if it.value.frozen().is_some());
    let is_committed = match root {
        Root::Mirror(_) => home.head(ObjectKey::ManifestCopy(next.generation)).await?.is_some(),
        _ => !is_frozen,
    };
    Ok(is_committed && !to.head(last_seal).await?.is_some_and(may_be_seal))
}

/// Fails if the database has damage that only `repair` at the old home can get past.
async fn check_can_move(home: &Bucket) -> Result<()> {
    let walk = Box::pin(LaterObjects::walk_to_proven_end(&home.into())).await?;
    if walk.problem().is_some() || !walk.head.damaged_logs.is_empty() {
        return Err(Error::BadPlaces("the home has damaged objects; run `tidemark repair`".into()));
    }
    Ok(home.require_listed_copies().await?)
}
