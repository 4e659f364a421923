"""deploy/grafana, whose queries go to a live Prometheus that scrapes a cluster."""

import contextlib
import json
import math
import re
from urllib.parse import urlencode

import yaml
from cluster import ROOT, answers, send, wait_until

from tidemark import Client, RowId, WriteRefused

DASHBOARD = json.loads((ROOT / "deploy/grafana/tidemark.json").read_text())


def start_prometheus(cluster, spawn):
    """Runs the shipped configuration, with the cluster's addresses. Returns the URL."""
    config = yaml.safe_load((ROOT / "deploy/prometheus/prometheus.yml").read_text())
    config["global"] = {"scrape_interval": "2s", "evaluation_interval": "2s"}
    config["rule_files"] = [str(ROOT / "deploy/prometheus" / it) for it in config["rule_files"]]
    for job in config["scrape_configs"]:
        role = job["job_name"].removeprefix("tidemark-")
        urls = [member.url for name, member in cluster.members.items() if name.startswith(role)]
        [group] = job["static_configs"]
        job["scheme"], group["targets"] = "http", [url.split("/")[-1] for url in urls]
    (cluster.folder / "prometheus.yml").write_text(yaml.safe_dump(config))
    address = cluster.free_address()
    flags = "--config.file=prometheus.yml", "--storage.tsdb.path=series"
    spawn("prometheus", *flags, f"--web.listen-address={address}", cwd=cluster.folder)
    wait_until(lambda: answers(f"http://{address}/-/ready"))
    return f"http://{address}"


def test_every_query_shows_numbers_and_has_the_labels_of_its_legend(cluster, spawn):
    cluster.variables["TIDEMARK_SNAPSHOT_EVERY"] = "1s"
    urls = cluster.start(3)
    prometheus = start_prometheus(cluster, spawn)

    def ask(path, **query):
        return json.loads(send("GET", f"{prometheus}/api/v1/{path}?{urlencode(query)}"))["data"]

    variable = DASHBOARD["templating"]["list"][1]["query"]
    metric, label = re.fullmatch(r"label_values\((\w+), (\w+)\)", variable).groups()
    wait_until(lambda: ask(f"label/{label}/values", **{"match[]": metric}) == ["shipments"])

    def is_drawn(target):
        query = target["expr"].replace("$database", "shipments").replace("$__rate_interval", "1m")
        legend = set(re.findall(r"{{(\w+)}}", target.get("legendFormat", "")))
        series = ask("query", query=query)["result"]
        assert all(set(it["metric"]) >= legend for it in series), query
        return any(math.isfinite(float(it["value"][1])) for it in series)

    empty = [target for panel in DASHBOARD["panels"] for target in panel["targets"]]

    def all_are_drawn():
        for url in urls:
            with Client(url) as db, contextlib.suppress(WriteRefused):
                db.write([RowId("t", "k").incr("n")])
                db.get(RowId("t", "k"))
                db.write([RowId("t", "k").incr("no such name")])
        empty[:] = [target for target in empty if not is_drawn(target)]
        print("still empty:", [target["expr"] for target in empty])
        return not empty

    wait_until(all_are_drawn)

    def health_of_rules():
        return {rule["health"] for group in ask("rules")["groups"] for rule in group["rules"]}

    wait_until(lambda: health_of_rules() == {"ok"})
