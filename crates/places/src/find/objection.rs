//! Why a bucket with the database's id may still not be used as that database, and what to do.

use std::fmt;

use tidemark_bucket::format::{PlaceInfo, PlaceList};
use tidemark_bucket::{Address, Error};

/// A reason to use nothing, until an operator has chosen between two buckets with one database's id.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Objection {
    /// The bucket that was `given` is not among the places that it has `listed`. So it is a copy.
    Unlisted {
        /// The operator's address of the bucket.
        given: Address,
        /// The places of the original.
        listed: PlaceList,
    },
    /// This place has since become the database's home.
    Promoted(PlaceInfo),
    /// This place has since been promoted by force, or has become the mirror of a later home.
    Taken(PlaceInfo),
    /// This mirror has a snapshot of a history that the home does not have.
    SnapshotAhead(PlaceInfo),
    /// This mirror has tides that counted, and that the home does not have.
    TidesAhead(PlaceInfo),
}

impl Objection {
    /// Fails with the first of `all`.
    pub fn refuse<'a>(all: impl IntoIterator<Item = &'a Self>) -> Result<(), Error> {
        all.into_iter().next().map_or(Ok(()), |it| Err(Error::Misconfigured(it.to_string())))
    }

    /// Whether the home has gone back behind a mirror.
    pub fn is_ahead(&self) -> bool {
        matches!(self, Self::SnapshotAhead(_) | Self::TidesAhead(_))
    }

    /// Whether this still holds once an operator has named exactly the places `wanted`.
    pub fn holds_for(&self, wanted: &[PlaceInfo]) -> bool {
        match self {
            Self::Unlisted { given, .. } => !wanted.iter().any(|it| given.is_at(it)),
            Self::Promoted(_) => true,
            Self::Taken(place) | Self::SnapshotAhead(place) | Self::TidesAhead(place) => {
                wanted.iter().any(|it| it.url == place.url)
            }
        }
    }
}

impl fmt::Display for Objection {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Unlisted { given, listed } => {
                let original = Vec::from_iter(listed.iter().map(PlaceInfo::to_string)).join(",");
                let url = &given.url;
                let names = match &listed.home {
                    Some(home) => format!("{0}={url} {0}={url}`, if it is the home's", home.name),
                    None => {
                        let each = listed.iter().map(|it| format!(" {}=COPY", it.name));
                        format!("{given}{}`, with each copy's URL", String::from_iter(each))
                    }
                };
                write!(
                    f,
                    "{url} is not one of its database's places, so it holds a copy. To use the \
                     original, give --bucket {original}. To go on from the copy, run `tidemark \
                     places set --bucket {names}"
                )
            }
            Self::Promoted(place) => write!(
                f,
                "{place} has been promoted, so this bucket is no longer the home. Give --bucket \
                 {place}"
            ),
            Self::Taken(place) => write!(
                f,
                "{place} belongs to a later home, after a promotion or a copy, so this one was given \
                 up. Give only --bucket {place}. To use the old one all the same, run `tidemark \
                 places set` without that bucket"
            ),
            Self::SnapshotAhead(place) | Self::TidesAhead(place) => {
                write!(
                    f,
                    "the home has gone back in time, and the mirror {place} has what it has lost. \
                     To keep that, run `tidemark places promote {place}`. To go on from the home, \
                     run `tidemark places set` without that mirror"
                )?;
                match self {
                    Self::TidesAhead(_) => {
                        f.write_str(". If the home has lost only tides, run `tidemark repair`")
                    }
                    _ => Ok(()),
                }
            }
        }
    }
}
