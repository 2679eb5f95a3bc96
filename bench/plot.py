#!/usr/bin/python3
"""Measures and draws the plots of docs/performance.md. Measuring needs root."""

import argparse
import json
import sys
from pathlib import Path

import compare
from suite.curves import measure_curves
from suite.drawing import draw_fault_plot, draw_load_plot
from suite.environment import BenchmarkError, enter_namespaces
from suite.valkey import install_valkey

DOCS_DIRECTORY = Path(__file__).resolve().parents[1] / "docs"


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, allow_abbrev=False,
        epilog="--build, --cpus, --quick, --runs and --seconds are those of compare.py.")
    parser.add_argument("--directory", type=Path, default=DOCS_DIRECTORY,
                        help="where plot-data.json and the images go (default: docs)")
    parser.add_argument("--redraw", action="store_true", help="use the existing plot-data.json")
    arguments, other_arguments = parser.parse_known_args()
    settings = compare.create_settings(compare.parse_arguments(other_arguments))
    data_path = arguments.directory / "plot-data.json"
    if not arguments.redraw:
        arguments.directory.mkdir(parents=True, exist_ok=True)
        install_valkey(settings)
        enter_namespaces(settings.cpus)
        data_path.write_text(json.dumps(measure_curves(settings), separators=(",", ":")) + "\n")
    data = json.loads(data_path.read_text())
    draw_load_plot(data["load"], arguments.directory / "load-latency.png")
    draw_fault_plot(data["faults"], arguments.directory / "fault-latency.png")


if __name__ == "__main__":
    try:
        main()
    except (BenchmarkError, OSError) as failure:
        sys.exit(f"error: {failure}")
    except KeyboardInterrupt:
        sys.exit(130)
