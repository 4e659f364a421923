//! Shares the limit on reads in flight among clients, so that one cannot take it all.
//!
//! The last quarter of the limit is only for connections that have few reads in flight. Half of that
//! quarter is only for tokens that have few, since a client may open thousands of connections.

use super::{Budget, Permit};

/// What counts as few reads for a connection.
pub(super) const FEW_PER_CONNECTION: usize = 4;
/// For a token it is the limit divided by this.
const FEW_PER_TOKEN_DIVISOR: usize = 16;

/// A server's limit on the calls in flight that are not writes.
pub struct ReadShares {
    reads: Budget,
    /// The first few reads of each token.
    tokens: Vec<Budget>,
}

impl ReadShares {
    /// Divides `reads` among this many `tokens`. A server without tokens counts as having one.
    pub fn new(reads: Budget, tokens: usize) -> Self {
        let few = || Budget::new(reads.limit().div_ceil(FEW_PER_TOKEN_DIVISOR));
        Self { tokens: std::iter::repeat_with(few).take(tokens).collect(), reads }
    }

    /// A place for one read. `connection` counts the first few reads of its connection.
    pub fn take(&self, token: usize, connection: &Budget) -> Option<[Option<Permit>; 3]> {
        let (of_token, of_connection) = (self.tokens[token].take(1), connection.take(1));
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
        let shares = ReadShares::new(Budget::new(800), 2);
        let on_new_connection = |token| shares.take(token, &Budget::new(FEW_PER_CONNECTION));
        let connection = Budget::new(FEW_PER_CONNECTION);
        let one = Vec::from_iter(std::iter::from_fn(|| shares.take(0, &connection)));
        let many = Vec::from_iter(std::iter::from_fn(|| on_new_connection(0)));
        let other = Vec::from_iter(std::iter::from_fn(|| on_new_connection(1)));
        assert_eq!([one.len(), many.len(), other.len()], [600, 100, 50]);
    }
}
