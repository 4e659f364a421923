//! The bucket's own failures: damaged objects and lost ones.

use bytes::Bytes;
use tidemark_bucket::ObjectKey;

use super::{Damage, Network, Objects};
use crate::machine::Process;

impl Network {
    /// Damages a stored object, as a failing disk in the store would.
    pub fn damage(&self, key: ObjectKey, damage: Damage) {
        if let Some(object) = self.objects.lock().0.get_mut(&key) {
            tracing::info!("FAULT: {key}{} suffers a {damage:?}", self.suffix());
            let mut pristine = self.pristine.lock();
            let before = pristine.entry(key).or_insert_with(|| object.clone());
            // A place of a quorum may have got a seal in place of what was damaged earlier.
            if !self.is_home() && before.tag != object.tag {
                before.clone_from(object);
            }
            damage.inject(&mut object.bytes, &self.rng);
        }
    }

    /// Damages a stored object so that no healing undoes it.
    pub fn damage_for_good(&self, key: ObjectKey, damage: Damage) {
        self.damage(key, damage);
        self.pristine.lock().remove(&key);
    }

    /// Whether `key` is a snapshot file or a twin, and the bucket holds the same bytes for both.
    pub fn has_equal_twin(&self, key: ObjectKey) -> bool {
        let (ObjectKey::File(name) | ObjectKey::FileTwin(name)) = key else { return false };
        let objects = self.objects.lock();
        let [file, twin] = name.keys().map(|key| objects.0.get(&key).map(|it| &it.bytes));
        file.is_some() && file == twin
    }

    /// Undoes the damage that nobody has repaired or swept.
    pub fn restore(&self) {
        let mut objects = self.objects.lock();
        for (key, pristine) in std::mem::take(&mut *self.pristine.lock()) {
            if let Some(object) = objects.0.get_mut(&key).filter(|it| it.tag == pristine.tag) {
                tracing::info!("{key}{} is restored", self.suffix());
                *object = pristine;
            }
        }
    }

    /// Removes an object that nobody has deleted.
    pub fn lose(&self, key: ObjectKey) {
        let Some(object) = self.objects.lock().0.remove(&key) else { return };
        tracing::info!("FAULT: {key}{} is lost", self.suffix());
        self.lost.lock().insert(key, object);
        if self.is_home() {
            self.oracle.lock().lost(key);
        }
    }

    /// Loses the manifest, and leaves that of `old` in its place.
    pub fn replace_manifest(&self, old: &Objects) {
        self.lose(ObjectKey::Manifest);
        self.replace(ObjectKey::Manifest, old);
    }

    /// Stores `key` as it is in `old`.
    pub fn replace(&self, key: ObjectKey, old: &Objects) {
        self.objects.lock().0.insert(key, old.0[&key].clone());
    }

    /// Undoes the loss of a slot of the tides whose copy was lost too, if `sender` may still be
    /// competing for that slot.
    ///
    /// Those two objects are all that stops a rival who decided long ago to write there. No
    /// protocol survives losing both at that moment, so the simulator does not inject that fault.
    pub(super) fn spare_contested_slot(&self, key: ObjectKey, bytes: &Bytes, sender: &Process) {
        if self.oracle.lock().is_contested_double_loss(key, bytes, sender) {
            self.put_back(key);
        }
    }

    /// Puts a lost object back, as from a versioned bucket.
    pub fn put_back(&self, key: ObjectKey) {
        tracing::info!("{key} is put back");
        let object = self.lost.lock().remove(&key).expect("only what was lost is put back");
        self.objects.lock().0.insert(key, object);
        self.oracle.lock().found(key);
    }
}
