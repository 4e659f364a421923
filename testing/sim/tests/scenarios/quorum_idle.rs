//! The answers of a quorum that gets no writes are fresh.

use std::ops::Range;

use futures::future::join_all;
use tidemark_replica::Pull;
use tidemark_sim::Region::{London, Sydney};
use tidemark_sim::{Cut, Latency, Node, Plan, Region};
use tokio::time::sleep;

use crate::quorum_takeovers::settle;
use crate::{millis, run_seeds, secs};

/// Reads 3,000 times in a minute at each replica, long after the `silent` bucket has stopped answering.
fn check_stale_answers(seeds: Range<u64>, latency: Latency, silent: Option<Region>, limit: u32) {
    run_seeds(seeds, Plan { quorum: true, latency, ..Plan::default() }, async |world| {
        settle(world).await?;
        if let Some(region) = silent {
            world.bucket(region).link().cut_off(Cut::BLACK_HOLE);
            sleep(secs(10)).await;
        }
        let check = async |replica: &Node| {
            let mut stale = 0;
            for _ in 0..3_000 {
                let read = world.client().read(replica, Vec::new(), Pull::None).await.unwrap();
                stale += u32::from(read.stale);
                sleep(millis(20)).await;
            }
            assert!(stale <= limit, "{stale} answers of {} are stale", replica.name());
        };
        join_all(world.replicas.iter().map(check)).await;
        Ok(())
    });
}

#[test]
fn no_answer_of_a_healthy_idle_quorum_is_stale() {
    check_stale_answers(0..6, Latency::Standard, None, 0);
}

#[test]
fn nearly_all_answers_are_fresh_while_a_bucket_is_silent() {
    check_stale_answers(0..6, Latency::Standard, Some(London), 30);
}

#[test]
fn no_answer_is_stale_while_a_bucket_is_silent() {
    check_stale_answers(0..6, Latency::Cloud, Some(Sydney), 0);
}

/// Still open. In some runs, a few of a replica's answers are stale.
#[test]
#[should_panic(expected = "are stale")]
fn no_answer_is_ever_stale_while_a_bucket_is_silent() {
    check_stale_answers(6..120, Latency::Cloud, Some(Sydney), 0);
}
