//! Making a mirror the home (rules M9 to M11 in `docs/protocol.md`).
//!
//! While the old home answers, `moving` stops the database there and copies what the mirror lacks.
//! Nothing is lost. Otherwise `forced` makes a new database of what the mirrors have. Both store the
//! new home's manifest last, so the command can be interrupted and repeated. `final_manifest` says
//! until when a move can be undone instead.
//!
//! `last_place` does as `forced` for a quorum that has lost too many places.
//!
//! No process follows a promotion. Each exits, and finds the new home when it starts again.

mod files;
mod final_manifest;
mod forced;
mod given;
mod last_place;
mod moving;
mod slots;

use tidemark_bucket::format::{Manifest, MirrorManifest, PlaceInfo, PlaceList};
use tidemark_bucket::{Address, Bucket, Nonce, ObjectKey, Revision};
use tidemark_crdt::TideNo;
use tidemark_places::{ANSWER_TIMEOUT, Baseline, Objection, Places, Root};
use tokio::time::timeout;

pub(super) use self::files::{named_files, sizes_in};
use self::final_manifest::{check_is_mirror, check_undo};
use self::forced::{Survivor, find_survivors};
pub use self::given::Given;
use super::examine::unfit;
use crate::change::read_before_change;
use crate::{Error, Progress, Result};

/// The small objects that are copied at once.
pub(super) const COPY_CONCURRENCY: usize = 64;
/// A compactor may change a manifest between this command's read and its swap.
const MAX_ATTEMPTS: usize = 20;

/// What a promotion has done.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Promoted {
    /// The place was the home already.
    AlreadyHome,
    /// The database has moved from this place, with every write.
    Moved(PlaceInfo),
    /// The database has moved from this place again, without what an earlier new home may have saved.
    MovedAgain(PlaceInfo),
    /// The move to this place was undone, and it is no longer a mirror.
    Undone(PlaceInfo),
    /// As [`Self::Undone`], but a mirror may have been promoted meanwhile, and have saved writes.
    UndoneInDoubt(PlaceInfo),
    /// The old home cannot be used, and nothing was changed. The mirrors have this much.
    WouldLose(Salvage),
    /// The place has a new database, with this much of the old one.
    Forced(Salvage),
}

/// What the remaining places have of a database.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Salvage {
    /// Why the old home, or the quorum, cannot be used.
    pub why: String,
    /// The last tide that is known to have counted.
    pub tide: TideNo,
    /// When that tide was cut, by the old home's clock, in seconds since 1970.
    pub time_s: u64,
}

/// What an operator has agreed to.
#[derive(Clone, Copy, Debug)]
pub struct Consent {
    /// The last writes may be given up, if the old home cannot be used.
    pub accepts_loss: bool,
    /// The database did not begin with an import, so a mirror cannot have missed one.
    pub began_empty: bool,
}

/// The mirror that is to become the home.
struct Target<'a> {
    place: &'a PlaceInfo,
    bucket: Bucket,
}

/// What a look at a home leads to.
enum Step {
    Done(Promoted),
    /// The home has moved since, and these are the places.
    Follow(PlaceList),
    /// The home cannot be used, for this reason.
    Force(String),
}

/// Makes `place` the home: a mirror, the last place of a quorum, or a home whose move is to be undone.
/// `places` only makes the clients.
///
/// If the old home cannot be used, this changes nothing without `consent`.
#[crate::boxed]
pub async fn promote(
    places: &Places,
    place: &PlaceInfo,
    given: &Given,
    consent: Consent,
    progress: &dyn Progress,
) -> Result<Promoted> {
    let accept_loss = consent.accepts_loss;
    let target = Target { place, bucket: places.connect(place).map_err(|it| unfit(place, it))? };
    let root = target.read_settled_root(places, given).await?;
    let own = root.database().zip(root.places().cloned());
    let (database, mut list) = own.or_else(|| given.home_for(place)).ok_or_else(|| {
        unfit(
            place,
            "it has no manifest. If a promotion was interrupted, give the old home as --bucket",
        )
    })?;
    if root.database().is_some() {
        given.check(place, database, &list)?;
    }
    match &root {
        Root::Home(manifest) if manifest.places.is_quorum() => {
            return last_place::promote(places, manifest, &target, consent, progress).await;
        }
        Root::Home(manifest) if manifest.places.home.as_ref() == Some(place) => {
            let baseline = Baseline { bucket: &target.bucket, manifest };
            let survey = places.survey(baseline, &list.mirrors).await;
            Objection::refuse(&survey.objections)?;
            // An earlier run may have stopped just before this.
            let manifest = target.bucket.manifest().await?.value;
            target.bucket.store_manifest_copy(&manifest).await?;
            return Ok(Promoted::AlreadyHome);
        }
        Root::Mirror(last) if last.value.is_former_home() && last.value.name == place.name => {
            if let Some((next, abandoned)) = last.value.frozen().zip(list.home.clone()) {
                let undone = check_undo(places, abandoned, next, accept_loss).await?;
                return final_manifest::undo(&target, last, next).await.map(|()| undone);
            }
            list.mirrors.push(place.clone());
        }
        Root::Mirror(it) if !it.value.is_former_home() && list.mirrors.contains(place) => {}
        Root::Missing | Root::Unreadable(..) => {}
        _ if !root.may_be_at(&Address::from(place)) => {
            return Err(unfit(place, "it holds a copy; `tidemark places set` goes on from one"));
        }
        _ => return Err(unfit(place, "it is not a mirror of that name")),
    }

    let (promotion, mirrors) = (
        Promotion { places, target: &target, root: &root, database, accept_loss, progress },
        list.mirrors.clone(),
    );
    loop {
        let old = list.home.clone().ok_or_else(|| unfit(place, "it names no home"))?;
        let why = match promotion.look_at(&old, list.version).await? {
            Step::Done(promoted) => return Ok(promoted),
            Step::Follow(later) => {
                list = later;
                continue;
            }
            Step::Force(why) => format!("the home, {old}, cannot be used: {why}"),
        };
        if root.database().is_none() {
            return Err(unfit(place, format!("it has no manifest, and {why}")));
        }
        let mut survivors = find_survivors(places, database, &mirrors).await;
        // Only another mirror may have heard of a move.
        let later = survivors.iter().filter(|it| it.list.version > list.version);
        match later
            .filter(|it| it.list.iter().any(|it| it == place))
            .max_by_key(|it| it.list.version)
        {
            Some(Survivor { list, snapshots, .. }) if list.is_quorum() => {
                let manifest = snapshots.last().expect("a place of a quorum has a manifest");
                return last_place::promote(places, manifest, &target, consent, progress).await;
            }
            Some(later) if later.list.home.as_ref() != Some(place) => list = later.list.clone(),
            _ => {
                forced::keep_history_of(place, &mut survivors);
                return forced::promote(&survivors, &target, Some(old), why, consent, progress)
                    .await;
            }
        }
    }
}

/// The promotion of a place that is not the home, and not in a quorum.
struct Promotion<'a> {
    places: &'a Places,
    target: &'a Target<'a>,
    /// What the target had when the command began.
    root: &'a Root,
    database: Nonce,
    accept_loss: bool,
    progress: &'a dyn Progress,
}

impl Promotion<'_> {
    /// Moves the database from `old`, which is the home of the list `version`, if it can.
    async fn look_at(&self, old: &PlaceInfo, version: u32) -> Result<Step> {
        let place = self.target.place;
        let home =
            self.places.connect(old).map_err(|it| unfit(old, it))?.for_database(self.database);
        let root = match timeout(ANSWER_TIMEOUT, Root::read_or_final(&home)).await {
            Ok(Ok(root)) if root.database() == Some(self.database) => root,
            Ok(Ok(_)) => {
                return Ok(Step::Force("it no longer has this database's manifest".into()));
            }
            Ok(Err(error)) => return Ok(Step::Force(error.to_string())),
            Err(_) => return Ok(Step::Force(format!("no answer in {ANSWER_TIMEOUT:?}"))),
        };
        match root {
            Root::Mirror(it)
                if it.value.places.home.as_ref() != Some(place) && it.value.frozen().is_some() =>
            {
                let to =
                    it.value.places.home.as_ref().map_or_else(String::new, PlaceInfo::to_string);
                let why = format!(
                    "the home is moving to {to}; promote that, or promote {old} to undo it"
                );
                return Err(unfit(place, why));
            }
            // The target has not heard of an earlier move yet.
            Root::Mirror(it)
                if it.value.places.version > version
                    && it.value.places.home.as_ref() != Some(place) =>
            {
                Box::pin(self.check_move_has_ended(&home, &it.value)).await?;
                return Ok(Step::Follow(it.value.places));
            }
            _ if matches!(self.root, Root::Mirror(it) if it.value.is_former_home()) => {
                return Err(unfit(place, format!("it is a former home, and {old} answers")));
            }
            Root::Mirror(it) if is_mirror_before(&it.value, version) => {
                return Ok(Step::Force("it has gone back to when it was a mirror".into()));
            }
            Root::Home(manifest) if self.is_ahead_of(&home, &manifest).await? => {
                return Ok(Step::Force("it has gone back in time".into()));
            }
            _ => {}
        }
        match self.move_home(old, &home).await {
            Err(Error::Bucket(damage @ tidemark_bucket::Error::Corrupt { .. })) => {
                Ok(Step::Force(damage.to_string()))
            }
            moved => moved.map(Step::Done),
        }
    }

    /// Whether the target has what `home` has lost. Fails if any other place objects to that home.
    async fn is_ahead_of(&self, home: &Bucket, manifest: &Manifest) -> Result<bool> {
        let (Target { place, bucket }, baseline) =
            (self.target, Baseline { bucket: home, manifest });
        if self.root.database().is_none() {
            return Err(unfit(place, "it has been emptied; `tidemark places set` fills it again"));
        }
        let own = baseline.compare(place, bucket, self.root).await?;
        if own.as_ref().is_some_and(Objection::is_ahead) {
            return Ok(true);
        }
        check_is_mirror(manifest, self.target)?;
        let others =
            Vec::from_iter(manifest.places.mirrors.iter().filter(|it| it != place).cloned());
        let survey = self.places.survey(baseline, &others).await;
        Objection::refuse(own.iter().chain(&survey.objections))?;
        Ok(false)
    }
}

impl Target<'_> {
    async fn read_root(&self) -> Result<Root> {
        Root::read(&self.bucket).await.map_err(|error| unfit(self.place, error))
    }

    /// As [`Self::read_root`]. But if the place is the home, no delayed swap of an interrupted command can
    /// change that afterwards.
    async fn read_settled_root(&self, places: &Places, given: &Given) -> Result<Root> {
        let is_home = |it: &Manifest| it.places.home.as_ref() == Some(self.place);
        match self.read_root().await? {
            Root::Home(it) if is_home(&it) => given.check(self.place, it.database, &it.places)?,
            root => return Ok(root),
        }
        // A client halts if such a swap comes first, so this has its own.
        let home = places.connect(self.place)?.into();
        let settled = Box::pin(read_before_change(&home, is_home)).await;
        match self.read_root().await? {
            Root::Home(it) if is_home(&it) => settled.map(|_| Root::Home(it)),
            root => Ok(root),
        }
    }

    /// Replaces the mirror's manifest at `revision` with `manifest`. Returns whether that is there.
    async fn publish(&self, manifest: &Manifest, revision: &Revision) -> Result<bool> {
        self.bucket.swap(ObjectKey::Manifest, manifest.encode(), revision).await?;
        // The swap may have met its own earlier attempt, and a compactor may have followed it.
        let root = Root::read(&self.bucket).await?;
        if !matches!(&root, Root::Home(found) if found.database == manifest.database) {
            return Ok(false);
        }
        self.bucket.for_database(manifest.database).store_manifest_copy(manifest).await?;
        Ok(true)
    }
}

/// Whether `root` is that of a mirror which has not heard of the list `version`.
fn is_mirror_before(root: &MirrorManifest, version: u32) -> bool {
    !root.is_former_home() && root.places.version < version
}

const TOO_SLOW: Error =
    Error::TooSlow("a manifest changes faster than it can be swapped; run this near the buckets");
