"""Checks the records of a CacheWorkload against the promises of docs/caches.md."""

import collections
import dataclasses
import fnmatch
import json
import mmap
import math
import re
import signal
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any

from harness.cache_job import IO_ERROR_EXIT_CODE
from harness.programs import EXIT_CODES

CacheRecord = dict[str, Any]

FAILOVER_NANOSECONDS = 10_000_000_000
CACHE_TIMEOUT_PATTERN = re.compile(r" within (2|10)s")
CACHE_DELAY_WARNING = re.compile(r"warning: key=\S+ has delayed this job")  # It got its clone.
MAX_DESCRIPTIONS_PER_RULE = 5
ERROR_EVENT_KINDS = {"pause", "stall", "outage", "no_quorum", "loss"}
DELAY_EVENT_KINDS = {"fault", "slow_link"}  # These may only delay a job.
DELETION_WARNING_PATTERN = re.compile(
    r"warning: [^\n]*: not_found: cache key=(\S+) was deleted after this job had started\n"
)
OUTAGE_EXIT_CODES = {
    IO_ERROR_EXIT_CODE,
    128 + signal.SIGBUS,
    *(EXIT_CODES[name] for name in ("expired", "no_quorum", "unknown_outcome", "not_found")),
}


@dataclasses.dataclass(frozen=True)
class Event:
    kind: str
    start_time: int
    end_time: int
    pattern: str


@dataclasses.dataclass(frozen=True)
class KeyOperation:
    name: str
    is_write: bool
    version: str | None  # None: the key does not exist.
    start_time: float
    end_time: float
    is_certain: bool = True


def load_cache_records(path: Path) -> dict[str, CacheRecord]:
    records: dict[str, CacheRecord] = collections.defaultdict(dict)
    end_offset = -1
    for line in path.read_bytes().split(b"\n"):
        end_offset += 1 + len(line)
        try:
            fields = json.loads(line)
        except json.JSONDecodeError:
            # The kernel checks for SIGKILL only between two pages of a write.
            assert end_offset % mmap.PAGESIZE == 0, f"{path} has {line=} at {end_offset=}"
        else:
            records[fields["name"]].update(fields)
    return dict(records)


def load_events(path: Path) -> list[Event]:
    rows = map(str.split, path.read_text().splitlines())
    return [Event(kind, int(start), int(end), pattern) for kind, start, end, pattern in rows]


def has_local_directory(job: CacheRecord) -> bool:
    return f"key={job['keys'][0]} is an empty local directory" in job.get("stderr", "")


def has_only_cache_timeout(job: CacheRecord) -> bool:
    """Return whether the job has waited for the default timeout, and had no other trouble."""
    timeout = CACHE_TIMEOUT_PATTERN.search(job["stderr"])
    return bool(
        has_local_directory(job) and job["stderr"].count("\n") == 1
        and "no_quorum: " in job["stderr"] and timeout
        and job["exit_code"] == job.get("command_code")
        and job["command_start_time"] - job["invoke_time"] >= int(timeout[1]) * 1_000_000_000
    )


def find_unlinearizable_operation(operations: Sequence[KeyOperation]) -> KeyOperation | None:
    """Follow every state of the register: its version, and the open operations that have applied.

    A write applies only when the end of some operation needs it, and a read as early as it can.
    """
    steps = sorted(
        (time, is_end, index)
        for index, operation in enumerate(operations)
        for is_end, time in enumerate((operation.start_time, operation.end_time))
    )
    open_indexes: set[int] = set()
    states: set[tuple[str | None, frozenset[int]]] = {(None, frozenset())}
    for _, is_end, index in steps:
        if not is_end:
            open_indexes.add(index)
            continue
        writes = [other for other in open_indexes if operations[other].is_write]
        reads = open_indexes.difference(writes)
        pending_states, visited_states, states = list(states), set(states), set()
        while pending_states:
            version, applied = pending_states.pop()
            applied |= {read for read in reads if operations[read].version == version}
            if index in applied or not operations[index].is_certain:
                states.add((version, applied - {index}))
            for write in writes if index not in applied else ():
                state = (operations[write].version, applied | {write})
                if write not in applied and state not in visited_states:
                    visited_states.add(state)
                    pending_states.append(state)
        open_indexes.remove(index)
        if not states:
            return operations[index]
    return None


class CacheChecker:
    def __init__(
        self, records: dict[str, CacheRecord], events: Iterable[Event], has_unlisted_faults: bool
    ) -> None:
        self.counts: collections.Counter[str] = collections.Counter()
        self.violation_counts: collections.Counter[str] = collections.Counter()
        self.violations: list[str] = []
        self._records = records
        self._deletions = [record for name, record in records.items() if name.startswith("delete.")]
        self._has_unlisted_faults = has_unlisted_faults
        self._events_by_pattern: dict[str, list[Event]] = collections.defaultdict(list)
        for event in events:
            if event.kind in {"kill", *ERROR_EVENT_KINDS, *DELAY_EVENT_KINDS}:
                self._events_by_pattern[event.pattern].append(event)
        self._wildcards = [pattern for pattern in self._events_by_pattern if "*" in pattern]
        self._operations: dict[str, list[KeyOperation]] = collections.defaultdict(list)
        self._first_restore_times: dict[str, float] = {}

    def check_records(self) -> None:
        jobs = [record for name, record in self._records.items() if name.startswith("job.")]
        for job in jobs:
            self._check_restored_version(job)
            self._check_outcome(job)
        for job in jobs:
            self._add_publication(job)
        for deletion in self._deletions:
            self._add_deletion(deletion)
        for key, operations in self._operations.items():
            if operation := find_unlinearizable_operation(operations):
                self._add_violation("stale_version", self._records[operation.name],
                                    f"no order of the operations of {key=} explains {operation}")

    def _add_violation(self, rule: str, record: CacheRecord, description: str) -> None:
        self.violation_counts[rule] += 1
        if self.violation_counts[rule] <= MAX_DESCRIPTIONS_PER_RULE:
            self.violations.append(f"{rule}: {description}: {json.dumps(record)}")

    def _list_events(self, record: CacheRecord) -> list[Event]:
        """Return the events of this client that end at most one failover before it starts."""
        name = record["name"]
        patterns = [name, *(text for text in self._wildcards if fnmatch.fnmatchcase(name, text))]
        return [
            event
            for pattern in patterns
            for event in self._events_by_pattern.get(pattern, ())
            if event.end_time + FAILOVER_NANOSECONDS >= record["invoke_time"]
            and event.start_time <= record.get("completion_time", math.inf)
        ]

    def _find_reason_not_to_publish(self, job: CacheRecord) -> str | None:
        if not job["saves"]:
            return "no_save"
        if has_local_directory(job):
            return "local_directory"
        if job.get("command_code") != 0:
            return "failed" if "command_code" in job else "incomplete"
        if "digest" not in job:
            return "unchanged"
        for event in self._list_events(job):
            if (
                event.kind == "pause"
                and event.end_time - event.start_time >= FAILOVER_NANOSECONDS
                and job["command_start_time"] < event.start_time < job["command_end_time"]
            ):
                return "lapsed"
        return None

    def _get_cache_result(self, job: CacheRecord) -> CacheRecord | None:
        return next(iter((job.get("result") or {}).get("caches", [])), None)

    def _list_deletions(self, job: CacheRecord) -> list[CacheRecord]:
        """Return the deletions of the job's first key and of the key that it restored."""
        keys = {job["keys"][0], (self._get_cache_result(job) or {}).get("restored_key")}
        return [deletion for deletion in self._deletions if deletion["keys"][0] in keys]

    def _is_refused_for_deletion(self, job: CacheRecord) -> bool:
        """Return whether the job's only message names a key whose deletion overlaps the job."""
        match = DELETION_WARNING_PATTERN.fullmatch(job["stderr"])
        return match is not None and any(
            deletion["keys"][0] == match[1]
            and deletion["invoke_time"] <= job["completion_time"]
            and deletion.get("completion_time", math.inf) >= job["invoke_time"]
            for deletion in self._list_deletions(job)
        )

    def _has_deletion_during_command(self, job: CacheRecord) -> bool:
        return any(
            deletion.get("exit_code") in (0, EXIT_CODES["not_found"])
            and deletion["invoke_time"] >= job["command_start_time"]
            and deletion.get("completion_time", math.inf) <= job["command_end_time"]
            for deletion in self._list_deletions(job)
        )

    def _check_restored_version(self, job: CacheRecord) -> None:
        if "mismatch" in job:
            self._add_violation("corrupt_version", job, "the tree differs from its manifest")
        if "restored_version" not in job:
            return
        version, restored_key = job["restored_version"], None
        if version is not None:
            publisher = self._records.get(version, {})
            if publisher.get("digest") != job["restored_digest"]:
                return self._add_violation("corrupt_version", job, "no job wrote this manifest")
            restored_key = publisher["keys"][0]
            self._first_restore_times[version] = min(
                job["command_start_time"], self._first_restore_times.get(version, math.inf)
            )
        result = self._get_cache_result(job) or {"restored_key": restored_key}
        if restored_key not in (None, *job["keys"]) or restored_key != result["restored_key"]:
            return self._add_violation("wrong_key", job, f"the version is of key={restored_key}")
        self.counts["cache.restored" if version else "cache.started_empty"] += 1
        if has_local_directory(job):
            # The job has read no key. _check_outcome() requires a fault for its warning.
            if version is not None:
                self._add_violation("wrong_result", job, "a local directory has a version")
            return
        interval = job["invoke_time"], job["command_start_time"]
        for key in job["keys"]:
            if key == restored_key:
                self._operations[key].append(KeyOperation(job["name"], False, version, *interval))
                break
            if f"key={key} is skipped" not in job.get("stderr", f"key={key} is skipped"):
                self._operations[key].append(KeyOperation(job["name"], False, None, *interval))

    def _check_outcome(self, job: CacheRecord) -> None:
        kinds = {event.kind for event in self._list_events(job)}
        exit_code, result = job.get("exit_code"), self._get_cache_result(job)
        if exit_code in (None, -signal.SIGKILL):
            self.counts["cache.job.killed"] += 1
            if "kill" not in kinds:
                self._add_violation("unexplained_error", job, "the job did not end")
            return
        reason = self._find_reason_not_to_publish(job)
        is_published = bool(result and result["published"])
        self.counts[f"cache.job.{'published' if is_published else reason or 'not_saved'}"] += 1
        has_warning = "warning:" in CACHE_DELAY_WARNING.sub("", job["stderr"])
        if is_published and (reason or exit_code != 0):
            self._add_violation("wrong_result", job, f"the job published, but has {reason=}")
        elif exit_code == 0 and (job.get("command_code") != 0 or reason == "lapsed"):
            self._add_violation("wrong_result", job, f"exit_code=0, but the job has {reason=}")
        elif exit_code == 0 and not (is_published or reason or has_warning):
            self._add_violation("wrong_result", job, "the job neither published nor warned")
        elif is_published and self._has_deletion_during_command(job):
            self._add_violation("wrong_result", job, "the job published after its key's deletion")
        if exit_code == 0 and not is_published and self._is_refused_for_deletion(job):
            self.counts["cache.job.refused_for_deletion"] += 1
        elif kinds & DELAY_EVENT_KINDS and has_only_cache_timeout(job):
            self.counts["cache.job.timed_out"] += 1
        elif exit_code != job.get("command_code") or has_warning:
            self.counts[f"cache.error.{'warning' if exit_code == 0 else exit_code}"] += 1
            expected_codes = {job.get("command_code"), *OUTAGE_EXIT_CODES}
            if "loss" in kinds or self._has_unlisted_faults:
                expected_codes.add(EXIT_CODES["lost"])
            has_fault = self._has_unlisted_faults or kinds & ERROR_EVENT_KINDS
            if exit_code not in expected_codes or not has_fault:
                self._add_violation("unexplained_error", job, "no fault permits this")
        elif CACHE_DELAY_WARNING.search(job["stderr"]) and not (
            self._has_unlisted_faults or kinds & (DELAY_EVENT_KINDS | ERROR_EVENT_KINDS)
        ):
            self._add_violation("unexplained_error", job, "no fault explains the cache's delay")

    def _add_publication(self, job: CacheRecord) -> None:
        """Without a verdict, a publication counts only if some job has restored it."""
        result = self._get_cache_result(job)
        is_published = bool(result and result["published"])
        restore_time = self._first_restore_times.get(job["name"])
        reason = self._find_reason_not_to_publish(job)
        if job.get("exit_code") not in (0, None, -signal.SIGKILL):
            reason = reason or "exit_code"
        if reason and restore_time is not None:
            self._add_violation("unpublished_version_visible", job, f"the job has {reason=}")
        if is_published or restore_time is not None:
            self.counts["cache.restored_without_verdict"] += not is_published
            start_time = job.get("command_end_time", job["invoke_time"])
            end_time = job["completion_time"] if is_published else math.inf
            end_time = max(start_time, min(end_time, restore_time or math.inf))
            operation = KeyOperation(job["name"], True, job["name"], start_time, end_time)
            self._operations[job["keys"][0]].append(operation)

    def _add_deletion(self, record: CacheRecord) -> None:
        exit_code = record.get("exit_code")
        self.counts[f"cache.delete.{exit_code}"] += 1
        is_absent = exit_code == EXIT_CODES["not_found"]
        self._operations[record["keys"][0]].append(
            KeyOperation(record["name"], not is_absent, None, record["invoke_time"],
                         record.get("completion_time", math.inf), is_absent or exit_code == 0)
        )
