//! Ways to damage stored bytes, for the scenarios in `corruption`.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Result, bail, ensure};
use tidemark_lab::torture::TestRun;

#[derive(Clone, Copy, Debug)]
pub enum Damage {
    FlippedBit,
    Truncation,
}

impl Damage {
    pub const BOTH: [Damage; 2] = [Damage::FlippedBit, Damage::Truncation];

    /// Overwrites an object through the S3 API, and returns what it held.
    pub async fn to_object(self, test: &TestRun<'_>, name: &str) -> Result<Vec<u8>> {
        let original = test.bucket.get(name).await?;
        ensure!(!original.is_empty(), "{name} has no bytes to damage");
        let (mut bytes, middle) = (original.clone(), original.len() / 2);
        match self {
            Damage::FlippedBit => bytes[middle] ^= 0x04,
            Damage::Truncation => bytes.truncate(middle),
        }
        test.note(format!("{self:?} in {name}"));
        test.bucket.put(name, bytes).await?;
        Ok(original)
    }

    /// Damages every file under `dir` in place, and says how many bytes they held.
    pub fn to_files(self, dir: &Path) -> Result<u64> {
        let mut bytes = 0;
        for entry in fs::read_dir(dir)? {
            let path = entry?.path();
            bytes += if path.is_dir() { self.to_files(&path)? } else { self.to_file(&path)? };
        }
        Ok(bytes)
    }

    fn to_file(self, path: &Path) -> Result<u64> {
        const FLIP_INTERVAL: usize = 50_000;
        let file = File::options().read(true).write(true).open(path)?;
        let length = file.metadata()?.len();
        match self {
            Damage::Truncation => file.set_len(length / 2)?,
            // A cache file may be mostly empty space, which one flip would be likely to hit.
            Damage::FlippedBit => {
                for offset in ((length / 2).min(1000)..length).step_by(FLIP_INTERVAL) {
                    let mut byte = [0];
                    file.read_exact_at(&mut byte, offset)?;
                    file.write_all_at(&[byte[0] ^ 0x04], offset)?;
                }
            }
        }
        Ok(length)
    }
}

/// Demands that `tidemark verify` fails, and names one of these objects.
pub async fn verify_names(test: &TestRun<'_>, names: &[String]) -> Result<()> {
    match test.cluster.run_tool("verify", &[]).await {
        Ok(report) => bail!("verify passes in spite of damage to {names:?}:\n{report}"),
        Err(error) => {
            let report = error.to_string();
            ensure!(
                names.iter().any(|name| report.contains(name)),
                "none of {names:?} in {report}"
            );
            Ok(())
        }
    }
}

/// How many lines the nodes have logged about corruption.
pub fn alarms(test: &TestRun<'_>) -> usize {
    let cluster = test.cluster;
    let logs: String = cluster.nodes().map(|node| cluster.log(node).to_lowercase()).collect();
    logs.lines().filter(|line| line.contains("corrupt") || line.contains("checksum")).count()
}
