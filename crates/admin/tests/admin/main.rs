//! The operator's commands, on a bucket in memory.
//!
//! Most tests build their history by hand in a `test_db`, so that they can damage one chosen
//! object. Those in `live` run beside real replicas and a real compactor.

mod backup;
mod changes;
mod configure;
mod create_quorum;
mod cuts;
mod disturbed;
mod export;
mod forced_promotion;
mod identity;
mod import;
mod interrupted_promotion;
mod keyed;
mod large_rows;
mod live;
mod lost;
mod manifest_copy;
mod mirrored_tides;
mod overlap;
mod overtaken;
mod promote;
mod quorum;
mod quorum_places;
mod quorum_rig;
mod repair;
mod restore;
mod restored;
mod returning;
mod status;
mod store;
mod stranded;
mod test_db;
mod three_stores;
mod ungathered;
mod upgrade;
mod verify;
