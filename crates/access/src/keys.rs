//! Whose idempotency key a write has, and so where its receipt is stored.
//!
//! Two requests share keys if their limits are equal, or if they have the same token. Otherwise one
//! customer's `order-17` could drop or block another's. One row cannot be found in both ways, so a
//! receipt has copies. Receipts are stored under these names, which must therefore never change.

use std::collections::BTreeSet;

use aws_lc_rs::digest::{Context, SHA256};
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use http::HeaderMap;
use serde::Serialize;
use tidemark_crdt::{AliasKind, NoticeFrom, Op, WriteHash, WriteKey};
use tidemark_http::bearer;

use crate::{Grant, file};

/// The bytes of a hash that name a key.
const KEY_HASH_SIZE: usize = 18;

impl Grant {
    /// The key that the database stores for a client's `key`, with its aliases. The request has
    /// `headers`, and its write has `ops` and `hash`.
    pub fn stored_key(
        &self,
        key: WriteKey,
        headers: &HeaderMap,
        ops: &[Op],
        hash: impl FnOnce() -> WriteHash,
    ) -> WriteKey {
        if key.load_checksum().is_some() {
            return of_load(&key, ops);
        }
        // A server that asks for no token heeds it too, since another server may limit it.
        let Some(token) = bearer::in_headers(headers) else { return key };
        let of_token = renamed(&key, &("token", file::hash(token)));
        // Format 4 named notices by `xxh3`, which a client can forge. Those are read, and never written.
        let WriteHash { sha256, xxh3 } = hash();
        let write = URL_SAFE_NO_PAD.encode(sha256);
        // A token without limits may be acting for any customer, or for none.
        let of_limited = renamed(&key, &("write", &write));
        let of_unlimited = renamed(&key, &("unlimited", &write));
        if !self.scope.is_limited() {
            let formerly_of_limited = renamed(&key, &("write", xxh3));
            return key
                .with_alias(&of_token, AliasKind::Own)
                .with_alias(&of_limited, AliasKind::Foreign)
                .with_alias(&formerly_of_limited, AliasKind::Unrelated)
                .with_notice(&of_unlimited, NoticeFrom::Proposal);
        }
        let stored = renamed(&key, &(&self.scope.tables, &self.scope.prefix))
            .with_alias(&of_token, AliasKind::Own)
            .with_alias(&key, AliasKind::Unrelated)
            .with_alias(&of_unlimited, AliasKind::Foreign)
            .with_notice(&of_limited, NoticeFrom::AnyWrite);
        if !self.is_named {
            return stored;
        }
        // Tokens with one name and different limits may be one customer's, or those of two.
        let of_name = renamed(&key, &("name", &self.name, &write));
        stored
            .with_alias(&of_name, AliasKind::Foreign)
            .with_alias(&renamed(&key, &("name", &self.name, xxh3)), AliasKind::Unrelated)
            .with_notice(&of_name, NoticeFrom::AnyWrite)
    }
}

/// A key of `tidemark load` belongs to the rows that it changes. So whoever may write all of them can
/// finish the load, and nobody else can see or use the key.
fn of_load(key: &WriteKey, ops: &[Op]) -> WriteKey {
    let text = key.to_string();
    let (_, name) = text.split_once('.').expect("both forms have a dot before their name");
    let name = hash(&("load", BTreeSet::from_iter(ops.iter().map(|op| &op.row))), name.as_bytes());
    let stored = key.with_name(&name).expect("a hash is a valid name");
    if key.born().is_none() {
        return stored;
    }
    let plain = name.parse().expect("a hash is a valid key");
    stored.with_alias(&plain, AliasKind::Loads).with_notice(&plain, NoticeFrom::AnyWrite)
}

/// A key with the time and home of `key`, whose name is a hash of `context` and `key`.
fn renamed(key: &WriteKey, context: &impl Serialize) -> WriteKey {
    key.with_name(&hash(context, key.receipt_row().as_bytes())).expect("a hash is a valid name")
}

fn hash(context: &impl Serialize, key: &[u8]) -> String {
    let mut hash = Context::new(&SHA256);
    hash.update(&serde_json::to_vec(context).expect("these are strings and numbers"));
    hash.update(key);
    URL_SAFE_NO_PAD.encode(&hash.finish().as_ref()[..KEY_HASH_SIZE])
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
            let hash = || WriteHash { sha256: [7; 32], xxh3: 7 };
            let stored = grant.stored_key(key.parse().unwrap(), &headers, &[], hash);
            let name = |(row, _)| WriteKey::of_receipt(row).unwrap().to_string();
            Vec::from_iter(stored.receipt_rows().map(name))
        };
        let limited = Scope { tables: Some(["t".into()].into()), prefix: "a/".into() };
        let (of_limits, of_token) = ("2sA6CabhV2bb5ENj5wWWlH0J", "WiRIQdWStJQ6chZm61VXuRX6");
        let (of_any, of_name) = ("gSN1bcq0-u4jh4OADP9w652V", "vUnGy81s_SNMkPtpzvlA85I0");
        let (old_of_any, old_of_name) = ("Qajj276VBguZu7QqaQREnsaB", "OWRsd6Ss_paJpV3g8XgqgBhx");
        let of_root = "RPsJOfbJ-lb3NklFiRLBlPoG";
        assert_eq!(
            names(&limited, "order-17"),
            [of_limits, of_token, "order-17", of_root, of_name, old_of_name]
        );
        assert_eq!(
            names(&Scope::default(), "order-17"),
            ["order-17", of_token, of_any, old_of_any]
        );
        assert_eq!(
            names(&limited, "tidemark:1800000000.x@7")[0],
            "tidemark:1800000000.iKrcC6-gFjCjrBXokIN9dJkm@7"
        );
    }
}
