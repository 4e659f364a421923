//! Whose idempotency key a write has, and so where its receipt is stored.
//!
//! Two requests share keys if their limits are equal, or if they have the same token. Otherwise one
//! customer's `order-17` could drop or block another's. One row cannot be found in both ways, so a
//! receipt has copies. Receipts are stored under these names, which must therefore never change.

use aws_lc_rs::digest::{Context, SHA256};
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use http::HeaderMap;
use serde::Serialize;
use tidemark_crdt::{AliasKind, WriteKey};
use tidemark_http::bearer;

use crate::{Grant, file};

/// The bytes of a hash that name a key.
const KEY_HASH_SIZE: usize = 18;

impl Grant {
    /// The key that the database stores for a client's `key`, with its aliases. The request has
    /// `headers`, and its write has `checksum`.
    pub fn stored_key(
        &self,
        key: WriteKey,
        headers: &HeaderMap,
        checksum: impl FnOnce() -> u64,
    ) -> WriteKey {
        // A server that asks for no token heeds it too, since another server may limit it.
        let Some(token) = bearer::in_headers(headers) else { return key };
        let (of_token, checksum) = (renamed(&key, &("token", file::hash(token))), checksum());
        // A token without limits may be acting for any customer, or for none.
        let of_any_customer = renamed(&key, &("write", checksum));
        let others = if is_of_load(&key) { AliasKind::Trusted } else { AliasKind::Foreign };
        if !self.scope.is_limited() {
            return key.with_alias(of_token, AliasKind::Own).with_alias(of_any_customer, others);
        }
        // Tokens with one name and different limits may be one customer's, or those of two.
        let of_name = self.is_named.then(|| renamed(&key, &("name", &self.name, checksum)));
        let stored = renamed(&key, &(&self.scope.tables, &self.scope.prefix))
            .with_alias(of_token, AliasKind::Own)
            .with_alias(of_any_customer, AliasKind::ForOthers)
            .with_alias(key, others);
        match of_name {
            Some(of_name) => stored.with_alias(of_name, AliasKind::Shared),
            None => stored,
        }
    }
}

/// Whether `tidemark load` has made `key`. It has a file's digest, so two clients never choose it by
/// chance, and an operator can finish a customer's load.
fn is_of_load(key: &WriteKey) -> bool {
    let text = key.to_string();
    let name = text.split_once('.').filter(|_| key.born().is_some()).map_or(&*text, |it| it.1);
    let digest = name.strip_prefix("load/").and_then(|rest| rest.split_once('/'));
    digest.is_some_and(|(it, _)| it.len() == 32 && it.bytes().all(|byte| byte.is_ascii_hexdigit()))
}

/// A key with the time and home of `key`, whose name is a hash of `context` and `key`.
fn renamed(key: &WriteKey, context: &impl Serialize) -> WriteKey {
    let mut hash = Context::new(&SHA256);
    hash.update(&serde_json::to_vec(context).expect("these are strings and numbers"));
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
    use http::header::AUTHORIZATION;

    use super::*;
    use crate::Scope;

    #[test]
    fn stored_keys_never_change_and_keep_their_time_and_home() {
        let names = |scope: &Scope, key: &str| {
            let mut grant = Grant::everything();
            (grant.scope, grant.name, grant.is_named) = (scope.clone(), "acme".into(), true);
            let headers = HeaderMap::from_iter([(AUTHORIZATION, "Bearer x".parse().unwrap())]);
            let stored = grant.stored_key(key.parse().unwrap(), &headers, || 7);
            let name = |(row, _)| WriteKey::of_receipt(row).unwrap().to_string();
            Vec::from_iter(stored.receipt_rows().map(name))
        };
        let limited = Scope { tables: Some(["t".into()].into()), prefix: "a/".into() };
        let (of_limits, of_token) = ("2sA6CabhV2bb5ENj5wWWlH0J", "WiRIQdWStJQ6chZm61VXuRX6");
        let (of_any, of_name) = ("Qajj276VBguZu7QqaQREnsaB", "OWRsd6Ss_paJpV3g8XgqgBhx");
        assert_eq!(names(&limited, "order-17"), [of_limits, of_token, of_any, "order-17", of_name]);
        assert_eq!(names(&Scope::default(), "order-17"), ["order-17", of_token, of_any]);
        assert_eq!(
            names(&limited, "tidemark:1800000000.x@7")[0],
            "tidemark:1800000000.iKrcC6-gFjCjrBXokIN9dJkm@7"
        );
    }
}
