//! The answers that wait for their clients to read them.
//!
//! An answer keeps its memory until its last byte has left. While memory is plentiful, a client may
//! take its time. When it is not, two rules keep those that do not read from holding all of it:
//!
//! - A connection that has its share of unsent answers gets 429 in place of the next.
//! - A client has less time to read: see [`Unsent::time_to_read`].

use std::time::Duration;

use super::{Budget, Permit};

/// Answers this short, such as those to writes, are bounded by the number of streams alone.
const MIN_COUNTED_SIZE: usize = 1 << 10;
/// The replica grants this much to any answer, without counting it in its own budget.
const TINY_SIZE: usize = 32 << 10;
/// Answers up to this size are the ones that may use the memory kept for small requests.
const SMALL_SIZE: usize = 1 << 20;
/// The time to read what is buffered, while requests get 429 for lack of memory.
pub(super) const EXHAUSTED_TIMEOUT: Duration = Duration::from_secs(10);
/// The time to read a small answer, while the memory for those is running out. It is less than the
/// second for which another request waits for that memory.
const SMALL_ANSWER_TIMEOUT: Duration = Duration::from_millis(500);

/// The state of the replica's budget for answers.
#[derive(Clone, Copy, Default)]
pub struct AnswerMemory {
    /// The bytes that are reserved.
    pub used: usize,
    /// A request has just failed for lack of memory.
    pub is_exhausted: bool,
    /// The part that is kept for small requests is running out too.
    pub is_reserve_low: bool,
}

/// The unsent answers of a whole server.
pub struct Unsent {
    max_bytes: usize,
    tiny: Budget,
    /// Without the tiny ones.
    small: Budget,
}

/// The unsent answers of one connection.
pub struct UnsentOfConnection {
    small: Budget,
    large: Budget,
}

impl Default for UnsentOfConnection {
    fn default() -> Self {
        Self { small: Budget::new(usize::MAX), large: Budget::new(usize::MAX) }
    }
}

impl Unsent {
    /// For a replica whose budget for answers is `max_bytes`.
    pub fn new(max_bytes: usize) -> Self {
        Self { max_bytes, tiny: Budget::new(usize::MAX), small: Budget::new(usize::MAX) }
    }

    /// Whether an answer of `size` bytes needs [`Self::add`].
    pub fn counts(size: usize) -> bool {
        size >= MIN_COUNTED_SIZE
    }

    /// Counts an answer until the permits are dropped, unless its connection has its share.
    pub fn add(
        &self,
        connection: &UnsentOfConnection,
        size: usize,
        memory: AnswerMemory,
    ) -> Option<[Permit; 2]> {
        let is_tiny = size <= TINY_SIZE;
        let is_scarce = match is_tiny {
            true => self.tiny.used() > self.max_bytes,
            false => memory.used > self.max_bytes / 3 * 2,
        };
        let (held, share) = match size <= SMALL_SIZE {
            true if is_tiny && self.has_too_many_tiny() => (&connection.small, 0),
            true => (&connection.small, self.max_bytes / 16),
            false => (&connection.large, self.max_bytes / 2),
        };
        if is_scarce && held.used() > share {
            return None;
        }
        let total = if is_tiny { &self.tiny } else { &self.small };
        Some([held.take(size)?, total.take(if size <= SMALL_SIZE { size } else { 0 })?])
    }

    /// Counts a chunk of a watch until the permits are dropped. Returns `None` if tiny answers are
    /// piling up, and this connection has more than one's worth of them.
    pub fn add_chunk(&self, connection: &UnsentOfConnection, size: usize) -> Option<[Permit; 2]> {
        let size = Self::size_of_chunk(size).unwrap_or(0);
        if size > 0 && self.has_too_many_tiny() && connection.small.used() > TINY_SIZE {
            return None;
        }
        Some([connection.small.take(size)?, self.tiny.take(size)?])
    }

    /// What a chunk of a watch counts as, unless it is so large that the replica has counted it.
    /// Short ones count too, because one stream can have many of them waiting.
    pub fn size_of_chunk(size: usize) -> Option<usize> {
        (size <= TINY_SIZE).then_some(size.max(MIN_COUNTED_SIZE))
    }

    /// How long an answer may wait for its client, if memory is short. A stream has no `size`.
    pub fn time_to_read(&self, size: Option<usize>, memory: AnswerMemory) -> Option<Duration> {
        let holds_scarce_memory = match size.unwrap_or(usize::MAX) {
            ..MIN_COUNTED_SIZE => false,
            MIN_COUNTED_SIZE..=TINY_SIZE => self.has_too_many_tiny(),
            // If reads in progress hold the memory, dropping answers would not help.
            size => {
                size <= SMALL_SIZE
                    && memory.is_reserve_low
                    && self.small.used() > self.max_bytes / 8
            }
        };
        let timeout = holds_scarce_memory.then_some(SMALL_ANSWER_TIMEOUT);
        timeout.or(memory.is_exhausted.then_some(EXHAUSTED_TIMEOUT))
    }

    /// Whether tiny answers go on piling up although each connection is held to its share.
    fn has_too_many_tiny(&self) -> bool {
        self.tiny.used() / 3 > self.max_bytes / 2
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    #[test]
    fn small_answers_get_less_time_only_while_they_use_up_the_reserve() {
        let (unsent, connection) = (Unsent::new(64 * MIB), UnsentOfConnection::default());
        let plenty = AnswerMemory::default();
        let low = AnswerMemory { is_reserve_low: true, ..plenty };
        assert_eq!(unsent.time_to_read(Some(MIB), low), None);
        let _held: Vec<_> = (0..12).map(|_| unsent.add(&connection, MIB, plenty)).collect();
        assert_eq!(unsent.time_to_read(Some(MIB), plenty), None);
        assert_eq!(unsent.time_to_read(Some(MIB), low), Some(SMALL_ANSWER_TIMEOUT));
        for other in [Some(100), Some(TINY_SIZE), Some(2 * MIB), None] {
            assert_eq!(unsent.time_to_read(other, low), None);
        }
    }

    #[test]
    fn a_connection_is_held_to_its_share_only_while_memory_is_scarce() {
        let (unsent, [greedy, other]) = (Unsent::new(64 * MIB), Default::default());
        let used = |used| AnswerMemory { used: used * MIB, ..AnswerMemory::default() };
        let held: Vec<_> = (0..64).map_while(|n| unsent.add(&greedy, MIB, used(n))).collect();
        assert_eq!(held.len(), 43);
        assert!(unsent.add(&other, MIB, used(43)).is_some());
        assert!(unsent.add(&greedy, TINY_SIZE, used(43)).is_some());
        drop(held);

        let add_tiny = |_| unsent.add(&greedy, TINY_SIZE, used(0));
        let held: Vec<_> = (0..10_000).map_while(add_tiny).collect();
        assert_eq!(held.len(), 64 * MIB / TINY_SIZE + 1);
        assert!(unsent.add(&other, TINY_SIZE, used(0)).is_some());
    }
}
