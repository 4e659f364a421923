//! Writes that wait at a replica, while other clients delete or overwrite their rows.

use std::sync::atomic::{AtomicUsize, Ordering};

use tidemark_bucket::ObjectKey;
use tidemark_crdt::{Change, Json, Op};
use tidemark_replica::{Error, Outcome, Pull, Saved, WriteError};
use tidemark_sim::{Cut, Node, Plan, Request, World};
use tokio::time::sleep;

use crate::{
    all_ready, delete, key, millis, regions, run_scenario, secs, set, short_timers, shows,
};

/// Books the row `name`, and waits until every replica has it.
pub(crate) async fn book(world: &World, name: &str) {
    world.client().write(&world.replicas[0], set(name, "booked")).await.unwrap();
    sleep(secs(2)).await;
}

/// The status of the row `name`, once every write so far has spread.
pub(crate) async fn status(world: &World, name: &str) -> Option<String> {
    let mut answer =
        world.client().read(&world.replicas[0], vec![key(name)], Pull::Strong).await.unwrap();
    Some(answer.value.remove(0)?.registers["status"].as_str().trim_matches('"').into())
}

/// Writes `ops` at `node` in a new session, after `delay_ms`.
pub(crate) async fn write_after(world: &World, delay_ms: u64, node: &Node, ops: Vec<Op>) {
    sleep(millis(delay_ms)).await;
    world.client().write(node, ops).await.unwrap();
}

/// Deletes the row `deleted`, and gives the row `changed` a newer value.
fn newer() -> Vec<Op> {
    [delete("deleted"), set("changed", "newer")].concat()
}

/// Changes both rows of [`newer`], and one more.
fn older() -> Vec<Op> {
    ["deleted", "changed", "other"].map(|name| set(name, "older")).concat()
}

async fn assert_newer_has_won(world: &World) {
    assert_eq!(status(world, "deleted").await, None);
    assert_eq!(status(world, "changed").await.as_deref(), Some("newer"));
    assert_eq!(status(world, "other").await.as_deref(), Some("older"));
}

/// [`older`] must have been refused as a whole, because of the delete in [`newer`].
async fn assert_older_is_refused(world: &World, result: Result<Saved, WriteError>) {
    let error = Error::RowDeleted(key("deleted"));
    assert_eq!(result, Err(WriteError { outcome: Outcome::Refused, error }));
    assert_eq!([status(world, "deleted").await, status(world, "other").await], [None, None]);
    assert_eq!(status(world, "changed").await.as_deref(), Some("newer"));
}

#[test]
fn a_write_that_waits_for_its_key_does_not_undo_later_writes() {
    for at in [0, 2] {
        run_scenario(Plan::default(), async |world| {
            all_ready(world).await?;
            let [_, home, sydney] = regions(world);
            book(world, "deleted").await;
            let (mut client, key) = (world.client(), world.new_key(0, home.home()));
            client.timeout = secs(10);
            let write = world.keyed_write(&client, key, older(), false);
            home.pause();
            let later = write_after(world, 1000, &world.replicas[at], newer());
            futures::join!(client.send(sydney, &write), later).0.result.unwrap();
            home.resume();

            assert_newer_has_won(world).await;
            assert_eq!(sydney.replica_status().unwrap().overruled_writes, 1);
            Ok(())
        });
    }
}

/// At US-East, the later writes are in the log that the token names, and in the same tide.
#[test]
fn a_write_that_waits_for_its_session_sees_all_that_its_token_covers_and_no_later_write() {
    for at in 0..3 {
        run_scenario(Plan::default(), async |world| {
            all_ready(world).await?;
            let [us_east, _, sydney] = regions(world);
            book(world, "deleted").await;
            world.compactors.iter().for_each(Node::pause);
            let mut client = world.client();
            client.write(us_east, delete("other")).await.unwrap();
            let later = async {
                write_after(world, 300, &world.replicas[at], newer()).await;
                world.compactors.iter().for_each(Node::resume);
            };
            futures::join!(client.write(sydney, older()), later).0.unwrap();

            assert_newer_has_won(world).await;
            Ok(())
        });
    }
}

/// No tide that Sydney has at the write's arrival, or at its stamp, lists the token's log.
#[test]
fn a_write_that_waits_for_a_log_which_comes_and_goes_sees_no_later_write() {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        let [us_east, london, sydney] = regions(world);
        book(world, "deleted").await;
        us_east.shut_down().await;
        sleep(secs(1)).await;
        write_after(world, 0, sydney, set("other", "booked")).await;
        sydney.cut_off(Cut { reads: true, writes: false, silent: false });
        us_east.start();
        while !us_east.is_ready() {
            sleep(millis(10)).await;
        }
        // One tide then has the token's segment, the end of its log, and the later write.
        world.compactors.iter().for_each(Node::pause);
        let mut client = world.client();
        client.write(us_east, delete("unrelated")).await.unwrap();
        let later = async {
            write_after(world, 50, london, newer()).await;
            world.compactors.iter().for_each(Node::resume);
            sydney.reconnect();
        };
        futures::join!(client.write(sydney, older()), later, us_east.shut_down()).0.unwrap();

        us_east.start();
        all_ready(world).await?;
        assert_newer_has_won(world).await;
        Ok(())
    });
}

#[test]
fn a_session_undoes_its_own_writes_even_if_their_clock_was_ahead() {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        let [us_east, _, sydney] = regions(world);
        us_east.skew_clock(800);
        sleep(secs(2)).await;
        let mut client = world.client();
        client.write(us_east, newer()).await.unwrap();
        client.write(sydney, older()).await.unwrap();
        for name in ["deleted", "changed"] {
            assert_eq!(status(world, name).await.as_deref(), Some("older"));
        }
        Ok(())
    });
}

#[test]
fn a_strong_write_is_refused_if_its_row_is_deleted_elsewhere_while_it_waits() {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        let [us_east, _, sydney] = regions(world);
        book(world, "S1").await;
        let mut client = world.client();
        client.write_pull = Pull::Strong;
        let later = write_after(world, 50, us_east, delete("S1"));
        let failure = futures::join!(client.write(sydney, set("S1", "late")), later).0.unwrap_err();
        assert_eq!(
            (failure.outcome, failure.error),
            (Outcome::Refused, Error::RowDeleted(key("S1")))
        );
        assert_eq!(status(world, "S1").await, None);

        let later = write_after(world, 50, sydney, newer());
        let result = futures::join!(client.write(sydney, older()), later).0;
        assert_older_is_refused(world, result).await;
        Ok(())
    });
}

#[test]
fn a_remove_that_waits_takes_out_the_adds_that_its_token_covers_and_no_later_add() {
    let op = |change| Op { row: key("S1"), change };
    let add = |member: &str| op(Change::Add { field: "tags".into(), member: member.into() });
    let remove = |member: &str| op(Change::Remove { field: "tags".into(), member: member.into() });
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        let [us_east, london, sydney] = regions(world);
        world.client().write(us_east, vec![add("again"), add("old")]).await.unwrap();
        sleep(secs(2)).await;
        world.compactors.iter().for_each(Node::pause);
        sleep(millis(500)).await;
        let mut client = world.client();
        client.write(us_east, vec![add("covered")]).await.unwrap();
        let later = async {
            write_after(world, 100, london, vec![add("again")]).await;
            world.compactors.iter().for_each(Node::resume);
        };
        let removes = ["again", "old", "covered"].map(remove).into();
        futures::join!(client.write(sydney, removes), later).0.unwrap();

        let mut answer = client.read(us_east, vec![key("S1")], Pull::Strong).await.unwrap();
        assert_eq!(answer.value.remove(0).expect("a member is left").sets["tags"], ["again"]);
        Ok(())
    });
}

/// The token's segment is swept while the write waits for its key's home.
#[test]
fn a_write_needs_no_segment_and_no_right_clock_to_know_what_its_token_covers() {
    for skew_ms in [0, 800] {
        run_scenario(short_timers(), async |world| {
            all_ready(world).await?;
            let [us_east, home, sydney] = regions(world);
            sydney.skew_clock(skew_ms);
            book(world, "deleted").await;
            let mut client = world.client();
            client.timeout = secs(10);
            client.write(us_east, delete("other")).await.unwrap();
            let write = world.keyed_write(&client, world.new_key(0, home.home()), older(), false);
            home.pause();
            let later = write_after(world, 300, us_east, delete("deleted"));
            futures::join!(client.send(sydney, &write), later).0.result.unwrap();
            home.resume();

            assert_eq!(status(world, "deleted").await, None);
            assert_eq!(status(world, "other").await.as_deref(), Some("older"));
            assert_eq!(sydney.replica_status().unwrap().overruled_writes, 1);
            Ok(())
        });
    }
}

/// The tides reach Sydney late, when the drain is long over. Mostly they come together, so the strong
/// read brings the delete. If it ends between them, the write and the delete are concurrent.
#[test]
fn a_strong_write_undoes_no_later_delete_however_late_it_gets_the_tides() {
    let refusals = AtomicUsize::new(0);
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        let [us_east, london, sydney] = regions(world);
        book(world, "deleted").await;
        let mut client = world.client();
        client.write(london, set("first", "write")).await.unwrap();
        (client.write_pull, client.timeout) = (Pull::Strong, secs(10));
        let write = world.keyed_write(&client, world.new_key(0, sydney.home()), older(), false);
        sydney.delay_answers(millis(1500), |it| matches!(it, Request::Get { .. }));
        let later = async {
            write_after(world, 900, us_east, newer()).await;
            sydney.reconnect();
        };
        let answer = futures::join!(client.send(sydney, &write), later).0;
        if answer.result.is_ok() {
            assert_eq!(status(world, "deleted").await, None);
            assert_eq!(status(world, "other").await.as_deref(), Some("older"));
            assert_eq!(sydney.replica_status().unwrap().overruled_writes, 1);
        } else {
            assert_older_is_refused(world, answer.result).await;
            refusals.fetch_add(1, Ordering::Relaxed);
        }
        Ok(())
    });
    assert!(refusals.into_inner() >= 3, "too few of the strong reads bring the delete");
}

#[test]
fn a_strong_write_does_not_undo_a_delete_that_is_made_while_a_slow_log_holds_up_its_drain() {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        let [us_east, london, sydney] = regions(world);
        book(world, "deleted").await;
        london.pause();
        let log = london.home().unwrap();
        let is_probe = move |it: &Request| matches!(it, Request::Get { key: ObjectKey::Segment(at), .. } if at.log == log);
        world.compactors.iter().for_each(|it| it.delay_answers(millis(1800), is_probe));
        let mut client = world.client();
        (client.write_pull, client.timeout) = (Pull::Strong, secs(10));
        let write = world.keyed_write(&client, world.new_key(0, sydney.home()), older(), false);
        let later = write_after(world, 1200, us_east, newer());
        let answer = futures::join!(client.send(sydney, &write), later).0;
        world.compactors.iter().for_each(Node::reconnect);
        london.resume();
        assert_older_is_refused(world, answer.result).await;
        Ok(())
    });
}

#[test]
fn a_remove_that_waits_does_not_take_out_a_later_add_in_the_log_that_its_token_names() {
    let op = |change| Op { row: key("S1"), change };
    let add = |member: &str| op(Change::Add { field: "tags".into(), member: member.into() });
    let remove = |member: &str| op(Change::Remove { field: "tags".into(), member: member.into() });
    for at in [0, 2] {
        run_scenario(Plan::default(), async |world| {
            all_ready(world).await?;
            let [us_east, _, sydney] = regions(world);
            world.compactors.iter().for_each(Node::pause);
            sleep(millis(500)).await;
            let mut client = world.client();
            let again = (at == 0).then(|| add("again"));
            client
                .write(us_east, again.into_iter().chain([add("covered")]).collect())
                .await
                .unwrap();
            let later = async {
                write_after(world, 100, &world.replicas[at], vec![add("again")]).await;
                world.compactors.iter().for_each(Node::resume);
            };
            let removes = ["again", "covered"].map(remove).into();
            futures::join!(client.write(sydney, removes), later).0.unwrap();

            let mut answer = client.read(us_east, vec![key("S1")], Pull::Strong).await.unwrap();
            assert_eq!(answer.value.remove(0).expect("a member is left").sets["tags"], ["again"]);
            Ok(())
        });
    }
}

/// Every machine's clock is slow, so only the store shows the true time.
#[test]
fn a_resent_write_is_not_called_misdated_if_the_store_has_reached_its_time() {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        let [_, london, sydney] = regions(world);
        world.nodes().for_each(|node| node.skew_clock(-120_000));
        world.nodes().for_each(|node| node.cut_off(Cut::BLACK_HOLE));
        sleep(secs(50)).await;
        world.nodes().for_each(Node::reconnect);
        all_ready(world).await?;
        let behind_s =
            (world.true_time_ms() - world.newest_tide().clocks.slowest_ms()) as i64 / 1000;
        assert!(behind_s > 35, "the clock is only {behind_s} s behind");

        let mut client = world.client();
        client.timeout = secs(10);
        let key = world.new_key(0, london.home());
        let write = world.keyed_write(&client, key, set("S1", "booked"), false);
        london.pause();
        client.send(sydney, &write).await.result.unwrap();
        london.resume();
        Ok(())
    });
}

/// Both deletes are in one tide, which has one timestamp for the two.
#[test]
fn a_write_that_waits_for_its_session_is_overruled_by_two_later_deletes() {
    for deleters in [[0, 1], [1, 0], [0, 2], [2, 0], [1, 2], [2, 1]] {
        run_scenario(Plan::default(), async |world| {
            all_ready(world).await?;
            let [us_east, _, sydney] = regions(world);
            book(world, "deleted").await;
            world.compactors.iter().for_each(Node::pause);
            sleep(millis(200)).await;
            let mut client = world.client();
            client.write(us_east, delete("other")).await.unwrap();
            let later = async {
                for at in deleters {
                    write_after(world, 100, &world.replicas[at], newer()).await;
                }
                world.compactors.iter().for_each(Node::resume);
            };
            futures::join!(client.write(sydney, older()), later).0.unwrap();

            assert_newer_has_won(world).await;
            Ok(())
        });
    }
}

/// A timestamp is ahead, so the clock does not move those of US-East.
#[test]
fn a_token_does_not_cover_a_later_delete_of_its_log_while_timestamps_are_ahead() {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        let [us_east, london, sydney] = regions(world);
        world.client().write(london, set("deleted", "booked")).await.unwrap();
        assert_eq!(status(world, "deleted").await.as_deref(), Some("booked"));
        put_timestamps_ahead(world).await;
        world.compactors.iter().for_each(Node::pause);
        sleep(millis(300)).await;
        let mut client = world.client();
        client.write(us_east, set("first", "write")).await.unwrap();
        let later = async {
            write_after(world, 100, us_east, delete("deleted")).await;
            world.compactors.iter().for_each(Node::resume);
        };
        futures::join!(client.write(sydney, older()), later).0.unwrap();
        assert_eq!(status(world, "deleted").await, None);
        Ok(())
    });
}

/// By the clocks the delete comes after the write, although it was saved before the write began.
#[test]
fn no_clock_makes_a_strong_write_lose_to_a_delete_that_was_saved_before_it() {
    for (skew_ms, is_keyed) in
        [100, 800, 60_000].into_iter().flat_map(|it| [(it, true), (it, false)])
    {
        run_scenario(Plan::default(), async |world| {
            all_ready(world).await?;
            let [us_east, _, sydney] = regions(world);
            us_east.skew_clock(skew_ms);
            sydney.skew_clock(-skew_ms);
            sleep(secs(5)).await;
            world.client().write(us_east, newer()).await.unwrap();
            let mut client = world.client();
            client.write_pull = Pull::Strong;
            let mut write = async || match is_keyed {
                true => {
                    let key = world.new_key(0, sydney.home());
                    let write = world.keyed_write(&client, key, older(), false);
                    client.send(sydney, &write).await.result
                }
                false => client.write(sydney, older()).await,
            };
            if let Err(failure) = write().await {
                assert_eq!(failure.error, Error::RowDeleted(key("deleted")));
                write().await.unwrap();
            }
            for name in ["deleted", "changed"] {
                assert_eq!(status(world, name).await.as_deref(), Some("older"));
            }
            Ok(())
        });
    }
}

#[test]
fn a_write_that_waits_for_more_tides_than_fit_in_memory_is_saved_and_undoes_nothing() {
    let mut plan = Plan::default();
    plan.replicas[1].memory = 2 << 20;
    run_scenario(plan, async |world| {
        all_ready(world).await?;
        let [us_east, london, home] = regions(world);
        let mut client = world.client();
        client.timeout = secs(20);
        let write = world.keyed_write(&client, world.new_key(0, home.home()), older(), false);
        home.pause();
        let mut noise = 1u64;
        let mut digits = || {
            noise = noise.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            format!("{:08x}", noise >> 32)
        };
        let mut large =
            |row| set(&format!("S{row}"), &String::from_iter((0..8000).map(|_| digits())));
        let mut writes = Vec::from_iter((0..16).map(|n| {
            Vec::from_iter((0..50).flat_map(|row| large(n * 50 + row)).chain(set("other", "new")))
        }));
        let flood = async {
            for ops in writes.drain(..) {
                write_after(world, 0, us_east, ops).await;
            }
        };
        let answer = futures::join!(client.send(london, &write), flood).0;
        answer.result.unwrap();
        assert_eq!(status(world, "other").await.as_deref(), Some("new"));
        Ok(())
    });
}

#[test]
fn writes_that_wait_together_keep_their_order() {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        let [.., sydney] = regions(world);
        let strong = async |delay_ms, ops| {
            sleep(millis(delay_ms)).await;
            let mut client = world.client();
            client.write_pull = Pull::Strong;
            client.write(sydney, ops).await.unwrap();
        };
        futures::join!(strong(0, set("S1", "first")), strong(30, set("S1", "second")));
        assert_eq!(status(world, "S1").await.as_deref(), Some("second"));
        Ok(())
    });
}

#[test]
fn if_exists_does_not_fail_because_of_a_delete_that_is_then_refused() {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        let [us_east, ..] = regions(world);
        book(world, "S1").await;
        let (log, mut deleter) = (us_east.home().unwrap(), world.client());
        us_east.lose_requests(|it| matches!(it, Request::Put { key: ObjectKey::Segment(_), .. }));
        let update = async {
            sleep(millis(100)).await;
            world.client().update(us_east, set("S1", "delivered")).await
        };
        let seal = async {
            sleep(secs(1)).await;
            world.seal(log);
            us_east.reconnect();
        };
        let (deleted, updated, ()) =
            futures::join!(deleter.write(us_east, delete("S1")), update, seal);
        assert!(deleted.is_err());
        assert_eq!(updated.unwrap_err().error, Error::NotReady);
        assert!(shows(world, us_east, "S1").await);
        Ok(())
    });
}

#[test]
fn a_far_replica_refuses_no_write_just_after_its_clock_has_stepped() {
    run_scenario(short_timers(), async |world| {
        all_ready(world).await?;
        let [_, _, sydney] = regions(world);
        for step in 1..=5 {
            sydney.skew_clock(1_000 * step - 5_000);
            for _ in 0..20 {
                let pause = tokio::time::sleep(millis(200));
                futures::join!(write_after(world, 0, sydney, set("S1", "booked")), pause);
            }
        }
        Ok(())
    });
}

/// A machine that is suspended for a minute sees only its wall clock jump.
#[test]
fn a_replica_whose_machine_was_suspended_is_stale_and_refuses_writes() {
    run_scenario(short_timers(), async |world| {
        all_ready(world).await?;
        let [us_east, _, sydney] = regions(world);
        sydney.skew_clock(-60_000);
        book(world, "S1").await;
        sydney.cut_off(Cut::BLACK_HOLE);
        sydney.pause();
        world.client().write(us_east, delete("S1")).await.unwrap();
        sydney.skew_clock(0);
        sydney.resume();

        let answer = world.client().read(sydney, vec![key("S1")], Pull::None).await;
        assert!(answer.is_err() || answer.is_ok_and(|it| it.stale && it.age >= secs(60)));
        let failure = world.client().write(sydney, set("S1", "late")).await.unwrap_err();
        assert_eq!(failure.outcome, Outcome::Refused);
        sydney.reconnect();
        assert!(!shows(world, sydney, "S1").await);
        world.quiesce().await
    });
}

/// Sends `ops` to `node` with a key whose home is another replica, so that they wait for seconds.
async fn fail_over(world: &World, node: &Node, ops: Vec<Op>) -> Result<(), Error> {
    let mut client = world.client();
    client.timeout = secs(20);
    let key = world.new_key(1, world.replicas[1].home());
    let write = world.keyed_write(&client, key, ops, false);
    client.send(node, &write).await.result.map(drop).map_err(|it| it.error)
}

pub(crate) fn tag(name: &str, is_add: bool) -> Vec<Op> {
    let (field, member) = ("tags".into(), "x".into());
    let change =
        if is_add { Change::Add { field, member } } else { Change::Remove { field, member } };
    vec![Op { row: key(name), change }]
}

pub(crate) async fn has_tag(world: &World, name: &str) -> bool {
    let mut answer =
        world.client().read(&world.replicas[0], vec![key(name)], Pull::Strong).await.unwrap();
    answer.value.remove(0).is_some_and(|row| row.sets.contains_key("tags"))
}

/// Sets `count` registers of the row `name` to `value`.
fn photos(name: &str, count: usize, value: &str) -> Vec<Op> {
    let change =
        |n| Change::Set { field: format!("photo{n}").into(), value: Json::of(&value).unwrap() };
    (0..count).map(|n| Op { row: key(name), change: change(n) }).collect()
}

#[test]
fn a_write_that_waits_does_not_undo_a_change_that_its_tide_stores_in_parts() {
    for (at, other_fields) in [(0, 0), (2, 0), (0, 30)] {
        run_scenario(Plan::default(), async |world| {
            all_ready(world).await?;
            let older = [set("S1", "older"), tag("S1", false), photos("S1", other_fields, "small")];
            let newer = [set("S1", "newer"), tag("S1", true), photos("S1", 5, &"p".repeat(60_000))];
            let later = write_after(world, 500, &world.replicas[at], newer.concat());
            futures::join!(fail_over(world, &world.replicas[0], older.concat()), later).0.unwrap();
            assert_eq!(status(world, "S1").await.as_deref(), Some("newer"));
            assert!(has_tag(world, "S1").await);
            Ok(())
        });
    }
}

/// The later value has seen the delete only through its own log.
#[test]
fn a_write_that_waits_does_not_undo_a_later_value_in_a_row_that_was_just_deleted() {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        let [.., sydney] = regions(world);
        world.compactors.iter().for_each(Node::pause);
        world.client().write(sydney, delete("S1")).await.unwrap();
        let later = async {
            write_after(world, 20, sydney, set("S1", "newer")).await;
            world.compactors.iter().for_each(Node::resume);
        };
        futures::join!(fail_over(world, sydney, set("S1", "older")), later).0.unwrap();
        assert_eq!(status(world, "S1").await.as_deref(), Some("newer"));
        Ok(())
    });
}

/// London has not seen the delete, so its value does not count, although it is the latest.
#[test]
fn a_write_that_waits_gives_way_only_to_a_later_value_that_counts() {
    for has_rival in [false, true] {
        run_scenario(Plan::default(), async |world| {
            all_ready(world).await?;
            let [us_east, london, _] = regions(world);
            london.delay_answers(millis(1500), |it| matches!(it, Request::Get { .. }));
            sleep(millis(300)).await;
            world.client().write(us_east, delete("S1")).await.unwrap();
            let later = async {
                if has_rival {
                    write_after(world, 300, us_east, set("S1", "newer")).await;
                }
                write_after(world, 100, london, set("S1", "overruled")).await;
                london.reconnect();
            };
            futures::join!(fail_over(world, us_east, set("S1", "older")), later).0.unwrap();
            let expected = if has_rival { "newer" } else { "older" };
            assert_eq!(status(world, "S1").await.as_deref(), Some(expected));
            Ok(())
        });
    }
}

/// The later value may not count, and the tide that would tell has left the memory of US-East.
#[test]
fn a_write_that_waits_need_not_know_whether_a_later_value_counts() {
    let mut plan = Plan::default();
    plan.replicas[0].memory = 2 << 20;
    run_scenario(plan, async |world| {
        all_ready(world).await?;
        let [us_east, _, sydney] = regions(world);
        let mut noise = 1u64;
        let mut digits = || {
            noise = noise.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            format!("{:08x}", noise >> 32)
        };
        let mut large =
            |row| set(&format!("T{row}"), &String::from_iter((0..8000).map(|_| digits())));
        let flood = (0..50).flat_map(&mut large).chain(set("S1", "booked")).collect();
        sydney.delay_answers(millis(2500), |it| matches!(it, Request::Get { .. }));
        sleep(millis(400)).await;
        world.client().write(us_east, flood).await.unwrap();
        sleep(millis(700)).await;
        let later = async {
            write_after(world, 100, sydney, set("S1", "newer")).await;
            sydney.reconnect();
        };
        let answer = futures::join!(fail_over(world, us_east, set("S1", "older")), later).0;
        assert_eq!(status(world, "S1").await.as_deref(), Some("newer"));
        assert_eq!(answer, Ok(()));
        Ok(())
    });
}

/// Sets all clocks back by a few seconds, just after a write at each replica. The writes of those
/// seconds then share one timestamp.
async fn put_timestamps_ahead(world: &World) {
    let skew_all = |skew_ms| {
        world.skew_store_clock(skew_ms);
        world.nodes().for_each(|node| node.skew_clock(skew_ms));
    };
    let write = |replica| write_after(world, 0, replica, set("ahead", "booked"));
    skew_all(4_900);
    sleep(secs(10)).await;
    let shared_ms = world.true_time_ms() + 4_900;
    futures::future::join_all(world.replicas.iter().map(write)).await;
    skew_all(0);
    sleep(secs(1)).await;
    for replica in &world.replicas {
        write(replica).await;
        assert_eq!(world.last_timestamp(), shared_ms);
    }
}

#[test]
fn a_write_that_waits_does_not_undo_later_writes_that_have_its_timestamp() {
    for at in [0, 2] {
        run_scenario(Plan::default(), async |world| {
            all_ready(world).await?;
            put_timestamps_ahead(world).await;
            let newer = [newer(), tag("tagged", true)].concat();
            let later = write_after(world, 25, &world.replicas[at], newer);
            let older = [older(), tag("tagged", false)].concat();
            futures::join!(fail_over(world, &world.replicas[0], older), later).0.unwrap();
            assert_newer_has_won(world).await;
            assert!(has_tag(world, "tagged").await);
            Ok(())
        });
    }
}

/// It is concurrent with them, although they are saved long before its stamp.
#[test]
fn a_write_that_waits_outranks_the_unsaved_writes_of_its_replica_that_have_its_timestamp() {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        let [.., sydney] = regions(world);
        put_timestamps_ahead(world).await;
        let earlier = write_after(world, 0, sydney, [newer(), tag("tagged", true)].concat());
        let waiting = async {
            sleep(millis(5)).await;
            fail_over(world, sydney, [older(), tag("tagged", false)].concat()).await
        };
        futures::join!(waiting, earlier).0.unwrap();
        assert_eq!(status(world, "changed").await.as_deref(), Some("older"));
        assert_eq!(status(world, "deleted").await, None);
        assert!(has_tag(world, "tagged").await);
        Ok(())
    });
}

#[test]
fn a_write_that_waits_does_not_undo_later_writes_after_its_replicas_clock_has_gone_back() {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        let [us_east, ..] = regions(world);
        let later = async {
            sleep(millis(25)).await;
            us_east.skew_clock(-5_000);
            write_after(world, 0, us_east, newer()).await;
        };
        futures::join!(fail_over(world, us_east, older()), later).0.unwrap();
        assert_newer_has_won(world).await;
        Ok(())
    });
}

/// A write to another row raises the first write's timestamp above the arrival of the second.
#[test]
fn writes_that_wait_at_one_replica_keep_their_order_if_a_tide_comes_between_their_stamps() {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        let [us_east, ..] = regions(world);
        let second = async {
            sleep(millis(2000)).await;
            fail_over(world, us_east, set("S1", "second")).await.unwrap();
        };
        let other = write_after(world, 2200, us_east, set("other", "booked"));
        futures::join!(fail_over(world, us_east, set("S1", "first")), second, other).0.unwrap();
        assert_eq!(status(world, "S1").await.as_deref(), Some("second"));
        Ok(())
    });
}

/// The write has to see the first delete. The second is in the same tide, with the same timestamp.
#[test]
fn a_delete_that_a_waiting_write_has_seen_does_not_hide_a_later_one() {
    for (first, second) in [(0, 2), (2, 0), (0, 1), (2, 1)] {
        run_scenario(Plan::default(), async |world| {
            all_ready(world).await?;
            let [.., sydney] = regions(world);
            put_timestamps_ahead(world).await;
            world.replicas[1].skew_clock(0);
            world.compactors.iter().for_each(Node::pause);
            sleep(millis(300)).await;
            let mut client = world.client();
            client.timeout = secs(10);
            client.write(&world.replicas[first], delete("S1")).await.unwrap();
            let key = world.new_key(1, world.replicas[0].home());
            let write = world.keyed_write(&client, key, set("S1", "older"), false);
            let later = async {
                write_after(world, 50, &world.replicas[second], delete("S1")).await;
                world.compactors.iter().for_each(Node::resume);
            };
            futures::join!(client.send(sydney, &write), later).0.result.unwrap();
            assert_eq!(status(world, "S1").await, None, "{first} and then {second}");
            Ok(())
        });
    }
}

#[test]
fn a_keyed_strong_write_is_refused_although_its_row_is_created_again() {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        let [us_east, london, sydney] = regions(world);
        let mut client = world.client();
        (client.write_pull, client.timeout) = (Pull::Strong, secs(10));
        let key = world.new_key(1, london.home());
        let write = world.keyed_write(&client, key, set("S1", "older"), false);
        let later = async {
            write_after(world, 50, us_east, delete("S1")).await;
            write_after(world, 1500, us_east, set("S1", "newer")).await;
        };
        let answer = futures::join!(client.send(sydney, &write), later).0;
        assert!(matches!(answer.result.unwrap_err().error, Error::RowDeleted(_)));
        assert_eq!(status(world, "S1").await.as_deref(), Some("newer"));
        Ok(())
    });
}

/// Sydney lacks some tides that US-East had when the remove arrived, but no add of the member.
#[test]
fn a_remove_that_waits_does_not_take_out_a_later_add_from_a_replica_that_is_behind() {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        let [us_east, _, sydney] = regions(world);
        world.client().write(us_east, tag("S1", true)).await.unwrap();
        sleep(secs(2)).await;
        sydney.delay_answers(millis(2000), |it| matches!(it, Request::Get { .. }));
        write_after(world, 400, us_east, set("other", "booked")).await;
        sleep(millis(600)).await;
        let later = async {
            write_after(world, 100, sydney, tag("S1", true)).await;
            sydney.reconnect();
        };
        futures::join!(fail_over(world, us_east, tag("S1", false)), later).0.unwrap();
        assert!(has_tag(world, "S1").await);
        Ok(())
    });
}

/// The later add has seen the first only through their log. Their tide may be the same or not.
#[test]
fn a_remove_that_waits_does_not_take_out_a_later_add_with_a_plain_key() {
    for is_same_tide in [true, false] {
        run_scenario(Plan::default(), async |world| {
            all_ready(world).await?;
            let [us_east, ..] = regions(world);
            world.compactors.iter().for_each(Node::pause);
            sleep(millis(300)).await;
            world.client().write(us_east, tag("S1", true)).await.unwrap();
            let mut client = world.client();
            client.timeout = secs(10);
            let add = world.keyed_write(&client, world.new_key(0, None), tag("S1", true), false);
            if !is_same_tide {
                us_east.lose_requests(is_segment_put);
            }
            let later = async {
                sleep(millis(40)).await;
                client.send(us_east, &add).await.result.unwrap();
            };
            let recover = async {
                sleep(millis(300)).await;
                world.compactors.iter().for_each(Node::resume);
                sleep(millis(500)).await;
                us_east.reconnect();
            };
            futures::join!(fail_over(world, us_east, tag("S1", false)), later, recover).0.unwrap();
            assert!(has_tag(world, "S1").await);
            Ok(())
        });
    }
}

/// Both adds are in one log, but only the second has seen the delete.
#[test]
fn a_remove_that_waits_takes_effect_beside_a_proposed_add_that_a_delete_overrules() {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        let [us_east, london, _] = regions(world);
        world.compactors.iter().for_each(Node::pause);
        sleep(millis(300)).await;
        world.client().write(london, delete("S1")).await.unwrap();
        us_east.lose_requests(is_segment_put);
        let (mut proposer, mut client) = (world.client(), world.client());
        (proposer.timeout, client.timeout) = (secs(10), secs(10));
        let add = world.keyed_write(&proposer, world.new_key(0, None), tag("S1", true), false);
        let add_and_remove = async {
            sleep(millis(100)).await;
            world.compactors.iter().for_each(Node::resume);
            sleep(millis(700)).await;
            world.compactors.iter().for_each(Node::pause);
            us_east.reconnect();
            client.write(us_east, tag("S1", true)).await.unwrap();
            let resume = async {
                sleep(millis(100)).await;
                world.compactors.iter().for_each(Node::resume);
            };
            futures::join!(client.write(london, tag("S1", false)), resume).0.unwrap();
        };
        futures::join!(proposer.send(us_east, &add), add_and_remove).0.result.unwrap();
        assert!(!has_tag(world, "S1").await);
        Ok(())
    });
}

fn is_segment_put(request: &Request) -> bool {
    matches!(request, Request::Put { key: ObjectKey::Segment(_), .. })
}

/// The later write is a proposal, which no tide has decided when the first write's wait ends.
#[test]
fn a_proposal_that_has_waited_does_not_beat_a_later_proposal_of_its_replica() {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        let [us_east, _, sydney] = regions(world);
        world.compactors.iter().for_each(Node::pause);
        sleep(millis(300)).await;
        let (mut first, mut second) = (world.client(), world.client());
        (first.timeout, second.timeout) = (secs(10), secs(10));
        first.write(us_east, set("other", "booked")).await.unwrap();
        sydney.lose_requests(|it| matches!(it, Request::Put { key: ObjectKey::Segment(_), .. }));
        let older = world.keyed_write(&first, world.new_key(0, None), set("S1", "older"), false);
        let newer = world.keyed_write(&second, world.new_key(0, None), set("S1", "newer"), false);
        let later = async {
            sleep(millis(100)).await;
            second.send(sydney, &newer).await
        };
        let recover = async {
            sleep(millis(200)).await;
            world.compactors.iter().for_each(Node::resume);
            sleep(millis(1200)).await;
            sydney.reconnect();
        };
        let (first, second, ()) = futures::join!(first.send(sydney, &older), later, recover);
        first.result.and(second.result).unwrap();
        assert_eq!(status(world, "S1").await.as_deref(), Some("newer"));
        Ok(())
    });
}

/// This write may not wait for the gatherer to decide the proposal.
#[test]
fn a_write_without_a_key_that_has_waited_does_not_beat_a_later_proposal() {
    assert_a_later_proposal_wins(false);
}

#[test]
fn a_write_at_its_keys_home_that_has_waited_does_not_beat_a_later_proposal() {
    assert_a_later_proposal_wins(true);
}

/// The first write waits for its session, and no tide has decided the second when that wait ends.
fn assert_a_later_proposal_wins(first_has_key: bool) {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        let [us_east, _, sydney] = regions(world);
        world.compactors.iter().for_each(Node::pause);
        sleep(millis(300)).await;
        let (mut first, mut second) = (world.client(), world.client());
        (first.timeout, second.timeout) = (secs(10), secs(10));
        first.write(us_east, set("other", "booked")).await.unwrap();
        sydney.lose_requests(is_segment_put);
        let earlier = async {
            if first_has_key {
                let key = world.new_key(0, sydney.home());
                let older = world.keyed_write(&first, key, set("S1", "older"), false);
                first.send(sydney, &older).await.result.unwrap();
            } else {
                first.write(sydney, set("S1", "older")).await.unwrap();
            }
        };
        let newer = world.keyed_write(&second, world.new_key(0, None), set("S1", "newer"), false);
        let later = async {
            sleep(millis(100)).await;
            second.send(sydney, &newer).await.result.unwrap();
        };
        let recover = async {
            sleep(millis(200)).await;
            world.compactors.iter().for_each(Node::resume);
            sleep(millis(1200)).await;
            sydney.reconnect();
        };
        futures::join!(earlier, later, recover);
        assert_ne!(status(world, "S1").await.unwrap(), "older", "the earlier write has won");
        Ok(())
    });
}

/// The write waits for its session. A later batch is still on its way when that wait ends, and a
/// yet later write has raised the highest timestamp. With `has_rival`, one of the two registers
/// has a later value by then.
#[test]
fn a_write_that_waits_loses_every_register_to_a_later_batch_that_is_still_on_its_way() {
    for has_rival in [true, false] {
        run_scenario(Plan::default(), async |world| {
            all_ready(world).await?;
            let [us_east, london, sydney] = regions(world);
            world.compactors.iter().for_each(Node::pause);
            sleep(millis(300)).await;
            let mut client = world.client();
            client.timeout = secs(10);
            client.write(london, set("other", "booked")).await.unwrap();
            sydney.lose_requests(is_segment_put);
            let both = |value| [set("S1", value), set("S2", value)].concat();
            let rival =
                write_after(world, 50, us_east, set(if has_rival { "S1" } else { "S3" }, "rival"));
            let later = write_after(world, 100, sydney, both("newer"));
            let recover = async {
                write_after(world, 200, us_east, set("other", "held")).await;
                world.compactors.iter().for_each(Node::resume);
                sleep(millis(1200)).await;
                sydney.reconnect();
            };
            futures::join!(client.write(us_east, both("older")), rival, later, recover).0.unwrap();
            for name in ["S1", "S2"] {
                assert_eq!(status(world, name).await.as_deref(), Some("newer"), "{name}");
            }
            Ok(())
        });
    }
}

/// The token covers a value from a clock that is ahead. To beat it, the batch needs a timestamp
/// above the later batch's, and so beats that in both registers.
#[test]
fn a_write_that_waits_has_one_timestamp_for_all_its_registers() {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        let [us_east, london, sydney] = regions(world);
        world.skew_store_clock(900);
        london.skew_clock(900);
        sleep(secs(10)).await;
        world.compactors.iter().for_each(Node::pause);
        sleep(millis(1000)).await;
        let mut client = world.client();
        client.timeout = secs(10);
        client.write(london, set("S1", "covered")).await.unwrap();
        let both = |value| [set("S1", value), set("S2", value)].concat();
        let later = async {
            write_after(world, 50, sydney, both("later")).await;
            world.compactors.iter().for_each(Node::resume);
        };
        futures::join!(client.write(us_east, both("waited")), later).0.unwrap();
        let (first, second) = (status(world, "S1").await, status(world, "S2").await);
        assert_ne!(first.as_deref(), Some("covered"));
        assert_eq!(first, second);
        Ok(())
    });
}

/// London has not seen the delete, so the batch need not beat its value.
#[test]
fn a_value_that_a_delete_overrules_does_not_raise_a_waiting_write() {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        let [us_east, london, _] = regions(world);
        london.delay_answers(millis(1500), |it| matches!(it, Request::Get { .. }));
        sleep(millis(300)).await;
        world.client().write(us_east, delete("S1")).await.unwrap();
        let later = async {
            write_after(world, 300, us_east, set("S2", "newer")).await;
            write_after(world, 100, london, set("S1", "overruled")).await;
            london.reconnect();
        };
        let older = [set("S1", "older"), set("S2", "older")].concat();
        futures::join!(fail_over(world, us_east, older), later).0.unwrap();
        assert_eq!(status(world, "S1").await.as_deref(), Some("older"));
        assert_eq!(status(world, "S2").await.as_deref(), Some("newer"));
        Ok(())
    });
}

/// Two batches must beat values with one timestamp, and so share the next. A third must beat one of
/// them, and so beats the other too.
#[test]
fn a_write_that_waits_beats_both_of_two_batches_that_were_raised_to_one_timestamp() {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        let [us_east, london, sydney] = regions(world);
        world.skew_store_clock(900);
        london.skew_clock(900);
        sleep(secs(10)).await;
        world.compactors.iter().for_each(Node::pause);
        sleep(millis(1000)).await;
        let batch = async |node, covered, rows: &[&str]| {
            let mut client = world.client();
            client.timeout = secs(10);
            client.write(london, set(covered, "covered")).await.unwrap();
            let ops = rows.iter().chain([&covered]).flat_map(|row| set(row, "raised"));
            client.write(node, ops.collect()).await.unwrap();
        };
        let third = async {
            sleep(millis(600)).await;
            world.compactors.iter().for_each(Node::resume);
            fail_over(world, sydney, [set("P", "third"), set("Q", "third")].concat())
                .await
                .unwrap();
        };
        futures::join!(batch(sydney, "X", &["P"]), batch(us_east, "Y", &["P", "Q"]), third);
        assert_eq!(status(world, "P").await, status(world, "Q").await);
        Ok(())
    });
}

/// The middle log's batch is still on its way when the highest log's has waited for its key.
#[test]
fn three_writes_with_one_timestamp_are_in_one_order() {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        put_timestamps_ahead(world).await;
        let mut nodes = regions(world).each_ref();
        nodes.sort_by_key(|it| it.home());
        let [lowest, middle, highest] = nodes;
        middle.lose_requests(is_segment_put);
        let both = |value| [set("S1", value), set("S2", value)].concat();
        let (mut first, mut second) = (world.client(), world.client());
        (first.timeout, second.timeout) = (secs(20), secs(20));
        let older =
            world.keyed_write(&first, world.new_key(0, lowest.home()), both("older"), false);
        let waiting = async {
            first.send(highest, &older).await.result.unwrap();
            middle.reconnect();
        };
        let rival = write_after(world, 0, lowest, set("S1", "rival"));
        futures::join!(second.write(middle, both("newer")), waiting, rival).0.unwrap();
        let won = (status(world, "S1").await, status(world, "S2").await);
        assert_eq!(won.0, won.1, "each batch has won a register");
        Ok(())
    });
}

/// The updates are so close together that some arrive just before the tide with the delete.
#[test]
fn no_update_in_a_dense_stream_is_saved_once_its_replica_has_the_delete() {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        let [us_east, london, _] = regions(world);
        book(world, "S1").await;
        let update = async |number: u64| {
            sleep(millis(8 * number)).await;
            world.client().update(london, set("S1", "delivered")).await
        };
        let updates = futures::future::join_all((0..250).map(update));
        let (answers, ()) = futures::join!(updates, write_after(world, 100, us_east, delete("S1")));
        assert!(answers[0].is_ok());
        assert_eq!(answers[249].as_ref().unwrap_err().error, Error::NoSuchRow(key("S1")));
        assert_eq!(status(world, "S1").await, None);
        Ok(())
    });
}
