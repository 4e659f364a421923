#!/usr/bin/env python3
"""Draws the README's plot from docs/images/results.csv, which has a line for each run.

It needs `pip install matplotlib`.
"""

import csv
from collections import defaultdict
from pathlib import Path
from statistics import median

from matplotlib import pyplot
from matplotlib.axes import Axes

DATA = Path(__file__).parents[1] / "docs/images/results.csv"
Runs = dict[str, list[dict[str, str]]]


def read_runs() -> Runs:
    runs: Runs = defaultdict(list)
    with DATA.open() as file:
        for run in csv.DictReader(file):
            name = "{layout}\n{replicas} replicas, {million_rows} million rows".format(**run)
            runs[name].append(run)
    return runs


def draw(axes: Axes, runs: Runs, column: str, title: str, label: str) -> None:
    """Draws a bar for each layout's median, and a dot for each run."""
    for row, (name, group) in enumerate(runs.items()):
        values = [float(run[column]) for run in group]
        axes.barh(name, median(values), height=0.6, color="#a9cce8")
        axes.text(max(values), row, "  " + label.format(median(values)), va="center")
        axes.plot(values, [name] * len(values), "o", markersize=4, color="#17456b")
    axes.set_title(title, loc="left", fontsize=11)
    axes.spines[["top", "right"]].set_visible(False)


def main() -> None:
    runs = read_runs()
    figure, (times, prices) = pyplot.subplots(
        ncols=2, sharey=True, figsize=(10, 1 + len(runs) / 2), layout="constrained"
    )
    draw(times, runs, "visible_p99_ms", "Until the last replica shows a write, p99", "{:,.0f} ms")
    draw(prices, runs, "dollars_per_million_writes", "A million writes, at list prices", "${:.2f}")
    times.invert_yaxis()
    figure.supxlabel("Each dot is a run, and each bar a median.", fontsize=9)
    figure.savefig(DATA.with_suffix(".png"), dpi=120)


if __name__ == "__main__":
    main()
