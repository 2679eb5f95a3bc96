"""Draws the data that curves.py measures."""

import math
import statistics
from pathlib import Path
from typing import Any

from matplotlib.figure import Figure

MIN_ACHIEVED_FRACTION = 0.95
FAULT_TITLES = {
    "kill all daemons": "R1: SIGKILL of all three daemons",
    "kill leader anchor": "R2: SIGKILL of the leader's anchor",
    "pause leader": "R3: SIGSTOP of the leader's daemon",
}


def format_log_axis(axes: Any) -> None:
    axes.set_yscale("log")
    axes.yaxis.set_major_formatter("{x:g}")
    axes.grid(alpha=0.3)


def draw_load_plot(curves: dict[str, list[Any]], path: Path) -> None:
    figure = Figure(figsize=(7, 4), layout="constrained")
    axes = figure.subplots()
    for name, points in curves.items():
        rates = [point[0] for point in points]
        runs_ms = [[p99_us / 1e3 for p99_us in point[2:]] for point in points]
        medians = [statistics.median(runs) for runs in runs_ms]
        color = axes.plot(rates, medians, marker=".", label=name)[0].get_color()
        axes.fill_between(rates, [min(runs) for runs in runs_ms], [max(runs) for runs in runs_ms],
                          color=color, alpha=0.15, linewidth=0)
        for (rate, achieved_rate, *_), median in zip(points, medians):
            if achieved_rate < MIN_ACHIEVED_FRACTION * rate:
                axes.plot(rate, median, marker="x", markersize=9, color=color)
    axes.plot([], [], "kx", label="offered rate not sustained")
    format_log_axis(axes)
    axes.set_xscale("log")
    axes.set_xticks(rates, [str(rate) for rate in rates])
    axes.minorticks_off()
    axes.set(title="Open-loop 4 KiB writes: median and range over the runs",
             xlabel="Offered load, thousand writes/s", ylabel="p99 latency, ms")
    axes.legend()
    figure.savefig(path)


def draw_fault_plot(faults: dict[str, Any], path: Path) -> None:
    figure = Figure(figsize=(7, 5.5), layout="constrained")
    all_axes = figure.subplots(len(faults), sharex=True, sharey=True)
    for axes, (name, series) in zip(all_axes, faults.items()):
        interval_ms = series["interval_ms"]
        seconds = [((index + 1) * interval_ms - series["fault_ms"]) / 1e3
                   for index in range(len(series["max_us"]))]
        axes.plot(seconds, [max_us / 1e3 or math.nan for max_us in series["max_us"]], marker=".")
        axes.axvline(0, color="tab:red", linestyle="--", linewidth=1)
        axes.set_title(f"{FAULT_TITLES[name]} (stall {series['stall_ms']:.0f} ms, "
                       f"{series['error_count']} errors)", fontsize=10, loc="left")
        format_log_axis(axes)
    figure.supxlabel("Time since the fault, s", fontsize=10)
    figure.supylabel(f"Highest latency per {interval_ms} ms interval, ms", fontsize=10)
    figure.savefig(path)
