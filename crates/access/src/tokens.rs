//! The tokens that a server accepts now, and what each is granted.
//!
//! Only the tokens' hashes are kept, so nothing here can leak one into a log. The time of a lookup
//! depends only on the hash of a guess, which says nothing of how nearly right the guess is.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, Result, ensure};
use http::HeaderMap;
use parking_lot::{RwLock, RwLockUpgradableReadGuard};
use tidemark_api::Code;
use tidemark_http::{Problem, Role, TokenUsage, bearer};
use tokio::sync::SetOnce;

use crate::file::{self, Entries, Entry, Parsed, TokenHash};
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
    change: Arc<SetOnce<()>>,
}

impl Grant {
    /// What every request is granted at a server that asks for no tokens.
    pub fn everything() -> Self {
        Self { has_token: false, ..Self::new("anonymous".into(), Role::Admin, Scope::default()) }
    }

    fn new(name: String, role: Role, scope: Scope) -> Self {
        let (usage, withdrawal, change) = Default::default();
        Self {
            id: rand::random(),
            name,
            role,
            scope,
            usage,
            is_named: false,
            has_token: true,
            withdrawal,
            change,
        }
    }

    /// The grant of the `entry` on a `line` of the file, for a token that had the `earlier` one.
    fn following(earlier: Option<&Self>, line: usize, Entry { role, name, scope }: Entry) -> Self {
        let (is_named, name) = (name.is_some(), name.unwrap_or_else(|| format!("line {line}")));
        let mut grant = Self { is_named, ..Self::new(name, role, scope) };
        // Calls under the earlier grant go on, until this one is withdrawn.
        if let Some(earlier) = earlier.filter(|earlier| grant.includes(earlier)) {
            (grant.id, grant.usage) = (earlier.id, earlier.usage.clone());
            grant.withdrawal = earlier.withdrawal.clone();
            if grant.scope == earlier.scope {
                grant.change = earlier.change.clone();
            }
        }
        grant
    }

    /// Ends the calls under this grant that cannot go on under the `next` one of its token.
    fn end(&self, next: Option<&Self>) {
        if next.is_none_or(|next| !Arc::ptr_eq(&next.withdrawal, &self.withdrawal)) {
            self.withdrawal.set(()).ok();
        }
        if next.is_none_or(|next| !Arc::ptr_eq(&next.change, &self.change)) {
            self.change.set(()).ok();
        }
    }

    /// The rights that both `entry` and this grant give, if there are any.
    fn restrict(&self, entry: Entry) -> Option<Entry> {
        let scope = entry.scope.intersection(&self.scope)?;
        Some(Entry { role: entry.role.min(self.role), scope, ..entry })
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

    /// Waits until the grant is withdrawn, or its token's limits become wider.
    pub fn changed(&self) -> impl Future<Output = ()> + use<> {
        let change = self.change.clone();
        async move { *change.wait().await }
    }

    fn includes(&self, other: &Self) -> bool {
        self.role >= other.role && self.scope.includes(&other.scope)
    }
}

type Grants = HashMap<TokenHash, Arc<Grant>>;

/// The tokens of a file.
pub struct Tokens {
    file: PathBuf,
    is_exposed: bool,
    grants: RwLock<Grants>,
    /// Whether the last good file had limits. A bad one may since have revoked every such token.
    had_limits: AtomicBool,
}

impl Tokens {
    /// Reads the token file. A server that `is_exposed` to other machines takes no short token. Any
    /// other may run with no tokens at all.
    pub fn load(file: &Path, is_exposed: bool) -> Result<Self> {
        let tokens = Self::without_grants(file, is_exposed);
        tokens.reload().map(|()| tokens)
    }

    fn without_grants(file: &Path, is_exposed: bool) -> Self {
        Self { file: file.into(), is_exposed, grants: RwLock::default(), had_limits: false.into() }
    }

    /// Reads the file again. If it is bad, each token keeps only the rights that it had and that a good
    /// line gives it. So a mistake can neither keep a revoked token alive, nor remove a limit.
    pub fn reload(&self) -> Result<()> {
        let result = match std::fs::read(&self.file) {
            Ok(bytes) => self.apply(&String::from_utf8_lossy(&bytes)),
            Err(error) => {
                let nothing = file::parse("", false);
                self.apply_parsed(Parsed { result: Err(error.into()), ..nothing })
            }
        };
        result.with_context(|| format!("cannot use the token file {}", self.file.display()))
    }

    fn apply(&self, text: &str) -> Result<()> {
        self.apply_parsed(file::parse(text, !self.is_exposed))
    }

    fn apply_parsed(&self, parsed: Parsed) -> Result<()> {
        let Parsed { mut entries, result, unterminated, short_token_line } = parsed;
        let old = self.grants.upgradable_read();
        let check_last = |it| check_last(it, &entries, &old, self.had_limits.load(Relaxed));
        let result = result.and_then(|()| unterminated.map_or(Ok(()), check_last));
        if result.is_ok() {
            self.had_limits.store(entries.values().any(|(_, it)| it.scope.is_limited()), Relaxed);
            warn_of_risks(&entries, short_token_line);
        } else {
            let within_old = |(token, (line, entry)): (TokenHash, (usize, Entry))| {
                Some((token, (line, old.get(&token)?.restrict(entry)?)))
            };
            entries = entries.into_iter().filter_map(within_old).collect();
        }
        let new = entries.into_iter().map(|(token, (line, entry))| {
            (token, Arc::new(Grant::following(old.get(&token).map(Arc::as_ref), line, entry)))
        });
        let new = Grants::from_iter(new);
        let old = std::mem::replace(&mut *RwLockUpgradableReadGuard::upgrade(old), new.clone());
        old.iter().for_each(|(token, grant)| grant.end(new.get(token).map(Arc::as_ref)));
        result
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

/// Fails if the last line, which has `token` and no line break, may have lost a limit by being cut off.
/// Many a whole file lacks that line break. So it is required only where other tokens have limits, as at a
/// start, or where the file had limits and the line gives a new right.
fn check_last(token: TokenHash, entries: &Entries, old: &Grants, had_limits: bool) -> Result<()> {
    let (line, entry) = &entries[&token];
    let kept = old.get(&token).and_then(|grant| grant.restrict(entry.clone()));
    let mut others = entries.iter().filter(|(other, _)| **other != token);
    let has_limits = others.any(|(_, (_, it))| it.scope.is_limited());
    ensure!(
        !has_limits && (!had_limits || kept.as_ref() == Some(entry)),
        "line {line} has no line break, so it may have been cut off before a limit; end it with one"
    );
    Ok(())
}

fn warn_of_risks(entries: &Entries, short_token_line: Option<usize>) {
    if let Some(line) = short_token_line {
        tracing::warn!(line, "in the token file, {}", file::short_token_advice());
    }
    let open_ended = entries.values().filter(|(_, entry)| entry.scope.lacks_separator());
    if let Some(line) = open_ended.map(|(line, _)| line).min() {
        tracing::warn!(
            line,
            "in the token file, a prefix ends with no separator, so it also covers longer names, \
             as `acme` does `acme2/`"
        );
    }
}

#[cfg(test)]
mod tests {
    use http::header::AUTHORIZATION;

    use super::*;

    fn tokens(text: &str) -> Tokens {
        let tokens = Tokens::without_grants(Path::new(""), false);
        tokens.apply(text).unwrap();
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
    fn neither_a_bad_file_nor_one_that_was_cut_off_gives_a_right() {
        let whole = "admin root\nwrite acme name=a table=t,u prefix=acme/eu/\n";
        let cut = (0..whole.len()).map(|length| whole[..length].to_owned());
        let mistakes = [
            "write acme name=a table=t,u\n  prefix=acme/eu/\n",
            "write acme name=A #12 table=t,u prefix=acme/eu/\n",
            "admin acme table=t,v prefix=acme/\noops\n",
            "write new table=t\n  prefix=new/\n",
        ];
        for text in cut.chain(mistakes.map(String::from)) {
            let tokens = tokens(whole);
            let before = tokens.grants.read().clone();
            tokens.apply(&text).ok();
            for (token, grant) in tokens.grants.read().iter() {
                assert!(before.get(token).is_some_and(|it| it.includes(grant)), "{text:?}");
            }
        }
    }

    #[test]
    fn a_file_that_was_cut_off_stays_bad_once_it_has_revoked_the_last_limited_token() {
        let tokens = tokens("admin root\nwrite old prefix=acme/\n");
        // The first fails since there is no such file.
        assert!(tokens.reload().is_err());
        for _ in 0..2 {
            assert!(tokens.apply("admin root\nwrite new name=acme").is_err());
            assert!(tokens.find(b"new").is_none());
        }
    }

    #[test]
    fn a_bad_file_leaves_what_both_files_grant() {
        let tokens = tokens("write a table=t,u prefix=p/\nread b prefix=b/\nread c\n");
        tokens.apply("admin a table=u,v prefix=p/q/\nread b prefix=other/\noops\n").unwrap_err();
        let (a, tables) = (tokens.find(b"a").unwrap(), Some(["u".into()].into()));
        assert_eq!((a.role, &a.scope), (Role::Write, &Scope { tables, prefix: "p/q/".into() }));
        assert!(tokens.find(b"b").is_none() && tokens.find(b"c").is_none());
    }

    #[test]
    fn a_last_line_needs_its_line_break_only_among_limits() {
        assert!(tokens("read a\n").apply("read a\nwrite b").is_ok());
        assert!(tokens("read a prefix=a/\n").apply("read a prefix=a/").is_ok());
        assert!(tokens("read a\n").apply("read a prefix=a/\nwrite b").is_err());
        let refused_at_a_start = "read a prefix=a/\nwrite b";
        assert!(tokens(&format!("{refused_at_a_start}\n")).apply(refused_at_a_start).is_err());
    }

    #[test]
    fn a_grant_changes_when_its_limits_widen() {
        let tokens = tokens("read x prefix=p/q/\n");
        let grant = tokens.find(b"x").unwrap();
        tokens.apply("write x prefix=p/q/ name=renamed\n").unwrap();
        assert!(!grant.change.initialized());
        tokens.apply("write x prefix=p/\n").unwrap();
        assert!(grant.change.initialized() && !grant.is_withdrawn());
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
            tokens.apply(next).ok();
            assert_eq!(grant.is_withdrawn(), is_withdrawn, "{next}");
            tokens.apply("read last").ok();
            assert!(grant.is_withdrawn(), "{next}");
        }
    }
}
