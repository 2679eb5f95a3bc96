"""Merges the machines' results of bench/main_job.py into tables for each round."""

import collections
import gzip
import itertools
import json
import math
import re
import statistics
from collections.abc import Iterable, Iterator
from pathlib import Path

from suite.fleet_plan import JsonObject
from suite.fleet_report import RESULT_NAME, get_quantile
from suite.network import REPLICA_COUNT

# The step, and its events at the start and at the end.
PHASES = {
    "Create and mount": ("write", "start", "mount"),
    "Run the tools": ("write", "mount", "tools"),
    "Save and unmount": ("write", "tools", "unmount"),
    "Mount on the next machine": ("read", "launch", "mount"),
    "Read and verify": ("read", "mount", "tools"),
    "Unmount the reader": ("read", "tools", "unmount"),
    "Delete": ("read", "unmount", "exit"),
}
LISTED_MACHINE_COUNT = 4
MAX_LISTED_MESSAGES = 8


def format_table(rows: Iterable[Iterable[object]]) -> str:
    cells = [[f"{cell:.3g}" if isinstance(cell, float) and cell < 100 else
              f"{cell:.0f}" if isinstance(cell, float) else str(cell) for cell in row]
             for row in rows]
    lines = [f"| {' | '.join(row)} |" for row in cells]
    return "\n".join([lines[0], "|---" * len(cells[0]) + "|", *lines[1:]])


def sum_samples(samples: list[JsonObject], start_time: float, end_time: float) -> dict[str, float]:
    """A sample that overlaps the interval in part counts in proportion."""
    totals: dict[str, float] = collections.defaultdict(float)
    for previous, sample in itertools.pairwise(samples):
        overlap = min(sample["time"], end_time) - max(previous["time"], start_time)
        if overlap > 0:
            for name, value in sample.items():
                totals[name] += value * overlap / (sample["time"] - previous["time"])
    return totals


class MachineRound:
    """What one machine has recorded in one round."""

    def __init__(self, result: JsonObject, round_index: int) -> None:
        self.index: int = result["index"]
        self.core_count: int = result["core_count"]
        self.samples: list[JsonObject] = result["samples"]
        self.start_time: float = result["rounds"][round_index]["start_time"]
        self.steps: list[JsonObject] = [step | {"start": self.start_time}
                                        for step in result["rounds"][round_index]["steps"]]
        self.seconds: float = max(step.get(event, self.start_time) for step in self.steps
                                  for _, _, event in PHASES.values()) - self.start_time
        self.tmpfs_cpu_seconds: float = sum(step["tool_cpu_seconds"]
                                            for step in result["rounds"][1]["steps"])

    def sum_steps(self, key: str) -> float:
        return float(sum(step[key] for step in self.steps))

    def list_durations(self, step_name: str, first_event: str, last_event: str) -> list[float]:
        return [step[last_event] - step[first_event] for step in self.steps
                if step["step"] == step_name and first_event in step and last_event in step]

    def sum_samples(self, seconds: float) -> dict[str, float]:
        return sum_samples(self.samples, self.start_time, self.start_time + seconds)

    def split_core_seconds(self, seconds: float) -> dict[str, float]:
        """`seconds` must include all jobs, whose CPU time is known only at their ends."""
        totals = self.sum_samples(seconds)
        parts = {
            "Tools": self.sum_steps("tool_cpu_seconds"),
            "Mounts": self.sum_steps("cpu_seconds") - self.sum_steps("tool_cpu_seconds"),
            "Daemons": totals["daemon_ms"] / 1000, "Recorder": totals["recorder_ms"] / 1000,
            "Stolen": totals["stolen_ms"] / 1000, "Disk wait": totals["disk_wait_ms"] / 1000,
            "Idle": totals["idle_ms"] / 1000}
        return parts | {"Other": seconds * self.core_count - sum(parts.values())}


class MainJobReport:
    def __init__(self, directories: list[Path]) -> None:
        self.results = [json.loads(gzip.decompress((directory / RESULT_NAME).read_bytes()))
                        for directory in directories]
        self.missing_count: int = self.results[0]["machine_count"] - len(self.results)
        self.failure_count = self.missing_count

    def _format_limit(self) -> str:
        """The limit is that of the mean machine, with perfect balance and overlap."""
        transfers = [result["rounds"][0] for result in self.results]
        rates = [tcp["byte_count"] / (tcp["end_time"] - tcp["start_time"]) for tcp in transfers]
        transfer_cpu_seconds = 0.0
        for result, tcp in zip(self.results, transfers):
            totals = sum_samples(result["samples"], tcp["start_time"], tcp["end_time"])
            transfer_cpu_seconds += (result["core_count"] * (tcp["end_time"] - tcp["start_time"])
                                     - (totals["idle_ms"] + totals["stolen_ms"]) / 1000)
        seconds_per_byte = transfer_cpu_seconds / sum(tcp["byte_count"] for tcp in transfers)
        machines = [MachineRound(result, 1) for result in self.results]
        sizes = self.results[0]["rounds"][1]["stored_bytes"]
        byte_count = len(machines[0].steps) // 2 * (
            (REPLICA_COUNT - 1) * sum(sizes.values()) + sizes["artifact"])
        tool_seconds = statistics.mean(machine.tmpfs_cpu_seconds for machine in machines)
        cpu_limit = (tool_seconds + byte_count * seconds_per_byte) / machines[0].core_count
        link_limit = byte_count / statistics.mean(rates)
        return format_table([
            ["For each machine", "Value"],
            ["A job's tree and artifact, MB", f"{sizes['tree'] / 1e6:.2f} and "
                                              f"{sizes['artifact'] / 1e6:.2f}"],
            ["Necessary MB to send", byte_count / 1e6],
            ["TCP round trip, median, ms",
             1000 * statistics.median(tcp["round_trip_seconds"] for tcp in transfers)],
            ["TCP rate, mean, MB/s", statistics.mean(rates) / 1e6],
            ["TCP rate, least, MB/s", min(rates) / 1e6],
            ["Core-seconds to send and receive those bytes", byte_count * seconds_per_byte],
            ["Core-seconds of the tools on tmpfs", tool_seconds],
            ["Limit of the CPUs, s", cpu_limit], ["Limit of the link, s", link_limit]])

    def _format_failures(self, machines: list[MachineRound]) -> Iterator[str]:
        messages = collections.Counter(
            f"{step['step']}, exit code {step.get('exit-code', 'none')}: "
            + re.sub(r"\d+", "N", " ".join(step["message"].strip().splitlines()[-1:]))
            for machine in machines for step in machine.steps if step.get("exit-code") != 0)
        self.failure_count += messages.total()
        for message, count in messages.most_common(MAX_LISTED_MESSAGES):
            yield f"FAILED {count} times: {message}"

    def _format_round(self, round_index: int) -> Iterator[str]:
        machines = sorted((MachineRound(result, round_index) for result in self.results),
                          key=lambda machine: machine.seconds)
        start_time, seconds = machines[0].start_time, machines[-1].seconds
        record = self.results[0]["rounds"][round_index]
        writers = [step for machine in machines for step in machine.steps
                   if step["step"] == "write"]
        changes = sorted((step[event], change) for step in writers if "mount" in step
                         for event, change in (("mount", 1), ("exit", -1)) if event in step)
        events = collections.Counter(event["kind"] for result in self.results
                                     for event in result["events"]
                                     if 0 <= event["time"] - start_time <= seconds)
        yield (f"## {record['name']}: {len(writers)} jobs on {record['node_count']} nodes and "
               f"{len(machines)} machines took {seconds:.1f} s")
        yield (f"At most {max(itertools.accumulate(change for _, change in changes), default=0)} "
               f"writers were mounted at once. The nodes logged {dict(events) or 'no event'}.")
        yield from self._format_failures(machines)
        yield format_phases(machines)
        yield format_shares(machines)
        yield format_machines(machines)

    def format_report(self) -> str:
        heading = f"{len(self.results)} machines have a result, and {self.missing_count} have none."
        return "\n\n".join([heading, self._format_limit(), *itertools.chain.from_iterable(
            map(self._format_round, range(1, len(self.results[0]["rounds"]))))])


def format_phases(machines: list[MachineRound]) -> str:
    rows: list[list[object]] = [["Phase", "50% of machines, s", "90%", "Last", "One job, p50",
                                 "p99", "Mean"]]
    for name, (step, first_event, last_event) in PHASES.items():
        end_times = [max(machine.list_durations(step, "start", last_event), default=math.inf)
                     for machine in machines]
        durations = [seconds for machine in machines
                     for seconds in machine.list_durations(step, first_event, last_event)]
        rows.append([name, *(get_quantile(end_times, share) for share in (0.5, 0.9, 1)),
                     *(get_quantile(durations, share) for share in (0.5, 0.99)),
                     statistics.mean(durations or [math.nan])])
    return format_table(rows)


def format_shares(machines: list[MachineRound]) -> str:
    """The means over the first 90% of the machines, until the last of those has ended."""
    machines = machines[:math.ceil(0.9 * len(machines))]
    seconds = machines[-1].seconds
    splits = [machine.split_core_seconds(seconds) for machine in machines]
    means = {name: statistics.mean(split[name] for split in splits) for name in splits[0]}
    totals = [machine.sum_samples(seconds) for machine in machines]
    counts = {name: statistics.mean(total[name] for total in totals) for name in totals[0]}
    return format_table([
        [f"Until {seconds:.1f} s", *means], ["Core-seconds", *means.values()],
        ["Percent", *(100 * value / sum(means.values()) for value in means.values())],
    ]) + (f"\n\nA machine sent {counts['sent_bytes'] / 1e6:.0f} MB, had {counts['packets']:.0f} "
          f"packets and {counts['disk_bytes'] / 1e6:.0f} MB of disk I/O. Its threads were runnable "
          f"for {counts['runnable']:.0f} s.")


def format_machines(machines: list[MachineRound]) -> str:
    """The median machine, the last ones and those of root leaders, each until its own end."""
    rows: list[list[object]] = [[
        "Machine", "Rank", "End, s", "Writers' end", "Tools on tmpfs, core-s",
        *machines[0].split_core_seconds(1), "Root leader", "Its wait for a CPU", "Sent MB",
        "Least free MiB"]]
    for rank, machine in enumerate(machines, 1):
        totals = machine.sum_samples(machine.seconds)
        if (rank == len(machines) // 2 or rank > len(machines) - LISTED_MACHINE_COUNT
                or totals["root_ms"]):
            rows.append([
                machine.index, rank, machine.seconds,
                max(machine.list_durations("write", "start", "exit"), default=math.inf),
                machine.tmpfs_cpu_seconds, *machine.split_core_seconds(machine.seconds).values(),
                totals["root_ms"] / 1000, totals["root_wait_ms"] / 1000, totals["sent_bytes"] / 1e6,
                min(sample["available_mib"] for sample in machine.samples
                    if 0 <= sample["time"] - machine.start_time <= machine.seconds + 1)])
    return format_table(rows)
