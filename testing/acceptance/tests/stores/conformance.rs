//! All that [`Bucket`] relies on a store to do.
//!
//! Each rule gets an empty prefix and two connections, as two processes would have. `Bucket` may
//! send a request twice, and the second may collide with the first. So where a conditional write
//! should succeed, the rules look at what was stored, and not at what was answered.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use tidemark_acceptance::Store;
use tidemark_bucket::format::{Manifest, Settings};
use tidemark_bucket::{Bucket, Error, InitError, Listed, ObjectKey, Prefix};
use tidemark_crdt::Position;

pub async fn check(store: &Store) -> Result<()> {
    macro_rules! rules {
        ($($rule:ident,)*) => {$(
            let name = stringify!($rule);
            // These rules need no manifest to take a database's id from.
            let connect = || store.connect(name).map(|it| it.for_database(Bucket::PRIVATE));
            $rule(&connect()?, &connect()?).await.context(name)?;
        )*};
    }
    rules![
        a_missing_object_is_reported_missing,
        a_write_is_seen_at_once_by_everyone,
        create_never_overwrites,
        a_deleted_key_can_be_created_again,
        swap_needs_the_current_revision,
        racing_creates_have_one_winner,
        racing_swaps_have_one_winner,
        a_reader_never_sees_half_an_object,
        ranges_are_exact,
        listings_are_whole_across_pages,
    ];
    let (writer, reader) = (store.connect("manifest")?, store.connect("manifest")?);
    the_manifest_is_never_served_from_a_cache(&writer, &reader).await.context("the manifest")
}

const KEY: ObjectKey = ObjectKey::Scratch(1);

fn segment(log: u32, seq: u64) -> ObjectKey {
    ObjectKey::Segment(Position { log, seq })
}

async fn holds(bucket: &Bucket, key: ObjectKey, expected: &str) -> Result<()> {
    let found = bucket.get(key).await?;
    ensure!(found.as_deref() == Some(expected.as_bytes()), "{key} is {found:?}, not {expected:?}");
    Ok(())
}

async fn a_missing_object_is_reported_missing(bucket: &Bucket, _: &Bucket) -> Result<()> {
    ensure!(bucket.get(KEY).await?.is_none());
    ensure!(bucket.head(KEY).await?.is_none());
    ensure!(matches!(bucket.get_range(KEY, 0..1).await, Err(Error::Gone(_))));
    ensure!(matches!(bucket.manifest().await, Err(Error::NoDatabase)));
    ensure!(bucket.list(Prefix::Logs, usize::MAX).await?.is_empty());
    Ok(bucket.delete(&[KEY, segment(1, 1)]).await?)
}

/// A tide reader asks for each slot before it exists, so a cached 404 would hide it.
async fn a_write_is_seen_at_once_by_everyone(writer: &Bucket, reader: &Bucket) -> Result<()> {
    for seq in 1..=50 {
        let key = segment(1, seq);
        ensure!(reader.get(key).await?.is_none());
        writer.create(key, "segment".into()).await?;
        holds(reader, key, "segment").await?;
        ensure!(reader.head(key).await? == Some(7));
        ensure!(reader.list(Prefix::Log(1), usize::MAX).await?.contains(&Listed { key, size: 7 }));
    }
    Ok(())
}

async fn create_never_overwrites(sealer: &Bucket, owner: &Bucket) -> Result<()> {
    sealer.create(KEY, "seal".into()).await?;
    ensure!(!owner.create(KEY, "segment".into()).await?);
    ensure!(!owner.create(KEY, "seal".into()).await?);
    holds(owner, KEY, "seal").await
}

async fn a_deleted_key_can_be_created_again(sweeper: &Bucket, other: &Bucket) -> Result<()> {
    // A hedge of the create could land after the delete, unless a round trip lies between them.
    other.create(KEY, "old".into()).await?;
    holds(sweeper, KEY, "old").await?;
    sweeper.delete(&[KEY]).await?;
    ensure!(other.get(KEY).await?.is_none());
    other.create(KEY, "new".into()).await?;
    holds(sweeper, KEY, "new").await
}

async fn swap_needs_the_current_revision(winner: &Bucket, loser: &Bucket) -> Result<()> {
    winner.create(KEY, "000".into()).await?;
    let mut current = winner.get_versioned(KEY).await?.context("it is missing")?.revision;
    // Quick swaps of one size reveal a revision that is made from the time or the length.
    for generation in 1..=20 {
        let (body, old) = (format!("{generation:03}"), current);
        let answered = winner.swap(KEY, body.clone().into(), &old).await?;
        ensure!(loser.swap(KEY, "bad".into(), &old).await?.is_none());
        holds(loser, KEY, &body).await?;
        // The next swap names the revision that this one was answered with, as a compactor does.
        let read = loser.get_versioned(KEY).await?.context("it is missing")?.revision;
        current = answered.unwrap_or(read);
    }
    Ok(())
}

const RACERS: usize = 4;

async fn racing_creates_have_one_winner(one: &Bucket, other: &Bucket) -> Result<()> {
    many_races(async |key| {
        let create = |racer: usize| [one, other][racer % 2].create(key, racer.to_string().into());
        the_winner_is_stored(one, key, try_join_all((0..RACERS).map(create)).await?).await
    })
    .await
}

async fn racing_swaps_have_one_winner(one: &Bucket, other: &Bucket) -> Result<()> {
    many_races(async |key| {
        one.create(key, "start".into()).await?;
        let start = one.get_versioned(key).await?.context("it is missing")?.revision;
        let swap =
            |racer: usize| [one, other][racer % 2].swap(key, racer.to_string().into(), &start);
        let answers = try_join_all((0..RACERS).map(swap)).await?;
        the_winner_is_stored(one, key, answers.iter().map(Option::is_some).collect()).await
    })
    .await
}

async fn many_races(race: impl AsyncFn(ObjectKey) -> Result<()>) -> Result<()> {
    let races = stream::iter(0..64).map(|number| race(ObjectKey::Scratch(number)));
    races.buffer_unordered(8).try_collect().await
}

async fn the_winner_is_stored(bucket: &Bucket, key: ObjectKey, won: Vec<bool>) -> Result<()> {
    let stored = bucket.get(key).await?.context("nobody's bytes were stored")?;
    let winner: usize = str::from_utf8(&stored)?.parse().context("no racer's bytes were stored")?;
    let deceived = won.iter().enumerate().any(|(racer, &won)| won && racer != winner);
    ensure!(!deceived, "racer {winner} was stored, but these were told that they had won: {won:?}");
    Ok(())
}

async fn a_reader_never_sees_half_an_object(writer: &Bucket, reader: &Bucket) -> Result<()> {
    let body = Bytes::from(vec![7; 1 << 20]);
    for key in (0..10).map(ObjectKey::Scratch) {
        let first_sight = async {
            loop {
                if let Some(found) = reader.get(key).await? {
                    return Ok(found);
                }
            }
        };
        let (_, found) = tokio::try_join!(writer.create(key, body.clone()), first_sight)?;
        ensure!(found == body, "a reader saw {} of {} bytes", found.len(), body.len());
    }
    Ok(())
}

async fn ranges_are_exact(writer: &Bucket, reader: &Bucket) -> Result<()> {
    // Larger than the chunks in which stores keep an object, and with no period that divides them.
    const SIZE: u64 = 20 << 20;
    let file: Bytes = (0..SIZE).map(|at| (at % 251) as u8).collect();
    writer.put(KEY, file.clone()).await?;
    for range in [0..1, 4095..4097, (4 << 20) - 9..(8 << 20) + 9, SIZE - 1..SIZE, 0..SIZE] {
        let expected = file.slice(range.start as usize..range.end as usize);
        ensure!(reader.get_range(KEY, range.clone()).await? == expected, "{range:?} differs");
    }

    writer.put(ObjectKey::Scratch(2), "truncated".into()).await?;
    for beyond in [5..20, 100..200] {
        let found = reader.get_range(ObjectKey::Scratch(2), beyond.clone()).await;
        ensure!(matches!(found, Err(Error::Corrupt { .. })), "{beyond:?} gave {found:?}");
    }
    Ok(())
}

/// More objects than one page of a listing, or one bulk delete, takes.
async fn listings_are_whole_across_pages(writer: &Bucket, sweeper: &Bucket) -> Result<()> {
    let keys: Vec<_> = (1..=1100).map(|seq| segment(1, seq)).collect();
    let neighbour = segment(10, 1);
    let creates = keys.iter().chain([&neighbour]).map(|&key| writer.create(key, "x".into()));
    stream::iter(creates).buffer_unordered(16).try_collect::<Vec<_>>().await?;

    let listed = sweeper.list(Prefix::Log(1), usize::MAX).await?;
    let distinct = BTreeSet::from_iter(listed.iter().map(|object| object.key));
    ensure!(listed.len() == keys.len() && distinct.iter().eq(&keys), "{} listed", listed.len());
    ensure!(sweeper.list(Prefix::Logs, 10).await?.len() == 10);

    // A key that is already gone must not fail the rest of its batch.
    sweeper.delete(&[&[segment(2, 1)], &keys[..]].concat()).await?;
    let left = writer.list(Prefix::Logs, usize::MAX).await?;
    ensure!(left == [Listed { key: neighbour, size: 1 }], "{left:?} is left");
    Ok(())
}

/// The manifest is read with `If-None-Match`, and "not modified" must be true.
async fn the_manifest_is_never_served_from_a_cache(writer: &Bucket, reader: &Bucket) -> Result<()> {
    tidemark_bucket::init(writer, Settings::default()).await?;
    let again = tidemark_bucket::init(reader, Settings::default()).await;
    ensure!(matches!(again, Err(InitError::Exists)));
    for _ in 0..20 {
        let old = writer.manifest().await?;
        ensure!(reader.manifest().await?.value.generation == old.value.generation);
        writer.swap_manifest(&old, Manifest::clone(&old.value)).await?;
        ensure!(reader.manifest().await?.value.generation == old.value.generation + 1);
    }
    Ok(())
}
