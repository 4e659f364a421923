//! A replica that starts answers only once it has every write that was saved before.

use tidemark_bucket::ObjectKey;
use tidemark_replica::{Error, Pull};
use tidemark_sim::{Damage, Node, Plan, Request, World};
use tokio::time::{Instant, sleep};

use crate::{all_ready, delete, key, millis, regions, run_scenario, secs, set};

/// Whether the first answer of `replica` to a new session has each of the rows `names`.
async fn first_answer<const N: usize>(
    world: &World,
    replica: &Node,
    names: [&str; N],
) -> Vec<bool> {
    let began = Instant::now();
    loop {
        match world.client().read(replica, names.map(key).into(), Pull::None).await {
            Ok(answer) => return answer.value.iter().map(Option::is_some).collect(),
            Err(error) => assert_eq!(error, Error::NotReady),
        }
        assert!(began.elapsed() < secs(10), "{} does not answer", replica.name());
        sleep(millis(5)).await;
    }
}

#[test]
fn a_replica_that_starts_with_no_gatherer_at_work_shows_the_writes_that_are_in_no_tide() {
    for starts_alone in [false, true] {
        run_scenario(Plan::default(), async |world| {
            all_ready(world).await?;
            let [us_east, london, _] = regions(world);
            world.client().write(london, set("S1", "booked")).await.unwrap();
            sleep(secs(2)).await;
            world.compactors.iter().for_each(Node::kill);
            world.client().write(london, delete("S1")).await.unwrap();
            world.client().write(us_east, set("S2", "booked")).await.unwrap();
            if starts_alone {
                world.replicas.iter().for_each(Node::kill);
            }
            us_east.restart();
            assert_eq!(first_answer(world, us_east, ["S1", "S2"]).await, [false, true]);
            Ok(())
        });
    }
}

#[test]
fn a_replica_that_is_admitted_before_the_gatherer_has_read_a_saved_write_waits_for_it() {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        let [us_east, london, _] = regions(world);
        let log = london.home().unwrap();
        let is_from_london = move |request: &Request| matches!(request, Request::Get { key: ObjectKey::Segment(at), .. } if at.log == log);
        world.compactors.iter().for_each(|it| it.delay_answers(secs(1), is_from_london));
        world.client().write(london, set("S1", "booked")).await.unwrap();
        us_east.restart();
        assert_eq!(first_answer(world, us_east, ["S1"]).await, [true]);
        Ok(())
    });
}

#[test]
fn a_damaged_segment_that_waits_for_repair_does_not_keep_a_replica_from_starting() {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        let [us_east, london, _] = regions(world);
        world.compactors.iter().for_each(Node::pause);
        sleep(millis(200)).await;
        let damaged = world.client().write(us_east, set("S1", "booked")).await.unwrap().position;
        us_east.kill();
        world.damage(ObjectKey::Segment(damaged), Damage::FlippedBit);
        world.damage(ObjectKey::Segment(damaged.next()), Damage::FlippedBit);
        world.compactors.iter().for_each(Node::resume);
        // The first start leaves a drain unfinished, and the second needs another.
        for name in ["S2", "S3"] {
            world.client().write(london, set(name, "booked")).await.unwrap();
            us_east.restart();
            assert_eq!(first_answer(world, us_east, ["S1", name]).await, [false, true]);
        }
        Ok(())
    });
}
