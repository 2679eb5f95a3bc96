"""Formats the results as a Markdown table."""

import math
import statistics
from collections.abc import Iterable, Sequence
from dataclasses import dataclass

from suite.rows import Line
from suite.samples import CaseResults, Results, Sample

HEADER = ("Row", "Work", "ramvol", "Peer", "Limit", "Ratio", "Target", "Met")


@dataclass(frozen=True)
class Figure:
    """One metric of one system, over all runs."""

    system_name: str
    samples: list[Sample]
    values: list[float]

    def get_median(self) -> float:
        return statistics.median(self.values)


def is_higher_better(metric: str) -> bool:
    return metric.endswith("per_second")


def select_figure(results: CaseResults, family: str, line: Line) -> Figure | None:
    """Return the figure of the family's best configuration, or None if it did not run."""
    names = [name for name, samples in results.items()
             if name.split("/")[0] == family and line.metric in samples[0]]
    if not names:
        return None
    metric = line.selection_metric or line.metric
    select_best = max if is_higher_better(metric) else min
    name = select_best(names, key=lambda name: statistics.median(
        sample[metric] for sample in results[name]))
    return Figure(name, results[name], [sample[line.metric] for sample in results[name]])


def format_number(value: float) -> str:
    return f"{value:.0f}" if value >= 100 else f"{value:.3g}"


def format_range(values: list[float]) -> str:
    median = format_number(statistics.median(values))
    if len(values) == 1:
        return median
    return f"{median} ({format_number(min(values))}-{format_number(max(values))})"


def compute_ratio(line: Line, subject: Figure, peer: Figure) -> float:
    """Return how many times better the subject is than the peer."""
    numerator, denominator = peer.get_median(), subject.get_median()
    if is_higher_better(line.metric):
        numerator, denominator = denominator, numerator
    return numerator / denominator if denominator > 0 else math.inf


def format_verdict(line: Line, subject: Figure, ratio: float | None) -> str:
    for metric in line.zero_metrics:
        if total := sum(sample[metric] for sample in subject.samples):
            return f"no: {metric}={total:.0f}"
    if line.maximum is not None:
        return "yes" if max(subject.values) <= line.maximum else "no"
    if ratio is None or not line.min_ratio:
        return ""
    return "yes" if ratio >= line.min_ratio else "no"


def format_target(line: Line) -> str:
    if line.maximum is not None:
        return f"<={format_number(line.maximum)}"
    return f">={line.min_ratio:.2g}x" if line.min_ratio else ""


def format_cells(line: Line, results: CaseResults) -> tuple[str, ...]:
    subject, peer, limit = (select_figure(results, family, line)
                            for family in (line.subject, line.peer, line.limit))
    if not subject:
        return (line.row, line.label, "failed", "", "", "", format_target(line), "no")
    ratio = compute_ratio(line, subject, peer) if peer else None
    configuration = subject.system_name.partition("/")[2]
    return (
        line.row,
        line.label,
        f"{configuration} {format_range(subject.values)}".strip(),
        f"{peer.system_name} {format_range(peer.values)}" if peer else "",
        f"{limit.system_name} {format_number(limit.get_median())}" if limit else "",
        "" if ratio is None else f"{ratio:.2f}x",
        format_target(line),
        format_verdict(line, subject, ratio),
    )


def format_markdown(header: Sequence[str], rows: Iterable[Sequence[str]]) -> str:
    """Pad the cells, so that the table is also readable as text."""
    table = [header, ("---",) * len(header), *rows]
    widths = [max(map(len, column)) for column in zip(*table)]
    return "\n".join(f"| {' | '.join(map(str.ljust, cells, widths))} |" for cells in table)


def format_table(lines: list[Line], results: Results) -> str:
    return format_markdown(HEADER,
                           (format_cells(line, results.get(line.case, {})) for line in lines))
