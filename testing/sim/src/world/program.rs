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
    let (program, bucket) = loop {
        let bucket = machine.context.connect(&process, &machine.link);
        match machine.launch(&process, bucket.clone()).await {
            Ok(program) => break (program, bucket),
            Err(error) => tracing::info!(%error, "refuses to start"),
        }
        sleep(RESTART_AFTER).await;
    };
    let failed = match &program {
        Program::Replica(replica) => replica.failed().boxed(),
        Program::Compactor(..) => async move { bucket.halted().await }.boxed(),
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
    async fn launch(
        &self,
        process: &Arc<Process>,
        bucket: Bucket,
    ) -> tidemark_bucket::Result<Program> {
        let cluster = &self.context.plan;
        let (name, tide_gap, compaction) =
            (self.name.clone(), cluster.tide_gap, cluster.compaction);
        let places = |home| self.context.places(home, process, &self.link);
        let Some(ReplicaPlan { region, hold, memory, disk }) = self.plan else {
            let config = tidemark_compactor::Config { name, tide_gap, compaction };
            let background = self.context.connect(process, &self.link);
            let compactor = Compactor::start(bucket, places(background), config).await?;
            let reaper = cluster.expire.then(|| {
                let bucket = self.context.connect(process, &self.link);
                Reaper::start(places(bucket), &self.name, compactor.is_compacting())
            });
            return Ok(Program::Compactor(compactor, reaper));
        };
        let (region, push_gap) = (format!("{region:?}"), cluster.push_gap);
        let config = tidemark_replica::Config {
            answer_memory: cluster.answer_memory,
            max_row_size: tidemark_crdt::limits::ROW,
            name,
            region,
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
        Replica::start(places(bucket), disk, config).await.map(Program::Replica)
    }
}
