"""The report of bench/main_job.py, on results whose figures are known."""

import gzip
import json
import sys

import pytest

from harness.programs import REPOSITORY_DIRECTORY, run_command

MACHINE_COUNT = 10


def make_round(name, start_time, seconds, reader_exit_code=0):
    """Its one job mounts after 1 s, and each other event follows at `seconds`."""
    common = {"cpu_seconds": 3, "tool_cpu_seconds": 2, "message": "wrong\n",
              "launch": start_time, "mount": start_time + 1,
              **dict.fromkeys(("tools", "unmount", "exit"), start_time + seconds)}
    return {"name": name, "node_count": MACHINE_COUNT, "start_time": start_time,
            "stored_bytes": {"tree": 35_000_000, "artifact": 10_000_000},
            "steps": [common | {"step": "write", "exit-code": 0},
                      common | {"step": "read", "exit-code": reader_exit_code}]}


def run_report(directory, result_count=MACHINE_COUNT, reader_exit_code=0):
    """Each machine keeps 2 of its 4 cores busy, and machine N takes 10 + N seconds."""
    samples = [{"time": time, "idle_ms": 2000, "available_mib": 1} |
               dict.fromkeys(("stolen_ms", "daemon_ms", "recorder_ms", "disk_wait_ms", "sent_bytes",
                              "packets", "disk_bytes", "runnable"), 0) for time in range(60)]
    tcp = {"start_time": 1, "end_time": 3, "byte_count": 100_000_000, "round_trip_seconds": 0.001}
    for index in range(result_count):
        result = {"index": index, "machine_count": MACHINE_COUNT, "core_count": 4, "events": [],
                  "samples": samples,
                  "rounds": [tcp, make_round("tmpfs", 5, 2),
                             make_round("volume", 20, 10 + index, reader_exit_code)]}
        (directory / str(index)).mkdir()
        (directory / str(index) / "result.json.gz").write_bytes(
            gzip.compress(json.dumps(result).encode()))
    return run_command(sys.executable, REPOSITORY_DIRECTORY / "bench" / "main_job.py", "report",
                       *directory.iterdir(), check=False)


def test_report_has_the_limits_the_quantiles_and_the_shares(tmp_path):
    report = run_report(tmp_path)
    assert report.returncode == 0, report.stderr
    for line in ("| Limit of the CPUs, s | 2 |", "| Limit of the link, s | 2 |",
                 "| Delete | 14 | 18 | 19 |", "| Core-seconds | 4 | 2 | 0 | 0 | 0 | 0 | 36 | 30 |"):
        assert line in report.stdout.decode()


@pytest.mark.parametrize("options, line", [
    ({"reader_exit_code": 1}, b"FAILED 10 times: read, exit code 1: wrong"),
    ({"result_count": MACHINE_COUNT - 1}, b"and 1 have none")])
def test_report_fails_after_a_failed_job_or_a_missing_machine(tmp_path, options, line):
    report = run_report(tmp_path, **options)
    assert (report.returncode, line in report.stdout) == (1, True), report.stderr
