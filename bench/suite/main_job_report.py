"""Merges the machines' results of one step of bench/main_job.py."""

import re
from collections import Counter

from .main_job_machine import CPU_STATES, JsonObject

LISTED_MACHINE_COUNT = 5
LISTED_MESSAGE_COUNT = 12


def get_quantile(values: list[float], fraction: float) -> float:
    return sorted(values)[min(len(values) - 1, int(len(values) * fraction))]


def format_quantiles(values: list[float], *fractions: float) -> str:
    return " / ".join(f"{get_quantile(values, fraction):.2f}" if values else "-"
                      for fraction in fractions)


def get_end_time(machine: JsonObject, mark: str) -> float:
    return float(max(job.get(mark, job["spawned"]) for job in machine["jobs"]))


class StepReport:
    def __init__(self, machines: list[JsonObject]) -> None:
        self.machines = machines
        self.jobs = [job for machine in machines for job in machine["jobs"]]
        self.start_time = min(job["spawned"] for job in self.jobs)
        self.missing_count = machines[0]["machine_count"] - len(machines)
        self.failed_count = sum(job["exit_code"] != 0 for job in self.jobs)
        self.wrong_count = sum(job["exit_code"] == 0 and job.get("is_correct") is False
                               for job in self.jobs)

    def has_failures(self) -> bool:
        return bool(self.missing_count or self.failed_count or self.wrong_count)

    def _format_times(self) -> list[str]:
        lines = []
        for mark in "mounted", "worked", "exited":
            times = [get_end_time(machine, mark) - self.start_time for machine in self.machines]
            lines.append(f"all jobs {mark}, s: half / 90% / last machine: "
                         f"{format_quantiles(times, 0.5, 0.9, 1)}")
        for first, second in (("spawned", "mounted"), ("mounted", "worked"), ("ended", "exited"),
                              ("spawned", "exited")):
            times = [job[second] - job[first] for job in self.jobs if {first, second} <= set(job)]
            lines.append(f"{first} to {second}, s: p50 / p99 / max: "
                         f"{format_quantiles(times, 0.5, 0.99, 1)}")
        return lines

    def _sum_counters(self, end_time: float) -> Counter[str]:
        """Sum each machine's counters until end_time, or until its jobs have exited."""
        totals: Counter[str] = Counter()
        for machine in self.machines:
            first, *others = machine["samples"]
            last = next((sample for sample in others if sample["time"] >= end_time), others[-1])
            totals.update({name: last[name] - first[name] for name in first})
        return totals

    def _format_cpu_use(self) -> list[str]:
        worked_times = [get_end_time(machine, "worked") for machine in self.machines]
        totals = self._sum_counters(get_quantile(worked_times, 0.9))
        core_seconds = sum(totals[state] for state in CPU_STATES)
        shares = " ".join(f"{name}={totals[name] / core_seconds:.0%}"
                          for name in (*CPU_STATES, "nodes", "tunnel", "recorder"))
        totals = self._sum_counters(float("inf"))
        job_count = sum(machine["job_count"] for machine in self.machines)
        seconds = {
            "busy": sum(totals[state] for state in CPU_STATES
                        if state not in ("idle", "iowait", "steal")),
            "run_and_command": sum(job["cpu_seconds"] for job in self.jobs),
            "command": sum(job["tool_cpu_seconds"] for job in self.jobs),
            **{name: totals[name] for name in ("nodes", "tunnel", "recorder", "steal")},
            "root_leader": sum(machine["root_leader_seconds"] for machine in self.machines)}
        core_count = sum(machine["core_count"] for machine in self.machines)
        return [f"share of the cores, up to the 90% mark: {shares}",
                "ms of CPU time per job: " + " ".join(f"{name}={1000 * value / job_count:.2f}"
                                                      for name, value in seconds.items()),
                f"busy time of the mean core, s: {seconds['busy'] / core_count:.2f}",
                f"per job: sent_mb={totals['sent_bytes'] / job_count / 1e6:.2f} "
                f"sent_packets={totals['sent_packets'] / job_count:.0f} "
                f"connections={totals['connections'] / job_count:.1f}"]

    def _format_machine(self, label: str, machine: JsonObject) -> str:
        first, last = machine["samples"][0], machine["samples"][-1]
        return " ".join([
            f"{label}: host_index={machine['host_index']}",
            f"worked_s={get_end_time(machine, 'worked') - self.start_time:.1f}",
            *(f"{name}_s={last[name] - first[name]:.0f}"
              for name in ("idle", "steal", "nodes", "tunnel")),
            f"jobs_s={sum(job['cpu_seconds'] for job in machine['jobs']):.0f}",
            f"sent_mb={(last['sent_bytes'] - first['sent_bytes']) / 1e6:.0f}",
            f"available_mib={min(sample['available_mib'] for sample in machine['samples'])}",
            f"failed={sum(job['exit_code'] != 0 for job in machine['jobs'])}"])

    def format_report(self) -> str:
        machines = sorted(self.machines, key=lambda machine: -get_end_time(machine, "worked"))
        events: Counter[str] = sum((Counter(machine["events"]) for machine in machines), Counter())
        messages = Counter((job["exit_code"], re.sub(r"[0-9a-f]{8,}|\d+", "N", job["message"]))
                           for job in self.jobs if job["message"] or job["exit_code"])
        return "\n".join([
            f"machines={len(machines)} missing={self.missing_count} jobs={len(self.jobs)} "
            f"failed={self.failed_count} wrong={self.wrong_count} events={dict(events)}",
            *self._format_times(), *self._format_cpu_use(),
            self._format_machine("median", machines[len(machines) // 2]),
            *(self._format_machine("last", machine) for machine in machines[:LISTED_MACHINE_COUNT]),
            *(self._format_machine("root leader", machine) for machine in machines
              if machine["root_leader_seconds"]),
            *(f"{count} x exit_code={exit_code} {message}"
              for (exit_code, message), count in messages.most_common(LISTED_MESSAGE_COUNT))])
