//! Limits the CPU that nodes get by confining them to a few cores, which needs no privileges.

use anyhow::Result;

use super::{Cluster, Node};

impl Cluster {
    /// Makes these nodes share that many cores, or with `None` gives them all cores back. Other
    /// processes may still use the same cores. A node that starts again is no longer confined.
    #[cfg(target_os = "linux")]
    pub fn limit_cores(&self, nodes: &[Node], cores: Option<usize>) -> Result<()> {
        use nix::errno::Errno;
        use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
        use nix::unistd::Pid;

        let available = sched_getaffinity(Pid::from_raw(0))?;
        let available = (0..CpuSet::count()).filter(|&core| available.is_set(core) == Ok(true));
        let mut allowed = CpuSet::new();
        available.rev().take(cores.unwrap_or(usize::MAX)).try_for_each(|core| allowed.set(core))?;

        // Each thread has its own affinity, and a new thread inherits its parent's.
        for pid in nodes.iter().filter_map(|&node| self.pid(node)) {
            for thread in std::fs::read_dir(format!("/proc/{pid}/task"))? {
                let thread = Pid::from_raw(thread?.file_name().to_string_lossy().parse()?);
                match sched_setaffinity(thread, &allowed) {
                    Ok(()) | Err(Errno::ESRCH) => {}
                    Err(error) => return Err(error.into()),
                }
            }
        }
        Ok(())
    }

    /// Fails, since only Linux lets one process set the cores of another.
    #[cfg(not(target_os = "linux"))]
    pub fn limit_cores(&self, _: &[Node], _: Option<usize>) -> Result<()> {
        anyhow::bail!("limiting the CPU needs Linux")
    }
}
