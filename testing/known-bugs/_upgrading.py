"""Shared by the scripts beside it: a quorum of format 4 whose last saved writes are in no tide.

It is the archive `format-4-last/quorum`, as it was 14 tides earlier. Segment 55 of log 5 is the
log's last. Its plain writes are saved, in US-East and Sydney. It needs libfaketime, as
testing/upgrade does.
"""

import json
import re
import sys
import time

import launcher
from rig import Node, Rig, call, premise

sys.path.insert(0, str(launcher.ROOT / "testing/upgrade"))
from fleet import PLACES, by_name, open_archive, scan

URLS = "--bucket=us-east=s3://test/db,london=s3://test-london/db,sydney=s3://test-sydney/db"
SEGMENT = "objects/logs/862fecce5e2c37c0/5/000000000055"
LATER = r"(e76f87d9d4ec9472.0+5(6[6-9]|7.)|\b3.0+72|\b5.0+5[67])$"


class OldQuorum(Rig):
    def __init__(self, limit):
        self.archive, self.record = open_archive("format-4-last/quorum")
        super().__init__("none", limit=limit)
        offset = round(self.record["date"] - time.time())
        self.variables |= launcher.clock_variables(FAKETIME=f"{offset:+}")
        self.store.environment |= self.variables
        self.stores = {"objects": self.store.restart().await_ready(60)}
        for region in ("london", "sydney"):
            flags = "--latency=none", f"--store-region={region}"
            store = Node(self, "store", f"store-{region}", region, self.ports.claim(), *flags)
            self.nodes.append(store.start())
            self.stores[region] = store.await_ready(60)
            self.variables[f"TIDEMARK_PLACE_{region.upper()}_AWS_ENDPOINT_URL"] = store.url
        for path, content in self.archive.items():
            if not re.search(LATER, path):
                premise(self.object("PUT", path, content)[0] == 200, "the archive is loaded")

    def object(self, method, path, body=None):
        folder, _, key = path.partition("/")
        return call(self.stores[folder].port, method, f"/{PLACES[folder]}/{key}", body)

    def cli(self, *words):
        done = self.execute(*words, URLS)
        said = done.stderr if words[0] == "export" else done.stdout + done.stderr
        print(words, done.returncode, said.strip()[:700], flush=True)
        return done

    def set_down(self, place, is_down=True):
        method, body = ("PUT", '{"cut": "reset"}') if is_down else ("DELETE", None)
        call(self.stores[place].port, method, "/_store/faults/all", body)

    def start_fleet(self):
        """Returns the replica."""
        self.spawn("compactor", "c", "us-east", URLS, "--name=c", "--region=us-east")
        return self.spawn("replica", "r", "us-east", URLS, "--name=r", "--region=us-east")

    def wrong_in_export(self, done):
        return self._wrong(by_name([json.loads(it) for it in done.stdout.split("\n") if it]))

    def wrong_at(self, replica):
        return self._wrong(scan(replica.url, {it["table"] for it in self.record["rows"].values()}))

    def _wrong(self, rows):
        """Keyed writes that had no answer by then may be absent."""
        saved = self.record["rows"]
        wrong = [it for it in saved | rows if rows.get(it) != saved.get(it)]
        return sorted(it for it in wrong if not it.startswith(("undecided/", "keyed/")))
