"""The checks of cache histories accept a correct history, and catch each kind of violation."""

import itertools
import mmap
import random

import pytest

from harness.cache_checker import (
    CacheChecker, Event, KeyOperation, find_unlinearizable_operation, load_cache_records
)
from harness.cache_job import append_fields
from harness.leftovers import list_accounting_errors, list_unreferenced_names

SECOND = 1_000_000_000
MIB = 1 << 20
SKIP_WARNING = "warning: cache key=main is skipped"
LOCAL_WARNING = "warning: key=main is an empty local directory in this job"
DELETION_WARNING = (
    "warning: key=main may still have its previous version: not_found: cache key=main was deleted "
    "after this job had started\n"
)


def make_job(number, version=None, published=True, restored_key="main", **fields):
    """Job `number` runs from 100 * `number` s for 50 s. `version` is the number of another."""
    time = 100 * number * SECOND
    cache = {"restored_key": version and restored_key, "published": published}
    return {
        "name": f"job.host.{number}", "keys": ["main"], "saves": True, "invoke_time": time,
        "command_start_time": time + SECOND, "command_end_time": time + 40 * SECOND,
        "completion_time": time + 50 * SECOND, "digest": f"digest-{number}",
        "restored_version": version and f"job.host.{version}",
        "restored_digest": version and f"digest-{version}",
        "command_code": 0, "exit_code": 0, "result": {"caches": [cache]}, "stderr": "", **fields,
    }


def make_deletion(number, exit_code=0):
    time = round(100 * number) * SECOND
    return {"name": f"delete.host.{number}", "keys": ["main"], "invoke_time": time,
            "completion_time": time + SECOND, "exit_code": exit_code}


def make_event(kind, start_seconds, end_seconds):
    return Event(kind, start_seconds * SECOND, end_seconds * SECOND, "*.host.*")


KILLED_JOB = make_job(2, 1, exit_code=-9, result=None)
REFUSED_JOB = make_job(2, 1, False, stderr=DELETION_WARNING)
KILL, LONG_PAUSE = make_event("kill", 245, 245), make_event("pause", 210, 222)
OUTAGE = make_event("no_quorum", 195, 210)
FAULT = make_event("fault", 195, 210)
TIMEOUT_WARNING = LOCAL_WARNING + ": no_quorum: the cluster has provided no clone within 2s\n"
TIMED_OUT_JOB = make_job(2, None, False, stderr=TIMEOUT_WARNING, command_start_time=202 * SECOND)
DELAYED_JOB = make_job(2, 1, stderr="warning: key=main has delayed this job by 3.0s\n")
CASES = [
    (None, [DELAYED_JOB], [FAULT]),
    ("unexplained_error", [DELAYED_JOB], []),
    ("unexplained_error", [{**TIMED_OUT_JOB, "stderr": TIMEOUT_WARNING.replace("2s", "10s")}],
     [FAULT]),
    (None, [make_job(2, 1), make_deletion(3), make_deletion(4, 3), make_job(5)], []),
    (None, [KILLED_JOB, make_job(3, 1), make_job(4, 2)], [KILL]),
    (None, [make_job(2, stderr=SKIP_WARNING)], [make_event("outage", 190, 199)]),
    (None, [make_job(2, 1, False, exit_code=5), make_job(3, 1)], [LONG_PAUSE]),
    (None, [REFUSED_JOB, make_deletion(2.2), make_job(3)], []),
    (None, [make_job(2, None, False, stderr=LOCAL_WARNING), make_job(3, 1)], [OUTAGE]),
    ("unexplained_error", [make_job(2, None, False, stderr=LOCAL_WARNING)], []),
    (None, [TIMED_OUT_JOB], [FAULT]),
    ("unexplained_error", [TIMED_OUT_JOB], []),
    ("unexplained_error", [{**TIMED_OUT_JOB, "command_start_time": 201 * SECOND}], [FAULT]),
    ("unexplained_error", [{**TIMED_OUT_JOB, "stderr": TIMEOUT_WARNING + "other\n"}], [FAULT]),
    ("unexplained_error", [{**TIMED_OUT_JOB, "stderr": LOCAL_WARNING + ": no_space\n"}], [FAULT]),
    ("unexplained_error", [make_job(2, 1, False, stderr=SKIP_WARNING + "\n")], [FAULT]),
    ("wrong_result", [make_job(2, stderr=LOCAL_WARNING)], [OUTAGE]),
    ("wrong_result", [make_job(2, 1, False, stderr=LOCAL_WARNING)], [OUTAGE]),
    (None, [make_job(2, exit_code=-9, result=None, stderr=LOCAL_WARNING)], [OUTAGE, KILL]),
    ("corrupt_version", [make_job(2, 1, mismatch="zeros")], []),
    ("corrupt_version", [make_job(2, 1, restored_digest="other")], []),
    ("wrong_key", [make_job(2, 1, keys=["other"])], []),
    ("wrong_key", [make_job(2, 1, keys=["other", "main"], restored_key="other")], []),
    ("stale_version", [make_job(2, 1), make_job(3, 1)], []),
    ("stale_version", [make_job(2)], []),
    ("stale_version", [make_job(2, 3), make_job(3, 2)], []),
    ("stale_version", [make_deletion(2), make_job(3, 1)], []),
    ("stale_version", [make_deletion(2, 3)], []),
    ("stale_version", [KILLED_JOB, make_job(3, 2, False, saves=False), make_job(4, 1)], [KILL]),
    *(
        ("unpublished_version_visible", [make_job(2, 1, False, **fields), make_job(3, 2)], events)
        for fields, events in [
            ({"saves": False}, []),
            ({"stderr": LOCAL_WARNING, "restored_version": None, "result": None}, [OUTAGE]),
            ({"command_code": 42, "exit_code": 42}, []),
            ({"exit_code": 8}, [make_event("outage", 240, 250)]),
            ({"exit_code": -9}, [LONG_PAUSE, KILL]),
        ]
    ),
    ("wrong_result", [make_job(2, 1, command_code=42, exit_code=42)], []),
    ("wrong_result", [make_job(2, 1, False)], []),
    ("wrong_result", [make_job(2, 1, False)], [make_event("outage", 0, 300)]),
    ("wrong_result", [make_job(2, 1, False)], [LONG_PAUSE]),
    ("unexplained_error", [make_job(2, 1, False, exit_code=6)], [make_event("fault", 200, 250)]),
    ("unexplained_error", [make_job(2, 1, False, exit_code=7)], [make_event("outage", 200, 250)]),
    ("unexplained_error", [make_job(2, stderr=SKIP_WARNING)], [make_event("outage", 180, 189)]),
    ("unexplained_error", [KILLED_JOB], []),
    ("unexplained_error", [REFUSED_JOB, make_deletion(2.6)], []),
    ("unexplained_error", [{**REFUSED_JOB, "stderr": SKIP_WARNING}, make_deletion(2.2)], []),
    ("wrong_result", [make_job(2, 1), make_deletion(2.2)], []),
]


@pytest.mark.parametrize("expected_rule, records, events", CASES)
def test_checker_reports_exactly_the_violated_rule(expected_rule, records, events):
    records_by_name = {record["name"]: record for record in [make_job(1), *records]}
    checker = CacheChecker(records_by_name, events, has_unlisted_faults=False)
    checker.check_records()
    assert list(checker.violation_counts) == ([expected_rule] if expected_rule else [])


def has_valid_order(operations, version=None):
    """An exhaustive search."""
    for first in operations:
        others = [other for other in operations if other is not first]
        if not first.is_certain and has_valid_order(others, version):
            return True
        if all(other.end_time >= first.start_time for other in others):
            if (first.is_write or first.version == version) and has_valid_order(
                others, first.version
            ):
                return True
    return not operations


def test_register_check_agrees_with_an_exhaustive_search():
    generator, verdicts = random.Random(1), []
    for _ in range(1000):
        operations = []
        for index, is_write in zip(range(6), itertools.cycle([True, False])):
            start_time = generator.randrange(12)
            operations.append(KeyOperation(
                str(index), is_write, generator.choice([None, "a", "b"]), start_time,
                start_time + generator.randrange(8), not is_write or generator.random() < 0.7,
            ))
        verdicts.append(has_valid_order(operations))
        assert (find_unlinearizable_operation(operations) is None) == verdicts[-1], operations
    assert 100 < sum(verdicts) < 900


def make_volume(name, *layers, cache_key=None, sealed=True):
    return {
        "name": name, "layers": layers, "deleted": name.startswith("layer."), "sealed": sealed,
        "cache_key": cache_key, "size_bytes": 8 * MIB, "stored_bytes": 2 * MIB,
        "replicas": [{"node": "node-0"}],
    }


def test_leftover_clones_layers_and_bytes_are_found():
    volumes = [
        make_volume("cache.1", "layer.1", cache_key="main"), make_volume("layer.1"),
        make_volume("cache.2", "layer.2", sealed=False), make_volume("layer.2"),
    ]
    assert list_unreferenced_names(volumes) == ["cache.2", "layer.2"]
    for reserved_mib, used_mib, error_count in [(14, 8, 0), (20, 8, 1), (12, 10, 2), (14, 6, 1)]:
        node = dict(name="node-0", reserved_bytes=reserved_mib * MIB, used_bytes=used_mib * MIB)
        assert len(list_accounting_errors(volumes, node)) == error_count


def test_only_a_record_that_ends_at_a_page_boundary_may_be_incomplete(tmp_path):
    path = tmp_path / "caches.jsonl"
    for length in (mmap.PAGESIZE, mmap.PAGESIZE - 1):
        path.write_bytes(b'\n{"name": "killed", "text": "'.ljust(length, b"x"))
        append_fields(path, "job", exit_code=0)
        if length == mmap.PAGESIZE:
            assert load_cache_records(path) == {"job": {"name": "job", "exit_code": 0}}
        else:
            with pytest.raises(AssertionError, match="end_offset"):
                load_cache_records(path)
