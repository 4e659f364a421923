"""The checks of what an answer says about itself: its status, its headers, its age and its size."""

from history import STILL_REACHABLE, name
from judge_deadlines import cuts_of, process_faults

CODES = {
    409: ["no_such_row"],
    410: ["key_expired"],
    422: ["key_reused", "row_deleted"],
    429: ["overloaded"],
    503: ["bucket_unreachable", "not_ready", "behind_session", "unavailable", "corrupt"],
    504: ["timeout"],
}
MIN_CALLS = 100


def forms(j, h):
    for call in h.all["read"] + h.copies:
        if call.status in (0, 200) or h.is_token_too_new(call):
            continue
        if not (
            call.content_type == "application/problem+json"
            and call.answer.get("detail")
            and call.answer.get("code") in CODES.get(call.status, [])
            and (call.e == "copy" or call.status >= 429)
        ):
            j.broke("L6", f"{name(call)} got {call.status} {call.answer}", how="a malformed error")
    for c in h.copies:
        is_of_key = c.answer.get("code") in ("key_expired", "key_reused")
        if (is_of_key or c.answer.get("replayed")) and not c.write.key:
            j.broke("K2", f"{name(c)} has no key, and got {c.answer}")
    for r in h.reads:
        if r.kind in ("get", "batch", "scan") and r.cache not in ("hit", "miss"):
            j.broke("D15", f"{name(r)} has Tidemark-Cache: {r.cache}", how="no hit or miss")
        if r.kind == "scan":
            keys, asked = [row["key"] for row in r.answer["rows"]], r.target
            if len(keys) > asked.get("limit", 100) or not all(
                key.startswith(asked.get("prefix", "")) and key > asked.get("after", "")
                for key in keys
            ):
                j.broke("D15", f"{name(r)} of {asked} has {keys}", how="beyond a scan's bounds")


def ages(j, h):
    for r in h.reads:
        age = r.answer["age_ms"] / 1000
        if r.pull == "recent" and not r.answer["stale"] and age > 2 + r.t1 - r.t0:
            j.broke("D7", f"{name(r)} is not stale, at an age of {age} s", how="by its own age")
        for cut in cuts_of(h, r.node, None):
            # A second is left for answers that were on their way when the cut came.
            since = r.t0 - cut.since
            if since > 2 and r.t1 < cut.until and (r.pull == "strong" or age < since - 1):
                j.broke("L1", f"{name(r)} has the age {age} s, {since:.1f} s into a cut")


def short_runs(j, h):
    """What holds only on a store that neither throttles nor loses anything."""
    if not h.run.mix.startswith("short"):
        return
    saved = sum(w.fate == "saved" for w in h.writes.values())
    if min(saved, len(h.reads)) < MIN_CALLS:
        j.broke("L2", f"only {saved} writes were saved, and {len(h.reads)} reads answered")

    def had_the_store(t0, t1):
        return not h.faults_on("all", t0 - 1, t1, STILL_REACHABLE)

    for dump in h.all["dump"]:
        if dump.status != 0 and had_the_store(dump.t0, dump.t1):
            j.broke("O1", f"{name(dump)} failed: {dump.said}")
    for end in h.all["terminated"]:
        if end.status != 0 and had_the_store(end.t0, end.t1):
            j.broke("L8", f"{end.node} exited with {end.status} after SIGTERM at {end.t0:.1f}")
    for c in h.copies:
        for cut in cuts_of(h, c.node, None):
            is_inside = cut.since + 5 < c.t0 and c.t1 < cut.until
            if is_inside and not process_faults(h, c.node, cut.t0, c.t1):
                j.timed("B5", c.t0, c.t1, 1, lambda: f"{name(c)} was not refused at once")


CHECKS = [forms, ages, short_runs]
