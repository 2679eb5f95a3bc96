"""A root leader with too little CPU for the rate of new jobs makes them slow, and fails none."""

import collections
import os
import subprocess
import time

import pytest


@pytest.mark.timeout(300)
def test_burst_of_jobs_on_a_starved_root_leader(start_cluster, is_full_size, request):
    if not is_full_size:
        pytest.skip("needs --full-size")
    cluster = start_cluster(20, "512MiB")
    leader_pid = next(node["daemon_pid"] for node in cluster.list_nodes() if node["root_leader"])
    shared_cpus = {max(os.sched_getaffinity(0))}
    os.sched_setaffinity(leader_pid, shared_cpus)
    os.setpriority(os.PRIO_PROCESS, leader_pid, 0)
    for _ in range(19):
        spinner = subprocess.Popen(["sh", "-c", "while :; do :; done"])
        request.addfinalizer(spinner.wait)
        request.addfinalizer(spinner.kill)
        os.sched_setaffinity(spinner.pid, shared_cpus)

    jobs = []
    for index in range(1200):
        volume = f"job-{index}:{cluster.make_path('job')}"
        job, _ = cluster.spawn("run", "--volume", volume, "--size", "1MiB", "--rm", "--", "true")
        jobs.append(job)
        time.sleep(0.005)

    assert collections.Counter(job.wait(120) for job in jobs) == {0: len(jobs)}
