//! Finds the commit for `tidemark --version`. A build outside a checkout can name it in the
//! variable `TIDEMARK_COMMIT`.

use std::path::Path;
use std::process::Command;

fn git(arguments: &[&str]) -> Option<String> {
    let output = Command::new("git").args(arguments).output().ok()?;
    output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().into())
}

fn checked_out_commit() -> Option<String> {
    // An unpacked archive may lie inside some other repository.
    git(&["ls-files", "--error-unmatch", "Cargo.toml"])?;
    // Cargo would build again every time if it were told of a file that is missing.
    for file in ["HEAD", "logs/HEAD"] {
        let path = git(&["rev-parse", "--git-path", file])?;
        if Path::new(&path).exists() {
            println!("cargo::rerun-if-changed={path}");
        }
    }
    git(&["rev-parse", "--short=12", "HEAD"])
}

fn main() {
    println!("cargo::rerun-if-env-changed=TIDEMARK_COMMIT");
    let given = std::env::var("TIDEMARK_COMMIT").ok().filter(|commit| !commit.is_empty());
    let commit = given.or_else(checked_out_commit).unwrap_or_else(|| "unknown".into());
    println!("cargo::rustc-env=TIDEMARK_COMMIT={commit}");
}
