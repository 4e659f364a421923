//! Shows without LIST that a manifest is not the newest (rule X5 in `docs/protocol.md`).
//!
//! Any key that is overwritten can go back together with the manifest. A *generation mark* never
//! changes, so putting old objects back cannot hide it. But one mark for each generation would fill
//! the bucket. So, as in a Fenwick tree, only those stay that result from clearing the lowest bits of
//! the newest generation: 13, 12 and 8 for generation 13. One of these is among the few
//! that follow any earlier generation.

use futures::future::try_join_all;

use crate::format::Signal;
use crate::{Bucket, ObjectKey, Result};

/// Enough for a manifest every second for a century.
const GENERATION_BITS: u32 = 32;

/// The marks that show `generation` to have been reached, highest first.
fn marks_of(generation: u64) -> impl Iterator<Item = u64> {
    let clear_lowest_bit = |&mark: &u64| Some(mark & mark.wrapping_sub(1));
    std::iter::successors(Some(generation), clear_lowest_bit).take_while(|&mark| mark > 0)
}

/// Some marks above `generation`. Every later generation has one of them.
fn following(generation: u64) -> impl Iterator<Item = u64> {
    let clear_bits = (0..GENERATION_BITS).filter(move |bit| generation >> bit & 1 == 0);
    clear_bits.map(move |bit| (generation >> bit | 1) << bit)
}

/// Whether `generation` or a later one has `mark`.
pub fn is_needed(mark: u64, generation: u64) -> bool {
    mark > generation || marks_of(generation).any(|it| it == mark)
}

/// Stores the marks of a published `generation`, given that those of the `earlier` one are stored.
pub async fn store(bucket: &Bucket, earlier: u64, generation: u64) -> Result<()> {
    let keys = marks_of(generation).filter(|&mark| mark > earlier).map(ObjectKey::GenerationMark);
    let puts = Vec::from_iter(keys.map(|key| bucket.put(key, Signal(0).encode(key))));
    try_join_all(puts).await.map(drop)
}

/// Whether a mark shows that the manifest has got beyond `generation`.
pub(crate) async fn show_later(bucket: &Bucket, generation: u64) -> Result<bool> {
    let probes = following(generation).map(|mark| bucket.head(ObjectKey::GenerationMark(mark)));
    Ok(try_join_all(Vec::from_iter(probes)).await?.iter().any(Option::is_some))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_marks_that_stay_show_every_earlier_generation_to_be_old_and_no_other() {
        let mut stored = Vec::new();
        let mut earlier = 0;
        for newest in (1..300).filter(|it| it % 7 != 0).chain([1300, 1301]) {
            stored.extend(marks_of(newest).filter(|&mark| mark > earlier));
            stored.retain(|&mark| is_needed(mark, newest));
            assert_eq!(stored.len(), newest.count_ones() as usize);
            for read in 0..newest + 3 {
                assert_eq!(following(read).any(|mark| stored.contains(&mark)), read < newest);
            }
            earlier = newest;
        }
    }
}
