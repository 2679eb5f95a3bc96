"""Many busy jobs on one CPU."""

import os
import sys

import pytest

from harness.files import requires_root
from harness.known_issues import mark_known_issue
from harness.programs import run_command
from harness.waiting import wait_until

JOB_COUNT = 75
BUSY_SCRIPT = "echo started; while :; do echo data > $0/file; done"
# Prints the share of one CPU that it gets. It stands for a VPN that carries the jobs' packets.
SERVICE_SCRIPT = """
import time
start_time, start_cpu_time = time.monotonic(), time.process_time()
while time.monotonic() < start_time + 10:
    pass
print((time.process_time() - start_cpu_time) / (time.monotonic() - start_time))
"""


@requires_root
@pytest.mark.timeout(600)
@mark_known_issue("the mounts of busy jobs starve other threads", failure="assert share >")
def test_busy_jobs_leave_another_process_half_of_its_share(start_cluster, is_full_size):
    if not is_full_size:
        pytest.skip("needs --full-size")
    cluster = start_cluster(3, "2GiB")
    cpus = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {max(cpus)})
    try:
        jobs = []
        for index in range(JOB_COUNT):
            directory = cluster.make_path("job")
            jobs.append(cluster.spawn(
                "run", "--async", "--size", "8MiB", "--volume", f"job-{index}:{directory}", "--",
                "sh", "-c", BUSY_SCRIPT, directory))
    finally:
        os.sched_setaffinity(0, cpus)
    wait_until(lambda: all("started" in path.read_text() for _, path in jobs),
               "all commands had started", 300)

    service = run_command("taskset", "-c", max(cpus), sys.executable, "-c", SERVICE_SCRIPT,
                          timeout=200)

    for job, _ in jobs:
        job.terminate()
    for job, _ in jobs:
        job.wait(60)
    share = float(service.stdout)
    assert share > 0.5 / (JOB_COUNT + 1)
