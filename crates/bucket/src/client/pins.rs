//! The pins that this process has read, so that their files are looked after as the snapshot's are
//! (rule H5 in `docs/protocol.md`).
//!
//! A pin is known for as long as someone holds its manifest. The sweeper holds them all.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use crate::format::{File, Manifest, Pin};
use crate::{Bucket, FileName, ObjectKey};

#[derive(Default)]
pub(super) struct HeldPins(Mutex<BTreeMap<FileName, Weak<Manifest>>>);

impl Bucket {
    /// Notes that `pin` holds `pinned`. Returns the copy that all its readers share.
    pub fn hold_pin(&self, pin: &Pin, pinned: Manifest) -> Arc<Manifest> {
        let mut held = self.database.held_pins.0.lock();
        held.retain(|_, it| it.strong_count() > 0);
        let entry = held.entry(pin.file.name).or_default();
        let pinned = entry.upgrade().unwrap_or_else(|| pinned.into());
        *entry = Arc::downgrade(&pinned);
        pinned
    }

    /// The manifest in `pin`, if this process has it in memory.
    pub fn held_pin(&self, pin: &Pin) -> Option<Arc<Manifest>> {
        self.database.held_pins.0.lock().get(&pin.file.name)?.upgrade()
    }

    /// Every file that `manifest` names, by itself or through a pin that is held. Each comes once.
    pub fn named_files(&self, manifest: &Manifest) -> Vec<File> {
        let pins = self.pins_of(manifest);
        let pinned = pins.iter().flat_map(|(pin, pinned)| manifest.history.kept_by(pin, pinned));
        let mut seen = std::collections::BTreeSet::new();
        manifest.all_files().chain(pinned).filter(|file| seen.insert(file.name)).cloned().collect()
    }

    /// The one of [`Self::named_files`] that `key` is, or is the twin of.
    pub fn named_file(&self, manifest: &Manifest, key: ObjectKey) -> Option<File> {
        let is_it = |file: &&File| file.name.keys().contains(&key);
        manifest.all_files().find(is_it).cloned().or_else(|| {
            let find = |(pin, pinned): &(&Pin, Arc<Manifest>)| {
                manifest.history.kept_by(pin, pinned).find(is_it).cloned()
            };
            self.pins_of(manifest).iter().find_map(find)
        })
    }

    fn pins_of<'a>(&self, manifest: &'a Manifest) -> Vec<(&'a Pin, Arc<Manifest>)> {
        manifest.history.pins.iter().filter_map(|pin| Some((pin, self.held_pin(pin)?))).collect()
    }
}
