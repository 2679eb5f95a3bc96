"""Formats the samples of one job as Markdown tables."""

import collections
import statistics

from suite.samples import CaseResults, Sample
from suite.table import format_markdown, format_number, format_range

REFERENCE_SYSTEM = "tmpfs"
SUMMARY_COLUMNS = {
    "requests": "Requests",
    "round_trips": "Serial round trips",
    "tool_cpu_s": "CPU s: tools",
    "mount_cpu_s": "mount",
    "local_server_cpu_s": "local servers",
    "other_server_cpu_s": "other servers",
    "spinner_loss_s": "lost by spinners",
}
COUNT_TITLES = {"requests": "requests", "round_trips": "serial round trips"}


def get_median(samples: list[Sample], metric: str) -> float:
    return statistics.median(sample.get(metric, 0) for sample in samples)


def format_median(samples: list[Sample], metric: str) -> str:
    return format_number(round(get_median(samples, metric), 2)) if metric in samples[0] else ""


def format_summary(results: CaseResults) -> str:
    metrics = [metric for metric in SUMMARY_COLUMNS
               if any(metric in samples[0] for samples in results.values())]

    def format_ratio(samples: list[Sample]) -> str:
        if REFERENCE_SYSTEM not in results:
            return ""
        reference_seconds = get_median(results[REFERENCE_SYSTEM], "total_s")
        return f"{get_median(samples, 'total_s') / reference_seconds:.2f}"

    return format_markdown(
        ["System", "Seconds", f"x {REFERENCE_SYSTEM}", *map(SUMMARY_COLUMNS.__getitem__, metrics)],
        ([name, format_range([sample["total_s"] for sample in samples]), format_ratio(samples),
          *(format_median(samples, metric) for metric in metrics)]
         for name, samples in results.items()))


def format_counts(samples: list[Sample], prefix: str) -> str:
    """Return the total and the count of each opcode, for metrics named `prefix`/OPCODE."""
    counts = collections.Counter({
        metric.removeprefix(prefix): round(get_median(samples, metric))
        for sample in samples for metric in sample if metric.startswith(prefix)})
    opcodes = " ".join(f"{opcode}={count}" for opcode, count in (+counts).most_common())
    return f"{counts.total():6}  {opcodes}"


def format_job(results: CaseResults) -> str:
    steps = list(dict.fromkeys(metric.partition("/")[0] for samples in results.values()
                               for metric in samples[0] if metric.endswith("/seconds")))
    step_table = format_markdown(["Seconds of each step", *steps], (
        [name, *(format_median(samples, f"{step}/seconds") for step in steps)]
        for name, samples in results.items()))
    count_lists = [
        "\n".join([f"{name}, {title}:", *(
            f"    {step:10}{format_counts(samples, f'{step}/{kind}/')}" for step in steps)])
        for name, samples in results.items() for kind, title in COUNT_TITLES.items()
        if samples[0].get(kind)]
    return "\n\n".join([*count_lists, step_table, format_summary(results)])
