#!/usr/bin/env python3
"""Loses a region of a quorum of 60 real replicas, and prints what each second after that was like.

    experiments/region/on_processes.py [FAULT [FLAG...]]

It runs the programs in target/release. Further flags go to `tidemark-lab bench`.
"""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

FLEET = (
    "--quorum --latency cloud --replicas 60 --rows 4000000 --rate 6000 --reads 6000 --threads 4 "
    "--warm-up 15s --seconds 44 --hold hot --memory 256MiB --disk 64MiB --read-back-one-in 200"
)


def main() -> None:
    kind, *flags = sys.argv[1:] or ["kill:site:us-east"]
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        files = [f"--json={folder}/report.json"]
        command = ["target/release/tidemark-lab", "bench", *FLEET.split(), "--allow-failures"]
        command += [f"--fault={kind}@4s+17s", *files, *flags]
        run = subprocess.run(command, capture_output=True, text=True, check=False)
        if not (folder / "report.json").exists():
            sys.exit(run.stderr)
        report = json.loads((folder / "report.json").read_text())
    seconds, (fault,) = report["timeline"][36:56], report["faults"]
    print("From the return on, for each second")
    for name in ("visible_p50", "visible_p99"):
        print(f" {name}/100", *(round((it[name] or 0) / 100) for it in seconds))
    print(" GETs/1000", *(round(it["store_requests_per_s"]["get"] / 1000) for it in seconds))
    print(" cores", *(round(it["cores"]["machine"]) for it in seconds))
    after = fault["after"]
    saved = {region: round(it["p99"]) for region, it in after["saved_ms_by_region"].items()}
    print("saved p99", saved, "cold read p99", round(after["cold_read_ms"]["p99"]))
    print("load's lag p99", round(report["load"]["lag_ms"]["p99"]), "errors", report["errors"])
    for line in (run.stdout + run.stderr).splitlines():
        if line.startswith(("fault ", "         start", "FAILED")):
            print(" ".join(line.split()))
    sys.exit(run.returncode)


if __name__ == "__main__":
    main()
