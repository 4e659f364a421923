//! Hash partitioning of a watch's keys. No I/O.

use std::str::FromStr;

use tidemark_crdt::RowKey;
use xxhash_rust::xxh3::xxh3_64;

use crate::Error;

/// One of some disjoint shares of all keys. A key's share depends only on the key and on their
/// number, so it is the same in every table, on every replica and in every version of the program.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shard {
    index: u32,
    count: u32,
}

impl Shard {
    /// Every key.
    pub const ALL: Self = Self { index: 0, count: 1 };
    /// A watch goes through the keys of all shares, so very many would only waste work.
    pub const MAX_COUNT: u32 = 1024;

    /// The share `index` of `count`, from 0.
    pub fn new(index: u32, count: u32) -> Result<Self, Error> {
        (index < count && count <= Self::MAX_COUNT)
            .then_some(Self { index, count })
            .ok_or_else(invalid)
    }

    pub(super) fn numbers(self) -> (u32, u32) {
        (self.index, self.count)
    }

    /// Whether the row with the stored `key` is in this share.
    pub(super) fn contains(self, key: &[u8]) -> bool {
        let within_table = || &key[RowKey::table_prefix(key).map_or(0, <[u8]>::len)..];
        self.count == 1 || xxh3_64(within_table()) % u64::from(self.count) == u64::from(self.index)
    }
}

impl FromStr for Shard {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let (index, count) = text.split_once('/').ok_or_else(invalid)?;
        let (index, count) = index.parse().ok().zip(count.parse().ok()).ok_or_else(invalid)?;
        Self::new(index, count)
    }
}

fn invalid() -> Error {
    let max = Shard::MAX_COUNT;
    Error::Invalid(format!("`shard` must be I/N, with N from 1 to {max} and I from 0 to N - 1"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn shards_of(table: &str, key: &str) -> Vec<u32> {
        let row = RowKey::new(table, key).unwrap();
        (0..8).filter(|&index| Shard::new(index, 8).unwrap().contains(row.as_bytes())).collect()
    }

    #[test]
    fn each_key_is_in_one_shard_and_the_shards_are_even() {
        let mut sizes = [0; 8];
        for key in (0..8000).map(|number| format!("S{number}")) {
            let [shard] = shards_of("t", &key)[..] else { panic!("{key} is not in one shard") };
            assert_eq!(shards_of("other", &key), [shard]);
            sizes[shard as usize] += 1;
        }
        assert!(sizes.iter().all(|size| (900..1100).contains(size)), "{sizes:?}");
    }

    #[test]
    fn only_a_share_that_exists_is_valid() {
        assert_eq!("0/1".parse(), Ok(Shard::ALL));
        for bad in ["", "1", "8/8", "0/0", "-1/2", "0/1025", "a/b", "0/2/3"] {
            assert!(bad.parse::<Shard>().is_err(), "{bad}");
        }
    }
}
