"""The tests here give the files in deploy/ to the programs that will read them."""

import subprocess

import pytest
from cluster import Cluster


@pytest.fixture
def cluster(tmp_path):
    cluster = Cluster(tmp_path)
    yield cluster
    cluster.stop()


@pytest.fixture
def spawn():
    """Starts a program, which is killed when the test ends."""
    processes = []

    def spawn(*command, **options):
        processes.append(subprocess.Popen(command, **options))
        return processes[-1]

    yield spawn
    for process in processes:
        process.kill()
        process.wait()
