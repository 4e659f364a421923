//! The processes of a development cluster, and the order in which they start and stop.

use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::{join_all, select_all};
use tidemark_bucket::format::Manifest;
use tidemark_devstore::{Latency, Partition, Region};
use tidemark_folder::FolderLock;
use tokio::net::TcpSocket;
use tokio::process::Command;
use tokio::time::Instant;

use super::child::Child;
use super::{Args, buckets};
use crate::output::note;

/// Lists the places that the database was last given. Without it, there have never been mirrors.
const PLACES_FILE: &str = "places";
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
    /// The places as `NAME=URL`, if they are a quorum.
    pub quorum: Option<Vec<String>>,
    partition: Option<Partition>,
    /// The home's store is the first.
    pub stores: Vec<Member>,
    pub compactors: Vec<Member>,
    pub replicas: Vec<Member>,
    replica_flags: Vec<String>,
    children: Vec<Child>,
    http: reqwest::Client,
    _lock: FolderLock,
}

impl Fleet {
    /// Locks the directory and chooses the ports.
    pub fn plan(args: &Args) -> Result<Self> {
        let unusable = || format!("cannot keep data in {}", args.data.display());
        let lock = FolderLock::acquire(&args.data, "dev", &["env", "logs", PLACES_FILE])
            .with_context(unusable)?;
        fs::create_dir_all(args.data.join("logs")).with_context(unusable)?;

        let last = args.port.checked_add(args.replicas - 1).context("choose a lower --port")?;
        let ports = (args.port..=last).map(|port| if args.port == 0 { 0 } else { port });
        let sites = ports.zip(Region::ALL.into_iter().cycle()).enumerate();
        let replicas =
            sites.map(|(i, (port, region))| Member::at(format!("replica-{i}"), region, port));
        let replicas = replicas.collect::<Result<_>>()?;
        let has_all_stores = args.places.regions() == Region::ALL;
        ensure!(has_all_stores || !args.quorum, "--quorum needs three places");
        let compactors = (0..if args.test { 1 } else { COMPACTORS })
            .map(|i| Member::at(format!("compactor-{i}"), Region::HOME, 0));
        let store = |&region| Member::at(buckets::store_name(region), region, 0);
        Ok(Self {
            replicas,
            compactors: compactors.collect::<Result<_>>()?,
            stores: args.places.regions().iter().map(store).collect::<Result<_>>()?,
            data: args.data.clone(),
            latency: args.latency,
            quorum: args.quorum.then(|| Region::ALL.map(buckets::place).into()),
            partition: args.partition,
            replica_flags: args.replica_flags(),
            children: Vec::new(),
            http: reqwest::Client::builder().no_proxy().timeout(Duration::from_secs(5)).build()?,
            _lock: lock,
        })
    }

    /// Starts everything, and returns once every replica takes writes.
    pub async fn start(&mut self) -> Result<()> {
        note!("Starting a cluster in {}…", self.data.display());
        let logs = self.data.join("logs");

        for store in &self.stores {
            let mut command = self.server("store", store)?;
            command.args(["--store-region", store.region.name()]);
            command.args(["--latency", &self.latency.to_string()]);
            command.args(self.partition.map(|limits| format!("--partition={limits}")));
            self.children.push(Child::spawn(&store.name, command, &logs)?);
        }
        for addr in Vec::from_iter(self.stores.iter().map(|store| store.addr)) {
            self.await_ok(addr, "/_store/healthz").await?;
        }
        self.prepare_database().await?;
        self.write_env_file()?;

        if self.quorum.is_some() {
            self.compactors.iter_mut().zip(Region::ALL).for_each(|(it, region)| it.region = region);
        }
        for compactor in &self.compactors {
            let mut command = self.node("compactor", compactor)?;
            command.arg("--expire");
            if self.quorum.is_some() {
                command.args(["--region", compactor.region.name()]);
            }
            self.children.push(Child::spawn(&compactor.name, command, &logs)?);
        }
        for replica in &self.replicas {
            let mut command = self.node("replica", replica)?;
            command.args(["--region", replica.region.name()]);
            command.args(&self.replica_flags);
            self.children.push(Child::spawn(&replica.name, command, &logs)?);
        }
        let nodes: Vec<_> = self.compactors.iter().chain(&self.replicas).map(|m| m.addr).collect();
        for addr in nodes {
            self.await_ok(addr, "/readyz").await?;
        }
        Ok(())
    }

    /// Creates or upgrades the database, and gives it a place in each store.
    async fn prepare_database(&mut self) -> Result<()> {
        let exists = self.is_ok(self.stores[0].addr, &buckets::manifest_path(Region::HOME)).await;
        let file = self.data.join(PLACES_FILE);
        let record = |text: &str| fs::write(&file, text).context("cannot record the places");
        let places = Vec::from_iter(self.stores.iter().map(|it| buckets::place(it.region)));
        let data = self.data.display();
        if let found @ Some(_) = self.find_quorum().await? {
            let has_all_stores = self.stores.len() == Region::ALL.len();
            ensure!(has_all_stores, "the database in {data} is a quorum, which needs three places");
            self.quorum = found;
            return Ok(());
        } else if self.quorum.is_some() {
            ensure!(!exists, "the database in {data} is no quorum; choose another --data");
            let flags = places.iter().map(|it| format!("--place={it}"));
            return self.run_tool("init", flags.chain(["--experimental".into()])).await;
        }
        if exists {
            // Nobody else can do this, since the store runs only now. It is refused while a killed
            // process of an earlier version still has a log, and the cluster can run all the same.
            if let Err(error) = self.run_tool("upgrade", []).await {
                note!("{error}");
            }
        } else {
            self.run_tool("init", []).await?;
        }
        // After a crash, a needless `places set` would wait for the dead compactor.
        let is_set = match fs::read_to_string(&file) {
            Ok(listed) => exists && listed.lines().eq(&places),
            Err(_) => places.len() == 1,
        };
        if !is_set {
            record("")?;
            self.run_tool("places", ["set".into()].into_iter().chain(places.clone())).await?;
            record(&places.join("\n"))?;
        }
        Ok(())
    }

    /// The places of the database, if it is a quorum. Commands may have changed them since the last run.
    async fn find_quorum(&self) -> Result<Option<Vec<String>>> {
        let mut lists = Vec::new();
        for store in &self.stores {
            let url = format!("http://{}{}", store.addr, buckets::manifest_path(store.region));
            let bytes = self.http.get(url).send().await?.bytes().await?;
            lists.extend(Manifest::decode(&bytes).map(|it| it.places));
        }
        let newest = lists.into_iter().filter(|it| it.is_quorum()).max_by_key(|it| it.version);
        Ok(newest.map(|it| it.quorum.iter().map(ToString::to_string).collect()))
    }

    async fn run_tool(&self, name: &str, args: impl IntoIterator<Item = String>) -> Result<()> {
        let mut command = self.command(name, &format!("local.{name}"))?;
        command.args(args);
        let mut tool = Child::spawn(name, command, &self.data.join("logs"))?;
        ensure!(tool.wait().await?.success(), "`tidemark {name}` failed\n{}", tool.log_tail());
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
        let variables =
            self.credentials("local.shell").into_iter().chain([("TIDEMARK_URL".into(), url)]);
        let script: String =
            variables.map(|(name, value)| format!("export {name}={value}\n")).collect();
        fs::write(self.env_file(), script).context("cannot write the cluster's `env` file")
    }

    fn credentials(&self, access_key: &str) -> Vec<(String, String)> {
        let stores = self.stores.iter().map(|store| (store.region, store.addr));
        buckets::variables(stores, access_key, self.quorum.as_deref())
    }

    fn command(&self, subcommand: &str, access_key: &str) -> Result<Command> {
        let mut command = Command::new(std::env::current_exe()?);
        // Settings such as TIDEMARK_HOLD pass through. Settings for a real bucket must not.
        for (name, _) in std::env::vars_os() {
            let text = name.to_string_lossy();
            if ["AWS_", "TIDEMARK_PLACE_", "TIDEMARK_TLS_"].iter().any(|it| text.starts_with(it)) {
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
            let from = |region: Region| (region.dollars_per_byte_sent() * 1e9).to_string();
            command.args(["--dollars-per-gb", &from(Region::HOME)]);
            command.args(["--dollars-per-gb-sent", &from(member.region)]);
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
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        Ok(())
    }
}
