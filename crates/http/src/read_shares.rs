//! Shares the limit on reads in flight among clients, so that one cannot take it all.
//!
//! The last quarter of the limit is only for connections that have few reads in flight. Half of that
//! quarter is only for tokens that have few, since a client may open thousands of connections.

use super::{Budget, Permit, TokenUsage};

/// What counts as few reads for a connection.
pub(super) const FEW_PER_CONNECTION: usize = 4;

/// A server's limit on the calls in flight that are not writes.
pub struct ReadShares {
    reads: Budget,
}

impl ReadShares {
    /// Divides `reads` among tokens. A server without tokens counts as having one.
    pub fn new(reads: Budget) -> Self {
        Self { reads }
    }

    /// A place for one read. `connection` counts the first few reads of its connection.
    pub fn take(&self, token: &TokenUsage, connection: &Budget) -> Option<[Option<Permit>; 3]> {
        let (of_token, of_connection) =
            (token.among_first_reads(self.reads.limit()), connection.take(1));
        let reserved = match (&of_token, &of_connection) {
            (Some(_), _) => 0,
            (None, Some(_)) => self.reads.limit() / 8,
            (None, None) => self.reads.limit() / 4,
        };
        Some([Some(self.reads.leaving(reserved).take(1)?), of_token, of_connection])
    }

    /// A place among all `requests` for one write of a limited token. Beyond its first few, it leaves
    /// the part that is kept for the reads of other tokens.
    pub fn take_for_limited_write(
        &self,
        token: &TokenUsage,
        requests: &Budget,
    ) -> Option<[Option<Permit>; 3]> {
        let of_token = token.among_first_writes(self.reads.limit());
        let shared = self.reads.leaving(self.reads.limit() / 8);
        Some([Some(if of_token.is_some() { requests } else { &shared }.take(1)?), of_token, None])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_leaves_room_for_other_connections_and_other_tokens() {
        let shares = ReadShares::new(Budget::new(800));
        let (first, second) = (&TokenUsage::default(), &TokenUsage::default());
        let on_new_connection = |token| shares.take(token, &Budget::new(FEW_PER_CONNECTION));
        let connection = Budget::new(FEW_PER_CONNECTION);
        let one = Vec::from_iter(std::iter::from_fn(|| shares.take(first, &connection)));
        let many = Vec::from_iter(std::iter::from_fn(|| on_new_connection(first)));
        let other = Vec::from_iter(std::iter::from_fn(|| on_new_connection(second)));
        assert_eq!([one.len(), many.len(), other.len()], [600, 100, 50]);
    }

    #[test]
    fn the_writes_of_a_limited_token_leave_room_for_the_reads_and_writes_of_others() {
        let requests = Budget::new(800);
        let shares = ReadShares::new(requests.for_reads());
        let (first, second) = (&TokenUsage::default(), &TokenUsage::default());
        let write = |token| shares.take_for_limited_write(token, &requests);
        let flood = Vec::from_iter(std::iter::from_fn(|| write(first)));
        assert_eq!(flood.len(), 525);
        drop(flood);
        let reads = std::iter::from_fn(|| shares.take(first, &Budget::new(FEW_PER_CONNECTION)));
        let (_reads, writes) =
            (Vec::from_iter(reads), Vec::from_iter(std::iter::from_fn(|| write(first))));
        assert_eq!(writes.len(), 38);
        assert!(write(second).is_some() && shares.take(second, &Budget::new(0)).is_some());
    }
}
