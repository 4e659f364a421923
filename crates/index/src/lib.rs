//! Secondary indexes, which a replica that holds every row keeps on its own disk.
//!
//! Writes are blind, so only the joined row says which index entries it should have. An index is
//! therefore derived from a replica's rows, and nothing of it is in the bucket.
//!
//! An *entry* is a row's indexed values and then its key, encoded so that bytes sort as queries
//! do. An index is a log-structured merge tree of entries. Unlike in most such trees, a newer
//! record does not replace an older one. Each has a *weight*, +1 to add the entry or -1 to remove
//! it, and the index is the sum. So runs have no order and any of them can be merged, an add and
//! its remove vanish as soon as they meet, and a count needs only the sums of blocks.
//! `journal/indexes.md` has the alternatives.
//!
//! Each of these modules uses only the ones before it. The first row has no I/O.
//!
//! | Modules | Job |
//! |---|---|
//! | `order`, `decode`, `decimal`, `entries`, `direction`, `definition`, `selection`, `tally`, `overlay`, `recent_rows`, `entry_log` | From rows to entries, from a query to a range of them, and from those to totals |
//! | `page_cache`, `files`, `run`, `cursor`, `merge`, `tree`, `compaction`, `search` | One index on the disk |
//! | `slot`, `checkpoint`, `indexes`, `changes`, `upkeep` | The life of a replica's indexes: building, saving and discarding |

mod changes;
mod checkpoint;
mod compaction;
mod cursor;
mod decimal;
mod decode;
mod deep;
mod definition;
mod direction;
mod entries;
mod entry_log;
mod files;
mod indexes;
mod merge;
mod order;
mod overlay;
mod page_cache;
mod recent_rows;
mod run;
mod search;
mod selection;
mod slot;
mod tally;
#[cfg(test)]
mod tests;
mod tree;
mod upkeep;

pub use self::changes::Changes;
pub use self::decode::plain_spelling;
pub use self::definition::IndexDefinition;
pub use self::entries::Entries;
pub use self::entry_log::{EntryLog, EntryLogs};
pub use self::indexes::{Indexes, Options, Reader, RowsState, Target};
pub use self::order::{are_equal, compare, encode_number};
pub use self::overlay::{Overlay, PageEntries};
pub use self::page_cache::PageCache;
pub use self::recent_rows::RecentRows;
pub use self::search::Summed;
pub use self::selection::Selection;
pub use self::slot::{IndexState, IndexStatus};
