//! A link between two regions, or in front of a bucket, is cut.

use tidemark_sim::Region::{London, Sydney, UsEast};
use tidemark_sim::{Cut, Link, Plan, World};

use crate::{all_ready, regions, run_scenario, set};

/// Checks which of the replicas in US-East, London and Sydney still save while `link` is cut.
fn save_while_cut(link: fn(&World) -> &Link, expected: [bool; 3]) {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        link(world).cut_off(Cut::BLACK_HOLE);
        for (replica, saves) in regions(world).iter().zip(expected) {
            let outcome = world.client().write(replica, set("S1", replica.name())).await;
            assert_eq!(outcome.is_ok(), saves, "{}", replica.name());
        }
        world.quiesce().await
    });
}

#[test]
fn a_cut_between_two_regions_stops_only_the_far_one() {
    save_while_cut(|world| world.link(Sydney, UsEast), [true, true, false]);
}

#[test]
fn a_cut_between_a_node_and_the_home_stops_only_that_node() {
    save_while_cut(|world| world.replicas[1].link_to(UsEast), [true, false, true]);
}

#[test]
fn a_bucket_that_is_cut_off_stops_writes_only_if_it_is_the_home() {
    save_while_cut(|world| world.bucket(UsEast).link(), [false; 3]);
    save_while_cut(|world| world.bucket(London).link(), [true; 3]);
}
