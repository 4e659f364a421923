//! Session tokens, for session guarantees as in Bayou: read your writes, monotonic reads, monotonic
//! writes, and writes follow reads (rule R4 in `docs/protocol.md`).

use std::fmt;
use std::str::FromStr;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde::{Serialize, Serializer};
use tidemark_bucket::Nonce;
use tidemark_bucket::format::TideId;
use tidemark_crdt::Position;

use crate::{Error, Replica, RequestOptions};

/// Room for the longest token, before and after Base64.
const MAX_BYTES: usize = 57;
const MAX_TEXT: usize = MAX_BYTES / 3 * 4;

/// All that a client has written or been shown, in a few dozen characters.
///
/// One position is enough. A replica answers only once it has all that the old token names, and a
/// segment of another replica's log reaches it only in a tide, which the new token covers.
///
/// The clients decode these fields, to drop a token that another token covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Session {
    pub(crate) database: Nonce,
    /// The last tide shown.
    pub(crate) tide: TideId,
    /// The last segment shown that the tide does not cover. It is in the own log of the replica
    /// that gave out the token, which need not be the replica that receives it.
    pub(crate) own_segment: Option<Position>,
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
        let fields = (self.database, self.tide, self.own_segment);
        let length = postcard::to_slice(&fields, &mut bytes).map_err(|_| fmt::Error)?.len();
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
            // Any further bytes are ignored. A token of format 3 has a timestamp there.
            let (database, tide, own_segment) = postcard::from_bytes(fields).ok()?;
            let intact = crc32fast::hash(fields) == u32::from_le_bytes(*checksum);
            intact.then_some(Self { database, tide, own_segment })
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
    fn the_longest_token_of_format_3_means_the_same_without_its_timestamp() {
        let at = Position { log: u32::MAX, seq: u64::MAX };
        let (database, tide) = (Nonce(u64::MAX), TideId { term: Nonce(u64::MAX), tide: u64::MAX });
        let mut bytes = postcard::to_stdvec(&(database, tide, Some((at, u64::MAX)))).unwrap();
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        let session = Session { database, tide, own_segment: Some(at) };
        assert_eq!(URL_SAFE_NO_PAD.encode(bytes).parse(), Ok(session));
    }

    #[test]
    fn a_token_survives_a_round_trip_and_notices_tampering() {
        let own_segment = Some(Position { log: u32::MAX, seq: u64::MAX });
        let tide = TideId { term: Nonce(u64::MAX), tide: u64::MAX };
        let session = Session { database: Nonce(u64::MAX), tide, own_segment };
        let text = session.to_string();
        assert_eq!(text.parse(), Ok(session));
        for at in 0..text.len() {
            let mut changed = text.clone();
            changed.replace_range(at..=at, if &text[at..=at] == "A" { "B" } else { "A" });
            assert!(changed.parse::<Session>().is_err(), "{changed}");
        }
    }
}
