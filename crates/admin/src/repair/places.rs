//! The remedies that only a quorum needs: for its votes, and for what single places have lost (rules
//! Q20 and Q21 in `docs/protocol.md`).

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use tidemark_bucket::ObjectKey;
use tidemark_bucket::format::{Manifest, Terms};
use tidemark_places::{Place, Places, Quorum, Unfit};
use tokio::time::Instant;

use super::manifest::successor_of;
use super::terms::follow_any_history;
use super::{Finding, Remedy, announce};
use crate::status::NEXT_TIDE_TIMEOUT;
use crate::verify::{Cure, Damage, History, Problem, Register, WeakSlot, find_weak_slots};
use crate::walk::Walk;
use crate::{Progress, Result, Store};

const MAX_CONCURRENT_WRITES: usize = 64;
const HAS_CHANGED: Remedy = Remedy::Blocked("a running process has changed it meanwhile");
const IS_IN_USE: Remedy = Remedy::Blocked(
    "the database is in use. A compactor replaces this place; otherwise stop every process first",
);
const IS_UNKNOWN: Remedy = Remedy::Blocked(
    "another place is silent, or this one has never been found at this endpoint. If its variables are \
     right, run `tidemark places set` with the same places",
);

/// Ends the `problem` of the votes, by choosing the newest manifest that still has its files.
pub(super) async fn choose_manifest(
    store: &Store,
    quorum: &Quorum,
    problem: Problem,
    act: bool,
    progress: &dyn Progress,
) -> Result<Finding> {
    let register = Register::read(store, quorum).await?;
    let all = register.manifests();
    let remedy = Remedy::Unrepairable("no place has a manifest whose files are all there");
    let mut finding = Finding { problem, remedy, applied: false };
    for &usable in &all {
        if !store.has_all_files(usable).await? {
            continue;
        }
        let is_newest = usable == all[0] && register.leads_to(usable);
        finding.remedy = Remedy::RestoreManifest { generation: usable.generation, is_newest };
        if !act {
            break;
        }
        if !is_newest {
            announce(store, progress, &finding).await?;
        }
        let highest =
            |count: fn(&Manifest) -> u64| all.iter().map(|it| count(it)).fold(0, u64::max);
        let mut new = successor_of(&Manifest {
            generation: highest(|it| it.generation),
            epoch: highest(|it| it.epoch),
            terms: Terms { takeovers: highest(|it| it.terms.takeovers), ..usable.terms.clone() },
            ..Manifest::clone(usable)
        });
        if !is_newest {
            follow_any_history(&mut new);
        }
        let new = Arc::new(new);
        let if_unchanged = |found: Option<&_>| (found == register.last_accepted()).then_some(new);
        finding.applied = quorum.recover(all[0], if_unchanged).await?;
        if !finding.applied {
            finding.remedy = HAS_CHANGED;
        }
        break;
    }
    Ok(finding)
}

/// Lets the places that have gone back count again, if no majority is left without them. Nothing else
/// can be read before that.
pub(super) async fn give_up_silent_place(store: &Store) -> Result<Vec<Finding>> {
    let (mut findings, leaving) = (Vec::new(), store.places().leaving());
    for quorum in store.quorum().into_iter().chain(leaving.as_ref().and_then(Places::quorum)) {
        let finding = |place: &Place| Finding {
            problem: Problem::in_place(place, quorum.mark_key(), Damage::Missing),
            remedy: Remedy::TrustPlace,
            applied: true,
        };
        findings.extend(quorum.refill_to_majority().await?.iter().map(finding));
    }
    Ok(findings)
}

/// Refills a place that has gone back, unless processes are running.
async fn refill_place(store: &Store, quorum: &Quorum, act: bool) -> Result<Option<Finding>> {
    let mut unfit = quorum.unfit_places().await?.into_iter();
    let Some((index, _)) = unfit.find(|(_, unfit)| *unfit == Unfit::GoneBack) else {
        return Ok(None);
    };
    let place = &quorum.places()[index];
    let mut walk = Walk::to_end(store, &mut ()).await?;
    let is_in_use = walk.wait_for_tide(store, &mut (), Instant::now() + NEXT_TIDE_TIMEOUT).await?;
    let applied = act && !is_in_use && !quorum.refill_at_rest().await?.is_empty();
    if applied {
        store.take_back(place);
    }
    let remedy = if is_in_use {
        IS_IN_USE
    } else if act && !applied {
        IS_UNKNOWN
    } else {
        Remedy::RestoreInPlace
    };
    let problem = Problem::in_place(place, quorum.mark_key(), Damage::Missing);
    Ok(Some(Finding { problem, remedy, applied }))
}

/// Gives each place the manifest, the vote and the slots that it has lost.
pub(super) async fn restore_places(
    store: &Store,
    history: &History,
    act: bool,
) -> Result<Vec<Finding>> {
    let Some(quorum) = store.quorum() else { return Ok(Vec::new()) };
    let finding = |problem, applied: bool| {
        let remedy = if act && !applied { HAS_CHANGED } else { Remedy::RestoreInPlace };
        Finding { problem, remedy, applied }
    };
    let mut findings = Vec::from_iter(refill_place(store, quorum, act).await?);
    let register = Register::read(store, quorum).await?;
    let (mut weaknesses, known) = (register.weaknesses(), store.manifest().await?);
    weaknesses.retain(|it| it.key != quorum.mark_key());
    let same = |found: Option<&Arc<Manifest>>| {
        Some(found.unwrap_or(&known).clone()).filter(|it| it.rank() >= known.rank())
    };
    let applied = act && !weaknesses.is_empty() && quorum.recover(&known, same).await?;
    findings.extend(weaknesses.into_iter().map(|it| finding(it, applied)));

    let mend = |WeakSlot { problem, cure, .. }| async move {
        let Some(Cure { place, key, old, new }) = cure else {
            return Result::<_>::Ok(Finding { problem, remedy: Remedy::Unneeded, applied: false });
        };
        // A failed condition may be due to our own earlier attempt.
        let applied = act
            && (place.bucket().swap_or_create(key, new.clone(), old).await?.is_some()
                || place.bucket().get(key).await? == Some(new));
        Ok(finding(problem, applied))
    };
    let (weak, unproven): (Vec<_>, Vec<_>) =
        find_weak_slots(store, history).await?.into_iter().partition(|it| it.is_certain);
    // These may only be on their way, so they are no finding. But one may be the carrier of a saved write.
    let unproven =
        unproven.into_iter().filter(|it| matches!(it.problem.key, ObjectKey::Segment(_)));
    let cures = stream::iter(Vec::from_iter(unproven)).map(mend).buffered(MAX_CONCURRENT_WRITES);
    cures.try_collect::<Vec<_>>().await?;
    let cures = stream::iter(weak).map(mend);
    findings.extend(cures.buffered(MAX_CONCURRENT_WRITES).try_collect::<Vec<_>>().await?);
    Ok(findings)
}
