//! An operator adds, replaces and removes mirrors while the database is in use.

use tidemark_bucket::ObjectKey;
use tidemark_sim::Region::{London, Sydney, UsEast};
use tidemark_sim::{Effect, Node, PartialFault, Region, Request, RequestKind, World};
use tokio::time::{sleep, timeout};

use crate::cold_reads::hundred_blocks;
use crate::mirrors::{
    cold_reads, compacting, converges, files_in, is_exact, keep_writing, mirrored, reads_are_local,
    three_places,
};
use crate::{millis, run_scenario, secs};

const NO_ACCESS: PartialFault =
    PartialFault { kind: None, prefix: "", min_size: 0, share: 1.0, effect: Effect::Denied };

/// Runs `places set` with these names and buckets, and returns its error.
async fn try_places(world: &World, list: &[(&str, Region)]) -> Result<(), String> {
    let place = |(name, region): &(&str, Region)| format!("{name}={}", region.bucket_url());
    let list = list.iter().map(|it| place(it).parse().unwrap()).collect();
    world.set_named_places(list).await.map(drop).map_err(|error| error.to_string())
}

#[test]
fn places_are_added_exchanged_and_removed_under_load_and_no_request_fails() {
    run_scenario(mirrored(), async |world| {
        hundred_blocks(world).await?;
        let writing = keep_writing(world);
        let changes = async {
            world.set_places(&[UsEast, London]).await.unwrap();
            let exchanged = [("us-east", UsEast), ("london", Sydney), ("sydney", London)];
            try_places(world, &exchanged).await.unwrap();
            world.set_places(&[UsEast]).await.unwrap();
            world.set_places(&[Sydney, UsEast]).await.unwrap();
        };
        tokio::join!(changes, cold_reads(world, 40));
        world.bucket(London).empty();
        sleep(secs(3)).await;
        reads_are_local(world).await;
        drop(writing);
        is_exact(world, Sydney).await?;
        assert_eq!(world.bucket(London).objects(), []);
        converges(world).await
    });
}

#[test]
fn a_change_that_is_interrupted_at_any_time_can_be_run_again() {
    run_scenario(mirrored(), async |world| {
        hundred_blocks(world).await?;
        let mut limit = world.rng().millis(1..=200);
        while timeout(limit, world.set_places(&Region::ALL)).await.map(Result::unwrap).is_err() {
            limit += millis(300);
        }
        assert!(!files_in(world, London).is_empty());
        sleep(secs(3)).await;
        reads_are_local(world).await;
        Ok(())
    });
}

#[test]
fn the_command_fills_the_mirrors_itself_if_no_compactor_runs() {
    run_scenario(mirrored(), async |world| {
        hundred_blocks(world).await?;
        world.compactors.iter().for_each(Node::kill);
        world.set_places(&Region::ALL).await.unwrap();
        assert_eq!(files_in(world, Sydney), world.manifest().files().map(|it| it.key()).collect());
        Ok(())
    });
}

#[test]
fn a_compactor_without_access_to_a_new_mirror_is_reported() {
    run_scenario(mirrored(), async |world| {
        hundred_blocks(world).await?;
        world.compactors.iter().for_each(|it| it.link_to(Sydney).impair(NO_ACCESS));
        let (result, _) = tokio::join!(world.set_places(&Region::ALL), cold_reads(world, 30));
        let error = result.unwrap_err().to_string();
        assert!(error.contains("sydney is not filled: the compactor"), "{error}");
        world.compactors.iter().for_each(|it| it.link_to(Sydney).reconnect());
        world.set_places(&Region::ALL).await.unwrap();
        converges(world).await
    });
}

#[test]
fn a_bad_list_changes_nothing() {
    run_scenario(mirrored(), async |world| {
        hundred_blocks(world).await?;
        world.bucket(Sydney).link().impair(PartialFault::denying(RequestKind::Put, ""));
        let (epoch, home) = (world.manifest().epoch, ("us-east", UsEast));
        for (list, why) in [
            (&[("london", London)][..], "must include the home"),
            (&[home, ("london", UsEast)], "the same bucket as us-east"),
            (&[home, ("london", London), ("paris", London)], "the same bucket as london"),
            (&[home, ("london", London), ("london", Sydney)], "two places are named"),
            (&[home, ("london", London), ("sydney", Sydney)], "403 Forbidden"),
        ] {
            let error = try_places(world, list).await.unwrap_err();
            assert!(error.contains(why) && error.ends_with("Nothing was changed"), "{error}");
        }
        assert_eq!((world.manifest().epoch, world.manifest().places.iter().count()), (epoch, 0));
        assert_eq!(world.bucket(London).objects(), []);
        converges(world).await
    });
}

#[test]
fn a_mirror_that_is_down_can_be_removed_and_a_paused_compactor_does_not_fill_it_again() {
    run_scenario(mirrored(), async |world| {
        three_places(world).await?;
        let old = compacting(world);
        world.bucket(Sydney).empty();
        // It has found the mirror empty, and is looking for other databases there.
        old.pause_at(
            false,
            |it| matches!(it, Request::List(folder) if !folder.trim_end_matches('/').contains('/')),
        )
        .await;
        world.bucket(Sydney).link().impair(NO_ACCESS);
        world.set_places(&[UsEast, London]).await.unwrap();
        // An early tide may have come while the mirror was still listed.
        world.bucket(Sydney).empty();
        world.bucket(Sydney).heal();
        // Its next swap of the manifest would end its epoch.
        old.link_to(UsEast)
            .lose_requests(|it| matches!(it, Request::Put { key: ObjectKey::Manifest, .. }));
        old.resume();
        cold_reads(world, 10).await;
        assert_eq!(world.bucket(Sydney).objects(), []);
        converges(world).await
    });
}
