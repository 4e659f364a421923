//! One machine's wall clock is wrong by years.

use tidemark_replica::Pull;
use tidemark_sim::{Broken, Node, Plan, World};
use tokio::time::{Instant, sleep};

use crate::{all_ready, gatherer, key, regions, secs, set, tell};

const TEN_YEARS_MS: i64 = 10 * 365 * 86_400_000;

/// Sydney writes just after US-East has, and so before it can have seen that write.
async fn later_write_wins(world: &World) -> Result<(), Broken> {
    let [us_east, _, sydney] = regions(world);
    for number in 0..10 {
        let name = format!("S{number}");
        world.client().write(us_east, set(&name, "earlier")).await.unwrap();
        world.client().write(sydney, set(&name, "later")).await.unwrap();
        let answer = world.client().read(us_east, vec![key(&name)], Pull::Strong).await.unwrap();
        assert_eq!(answer.value[0].as_ref().unwrap().registers["status"].as_str(), r#""later""#);
    }
    Ok(())
}

#[test]
fn one_write_from_a_clock_years_ahead_does_not_spoil_the_order_of_later_ones() {
    tell(Plan::default(), async |world| {
        let [_, london, _] = regions(world);
        all_ready(world).await?;
        london.skew_clock(TEN_YEARS_MS);
        london.restart();
        all_ready(world).await?;
        world.client().write(london, set("other", "booked")).await.unwrap();
        london.shut_down().await;

        later_write_wins(world).await?;
        world.settle().await
    });
}

#[test]
fn a_replica_with_a_clock_years_ahead_does_not_spoil_it_by_being_the_only_one_left() {
    tell(crate::brisk(), async |world| {
        let [us_east, london, sydney] = regions(world);
        all_ready(world).await?;
        london.skew_clock(TEN_YEARS_MS);
        [us_east, sydney].into_iter().for_each(Node::kill);
        sleep(secs(20)).await;
        world.client().write(london, set("other", "booked")).await.unwrap();

        world.heal();
        all_ready(world).await?;
        later_write_wins(world).await?;
        world.settle().await
    });
}

/// The milliseconds that the database's clock loses while `events` happen.
async fn time_lost(world: &World, events: impl Future<Output = ()>) -> i64 {
    let next_tide_clock = async || {
        let last = world.newest_tide().tide;
        while world.newest_tide().tide == last {
            sleep(secs(1) / 100).await;
        }
        (world.newest_tide().clock_ms as i64, Instant::now())
    };
    let (before, began) = next_tide_clock().await;
    events.await;
    let (after, ended) = next_tide_clock().await;
    (ended - began).as_millis() as i64 - (after - before)
}

#[test]
fn the_clock_of_the_database_loses_no_time_in_a_takeover() {
    tell(Plan::default(), async |world| {
        all_ready(world).await?;
        sleep(secs(2)).await;
        let take_over = async {
            world.replicas.iter().for_each(Node::kill);
            gatherer(world).kill();
            sleep(secs(5)).await;
        };
        let lost = time_lost(world, take_over).await;
        assert!(lost < 500, "{lost} ms");
        Ok(())
    });
}

#[test]
fn the_dead_logs_of_a_restarted_fleet_do_not_hold_the_clock_back_until_they_are_retired() {
    tell(Plan::default(), async |world| {
        all_ready(world).await?;
        world.replicas[2].skew_clock(-TEN_YEARS_MS);
        let restart = async {
            world.nodes().for_each(Node::kill);
            sleep(secs(30)).await;
            world.nodes().for_each(Node::start);
            sleep(secs(30)).await;
        };
        let lost = time_lost(world, restart).await;
        assert!(lost < 1000, "{lost} ms");
        Ok(())
    });
}
