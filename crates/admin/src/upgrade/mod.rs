//! Upgrading the stored format: from format 3 with the fleet stopped, and from then on by features,
//! while it runs.

mod features;
mod format4;

pub use self::features::{Job, Outdated, Upgrade, upgrade};
pub use self::format4::{accept_manifest_from_before_upgrade, has_format_3, migrate};
