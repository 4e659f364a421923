//! Requests at a replica whose memory holds few tides.

use tidemark_replica::Pull;
use tidemark_sim::{Plan, Request, large_write};
use tokio::time::sleep;

use crate::{all_ready, key, millis, regions, run_scenario, secs, set};

/// Sydney is behind, and sets the register while the write waits for its key's home. US-East has
/// dropped the tide that this value had seen.
#[test]
fn a_small_write_that_waits_is_not_refused_for_tides_from_before_its_arrival() {
    let mut plan = Plan::default();
    plan.replicas[0].memory = 1 << 20;
    run_scenario(plan, async |world| {
        all_ready(world).await?;
        let [us_east, london, sydney] = regions(world);
        sydney.delay_answers(millis(2500), |it| matches!(it, Request::Get { .. }));
        sleep(millis(400)).await;
        let large = [large_write(&key("large"), 3_000_000, world.rng()), set("S1", "booked")];
        world.client().write(us_east, large.concat()).await.unwrap();
        sleep(millis(700)).await;

        let mut client = world.client();
        client.timeout = secs(20);
        let from_london = world.new_key(1, london.home());
        let write = world.keyed_write(&client, from_london, set("S1", "older"), false);
        let later = async {
            sleep(millis(100)).await;
            world.client().write(sydney, set("S1", "newer")).await.unwrap();
            sydney.reconnect();
        };
        if let Err(failure) = futures::join!(client.send(us_east, &write), later).0.result {
            panic!("a small write is refused: {:?}", failure.error);
        }
        world.shows_everything(us_east, Pull::Strong).await
    });
}
