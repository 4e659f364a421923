//! Bearer tokens and their roles.
//!
//! Only the tokens' hashes are kept, so nothing here can leak one into a log. The hashes all have
//! one length, so comparing them takes the same time however long or how nearly right a guess is.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use aws_lc_rs::digest::{Digest, SHA256, digest};
use http::HeaderMap;
use http::header::AUTHORIZATION;
use subtle::{ConditionallySelectable, ConstantTimeEq};
use tidemark_api::Code;

use super::Problem;

/// What a token may do. Each role includes the one before.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// May read rows.
    Read = 1,
    /// May also write them.
    Write,
    /// May make every call.
    Admin,
}

impl Role {
    const ALL: [Self; 3] = [Self::Read, Self::Write, Self::Admin];

    fn name(self) -> &'static str {
        match self {
            Self::Read => "read",
            Self::Write => "write",
            Self::Admin => "admin",
        }
    }
}

/// A valid token.
#[derive(Clone, Copy)]
pub struct Grant {
    /// What it may do.
    pub role: Role,
    /// Its place among the server's tokens, from 0.
    pub index: usize,
}

/// The tokens that a server accepts.
pub struct Tokens(Vec<(Digest, Role)>);

impl Tokens {
    /// Reads lines of `read|write|admin TOKEN`. Blank lines and `#` comments are skipped.
    pub fn load(file: &Path) -> Result<Self> {
        let text = std::fs::read_to_string(file).map_err(anyhow::Error::from);
        text.and_then(|text| Self::parse(&text))
            .with_context(|| format!("cannot use the token file {}", file.display()))
    }

    pub(super) fn parse(text: &str) -> Result<Self> {
        let mut tokens = Vec::new();
        for (line, number) in text.lines().map(str::trim).zip(1..) {
            if line.is_empty() || line.starts_with('#') {
                continue;
            }
            // The line is never quoted, since any word of it may be a token.
            let mut words = line.split_whitespace();
            let role =
                words.next().and_then(|word| Role::ALL.into_iter().find(|r| r.name() == word));
            let (Some(role), Some(token), None) = (role, words.next(), words.next()) else {
                bail!("line {number} must be `read`, `write` or `admin`, a space, and a token");
            };
            tokens.push((digest(&SHA256, token.as_bytes()), role));
        }
        ensure!(!tokens.is_empty(), "it has no tokens; add a line like `admin TOKEN`");
        Ok(Self(tokens))
    }

    /// How many tokens there are.
    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// The request's token. Fails unless its role includes the role `needed`.
    pub fn check(&self, headers: &HeaderMap, needed: Role) -> Result<Grant, Problem> {
        let Some(token) = headers.get(AUTHORIZATION).and_then(|it| bearer(it.as_bytes())) else {
            let detail = "send a token, as the header `Authorization: Bearer TOKEN`";
            return Err(Problem::new(Code::Unauthenticated, detail));
        };
        let (rank, index) = self.find(token);
        match rank {
            0 => Err(Problem::new(
                Code::Unauthenticated,
                "this token is not in the server's token file; ask its operator for one that is",
            )),
            rank if rank < needed as u8 => Err(Problem::new(
                Code::Forbidden,
                format!("this call needs a token with the role `{}`", needed.name()),
            )),
            rank => Ok(Grant { role: Role::ALL[usize::from(rank) - 1], index: index as usize }),
        }
    }

    /// Whether the first `Authorization` line in `head`, the unparsed start of an HTTP/1.1 request,
    /// has a valid token. That grants nothing: the request is still checked once it is parsed.
    pub fn is_in_head(&self, head: &[u8]) -> bool {
        let mut lines = head.split(|&byte| byte == b'\n');
        let value = lines.find_map(|line| strip_prefix_ignoring_case(line, b"authorization:"));
        value.and_then(|it| bearer(it.trim_ascii())).is_some_and(|token| self.find(token).0 > 0)
    }

    /// The number of the token's role or 0, and the token's index. Runs in constant time: every
    /// entry is compared.
    fn find(&self, token: &[u8]) -> (u8, u32) {
        let offered = digest(&SHA256, token);
        self.0.iter().zip(0..).fold((0, 0), |(rank, index), ((known, role), at)| {
            let is_equal = known.as_ref().ct_eq(offered.as_ref());
            let rank = u8::conditional_select(&rank, &(*role as u8), is_equal);
            (rank, u32::conditional_select(&index, &at, is_equal))
        })
    }
}

fn bearer(authorization: &[u8]) -> Option<&[u8]> {
    strip_prefix_ignoring_case(authorization, b"bearer ").map(<[u8]>::trim_ascii)
}

fn strip_prefix_ignoring_case<'a>(text: &'a [u8], prefix: &[u8]) -> Option<&'a [u8]> {
    let (start, rest) = text.split_at_checked(prefix.len())?;
    start.eq_ignore_ascii_case(prefix).then_some(rest)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check(authorization: &str, needed: Role) -> Result<(), Code> {
        let tokens = Tokens::parse("# dispatch\nread eyes\n\n  write  hands \n").unwrap();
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
    fn a_bad_line_is_named_but_not_quoted() {
        let error = Tokens::parse("read eyes\nsecret admin").err().unwrap().to_string();
        assert!(error.contains("line 2") && !error.contains("secret"), "{error}");
        assert!(Tokens::parse("# nobody\n").is_err());
    }
}
