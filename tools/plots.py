#!/usr/bin/env python3
"""Draws the journal's plots, from the kept reports that docs/internals/plots/plots.toml names.

    pip install matplotlib && tools/plots.py
"""

import collections
import json
import statistics
import tomllib
from pathlib import Path

import matplotlib.pyplot as plt

ROOT = Path(__file__).resolve().parent.parent
PLOTS = ROOT / "docs/internals/plots"
REPORTS = ROOT / "journal/reports"
FLOORS_MS = {"east": 40, "central": 40, "west": 80}
# What is shown of a fault: from this long before it, until this long after its end.
AROUND_S = (4, 8)

plt.rcParams.update({
    "axes.spines.top": False,
    "axes.spines.right": False,
    "figure.constrained_layout.use": True,
    "font.size": 9,
    "legend.frameon": False,
    "svg.fonttype": "none",
    "svg.hashsalt": "meridian",
})


def read(*patterns):
    paths = sorted(path for pattern in patterns for path in REPORTS.glob(pattern))
    if not paths:
        raise SystemExit(f"no report matches {patterns}")
    return [json.loads(path.read_text()) for path in paths]


def save(figure, name):
    figure.savefig(PLOTS / f"{name}.svg", metadata={"Date": None})


def cold_p99(report, region):
    return report["transactions"]["cold"]["p99_ms"][region]


def worst_over_floor(report):
    return max(cold_p99(report, region) - floor for region, floor in FLOORS_MS.items())


def against_load(name, label, figure_of, series):
    """Each run is a dot, and the line joins the medians."""
    figure, axes = plt.subplots(figsize=(6.4, 3.2))
    for title, patterns in series.items():
        runs = collections.defaultdict(list)
        for report in read(*patterns):
            runs[report["run"]["scale"]].append(figure_of(report))
        scales = sorted(runs)
        (line,) = axes.plot(scales, [statistics.median(runs[scale]) for scale in scales], label=title)
        for scale in scales:
            axes.plot([scale] * len(runs[scale]), runs[scale], ".", color=line.get_color())
    axes.set(xlabel="share of the peak", ylabel=label, xscale="log", yscale="log")
    for axis in (axes.xaxis, axes.yaxis):
        axis.set_major_locator(plt.LogLocator(subs=(1, 2, 5)))
        axis.set_major_formatter("{x:g}")
        axis.set_minor_formatter("")
    axes.legend()
    save(figure, name)


def peers(ours, others):
    reports = read(ours)
    median = [statistics.median(cold_p99(report, region) for report in reports) for region in FLOORS_MS]
    systems = {"Meridian": median, **others}
    figure, axes = plt.subplots(figsize=(6.4, 3))
    width = 0.8 / len(systems)
    for nth, (system, waits) in enumerate(systems.items()):
        bars = axes.bar([region + nth * width for region in range(3)], waits, width, label=system)
        axes.bar_label(bars, fmt="%.0f")
    axes.set_xticks([region + 0.4 - width / 2 for region in range(3)], FLOORS_MS)
    axes.set(ylabel="p99 at light load, ms")
    figure.legend(loc="outside upper center", ncols=len(systems))
    save(figure, "peers")


def draw_seconds(axes, seconds):
    for region in FLOORS_MS:
        waits = [second["cold_p99_ms"].get(region) or float("nan") for second in seconds]
        axes.plot([second["t_s"] for second in seconds], waits, label=region, linewidth=1)
    axes.set_ylim(bottom=0)


def label_seconds(figure, axes):
    figure.supxlabel("seconds", fontsize=9)
    figure.supylabel("each second's cold p99, ms", fontsize=9)
    figure.legend(*axes.get_legend_handles_labels(), loc="outside upper center", ncols=3)


def whole_run(name, pattern):
    (report,) = read(pattern)
    figure, axes = plt.subplots(figsize=(6.4, 3))
    draw_seconds(axes, report["series"])
    label_seconds(figure, axes)
    save(figure, name)


def faults(patterns):
    """A panel for each fault, which is shaded while it lasts. A gap is a second with refusals."""
    cases = [(report, fault) for report in read(*patterns) for fault in report["faults"]]
    rows = (len(cases) + 2) // 3
    figure, panels = plt.subplots(rows, 3, figsize=(9, 1.7 * rows + 0.6), squeeze=False)
    for axes, (report, fault) in zip(panels.flat, cases):
        start, end = fault["at_s"], fault["at_s"] + fault["for_s"]
        last = end + (fault["caught_up_s"] or 0) + AROUND_S[1]
        draw_seconds(axes, [it for it in report["series"] if start - AROUND_S[0] <= it["t_s"] <= last])
        axes.axvspan(start, end, color="0.92", zorder=0)
        axes.set_title(f"{fault['kind'].replace('_', ' ')}: {fault['target']}", fontsize=9)
    for axes in panels.flat[len(cases) :]:
        axes.set_axis_off()
    label_seconds(figure, panels.flat[0])
    save(figure, "faults")


def main():
    plan = tomllib.loads((PLOTS / "plots.toml").read_text())
    against_load("waits", "cold p99 over the floor, worst region, ms", worst_over_floor, plan["load"])
    against_load("cores", "cores busy in the nodes", lambda report: report["server_cores"], plan["load"])
    peers(plan["peers"]["ours"], plan["peers"]["p99_ms"])
    faults(plan["faults"])
    for name, pattern in plan["runs"].items():
        whole_run(name, pattern)


if __name__ == "__main__":
    main()
