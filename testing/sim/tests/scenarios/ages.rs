//! An answer's age claims no more than its replica has verified.

use tidemark_bucket::ObjectKey;
use tidemark_replica::Pull;
use tidemark_sim::{Plan, Request, Workload};
use tokio::time::{Instant, sleep};

use crate::{all_ready, millis, regions, run_scenario, secs};

#[test]
fn a_throttled_replica_does_not_call_answers_fresh_after_the_last_tide_is_lost() {
    run_scenario(Plan { compactors: 1, ..Plan::default() }, async |world| {
        let [us_east, london, sydney] = regions(world);
        all_ready(world).await?;
        // No other replica is left to put the tide back.
        [london, sydney].into_iter().for_each(|it| it.kill());
        us_east.refuse_requests(0.3);
        sleep(secs(10)).await;
        let last = world.newest_tide().tide + 3;
        let is_last = move |it: &Request| matches!(it, Request::Put { key: ObjectKey::Tide(_, tide), .. } if *tide == last);
        world.compactors[0].pause_at(true, is_last).await;
        world.compactors[0].kill();
        us_east.pause();
        sleep(millis(100)).await;
        let (lost, stored) = (world.newest_tide(), Instant::now());
        world.lose(lost.id().key());
        us_east.resume();

        while stored.elapsed() < secs(5) {
            sleep(millis(20)).await;
            let behind = stored.elapsed();
            if let Ok(read) = world.client().read(us_east, Vec::new(), Pull::None).await
                && read.version.tide() < lost.tide
            {
                assert!(read.stale || behind <= secs(1), "{behind:?} behind, says {:?}", read.age);
            }
        }
        Ok(())
    });
}

#[test]
fn a_tide_that_is_put_back_just_after_a_404_does_not_make_old_answers_fresh() {
    let mut plan = Plan { compactors: 1, ..Plan::default() };
    plan.settings.snapshot_every = secs(120);
    // Each round puts the tide back at another moment of the far replica's examination.
    for round in 1..=8 {
        run_scenario(plan.clone(), async |world| {
            let [.., sydney] = regions(world);
            all_ready(world).await?;
            let _clients = Workload::default().start(world);
            sleep(secs(2)).await;
            sydney.pause();
            sleep(millis(300)).await;
            let lost = world.newest_tide().id().key();
            sleep(secs(3)).await;
            let (old, backup) = (world.newest_tide().tide, world.back_up());
            sleep(secs(1)).await;
            world.lose(lost);
            sydney.resume();
            let resumed = Instant::now();
            sleep(millis(150) * round).await;
            world.put_back_old_object(&backup, lost);

            loop {
                sleep(millis(5)).await;
                assert!(resumed.elapsed() < secs(20), "the replica does not catch up");
                if let Ok(read) = world.client().read(sydney, Vec::new(), Pull::None).await {
                    if read.version.tide() >= old {
                        return Ok(());
                    }
                    assert!(read.stale, "tide {} says {:?}", read.version.tide(), read.age);
                }
            }
        });
    }
}
