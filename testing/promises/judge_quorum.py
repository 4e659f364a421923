"""Measures what the loss of a bucket or a region costs the other regions. The promises themselves
are judged by the other checks, for which such a loss is no excuse."""

import itertools

from history import INF


def cost_of_a_loss(j, h):
    for f in h.all["place-fault"]:
        j.judged["Q1"] += 1
        what = f"{f.what}{' (the home)' * f.is_home}"
        end = min([f.t0 + 15, f.t1, *(w.t1 for w in h.all["writing"] if w.t1 > f.t0)])
        for node in h.replicas:
            if h.faults_on(node, f.t0 - 10, end):
                continue
            saves = [
                c.t1
                for c in h.copies
                if c.node == node and c.write.probe and c.status == 200 and f.t0 < c.t1 < end
            ]
            gaps = [b - a for a, b in itertools.pairwise([f.t0, *sorted(saves), end])]
            j.measured(f"{what}: saving", max(gaps))
            lags = [
                r.t0 - (r.missing.acked if r.missing else INF)
                for r in h.reads
                if r.node == node and r.probe and f.t0 < r.t0 < end
            ]
            j.measured(f"{what}: showing", max([0, *lags]))


CHECKS = [cost_of_a_loss]
