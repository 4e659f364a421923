//! Finding a database's home, or its quorum, from the addresses of any of its places.
//!
//! A copy, a home that went back and a former home all have the database's id. So every process and
//! command starts here, with one check (rules M7 and M12 in `docs/protocol.md`): each address is a place that
//! the database lists, every mirror answers, and no place is ahead of the home or has succeeded it.
//!
//! - `order` compares one other place with the home, and `survey` all of them.
//! - `proposed` tells a quorum's new place from a copy.
//! - `objection` says what has failed, and what the operator can do.

mod objection;
mod order;
mod proposed;
mod survey;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tidemark_bucket::format::{Manifest, PlaceInfo, PlaceList};
use tidemark_bucket::{Address, Backoff, Bucket, Env, Error, Result};
use tokio::time::{Instant, timeout, timeout_at};

pub use self::objection::Objection;
pub use self::order::Baseline;
use self::proposed::is_proposed;
pub use self::survey::{ANSWER_TIMEOUT, MayBeSilent, Survey};
use crate::places::Places;
use crate::root::Root;

/// Once one bucket has shown a database, another gets this long to show that it has a different one.
const STRAGGLER_TIMEOUT: Duration = Duration::from_secs(2);
/// A bucket leads to the home through at most this many former homes.
const MAX_MOVES: usize = 16;
const BACKOFF: Backoff = Backoff::from_millis(500);

/// What the buckets at some addresses lead to.
pub struct Found {
    /// A client of the home, or of the first place of a quorum that has answered.
    pub bucket: Bucket,
    /// The manifest of that quorum, and the index of that place.
    quorum: Option<(Box<Manifest>, usize)>,
    /// The places that have not been compared with that one yet.
    pub unheard: Vec<PlaceInfo>,
    may_be_silent: MayBeSilent,
}

impl Found {
    /// The places of the database, given what they would be if [`Self::bucket`] were its home.
    pub fn places(&self, with_home: Places) -> Result<Places> {
        let with_home = with_home.with_unheard(&self.unheard).allowing(self.may_be_silent.clone());
        match &self.quorum {
            Some((manifest, nearest)) => with_home.in_quorum(manifest, *nearest),
            None => Ok(with_home),
        }
    }
}

impl Places {
    /// As [`Baseline::survey`], with this process's clients and what its operator has allowed.
    pub async fn survey(&self, baseline: Baseline<'_>, others: &[PlaceInfo]) -> Survey {
        baseline.survey(others, &self.may_be_silent, |place| self.connect(place)).await
    }

    /// As [`Bucket::open_manifest`]. Fails if a place of a quorum answers with another database, as
    /// after a forced promotion, or with a wrong endpoint. It waits briefly for one that is late.
    pub async fn open_manifest(&self) -> Result<Arc<Manifest>> {
        let deadline = Instant::now() + STRAGGLER_TIMEOUT;
        let manifest = self.home().open_manifest().await?;
        let places = self.quorum().into_iter().flat_map(|quorum| quorum.places());
        let late = places.filter(|it| it.bucket().last_read().is_none());
        let late =
            Vec::from_iter(late.filter_map(|it| manifest.places.quorum.get(it.index()).cloned()));
        let baseline = Baseline { bucket: self.home(), manifest: &manifest };
        let survey = timeout_at(deadline, self.survey(baseline, &late)).await;
        let survey =
            survey.unwrap_or_else(|_| Survey { unheard: late.clone(), ..Survey::default() });
        Objection::refuse(&survey.objections)?;
        self.unheard.lock().extend(survey.unheard);
        for place in self.quorum().iter().flat_map(|quorum| quorum.places()) {
            if let Err(Error::Misconfigured(why)) = place.bucket().check_may_send() {
                let (name, prefix) = (place.name(), PlaceInfo::variable_prefix(place.name()));
                return Err(Error::Misconfigured(format!(
                    "cannot use the place {name}: {why}. Check --bucket and the variables {prefix}*, \
                     or replace it with `tidemark places set`"
                )));
            }
        }
        Ok(manifest)
    }
}

/// As [`find_database`], for a server: it waits for as long as no place can be reached, or a mirror
/// that is not among `silent_mirrors` cannot.
pub async fn wait_for_database(
    addresses: &[Address],
    silent_mirrors: &[String],
    env: &Env,
) -> Result<Found> {
    let may_be_silent = MayBeSilent::Named(silent_mirrors.to_vec());
    // A new client would begin to fetch its credentials again, which can take several attempts.
    let clients = Mutex::new(BTreeMap::new());
    let connect = |address: &Address| {
        let new = || Bucket::connect_to(address, env.clone());
        clients.lock().entry(address.to_string()).or_insert_with(new).clone()
    };
    loop {
        let found = find(addresses, &may_be_silent, connect, false).await;
        match found.and_then(unless_objected) {
            Err(error @ Error::Unreachable(_)) => {
                tracing::warn!(%error, "waiting for the bucket");
                BACKOFF.wait(env).await;
            }
            found => return found,
        }
    }
}

/// Finds the database at `addresses`, for a server, and fails if there is any [`Objection`]. The other
/// places of a quorum are left to [`Places::open_manifest`], which reads them anyway.
///
/// If none of them has a database, this finds the first, and opening it will say what is wrong.
pub async fn find_database(
    addresses: &[Address],
    connect: impl Fn(&Address) -> Result<Bucket>,
) -> Result<Found> {
    find(addresses, &MayBeSilent::NONE, connect, false).await.and_then(unless_objected)
}

fn unless_objected((found, objections): (Found, Vec<Objection>)) -> Result<Found> {
    Objection::refuse(&objections).map(|()| found)
}

/// As [`find_database`], for a command. It must refuse each objection that it cannot remove.
pub async fn find_with_objections(
    addresses: &[Address],
    may_be_silent: &MayBeSilent,
    connect: impl Fn(&Address) -> Result<Bucket>,
) -> Result<(Found, Vec<Objection>)> {
    find(addresses, may_be_silent, connect, true).await
}

async fn find(
    addresses: &[Address],
    may_be_silent: &MayBeSilent,
    connect: impl Fn(&Address) -> Result<Bucket>,
    surveys_quorum: bool,
) -> Result<(Found, Vec<Objection>)> {
    // A process may lack the variables of another region's mirror.
    let clients = Vec::from_iter(addresses.iter().map(&connect));
    let first = clients.first().ok_or_else(|| Error::Misconfigured("name a bucket".into()))?;
    let found_at = |bucket| Found {
        bucket,
        quorum: None,
        unheard: Vec::new(),
        may_be_silent: may_be_silent.clone(),
    };
    let given = read_roots(addresses, &clients).await?;
    let order = |(_, root): &&(usize, Root)| {
        (!matches!(root, Root::Home(_)), Reverse(root.places().map(|it| it.version)))
    };
    let Some((at, root)) = given.iter().min_by_key(order) else {
        return Ok((found_at(first.clone()?), Vec::new()));
    };
    if let Some((other, _)) = given.iter().find(|(_, other)| other.database() != root.database()) {
        return Err(different_databases(&addresses[*at], &addresses[*other]));
    }
    // Without a list of places, nothing says which of two homes is the copy.
    let is_unnamed = |root: &Root| root.places().is_some_and(|it| it.iter().next().is_none());
    let is_other = |other: usize| !addresses[other].is_same_as(&addresses[*at]);
    if let Some((other, _)) =
        given.iter().find(|it| is_unnamed(root) && is_unnamed(&it.1) && is_other(it.0))
    {
        let (one, other) = (&addresses[*at], &addresses[*other]);
        return Err(Error::Misconfigured(format!("{other} may be a copy of {one}; give only one")));
    }
    let (address, bucket, home_root) =
        go_home(&addresses[*at], clients[*at].clone()?, root, &connect).await?;
    let mut found = found_at(bucket);
    let unlisted = |newest: Option<&PlaceList>| {
        // A place that has just joined a quorum may have a manifest from before.
        let quorum = newest.filter(|it| it.is_quorum());
        let is_copy = |(at, root): &&(usize, Root)| {
            !root.may_be_at(&addresses[*at])
                && !quorum.is_some_and(|it| is_listed(it, &addresses[*at]))
        };
        let objection = |(at, root): &(usize, Root)| {
            Some(Objection::Unlisted {
                given: addresses[*at].clone(),
                listed: root.places()?.clone(),
            })
        };
        Vec::from_iter(given.iter().filter(is_copy).filter_map(objection))
    };
    let Root::Home(mut manifest) = home_root else { return Ok((found, unlisted(None))) };

    // A home that went back may not list a mirror that was given.
    let given_mirrors = given.iter().filter_map(|(at, root)| match root {
        Root::Mirror(it) => it.value.places.mirrors.iter().find(|it| addresses[*at].is_at(it)),
        _ => None,
    });
    let mut others = Vec::from_iter(manifest.places.mirrors.iter().cloned());
    others.extend(given_mirrors.filter(|it| !manifest.places.mirrors.contains(it)).cloned());
    let mut survey = Survey::default();
    let is_asked = surveys_quorum || !manifest.places.is_quorum() || !unlisted(None).is_empty();
    for _ in (0..MAX_MOVES).filter(|_| is_asked) {
        others.extend(manifest.places.quorum.iter().filter(|it| !address.is_at(it)).cloned());
        let connect = |place: &PlaceInfo| {
            place.check().map_err(Error::Misconfigured)?;
            connect(&place.into())
        };
        // The mirrors of the original say nothing about a copy.
        if manifest.places.home.as_ref().is_none_or(|it| address.is_at(it)) {
            let baseline = Baseline { bucket: &found.bucket, manifest: &manifest };
            survey = baseline.survey(&std::mem::take(&mut others), may_be_silent, connect).await;
        }
        // The place may have missed a move, or have gone back to before one.
        let Some(later) = survey.quorum.take() else { break };
        let has_moved = later.places.quorum != manifest.places.quorum;
        *manifest = Manifest::clone(&later);
        if !has_moved {
            break;
        }
    }
    let mut objections = Vec::new();
    for objection in unlisted(Some(&manifest.places)) {
        match &objection {
            Objection::Unlisted { given, .. } if is_proposed(given, &manifest, &connect).await => {}
            _ => objections.push(objection),
        }
    }
    objections.extend(survey.objections);
    let nearest = manifest.places.quorum.iter().position(|it| address.is_at(it));
    found.unheard = survey.unheard;
    found.quorum = manifest.places.is_quorum().then(|| (manifest, nearest.unwrap_or(0)));
    Ok((found, objections))
}

/// Whether `list` has the bucket at `address`. An empty one is that of any bucket.
fn is_listed(list: &PlaceList, address: &Address) -> bool {
    list.iter().next().is_none() || list.with_leaving().any(|it| address.is_at(it))
}

impl Root {
    /// Whether the bucket at `address`, which has this root, is the place that it says it is. A former
    /// home no longer has its own URL.
    pub fn may_be_at(&self, address: &Address) -> bool {
        match self {
            Self::Mirror(it) if it.value.is_former_home() => true,
            Self::Mirror(it) => it.value.places.mirrors.iter().any(|it| address.is_at(it)),
            Self::Home(it) => match &it.places.home {
                Some(home) => address.is_at(home),
                None => is_listed(&it.places, address),
            },
            Self::Missing | Self::Unreadable(..) => true,
        }
    }
}

/// The address, a client and the root of the home to which the `root` at `address` leads. Any place of
/// a quorum leads to itself.
async fn go_home(
    address: &Address,
    client: Bucket,
    root: &Root,
    connect: impl Fn(&Address) -> Result<Bucket>,
) -> Result<(Address, Bucket, Root)> {
    let Some(listed) = root.places().and_then(|it| it.home.as_ref()) else {
        return Ok((address.clone(), client, root.clone()));
    };
    let is_home = matches!(root, Root::Home(_));
    let home = if is_home {
        // The operator's URL works, so only the place's name is taken from the manifest.
        let name = PlaceInfo::check_name(&listed.name).ok().map(|()| listed.name.clone());
        Address { place: address.place.clone().or(name), url: address.url.clone() }
    } else {
        listed.check().map_err(Error::Misconfigured)?;
        Address::from(listed)
    };
    if is_home && home.is_same_as(address) {
        return Ok((home, client, root.clone()));
    }
    follow_moves(address, root, home, connect).await
}

/// As [`go_home`], for the `home` that the `root` at `address` names, which may have moved.
async fn follow_moves(
    address: &Address,
    root: &Root,
    mut home: Address,
    connect: impl Fn(&Address) -> Result<Bucket>,
) -> Result<(Address, Bucket, Root)> {
    let is_former = |root: &Root| matches!(root, Root::Mirror(it) if it.value.is_former_home());
    let mut has_moved = is_former(root);
    for _ in 0..MAX_MOVES {
        let client = connect(&home)?;
        match Root::read_or_final(&client).await? {
            found if found.database().is_some_and(|id| Some(id) != root.database()) => {
                return Err(match has_moved {
                    true => given_up_for(&home),
                    false => different_databases(address, &home),
                });
            }
            Root::Mirror(found) if found.value.is_former_home() => {
                let Some(next) = &found.value.places.home else { break };
                next.check().map_err(Error::Misconfigured)?;
                (home, has_moved) = (next.into(), true);
            }
            Root::Mirror(_) if has_moved => break,
            // A new home that has been in use has copies of its manifest, for `repair`.
            Root::Missing | Root::Unreadable(..)
                if has_moved && client.databases_with_manifest_copy().await?.is_empty() =>
            {
                break;
            }
            found => return Ok((home, client, found)),
        }
    }
    Err(Error::Unreachable(format!(
        "the home is moving to {home}; let `tidemark places promote` finish or run it again, or \
         promote the old home to undo it"
    )))
}

/// The roots that name a database, each with the index of its address. Fails if there is none, and
/// some bucket could not be read.
async fn read_roots(
    addresses: &[Address],
    clients: &[Result<Bucket>],
) -> Result<Vec<(usize, Root)>> {
    let mut reads = FuturesUnordered::new();
    for (at, client) in clients.iter().enumerate() {
        reads
            .push(async move { (at, async { Root::read_or_final(&client.clone()?).await }.await) });
    }
    let (mut found, mut errors) = (Vec::new(), Vec::new());
    while let Some((at, root)) = match found.is_empty() {
        true => reads.next().await,
        false => timeout(STRAGGLER_TIMEOUT, reads.next()).await.unwrap_or(None),
    } {
        match root {
            // The survey asks the others.
            Ok(Root::Home(manifest)) if lists_all_others(&manifest, &addresses[at], addresses) => {
                return Ok(vec![(at, Root::Home(manifest))]);
            }
            Ok(root) => found.extend(root.database().map(|_| (at, root))),
            Err(error) => errors.push(error.at_first_contact()),
        }
    }
    // An error that may pass comes first, so that a server goes on waiting.
    let error = errors.into_iter().min_by_key(|error| !matches!(error, Error::Unreachable(_)));
    error.filter(|_| found.is_empty()).map_or(Ok(found), Err)
}

/// Whether the `manifest` at `home` has every other one of `addresses` among its places.
fn lists_all_others(manifest: &Manifest, home: &Address, addresses: &[Address]) -> bool {
    let others = || manifest.places.mirrors.iter().chain(&manifest.places.quorum);
    addresses.iter().all(|it| it == home || others().any(|place| it.is_at(place)))
}

fn given_up_for(new_home: &Address) -> Error {
    Error::Misconfigured(format!(
        "{new_home} belongs to a later home, after a forced promotion, so this one was given up. \
         Give only --bucket {new_home}. To use the old home all the same, run `tidemark places \
         promote` on it, with --accept-loss"
    ))
}

fn different_databases(one: &Address, other: &Address) -> Error {
    Error::Misconfigured(format!("{one} and {other} belong to different databases"))
}
