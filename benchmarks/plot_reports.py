"""Plots the JSON reports of benchmarks/run as SVG. Requires matplotlib."""

import argparse
import json
from collections import defaultdict
from pathlib import Path
from typing import Any

import matplotlib.pyplot as plt
from matplotlib.axes import Axes
from matplotlib.ticker import LogLocator, NullFormatter, StrMethodFormatter

Report = dict[str, Any]

PERCENTILE_LABELS = {"p50_ms": "median", "p90_ms": "p90", "p99_ms": "p99"}


def read_report(path: Path) -> Report:
    """Returns the report on the first line of `path`, which `--summary` lines may follow."""
    report: Report = json.loads(path.read_text().splitlines()[0])
    return report


def plot_latency(axes: Axes, reports: list[Report]) -> None:
    """Plots one point per `rate_` window of each sweep."""
    windows = sorted(
        (
            (int(name.removeprefix("rate_")), window["all"])
            for report in reports
            for name, window in report["windows"].items()
            if name.startswith("rate_")
        ),
        key=lambda point: point[0],
    )
    if not windows:
        raise SystemExit("error: no report has a window from 'benchmarks/run sweep --rates'")
    rates = [rate for rate, _ in windows]
    for field, label in PERCENTILE_LABELS.items():
        axes.plot(rates, [summary[field] for _, summary in windows], marker="o", label=label)
    axes.set(xscale="log", yscale="log", xlabel="Offered queries per second", ylabel="Latency (ms)")
    axes.set_xticks(rates)
    axes.yaxis.set_major_locator(LogLocator(subs=(1, 2, 5)))


def plot_build_time(axes: Axes, reports: list[Report]) -> None:
    """Plots one line per row count, through the slowest rebuild at each worker count, and a dot for every rebuild."""
    seconds_by_size: dict[int, dict[int, list[float]]] = defaultdict(lambda: defaultdict(list))
    for report in reports:
        if "wall_seconds" not in report.get("rebuild", {}):
            raise SystemExit("error: each report must come from a committed 'benchmarks/run rebuild'")
        seconds_by_size[report["row_count"]][report["worker_count"]].append(report["rebuild"]["wall_seconds"])
    for row_count, runs in sorted(seconds_by_size.items()):
        counts = sorted(runs)
        (line,) = axes.plot(counts, [max(runs[count]) for count in counts], label=f"{row_count:,} rows")
        for count in counts:
            axes.scatter([count] * len(runs[count]), runs[count], color=line.get_color())
    axes.set(xscale="log", xlabel="Workers", ylabel="Rebuild time (s)")
    axes.set_xticks(sorted({report["worker_count"] for report in reports}))
    axes.set_ylim(bottom=0)


def main() -> None:
    plotters = {"latency": plot_latency, "build-time": plot_build_time}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("plot", choices=plotters)
    parser.add_argument("reports", nargs="+", type=Path, metavar="REPORT")
    parser.add_argument("--output", required=True, type=Path, metavar="FILE.svg")
    parser.add_argument("--title", default="")
    arguments = parser.parse_args()

    # Text stays text, and equal reports give equal files.
    plt.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "gngtree"})
    figure, axes = plt.subplots(figsize=(7, 4), layout="constrained")
    plotters[arguments.plot](axes, [read_report(path) for path in arguments.reports])
    for axis in (axes.xaxis, axes.yaxis):
        axis.set_major_formatter(StrMethodFormatter("{x:,.0f}"))
        axis.set_minor_formatter(NullFormatter())
    axes.set_title(arguments.title)
    axes.grid(alpha=0.3)
    axes.legend()
    figure.savefig(arguments.output, metadata={"Date": None})


if __name__ == "__main__":
    main()
