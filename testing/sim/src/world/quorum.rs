//! What only a quorum has: regions that are lost for good, and three buckets to keep clean.

use std::time::Duration;

use tidemark_bucket::ObjectKey;

use super::{Node, World};
use crate::{Promise, Region, Violation};

impl World {
    /// Destroys the bucket and the nodes in `region`, and returns the world that is left.
    pub fn destroy_region(&self, region: Region) -> Self {
        self.bucket(region).destroy(self.rng().chance(0.5));
        self.nodes().filter(|node| node.region() == region).for_each(Node::destroy);
        let rest =
            |nodes: &[Node]| nodes.iter().filter(|it| it.region() != region).cloned().collect();
        Self { replicas: rest(&self.replicas), compactors: rest(&self.compactors), ..self.clone() }
    }

    /// Checks that within `limit` each place that is left has the snapshot, and none of the garbage
    /// that it has now. The snapshot must have stopped changing.
    pub(super) async fn places_recover_within(&self, limit: Duration) -> Result<(), Violation> {
        let places = Region::ALL.into_iter().filter(|&it| !self.bucket(it).is_destroyed());
        let mut suspects = Vec::from_iter(places.map(|it| (it, self.bucket(it).objects())));
        let are_clean = || {
            suspects.iter_mut().try_for_each(|(region, keys)| {
                let (manifest, objects) =
                    (self.manifest(), self.bucket(*region).network.objects.lock().clone());
                let is_missing = |key, size| objects.size_of(key) != Some(size);
                if let Some(file) = manifest.files().find(|it| is_missing(it.key(), it.size())) {
                    return Err(format!("{region:?} lacks {}", file.key()));
                }
                keys.retain(|&key| objects.contains(key));
                let garbage =
                    keys.iter().find(|&&key| !self.may_stay_in_quorum(key, objects.is_seal(key)));
                garbage.map_or(Ok(()), |key| Err(format!("{key} is still in {region:?}")))
            })
        };
        self.within(limit, Promise::Bounded, are_clean).await
    }

    fn may_stay_in_quorum(&self, key: ObjectKey, is_seal: bool) -> bool {
        match key {
            ObjectKey::Manifest | ObjectKey::Vote(_) | ObjectKey::Scratch(_) => true,
            ObjectKey::WholeSnapshot => true,
            ObjectKey::Mark(list) => self.manifest().places.may_use(list),
            ObjectKey::Twin(original) => self.may_stay_in_quorum(original.key(), is_seal),
            ObjectKey::Tide(..) | ObjectKey::TideCopy(..) => is_seal,
            // These few are left from the time when the place was the home.
            ObjectKey::NewestCopy | ObjectKey::GenerationMark(_) => !self.plan().quorum,
            ObjectKey::SavedMark(log) => !self.newest_tide().vector.is_retired(log),
            ObjectKey::File(_) => self.context.oracle.lock().keeps(key),
            // The owner does not wait for a silent place when it deletes its seals.
            ObjectKey::Segment(at) if is_seal => self.newest_tide().vector.is_retired(at.log),
            ObjectKey::Segment(at) => {
                // Nobody can tell what a destroyed place has had.
                let may_have = |region, key: ObjectKey| {
                    let bucket = self.bucket(region);
                    bucket.network.objects.lock().has_entry(key) || bucket.is_destroyed()
                };
                let has =
                    |at| Region::ALL.into_iter().any(|it| may_have(it, ObjectKey::Segment(at)));
                self.context.oracle.lock().may_leave_segment(at, has)
            }
            ObjectKey::LossReport(_) => true,
            _ => false,
        }
    }
}
