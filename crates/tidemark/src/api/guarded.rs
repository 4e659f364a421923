//! The only way from a handler to the replica.
//!
//! A handler is given no [`Replica`]. It gets one by saying which rows its call names, and those are
//! checked against its token's [`Scope`]. So a new call cannot be written without deciding that.

use tidemark_access::Scope;
use tidemark_api::Code;
use tidemark_crdt::RowKey;
use tidemark_http::{KeyedFields, Problem};
use tidemark_replica::{Arrival, Replica, RequestKind, Requester};
use tokio::time::Instant;

use super::shutdown::Shutdown;

/// A replica or another source of data, behind the scope of a request's token.
pub struct Guarded<'a, T = Replica> {
    inner: &'a T,
    scope: &'a Scope,
}

impl<'a, T> Guarded<'a, T> {
    pub fn new(inner: &'a T, scope: &'a Scope) -> Self {
        Self { inner, scope }
    }

    /// For a call that concerns only the rows and prefixes that are `named`.
    pub fn for_rows<'k>(
        &self,
        named: impl IntoIterator<Item = &'k RowKey>,
    ) -> Result<&'a T, Problem> {
        named.into_iter().try_for_each(|key| self.scope.check(key))?;
        Ok(self.inner)
    }

    /// For a call that looks at the keys with `prefix` in every table. It must leave out of its
    /// answer the tables that fail the returned test.
    pub fn across_tables(&self, prefix: &str) -> Result<(&'a T, impl Fn(&str) -> bool), Problem> {
        self.scope.check_key(prefix)?;
        Ok((self.inner, |table: &str| self.scope.has_table(table)))
    }

    /// For a search, which finds what its token may see: the token's prefix if that lies within
    /// `prefix`, and otherwise `prefix`. The result must still be checked.
    pub fn narrow(&self, prefix: &'a str) -> &'a str {
        Some(self.scope.prefix()).filter(|own| own.starts_with(prefix)).unwrap_or(prefix)
    }

    /// For a call whose answer describes the whole database or the fleet.
    pub fn for_everything(&self) -> Result<&'a T, Problem> {
        if self.scope.is_limited() {
            let detail = "this call needs a token that is limited to no tables and no prefix";
            return Err(Problem::new(Code::Forbidden, detail));
        }
        Ok(self.inner)
    }
}

/// What a write needs before its rows are known.
impl Guarded<'_> {
    pub fn arrival(&self) -> Arrival {
        self.inner.arrival()
    }

    /// Waits until the replica has the CPU to parse a large write.
    pub async fn admit_large_write(
        &self,
        from: Requester,
        deadline: Instant,
    ) -> Result<(), Problem> {
        Ok(self.inner.admit(RequestKind::LargeWrite, from, deadline).await?)
    }

    pub fn keyed_fields(&self, shutdown: &Shutdown) -> KeyedFields {
        super::write::keyed_fields(self.inner, false, shutdown)
    }

    pub fn resumed_at(&self) -> Option<Instant> {
        self.inner.resumed_at()
    }
}

/// Removes from `problem` what only operators may know: the store's address and its own words, the
/// names and contents of damaged objects, and which indexes there are.
pub fn redact(problem: &mut Problem) {
    problem.detail = match problem.code {
        Code::Corrupt => "the answer depends on a damaged object; tell an operator".into(),
        Code::Unavailable => {
            "this replica lacks the rows or the index for this call; use another, or retry".into()
        }
        _ => return,
    };
}
