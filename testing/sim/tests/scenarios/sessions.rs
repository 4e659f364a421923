//! What one client sees of its own writes.

use tidemark_bucket::ObjectKey;
use tidemark_crdt::RowKey;
use tidemark_replica::{Error, Pull, Scan};
use tidemark_sim::{Cut, Level, Node, Plan, Request, World, simulate};
use tokio::time::sleep;

use crate::{
    all_ready, check_each, delete, expect, key, millis, regions, run_scenario, secs, set,
    short_timers, shows,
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
    for pause in [secs(0), secs(1)] {
        run_scenario(short_timers(), async |world| {
            let [us_east, _, sydney] = regions(world);
            all_ready(world).await?;
            sydney.cut_off(Cut::BLACK_HOLE);
            sleep(pause).await;
            let mut client = world.client();
            client.write(us_east, set("S1", "booked")).await.unwrap();
            match client.read(sydney, vec![key("S1")], Pull::None).await {
                // A request that was on its way at the cut may still bring the write's tide.
                Ok(answer) => assert!(pause.is_zero() && answer.value[0].is_some()),
                Err(error) => assert_eq!(error, Error::BehindSession),
            }
            world.quiesce().await
        });
    }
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

#[test]
fn an_overruled_write_is_counted_although_its_replica_has_been_busy_since() {
    check_each(0..1, |seed| {
        simulate(seed, Plan::default(), Level::INFO, async |world| {
            let [us_east, london, _] = regions(world);
            all_ready(world).await?;
            // London stamps the delete, and is paused before it can send it.
            let is_push = |it: &Request| matches!(it, Request::Put { key: ObjectKey::Segment(_), bytes, .. } if bytes.windows(6).any(|it| it == b"parcel"));
            let (mut deleter, mut writer) = (world.client(), world.client());
            deleter.timeout = secs(60);
            let busy = async {
                london.pause_at(false, is_push).await;
                writer.write(us_east, set("parcel", "scanned")).await.unwrap();
                for batch in 0..4 {
                    let ops =
                        (0..50).flat_map(|n| set(&format!("{batch}-{n}"), &"x".repeat(60_000)));
                    writer.write(us_east, ops.collect()).await.unwrap();
                }
                sleep(secs(2)).await;
                london.resume();
            };
            futures::join!(busy, deleter.write(london, delete("parcel"))).1.unwrap();
            sleep(secs(3)).await;
            assert!(!shows(world, us_east, "parcel").await);
            assert_eq!(us_east.replica_status().unwrap().overruled_writes, 1);
            Ok(())
        })
    });
}

#[test]
fn a_replica_whose_log_is_sealed_goes_on_showing_its_saved_writes() {
    run_scenario(Plan::default(), async |world| {
        let [us_east, ..] = regions(world);
        all_ready(world).await?;
        world.client().write(us_east, set("gone", "booked")).await.unwrap();
        sleep(secs(1)).await;
        us_east.lose_requests(|it| matches!(it, Request::Get { key: ObjectKey::Tide(..), .. }));
        let ops = [delete("gone"), set("new", "booked")].concat();
        let log = world.client().write(us_east, ops).await.unwrap().position.log;
        world.seal(log);
        world.client().write(us_east, set("other", "booked")).await.unwrap_err();
        assert_eq!(us_east.home(), None);

        let keys = vec![key("gone"), key("new")];
        let rows = world.client().read(us_east, keys, Pull::None).await.unwrap().value;
        assert!(matches!(rows[..], [None, Some(_)]), "{rows:?}");
        let scan = Scan { prefix: RowKey::prefix("shipments", "").unwrap(), after: None, limit: 9 };
        let page = world.client().scan(us_east, scan, Pull::None).await.unwrap().value;
        assert_eq!(Vec::from_iter(page.rows.iter().map(|row| row.key.as_str())), ["new"]);
        world.quiesce().await
    });
}

#[test]
fn a_write_in_a_new_log_has_seen_the_delete_that_the_sealed_log_showed() {
    run_scenario(Plan::default(), async |world| {
        let [us_east, ..] = regions(world);
        all_ready(world).await?;
        // The gatherer admits the next log before it has read the last segment of this one.
        let log = us_east.home().unwrap();
        let is_of_log = move |it: &Request| matches!(it, Request::Get { key: ObjectKey::Segment(at), .. } if at.log == log);
        world.compactors.iter().for_each(|it| it.delay_answers(secs(3), is_of_log));
        sleep(secs(1)).await;
        world.client().write(us_east, delete("S1")).await.unwrap();
        world.seal(log);
        while world.client().write(us_east, set("S1", "booked again")).await.is_err() {
            sleep(millis(50)).await;
        }
        world.compactors.iter().for_each(Node::reconnect);
        world.converge().await?;
        assert!(shows(world, us_east, "S1").await);
        Ok(())
    });
}

#[test]
fn a_replica_that_shows_a_sealed_log_saves_again_although_the_bucket_lost_its_segment() {
    for has_compactors in [true, false] {
        run_scenario(Plan::default(), async |world| {
            let [us_east, ..] = regions(world);
            all_ready(world).await?;
            world.compactors.iter().for_each(Node::kill);
            sleep(millis(200)).await;
            let lost = world.client().write(us_east, set("lost", "booked")).await.unwrap().position;
            sleep(millis(200)).await;
            world.seal(lost.log);
            world.lose(ObjectKey::Segment(lost));
            world.client().write(us_east, set("refused", "booked")).await.unwrap_err();
            world.compactors.iter().filter(|_| has_compactors).for_each(Node::start);
            expect(world, secs(10), "it has a new log", || us_east.home().is_some()).await?;
            assert!(shows(world, us_east, "lost").await);
            world.quiesce().await
        });
    }
}

#[test]
fn a_replica_stops_showing_a_sealed_log_when_it_resyncs_past_it() {
    run_scenario(short_timers(), async |world| {
        let [us_east, london, _] = regions(world);
        all_ready(world).await?;
        us_east.lose_requests(|it| matches!(it, Request::Get { key: ObjectKey::Tide(..), .. }));
        let mut client = world.client();
        world.seal(client.write(us_east, set("S1", "booked")).await.unwrap().position.log);
        world.client().write(us_east, set("refused", "booked")).await.unwrap_err();
        client.write(london, delete("S1")).await.unwrap();
        sleep(secs(20)).await;
        us_east.reconnect();
        expect(world, secs(10), "it has a new log", || us_east.home().is_some()).await?;
        assert!(!shows(world, us_east, "S1").await);
        world.quiesce().await
    });
}

#[test]
#[should_panic(expected = "nobody has counted it")]
fn an_overruled_write_is_counted_although_its_replica_restarts_before_it_sees_the_delete() {
    run_scenario(Plan::default(), async |world| {
        let [us_east, _, sydney] = regions(world);
        all_ready(world).await?;
        world.compactors.iter().for_each(Node::pause);
        let [mut one, mut other] = [(); 2].map(|()| world.client());
        let (saved, deleted) =
            futures::join!(one.write(us_east, set("S1", "x")), other.write(sydney, delete("S1")));
        assert!(saved.is_ok() && deleted.is_ok());
        us_east.restart();
        world.compactors.iter().for_each(Node::resume);
        sleep(secs(10)).await;
        assert!(!shows(world, us_east, "S1").await);
        let counts = world.replicas.iter().map(|it| it.replica_status().unwrap().overruled_writes);
        assert_eq!(counts.sum::<u64>(), 1, "nobody has counted it");
        Ok(())
    });
}
