"""Schemathesis reads `/openapi.json`, and tries to make a live replica contradict it."""

import os
import subprocess
import sys
from pathlib import Path

from fixtures import TOKENS, running_cluster, write

CHECKS = [
    "not_a_server_error",
    "status_code_conformance",
    "content_type_conformance",
    "response_schema_conformance",
    "unsupported_method",
    "allow_header_conformance",
]

# Schemathesis takes any 5xx for a failure. A 504 is the documented answer to `timeout_ms=1`, and a
# 503 to a read that must be `strong` within so short a time.
CONFIG = """
[checks.not_a_server_error]
expected-statuses = ["2xx", "4xx", "503", "504"]
"""


def test_no_input_gives_a_500_or_an_undocumented_answer(tmp_path):
    (tmp_path / "schemathesis.toml").write_text(CONFIG)
    with running_cluster(tmp_path, replicas=1, tokens=True) as cluster:
        replica = cluster.members["replica-0"]
        command = [
            Path(sys.executable).with_name("schemathesis"),
            "run",
            f"{replica.url}/openapi.json",
            f"--header=Authorization: Bearer {TOKENS['admin']}",
            f"--checks={','.join(CHECKS)}",
            # A watch that succeeds never ends. The tests in ../api cover its input.
            "--exclude-operation-id=watch",
            "--phases=examples,coverage,fuzzing",
            "--max-examples=100",
            # In threads it trips over a bug in Python 3.11's `ast`.
            "--workers=1",
            "--suppress-health-check=all",
        ]
        env = {**os.environ, "NO_PROXY": "127.0.0.1"}
        assert subprocess.run(command, cwd=tmp_path, env=env, check=False).returncode == 0
        # The replica has lived through it.
        write(replica, {"op": "delete", "table": "t", "key": "k"})
