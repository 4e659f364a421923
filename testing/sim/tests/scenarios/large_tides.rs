//! Writes that are too large for one segment, in tides that are too large to apply in one step.

use std::ops::Range;

use futures::future::join_all;
use tidemark_crdt::{Change, Json, Op, RowKey};
use tidemark_replica::Pull;
use tidemark_sim::{CpuCost, Plan};
use tokio::time::sleep;

use crate::{all_ready, delete, key, millis, regions, run_scenario, set, short_timers};

const ROWS: usize = 100;

fn name(row: usize) -> String {
    format!("row{row:03}")
}

fn increments() -> Vec<Op> {
    let change = Change::Incr { field: "scans".into(), by: 1 };
    (0..ROWS).map(|row| Op { row: key(&name(row)), change: change.clone() }).collect()
}

/// Sets a register of 60 kB in each of `rows`.
fn labels(rows: Range<usize>) -> Vec<Op> {
    rows.flat_map(|row| set(&format!("{}-label", name(row)), &"x".repeat(60_000))).collect()
}

#[test]
fn rows_that_are_read_while_a_large_tide_is_applied_show_all_of_it_or_none() {
    run_scenario(Plan::default(), async |world| {
        let [writer, reader, far] = regions(world);
        all_ready(world).await?;
        reader.set_cpu_cost(CpuCost { per_step: millis(1), ..CpuCost::default() });
        let write = || async {
            let ops = [increments(), labels(0..ROWS / 2)].concat();
            world.client().write(writer, ops).await.unwrap()
        };
        // Rows enter the cache one by one, before, during and after the tides.
        let read = |row| async move {
            sleep(millis(8 * row as u64)).await;
            world.client().read(reader, vec![key(&name(row))], Pull::None).await.unwrap();
        };
        let (saved, _) =
            futures::join!(join_all([write(), write()]), join_all((0..ROWS).map(read)));
        assert_ne!(saved[0].position, saved[1].position, "each has a segment to itself");
        for replica in [reader, far] {
            let rows = (0..ROWS).map(|row| key(&name(row))).collect();
            world.client().read(replica, rows, Pull::Strong).await.unwrap();
        }
        world.converge().await
    });
}

#[test]
fn a_row_that_is_first_read_while_a_large_tide_is_applied_does_not_miss_that_tide() {
    run_scenario(Plan::default(), async |world| {
        let [writer, reader, _] = regions(world);
        all_ready(world).await?;
        reader.set_cpu_cost(CpuCost { per_step: millis(1), ..CpuCost::default() });
        // These rows sort first, so the tide's other blocks are applied after theirs.
        let rows = Vec::from_iter((0..900).map(|row| key(&format!("a{row:03}"))));
        let write = async {
            for _ in 0..3 {
                let change = Change::Incr { field: "scans".into(), by: 1 };
                let incr = |row: &RowKey| Op { row: row.clone(), change: change.clone() };
                let ops = rows.iter().map(incr).chain(labels(0..60)).collect();
                world.client().write(writer, ops).await.unwrap();
            }
        };
        let read = async {
            for row in &rows {
                world.client().read(reader, vec![row.clone()], Pull::None).await.unwrap();
                sleep(millis(1)).await;
            }
        };
        futures::join!(write, read);
        world.client().read(reader, rows, Pull::Strong).await.unwrap();
        Ok(())
    });
}

#[test]
fn a_delete_in_a_large_tide_is_reported_to_the_writer_that_it_overrules() {
    run_scenario(Plan::default(), async |world| {
        let [near, _, far] = regions(world);
        all_ready(world).await?;
        let (mut deleter, mut writer) = (world.client(), world.client());
        let (deleted, written) = futures::join!(
            deleter.write(near, [delete("parcel"), labels(0..30)].concat()),
            writer.write(far, set("parcel", "late")),
        );
        deleted.and(written).unwrap();
        world.converge().await?;
        assert_eq!(far.replica_status().unwrap().overruled_writes, 1);
        Ok(())
    });
}

#[test]
fn a_cold_read_that_meets_a_large_change_to_its_row_still_shows_one_version() {
    run_scenario(short_timers(), async |world| {
        let [writer, reader, _] = regions(world);
        all_ready(world).await?;
        let write = async {
            for round in 0..20 {
                let value = Json::of(&format!("{round:060000}")).unwrap();
                let change =
                    |n| Change::Set { field: format!("f{n}").into(), value: value.clone() };
                let ops = (0..3).map(|n| Op { row: key("wide"), change: change(n) }).collect();
                world.client().write(writer, ops).await.unwrap();
                sleep(millis(100)).await;
            }
        };
        let read = async {
            for _ in 0..40 {
                world.client().read(reader, vec![key("wide")], Pull::None).await.unwrap();
                sleep(millis(50)).await;
            }
        };
        futures::join!(write, read);
        world.converge().await
    });
}
