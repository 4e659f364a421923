//! Rows with a deadline.

use tidemark_bucket::{ObjectKey, Task};
use tidemark_crdt::{Change, DEADLINE_FIELD, Json, Op};
use tidemark_replica::Pull;
use tidemark_sim::{
    Client, Damage, Failure, Level, Node, Plan, Request, RequestKind, Workload, World, simulate,
};
use tokio::time::sleep;

use crate::cold_reads::hot_replicas;
use crate::{
    MAX_READING_AGE_MS, TEN_YEARS_MS, all_ready, expect, files_and_twins, key, millis, regions,
    run_scenario, secs, set, shows,
};

fn expiring() -> Plan {
    Plan { expire: true, ..Plan::default() }
}

pub(crate) fn expires_in(world: &World, name: &str, seconds: u64) -> Vec<Op> {
    expires_at(name, world.true_time_ms() / 1000 + seconds)
}

fn expires_at(name: &str, second: u64) -> Vec<Op> {
    let value = Json::of(&second).unwrap();
    vec![Op { row: key(name), change: Change::Set { field: DEADLINE_FIELD.into(), value } }]
}

/// Has `replica` stamp a write of `ops`, and pauses it before that is sent to the bucket.
async fn pause_while_saving(client: &mut Client, replica: &Node, ops: Vec<Op>) {
    client.disconnects = false;
    let is_segment = |it: &Request| matches!(it, Request::Put { key: ObjectKey::Segment(_), .. });
    let write = client.write(replica, ops);
    let _ = tokio::join!(replica.pause_at(false, is_segment), write);
}

#[test]
fn a_row_is_gone_within_a_minute_of_its_deadline_and_watchers_are_notified() {
    run_scenario(expiring(), async |world| {
        all_ready(world).await?;
        let ([us_east, london, _], mut client) = (regions(world), world.client());
        let watcher = world.watcher(key("S"));
        for (name, seconds) in [("S1", 20), ("S2", 1_000)] {
            let ops = [set(name, "delivered"), expires_in(world, name, seconds)].concat();
            client.write(us_east, ops).await.unwrap();
        }
        sleep(secs(17)).await;
        assert!(shows(world, london, "S1").await);
        sleep(secs(60)).await;
        assert!(!shows(world, london, "S1").await && shows(world, london, "S2").await);
        assert_eq!(watcher.is_current(), Ok(()));
        world.quiesce().await
    });
}

/// Keeps writing `ops` until it is dropped, so that every tide touches their rows.
fn keep_writing(world: &World, ops: Vec<Op>) -> Vec<Task<()>> {
    let writer = |_| {
        let (world, ops) = (world.clone(), ops.clone());
        world.clone().spawn(async move {
            let mut client = world.client();
            loop {
                client.write(&world.replicas[0], ops.clone()).await.ok();
            }
        })
    };
    (0..2).map(writer).collect()
}

#[test]
fn a_row_that_is_written_after_its_deadline_does_not_delay_the_others() {
    // If the deadline is written each time too, every fold makes a new file that is long overdue.
    for rewrites_deadline in [false, true] {
        run_scenario(expiring(), async |world| {
            all_ready(world).await?;
            let ([us_east, ..], mut client) = (regions(world), world.client());
            // The busy row sorts last, and there are more rows than the reaper deletes at once.
            let (names, busy) = (Vec::from_iter((0..600).map(|n| format!("S{n}"))), "T");
            let mut ops = Vec::from_iter(names.iter().flat_map(|it| expires_in(world, it, 15)));
            let overdue = expires_in(world, busy, 0);
            ops.extend(overdue.clone());
            client.write(us_east, ops).await.unwrap();
            let writers =
                keep_writing(world, if rewrites_deadline { overdue } else { set(busy, "moving") });

            sleep(secs(15 + 60)).await;
            let rows = names.iter().map(|name| key(name)).collect();
            let rows = client.read(us_east, rows, Pull::Recent).await.unwrap().value;
            assert_eq!(rows.iter().flatten().count(), 0);

            client.write(us_east, expires_in(world, busy, 0)).await.unwrap();
            drop(writers);
            sleep(secs(60)).await;
            assert!(!shows(world, us_east, busy).await, "it expires once it is left alone");
            Ok(())
        });
    }
}

#[test]
fn an_extension_holds_although_it_reaches_the_bucket_long_after_the_deadline() {
    run_scenario(expiring(), async |world| {
        all_ready(world).await?;
        let ([us_east, _, sydney], mut client) = (regions(world), world.client());
        client.write(us_east, expires_in(world, "S1", 15)).await.unwrap();
        sleep(secs(12)).await;
        pause_while_saving(&mut client, sydney, expires_in(world, "S1", 1_000)).await;
        sleep(secs(30)).await;
        sydney.resume();
        sleep(secs(60)).await;
        assert!(shows(world, us_east, "S1").await);
        Ok(())
    });
}

#[test]
fn an_extension_holds_although_the_tidemark_moves_between_the_deadline_and_its_arrival() {
    run_scenario(expiring(), async |world| {
        all_ready(world).await?;
        let ([us_east, london, sydney], mut client) = (regions(world), world.client());
        client.write(us_east, expires_in(world, "S1", 45)).await.unwrap();
        sleep(secs(15)).await;
        // London holds the tidemark at an earlier tide than Sydney will.
        london.pause();
        sleep(secs(27)).await;
        pause_while_saving(&mut client, sydney, expires_in(world, "S1", 1_000)).await;
        london.resume();
        sleep(secs(25)).await;
        sydney.resume();
        sleep(secs(60)).await;
        assert!(shows(world, us_east, "S1").await);
        Ok(())
    });
}

#[test]
fn a_compactor_whose_clock_is_years_ahead_deletes_nothing() {
    let mut plan = expiring();
    plan.replicas.truncate(1);
    run_scenario(plan, async |world| {
        all_ready(world).await?;
        let replica = &world.replicas[0];
        world.client().write(replica, expires_in(world, "S1", 1_000)).await.unwrap();
        world.compactors.iter().for_each(|node| node.skew_clock(TEN_YEARS_MS));
        sleep(secs(90)).await;
        assert!(shows(world, replica, "S1").await);
        Ok(())
    });
}

#[test]
fn no_row_expires_early_although_every_machine_is_years_ahead_and_then_the_store() {
    run_scenario(expiring(), async |world| {
        all_ready(world).await?;
        let ([us_east, london, _], mut client) = (regions(world), world.client());
        for (name, seconds) in [("S1", 20), ("S2", 1_000)] {
            client.write(us_east, expires_in(world, name, seconds)).await.unwrap();
        }
        world.nodes().for_each(|node| node.skew_clock(TEN_YEARS_MS));
        sleep(secs(80)).await;
        assert!(!shows(world, london, "S1").await && shows(world, london, "S2").await);

        world.nodes().for_each(|node| node.skew_clock(0));
        sleep(secs(5)).await;
        world.skew_store_clock(TEN_YEARS_MS);
        sleep(secs(80)).await;
        assert!(shows(world, london, "S2").await);
        Ok(())
    });
}

#[test]
fn one_correct_machine_keeps_the_store_and_all_other_machines_from_deleting_rows() {
    // The correct machine is an idle replica, and then each compactor while it gathers.
    for (only_gatherer_is_correct, lead_ms) in
        [(false, TEN_YEARS_MS), (true, TEN_YEARS_MS), (false, 200_000), (true, 200_000)]
    {
        run_scenario(expiring(), async |world| {
            all_ready(world).await?;
            let [us_east, _, sydney] = regions(world);
            world.client().write(us_east, expires_in(world, "S1", 190)).await.unwrap();
            sleep(secs(20)).await;
            let wrong = match only_gatherer_is_correct {
                true => world.replicas.iter().collect(),
                false => world.nodes().filter(|it| it.name() != sydney.name()).collect::<Vec<_>>(),
            };
            wrong.iter().for_each(|node| node.skew_clock(lead_ms));
            world.skew_store_clock(lead_ms);
            sleep(secs(60)).await;
            crate::gatherer(world).restart();
            sleep(secs(90)).await;
            assert!(shows(world, sydney, "S1").await);
            assert!(world.newest_tide().clocks.slowest_ms() <= world.true_time_ms());

            sleep(secs(90)).await;
            assert!(!shows(world, sydney, "S1").await);
            Ok(())
        });
    }
}

#[test]
fn the_clock_keeps_time_by_one_correct_machine_while_all_else_is_years_ahead() {
    run_scenario(expiring(), async |world| {
        all_ready(world).await?;
        let [.., sydney] = regions(world);
        let wrong = world.nodes().filter(|it| it.name() != sydney.name());
        wrong.for_each(|node| node.skew_clock(TEN_YEARS_MS));
        world.skew_store_clock(TEN_YEARS_MS);
        sleep(secs(600)).await;
        let lag_ms = world.true_time_ms().abs_diff(world.newest_tide().clocks.slowest_ms());
        assert!(lag_ms < MAX_READING_AGE_MS, "the clock is off by {lag_ms} ms");
        Ok(())
    });
}

/// Sets the store and all machines ten years ahead. Nothing can notice that.
fn set_every_clock_ahead(world: &World) {
    world.nodes().for_each(|node| node.skew_clock(TEN_YEARS_MS));
    world.skew_store_clock(TEN_YEARS_MS);
}

#[test]
fn rows_expire_on_time_again_once_the_store_that_carried_the_clock_ahead_is_corrected() {
    run_scenario(expiring(), async |world| {
        all_ready(world).await?;
        let ([us_east, london, _], mut client) = (regions(world), world.client());
        set_every_clock_ahead(world);
        sleep(secs(40)).await;
        world.skew_store_clock(0);
        assert!(world.newest_tide().clocks.slowest_ms() > world.true_time_ms() + 1_000_000);

        for (name, seconds) in [("S1", 20), ("S2", 1_000)] {
            let ops = expires_at(name, world.true_time_ms() / 1000 + seconds);
            client.write(us_east, ops).await.unwrap();
        }
        sleep(secs(17)).await;
        assert!(shows(world, london, "S1").await);
        sleep(secs(60)).await;
        assert!(!shows(world, london, "S1").await && shows(world, london, "S2").await);
        Ok(())
    });
}

#[test]
fn a_file_that_could_not_be_read_while_the_clock_was_ahead_is_visited_again() {
    run_scenario(expiring(), async |world| {
        all_ready(world).await?;
        let [us_east, ..] = regions(world);
        world.client().write(us_east, expires_in(world, "S1", 150)).await.unwrap();
        sleep(secs(60)).await;
        files_and_twins(world).into_iter().for_each(|key| world.damage(key, Damage::ZeroedBlock));
        set_every_clock_ahead(world);
        sleep(secs(60)).await;
        assert!(world.newest_tide().clocks.slowest_ms() > world.true_time_ms() + 1_000_000);
        world.skew_store_clock(0);
        sleep(secs(5)).await;
        world.restore_damaged_objects();
        assert!(shows(world, us_east, "S1").await);
        sleep(secs(90)).await;
        assert!(!shows(world, us_east, "S1").await);
        Ok(())
    });
}

#[test]
fn an_extension_that_is_made_in_time_holds_although_the_clock_was_once_carried_ahead() {
    run_scenario(expiring(), async |world| {
        all_ready(world).await?;
        let ([us_east, _, sydney], mut client) = (regions(world), world.client());
        set_every_clock_ahead(world);
        sleep(secs(30)).await;
        assert!(world.newest_tide().clocks.slowest_ms() > world.true_time_ms() + 1_000_000);
        world.skew_store_clock(0);
        sleep(secs(30)).await;

        let deadline = world.true_time_ms() / 1000 + 15;
        client.write(us_east, expires_at("S1", deadline)).await.unwrap();
        sleep(secs(12)).await;
        pause_while_saving(&mut client, sydney, expires_at("S1", deadline + 1_000)).await;
        sleep(secs(30)).await;
        sydney.resume();
        sleep(secs(60)).await;
        assert!(shows(world, us_east, "S1").await);
        Ok(())
    });
}

#[test]
fn a_row_that_is_written_again_survives_a_reaper_that_resumes_with_its_delete() {
    let plan = Plan { compactors: 1, ..expiring() };
    run_scenario(plan, async |world| {
        all_ready(world).await?;
        let ([us_east, london, _], mut client) = (regions(world), world.client());
        client.write(us_east, expires_in(world, "S1", 0)).await.unwrap();
        // So small a segment is not compressed.
        let has_delete = |it: &Request| matches!(it, Request::Put { key: ObjectKey::Segment(_), bytes, .. } if bytes.windows(2).any(|it| it == b"S1"));
        world.compactors[0].pause_at(false, has_delete).await;
        client.write(us_east, expires_in(world, "S1", 1_000)).await.unwrap();
        sleep(secs(10)).await;
        world.compactors[0].resume();
        sleep(secs(30)).await;
        assert!(shows(world, london, "S1").await);
        Ok(())
    });
}

#[test]
fn a_compactor_that_gets_its_job_back_expires_rows_while_delete_fails() {
    for failure in [Failure::Error, Failure::Hang] {
        run_scenario(expiring(), async |world| {
            all_ready(world).await?;
            let ([us_east, london, _], mut client) = (regions(world), world.client());
            sleep(secs(5)).await;
            world.fail_requests(RequestKind::Delete, failure);
            let is_active = |node: &&Node| node.name() == world.manifest().compactor;
            let first = world.compactors.iter().find(is_active).unwrap();
            first.pause();
            expect(world, secs(120), "the standby has taken over", || !is_active(&first)).await?;
            first.resume();
            sleep(secs(10)).await;
            world.compactors.iter().find(is_active).unwrap().kill();
            expect(world, secs(120), "it has its job back", || is_active(&first)).await?;

            client.write(us_east, expires_in(world, "S1", 0)).await.unwrap();
            // Join requests cannot be deleted, so a dead one holds the tidemark back again and again.
            sleep(secs(180)).await;
            assert!(!shows(world, london, "S1").await);
            Ok(())
        });
    }
}

#[test]
fn no_row_expires_early_although_the_store_and_a_replica_are_a_few_seconds_ahead() {
    run_scenario(expiring(), async |world| {
        all_ready(world).await?;
        let [us_east, london, _] = regions(world);
        london.skew_clock(11_000);
        world.skew_store_clock(11_000);
        // Frequent writes keep the tidemark close to the newest tide.
        let _clients = Workload::default().start(world);
        let deadline_ms = (world.true_time_ms() / 1000 + 75) * 1000;
        world.client().write(us_east, expires_at("due", deadline_ms / 1000)).await.unwrap();
        while world.true_time_ms() < deadline_ms - 1_000 {
            assert!(shows(world, us_east, "due").await);
            sleep(secs(1) / 4).await;
        }
        sleep(secs(60)).await;
        assert!(!shows(world, us_east, "due").await);
        Ok(())
    });
}

#[test]
fn a_reaper_that_starts_years_ahead_together_with_the_store_deletes_only_what_is_due() {
    run_scenario(Plan { compactors: 1, ..expiring() }, async |world| {
        all_ready(world).await?;
        let [us_east, ..] = regions(world);
        world.client().write(us_east, expires_in(world, "S1", 20)).await.unwrap();
        world.client().write(us_east, expires_in(world, "S2", 1_000)).await.unwrap();
        world.compactors[0].skew_clock(TEN_YEARS_MS);
        world.skew_store_clock(TEN_YEARS_MS);
        world.compactors[0].restart();
        sleep(secs(120)).await;
        assert!(!shows(world, us_east, "S1").await && shows(world, us_east, "S2").await);
        Ok(())
    });
}

/// A join request that stayed in the bucket got a new log after each retirement, and that log held
/// the tidemark back. A compactor that gives up its epoch leaves its reaper's request behind too.
#[test]
fn rows_expire_in_time_while_no_join_request_can_be_deleted() {
    use RequestKind::{Delete, List};
    for (kinds, failure) in [(&[Delete][..], Failure::Error), (&[Delete, List], Failure::Hang)] {
        run_scenario(expiring(), async |world| {
            kinds.iter().for_each(|&kind| world.fail_requests(kind, failure));
            all_ready(world).await?;
            let [us_east, london, _] = regions(world);
            london.shut_down().await;
            for _ in 0..4 {
                let ops = [set("S1", "held"), expires_in(world, "S1", 2)].concat();
                world.client().write(us_east, ops).await.unwrap();
                sleep(secs(2 + 60)).await;
                assert!(!shows(world, us_east, "S1").await);
                let owners = &world.newest_tide().owners;
                let names = Vec::from_iter(owners.values().map(|it| it.join.name.to_string()));
                assert!(names.iter().all(|name| name != london.name()));
            }
            Ok(())
        });
    }
}

#[test]
fn one_correct_machine_keeps_the_store_and_all_others_from_creeping_ahead() {
    // The clocks gain `step_ms` every `period` seconds: in steps, or as a steady drift.
    for (step_ms, period) in [(10_000, 6), (3_000, 10), (200, 1)] {
        for takeovers in [false, true] {
            run_scenario(expiring(), async |world| {
                all_ready(world).await?;
                let [us_east, _, sydney] = regions(world);
                let deadline_ms = (world.true_time_ms() / 1000 + 200) * 1000;
                world.client().write(us_east, expires_at("S1", deadline_ms / 1000)).await.unwrap();
                for second in 1..195 {
                    let lead_ms = step_ms * (second / period);
                    let wrong = world.nodes().filter(|it| it.name() != sydney.name());
                    wrong.for_each(|node| node.skew_clock(lead_ms));
                    world.skew_store_clock(lead_ms);
                    if takeovers && second % 15 == 0 {
                        crate::gatherer(world).restart();
                    }
                    sleep(secs(1)).await;
                    let (tide, true_ms) = (world.newest_tide(), world.true_time_ms());
                    assert!(tide.clocks.slowest_ms() <= true_ms);
                    assert!(tide.keys.horizon <= true_ms / 1000 + 1 - tide.keys.remember.as_secs());
                }
                assert!(world.true_time_ms() < deadline_ms && shows(world, sydney, "S1").await);
                // The log of a reaper that was killed counts for 20 s after its retirement.
                sleep(secs(if takeovers { 70 + 20 } else { 70 })).await;
                assert!(!shows(world, sydney, "S1").await);
                Ok(())
            });
        }
    }
}

#[test]
fn most_replicas_keep_a_store_and_compactors_that_run_fast_from_expiring_anything_early() {
    for takeovers in [false, true] {
        run_scenario(expiring(), async |world| {
            all_ready(world).await?;
            let [us_east, london, sydney] = regions(world);
            let deadline = world.true_time_ms() / 1000 + 900;
            world.client().write(us_east, expires_at("S1", deadline)).await.unwrap();
            let wrong = || world.compactors.iter().chain([london]);
            wrong().for_each(|node| node.disturb_timer(secs(0), 1.04));
            for second in 1..895 {
                wrong().for_each(|node| node.skew_clock(40 * second));
                world.skew_store_clock(40 * second);
                if takeovers && second % 45 == 0 {
                    crate::gatherer(world).restart();
                }
                sleep(secs(1)).await;
                // The oracle checks the uptime.
                let (keys, now) = (world.newest_tide().keys, world.true_time_ms() / 1000);
                assert!(keys.horizon <= now + 1 - keys.remember.as_secs(), "at {second} s");
            }
            assert!(world.true_time_ms() / 1000 < deadline && shows(world, sydney, "S1").await);
            sleep(secs(70)).await;
            assert!(!shows(world, sydney, "S1").await);
            Ok(())
        });
    }
}

/// Lets the store and all machines but Sydney gain `percent` of the time, timers included. Calls
/// `check` every 100 ms until `end_ms`.
async fn run_fast_except_in_sydney(
    world: &World,
    percent: i64,
    end_ms: u64,
    mut check: impl AsyncFnMut(i64),
) {
    let [_, _, sydney] = regions(world);
    let wrong = || world.nodes().filter(|it| it.name() != sydney.name());
    wrong().for_each(|node| node.disturb_timer(secs(0), 1.0 + percent as f64 / 100.0));
    let began_ms = world.true_time_ms();
    for round in 1.. {
        let lead_ms = (world.true_time_ms() - began_ms) as i64 * percent / 100;
        wrong().for_each(|node| node.skew_clock(lead_ms));
        world.skew_store_clock(lead_ms);
        sleep(crate::millis(100)).await;
        if world.true_time_ms() >= end_ms {
            return;
        }
        check(round).await;
    }
}

#[test]
fn one_correct_replica_keeps_all_else_that_runs_fast_from_deleting_a_row_early() {
    for (percent, takeovers) in [(10, false), (50, false), (50, true), (90, false)] {
        run_scenario(expiring(), async |world| {
            all_ready(world).await?;
            let [us_east, _, sydney] = regions(world);
            // A row is due in every second, so that a short lead is noticed too.
            let first = world.true_time_ms() / 1000 + 30;
            let rows = (first..first + 150).flat_map(|at| expires_at(&format!("S{at}"), at));
            world.client().write(us_east, rows.collect()).await.unwrap();
            sleep(secs(2)).await;
            let check = async |round| {
                if takeovers && round == 400 {
                    crate::gatherer(world).restart();
                }
                let next = (world.true_time_ms() / 1000 + 1).max(first);
                let row = vec![crate::key(&format!("S{next}"))];
                let answer = world.client().read(sydney, row, Pull::None).await.unwrap();
                assert!(answer.value[0].is_some() || world.true_time_ms() >= next * 1000);
            };
            run_fast_except_in_sydney(world, percent, (first + 148) * 1000, check).await;
            assert!(!shows(world, sydney, &format!("S{}", first + 60)).await);
            Ok(())
        });
    }
}

/// The others gain 9 s between two of an idle replica's usual reports.
#[test]
fn an_idle_correct_replica_reports_before_it_would_count_as_behind() {
    let scenario = async |world: &World| {
        all_ready(world).await?;
        let [us_east, _, sydney] = regions(world);
        let first = world.true_time_ms() / 1000 + 30;
        let rows = (first..first + 150).flat_map(|at| expires_at(&format!("S{at}"), at));
        world.client().write(us_east, rows.collect()).await.unwrap();
        sleep(secs(2)).await;
        let check = async |_| {
            let next = (world.true_time_ms() / 1000 + 1).max(first);
            let row = vec![key(&format!("S{next}"))];
            let answer = world.client().read(sydney, row, Pull::None).await.unwrap();
            assert!(answer.value[0].is_some() || world.true_time_ms() >= next * 1000);
        };
        run_fast_except_in_sydney(world, 90, (first + 60) * 1000, check).await;
        Ok(())
    };
    crate::check_each(0..30, |seed| simulate(seed, expiring(), Level::INFO, scenario));
}

/// Runs all else fast for 100 s, and checks that `fault` does not make the time of expiry leap.
fn assert_sydney_holds_expiry_back_through(fault: impl AsyncFn(&World) + Sync) {
    for is_busy in [false, true] {
        run_scenario(expiring(), async |world| {
            all_ready(world).await?;
            let _writers = is_busy.then(|| keep_writing(world, set("busy", "booked")));
            let first = world.true_time_ms() / 1000 + 90;
            let rows = (first..first + 90).flat_map(|at| expires_at(&format!("S{at}"), at));
            // The oracle checks when they are deleted.
            world.client().write(&world.replicas[0], rows.collect()).await.unwrap();
            let check = async |_| {
                let lead_ms =
                    world.newest_tide().clocks.slowest_ms().saturating_sub(world.true_time_ms());
                assert!(lead_ms == 0, "the time of expiry is {lead_ms} ms ahead");
            };
            let end_ms = world.true_time_ms() + 170_000;
            tokio::join!(run_fast_except_in_sydney(world, 30, end_ms, check), async {
                sleep(secs(100) + world.rng().millis(0..=20_000)).await;
                fault(world).await;
            });
            Ok(())
        });
    }
}

#[test]
fn the_only_correct_replica_holds_expiry_back_through_its_restart() {
    assert_sydney_holds_expiry_back_through(async |world| {
        let [_, _, sydney] = regions(world);
        sydney.shut_down().await;
        sleep(secs(3)).await;
        sydney.start();
    });
}

#[test]
fn the_only_correct_replica_holds_expiry_back_although_it_is_paused_during_a_takeover() {
    assert_sydney_holds_expiry_back_through(async |world| {
        let [_, _, sydney] = regions(world);
        sydney.pause();
        crate::gatherer(world).restart();
        sleep(secs(9)).await;
        sydney.resume();
    });
}

#[test]
fn the_only_correct_replica_holds_expiry_back_through_a_long_pause() {
    assert_sydney_holds_expiry_back_through(async |world| {
        let [_, _, sydney] = regions(world);
        sydney.pause();
        sleep(secs(45)).await;
        sydney.resume();
    });
}

#[test]
fn a_replica_that_is_steadily_behind_costs_rows_and_the_uptime_no_more_than_its_lag() {
    for (lag_ms, is_busy) in [(500, false), (1_500, true), (4_000, true), (10_000, false)] {
        run_scenario(expiring(), async |world| {
            let [us_east, london, sydney] = regions(world);
            us_east.skew_clock(-lag_ms);
            all_ready(world).await?;
            let _clients = is_busy.then(|| Workload::default().start(world));
            sleep(secs(50)).await;
            let before = world.newest_tide().keys.uptime;
            for round in 0..2 {
                let ops = expires_at("due", world.true_time_ms() / 1000);
                world.client().write(sydney, ops).await.unwrap();
                let paused = [london, us_east][round];
                paused.pause();
                sleep(secs(8)).await;
                paused.resume();
                sleep(secs(52)).await;
                assert!(!shows(world, sydney, "due").await);
                let behind_ms = world.true_time_ms() - world.newest_tide().clocks.slowest_ms();
                assert!(behind_ms < lag_ms as u64 + MAX_READING_AGE_MS, "{behind_ms} ms");
            }
            let uptime = world.newest_tide().keys.uptime - before;
            // The first report after a pause looks as much later, so the time rises and falls once.
            let least = secs(if lag_ms < 8_000 { 116 } else { 116 - 8 });
            assert!(uptime > least, "{uptime:?} in two minutes, at a lag of {lag_ms} ms");
            Ok(())
        });
    }
}

#[test]
fn one_correct_replica_keeps_all_else_that_runs_fast_from_rejecting_a_key_early() {
    run_scenario(expiring(), async |world| {
        all_ready(world).await?;
        let check = async |_| {
            let (keys, now) = (world.newest_tide().keys, world.true_time_ms() / 1000);
            let last_expired = keys.horizon - 1 + keys.remember.as_secs();
            assert!(last_expired <= now, "a key has expired early");
        };
        run_fast_except_in_sydney(world, 50, world.true_time_ms() + 200_000, check).await;
        Ok(())
    });
}

#[test]
fn a_replica_that_runs_slow_delays_expiry_only_by_its_lag_and_only_while_it_runs() {
    run_scenario(expiring(), async |world| {
        all_ready(world).await?;
        let [_, london, _] = regions(world);
        let lag_ms = || world.true_time_ms() - world.newest_tide().clocks.slowest_ms();
        london.disturb_timer(secs(0), 0.9);
        for second in 1..400 {
            london.skew_clock(-100 * second);
            sleep(secs(1)).await;
            assert!(lag_ms() < MAX_READING_AGE_MS + 100 * second as u64);
        }
        london.kill();
        sleep(secs(60 + 20 + 2)).await;
        assert!(lag_ms() < MAX_READING_AGE_MS);
        Ok(())
    });
}

#[test]
fn a_replica_whose_wall_clock_stands_still_stops_expiry_until_it_is_corrected_and_is_named() {
    run_scenario(expiring(), async |world| {
        all_ready(world).await?;
        let [_, london, _] = regions(world);
        let lag_ms = || world.true_time_ms() - world.newest_tide().clocks.slowest_ms();
        let _writers = keep_writing(world, set("busy", "booked"));
        for tenth in 1..900 {
            london.skew_clock(-100 * tenth);
            sleep(crate::millis(100)).await;
            assert!(lag_ms() < MAX_READING_AGE_MS + 100 * tenth as u64);
        }
        assert!(lag_ms() > 75_000);
        let logs = world.replicas[0].replica_status().unwrap().logs;
        let behind = logs.iter().filter(|log| log.clock_lag_s > 75).map(|log| log.name.as_str());
        assert_eq!(Vec::from_iter(behind), [london.name()]);
        london.skew_clock(0);
        sleep(millis(MAX_READING_AGE_MS)).await;
        assert!(lag_ms() < MAX_READING_AGE_MS);
        Ok(())
    });
}

/// A known issue that no rule can cure without deleting rows early: every process sees the same as
/// if London were right and all else ran fast.
#[test]
#[should_panic(expected = "expiry is late")]
fn one_replica_that_runs_slow_does_not_delay_expiry() {
    run_scenario(expiring(), async |world| {
        all_ready(world).await?;
        let [_, london, _] = regions(world);
        london.disturb_timer(secs(0), 0.9);
        for second in 1..400 {
            london.skew_clock(-100 * second);
            sleep(secs(1)).await;
            let lag_ms = world.true_time_ms() - world.newest_tide().clocks.slowest_ms();
            assert!(lag_ms < MAX_READING_AGE_MS, "expiry is late");
        }
        Ok(())
    });
}

#[test]
fn the_dead_logs_of_many_takeovers_hold_expiry_back_little_longer_than_the_tidemark() {
    run_scenario(expiring(), async |world| {
        all_ready(world).await?;
        let _writers = keep_writing(world, set("busy", "booked"));
        let mut tides = vec![world.newest_tide()];
        for _ in 0..30 {
            let last = crate::gatherer(world);
            last.kill();
            world.replicas[1].restart();
            sleep(secs(12)).await;
            last.start();
            tides.push(world.newest_tide());
        }
        // Three rounds have over 20 s in which tides are stored.
        for (earlier, later) in tides.iter().zip(&tides[3..]) {
            let stable = tides.iter().rfind(|it| it.tide <= earlier.tidemark);
            assert!(stable.is_none_or(|it| it.clocks.store.time_s <= later.clocks.slowest_s));
        }
        assert!(tides[30].clocks.slowest_s > tides[15].clocks.store.time_s);
        Ok(())
    });
}

#[test]
fn extensions_that_are_made_in_time_hold_while_many_files_are_visited_at_once() {
    run_scenario(expiring(), async |world| {
        all_ready(world).await?;
        let ([us_east, _, sydney], mut client) = (regions(world), world.client());
        let deadline = world.true_time_ms() / 1000 + 100;
        let names = Vec::from_iter((0..3_000).map(|n| format!("S{n}")));
        for names in names.chunks(500) {
            let ops = names.iter().flat_map(|name| expires_at(name, deadline)).collect();
            client.write(us_east, ops).await.unwrap();
        }
        sleep(crate::millis(deadline * 1000 - 500 - world.true_time_ms())).await;
        let extend = names.iter().step_by(10).flat_map(|it| expires_at(it, deadline + 1_000));
        pause_while_saving(&mut client, sydney, extend.collect()).await;
        sleep(secs(25)).await;
        sydney.resume();
        sleep(secs(60)).await;
        let rows = world.client().digest(us_east, Pull::Strong).await.unwrap().value.rows;
        assert_eq!(rows, 300 + 1, "the extended rows and the counter of write ids are left");
        Ok(())
    });
}

#[test]
fn due_rows_in_many_files_do_not_wait_for_a_tide_for_each_file() {
    run_scenario(expiring(), async |world| {
        all_ready(world).await?;
        let ([us_east, ..], mut client) = (regions(world), world.client());
        let deadline = world.true_time_ms() / 1000 + 100;
        let names = Vec::from_iter((0..3_000).map(|n| format!("S{n}")));
        for names in names.chunks(500) {
            let ops = names.iter().flat_map(|name| expires_at(name, deadline)).collect();
            client.write(us_east, ops).await.unwrap();
        }
        sleep(secs(90)).await;
        let files = world.manifest().files().count();
        assert!(files > 50, "{files} files");
        let mut rows = async || client.digest(us_east, Pull::Recent).await.unwrap().value.rows;
        while rows().await > 3_000 {
            sleep(secs(1)).await;
        }
        sleep(secs(6)).await;
        assert_eq!(rows().await, 1, "only the counter of write ids is left");
        Ok(())
    });
}

/// Found by the random run `clocks` 610001287.
#[test]
fn a_reaper_whose_timer_jumps_raises_no_timestamp() {
    run_scenario(Plan { compactors: 1, ..expiring() }, async |world| {
        all_ready(world).await?;
        let [us_east, ..] = regions(world);
        world.client().write(us_east, expires_in(world, "S1", 0)).await.unwrap();
        for _ in 0..1_200 {
            world.compactors[0].disturb_timer(secs(4), 1.0);
            sleep(secs(1) / 20).await;
            assert!(world.last_timestamp() <= world.true_time_ms() + 1_000);
        }
        assert!(!shows(world, us_east, "S1").await);
        Ok(())
    });
}

/// Other rows expire all the time and every log is busy, so the tidemark does not delay the reaper.
#[test]
fn an_extension_that_arrives_in_time_and_waits_for_its_key_holds() {
    for key_age_s in [0, -5, -12] {
        run_scenario(expiring(), async |world| {
            all_ready(world).await?;
            let ([us_east, london, _], mut client) = (regions(world), world.client());
            let deadline = world.true_time_ms() / 1000 + 45;
            let others = (0..45).flat_map(|n| expires_at(&format!("T{n}"), deadline + 5 - n));
            let ops = others.chain(expires_at("S1", deadline)).collect();
            client.write(us_east, ops).await.unwrap();
            let writer = |at: usize| {
                let world = world.clone();
                world.clone().spawn(async move {
                    loop {
                        world.client().write(&world.replicas[at], set("U", "moving")).await.ok();
                        sleep(millis(200)).await;
                    }
                })
            };
            let _writers = [0, 1, 2].map(writer);
            sleep(millis(deadline * 1000 - 300 - world.true_time_ms())).await;

            client.timeout = secs(20);
            let key = world.new_key(key_age_s, london.home());
            let write = world.keyed_write(&client, key, expires_in(world, "S1", 1_000), false);
            client.send(us_east, &write).await.result.unwrap();
            sleep(secs(20)).await;
            assert!(shows(world, us_east, "S1").await);
            Ok(())
        });
    }
}

#[test]
fn the_only_correct_clock_outlasts_its_log_if_all_others_have_jumped_ahead() {
    // The jump comes before the pause, during it, and after the end of the log.
    for (pause_at, jump_at, lead_ms) in [(15, 0, 600_000), (0, 1, TEN_YEARS_MS), (0, 65, 300_000)] {
        run_scenario(expiring(), async |world| {
            all_ready(world).await?;
            let [us_east, _, sydney] = regions(world);
            let rows = [expires_in(world, "S1", 120), expires_in(world, "S2", 450)];
            world.client().write(us_east, rows.concat()).await.unwrap();
            let pause = async {
                sleep(secs(pause_at)).await;
                world.client().write(sydney, set("last", "booked")).await.unwrap();
                sydney.pause();
            };
            let jump = async {
                sleep(secs(jump_at)).await;
                let wrong = world.nodes().filter(|it| it.name() != sydney.name());
                wrong.for_each(|node| node.skew_clock(lead_ms));
                world.skew_store_clock(lead_ms);
            };
            let takeovers = async {
                for _ in 0..2 {
                    sleep(secs(30)).await;
                    crate::gatherer(world).restart();
                    sleep(secs(140)).await;
                }
            };
            tokio::join!(pause, jump, takeovers);
            assert!(shows(world, us_east, "S2").await, "a row has expired early");
            assert!(!shows(world, us_east, "S1").await, "expiry has stopped");
            Ok(())
        });
    }
}

#[test]
fn the_only_correct_clock_outlasts_its_log_after_a_short_jump_of_all_others() {
    for (lead_s, has_takeover) in [(8, false), (20, true), (50, false), (50, true)] {
        run_scenario(expiring(), async |world| {
            all_ready(world).await?;
            let ([us_east, _, sydney], began) = (regions(world), tokio::time::Instant::now());
            let ops = expires_in(world, "S1", 200);
            world.client().write(sydney, ops).await.unwrap();
            sydney.pause();
            let others = world.nodes().filter(|it| it.name() != sydney.name());
            others.for_each(|node| node.skew_clock(lead_s * 1000));
            world.skew_store_clock(lead_s * 1000);
            for _ in 0..2 * usize::from(has_takeover) {
                sleep(secs(50)).await;
                crate::gatherer(world).restart();
            }
            sleep(secs(198) - began.elapsed()).await;
            assert!(shows(world, us_east, "S1").await, "a row has expired early");
            sleep(secs(60)).await;
            assert!(!shows(world, us_east, "S1").await, "expiry has stopped");
            Ok(())
        });
    }
}

#[test]
fn the_only_correct_clock_outlasts_its_log_while_all_others_step_ahead() {
    run_scenario(expiring(), async |world| {
        all_ready(world).await?;
        let [us_east, _, sydney] = regions(world);
        world.client().write(sydney, expires_in(world, "S1", 200)).await.unwrap();
        sydney.pause();
        for step in 1..=30 {
            let others = world.nodes().filter(|it| it.name() != sydney.name());
            others.for_each(|node| node.skew_clock(step * 3000));
            world.skew_store_clock(step * 3000);
            sleep(secs(6)).await;
        }
        assert!(shows(world, us_east, "S1").await, "a row has expired early");
        Ok(())
    });
}

#[test]
fn the_only_correct_clock_outlasts_its_log_if_all_others_restart_after_their_jump() {
    run_scenario(expiring(), async |world| {
        all_ready(world).await?;
        let [us_east, _, sydney] = regions(world);
        let rows = [expires_in(world, "S1", 120), expires_in(world, "S2", 450)];
        world.client().write(sydney, rows.concat()).await.unwrap();
        sydney.pause();
        let others = || world.nodes().filter(|it| it.name() != sydney.name());
        others().for_each(|node| node.skew_clock(600_000));
        world.skew_store_clock(600_000);
        sleep(secs(15)).await;
        others().for_each(|node| node.restart());
        sleep(secs(285)).await;
        assert!(shows(world, us_east, "S2").await, "a row has expired early");
        assert!(!shows(world, us_east, "S1").await, "expiry has stopped");
        Ok(())
    });
}

#[test]
fn the_only_correct_clock_outlasts_its_log_if_the_gatherers_timer_has_jumped_before() {
    run_scenario(expiring(), async |world| {
        all_ready(world).await?;
        let [us_east, _, sydney] = regions(world);
        world.client().write(sydney, expires_in(world, "S1", 450)).await.unwrap();
        let others = world.nodes().filter(|it| it.name() != sydney.name());
        others.for_each(|node| node.skew_clock(7_200_000));
        crate::gatherer(world).disturb_timer(secs(3600), 1.0);
        sleep(secs(30)).await;
        sydney.pause();
        world.skew_store_clock(7_200_000);
        sleep(secs(200)).await;
        assert!(shows(world, us_east, "S1").await, "a row has expired early");
        Ok(())
    });
}

#[test]
fn a_jump_that_every_clock_has_confirmed_gives_a_dead_replica_no_more_time() {
    run_scenario(expiring(), async |world| {
        all_ready(world).await?;
        set_every_clock_ahead(world);
        sleep(secs(30)).await;
        world.replicas[2].kill();
        sleep(secs(90)).await;
        let clocks = world.newest_tide().clocks.clone();
        assert!(clocks.store.time_s * 1000 - clocks.slowest_ms() < MAX_READING_AGE_MS);
        Ok(())
    });
}

#[test]
fn rows_expire_in_time_after_only_the_stores_clock_was_behind() {
    expire_after_clocks_were_behind(0);
}

/// Still open. The dead replica's clock is continued ten years behind, after all others are corrected.
#[test]
#[should_panic(expected = "expiry is late")]
fn rows_expire_in_time_after_the_stores_clock_was_behind() {
    expire_after_clocks_were_behind(-TEN_YEARS_MS);
}

/// The store is behind as a gatherer starts. A replica whose clock has this error dies before the
/// correction.
fn expire_after_clocks_were_behind(replica_error_ms: i64) {
    run_scenario(expiring(), async |world| {
        let [us_east, _, sydney] = regions(world);
        world.skew_store_clock(-TEN_YEARS_MS);
        sydney.skew_clock(replica_error_ms);
        world.nodes().for_each(Node::restart);
        all_ready(world).await?;
        sleep(secs(10)).await;
        sydney.kill();
        world.skew_store_clock(0);
        sleep(secs(120)).await;
        world.client().write(us_east, expires_in(world, "S1", 10)).await.unwrap();
        sleep(secs(180)).await;
        assert!(!shows(world, us_east, "S1").await, "expiry is late");
        Ok(())
    });
}

/// The reaper takes seconds to read the rows, since they begin in a file that it has not scanned.
/// Some row is extended during that read, whenever it comes.
#[test]
fn an_extension_holds_although_it_arrives_while_the_reaper_reads_its_row() {
    const ROWS: u64 = 150;
    let mut plan = Plan { expire: true, ..hot_replicas(64 << 20) };
    (plan.compaction.file_size, plan.settings.snapshot_every) = (1 << 20, secs(5));
    run_scenario(plan, async |world| {
        all_ready(world).await?;
        let ([us_east, ..], mut client) = (regions(world), world.client());
        let names = || (0..ROWS).map(|row| format!("S{row}"));
        client.write(us_east, names().flat_map(|it| set(&it, "held")).collect()).await.unwrap();
        sleep(secs(12)).await;
        let is_file = |it: &Request| matches!(it, Request::Get { key: ObjectKey::File(_), .. });
        for compactor in &world.compactors {
            compactor.restart();
            compactor.delay_answers(secs(1), is_file);
        }
        let deadlines = names().flat_map(|it| expires_in(world, &it, 10)).collect();
        client.write(us_east, deadlines).await.unwrap();
        sleep(secs(10)).await;
        for name in names() {
            client.write(us_east, expires_in(world, &name, 1_000)).await.unwrap();
            sleep(millis(500)).await;
        }
        let expired = world.tally().expired_rows;
        assert!(0 < expired && expired < ROWS, "the reaper missed the extensions: {expired}");
        Ok(())
    });
}
