//! The dictionary of the segments that a block's stamps name.
//!
//! A tide has only a few segments of each log. So the place of a position in this dictionary takes
//! hardly more bits than its log alone would.
//!
//! ```text
//! how many positions there are
//! numbers  how far each log lies after the one before
//! numbers  the first segment of each log
//! numbers  how far each further segment lies after the one before
//! ```

use tidemark_crdt::Position;

use crate::format::column::{Numbers, put_integer, put_numbers, take_size};

/// A limit against malformed input. A block is finished long before it has so many stamps.
const MAX_POSITIONS: usize = 1 << 20;

/// Appends `positions`, which are in order and distinct.
pub(super) fn put_positions(out: &mut Vec<u8>, positions: &[Position], level: i32) {
    assert!(positions.len() <= MAX_POSITIONS, "no reader would take this block");
    let [mut log_steps, mut firsts, mut seq_steps] = [(); 3].map(|()| Vec::new());
    let mut last: Option<Position> = None;
    for &at in positions {
        log_steps.push(u64::from(at.log - last.map_or(0, |last| last.log)));
        match last.replace(at).filter(|last| last.log == at.log) {
            Some(last) => seq_steps.push(at.seq - last.seq),
            None => firsts.push(at.seq),
        }
    }
    put_integer(out, positions.len() as u64);
    for column in [log_steps, firsts, seq_steps] {
        put_numbers(out, column.iter().copied().map(Some), level);
    }
}

/// The inverse of [`put_positions`].
pub(super) fn take_positions(bytes: &mut &[u8]) -> Option<Vec<Position>> {
    let count = take_size(bytes).filter(|&count| count <= MAX_POSITIONS)?;
    let (log_steps, firsts) = (Numbers::take(bytes)?, Numbers::take(bytes)?);
    let seq_steps = Numbers::take(bytes)?;
    let (mut positions, mut last, mut logs) = (Vec::new(), Position { log: 0, seq: 0 }, 0);
    for at in 0..count {
        let log_step = log_steps.get(at)?;
        if at > 0 && log_step == 0 {
            last.seq = last.seq.checked_add(seq_steps.get(at - logs)?)?;
        } else {
            last.log = last.log.checked_add(log_step.try_into().ok()?)?;
            last.seq = firsts.get(logs)?;
            logs += 1;
        }
        positions.push(last);
    }
    Some(positions)
}
