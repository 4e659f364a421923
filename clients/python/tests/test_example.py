"""The example does what its README says."""

import subprocess
import sys

from cluster import ROOT, Cluster

EXAMPLE = ROOT / "examples/dispatch"


def check_output(script: str, urls: list[str]) -> None:
    command = [sys.executable, str(EXAMPLE / script), *urls]
    printed = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout
    assert f"```text\n{printed}```" in (EXAMPLE / "README.md").read_text()


def test_dispatch_prints_what_its_readme_shows(cluster: Cluster) -> None:
    check_output("dispatch.py", cluster.start(3))


def test_claims_prints_what_its_readme_shows(cluster: Cluster) -> None:
    check_output("claims.py", cluster.start(3))


def test_slots_prints_what_its_readme_shows(cluster: Cluster) -> None:
    check_output("slots.py", cluster.start(3))


def test_trucks_prints_what_its_readme_shows(cluster: Cluster) -> None:
    check_output("trucks.py", cluster.start(3))


def test_depots_prints_what_its_readme_shows(cluster: Cluster) -> None:
    cluster.flags["replica-1"] = ["--hold=all", "--index=shipments.by_depot=depot,status,kg"]
    check_output("depots.py", cluster.start(3))
