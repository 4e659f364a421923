"""The `too_large` of a sum shows something of the data, so it has a `session`, with or without
groups."""

from rig import Rig, op, premise, until, verdict

rig = Rig("none", limit=120)
rig.init()
rig.compactor("compactor")
replica = rig.replica("replica", "us-east", "--hold=all", "--index=t.by_n=n").ready(60)
premise(replica.write(op("set", "k", "n", value=1e200))[0] == 200, "the number is saved")


def refusal(**more):
    query = {"table": "t", "index": "by_n", "sum": ["n"], **more}
    status, answer = replica.api("POST", "/v1/query", query)
    return answer if status == 413 else None


answers = [until(refusal, 60), until(lambda: refusal(group=True), 10)]
premise(all(answers), "both sums are too large")
verdict(any("session" not in it for it in answers), f"the answers are {answers}")
