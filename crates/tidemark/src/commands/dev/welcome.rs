//! What `dev` prints once the cluster is up.

use std::io::Write;
use std::path::Path;

use tidemark_devstore::Latency;

use super::fleet::{Fleet, Member};

pub fn print(fleet: &Fleet, only_url: bool) {
    let text = match only_url {
        true => format!("http://{}\n", fleet.replicas[0].addr),
        false => format!("\nTidemark is ready.\n\n{}\n{}", members(fleet), suggestions(fleet)),
    };
    // Whoever started the cluster may have closed stdout, and the cluster should keep running.
    let _ = std::io::stdout().write_all(text.as_bytes());
}

fn members(fleet: &Fleet) -> String {
    let line = |member: &Member, note: String| {
        let Member { name, region, addr, .. } = member;
        let pid = fleet.pid(member).unwrap_or_default();
        let line = format!("  {name:<12} {region:<8} http://{addr:<16} pid {pid:<8} {note}");
        format!("{}\n", line.trim_end())
    };
    let distance = |replica: &Member| {
        let ms =
            |store: &Member| fleet.latency.round_trip(replica.region, store.region).as_millis();
        let (home, mirrors) = (&fleet.stores[0], &fleet.stores[1..]);
        match mirrors.iter().find(|mirror| mirror.region == replica.region) {
            _ if fleet.latency == Latency::None => String::new(),
            _ if fleet.quorum.is_some() => {
                let times = fleet.stores.iter().map(|store| ms(store).to_string());
                format!("{} ms from the buckets", Vec::from_iter(times).join(", "))
            }
            Some(mirror) => {
                format!("{} ms from the bucket, {} from its mirror", ms(home), ms(mirror))
            }
            None => format!("{} ms from the bucket", ms(home)),
        }
    };
    let replicas = fleet.replicas.iter().map(|replica| line(replica, distance(replica)));
    let others = fleet.compactors.iter().chain(&fleet.stores);
    replicas.chain(others.map(|member| line(member, String::new()))).collect()
}

fn suggestions(fleet: &Fleet) -> String {
    let near = &fleet.replicas[0];
    let far = &fleet.replicas[2.min(fleet.replicas.len() - 1)];
    let (here, there) = (format!("http://{}", near.addr), format!("http://{}", far.addr));
    let program = program();
    let (env, logs) = (fleet.env_file(), fleet.data.join("logs"));
    format!(
        r#"Book a shipment in {from}, and a second later read it in {to}:

  curl {here}/v1/write -d '{{"ops":[
    {{"op":"set","table":"shipments","key":"S1","field":"status","value":"booked"}}]}}'
  curl {there}/v1/tables/shipments/rows/S1

Or watch from {to} in one terminal while you write in another:

  {program} watch shipments --url {there}
  {program} incr shipments S1 scans 1 --url {here}

See the whole cluster at {here}/ or with:

  source {env} && {program} status

Logs are in {logs}. Ctrl-C stops everything, and the data stays.
"#,
        from = near.region,
        to = far.region,
        env = env.display(),
        logs = logs.display(),
    )
}

/// This program's path, in a form in which the suggestions can be pasted: after `cargo run` it is
/// not on `PATH`.
fn program() -> String {
    let invoked = std::env::args_os().next().unwrap_or_else(|| "tidemark".into());
    let here = std::env::current_dir().unwrap_or_default();
    let invoked = Path::new(&invoked);
    match invoked.strip_prefix(&here) {
        Ok(relative) => Path::new(".").join(relative).display().to_string(),
        Err(_) => invoked.display().to_string(),
    }
}
