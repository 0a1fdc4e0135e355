#!/usr/bin/python3
"""Draws SVG plots from the reports that `lockstep bench run --json` writes. Needs Matplotlib.

  tools/plot.py load out.svg Lockstep=search.json Valkey=v1.json,v2.json   latency against load, from every trial
  tools/plot.py timeline out.svg leader-killed=run.json                    throughput and latency over time
  tools/plot.py scaling out.svg reads=n3.json,n12.json,n100.json           rate and latency against the node count

`load` also takes what tools/headline.py printed, in files that end in .txt, and draws their pooled rows.
"""

import argparse
import json
import re
from pathlib import Path
from statistics import median
from typing import Any

import matplotlib
from matplotlib.figure import Figure

LIMITS_MS = {"read": 5, "write": 20}
POOLED_ROW = re.compile(r"^\w+ p(\d+) .* p99 ([\d.]+)/([\d.]+) ", re.MULTILINE)
Curves = dict[str, list[dict[str, Any]]]


def read_report(path: Path) -> dict[str, Any]:
    if path.suffix != ".txt":
        return dict(json.loads(path.read_text()))
    trials = [
        {"offered_rate": int(rate) * 1000, "reads": {"p99_ms": float(read)}, "writes": {"p99_ms": float(write)}}
        for rate, read, write in POOLED_ROW.findall(path.read_text())
    ]
    return {"trials": trials}


def latency_axis(axis: Any, side: str) -> None:
    axis.set(ylabel=f"{side} p99 (ms)", yscale="log")
    axis.yaxis.set_major_formatter("{x:g}")
    axis.axhline(LIMITS_MS[side], color="grey", linestyle=":")


def load(figure: Any, curves: Curves) -> None:
    """Each trial is a dot, and the line joins each rate's median."""
    for axis, side in zip(figure.subplots(1, 2, sharey=True), LIMITS_MS):
        for label, reports in curves.items():
            trials = [trial for report in reports for trial in report["trials"] if trial[f"{side}s"]["p99_ms"]]
            points = sorted((trial["offered_rate"] / 1000, trial[f"{side}s"]["p99_ms"]) for trial in trials)
            medians = {rate: median(ms for at, ms in points if at == rate) for rate, _ in points}
            (line,) = axis.plot(*zip(*medians.items()), linewidth=1, label=label)
            axis.plot(*zip(*points), "o", markersize=3, color=line.get_color())
        axis.set(xlabel="offered (thousand operations/s)", xlim=0)
        latency_axis(axis, side)


def timeline(figure: Any, curves: Curves) -> None:
    """An operation counts at the time that it was due, so a pause shows as latency, and only failures as a dip."""
    top, *axes = figure.subplots(3, 1, sharex=True)
    figure.set_figheight(6)
    for label, (report,) in curves.items():
        series = report["result"]["series"]
        seconds = [index * series["slice_s"] for index in range(len(series["reads"]))]
        rates = [
            (reads + writes) / series["slice_s"] / 1000 for reads, writes in zip(series["reads"], series["writes"])
        ]
        top.plot(seconds, rates, label=label, linewidth=1)
        for axis, side in zip(axes, LIMITS_MS):
            axis.plot(seconds, [ms or None for ms in series[f"{side}_p99_ms"]], linewidth=1)
    top.set(ylabel="succeeded\n(thousand/s)", ylim=0)
    for axis, side in zip(axes, LIMITS_MS):
        latency_axis(axis, side)
    axes[-1].set(xlabel="when due (s)")


def scaling(figure: Any, curves: Curves) -> None:
    rate, latency = figure.subplots(1, 2, sharex=True)
    for label, reports in curves.items():
        results = sorted((report["result"] for report in reports), key=lambda result: len(result["nodes"]))
        nodes = [len(result["nodes"]) for result in results]
        rate.plot(nodes, [result["achieved_rate"] / 1000 for result in results], marker="o", label=label)
        for side in ("reads", "writes", "visibility"):
            if any(result[side]["count"] for result in results):
                latency.plot(nodes, [each[side]["p99_ms"] for each in results], marker="o", label=f"{label}: {side}")
    rate.set(xlabel="data nodes", ylabel="thousand operations/s", xscale="log", ylim=0)
    rate.xaxis.set_major_formatter("{x:g}")
    latency.set(xlabel="data nodes", ylabel="p99 (ms)", ylim=0)
    latency.legend()


def main() -> None:
    plots = {"load": load, "timeline": timeline, "scaling": scaling}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("plot", choices=plots)
    parser.add_argument("output", type=Path)
    parser.add_argument("curves", nargs="+", metavar="LABEL=REPORT,...")
    options = parser.parse_args()
    curves: Curves = {}
    for label, _, paths in (curve.rpartition("=") for curve in options.curves):
        curves[label or paths] = [read_report(Path(path)) for path in paths.split(",")]

    matplotlib.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "", "axes.grid": True, "grid.alpha": 0.3})
    figure = Figure(figsize=(9, 3.5), layout="constrained")
    plots[options.plot](figure, curves)
    figure.axes[0].legend()
    figure.savefig(options.output, metadata={"Date": None})


if __name__ == "__main__":
    main()
