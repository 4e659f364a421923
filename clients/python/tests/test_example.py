"""The example does what its README says."""

import subprocess
import sys

from cluster import ROOT, Cluster

EXAMPLE = ROOT / "examples/dispatch"


def test_dispatch_prints_what_its_readme_shows(cluster: Cluster) -> None:
    command = [sys.executable, str(EXAMPLE / "dispatch.py"), *cluster.start(3)]
    printed = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout
    assert f"```text\n{printed}```" in (EXAMPLE / "README.md").read_text()
