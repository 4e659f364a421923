//! One clock is all that holds expiry back. The oracle checks the slowest clock of each tide.

use tidemark_sim::Plan;
use tokio::time::sleep;

use crate::{TEN_YEARS_MS, all_ready, millis, run_scenario, secs, set};

/// From the random run `keyed-mixed` 2010008185.
#[test]
fn one_wrong_date_after_a_jump_of_the_timer_does_not_confirm_machines_that_are_ahead() {
    run_scenario(Plan { compactors: 1, ..Plan::default() }, async |world| {
        let gatherer = &world.compactors[0];
        world.nodes().for_each(|node| node.skew_clock(TEN_YEARS_MS));
        all_ready(world).await?;
        sleep(secs(15)).await;
        for round in 0..200 {
            gatherer.disturb_timer(secs(4), 1.0);
            gatherer.spoil_next_date(4_000);
            let mut client = world.client();
            let write = client.write(&world.replicas[0], set("S", "a"));
            futures::join!(write, sleep(millis(400 + round))).0.unwrap();
        }
        Ok(())
    });
}
