//! One session, which moves at each step to another replica with another fault.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tidemark_lab::cluster::Node;
use tidemark_lab::torture::api::{Outcome, Pull, Query, RowId, Write};
use tidemark_lab::torture::{NetworkPartition, Session, TestRun, within};

use crate::run_scenario;

const REPLICAS: usize = 3;
const RECOVERY_DEADLINE: Duration = Duration::from_secs(10);

/// What is wrong with the replica that the session moves to.
#[derive(Clone, Copy, Debug)]
enum Fault {
    /// The replica cannot pull, so it has not seen the session's last write.
    Behind,
    Restarted,
    Wiped,
    OldDisk,
    /// Nothing, but the replica that saved the last write is wiped straight afterwards.
    PredecessorWiped,
}

#[tokio::test]
async fn a_session_fails_over_at_every_step() -> Result<()> {
    use Fault::{Behind, OldDisk, PredecessorWiped, Restarted, Wiped};

    run_scenario("failover", REPLICAS, async |test| {
        let load = test.load(4);
        let mut client = RoamingClient::new(test);
        client.write(0).await?;
        for node in test.cluster.replicas() {
            test.back_up_disk(node).await?;
        }

        // Reads and writes alternate over an odd number of faults, so each meets both.
        let faults = [Behind, Restarted, Wiped, OldDisk, PredecessorWiped];
        for (step, &fault) in faults.iter().cycle().take(2 * faults.len()).enumerate() {
            let (from, to) = (step % REPLICAS, (step + 1) % REPLICAS);
            test.note(format!("from replica {from} to replica {to}: {fault:?}"));
            client.write_and_cause(fault, from, to).await?;
            if step % 2 == 1 {
                client.write(to).await?;
            }
            client.read(to).await?;
        }
        test.recover().await;
        load.stop().await;
        test.converge().await.map(drop)
    })
    .await
}

/// A client that counts its own steps in a row, and expects to find that count wherever it goes.
struct RoamingClient<'a> {
    test: &'a TestRun<'a>,
    session: Session,
    row: RowId,
    steps: i64,
}

impl<'a> RoamingClient<'a> {
    fn new(test: &'a TestRun<'a>) -> Self {
        // The client must be sure of each write's outcome, and a dead connection would leave that
        // unknown.
        let mut session = test.session();
        session.reuses_connections = false;
        Self { test, session, row: RowId::new("diary", "traveller"), steps: 0 }
    }

    async fn write_and_cause(&mut self, fault: Fault, from: usize, to: usize) -> Result<()> {
        let (test, cluster, target) = (self.test, self.test.cluster, Node::Replica(to));
        if let Fault::Behind = fault {
            return test
                .cut_during(target, NetworkPartition::NO_READS, self.is_rejected(from, to))
                .await?;
        }
        self.write(from).await?;
        let node = if let Fault::PredecessorWiped = fault { Node::Replica(from) } else { target };
        match fault {
            Fault::Wiped | Fault::PredecessorWiped => cluster.wipe(node).await?,
            Fault::OldDisk => test.put_back_old_disk(node).await?,
            Fault::Behind | Fault::Restarted => {}
        }
        test.restart(node).await
    }

    /// A replica that is behind the session says so, even when told not to pull.
    async fn is_rejected(&mut self, from: usize, to: usize) -> Result<()> {
        self.write(from).await?;
        let usual = std::mem::replace(&mut self.session.timeout, Duration::from_millis(500));
        let answer = self.session.read(to, Query::Get(self.row.clone()), Pull::None).await;
        self.session.timeout = usual;
        match answer {
            Err(failure) if failure.code == "behind_session" => Ok(()),
            other => bail!("a replica that is behind the session answered {other:?}"),
        }
    }

    /// Tries again after a refusal, which is safe. With `if_exists`, only a replica that has the
    /// row saves the write.
    async fn write(&mut self, replica: usize) -> Result<()> {
        let ops = [self.row.incr("steps", 1), self.row.set("step", self.steps + 1)];
        let write = Write { ops: ops.into(), if_exists: self.steps > 0 };
        let outcome = within(RECOVERY_DEADLINE, async || {
            match self.session.write(replica, write.clone()).await {
                Outcome::Refused(failure) if failure.code != "no_such_row" => Err(failure.into()),
                outcome => Ok(outcome),
            }
        });
        outcome.await?.saved().with_context(|| format!("replica {replica} does not save"))?;
        self.steps += 1;
        Ok(())
    }

    /// The replica may fail while it catches up, but its first answer must be complete.
    async fn read(&mut self, replica: usize) -> Result<()> {
        let answer = within(RECOVERY_DEADLINE, async || {
            Ok(self.session.read(replica, Query::Get(self.row.clone()), Pull::None).await?)
        });
        let answer = answer.await?;
        let counted = answer.row().and_then(|row| row.counters.get("steps"));
        ensure!(
            counted == Some(&self.steps.into())
                && answer.register("step") == Some(&self.steps.into()),
            "after {} steps, replica {replica} shows {:?}",
            self.steps,
            answer.row()
        );
        Ok(())
    }
}
