//! Upgrading the stored format: from an earlier format with the fleet stopped, and within one format
//! by features, while it runs.

mod features;
mod fence;
mod migrate;
mod old_twins;

pub use self::features::{Job, Outdated, Upgrade, upgrade};
pub(crate) use self::migrate::UPGRADER;
pub use self::migrate::{accept_manifest_from_before_upgrade, earlier_format, migrate};
