//! The remedies that only a quorum needs: for its votes, and for what single places have lost (rules
//! Q20 and Q21 in `docs/protocol.md`).

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use tidemark_bucket::format::{Manifest, Terms};
use tidemark_places::{Place, Quorum};

use super::manifest::successor_of;
use super::{Finding, Remedy, announce};
use crate::verify::{Cure, Damage, History, Problem, Register, WeakSlot, find_weak_slots};
use crate::{Progress, Result, Store};

const MAX_CONCURRENT_WRITES: usize = 64;
const HAS_CHANGED: Remedy = Remedy::Blocked("a running process has changed it meanwhile");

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
        let new = Arc::new(successor_of(&Manifest {
            generation: highest(|it| it.generation),
            epoch: highest(|it| it.epoch),
            terms: Terms { takeovers: highest(|it| it.terms.takeovers), ..usable.terms.clone() },
            ..Manifest::clone(usable)
        }));
        let if_unchanged = |found: Option<&_>| (found == register.last_accepted()).then_some(new);
        finding.applied = quorum.recover(all[0], if_unchanged).await?;
        if !finding.applied {
            finding.remedy = HAS_CHANGED;
        }
        break;
    }
    Ok(finding)
}

/// Lets a place that has gone back count again, although another does not answer. Nothing else can be
/// read before that.
pub(super) async fn give_up_silent_place(store: &Store) -> Result<Vec<Finding>> {
    let Some(quorum) = store.quorum() else { return Ok(Vec::new()) };
    let key = quorum.mark_key();
    let finding = |place: &Place| Finding {
        problem: Problem::in_place(place, key, Damage::Missing),
        remedy: Remedy::TrustPlace,
        applied: true,
    };
    Ok(quorum.catch_up_without_third().await?.iter().map(finding).collect())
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
    let register = Register::read(store, quorum).await?;
    let (weaknesses, known) = (register.weaknesses(), store.manifest().await?);
    let same = |found: Option<&Arc<Manifest>>| {
        Some(found.unwrap_or(&known).clone()).filter(|it| it.rank() >= known.rank())
    };
    let applied = act && !weaknesses.is_empty() && quorum.recover(&known, same).await?;
    if applied {
        quorum.catch_up().await?;
    }
    let mut findings = Vec::from_iter(weaknesses.into_iter().map(|it| finding(it, applied)));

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
    let mut weak = find_weak_slots(store, history).await?;
    weak.retain(|it| it.is_certain);
    let cures = stream::iter(weak).map(mend);
    findings.extend(cures.buffered(MAX_CONCURRENT_WRITES).try_collect::<Vec<_>>().await?);
    Ok(findings)
}
