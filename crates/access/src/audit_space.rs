//! Shares out the end of the audit log's disk, so that one token cannot fill it.

use std::collections::HashMap;

/// Space is short once less is free than a quarter of the disk, or than this if that is less.
const MAX_RESERVE: u64 = 1 << 30;
/// One token may then add what was free, divided by this.
const SHARES: u64 = 16;

/// What the limited tokens have added to the log since its space became short.
#[derive(Default)]
pub(crate) struct Space {
    /// The bytes that each may add, if space is short.
    share: Option<u64>,
    added: HashMap<u64, u64>,
}

impl Space {
    /// Notes that `free` of the disk's `total` bytes are left.
    pub fn observe(&mut self, free: u64, total: u64) {
        let reserve = MAX_RESERVE.min(total / 4);
        if free >= reserve {
            *self = Self::default();
        } else if self.share.is_none() {
            tracing::warn!(free, "the audit log's disk is nearly full");
            self.share = Some(free / SHARES);
        } else {
            self.share = self.share.max(Some(free / SHARES));
        }
    }

    pub fn is_short(&self) -> bool {
        self.share.is_some()
    }

    /// Counts `bytes` against `token`, unless that would exceed its share.
    pub fn take(&mut self, token: u64, bytes: u64) -> bool {
        let Some(share) = self.share else { return true };
        let added = self.added.entry(token).or_default();
        let fits = *added + bytes <= share;
        *added += if fits { bytes } else { 0 };
        fits
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_token_cannot_fill_the_disk_and_goes_on_once_there_is_room() {
        const TOTAL: u64 = 64_000;
        for at_first in [TOTAL, TOTAL / 10] {
            let (mut space, mut free) = (Space::default(), at_first);
            space.observe(free, TOTAL);
            while free > 0 && space.take(1, 100) {
                free -= 100;
                space.observe(free, TOTAL);
            }
            let reserve = at_first.min(TOTAL / 4);
            assert!((reserve * 9 / 10..reserve).contains(&free), "{free} bytes are left");
            assert!(space.take(2, 100));
            space.observe(TOTAL / 2, TOTAL);
            assert!(space.take(1, 10_000));
        }
    }
}
