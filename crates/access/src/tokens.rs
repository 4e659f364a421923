//! The tokens that a server accepts now, and what each is granted.
//!
//! Only the tokens' hashes are kept, so nothing here can leak one into a log. The time of a lookup
//! depends only on the hash of a guess, which says nothing of how nearly right the guess is.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use http::HeaderMap;
use parking_lot::{RwLock, RwLockUpgradableReadGuard};
use tidemark_api::Code;
use tidemark_http::{Problem, Role, TokenUsage, bearer};
use tokio::sync::SetOnce;

use crate::file::{self, Entries, Entry, TokenHash};
use crate::scope::Scope;

/// What a request may do.
#[derive(Debug)]
pub struct Grant {
    /// Tells the token from the server's others.
    pub id: u64,
    /// The token's name in the audit log.
    pub name: String,
    /// Which calls it may make.
    pub role: Role,
    /// Which rows it may name.
    pub scope: Scope,
    /// How much of the server it is using.
    pub usage: TokenUsage,
    /// Whether the file gives the name.
    pub(crate) is_named: bool,
    has_token: bool,
    withdrawal: Arc<SetOnce<()>>,
}

impl Grant {
    /// What every request is granted at a server that asks for no tokens.
    pub fn everything() -> Self {
        Self { has_token: false, ..Self::new("anonymous".into(), Role::Admin, Scope::default()) }
    }

    fn new(name: String, role: Role, scope: Scope) -> Self {
        let (usage, withdrawal) = Default::default();
        Self {
            id: rand::random(),
            name,
            role,
            scope,
            usage,
            is_named: false,
            has_token: true,
            withdrawal,
        }
    }

    /// Whether the server asks for tokens.
    pub fn has_token(&self) -> bool {
        self.has_token
    }

    /// Whether the token must leave a part of each limit to others. Any other may delete every row.
    pub fn must_share(&self) -> bool {
        self.role == Role::Read || self.scope.is_limited()
    }

    /// Whether the token has since been revoked, or has lost any right.
    pub fn is_withdrawn(&self) -> bool {
        self.withdrawal.initialized()
    }

    /// Waits until [`Self::is_withdrawn`].
    pub fn withdrawn(&self) -> impl Future<Output = ()> + use<> {
        let withdrawal = self.withdrawal.clone();
        async move { *withdrawal.wait().await }
    }

    fn includes(&self, other: &Self) -> bool {
        self.role >= other.role && self.scope.includes(&other.scope)
    }
}

/// The tokens of a file.
pub struct Tokens {
    file: PathBuf,
    grants: RwLock<HashMap<TokenHash, Arc<Grant>>>,
}

impl Tokens {
    /// Reads the token file.
    pub fn load(file: &Path) -> Result<Self> {
        let tokens = Self { file: file.into(), grants: RwLock::default() };
        tokens.reload().map(|()| tokens)
    }

    /// Reads the file again. Even if that fails, only the tokens on its good lines work afterwards,
    /// so that no mistake can keep a revoked one alive.
    pub fn reload(&self) -> Result<()> {
        let (entries, result) = match std::fs::read(&self.file) {
            Ok(bytes) => file::parse(&String::from_utf8_lossy(&bytes)),
            Err(error) => (Entries::new(), Err(error.into())),
        };
        self.replace(entries);
        result.with_context(|| format!("cannot use the token file {}", self.file.display()))
    }

    fn replace(&self, entries: Entries) {
        let old = self.grants.upgradable_read();
        let (mut grants, mut withdrawn) = (HashMap::new(), old.clone());
        for (token, (line, Entry { role, name, scope })) in entries {
            let (is_named, name) = (name.is_some(), name.unwrap_or_else(|| format!("line {line}")));
            let mut grant = Grant { is_named, ..Grant::new(name, role, scope) };
            // Calls under the earlier grant go on, until this one is withdrawn.
            if let Some(earlier) = old.get(&token).filter(|earlier| grant.includes(earlier)) {
                (grant.id, grant.usage) = (earlier.id, earlier.usage.clone());
                grant.withdrawal = earlier.withdrawal.clone();
                withdrawn.remove(&token);
            }
            grants.insert(token, Arc::new(grant));
        }
        std::mem::swap(&mut *RwLockUpgradableReadGuard::upgrade(old), &mut grants);
        for grant in withdrawn.values() {
            grant.withdrawal.set(()).expect("only current grants are withdrawn");
        }
    }

    /// The grant of the request's token. Fails unless its role includes the role `needed`.
    pub fn check(&self, headers: &HeaderMap, needed: Role) -> Result<Arc<Grant>, Problem> {
        let Some(token) = bearer::in_headers(headers) else {
            let detail = "send a token, as the header `Authorization: Bearer TOKEN`";
            return Err(Problem::new(Code::Unauthenticated, detail));
        };
        match self.find(token) {
            None => Err(Problem::new(
                Code::Unauthenticated,
                "this token is not in the server's token file; ask its operator for one that is",
            )),
            Some(grant) if grant.role < needed => Err(Problem::new(
                Code::Forbidden,
                format!("this call needs a token with the role `{needed}`"),
            )),
            Some(grant) => Ok(grant),
        }
    }

    /// Whether `head`, the unparsed start of an HTTP/1.1 request, has a valid token. That grants
    /// nothing: the request is still checked once it is parsed.
    pub fn is_in_head(&self, head: &[u8]) -> bool {
        bearer::in_unparsed_head(head).and_then(|token| self.find(token)).is_some()
    }

    fn find(&self, token: &[u8]) -> Option<Arc<Grant>> {
        let hash = file::hash(token);
        self.grants.read().get(&hash).cloned()
    }
}

#[cfg(test)]
mod tests {
    use http::header::AUTHORIZATION;

    use super::*;

    fn tokens(text: &str) -> Tokens {
        let tokens = Tokens { file: PathBuf::new(), grants: RwLock::default() };
        tokens.replace(file::parse(text).0);
        tokens
    }

    fn check(authorization: &str, needed: Role) -> Result<(), Code> {
        let tokens = tokens("# dispatch\nread eyes\n\n  write  hands \n");
        let headers = HeaderMap::from_iter([(AUTHORIZATION, authorization.parse().unwrap())]);
        tokens.check(&headers, needed).map(drop).map_err(|problem| problem.code)
    }

    #[test]
    fn a_role_includes_those_before_it() {
        assert_eq!(check("Bearer hands", Role::Read), Ok(()));
        assert_eq!(check("bearer hands", Role::Write), Ok(()));
        assert_eq!(check("Bearer hands", Role::Admin), Err(Code::Forbidden));
        assert_eq!(check("Bearer eyes", Role::Write), Err(Code::Forbidden));
    }

    #[test]
    fn a_token_must_match_exactly() {
        for guess in ["Bearer hand", "Bearer handss", "Bearer ", "Basic hands", "hands"] {
            assert_eq!(check(guess, Role::Read), Err(Code::Unauthenticated), "{guess}");
        }
    }

    #[test]
    fn a_grant_is_withdrawn_exactly_if_its_token_loses_a_right() {
        for (next, is_withdrawn) in [
            ("write x table=a,b prefix=p/ name=renamed", false),
            ("read other\nadmin x prefix=p", false),
            ("write x table=a,b prefix=p/\nwrite y table=", false),
            ("write x table=a,b prefix=p/\nwrite x table=", true),
            ("write y table=", true),
            ("", true),
            ("write other", true),
            ("read x", true),
            ("admin x table=a", true),
            ("write x prefix=p/q", true),
        ] {
            let tokens = tokens("write x table=a,b prefix=p/");
            let grant = tokens.find(b"x").unwrap();
            tokens.replace(file::parse(next).0);
            assert_eq!(grant.is_withdrawn(), is_withdrawn, "{next}");
            tokens.replace(file::parse("read last").0);
            assert!(grant.is_withdrawn(), "{next}");
        }
    }
}
