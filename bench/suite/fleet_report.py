"""Merges the results of a fleet run's machines into one row per phase, and a list of failures."""

import collections
import functools
import gzip
import json
import math
import statistics
from collections.abc import Callable, Iterable
from operator import itemgetter
from pathlib import Path

from suite.fleet_load import READS_PER_WRITE
from suite.fleet_plan import (COORDINATOR_INDEX, HISTORY_PREFIX, SETUP_STEPS, JsonObject, Layout,
                              Phase)

RESULT_NAME = "result.json.gz"
SNAPSHOT_KEYS = ("first_snapshot", "last_snapshot")
ROOT_NAME = "(root)"
MAX_CLOCK_ERROR_SECONDS = 0.1
TRANSFER_SECONDS = 0.5  # A transfer takes a second term if it meets a voter's restart.
MAX_SHORT_JOB_SECONDS = 3  # On the lost machine, a job this close to the loss may fail.
PERMITTED_EVENTS = ("suspect", "slow", "transfer", "copy pass", "root leader")
MAX_LISTED_FAILURES = 8  # Of each phase and kind.


def get_quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(share * len(ordered)) - 1] if ordered else math.nan


class FleetReport:
    def __init__(self, directories: list[Path]) -> None:
        results = [json.loads(gzip.decompress((directory / RESULT_NAME).read_bytes()))
                   for directory in directories]
        self.results: dict[int, JsonObject] = {result["index"]: result for result in results}
        coordinator = self.results[COORDINATOR_INDEX]
        self.phases = [Phase(**phase) for phase in coordinator["phases"]]
        self.layout = Layout(coordinator["machine_count"], coordinator["cells_by_node"])
        self.snapshots: list[JsonObject] = [coordinator[key] for key in SNAPSHOT_KEYS
                                            if key in coordinator]
        self.volumes: JsonObject = self.snapshots[0]["volumes"] if self.snapshots else {}
        self.faults = self._list_records("faults")
        self.events = sorted(self._list_records("events"), key=itemgetter("time"))
        transfer_times: dict[tuple[str, str], float] = {}
        for event in self.events:
            key = (event["node"], event["arguments"][0])
            if event["kind"] == "transfer":
                transfer_times[key] = event["time"]
            event["is_transfer"] = event["time"] - transfer_times.get(key, 0) < TRANSFER_SECONDS
        self.nodes_by_name = {volume["name"]: set(volume["nodes"])
                              for volume in self.volumes.values()}
        for event in self.events:
            if event["kind"] == "rebuild" and event["arguments"][0] in self.nodes_by_name:
                self.nodes_by_name[event["arguments"][0]] |= set(event["arguments"][1].split(", "))
        # The last writer of the block load has its attachments, however late.
        self.attach_time = max([self.phases[2].end_time,
                                *(result[key]["start_unix_seconds"]
                                  for result in self.results.values()
                                  for key in ("load", "fill") if result.get(key))])
        self.failures: dict[str, list[str]] = {}
        # The fault machine's own operations do not count from then.
        self.loss_time = (self.phases[-1].start_time if "lose" in self.phases[-1].list_faults()
                          else math.inf)

    def _list_records(self, key: str) -> list[JsonObject]:
        return [{**record, "machine": index} for index, result in self.results.items()
                for record in result.get(key, [])]

    def _is_lost(self, machine_index: int, unix_seconds: float) -> bool:
        return machine_index == self.layout.fault_index and unix_seconds >= self.loss_time

    def _add_failure(self, kind: str, message: str) -> None:
        self.failures.setdefault(kind, []).append(message)

    def _list_intervals(self, phase: Phase, key: str) -> list[JsonObject]:
        return [{**interval, "machine": index}
                for index, result in self.results.items() if (report := result.get(key))
                for interval in report["series"]
                if phase.contains_time(time := report["start_unix_seconds"]
                                       + interval["start_seconds"] + 0.5)
                and not self._is_lost(index, time + 0.5)]

    def summarize_load(self, phase: Phase) -> JsonObject:
        intervals = self._list_intervals(phase, "load")
        errors: collections.Counter[int] = collections.Counter()
        for interval in intervals + self._list_intervals(phase, "fill"):
            errors[interval["machine"]] += interval["error_count"]
        if +errors:
            self._add_failure("errors by machine", f"{phase.name}: {dict(+errors)}")
        fault_cells = {cell for fault in self.faults if fault["start_time"] == phase.start_time
                       and fault["fault"] != "upgrade"
                       for cell in self.layout.get_cells(fault["machine"])}
        distant_indexes = {index for index in self.results
                           if not self.layout.get_cells(index) & fault_cells}
        active = [interval for interval in intervals if interval["count"]]
        slowest = max(active, key=itemgetter("max_us"), default=None)
        return {
            "writes/s": sum(interval["count"] for interval in intervals)
            / (1 + READS_PER_WRITE) / phase.get_seconds(),
            "p50 ms": get_quantile((interval["p50_us"] / 1e3 for interval in active), 0.5),
            "p99 ms": get_quantile((interval["p99_us"] / 1e3 for interval in active), 0.5),
            "other cells' p99 ms": get_quantile(
                (interval["p99_us"] / 1e3 for interval in active
                 if interval["machine"] in distant_indexes), 0.5),
            "slowest s (machine)": slowest and
            f"{slowest['max_us'] / 1e6:.2f} ({slowest['machine']})",
            "errors": sum(errors.values()),
        }

    def summarize_machines(self, phase: Phase) -> JsonObject:
        """Each cell has the median machine's mean, and the highest mean with its machine."""
        row = {}
        for column, key, unit in (("CPU %", "cpu_percent", 1), ("stolen cores", "stolen_ms", 1e3),
                                  ("sent MB/s", "sent_bytes", 1e6), ("packets/s", "packets", 1),
                                  ("retransmissions/s", "retransmissions", 1)):
            means = sorted(
                (statistics.mean(values) / unit, index) for index, result in self.results.items()
                if (values := [sample[key] for sample in result["samples"]
                               if phase.contains_time(sample["time"])]))
            row[column] = (f"{format_cell(means[len(means) // 2][0])}; "
                           f"{format_cell(means[-1][0])} ({means[-1][1]})" if means else None)
        return row

    def summarize_events(self, phase: Phase) -> JsonObject:
        """An election or a rebuild needs a paused or lost replica. A cut pair may move a leader.

        The replicas of a volume that was created after the first snapshot are not known.
        """
        faults = [fault for fault in self.faults if fault["start_time"] == phase.start_time]
        lost_nodes = {name for fault in self.faults if fault["fault"] in ("kill-root", "lose")
                      and fault["start_time"] <= phase.start_time
                      for name in fault.get("nodes", [])}
        failed_nodes = {name for fault in faults for name in fault.get("nodes", [])}
        cut_nodes = {name for fault in faults if "peer" in fault
                     for index in (fault["machine"], fault["peer"])
                     for name in self.layout.list_nodes(index)}
        # An overloaded root leader, and a capped or slow node, hand over their leaderships.
        handover_nodes = {event["node"] for event in self.events if event["kind"] == "root leader"
                          and event["time"] < phase.end_time}
        handover_nodes |= {name for fault in faults if fault["fault"].startswith("cap")
                           for name in self.layout.list_nodes(fault["machine"])}
        handover_nodes |= {event["arguments"][0] for event in self.events if event["kind"] == "slow"
                           and event["time"] < phase.end_time}
        counts = dict.fromkeys(("election", "handover", "root election", "rebuild", "suspect",
                                "dead", "copy pass"), 0)
        forbidden_count = 0
        for event in self.events:
            latest_time = event["time"] + MAX_CLOCK_ERROR_SECONDS
            if not phase.contains_time(latest_time) or self._is_lost(event["machine"], latest_time):
                continue
            kind, name = event["kind"], event["arguments"][0]
            if kind == "election":
                name = self.volumes.get(name, {}).get("name", name)
                follows_writer = event["is_transfer"] and (
                    event["time"] < self.attach_time + TRANSFER_SECONDS
                    or name.startswith((HISTORY_PREFIX, "bench-job"))
                    or name not in self.nodes_by_name)
                if event["arguments"][1] == "1" or follows_writer:
                    continue
                if event["is_transfer"] and self.nodes_by_name[name] & handover_nodes:
                    counts["handover"] += 1
                    continue
                kind = "root election" if name == ROOT_NAME else kind
            if kind == "rebuild" and name == ROOT_NAME and phase.name in SETUP_STEPS:
                continue  # A new root group grows to five voters.
            causes = {"rebuild": lost_nodes, "dead": lost_nodes}.get(kind, failed_nodes | cut_nodes)
            nodes = {name} if kind == "dead" else self.nodes_by_name.get(name, causes)
            if kind in counts:
                counts[kind] += 1
            if kind == "crash" or (kind not in PERMITTED_EVENTS and not nodes & causes):
                forbidden_count += 1
                self._add_failure(
                    f"{phase.name}: {kind}",
                    f"+{event['time'] - phase.start_time:.1f}s node={event['node']} {name} "
                    f"{event['arguments']} replicas={sorted(nodes)}")
        return {**counts, "forbidden": forbidden_count}

    def summarize_jobs(self, phase: Phase) -> JsonObject:
        """A job's time counts in each phase that it overlaps, and its failure in the last."""
        jobs = [job for job in self._list_records("jobs")
                if job["start_time"] < phase.end_time and job["end_time"] >= phase.start_time
                and not self._is_lost(job["machine"], job["end_time"])]
        failed_jobs = [job for job in jobs if "error" in job
                       and (job["end_time"] < phase.end_time or phase == self.phases[-1])]
        for job in failed_jobs:
            self._add_failure(f"{phase.name}: jobs",
                              f"+{job['end_time'] - phase.start_time:.1f}s {job['volume']} "
                              f"{job['name']}: {job['error']!r}")
        timed_jobs = [job for job in jobs if "seconds" in job]
        return {
            "jobs": len(jobs), "failed": len(failed_jobs),
            "job p50 s": get_quantile((job["seconds"] for job in timed_jobs), 0.5),
            "job p99 s": get_quantile((job["seconds"] for job in timed_jobs), 0.99),
            "slowest mount s": get_quantile((job["mount_seconds"] for job in timed_jobs
                                             if phase.contains_time(job["start_time"])), 1),
        }

    def summarize_starts(self, key: str, phase: Phase) -> JsonObject:
        label = key.replace("_", " ")
        jobs = [job for job in self._list_records(key) if phase.contains_time(job["time"])
                and not self._is_lost(job["machine"], job["time"] + MAX_SHORT_JOB_SECONDS)]
        delays = [job["seconds"] for job in jobs if "seconds" in job]
        for job in jobs:
            if "error" in job:
                self._add_failure(f"{phase.name}: {label}",
                                  f"+{job['time'] - phase.start_time:.1f}s "
                                  f"machine={job['machine']}: {job['error']!r}")
        return {f"{label}/s": len(jobs) / phase.get_seconds(), "failed": len(jobs) - len(delays),
                "start p50 s": get_quantile(delays, 0.5), "start p99 s": get_quantile(delays, 0.99),
                "slowest start s": get_quantile(delays, 1)}

    def describe_cache(self) -> list[str]:
        jobs = self._list_records("cache_jobs")
        for job in jobs:
            if "error" in job:
                self._add_failure("cache jobs", f"machine={job['machine']}: {job['error']!r}")
        if not (traffic := self.results[COORDINATOR_INDEX].get("cache_traffic")):
            return []
        if not traffic["sent_bytes"]:
            self._add_failure("cache jobs", "no node has reported the use of its cache")
        durations = [job["seconds"] for job in jobs if "seconds" in job]
        shares = [count / traffic["size_bytes"] for count in traffic["sent_bytes"]]
        ended_count = sum(seconds < traffic["seconds"] for seconds in durations)
        return [f"{len(durations)} jobs read the cache in {get_quantile(durations, 0.5):.1f} s at "
                f"p50 and {get_quantile(durations, 0.99):.1f} s at p99",
                f"In the first {traffic['seconds']:.0f} s, {ended_count} of them ended, the "
                f"busiest node sent {get_quantile(shares, 1):.2f} times the cache's size, and all "
                f"nodes {sum(shares):.1f}"]

    def check_machines(self) -> None:
        for index in range(self.layout.machine_count):
            result = self.results.get(index, {"errors": {"result": "is missing"}})
            for key, message in result["errors"].items():
                self._add_failure(f"incomplete {key}", f"machine={index}: {message}")
            for key in ("load", "fill"):
                report = result.get(key) or {}
                if report.get("violation_count"):
                    self._add_failure("wrong reads", f"machine={index} {report['violations']}")
                if report.get("error_count") and not self._is_lost(index, math.inf):
                    self._add_failure(f"{key} errors", f"machine={index} {report['errors']} on "
                                                       f"{len(report['volumes'])} volumes")
        for snapshot in self.snapshots[1:]:
            for name in snapshot["disagreements"]:
                self._add_failure("the root's record differs from the group", name)
        for phase in self.phases:
            for name in phase.list_faults():
                if not any(fault["fault"] == name and fault["start_time"] == phase.start_time
                           for fault in self.faults):
                    self._add_failure("faults", f"no machine caused {name} in {phase.name}")
        for fault in self.faults:
            if "error" in fault:
                self._add_failure("faults", str(fault))

    def describe_snapshots(self) -> list[str]:
        lines = []
        for snapshot in self.snapshots:
            shares = [100 * node["used_bytes"] / node["segment_bytes"] for node in snapshot["nodes"]
                      if node["cell"] in self.layout.get_cells(self.layout.fault_index)
                      and node["state"] == "up"]
            volumes = snapshot["volumes"].values()
            lines.append(
                f"{len(snapshot['nodes'])} nodes; {len(volumes)} volumes, "
                f"{sum(volume['attached'] for volume in volumes)} attached, "
                f"{sum(volume['state'] != 'healthy' for volume in volumes)} not healthy; the fault "
                f"machine's cells are {statistics.mean(shares):.1f}% full ({min(shares):.1f} to "
                f"{max(shares):.1f})")
        return lines

    def format_history_faults(self) -> str:
        """No fault takes a majority, so none permits an error."""
        return "".join(sorted({
            f"{'slow_link' if fault['fault'].startswith('cap') else 'fault'} "
            f"{fault['start_time']} {math.ceil(fault['end_time'])} *\n" for fault in self.faults}))

    def format_report(self) -> str:
        lines = []
        tables: list[Callable[[Phase], JsonObject]] = [
            self.summarize_load, self.summarize_machines, self.summarize_events,
            self.summarize_jobs, functools.partial(self.summarize_starts, "short_jobs"),
            functools.partial(self.summarize_starts, "driver_jobs")]
        for summarize in tables:
            rows = [{"phase": f"{phase.name}:{phase.get_seconds():.0f}", **summarize(phase)}
                    for phase in self.phases[1:] if phase.get_seconds()]
            cells = [list(rows[0]), *([format_cell(value) for value in row.values()]
                                      for row in rows)]
            widths = [max(map(len, column)) for column in zip(*cells)]
            lines += [" | ".join(map(str.rjust, row, widths)) for row in cells] + [""]
        self.check_machines()
        lines += self.describe_snapshots() + self.describe_cache()
        for fault in self.faults:
            if "error" not in fault and (fault["fault"] != "pause"
                                         or fault["machine"] == self.layout.fault_index):
                details = {key: value for key, value in fault.items() if "_time" not in key}
                lines.append(f"{fault['end_time'] - fault['start_time']:.0f} s: {details}")
        for kind, messages in self.failures.items():
            lines += [f"FAILED {kind}: {len(messages)}",
                      *(f"  {message}" for message in messages[:MAX_LISTED_FAILURES])]
        return "\n".join(lines)


def format_cell(value: object) -> str:
    if isinstance(value, float):
        decimal_count = 0 if value >= 100 else 1 if value >= 1 else 2
        return "-" if math.isnan(value) else f"{value:.{decimal_count}f}"
    return "-" if value is None else str(value)
