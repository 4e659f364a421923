//! Secondary indexes, scans in reverse and the list of tables. Only Sydney has the index.

use parking_lot::Mutex;
use tidemark_crdt::{Change, DEADLINE_FIELD, Json, Op, RowKey};
use tidemark_replica::{Error, Hold, IndexState, IndexStatus, Pull, Query, RangeScan, Scan};
use tidemark_sim::{Client, Cut, Kind, Level, Plan, Tally, Violation, World, large_write};
use tokio::time::sleep;

use crate::{
    all_ready, check_each, delete, expect, key, millis, regions, run_scenario, secs, set,
    short_timers,
};

fn indexed(plan: Plan) -> Plan {
    Plan { indexes: vec!["shipments.by_depot=depot,status".parse().unwrap()], ..plan }
}

fn assign(name: &str, field: &str, value: impl Into<serde_json::Value>) -> Op {
    let value = Json::of(&value.into()).unwrap();
    Op { row: key(name), change: Change::Set { field: field.into(), value } }
}

fn names(rows: std::ops::Range<usize>) -> impl Iterator<Item = String> {
    rows.map(|row| format!("S{row:03}"))
}

fn book(rows: std::ops::Range<usize>, status: &str) -> Vec<Op> {
    names(rows)
        .flat_map(|it| [assign(&it, "depot", "SYD"), assign(&it, "status", status)])
        .collect()
}

/// How many rows a query finds in the depot with this `status`.
async fn found(
    world: &World,
    client: &mut Client,
    status: &str,
    pull: Pull,
) -> Result<usize, Error> {
    let query = Query::new("shipments", "by_depot").equals("SYD").equals(status).limit(300);
    let (sydney, index) = (&world.replicas[2], &world.plan().indexes[0]);
    let page = client.query(sydney, (index, query.clone()), None, pull).await?.value;
    client.count(sydney, (index, query), Pull::None).await?;
    Ok(page.rows.len())
}

fn index(world: &World) -> Option<IndexStatus> {
    world.replicas[2].replica_status()?.indexes.pop()
}

async fn index_ready(world: &World) -> Result<(), Violation> {
    all_ready(world).await?;
    world.indexes_ready_within(secs(30)).await
}

#[test]
fn queries_equal_filtered_scans_in_random_runs() {
    let total = Mutex::new(Tally::default());
    check_each(0..80, |seed| {
        let report = Kind::Indexes.run(seed, Level::INFO);
        *total.lock() += report.tally;
        report
    });
    let total @ Tally { queried_rows, expired_rows, .. } = total.into_inner();
    assert!(queried_rows > 5_000 && expired_rows > 10, "{total:?}");
}

#[test]
fn dashboards_equal_filtered_scans_in_random_runs() {
    let total = Mutex::new(Tally::default());
    check_each(0..40, |seed| {
        let report = Kind::Dashboards.run(seed, Level::INFO);
        *total.lock() += report.tally;
        report
    });
    let total @ Tally { summed_rows, live_changes, .. } = total.into_inner();
    assert!(summed_rows > 2_000 && live_changes > 2_000, "{total:?}");
}

#[test]
fn a_seed_with_indexes_replays_exactly() {
    check_each(0..4, |seed| {
        let [first, second] = [(); 2].map(|()| Kind::Indexes.run(seed, Level::DEBUG));
        assert!(first.trace == second.trace, "seed {seed}");
        first
    });
}

#[test]
fn a_row_is_found_by_a_pair_of_values_that_no_write_named() {
    run_scenario(indexed(Plan::default()), async |world| {
        let [us_east, london, _] = regions(world);
        index_ready(world).await?;
        let depots = names(0..200).map(|it| assign(&it, "depot", "SYD")).collect();
        let statuses = names(0..200).flat_map(|it| set(&it, "held")).collect();
        let (mut first, mut second) = (world.client(), world.client());
        tokio::try_join!(first.write(us_east, depots), second.write(london, statuses)).unwrap();
        assert_eq!(found(world, &mut world.client(), "held", Pull::Strong).await, Ok(200));

        let query = (&world.plan().indexes[0], Query::new("shipments", "by_depot"));
        assert!(matches!(first.count(us_east, query, Pull::None).await, Err(Error::NoIndex(_))));
        Ok(())
    });
}

#[test]
fn own_writes_are_found_while_cut_off_until_a_concurrent_delete_overrules_them() {
    run_scenario(indexed(Plan::default()), async |world| {
        let ([us_east, _, sydney], client) = (regions(world), &mut world.client());
        index_ready(world).await?;
        client.write(us_east, book(0..10, "booked")).await.unwrap();
        assert_eq!(found(world, client, "booked", Pull::Recent).await, Ok(10));

        // Without a gatherer, both writes stay out of the tides.
        world.compactors.iter().for_each(|it| it.pause());
        let (mut other, deletes) =
            (world.client(), names(0..2).flat_map(|it| delete(&it)).collect());
        tokio::try_join!(client.write(sydney, book(0..4, "held")), other.write(us_east, deletes))
            .unwrap();
        sydney.cut_off(Cut::BLACK_HOLE);
        world.compactors.iter().for_each(|it| it.resume());
        sleep(secs(5)).await;
        assert_eq!(found(world, client, "held", Pull::Recent).await, Ok(4));
        assert_eq!(found(world, client, "booked", Pull::Recent).await, Ok(6));
        assert!(found(world, client, "held", Pull::Strong).await.is_err());

        sydney.reconnect();
        all_ready(world).await?;
        assert_eq!(found(world, client, "held", Pull::Strong).await, Ok(2));
        assert_eq!(index(world).unwrap().builds, 1);
        Ok(())
    });
}

/// Both writes are in one tide, so no tide leaves the row in the state that the query has found.
#[test]
fn a_live_query_takes_back_a_row_that_only_own_writes_have_shown() {
    for is_killed in [false, true] {
        let mut plan = indexed(Plan::default());
        (plan.replicas[1].hold, plan.replicas[1].disk) = (Hold::All, plan.replicas[2].disk);
        run_scenario(plan, async |world| {
            let ([.., sydney], client) = (regions(world), &mut world.client());
            let query = Query::new("shipments", "by_depot").equals("SYD").equals("held");
            for row in 0..3 {
                index_ready(world).await?;
                world.compactors.iter().for_each(|it| it.pause());
                client.write(sydney, book(row..row + 1, "held")).await.unwrap();
                let follow =
                    |n| world.live_query(&world.plan().indexes[0], query.clone(), n % 2 == 0);
                let screens = Vec::from_iter((0..20).map(follow));
                sleep(millis(100)).await;
                client.write(sydney, book(row..row + 1, "gone")).await.unwrap();
                if is_killed {
                    sydney.kill();
                }
                world.compactors.iter().for_each(|it| it.resume());
                let are_current = || screens.iter().all(|it| it.is_current().is_ok());
                expect(world, secs(15), "the row has left", are_current).await?;
                sydney.start();
            }
            Ok(())
        });
    }
}

#[test]
fn an_expired_row_leaves_the_index() {
    run_scenario(indexed(Plan { expire: true, ..Plan::default() }), async |world| {
        index_ready(world).await?;
        let (client, mut ops) = (&mut world.client(), book(0..3, "held"));
        ops.push(assign("S001", DEADLINE_FIELD, world.true_time_ms() / 1000 + 5));
        client.write(&world.replicas[0], ops).await.unwrap();
        assert_eq!(found(world, client, "held", Pull::Recent).await, Ok(3));
        sleep(secs(70)).await;
        assert_eq!(found(world, client, "held", Pull::Recent).await, Ok(2));
        Ok(())
    });
}

#[test]
fn an_index_survives_a_kill_at_any_moment_without_a_build() {
    let mut plan = indexed(Plan::default());
    plan.settings.snapshot_every = secs(1);
    run_scenario(plan, async |world| {
        let ([us_east, _, sydney], client) = (regions(world), &mut world.client());
        index_ready(world).await?;
        for round in 0..8 {
            let status = format!("round {round}");
            client.write(us_east, book(round..round + 40, &status)).await.unwrap();
            sleep(world.rng().millis(0..=2_000)).await;
            sydney.kill();
            client.write(us_east, book(100..110, &status)).await.unwrap();
            sydney.start();
            all_ready(world).await?;
            assert_eq!(found(world, client, &status, Pull::Recent).await, Ok(50));
            assert_eq!(index(world).unwrap().builds, 0);
        }
        Ok(())
    });
}

#[test]
fn changes_that_are_spilled_to_the_disk_count_once_across_kills() {
    let indexes = vec!["shipments.by_depot=depot,status,notes".parse().unwrap()];
    // A page ends at an eighth of the memory for answers, and this one must have all rows.
    let mut plan = Plan { indexes, answer_memory: 16 << 20, ..Plan::default() };
    plan.replicas[2].memory = 32 << 20;
    plan.settings.snapshot_every = secs(1);
    run_scenario(plan, async |world| {
        let ([us_east, _, sydney], client) = (regions(world), &mut world.client());
        index_ready(world).await?;
        let notes = names(0..60).map(|name| assign(&name, "notes", "n".repeat(20_000))).collect();
        client.write(us_east, notes).await.unwrap();
        for round in 0..6 {
            let status = format!("round {round}");
            client.write(us_east, book(0..60, &status)).await.unwrap();
            assert_eq!(found(world, client, &status, Pull::Recent).await, Ok(60));
            sleep(world.rng().millis(0..=1_000)).await;
            sydney.kill();
            sydney.start();
            all_ready(world).await?;
            assert_eq!(found(world, client, &status, Pull::Recent).await, Ok(60));
            assert_eq!(index(world).unwrap().builds, 0);
        }
        Ok(())
    });
}

#[test]
fn an_index_that_has_missed_tides_is_built_again_while_its_rows_change() {
    run_scenario(indexed(short_timers()), async |world| {
        let ([us_east, _, sydney], client) = (regions(world), &mut world.client());
        index_ready(world).await?;
        client.write(us_east, book(0..300, "booked")).await.unwrap();
        assert_eq!(found(world, client, "booked", Pull::Recent).await, Ok(300));
        sydney.pause();
        client.write(us_east, names(250..300).flat_map(|it| delete(&it)).collect()).await.unwrap();
        sleep(secs(20)).await;
        sydney.resume();
        for round in 0..100 {
            let first = round * 10 % 240;
            client.write(us_east, book(first..first + 10, &format!("{round}"))).await.unwrap();
            match found(world, &mut world.client(), "booked", Pull::None).await {
                Ok(_) | Err(Error::NoIndex(_)) => {}
                Err(error) => panic!("{error}"),
            }
        }
        index_ready(world).await?;
        assert_eq!(found(world, client, "booked", Pull::Recent).await, Ok(10));
        assert!(index(world).unwrap().builds > 1);
        Ok(())
    });
}

#[test]
fn a_damaged_or_old_disk_costs_a_build_and_no_answer() {
    run_scenario(indexed(short_timers()), async |world| {
        let ([us_east, _, sydney], client) = (regions(world), &mut world.client());
        index_ready(world).await?;
        for round in 0..6 {
            let status = format!("round {round}");
            sydney.back_up_disk();
            client.write(us_east, book(0..100, &status)).await.unwrap();
            sleep(secs(3)).await;
            if round % 3 == 2 {
                sydney.roll_back_disk()
            } else {
                sydney.damage_disk(0.3)
            }
            if round % 2 == 0 {
                sydney.restart();
            }
            let mut answer = Err(Error::Timeout);
            for _ in 0..120 {
                answer = found(world, client, &status, Pull::Recent).await;
                if answer.is_ok() {
                    break;
                }
                sleep(millis(500)).await;
            }
            assert_eq!(answer, Ok(100));
        }
        Ok(())
    });
}

#[test]
fn an_index_that_does_not_fit_the_disk_says_so_and_returns_when_it_fits() {
    let mut plan = indexed(short_timers());
    plan.replicas[2].disk = 4_000;
    run_scenario(plan, async |world| {
        let ([us_east, _, sydney], client) = (regions(world), &mut world.client());
        index_ready(world).await?;
        let noise = |row| book(row..row + 1, &format!("{:x}", world.rng().below(1 << 60)));
        let ops = (1..400).flat_map(noise).chain(book(0..1, "held")).collect();
        client.write(us_east, ops).await.unwrap();
        expect(world, secs(10), "it is discarded", || {
            index(world).unwrap().state != IndexState::Ready
        })
        .await?;
        let error = found(world, client, "held", Pull::Recent).await.unwrap_err();
        assert!(error.to_string().contains("raise `--disk`"), "{error}");
        client.read(sydney, vec![key("S000")], Pull::Recent).await.unwrap();

        client.write(us_east, names(1..400).flat_map(|it| delete(&it)).collect()).await.unwrap();
        world.indexes_ready_within(secs(60)).await?;
        assert_eq!(found(world, client, "held", Pull::Recent).await, Ok(1));
        Ok(())
    });
}

#[test]
fn a_row_that_is_stored_in_parts_is_indexed() {
    let mut plan = indexed(Plan { answer_memory: 64 << 20, ..short_timers() });
    (plan.compaction.file_size, plan.replicas[2].memory) = (100_000, 400);
    run_scenario(plan, async |world| {
        let ([us_east, _, sydney], client) = (regions(world), &mut world.client());
        index_ready(world).await?;
        let large = large_write(&key("S000"), 300_000, world.rng());
        client.write(us_east, [large, book(0..2, "booked")].concat()).await.unwrap();
        assert_eq!(found(world, client, "booked", Pull::Recent).await, Ok(2));
        sleep(secs(3)).await;
        client.write(sydney, set("S000", "held")).await.unwrap();
        for pull in [Pull::None, Pull::Strong] {
            assert_eq!(found(world, client, "held", pull).await, Ok(1));
            assert_eq!(found(world, client, "booked", pull).await, Ok(1));
        }
        sydney.wipe_disk();
        sydney.restart();
        index_ready(world).await?;
        assert_eq!(found(world, client, "held", Pull::Recent).await, Ok(1));
        Ok(())
    });
}

#[test]
fn deleted_rows_hide_neither_the_end_of_a_table_nor_the_next_table() {
    run_scenario(Plan::default(), async |world| {
        let ([us_east, ..], client) = (regions(world), &mut world.client());
        all_ready(world).await?;
        let in_table = |table, op: Op| Op { row: RowKey::new(table, op.row.key()).unwrap(), ..op };
        for (table, kept) in [("a", 0), ("b", 3), ("b-", 1), ("c", 0)] {
            let sets = names(0..900).flat_map(|it| set(&it, "booked"));
            client.write(us_east, sets.map(|op| in_table(table, op)).collect()).await.unwrap();
            let deletes = names(kept..900).flat_map(|it| delete(&it));
            client.write(us_east, deletes.map(|op| in_table(table, op)).collect()).await.unwrap();
        }
        for pause in [0, 1, 12] {
            sleep(secs(pause)).await;
            // The simulator marks each write in the table `ids`.
            let tables = client.tables(us_east, "", Pull::Recent).await.unwrap().value;
            assert_eq!(tables, ["b", "b-", "ids"]);
            let scan = Scan { prefix: RowKey::prefix("b", "").unwrap(), after: None, limit: 2 };
            let range = RangeScan { scan, before: None, reverse: true };
            let page = client.scan_range(us_east, range, Pull::Recent).await.unwrap().value;
            assert_eq!(page.next.unwrap(), "S001");
        }
        Ok(())
    });
}

#[test]
fn a_disk_that_crawls_or_is_full_costs_the_index_and_not_the_tides() {
    for is_full in [false, true] {
        let mut plan = indexed(Plan::default());
        (plan.settings.snapshot_every, plan.replicas[2].memory) = (secs(1), 400);
        run_scenario(plan, async |world| {
            let ([us_east, _, sydney], client) = (regions(world), &mut world.client());
            index_ready(world).await?;
            client.write(us_east, book(0..20, "booked")).await.unwrap();
            sleep(secs(3)).await;
            if is_full {
                sydney.set_disk_full(true)
            } else {
                sydney.slow_down_disk(millis(2_500))
            }
            for round in 0..40 {
                client.write(us_east, book(0..20, &format!("{round}"))).await.unwrap();
                sleep(millis(200)).await;
            }
            world.catches_up_within(secs(2)).await?;
            sydney.slow_down_disk(millis(0));
            world.heal();
            index_ready(world).await?;
            assert_eq!(found(world, client, "39", Pull::Recent).await, Ok(20));
            assert!(index(world).unwrap().builds > 1);
            Ok(())
        });
    }
}

/// Rows are added while a slow disk stores the snapshot, so the index there has some that it lacks.
#[test]
fn a_row_counts_once_although_its_tide_is_read_again_after_a_restart() {
    run_scenario(indexed(Plan::default()), async |world| {
        let [us_east, _, sydney] = regions(world);
        index_ready(world).await?;
        let add = async |row: usize| {
            sleep(millis(100 * row as u64)).await;
            world.client().write(us_east, book(row..row + 1, "booked")).await.unwrap();
        };
        sydney.slow_down_disk(millis(250));
        futures::future::join_all((0..250).map(add)).await;
        sydney.slow_down_disk(millis(0));
        sydney.restart();
        index_ready(world).await?;
        assert_eq!(found(world, &mut world.client(), "booked", Pull::Strong).await, Ok(250));
        assert_eq!(index(world).unwrap().builds, 0);
        Ok(())
    });
}

#[test]
fn a_scan_in_reverse_finds_every_row_of_a_block_that_has_many() {
    run_scenario(Plan::default(), async |world| {
        let ([us_east, _, sydney], client) = (regions(world), &mut world.client());
        all_ready(world).await?;
        client.write(us_east, book(0..200, "booked")).await.unwrap();
        // The rows are in a tide at first, and then in the snapshot.
        for pause in [0, 15] {
            sleep(secs(pause)).await;
            let scan = Scan { prefix: key("S"), after: None, limit: 300 };
            let range = RangeScan { scan, before: None, reverse: true };
            let page = client.scan_range(sydney, range, Pull::Recent).await.unwrap().value;
            assert_eq!(page.rows.len(), 200);
        }
        Ok(())
    });
}
