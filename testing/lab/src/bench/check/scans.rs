//! What a scan says about the rows that it does not return.

use std::collections::{BTreeSet, HashMap};

use serde::{Deserialize, Serialize};

use super::history::{Answer, Version};
use super::row::{Name, RowId};

/// One page of a scan, from the start of its prefix. Its rows are journalled like any others.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Scan {
    /// The table, and the prefix in place of a key.
    pub start: RowId,
    pub replica: usize,
    pub version: Version,
    pub keys: Vec<Name>,
    /// Where the page ends, unless it reaches the end of the prefix.
    pub next: Option<Name>,
}

impl Scan {
    pub fn is_well_formed(&self, limit: usize) -> bool {
        self.keys.len() <= limit
            && self.keys.is_sorted_by(|a, b| a < b)
            && self.keys.iter().all(|key| key.starts_with(&*self.start.key) && self.reaches(key))
    }

    fn reaches(&self, key: &Name) -> bool {
        self.next.as_ref().is_none_or(|next| key <= next)
    }
}

/// Scans, indexed to find those whose range holds a given row.
#[derive(Debug, Default)]
pub struct Scans {
    /// Each list starts with the page that reaches furthest.
    by_start: HashMap<RowId, Vec<Scan>>,
    prefix_lengths: BTreeSet<usize>,
}

impl Scans {
    pub fn new(mut pages: Vec<Scan>) -> Scans {
        pages.sort_by(|a, b| (b.next.is_none(), &b.next).cmp(&(a.next.is_none(), &a.next)));
        let mut scans = Scans::default();
        for scan in pages {
            scans.prefix_lengths.insert(scan.start.key.len());
            scans.by_start.entry(scan.start.clone()).or_default().push(scan);
        }
        scans
    }

    /// An answer of "no such row" for each scan that skipped this row.
    pub fn omissions(&self, row: &RowId) -> impl Iterator<Item = Answer> {
        let prefixes = self.prefix_lengths.iter().filter_map(|&length| row.key.get(..length));
        prefixes
            .filter_map(|key| {
                self.by_start.get(&RowId { table: row.table.clone(), key: key.into() })
            })
            .flat_map(|scans| scans.iter().take_while(|scan| scan.reaches(&row.key)))
            .filter(|scan| scan.keys.binary_search(&row.key).is_err())
            .map(|scan| Answer { replica: scan.replica, version: scan.version.clone(), row: None })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_page_denies_only_the_missing_keys_within_its_range() {
        let row = |key: &str| RowId { table: "t".into(), key: key.into() };
        let (keys, next) = (vec!["S1".into(), "S3".into()], Some("S3".into()));
        let page = Scan { start: row("S"), replica: 0, version: Version::default(), keys, next };
        assert!(page.is_well_formed(2) && !page.is_well_formed(1));

        let scans = Scans::new(vec![page]);
        let denied = ["R", "S0", "S1", "S2", "S4"].map(|key| scans.omissions(&row(key)).count());
        assert_eq!(denied, [0, 1, 0, 1, 0]);
    }
}
