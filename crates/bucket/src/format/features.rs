//! Feature flags for the stored format, which allow rolling upgrades.
//!
//! A feature is a change to the stored objects that an older program must not ignore. No process
//! uses one until the manifest has it switched on, and every object names the features that its
//! reader needs. A process that lacks one of them stops with [`Error::Incompatible`].

use std::fmt;
use std::sync::atomic::{AtomicBool, Ordering};

use serde::{Deserialize, Serialize};

use super::VERSION;
use crate::{Error, ObjectKey, Result};

static KNOWS_TEST: AtomicBool = AtomicBool::new(false);

/// A set of format features, one bit each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Features(pub u64);

impl Features {
    /// No feature.
    pub const NONE: Self = Self(0);
    /// Format 4 or later. Bit 0 belonged to format 3.
    pub const FORMAT_4: Self = Self(1 << 1);
    /// The database's places are a quorum, and none of them is the home.
    pub const QUORUM: Self = Self(1 << 2);
    /// A write may store copies of its receipt, under aliases of its key.
    pub const RECEIPT_COPIES: Self = Self(1 << 3);
    /// A receipt's checksum covers the value of each decimal number, and not its text.
    pub const DECIMALS_BY_VALUE: Self = Self(1 << 6);
    /// Format 5. Only `tidemark upgrade` uses a database that lacks this, and no process that lacks
    /// it can run beside one that has it.
    pub const FORMAT_5: Self = Self(1 << 7);
    /// Changes nothing in the format. Only tests of upgrades switch it on.
    pub const TEST: Self = Self(1 << 63);
    /// The features that this version of the program implements.
    const IMPLEMENTED: Self = Self(
        Self::FORMAT_4.0
            | Self::QUORUM.0
            | Self::RECEIPT_COPIES.0
            | Self::DECIMALS_BY_VALUE.0
            | Self::FORMAT_5.0,
    );

    /// The features that this process understands.
    pub fn known() -> Self {
        let test = if KNOWS_TEST.load(Ordering::Relaxed) { Self::TEST } else { Self::NONE };
        Self::IMPLEMENTED.union(test)
    }

    /// The features that `init` and `upgrade` switch on in any database.
    pub fn usual() -> Self {
        Self::known().without(Self::QUORUM)
    }

    /// Makes this process understand [`Self::TEST`], so that it can act as a later version. Call
    /// this before anything else uses a bucket.
    pub fn understand_test_feature() {
        KNOWS_TEST.store(true, Ordering::Relaxed);
    }

    /// The format of a database or process with these features, unless that is the present one.
    pub fn earlier_format(self) -> Option<u8> {
        let earlier = if self.contains(Self::FORMAT_4) { 4 } else { 3 };
        (!self.contains(Self::FORMAT_5)).then_some(earlier)
    }

    /// Fails if a database with these features must be upgraded before it is used.
    pub fn require_present_format(self) -> Result<()> {
        let Some(format) = self.earlier_format() else { return Ok(()) };
        Err(Error::Incompatible(format!(
            "this database has format {format}, and this version needs format {VERSION}; stop its \
             replicas and compactors, and run `tidemark upgrade` with this version"
        )))
    }

    /// Whether every feature of `other` is in this set.
    pub fn contains(self, other: Self) -> bool {
        other.without(self) == Self::NONE
    }

    /// The features of either set.
    pub fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    /// The features of this set that `other` lacks.
    pub fn without(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    /// Fails unless this program can read the object at `key`, which needs these features.
    pub(crate) fn check_known(self, key: ObjectKey) -> Result<()> {
        match self.without(Self::known()) {
            Self::NONE => Ok(()),
            unknown => Err(Error::Incompatible(format!(
                "{key} needs format features that this version lacks ({unknown}); upgrade Tidemark"
            ))),
        }
    }
}

impl fmt::Display for Features {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let bits = (0..u64::BITS).filter(|bit| self.0 >> bit & 1 == 1);
        let name = |bit: u32| match Self(1 << bit) {
            Self::FORMAT_4 => "format 4".into(),
            Self::FORMAT_5 => "format 5".into(),
            Self::QUORUM => "quorum".into(),
            Self::RECEIPT_COPIES => "receipt copies".into(),
            Self::DECIMALS_BY_VALUE => "decimals by value".into(),
            _ => format!("feature {bit}"),
        };
        let names: Vec<String> = bits.map(name).collect();
        if names.is_empty() { f.write_str("none") } else { f.write_str(&names.join(", ")) }
    }
}
