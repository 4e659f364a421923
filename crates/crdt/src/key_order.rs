//! A most-significant-digit sort of keys, in chunks of bytes. Sorting is much of the work of making
//! a tide.
//!
//! Comparing two keys follows two pointers. So keys are sorted as integers, a few bytes at a time,
//! and only those that are equal so far are read again.

/// Each sort entry is one integer, made of this many bytes of a key, one byte for the key's
/// remaining length, and the item's index.
const CHUNK: usize = 11;
const INDEX_BITS: u32 = u32::BITS;

/// `items` in the order of their keys. The sort is stable.
pub(crate) fn sorted_by_key<T: Copy>(items: &[T], key: impl Fn(&T) -> &[u8]) -> Vec<T> {
    let count = u32::try_from(items.len()).expect("a tide has far fewer operations");
    let mut entries: Vec<_> = (0..count).map(u128::from).collect();
    sort_from(0, &mut entries, &|at| key(&items[at]));
    entries.into_iter().map(|entry| items[index(entry)]).collect()
}

fn index(entry: u128) -> usize {
    entry as u32 as usize
}

/// Sorts `entries`, whose keys have the same first `depth` bytes.
fn sort_from<'a>(depth: usize, entries: &mut [u128], key: &impl Fn(usize) -> &'a [u8]) {
    for entry in &mut *entries {
        let (rest, mut bytes) = (&key(index(*entry))[depth..], [0; 16]);
        match rest.first_chunk::<CHUNK>() {
            Some(chunk) => bytes[..CHUNK].copy_from_slice(chunk),
            None => bytes[..rest.len()].copy_from_slice(rest),
        }
        bytes[CHUNK] = rest.len().min(CHUNK + 1) as u8;
        *entry = u128::from_be_bytes(bytes) | index(*entry) as u128;
    }
    entries.sort_unstable();
    for equal in entries.chunk_by_mut(|a, b| a >> INDEX_BITS == b >> INDEX_BITS) {
        let has_more = usize::from((equal[0] >> INDEX_BITS) as u8) > CHUNK;
        if equal.len() > 1 && has_more {
            sort_from(depth + CHUNK, equal, key);
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn the_order_equals_that_of_a_stable_sort(keys in vec((0..30usize, vec(0..2u8, 0..4)), 0..60)) {
            let keys: Vec<_> =
                keys.into_iter().map(|(zeros, end)| [vec![0; zeros], end].concat()).collect();
            let mut items: Vec<_> = keys.iter().zip(0..).collect();
            let sorted = sorted_by_key(&items, |(key, _)| key);
            items.sort();
            prop_assert_eq!(sorted, items);
        }
    }
}
