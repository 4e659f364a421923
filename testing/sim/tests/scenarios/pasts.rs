//! What a write has seen, how long the tidemark waits for it, and when a strong write is refused.

use tidemark_bucket::format::RecentDeletes;
use tidemark_bucket::timing::MAX_WRITE_WAIT;
use tidemark_crdt::Op;
use tidemark_replica::{Error, Outcome, Pull};
use tidemark_sim::{
    Cut, Node, PartialFault, Plan, Request, RequestKind, Violation, World, large_write,
};
use tokio::time::{Instant, sleep};

use crate::waiting_writes::{book, has_tag, status, tag, write_after};
use crate::{
    ObjectKey, all_ready, delete, expect, gatherer, key, millis, regions, run_scenario, secs, set,
    short_timers,
};

#[test]
fn a_keyed_strong_write_brings_no_row_back_and_every_attempt_is_told_so() {
    for home in [Some(2), Some(1), None] {
        run_scenario(Plan::default(), async |world| {
            all_ready(world).await?;
            let [us_east, _, sydney] = regions(world);
            book(world, "S1").await;
            let mut client = world.client();
            (client.write_pull, client.timeout) = (Pull::Strong, secs(10));
            let write_key = world.new_key(0, home.and_then(|at| world.replicas[at].home()));
            let write = world.keyed_write(&client, write_key, set("S1", "late"), false);
            let later = write_after(world, 50, us_east, delete("S1"));
            let first = futures::join!(client.send(sydney, &write), later).0;
            assert_eq!(first.result.clone().unwrap_err().error, Error::RowDeleted(key("S1")));
            for replica in &world.replicas {
                let again = client.send(replica, &write).await;
                assert_eq!((again.result, again.replayed), (first.result.clone(), true));
            }
            assert_eq!(status(world, "S1").await, None);
            Ok(())
        });
    }
}

#[test]
fn a_strong_write_finds_a_later_delete_whose_tide_has_left_the_memory() {
    let mut plan = Plan::default();
    plan.replicas[1].memory = 1 << 20;
    run_scenario(plan, async |world| {
        all_ready(world).await?;
        let [us_east, london, _] = regions(world);
        book(world, "S1").await;
        let mut client = world.client();
        (client.write_pull, client.timeout) = (Pull::Strong, secs(10));
        world.compactors.iter().for_each(Node::pause);
        let later = async {
            let ops = [large_write(&key("large"), 3_000_000, world.rng()), delete("S1")];
            write_after(world, 50, us_east, ops.concat()).await;
            world.compactors.iter().for_each(Node::resume);
        };
        let failure = futures::join!(client.write(london, set("S1", "late")), later).0.unwrap_err();
        assert_eq!(failure.error, Error::RowDeleted(key("S1")));
        Ok(())
    });
}

/// Both adds are in one tide, and the later one has not seen the earlier.
#[test]
fn a_remove_that_waits_takes_out_its_sessions_add_and_spares_a_later_one_of_that_member() {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        let [us_east, london, sydney] = regions(world);
        world.compactors.iter().for_each(Node::pause);
        let mut client = world.client();
        client.write(us_east, [tag("S1", true), tag("S2", true)].concat()).await.unwrap();
        let later = async {
            write_after(world, 300, london, tag("S1", true)).await;
            world.compactors.iter().for_each(Node::resume);
        };
        let removes = [tag("S1", false), tag("S2", false)].concat();
        futures::join!(client.write(sydney, removes), later).0.unwrap();
        assert_eq!([has_tag(world, "S1").await, has_tag(world, "S2").await], [true, false]);
        Ok(())
    });
}

#[test]
fn a_write_that_a_delete_has_seen_only_through_its_token_is_not_counted_as_overruled() {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        let [us_east, _, sydney] = regions(world);
        let mut client = world.client();
        for deleter in [sydney, us_east, us_east] {
            client.write(us_east, set("S1", "booked")).await.unwrap();
            client.write(deleter, delete("S1")).await.unwrap();
        }
        assert_eq!(status(world, "S1").await, None);
        assert_eq!(us_east.replica_status().unwrap().overruled_writes, 0);
        Ok(())
    });
}

/// Without that, a merge would drop the tombstone while the write waits for its key's home.
#[test]
fn a_write_that_waits_holds_the_tidemark_back() {
    run_scenario(short_timers(), async |world| {
        all_ready(world).await?;
        let [us_east, london, sydney] = regions(world);
        book(world, "S1").await;
        let (mut client, arrival) = (world.client(), world.newest_tide().tide);
        client.timeout = secs(29);
        let write =
            world.keyed_write(&client, world.new_key(-18, london.home()), set("S1", "late"), false);
        let later = async {
            write_after(world, 100, us_east, delete("S1")).await;
            sleep(secs(15)).await;
            assert!(world.newest_tide().tidemark <= arrival);
        };
        futures::join!(client.send(sydney, &write), later).0.result.unwrap();
        assert_eq!(status(world, "S1").await, None);
        world.converge().await
    });
}

/// A new gatherer does not know what the tides before its term have touched. The write's past ends
/// before that term, so only the tide at which it was checked can let it count.
#[test]
fn a_proposal_that_arrived_before_a_takeover_counts_after_it() {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        let [us_east, london, sydney] = regions(world);
        let mut client = world.client();
        client.timeout = secs(20);
        let write =
            world.keyed_write(&client, world.new_key(-5, london.home()), set("S1", "late"), false);
        let takeover = async {
            write_after(world, 100, us_east, set("other", "booked")).await;
            sleep(secs(1)).await;
            gatherer(world).kill();
        };
        futures::join!(client.send(sydney, &write), takeover).0.result.unwrap();
        Ok(())
    });
}

/// Nobody can read the log that the token names, so the write would wait for as long as it may.
#[test]
fn a_write_is_refused_after_thirty_seconds_whatever_its_timeout() {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        let [us_east, _, sydney] = regions(world);
        let log = us_east.home().unwrap();
        let reads_log = move |it: &Request| matches!(it, Request::Get { key: ObjectKey::Segment(at), .. } if at.log == log);
        world.nodes().for_each(|node| node.delay_answers(secs(40), reads_log));
        sleep(millis(200)).await;
        let mut client = world.client();
        client.timeout = secs(55);
        client.write(us_east, set("first", "booked")).await.unwrap();
        let (began, arrival) = (Instant::now(), world.newest_tide().tide);
        let failure = client.write(sydney, set("S1", "late")).await.unwrap_err();
        assert_eq!((failure.outcome, failure.error), (Outcome::Refused, Error::BehindSession));
        assert_eq!(began.elapsed().as_secs(), MAX_WRITE_WAIT.as_secs());
        world.nodes().for_each(Node::reconnect);
        expect(world, secs(20), "the tidemark moves", || world.newest_tide().tidemark > arrival)
            .await
    });
}

/// Sets every clock back by `back_ms` while a strong write waits, and deletes its row `delay_ms` later.
fn assert_strong_write_is_refused_after_set_back(back_ms: i64, delay_ms: u64) {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        let [us_east, london, _] = regions(world);
        book(world, "S1").await;
        let mut client = world.client();
        (client.write_pull, client.timeout) = (Pull::Strong, secs(25));
        world.nodes().for_each(|it| it.impair(PartialFault::denying(RequestKind::Get, "logs/")));
        let later = async {
            sleep(millis(50)).await;
            world.skew_store_clock(-back_ms);
            world.nodes().for_each(|node| node.skew_clock(-back_ms));
            write_after(world, delay_ms, us_east, delete("S1")).await;
            world.nodes().for_each(Node::reconnect);
        };
        let result = futures::join!(client.write(london, set("S1", "late")), later).0;
        assert_eq!(status(world, "S1").await, None, "the row is back");
        assert_eq!(result.unwrap_err().error, Error::RowDeleted(key("S1")));
        Ok(())
    });
}

#[test]
fn no_clock_lets_a_strong_write_undo_a_delete_that_has_seen_a_later_tide() {
    for back_ms in [6_000, 60_000] {
        assert_strong_write_is_refused_after_set_back(back_ms, 4_000);
    }
}

#[test]
fn a_write_with_a_dated_key_undoes_no_delete_that_came_while_it_was_delayed() {
    // The delete is in the own log, in a tide, and in a snapshot that has dropped its tombstone.
    // In the last case its tide has also left the memory.
    for (deleted_at, wait_s) in [(0, 0), (2, 2), (2, 40), (2, 400)] {
        for has_home in [true, false] {
            run_scenario(Plan::default(), async |world| {
                all_ready(world).await?;
                let [us_east, ..] = regions(world);
                book(world, "S1").await;
                let mut client = world.client();
                client.timeout = secs(10);
                let write_key = world.new_key(0, us_east.home().filter(|_| has_home));
                let write = world.keyed_write(&client, write_key, set("S1", "late"), false);
                write_after(world, 2100, &world.replicas[deleted_at], delete("S1")).await;
                sleep(secs(wait_s)).await;
                for replica in &world.replicas {
                    let result = client.send(replica, &write).await.result;
                    assert_eq!(status(world, "S1").await, None, "the row is back");
                    assert_eq!(result.unwrap_err().error, Error::RowDeleted(key("S1")));
                }
                Ok(())
            });
        }
    }
}

/// Ways in which Sydney's replica comes by a snapshot in place of the tides.
#[derive(Clone, Copy, Debug)]
enum Skip {
    /// It is down meanwhile, and then has no disk.
    NewReplica,
    /// It restarts afterwards, from its local snapshot.
    Restart,
    /// It is cut off until the tides are swept.
    Resync,
}

impl Skip {
    const ALL: [Self; 3] = [Self::NewReplica, Self::Restart, Self::Resync];

    /// Makes Sydney skip the tide in which US-East writes `ops`, 2.1 s from now.
    async fn write(self, world: &World, ops: Vec<Op>) -> Result<(), Violation> {
        let [us_east, _, sydney] = regions(world);
        match self {
            Self::NewReplica => sydney.kill(),
            Self::Restart => {}
            Self::Resync => sydney.cut_off(Cut::BLACK_HOLE),
        }
        write_after(world, 2100, us_east, ops).await;
        sleep(secs(30)).await;
        match self {
            Self::NewReplica => {
                sydney.wipe_disk();
                sydney.start();
            }
            Self::Restart => sydney.restart(),
            Self::Resync => sydney.reconnect(),
        }
        all_ready(world).await
    }
}

#[test]
fn a_delayed_write_undoes_no_delete_that_its_replica_has_only_in_a_snapshot() {
    for skip in Skip::ALL {
        run_scenario(short_timers(), async |world| {
            all_ready(world).await?;
            book(world, "S1").await;
            let mut client = world.client();
            let [deleted, new] = ["S1", "S2"].map(|name| {
                world.keyed_write(&client, world.new_key(0, None), set(name, "late"), false)
            });
            skip.write(world, delete("S1")).await?;
            let result = client.send(&world.replicas[2], &deleted).await.result;
            assert_eq!(status(world, "S1").await, None, "{skip:?}: the row is back");
            assert_eq!(result.unwrap_err().error, Error::RowDeleted(key("S1")));
            client.forget();
            client.send(&world.replicas[2], &new).await.result.unwrap();
            Ok(())
        });
    }
}

#[test]
fn a_replica_that_has_missed_many_deletes_takes_a_delayed_write_only_if_its_rows_exist() {
    for skip in Skip::ALL {
        run_scenario(short_timers(), async |world| {
            all_ready(world).await?;
            let [us_east, _, sydney] = regions(world);
            book(world, "A").await;
            book(world, "kept").await;
            let [deleted, new, kept] = ["A", "new", "kept"].map(|name| {
                world.keyed_write(&world.client(), world.new_key(0, None), set(name, "late"), false)
            });
            let old_key = world.new_key(0, None);
            let others = (0..RecentDeletes::MAX_IN_MANIFEST).flat_map(|n| delete(&format!("S{n}")));
            skip.write(world, others.chain(delete("A")).collect()).await?;
            for (write, name) in [(&deleted, "A"), (&new, "new")] {
                let failure = world.client().send(sydney, write).await.result.unwrap_err();
                assert_eq!(failure.error, Error::MayBeDeleted(key(name)), "{skip:?}");
                assert_eq!((failure.outcome, status(world, name).await), (Outcome::Refused, None));
            }
            world.client().send(sydney, &kept).await.result.unwrap();

            // US-East has applied every tide.
            let result = world.client().send(us_east, &deleted).await.result;
            assert_eq!(result.unwrap_err().error, Error::RowDeleted(key("A")));
            world.client().send(us_east, &new).await.result.unwrap();
            sleep(secs(2)).await;
            assert!(world.client().send(sydney, &new).await.replayed);

            // A client that has read since then knows of every delete.
            let mut reader = world.client();
            reader.read(sydney, vec![key("wanted")], Pull::Recent).await.unwrap();
            let wanted = world.keyed_write(&reader, old_key, set("wanted", "late"), false);
            reader.send(sydney, &wanted).await.result.unwrap();
            Ok(())
        });
    }
}

#[test]
fn a_delayed_write_starts_a_new_row_if_the_delete_is_older_or_its_token_covers_it() {
    // The last two keys were made before the delete, as by a client whose clock is behind.
    for (key_age_s, has_token, wait_s) in [(0, false, 5), (10, true, 0), (10, true, 5)] {
        run_scenario(Plan::default(), async |world| {
            all_ready(world).await?;
            let [us_east, ..] = regions(world);
            book(world, "S1").await;
            let mut client = world.client();
            client.timeout = secs(10);
            client.write(us_east, delete("S1")).await.unwrap();
            if !has_token {
                client.forget();
            }
            let write_key = world.new_key(key_age_s, None);
            let write = world.keyed_write(&client, write_key, set("S1", "again"), false);
            sleep(secs(wait_s)).await;
            client.send(us_east, &write).await.result.unwrap();
            assert!(status(world, "S1").await.is_some());
            Ok(())
        });
    }
}
