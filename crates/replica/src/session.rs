//! Session tokens, for session guarantees as in Bayou: read your writes, monotonic reads, monotonic
//! writes, and writes follow reads (rule R4 in `docs/protocol.md`).

use std::fmt;
use std::hash::Hasher;
use std::str::FromStr;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde::{Serialize, Serializer};
use tidemark_bucket::Nonce;
use tidemark_bucket::format::TideId;
use tidemark_crdt::{LogicalTime, Position};

use crate::{Error, Replica, RequestOptions};

/// Room for the longest token, before and after Base64.
const MAX_BYTES: usize = 66;
const MAX_TEXT: usize = MAX_BYTES / 3 * 4;

/// All that a client has written or been shown, in a few dozen characters.
///
/// One position is enough. A replica answers only once it has all that the old token names, and a
/// segment of another replica's log reaches it only in a tide, which the new token covers.
///
/// The clients decode these fields, to drop a token that another token covers. They are private
/// here, since the tag no longer fits once one of them is changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Session {
    database: Nonce,
    tide: TideId,
    /// The tag shows that the owner of the segment's log gave it out together with the tide.
    segment: Option<(Position, Tag)>,
    /// The latest logical time in that segment's log, up to the segment. It is stored only after a
    /// segment, where the clients ignore it, and is missing in a token of format 4.
    own_latest: Option<LogicalTime>,
}

type Tag = [u8; 4];

impl Session {
    /// `own_segment` comes with the nonce of its log, and the latest logical time up to it.
    pub(crate) fn new(
        database: Nonce,
        tide: TideId,
        own_segment: Option<(Position, Nonce, LogicalTime)>,
    ) -> Self {
        let segment = own_segment.map(|(at, owner, _)| (at, tag(tide, at, owner)));
        Self { database, tide, segment, own_latest: own_segment.map(|(.., latest)| latest) }
    }

    /// The last tide shown.
    pub(crate) fn tide(&self) -> TideId {
        self.tide
    }

    /// The last segment shown that the tide does not cover. It is in the own log of the replica
    /// that gave out the token, which need not be the replica that receives it.
    pub(crate) fn own_segment(&self) -> Option<Position> {
        self.segment.map(|(at, _)| at)
    }

    /// The latest logical time of the writes up to that segment. The tag does not cover it.
    pub(crate) fn own_latest(&self) -> Option<LogicalTime> {
        self.own_latest
    }

    /// The id of the database that gave out this token.
    pub fn database(&self) -> Nonce {
        self.database
    }

    /// Whether the log with the nonce `owner` gave out this token. Only then is its tide known to
    /// include all that its segment has seen of other logs.
    pub(crate) fn is_from(&self, owner: Nonce) -> bool {
        self.segment.is_some_and(|(at, given)| given == tag(self.tide, at, owner))
    }
}

/// A message authentication code. Its key is in the bucket, and is never shown to a client.
fn tag(tide: TideId, segment: Position, owner: Nonce) -> Tag {
    #[expect(deprecated, reason = "its replacement takes no key, and may change between releases")]
    let mut hasher = std::hash::SipHasher::new_with_keys(owner.0, 0);
    for number in [tide.tide, segment.log.into(), segment.seq] {
        hasher.write(&number.to_le_bytes());
    }
    (hasher.finish() as u32).to_le_bytes()
}

impl Replica {
    /// The token for the client's next call, after a call with `options` has failed with `error`.
    /// There is one if the error [shows data](Error::shows_data).
    ///
    /// What a replica shows never goes back, so its present version covers what the call saw.
    pub fn session_after(&self, error: &Error, options: &RequestOptions) -> Option<Session> {
        let state = self.shared.lock();
        (error.shows_data() && state.has_reached(options))
            .then(|| self.shared.session_at(&state.version()))
    }
}

impl fmt::Display for Session {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut bytes = [0; MAX_BYTES];
        let fields = (self.database, self.tide, self.segment);
        let stored = match self.own_latest {
            Some(latest) => postcard::to_slice(&(fields, latest), &mut bytes),
            None => postcard::to_slice(&fields, &mut bytes),
        };
        let length = stored.map_err(|_| fmt::Error)?.len();
        let checksum = crc32fast::hash(&bytes[..length]);
        bytes[length..][..4].copy_from_slice(&checksum.to_le_bytes());
        let mut text = [0; MAX_TEXT];
        let length = URL_SAFE_NO_PAD.encode_slice(&bytes[..length + 4], &mut text);
        f.write_str(str::from_utf8(&text[..length.map_err(|_| fmt::Error)?]).expect("it is ASCII"))
    }
}

impl FromStr for Session {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let decode = || {
            let mut bytes = [0; MAX_BYTES];
            let length = URL_SAFE_NO_PAD.decode_slice(text, &mut bytes).ok()?;
            let (fields, checksum) = bytes[..length].split_last_chunk()?;
            let ((database, tide, segment), rest) = postcard::take_from_bytes(fields).ok()?;
            let (own_latest, rest) = match postcard::take_from_bytes(rest) {
                Ok((latest, rest)) if Option::is_some(&segment) => (Some(latest), rest),
                _ => (None, rest),
            };
            let intact = crc32fast::hash(fields) == u32::from_le_bytes(*checksum);
            (intact && rest.is_empty()).then_some(Self { database, tide, segment, own_latest })
        };
        let advice =
            "this is not a session token; send the `session` of the latest answer, unchanged";
        decode().ok_or_else(|| Error::Invalid(advice.into()))
    }
}

impl Serialize for Session {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tag_fits_only_its_own_tide_segment_and_owner() {
        let (tide, at) = (TideId { term: Nonce(2), tide: 9 }, Position { log: 3, seq: 4 });
        let session = Session::new(Nonce(1), tide, Some((at, Nonce(7), LogicalTime::default())));
        assert!(session.is_from(Nonce(7)) && !session.is_from(Nonce(8)));
        assert!(!Session { tide: TideId { tide: 8, ..tide }, ..session }.is_from(Nonce(7)));
        let segment = session.segment.map(|(at, tag)| (at.next(), tag));
        assert!(!Session { segment, ..session }.is_from(Nonce(7)));
    }

    #[test]
    fn a_token_survives_a_round_trip_and_notices_tampering() {
        let latest = LogicalTime { era: u32::MAX, ms: u64::MAX };
        let own_segment = Some((Position { log: u32::MAX, seq: u64::MAX }, Nonce(7), latest));
        let tide = TideId { term: Nonce(u64::MAX), tide: u64::MAX };
        let session = Session::new(Nonce(u64::MAX), tide, own_segment);
        let text = session.to_string();
        assert_eq!(text.parse(), Ok(session));
        let of_format_4 = Session { own_latest: None, ..session };
        assert_eq!(of_format_4.to_string().parse(), Ok(of_format_4));
        for at in 0..text.len() {
            let mut changed = text.clone();
            changed.replace_range(at..=at, if &text[at..=at] == "A" { "B" } else { "A" });
            assert!(changed.parse::<Session>().is_err(), "{changed}");
        }
    }
}
