//! Shares the limit on reads in flight among clients, so that one cannot take it all.
//!
//! The last quarter of the limit is only for connections that have few reads in flight. Half of that
//! quarter is only for tokens that have few, since a client may open thousands of connections.
//!
//! Writes count against that limit too, and may pass it. So the server's first few reads may as well.

use super::{Budget, Permit, TokenUsage};

/// What counts as few reads for a connection.
pub(super) const FEW_PER_CONNECTION: usize = 4;

/// A server's limit on the calls in flight that are not writes.
pub struct ReadShares {
    reads: Budget,
    /// Counts the server's first few reads, and has the limit on all requests that those go by.
    first_reads: Option<(Budget, Budget)>,
}

impl ReadShares {
    /// Divides `reads` among tokens. A server without tokens counts as having one.
    pub fn new(reads: Budget) -> Self {
        Self { reads, first_reads: None }
    }

    /// Divides the reads' part of `requests`, and lets a few reads in while writes fill that part.
    pub fn of_requests(requests: &Budget) -> Self {
        let first_reads = Some((Budget::new(requests.limit() / 32), requests.clone()));
        Self { first_reads, ..Self::new(requests.for_reads()) }
    }

    /// A place for one read. `connection` counts the first few reads of its connection.
    pub fn take(&self, token: &TokenUsage, connection: &Budget) -> Option<[Option<Permit>; 4]> {
        let (of_token, of_connection) =
            (token.among_first_reads(self.reads.limit()), connection.take(1));
        let reserved = match (&of_token, &of_connection) {
            (Some(_), _) => 0,
            (None, Some(_)) => self.reads.limit() / 8,
            (None, None) => self.reads.limit() / 4,
        };
        let first = self.first_reads.as_ref().and_then(|(few, all)| Some((few.take(1)?, all)));
        let place = match &first {
            Some((_, requests)) => requests.take(1)?,
            None => self.reads.leaving(reserved).take(1)?,
        };
        Some([Some(place), of_token, of_connection, first.map(|(permit, _)| permit)])
    }

    /// A place among all `requests` for one write of a limited token. Beyond its first few, it leaves
    /// the part that is kept for the reads of other tokens.
    pub fn take_for_limited_write(
        &self,
        token: &TokenUsage,
        requests: &Budget,
    ) -> Option<[Option<Permit>; 4]> {
        let of_token = token.among_first_writes(self.reads.limit());
        let shared = self.reads.leaving(self.reads.limit() / 8);
        Some([
            Some(if of_token.is_some() { requests } else { &shared }.take(1)?),
            of_token,
            None,
            None,
        ])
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
    fn a_flood_of_writes_leaves_room_for_a_few_reads() {
        let (requests, token) = (Budget::new(800), &TokenUsage::default());
        let (shares, _writes) = (ReadShares::of_requests(&requests), requests.take(700));
        let reads = Vec::from_iter(std::iter::from_fn(|| shares.take(token, &Budget::new(0))));
        assert_eq!((reads.len(), requests.used()), (25, 725));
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
