//! The buckets by which the operator has named the database, besides the place to promote.

use futures::future::join_all;
use tidemark_bucket::format::{PlaceInfo, PlaceList};
use tidemark_bucket::{Address, Bucket, Nonce};
use tidemark_places::{ANSWER_TIMEOUT, Root};
use tokio::time::timeout;

use crate::places::examine::unfit;
use crate::{Error, Result};

/// Those of the buckets that have answered with a database.
#[derive(Default)]
pub struct Given(Vec<(Address, Root)>);

impl Given {
    /// Reads the buckets at `addresses`. Any of them may be gone.
    pub async fn read(
        addresses: &[Address],
        connect: impl Fn(&Address) -> tidemark_bucket::Result<Bucket>,
    ) -> Result<Self> {
        let clients = addresses.iter().map(connect).collect::<Result<Vec<_>, _>>()?;
        let read = |client| timeout(ANSWER_TIMEOUT, Root::read_or_final(client));
        let roots = join_all(Vec::from_iter(clients.iter().map(read))).await;
        let answers = addresses.iter().zip(roots).filter_map(|(address, root)| {
            Some((address.clone(), root.ok()?.ok().filter(|it| it.database().is_some())?))
        });
        Ok(Self(answers.collect()))
    }

    /// The place called `name`. The newest list that has one decides.
    pub fn place(&self, name: &str) -> Result<PlaceInfo> {
        let named = self.0.iter().filter_map(|(address, root)| {
            let list = root.places()?;
            let listed = list.iter().find(|it| it.name == name).cloned();
            let place = listed.or(former_home(address, root).filter(|it| it.name == name))?;
            Some((list.version, place))
        });
        match named.max_by_key(|(version, _)| *version) {
            Some((_, place)) => Ok(place),
            None if self.0.is_empty() => Err(Error::BadPlaces(format!(
                "no bucket shows a database; name the mirror itself, as {name}=URL"
            ))),
            None => Err(Error::BadPlaces(format!("the database has no place named {name}"))),
        }
    }

    /// Fails unless each bucket is of the `database` that `place` belongs to, with this `list`, and
    /// not of a copy.
    pub(super) fn check(&self, place: &PlaceInfo, database: Nonce, list: &PlaceList) -> Result<()> {
        for (address, root) in &self.0 {
            let lists_place = root.places().is_some_and(|it| it.iter().any(|it| it == place));
            let agrees =
                former_home(address, root).is_some() || lists_place && root.may_be_at(address);
            if !(agrees && root.database() == Some(database)
                || address.is_at(place)
                || list.with_leaving().any(|it| address.is_at(it)))
            {
                let why = format!("{address} holds a copy of its database, or another database");
                return Err(unfit(place, why));
            }
        }
        Ok(())
    }

    /// The database and the home that a bucket names, for a `place` that has lost its own manifest.
    pub(super) fn home_for(&self, place: &PlaceInfo) -> Option<(Nonce, PlaceList)> {
        self.0.iter().find_map(|(address, root)| {
            let list = root.places()?;
            let home = former_home(address, root).or(list.home.clone()).filter(|it| it != place)?;
            Some((root.database()?, PlaceList { home: Some(home), ..PlaceList::default() }))
        })
    }
}

/// The place at `address`, if its `root` is a final manifest.
fn former_home(address: &Address, root: &Root) -> Option<PlaceInfo> {
    let Root::Mirror(it) = root else { return None };
    let url = address.url.trim_end_matches('/').into();
    it.value.is_former_home().then(|| PlaceInfo { name: it.value.name.clone(), url })
}
