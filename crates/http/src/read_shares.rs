//! Shares the limit on reads in flight among clients, so that one cannot take it all.
//!
//! The last quarter of the limit is only for connections that have few reads in flight. Half of that
//! quarter is only for tokens that have few, since a client may open thousands of connections.

use std::sync::{Arc, OnceLock};

use super::{Budget, Permit};

/// What counts as few reads for a connection.
pub(super) const FEW_PER_CONNECTION: usize = 4;
/// For a token it is the limit divided by this.
const FEW_PER_TOKEN_DIVISOR: usize = 16;

/// A server's limit on the calls in flight that are not writes.
pub struct ReadShares {
    reads: Budget,
}

/// Counts the first few reads of one token. Clones share the count.
#[derive(Clone, Debug, Default)]
pub struct TokenReads(Arc<OnceLock<Budget>>);

impl ReadShares {
    /// Divides `reads` among tokens. A server without tokens counts as having one.
    pub fn new(reads: Budget) -> Self {
        Self { reads }
    }

    /// A place for one read. `connection` counts the first few reads of its connection.
    pub fn take(&self, token: &TokenReads, connection: &Budget) -> Option<[Option<Permit>; 3]> {
        let few = || Budget::new(self.reads.limit().div_ceil(FEW_PER_TOKEN_DIVISOR));
        let (of_token, of_connection) = (token.0.get_or_init(few).take(1), connection.take(1));
        let reserved = match (&of_token, &of_connection) {
            (Some(_), _) => 0,
            (None, Some(_)) => self.reads.limit() / 8,
            (None, None) => self.reads.limit() / 4,
        };
        Some([Some(self.reads.leaving(reserved).take(1)?), of_token, of_connection])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_leaves_room_for_other_connections_and_other_tokens() {
        let shares = ReadShares::new(Budget::new(800));
        let (first, second) = (&TokenReads::default(), &TokenReads::default());
        let on_new_connection = |token| shares.take(token, &Budget::new(FEW_PER_CONNECTION));
        let connection = Budget::new(FEW_PER_CONNECTION);
        let one = Vec::from_iter(std::iter::from_fn(|| shares.take(first, &connection)));
        let many = Vec::from_iter(std::iter::from_fn(|| on_new_connection(first)));
        let other = Vec::from_iter(std::iter::from_fn(|| on_new_connection(second)));
        assert_eq!([one.len(), many.len(), other.len()], [600, 100, 50]);
    }
}
