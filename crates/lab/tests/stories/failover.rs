//! One session, and a different replica in a different kind of trouble at each of its steps.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tidemark_lab::cluster::Node;
use tidemark_lab::torture::api::{Outcome, Pull, Query, RowId, Write};
use tidemark_lab::torture::{Session, Severance, Trial, within};

use crate::play;

const REPLICAS: usize = 3;
const BACK_WITHIN: Duration = Duration::from_secs(10);

/// What is wrong with the replica that the session moves to.
#[derive(Clone, Copy, Debug)]
enum Trouble {
    /// It cannot pull, so it has not seen the session's last write.
    Behind,
    Restarted,
    Wiped,
    OldDisk,
    /// Nothing, but the replica that saved the last write is wiped straight afterwards.
    PredecessorWiped,
}

#[tokio::test]
async fn a_session_fails_over_at_every_step() -> Result<()> {
    use Trouble::{Behind, OldDisk, PredecessorWiped, Restarted, Wiped};

    play("failover", REPLICAS, async |trial| {
        let load = trial.load(4);
        let mut traveller = Traveller::new(trial);
        traveller.write(0).await?;
        for node in trial.cluster.replicas() {
            trial.back_up_disk(node).await?;
        }

        // Reads and writes alternate over an odd number of troubles, so each meets both.
        let troubles = [Behind, Restarted, Wiped, OldDisk, PredecessorWiped];
        for (step, &trouble) in troubles.iter().cycle().take(2 * troubles.len()).enumerate() {
            let (from, to) = (step % REPLICAS, (step + 1) % REPLICAS);
            trial.note(format!("from replica {from} to replica {to}: {trouble:?}"));
            traveller.write_and_cause(trouble, from, to).await?;
            if step % 2 == 1 {
                traveller.write(to).await?;
            }
            traveller.read(to).await?;
        }
        trial.recover().await;
        load.stop().await;
        trial.converge().await.map(drop)
    })
    .await
}

/// A client that counts its own steps in a row, and expects to find that count wherever it goes.
struct Traveller<'a> {
    trial: &'a Trial<'a>,
    session: Session,
    diary: RowId,
    steps: i64,
}

impl<'a> Traveller<'a> {
    fn new(trial: &'a Trial<'a>) -> Self {
        // It must be sure of each write's outcome, and a dead connection would leave that unknown.
        let mut session = trial.session();
        session.reuses_connections = false;
        Self { trial, session, diary: RowId::new("diary", "traveller"), steps: 0 }
    }

    async fn write_and_cause(&mut self, trouble: Trouble, from: usize, to: usize) -> Result<()> {
        let (trial, cluster, target) = (self.trial, self.trial.cluster, Node::Replica(to));
        if let Trouble::Behind = trouble {
            return trial
                .cut_during(target, Severance::DEAF, self.is_turned_away(from, to))
                .await?;
        }
        self.write(from).await?;
        let node =
            if let Trouble::PredecessorWiped = trouble { Node::Replica(from) } else { target };
        match trouble {
            Trouble::Wiped | Trouble::PredecessorWiped => cluster.wipe(node).await?,
            Trouble::OldDisk => trial.put_back_old_disk(node).await?,
            Trouble::Behind | Trouble::Restarted => {}
        }
        trial.restart(node).await
    }

    /// A replica that is behind the session says so, even when told not to pull.
    async fn is_turned_away(&mut self, from: usize, to: usize) -> Result<()> {
        self.write(from).await?;
        let usual = std::mem::replace(&mut self.session.timeout, Duration::from_millis(500));
        let answer = self.session.read(to, Query::Get(self.diary.clone()), Pull::None).await;
        self.session.timeout = usual;
        match answer {
            Err(failure) if failure.code == "behind_session" => Ok(()),
            other => bail!("a replica that is behind the session answered {other:?}"),
        }
    }

    /// Tries again after a refusal, which is safe. The guard only lets the write through at a
    /// replica that has the diary.
    async fn write(&mut self, replica: usize) -> Result<()> {
        let ops = [self.diary.incr("steps", 1), self.diary.set("step", self.steps + 1)];
        let write = Write { ops: ops.into(), if_exists: self.steps > 0 };
        let outcome =
            within(BACK_WITHIN, async || match self.session.write(replica, write.clone()).await {
                Outcome::Refused(failure) if failure.code != "no_such_row" => Err(failure.into()),
                outcome => Ok(outcome),
            });
        outcome.await?.saved().with_context(|| format!("replica {replica} does not save"))?;
        self.steps += 1;
        Ok(())
    }

    /// The replica may fail while it catches up, but its first answer must be complete.
    async fn read(&mut self, replica: usize) -> Result<()> {
        let answer = within(BACK_WITHIN, async || {
            Ok(self.session.read(replica, Query::Get(self.diary.clone()), Pull::None).await?)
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
