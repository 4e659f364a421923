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
EVENTS = ("fallen silent", "gathering term", "compacting epoch")


def main() -> None:
    fault, *flags = sys.argv[1:] or ["kill:site:us-east"]
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        files = [f"--json={folder}/report.json", f"--logs={folder}/logs"]
        command = ["target/release/tidemark-lab", "bench", *FLEET.split(), "--allow-failures"]
        command += [f"--fault={fault}@4s+17s", *files, *flags]
        run = subprocess.run(command, capture_output=True, text=True, check=False)
        if not (folder / "report.json").exists():
            sys.exit(run.stderr)
        report = json.loads((folder / "report.json").read_text())
        for log in sorted(folder.glob("logs/compactor-*")):
            lines = log.read_text().splitlines()
            events = [f"{it[14:21]} {e[:6]}" for it in lines for e in EVENTS if e in it]
            print(log.stem, *events, sep=", ")
    seconds = report["timeline"][17:54]
    print("visible p99", *(round((it["visible_p99"] or 0) / 100) for it in seconds))
    print("saved p99", *(round((it["saved_p99"] or 0) / 100) for it in seconds))
    print("1000 GETs", *(round(it["store_requests_per_s"]["get"] / 1000) for it in seconds))
    for part in ("store", "compactors", "machine"):
        print(part, "cores", *(f"{it['cores'][part]:.1f}" for it in seconds[::2]))
    for line in (run.stdout + run.stderr).splitlines():
        if line.startswith(("fault ", "         start", "failed", "load ", "PASSED", "FAILED")):
            print(line[:170])
    sys.exit(run.returncode)


if __name__ == "__main__":
    main()
