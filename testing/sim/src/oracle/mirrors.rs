//! What a process may store in a mirror, and delete there.
//!
//! A mirror's faults excuse nothing, so the rest of the oracle never hears of them. This part keeps
//! its own record, which outlasts a rollback of the home.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use tidemark_bucket::format::{Entry, Manifest, MirrorManifest, Tide};
use tidemark_bucket::{FileName, ObjectKey};
use xxhash_rust::xxh3::xxh3_64;

use super::{Violation, bail, ensure};
use crate::Region;
use crate::machine::Process;
use crate::world::OPERATOR;

#[derive(Default)]
pub(crate) struct MirrorOracle {
    /// The hash of the first bytes that the home had under each file's name.
    files: BTreeMap<FileName, u64>,
    /// The hash of each manifest that the home has had.
    manifests: BTreeSet<u64>,
    /// The files that each mirror has had at some time.
    copies: BTreeSet<(Region, FileName)>,
    /// The mirrors to which an operator may copy anything, since they are to become the home.
    promoted: BTreeSet<Region>,
    /// Nothing that lands in these counts any more.
    former_homes: BTreeSet<Region>,
}

impl MirrorOracle {
    pub fn expect_promotion_of(&mut self, region: Region) {
        self.promoted.insert(region);
    }

    pub fn home_has_left(&mut self, region: Region) {
        self.former_homes.insert(region);
    }

    pub fn stored_at_home(&mut self, key: ObjectKey, bytes: &Bytes) -> Result<(), Violation> {
        match key {
            ObjectKey::Manifest => _ = self.manifests.insert(xxh3_64(bytes)),
            ObjectKey::File(name) | ObjectKey::FileTwin(name) => {
                let hash = xxh3_64(bytes);
                let first = *self.files.entry(name).or_insert(hash);
                ensure!(first == hash, Loss, "{key} was stored again with other bytes");
            }
            _ => {}
        }
        Ok(())
    }

    /// Checks and records that `sender` has stored `bytes` in the mirror in `region`.
    pub fn stored(
        &mut self,
        region: Region,
        key: ObjectKey,
        bytes: &Bytes,
        sender: &Process,
    ) -> Result<(), Violation> {
        match key {
            _ if self.former_homes.contains(&region) => Ok(()),
            ObjectKey::File(name) => {
                let is_copy = self.files.get(&name) == Some(&xxh3_64(bytes));
                ensure!(is_copy, Loss, "{region:?} was given a {key} that the home never had");
                self.copies.insert((region, name));
                Ok(())
            }
            ObjectKey::Manifest => match MirrorManifest::decode(bytes) {
                Ok(root) => root.snapshot.map_or(Ok(()), |it| self.check_snapshot(region, &it)),
                Err(error) => bail!(Manifest, "{region:?} was given no mirror's manifest: {error}"),
            },
            _ if &*sender.name == OPERATOR && self.promoted.contains(&region) => Ok(()),
            ObjectKey::Tide(..) => {
                let is_tide = Tide::decode(key, bytes.clone()).is_ok();
                ensure!(is_tide, Tides, "{region:?} was given a {key} that is no tide");
                Ok(())
            }
            ObjectKey::Scratch(_) => Ok(()),
            // A move to a quorum stores its marks before it begins.
            _ if matches!(key.original(), ObjectKey::Mark(_)) && &*sender.name == OPERATOR => {
                Ok(())
            }
            _ => bail!(Bounded, "{key} was stored in the mirror {region:?}"),
        }
    }

    fn check_snapshot(&self, region: Region, snapshot: &Manifest) -> Result<(), Violation> {
        let was_published = self.manifests.contains(&xxh3_64(&snapshot.encode()));
        ensure!(was_published, Manifest, "{region:?} has a manifest that the home never had");
        let absent = snapshot.files().find(|file| !self.copies.contains(&(region, file.name)));
        let absent = absent.map(|file| file.key());
        ensure!(absent.is_none(), Manifest, "{region:?} names {absent:?}, which it never had");
        Ok(())
    }

    /// Checks that `keys` could be deleted from a mirror, by what the oracle of the `home` knows.
    pub fn deleted(
        &self,
        region: Region,
        keys: &[ObjectKey],
        home: &super::Oracle,
    ) -> Result<(), Violation> {
        if self.former_homes.contains(&region) {
            return Ok(());
        }
        let is_unfolded =
            |key| matches!(key, ObjectKey::Tide(_, it) if it > home.manifest().header.tide);
        let is_needed = |key| key == ObjectKey::Manifest || home.keeps(key) || is_unfolded(key);
        let needed = keys.iter().find(|&&key| is_needed(key));
        ensure!(needed.is_none(), Manifest, "{needed:?} was deleted from {region:?} while needed");
        Ok(())
    }
}
