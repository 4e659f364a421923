//! The processes of a development cluster, and the order in which they start and stop.

use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::{join_all, select_all};
use tidemark_bucket::prices;
use tidemark_devstore::{Latency, Partition, Region};
use tidemark_folder::FolderLock;
use tokio::net::TcpSocket;
use tokio::process::Command;
use tokio::time::Instant;

use super::Args;
use super::child::Child;
use crate::output::note;

/// The database, as its processes know it.
pub const BUCKET: &str = "s3://tidemark/dev";
/// Where the store serves that database's manifest.
const MANIFEST: &str = "/tidemark/dev/manifest";

const COMPACTORS: usize = 2;
/// How long a process may take to become ready.
const READY_TIMEOUT: Duration = Duration::from_secs(120);

/// A process that is or will be running.
pub struct Member {
    pub name: String,
    pub region: Region,
    pub addr: SocketAddr,
    _reservation: TcpSocket,
}

impl Member {
    /// Reserves `port`, or any free one for 0.
    ///
    /// A port that was only checked could be given to an outgoing connection before the child binds
    /// it. A socket that is bound but never listens prevents that, and still lets the child bind.
    fn at(name: String, region: Region, port: u16) -> Result<Self> {
        let reservation = TcpSocket::new_v4()?;
        reservation.set_reuseaddr(true)?;
        reservation
            .bind((Ipv4Addr::UNSPECIFIED, port).into())
            .with_context(|| format!("cannot listen on port {port}; choose another --port"))?;
        let addr = (Ipv4Addr::LOCALHOST, reservation.local_addr()?.port()).into();
        Ok(Self { name, region, addr, _reservation: reservation })
    }
}

/// The cluster.
pub struct Fleet {
    pub data: PathBuf,
    pub latency: Latency,
    partition: Option<Partition>,
    pub store: Member,
    pub compactors: Vec<Member>,
    pub replicas: Vec<Member>,
    index_flags: Vec<String>,
    children: Vec<Child>,
    http: reqwest::Client,
    _lock: FolderLock,
}

impl Fleet {
    /// Locks the directory and chooses the ports.
    pub fn plan(args: &Args) -> Result<Self> {
        let unusable = || format!("cannot keep data in {}", args.data.display());
        let lock =
            FolderLock::acquire(&args.data, "dev", &["env", "logs"]).with_context(unusable)?;
        fs::create_dir_all(args.data.join("logs")).with_context(unusable)?;

        let last = args.port.checked_add(args.replicas - 1).context("choose a lower --port")?;
        let places = (args.port..=last).zip(Region::ALL.into_iter().cycle()).enumerate();
        let replicas =
            places.map(|(i, (port, region))| Member::at(format!("replica-{i}"), region, port));
        let replicas = replicas.collect::<Result<_>>()?;
        let compactors =
            (0..COMPACTORS).map(|i| Member::at(format!("compactor-{i}"), Region::HOME, 0));
        Ok(Self {
            replicas,
            compactors: compactors.collect::<Result<_>>()?,
            store: Member::at("store".into(), Region::HOME, 0)?,
            data: args.data.clone(),
            latency: args.latency,
            partition: args.partition,
            index_flags: args.indexes.iter().map(|index| format!("--index={index}")).collect(),
            children: Vec::new(),
            http: reqwest::Client::builder().no_proxy().timeout(Duration::from_secs(5)).build()?,
            _lock: lock,
        })
    }

    /// Starts everything, and returns once every replica takes writes.
    pub async fn start(&mut self) -> Result<()> {
        note!("Starting a cluster in {}…", self.data.display());
        let logs = self.data.join("logs");

        let mut store = self.server("store", &self.store)?;
        store.args(["--latency", &self.latency.to_string()]);
        store.args(self.partition.map(|limits| format!("--partition={limits}")));
        self.children.push(Child::spawn("store", store, &logs)?);
        self.await_ok(self.store.addr, "/_store/healthz").await?;
        if !self.is_ok(self.store.addr, MANIFEST).await {
            let mut init = Child::spawn("init", self.command("init", "local.init")?, &logs)?;
            ensure!(init.wait().await?.success(), "`tidemark init` failed\n{}", init.log_tail());
        }
        self.write_env_file()?;

        for compactor in &self.compactors {
            let mut command = self.node("compactor", compactor)?;
            command.arg("--expire");
            self.children.push(Child::spawn(&compactor.name, command, &logs)?);
        }
        for replica in &self.replicas {
            let mut command = self.node("replica", replica)?;
            command.args(["--region", replica.region.name()]);
            if !self.index_flags.is_empty() {
                command.arg("--hold=all").args(&self.index_flags);
            }
            self.children.push(Child::spawn(&replica.name, command, &logs)?);
        }
        let nodes: Vec<_> = self.compactors.iter().chain(&self.replicas).map(|m| m.addr).collect();
        for addr in nodes {
            self.await_ok(addr, "/readyz").await?;
        }
        Ok(())
    }

    /// Reports processes as they end. None is restarted: killing one to see what the others do is
    /// part of what this cluster is for.
    pub async fn supervise(&mut self) -> Result<()> {
        while !self.children.is_empty() {
            let waits = self.children.iter_mut().map(|child| Box::pin(child.wait()));
            let (exit_status, index, _) = select_all(waits).await;
            let Child { name, log, .. } = self.children.remove(index);
            note!("{name} has ended ({}); its log is {}", exit_status?, log.display());
        }
        bail!("every process of the cluster has ended")
    }

    /// Stops everything. Replicas go first, since they need the others to leave cleanly.
    pub async fn stop(&mut self) {
        for kind in ["replica", "compactor", "store"] {
            let of_kind = self.children.iter_mut().filter(|child| child.name.starts_with(kind));
            join_all(of_kind.map(Child::stop)).await;
        }
    }

    /// The process id of a member that is running.
    pub fn pid(&self, member: &Member) -> Option<u32> {
        self.children.iter().find(|child| child.name == member.name)?.id()
    }

    /// A shell script that points other commands at this cluster.
    pub fn env_file(&self) -> PathBuf {
        self.data.join("env")
    }

    fn write_env_file(&self) -> Result<()> {
        let url = format!("http://{}", self.replicas[0].addr);
        let variables = self.credentials("local.shell").into_iter().chain([("TIDEMARK_URL", url)]);
        let script: String =
            variables.map(|(name, value)| format!("export {name}={value}\n")).collect();
        fs::write(self.env_file(), script).context("cannot write the cluster's `env` file")
    }

    /// The local store tells its clients and their regions apart by their access keys.
    fn credentials(&self, access_key: &str) -> [(&'static str, String); 6] {
        [
            ("TIDEMARK_BUCKET", BUCKET.into()),
            ("AWS_ENDPOINT_URL", format!("http://{}", self.store.addr)),
            ("AWS_ACCESS_KEY_ID", access_key.into()),
            ("AWS_SECRET_ACCESS_KEY", "unchecked".into()),
            ("AWS_REGION", "us-east-1".into()),
            ("AWS_ALLOW_HTTP", "true".into()),
        ]
    }

    fn command(&self, subcommand: &str, access_key: &str) -> Result<Command> {
        let mut command = Command::new(std::env::current_exe()?);
        // Settings such as TIDEMARK_HOLD pass through. Settings for a real bucket must not.
        for (name, _) in std::env::vars_os() {
            let text = name.to_string_lossy();
            if text.starts_with("AWS_") || text.starts_with("TIDEMARK_TLS_") {
                command.env_remove(&name);
            }
        }
        command.arg(subcommand).envs(self.credentials(access_key)).env("NO_PROXY", "127.0.0.1");
        Ok(command)
    }

    fn server(&self, subcommand: &str, member: &Member) -> Result<Command> {
        let mut command = self.command(subcommand, &member.region.access_key_id(&member.name))?;
        command.args(["--listen", &member.addr.to_string()]);
        command.arg("--data").arg(self.data.join(&member.name));
        Ok(command)
    }

    fn node(&self, subcommand: &str, member: &Member) -> Result<Command> {
        let mut command = self.server(subcommand, member)?;
        command.args(["--name", &member.name]);
        if member.region != Region::HOME {
            let price = prices::PER_CROSS_REGION_BYTE * 1e9;
            command.args(["--dollars-per-gb", &price.to_string()]);
        }
        Ok(command)
    }

    async fn is_ok(&self, addr: SocketAddr, path: &str) -> bool {
        let answer = self.http.get(format!("http://{addr}{path}")).send().await;
        answer.is_ok_and(|answer| answer.status().is_success())
    }

    async fn await_ok(&mut self, addr: SocketAddr, path: &str) -> Result<()> {
        let deadline = Instant::now() + READY_TIMEOUT;
        while !self.is_ok(addr, path).await {
            for child in &mut self.children {
                if let Some(exit_status) = child.exit_status() {
                    bail!("{} did not start ({exit_status})\n{}", child.name, child.log_tail());
                }
            }
            let logs = self.data.join("logs");
            ensure!(Instant::now() < deadline, "{addr} is not ready; see {}", logs.display());
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        Ok(())
    }
}
