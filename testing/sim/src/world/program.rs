//! Starting a node's program, and starting it again when it stops itself.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use tidemark_bucket::{Bucket, Host};
use tidemark_compactor::Compactor;
use tidemark_replica::{Hold, Reaper, Replica};
use tokio::time::sleep;

use super::Node;
use super::node::Machine;
use crate::ReplicaPlan;
use crate::machine::Process;
use crate::store::Adapter;

/// A program that refuses to start is started again after this long.
const RESTART_AFTER: Duration = Duration::from_millis(500);

pub(super) enum Program {
    Replica(Replica),
    Compactor(Compactor, Option<Reaper>),
}

/// Starts the program as a supervisor would: again and again until it stays up, and in a new
/// process if it finds that the bucket no longer holds its history.
pub(super) async fn supervise(node: Node, process: Arc<Process>) {
    let machine = &node.0;
    let program = loop {
        match machine.launch(&process).await {
            Ok(program) => break program,
            Err(error) => tracing::info!(%error, "refuses to start"),
        }
        sleep(RESTART_AFTER).await;
    };
    let failed = match &program {
        Program::Replica(replica) => replica.failed().boxed(),
        Program::Compactor(compactor, _) => compactor.failed().boxed(),
    };
    if let Some(incarnation) = &mut *machine.incarnation.lock() {
        incarnation.program = Some(program);
    }

    let why = failed.await.to_string();
    machine.context.oracle.check(|oracle| oracle.halted(&process, &why));
    let simulator = machine.context.simulator.clone();
    let restart = async move {
        if process.is_alive() {
            node.restart();
        }
    };
    simulator.spawn(restart.boxed());
}

impl Machine {
    async fn launch(&self, process: &Arc<Process>) -> tidemark_bucket::Result<Program> {
        let cluster = &self.context.plan;
        let (name, tide_gap, compaction) =
            (self.name.clone(), cluster.tide_gap, cluster.compaction);
        let found = match self.context.home().in_quorum() || cluster.promotes {
            true => Some(self.context.find(process, &self.link).await?),
            false => None,
        };
        let places = || {
            let home = self.context.connect(process, &self.link);
            let places = self.context.places(home, process, &self.link);
            found.as_ref().map_or(Ok(places.clone()), |found| found.places(places))
        };
        let Some(ReplicaPlan { region, hold, memory, disk }) = self.plan else {
            let config = tidemark_compactor::Config { name, tide_gap, compaction };
            let mut compactor = Compactor::start(places()?, places()?, config).await?;
            let reaper = cluster.expire.then(places).transpose()?;
            reaper.iter().for_each(|it| compactor.tell_of_moves(it));
            let reaper = reaper.map(|it| {
                Reaper::start(it, &self.name, compactor.is_compacting(), compactor.last_tide())
            });
            return Ok(Program::Compactor(compactor, reaper));
        };
        let (region, push_gap) = (format!("{region:?}"), cluster.push_gap);
        let config = tidemark_replica::Config {
            answer_memory: cluster.answer_memory,
            max_row_size: tidemark_crdt::limits::ROW,
            name,
            region,
            silent_mirrors: Vec::new(),
            hold,
            indexes: if hold == Hold::All { cluster.indexes.clone() } else { Vec::new() },
            memory,
            disk,
            push_gap,
            tide_gap,
            compaction,
            long_backlog: cluster.long_backlog,
        };
        let disk = Bucket::local(Arc::new(Adapter(self.disk.clone())), process.env());
        Replica::start(places()?, disk, config).await.map(Program::Replica)
    }
}
