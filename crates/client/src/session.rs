//! A session's token, which its calls and its watches all move. No I/O.
//!
//! An answer's token covers the token that its request was sent with, but not those that watches
//! have brought meanwhile. So the session keeps each token that no other covers, and sends them
//! joined with dots.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard, PoisonError};

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;

use crate::{Saved, Version};

/// All that a client has written or been shown.
#[derive(Debug)]
pub(crate) struct Session(Mutex<Option<String>>);

impl Session {
    /// An empty token counts as none, as it does at a replica.
    pub fn new(token: Option<String>) -> Self {
        Self(Mutex::new(token.filter(|token| !token.is_empty())))
    }

    pub fn token(&self) -> Option<String> {
        self.lock().clone()
    }

    /// Notes the token `received`, which covers the token `sent`.
    pub fn advance(&self, sent: Option<&str>, received: &str) {
        let mut token = self.lock();
        *token = Some(match token.as_deref().filter(|&token| Some(token) != sent) {
            None => received.into(),
            Some(token) => {
                let was_sent =
                    |part: &str| sent.is_some_and(|it| it.split('.').any(|it| it == part));
                covering(token.split('.').filter(|part| !was_sent(part)).chain([received]))
            }
        });
    }

    /// Notes the `id` of a watch's message, which comes after the `bookmark` in a stream that was
    /// asked for with the token `sent`.
    ///
    /// Both end with a token. A resumed stream first repeats that of its bookmark. Any other is from
    /// its replica, and covers both that token and `sent`.
    pub fn advance_to_id(&self, sent: Option<&str>, bookmark: Option<&str>, id: &str) {
        let Some((_, token)) = id.split_once('.') else { return };
        let previous = bookmark.and_then(|it| Some(it.split_once('.')?.1));
        let covered = Vec::from_iter(sent.into_iter().chain(previous)).join(".");
        self.advance((previous != Some(token)).then_some(&covered), token);
    }

    fn lock(&self) -> MutexGuard<'_, Option<String>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Whether a read at `version` reflects all that `token` names.
pub(crate) fn is_covered(token: Option<&str>, version: &Version) -> bool {
    let includes = |(log, seq)| version.includes(Saved { log, seq, replayed: false });
    let mut parts = token.into_iter().flat_map(|it| it.split('.')).filter_map(decode);
    parts.all(|(tide, segment)| tide <= version.tide && segment.is_none_or(includes))
}

/// Joins the token with the latest tide, the one with each log's latest segment, and any that
/// cannot be decoded.
fn covering<'a>(tokens: impl Iterator<Item = &'a str>) -> String {
    let (mut kept, mut latest_tide, mut by_log) = (Vec::new(), None, BTreeMap::new());
    for token in tokens {
        let Some((tide, segment)) = decode(token) else {
            kept.push(token);
            continue;
        };
        latest_tide = latest_tide.max(Some((tide, segment, token)));
        if let Some((log, seq)) = segment {
            let latest = by_log.entry(log).or_insert((seq, tide, token));
            *latest = (seq, tide, token).max(*latest);
        }
    }
    kept.extend(latest_tide.map(|(.., token)| token));
    kept.extend(by_log.into_values().map(|(.., token)| token));
    kept.sort_unstable();
    kept.dedup();
    kept.join(".")
}

/// The tide and the newer segment that a token names, as `crates/replica/src/session.rs` writes
/// them after the ids of the database and of a term.
fn decode(token: &str) -> Option<(u64, Option<(u32, u64)>)> {
    postcard::from_bytes(URL_SAFE_NO_PAD.decode(token).ok()?.get(16..)?).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn token(tide: u64, segment: Option<(u32, u64)>) -> String {
        let mut bytes = [0; 48];
        URL_SAFE_NO_PAD.encode(postcard::to_slice(&([7u8; 16], tide, segment), &mut bytes).unwrap())
    }

    #[test]
    fn an_empty_token_is_not_kept() {
        let session = Session::new(Some(String::new()));
        session.advance(None, &token(5, None));
        assert_eq!(session.token(), Some(token(5, None)));
    }

    #[test]
    fn only_the_tokens_that_no_other_covers_are_kept() {
        let (session, own_write) = (Session::new(None), token(5, Some((2, 9))));
        session.advance(None, &own_write);
        (1..=1000).for_each(|tide| session.advance(None, &token(tide, None)));
        let sent = session.token().unwrap();
        assert_eq!(sent, format!("{}.{own_write}", token(1000, None)));

        // A watch shows a segment while a call is in flight.
        let (watched, answered) = (token(1000, Some((3, 1))), token(1001, None));
        session.advance(None, &watched);
        session.advance(Some(&sent), &answered);
        assert_eq!(session.token().unwrap(), format!("{watched}.{answered}"));
    }
}
