//! Why a bucket with the database's id may still not be used as that database, and what to do.

use std::fmt;

use tidemark_bucket::format::{PlaceInfo, PlaceList};
use tidemark_bucket::{Address, Error};

/// A reason to use nothing, until an operator has chosen between two buckets with one database's id.
#[derive(Clone, Debug)]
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
    /// This mirror has given no answer, for this reason. It may have been promoted by force.
    Silent(PlaceInfo, Error),
    /// This mirror seems to have no manifest, but the process may lack its endpoint, and so may have
    /// asked the wrong store.
    Empty(PlaceInfo),
}

impl Objection {
    /// Fails with the first of `all`. The error is [`Error::Unreachable`] if waiting may help.
    pub fn refuse<'a>(all: impl IntoIterator<Item = &'a Self>) -> Result<(), Error> {
        let may_pass =
            |it: &Self| matches!(it, Self::Silent(_, Error::Unreachable(_)) | Self::Empty(_));
        match all.into_iter().min_by_key(|it| may_pass(it)) {
            Some(it) if may_pass(it) => Err(Error::Unreachable(it.to_string())),
            Some(it) => Err(Error::Misconfigured(it.to_string())),
            None => Ok(()),
        }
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
            Self::Empty(_) => false,
            // Another place may have the same URL in another store.
            Self::Silent(place, _) => wanted.contains(place),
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
            Self::Silent(place, why) => write!(
                f,
                "the mirror {place} has not answered, and may have been promoted: {why}. Every \
                 process needs to read it, with the variables {}*. If you know that it was not \
                 promoted, run `tidemark places set` without it, or add --allow-silent-mirror {}",
                PlaceInfo::variable_prefix(&place.name),
                place.name
            ),
            Self::Empty(place) => write!(
                f,
                "the mirror {place} has no manifest at the usual endpoint. If it is in another \
                 store, set the variables {}*. If it was emptied, a running compactor or `tidemark \
                 places set` fills it again",
                PlaceInfo::variable_prefix(&place.name),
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
