//! The part of the database that a token may name.

use std::collections::BTreeSet;

use tidemark_api::Code;
use tidemark_crdt::RowKey;
use tidemark_http::Problem;

/// Some tables, and in them the keys that have a prefix. The default is the whole database.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Scope {
    /// `None` stands for every table.
    pub(crate) tables: Option<BTreeSet<String>>,
    pub(crate) prefix: String,
}

impl Scope {
    /// Whether this is less than the whole database.
    pub fn is_limited(&self) -> bool {
        self.tables.is_some() || !self.prefix.is_empty()
    }

    /// What all the scope's keys start with.
    pub fn prefix(&self) -> &str {
        &self.prefix
    }

    /// Whether any row of `table` can be in the scope.
    pub fn has_table(&self, table: &str) -> bool {
        self.tables.as_ref().is_none_or(|tables| tables.contains(table))
    }

    /// Fails unless `named` is in the scope. It may be a row or a prefix: if a prefix is in the
    /// scope, so is every key that starts with it.
    pub fn check(&self, named: &RowKey) -> Result<(), Problem> {
        if !self.is_limited() {
            return Ok(());
        }
        if !self.has_table(named.table()) {
            let detail = format!("this token may not use the table `{}`", named.table());
            return Err(Problem::new(Code::Forbidden, detail));
        }
        self.check_key(named.key())
    }

    /// As [`Self::check`], whatever the table.
    pub fn check_key(&self, key: &str) -> Result<(), Problem> {
        let prefix = &self.prefix;
        if !key.starts_with(prefix) {
            let detail = format!("this token may only name keys that start with `{prefix}`");
            return Err(Problem::new(Code::Forbidden, detail));
        }
        Ok(())
    }

    /// Whether every row of `other` is in this scope too.
    pub(crate) fn includes(&self, other: &Self) -> bool {
        let has_tables = match &other.tables {
            Some(tables) => tables.iter().all(|table| self.has_table(table)),
            None => self.tables.is_none(),
        };
        has_tables && other.prefix.starts_with(&self.prefix)
    }

    /// The rows that are in both scopes, if there can be any.
    pub(crate) fn intersection(&self, other: &Self) -> Option<Self> {
        let tables = match (&self.tables, &other.tables) {
            (Some(own), Some(others)) => Some(own & others),
            (own, others) => own.as_ref().or(others.as_ref()).cloned(),
        };
        let (shorter, longer) =
            ((&self.prefix).min(&other.prefix), (&self.prefix).max(&other.prefix));
        let has_rows =
            longer.starts_with(shorter) && tables.as_ref().is_none_or(|it| !it.is_empty());
        has_rows.then(|| Self { tables, prefix: longer.clone() })
    }

    /// Whether the prefix ends within a word, so that `acme` also covers `acme2/`.
    pub(crate) fn lacks_separator(&self) -> bool {
        self.prefix.ends_with(char::is_alphanumeric)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn scope(tables: &[&str], prefix: &str) -> Scope {
        let tables = (!tables.is_empty()).then(|| tables.iter().map(|&it| it.into()).collect());
        Scope { tables, prefix: prefix.into() }
    }

    #[test]
    fn a_scope_includes_another_exactly_if_it_has_all_its_rows() {
        let prefixes = ["", "a", "a/", "b"];
        let scopes: Vec<_> = [&[][..], &["t"], &["t", "u"], &["tt"]]
            .iter()
            .flat_map(|tables| prefixes.map(|prefix| scope(tables, prefix)))
            .collect();
        let rows = |scope: &Scope| -> BTreeSet<RowKey> {
            let of_table = |table| prefixes.map(|key| RowKey::prefix(table, key).unwrap());
            let all = ["t", "u", "tt", "other"].into_iter().flat_map(of_table);
            all.filter(|row| scope.check(row).is_ok()).collect()
        };
        for (a, b) in scopes.iter().flat_map(|a| scopes.iter().map(move |b| (a, b))) {
            assert_eq!(a.includes(b), rows(a).is_superset(&rows(b)), "{a:?} and {b:?}");
            let shared = a.intersection(b).as_ref().map(rows).unwrap_or_default();
            assert_eq!(shared, &rows(a) & &rows(b), "{a:?} and {b:?}");
        }
    }
}
