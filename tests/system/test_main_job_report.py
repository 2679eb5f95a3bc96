"""The report of bench/main_job.py, on results whose figures are known."""

import gzip
import json
import sys

import pytest

from harness.programs import REPOSITORY_DIRECTORY, run_command

MACHINE_COUNT = 20
START_TIME = 100


def make_sample(seconds):
    """The machine keeps 2 of its 4 cores busy, one of them in its nodes."""
    return (dict.fromkeys(("nice", "iowait", "irq", "softirq", "steal", "tunnel", "recorder"), 0) |
            dict.fromkeys(("user", "system", "nodes", "connections"), seconds) |
            {"time": START_TIME + seconds, "idle": 2 * seconds, "sent_bytes": 1_000_000 * seconds,
             "sent_packets": 100 * seconds, "available_mib": 1})


def run_report(directory, result_count=MACHINE_COUNT, **last_job_fields):
    """Machine N has one job, which mounts after 1 s and ends after 10 + N s."""
    for index in range(result_count):
        seconds = 10 + index
        job = {"spawned": START_TIME, "mounted": START_TIME + 1, "cpu_seconds": 3,
               "tool_cpu_seconds": 2, "exit_code": 0, "message": "",
               **dict.fromkeys(("worked", "ended", "exited"), START_TIME + seconds)}
        result = {"host_index": index, "machine_count": MACHINE_COUNT, "core_count": 4,
                  "job_count": 1, "events": {"suspect": 1}, "root_leader_seconds": int(index == 0),
                  "jobs": [job | last_job_fields if index == result_count - 1 else job],
                  "samples": [make_sample(second) for second in range(seconds + 1)]}
        (directory / f"{index}.json.gz").write_bytes(gzip.compress(json.dumps(result).encode()))
    return run_command(sys.executable, REPOSITORY_DIRECTORY / "bench" / "main_job.py", "report",
                       *directory.iterdir(), check=False)


def test_report_has_the_quantiles_the_shares_and_the_costs(tmp_path):
    report = run_report(tmp_path)
    assert report.returncode == 0, report.stderr
    for text in ("missing=0 jobs=20 failed=0 wrong=0 events={'suspect': 20}",
                 "all jobs exited, s: half / 90% / last machine: 20.00 / 28.00 / 29.00",
                 "user=25% nice=0% system=25% idle=50%", "busy=39000.00 run_and_command=3000.00",
                 "root_leader=50.00", "sent_mb=19.50 sent_packets=1950", "last: host_index=19"):
        assert text in report.stdout.decode()


@pytest.mark.parametrize("options, text", [
    ({"exit_code": 7, "message": "lost: volume=a-7"}, b"1 x exit_code=7 lost: volume=a-N"),
    ({"is_correct": False}, b"wrong=1"),
    ({"result_count": MACHINE_COUNT - 1}, b"missing=1")])
def test_report_fails_after_a_failure_a_wrong_artifact_or_a_missing_machine(tmp_path, options,
                                                                            text):
    report = run_report(tmp_path, **options)
    assert (report.returncode, text in report.stdout) == (1, True), report.stderr
