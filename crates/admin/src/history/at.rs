//! How an operator names a version. No I/O.

use std::fmt;
use std::str::FromStr;

use chrono::{DateTime, SecondsFormat};
use tidemark_crdt::{TideNo, limits};

/// A version of the database.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum At {
    /// The snapshot with this name.
    Snapshot(String),
    /// The version before the first tide that has a write which arrived after this time, in
    /// milliseconds since 1970.
    Time(u64),
    /// The version that ends with this tide.
    Tide(TideNo),
}

impl FromStr for At {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parsed = if let Some(tide) = text.strip_prefix("tide:") {
            tide.parse().ok().map(Self::Tide)
        } else if let Ok(time) = DateTime::parse_from_rfc3339(text) {
            Some(Self::Time(time.timestamp_millis().max(0) as u64))
        } else {
            is_name(text).then(|| Self::Snapshot(text.into()))
        };
        parsed.ok_or_else(|| {
            "give a snapshot's name, a time with its zone such as 2027-03-01T14:05:00Z, or a tide \
             such as tide:81234"
                .into()
        })
    }
}

impl fmt::Display for At {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Snapshot(name) => f.write_str(name),
            Self::Time(ms) => f.write_str(&format_time(*ms)),
            Self::Tide(tide) => write!(f, "tide:{tide}"),
        }
    }
}

/// Whether a snapshot may be called `text`. A name has no colon, so it is never a time.
pub(super) fn is_name(text: &str) -> bool {
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"_-.".contains(&byte);
    (1..=limits::NAME).contains(&text.len()) && text.bytes().all(is_allowed)
}

/// A time in milliseconds since 1970, as in RFC 3339.
pub fn format_time(ms: u64) -> String {
    let time = i64::try_from(ms).ok().and_then(DateTime::from_timestamp_millis);
    time.map_or_else(|| format!("{ms} ms"), |it| it.to_rfc3339_opts(SecondsFormat::Millis, true))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_version_is_a_name_a_time_in_any_zone_or_a_tide() {
        let noon = At::Time(1_803_902_400_250);
        assert_eq!(noon.to_string(), "2027-03-01T12:00:00.250Z");
        assert_eq!("2027-03-01T23:00:00.25+11:00".parse(), Ok(noon.clone()));
        for at in [noon, At::Tide(7), At::Snapshot("before-1.2".into())] {
            assert_eq!(at.to_string().parse(), Ok(at));
        }
        for bad in ["", "2027-03-01T12:00:00", "2027-13-01T12:00:00Z", "tide:x", "two words"] {
            assert!(bad.parse::<At>().is_err(), "{bad}");
        }
    }
}
