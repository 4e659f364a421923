//! Flags, and kinds of value, that several commands share.

use std::fmt;
use std::net::{SocketAddr, ToSocketAddrs};
use std::time::Duration;

use anyhow::Result;
use tidemark_bucket::{Address, Bucket, Env};
use tidemark_places::{MayBeSilent, Objection, Places, find_with_objections};

use crate::output::note;

/// Which database a command is about.
#[derive(Clone, Debug, clap::Args)]
pub struct BucketFlag {
    /// The database: s3://name/prefix, gs://name/prefix or az://container/prefix
    ///
    /// Credentials and the endpoint come from the cloud's usual variables, such as
    /// AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY, AWS_REGION and AWS_ENDPOINT_URL.
    ///
    /// If the database has several buckets, any will do, or several with commas between. Give a
    /// server all three of a quorum, so that it starts while one is down.
    /// Write NAME=URL if a bucket can be reached only with the variables TIDEMARK_PLACE_NAME_*.
    #[arg(long = "bucket", env = "TIDEMARK_BUCKET", value_name = "URL", required = true)]
    pub urls: Vec<String>,

    #[command(flatten)]
    pub silent: SilentMirrors,
}

/// The mirrors that an operator knows not to have been promoted.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct SilentMirrors {
    /// Go on although this mirror does not answer, or denies access. Give it only while you know
    /// that the mirror has not been promoted by force, since all later writes would then be lost
    // This lets one process start that cannot reach a mirror; the gain has no figure. Off because the
    // home cannot show a forced promotion. See journal/silent-mirrors.md.
    #[arg(long = "allow-silent-mirror", env = "TIDEMARK_ALLOW_SILENT_MIRROR")]
    #[arg(value_name = "NAME", value_delimiter = ',')]
    pub names: Vec<String>,
}

impl SilentMirrors {
    pub fn allowed(&self) -> MayBeSilent {
        MayBeSilent::Named(self.names.clone())
    }
}

impl BucketFlag {
    pub fn new(urls: Vec<String>) -> Self {
        Self { urls, silent: SilentMirrors::default() }
    }

    /// Each bucket that the flag names.
    pub fn addresses(&self) -> Result<Vec<Address>> {
        Ok(Address::parse_list(&self.to_string())?)
    }

    /// The database, for a command that runs once: a throttled request waits and does not fail.
    pub async fn places_for_command(&self, env: Env) -> Result<Places> {
        let (places, objections) = self.places_with_objections(env).await?;
        Objection::refuse(&objections)?;
        Ok(places)
    }

    /// As [`Self::places_for_command`], for a command that saves nothing. A silent mirror is only a warning.
    pub async fn places_for_reading(&self, env: Env) -> Result<Places> {
        let (places, objections) = self.find(&MayBeSilent::All, env).await?;
        Objection::refuse(&objections)?;
        Ok(places)
    }

    /// As [`Self::places_for_command`], for a command that can remove some objections.
    pub async fn places_with_objections(&self, env: Env) -> Result<(Places, Vec<Objection>)> {
        self.find(&self.silent.allowed(), env).await
    }

    async fn find(&self, silent: &MayBeSilent, env: Env) -> Result<(Places, Vec<Objection>)> {
        let connect = |address: &Address| {
            Bucket::connect_to(address, env.clone()).map(Bucket::retrying_while_throttled)
        };
        let (found, objections) = find_with_objections(&self.addresses()?, silent, connect).await?;
        let places = found.places(found.bucket.clone().into())?;
        for place in found.unheard.iter().filter(|_| places.quorum().is_none()) {
            note!(
                "warning: the mirror {place} has not answered. If it was promoted, this is the old database"
            );
        }
        Ok((places, objections))
    }
}

impl fmt::Display for BucketFlag {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.urls.join(","))
    }
}

/// Parses a duration such as `500ms`, `10s` or `5m`.
pub fn duration(text: &str) -> Result<Duration, String> {
    const YEAR: Duration = Duration::from_secs(365 * 24 * 3600);
    match humantime::parse_duration(text) {
        Ok(duration) if duration <= YEAR => Ok(duration),
        Ok(_) => Err("it may be a year at most".into()),
        Err(error) => Err(format!("{error}; a duration looks like 500ms, 10s or 5m")),
    }
}

/// Parses a [`duration`] that is longer than zero.
pub fn period(text: &str) -> Result<Duration, String> {
    match duration(text)? {
        Duration::ZERO => Err("it must be longer than zero".into()),
        period => Ok(period),
    }
}

/// Parses the [`period`] between two tides.
pub fn tide_gap(text: &str) -> Result<Duration, String> {
    match period(text)? {
        gap if gap <= tidemark_bucket::timing::MAX_FIXED_TIDE_GAP => Ok(gap),
        _ => Err("it must be at most 1s, or the gatherer could not be told from a dead one".into()),
    }
}

/// Parses a number of bytes such as `256MiB` or `2GiB`.
pub fn size(text: &str) -> Result<u64, String> {
    let size: Result<bytesize::ByteSize, _> = text.parse();
    size.map(|size| size.as_u64()).map_err(|_| "a size looks like 256MiB or 2GiB".into())
}

/// Parses a price in dollars.
pub fn price(text: &str) -> Result<f64, String> {
    let price = text.parse().ok().filter(|it: &f64| it.is_finite() && *it >= 0.0);
    price.ok_or_else(|| "a price looks like 0.02".into())
}

/// Parses an address to listen on, such as `127.0.0.1:7400` or `localhost:7400`.
pub fn address(text: &str) -> Result<SocketAddr, String> {
    let found = text.to_socket_addrs().ok().and_then(|found| found.min_by_key(SocketAddr::is_ipv6));
    found.ok_or_else(|| "an address looks like 127.0.0.1:7400".into())
}

/// Checks the name of a process or a region. Every tide repeats these, so they must be short.
pub fn label(text: &str) -> Result<String, String> {
    if (1..=64).contains(&text.len()) && !text.contains(char::is_control) {
        return Ok(text.into());
    }
    Err("it must be 1 to 64 bytes of printable text".into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tide_gap_may_be_one_second_at_most() {
        assert_eq!(tide_gap("1s"), Ok(Duration::from_secs(1)));
        assert!(tide_gap("1500ms").is_err() && tide_gap("0s").is_err());
    }
}
