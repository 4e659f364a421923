//! The part of the database that a token may name.

use std::collections::BTreeSet;

use aws_lc_rs::digest::{Context, SHA256};
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde::Serialize;
use tidemark_api::Code;
use tidemark_crdt::{RowKey, WriteKey};
use tidemark_http::Problem;

/// The bytes of a hash that name a limited token's idempotency key.
const KEY_HASH_SIZE: usize = 18;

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

    /// The key that the database stores for a client's idempotency `key`, if its write names `rows`.
    ///
    /// For a limited token it depends on those rows. Otherwise one customer could learn that another
    /// has used `order-17`, or use it first and so block that write. It does not depend on the limits,
    /// which may change between two attempts. They may also be lifted or first set, so each form is an
    /// alias of the other. Receipts are stored under these keys, so they must never change.
    ///
    /// Until the database `has_keys_by_rows`, some replica may look only under a hash of the limits.
    pub(crate) fn stored_key<'a>(
        &self,
        key: WriteKey,
        rows: impl Iterator<Item = &'a RowKey>,
        has_keys_by_rows: impl FnOnce() -> bool,
    ) -> WriteKey {
        let rows = BTreeSet::from_iter(rows.map(|row| (row.table(), row.key())));
        let by_rows = renamed(&key, &rows);
        if !self.is_limited() {
            return key.with_alias(by_rows);
        }
        let by_limits = renamed(&key, &(&self.tables, &self.prefix));
        match has_keys_by_rows() {
            true => by_rows.with_alias(by_limits).with_alias(key),
            false => by_limits.with_alias(by_rows).with_alias(key),
        }
    }
}

/// A key with the time and home of `key`, whose name is a hash of `context` and `key`.
fn renamed(key: &WriteKey, context: &impl Serialize) -> WriteKey {
    let mut hash = Context::new(&SHA256);
    hash.update(&serde_json::to_vec(context).expect("these are strings"));
    hash.update(key.receipt_row().as_bytes());
    let name = URL_SAFE_NO_PAD.encode(&hash.finish().as_ref()[..KEY_HASH_SIZE]);
    let own = match (key.born(), key.home()) {
        (Some(born), Some(home)) => WriteKey::new(born, &format!("{name}@{home}")),
        (Some(born), None) => WriteKey::new(born, &name),
        (None, _) => name.parse(),
    };
    own.expect("a key stays valid with another name")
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
        }
    }

    #[test]
    fn stored_keys_never_change_and_keep_their_time_and_home() {
        let row = RowKey::new("t", "a/1").unwrap();
        let names = |scope: Scope, key: &str| {
            let stored = scope.stored_key(key.parse().unwrap(), [&row].into_iter(), || true);
            let rows = [stored.receipt_row()].into_iter().chain(stored.aliases());
            Vec::from_iter(rows.map(|row| WriteKey::of_receipt(row).unwrap().to_string()))
        };
        assert_eq!(
            names(scope(&["t"], "a/"), "order-17"),
            ["KnDCKwbeVTyMDDJEq2llTmtV", "2sA6CabhV2bb5ENj5wWWlH0J", "order-17"]
        );
        assert_eq!(
            names(scope(&["t"], "a/"), "tidemark:1800000000.x@7")[..2],
            [
                "tidemark:1800000000.AryxPIrjxlAD1d31Y6IFpDK-@7",
                "tidemark:1800000000.iKrcC6-gFjCjrBXokIN9dJkm@7"
            ]
        );
        let key = "order-17".parse().unwrap();
        let before_upgrade = scope(&["t"], "a/").stored_key(key, [&row].into_iter(), || false);
        assert_eq!(before_upgrade.to_string(), "2sA6CabhV2bb5ENj5wWWlH0J");
        assert_eq!(names(Scope::default(), "order-17"), ["order-17", "KnDCKwbeVTyMDDJEq2llTmtV"]);
    }
}
