//! What one client sees of its own writes.

use tidemark_replica::{Error, Pull};
use tidemark_sim::{Cut, Node, World};
use tokio::time::sleep;

use crate::{
    all_ready, delete, key, millis, regions, run_scenario, secs, set, short_timers, shows,
};

#[test]
fn a_session_fails_over_at_every_step_to_replicas_that_are_behind_restarted_or_wiped() {
    run_scenario(short_timers(), async |world| {
        all_ready(world).await?;
        let (mut client, mut replicas) = (world.client(), world.replicas.iter().cycle());
        let mut next = || replicas.next().unwrap();
        for step in 0..12 {
            let (status, replica) = (format!("step {step}"), next());
            set_back(replica, step / 3, world).await;
            while client.write(replica, set("S1", &status)).await.is_err() {
                sleep(millis(200)).await;
            }

            let replica = next();
            set_back(replica, step / 3, world).await;
            let row = loop {
                match client.read(replica, vec![key("S1")], Pull::None).await {
                    Ok(mut answer) => break answer.value.remove(0).unwrap(),
                    Err(_) => sleep(millis(200)).await,
                }
            };
            assert_eq!(row.registers["status"].as_str(), format!("{status:?}"));
        }
        world.quiesce().await
    });
}

async fn set_back(replica: &Node, how: usize, world: &World) {
    replica.pause();
    sleep(world.rng().millis(1..=1_500)).await;
    if how > 0 {
        replica.kill();
    }
    match how {
        1 => replica.back_up_disk(),
        2 => replica.roll_back_disk(),
        3 => replica.wipe_disk(),
        _ => replica.resume(),
    }
    replica.start();
}

#[test]
fn a_replica_that_cannot_catch_up_with_a_session_says_so() {
    run_scenario(short_timers(), async |world| {
        let [us_east, _, sydney] = regions(world);
        all_ready(world).await?;
        sydney.cut_off(Cut::BLACK_HOLE);
        let mut client = world.client();
        client.write(us_east, set("S1", "booked")).await.unwrap();
        let answer = client.read(sydney, vec![key("S1")], Pull::None).await;
        assert_eq!(answer.unwrap_err(), Error::BehindSession);
        world.quiesce().await
    });
}

#[test]
fn a_write_that_a_concurrent_delete_overrules_is_counted_and_one_knowingly_deleted_is_not() {
    run_scenario(short_timers(), async |world| {
        let [us_east, london, sydney] = regions(world);
        let overruled = |replica: &Node| replica.replica_status().unwrap().overruled_writes;
        all_ready(world).await?;

        let mut dispatcher = world.client();
        dispatcher.write(sydney, set("known", "booked")).await.unwrap();
        dispatcher.write(us_east, delete("known")).await.unwrap();
        sleep(secs(2)).await;
        assert_eq!(overruled(sydney), 0);

        // Whichever of the two is gathered first, neither has seen the other.
        for (round, (writer, deleter)) in [(sydney, us_east), (london, sydney)].iter().enumerate() {
            let (name, [mut one, mut other]) =
                (format!("S{round}"), [(); 2].map(|()| world.client()));
            let (saved, deleted) = futures::join!(
                one.write(writer, set(&name, "booked")),
                other.write(deleter, delete(&name))
            );
            assert!(saved.is_ok() && deleted.is_ok());
            sleep(secs(2)).await;
            assert!(!shows(world, writer, &name).await);
        }
        assert_eq!([us_east, london, sydney].map(overruled), [0, 1, 1]);
        world.quiesce().await
    });
}
