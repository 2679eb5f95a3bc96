"""The history of racing outputs under random faults, and the rules of its checker."""

import dataclasses
import json
import math

import pytest

from harness.fault_injector import RootFaultInjector
from harness.history import History
from harness.job_runners import JobRunners
from harness.output_checker import OutputJob, OutputRead, find_violations
from harness.output_workload import OutputWorkload
from harness.waiting import wait_until

FIRST_JOB = OutputJob("first", False, 1, 2, 3, 0, True)
SECOND_JOB = OutputJob("second", True, 4, 5, 6, 0, True)


@pytest.mark.parametrize("job_changes, read, expected_rule", [
    ({}, OutputRead(7, "second"), None),
    ({}, OutputRead(5.5, "first"), None),
    ({"exit_code": None, "published": None}, OutputRead(7, "first"), None),
    ({"exit_code": None, "published": None}, OutputRead(7, "second"), None),
    ({}, OutputRead(7, "second", is_whole=False), "partial_output"),
    ({}, OutputRead(7, "first"), "lost_publication"),
    ({}, OutputRead(4, None), "lost_publication"),
    ({"published": False}, OutputRead(7, "first"), "wrong_exit_code"),
    ({"exit_code": 1, "published": None}, OutputRead(7, "first"), "wrong_exit_code"),
    ({"exit_code": 1, "published": False}, OutputRead(7, "second"), "forbidden_publication"),
    ({"finish_time": math.inf}, OutputRead(7, "second"), "forbidden_publication"),
    ({"replaces": False}, OutputRead(7, "second"), "wrong_replacement"),
    ({"start_time": 1.5}, OutputRead(0, None), "wrong_replacement"),
])
def test_checker_names_the_violated_rule(job_changes, read, expected_rule):
    jobs = [FIRST_JOB, dataclasses.replace(SECOND_JOB, **job_changes)]
    rules = [violation.partition(":")[0] for violation in find_violations(jobs, [read])]
    assert rules == ([expected_rule] if expected_rule else [])


@pytest.mark.long_fault
@pytest.mark.timeout(0)  # The duration is an option, and every wait has its own timeout.
def test_output_history_violates_no_promise(start_cluster, is_full_size, request):
    cluster = start_cluster(5, "4GiB", uses_namespaces=True)
    runners = JobRunners(cluster, runner_count=3)
    outputs = OutputWorkload(runners, "artifact")
    injector = RootFaultInjector(cluster, History(cluster.make_path("history")))
    with runners.repeat_action(outputs.record_job_and_read):
        injector.inject_faults(request.config.getoption("--history-seconds") if is_full_size else 0)
    wait_until(
        lambda: [volume["name"] for volume in cluster.run_json("volume", "list")] == ["artifact"],
        "only the published output remained", 90, 1,
    )
    cluster.wait_until_settled()
    read_count = len(outputs.reads)
    outputs.record_read()

    print(json.dumps(runners.count_outcomes() | injector.counts | {"reads": read_count}, indent=2))
    assert len(outputs.reads) == read_count + 1
    runners.assert_no_violations(find_violations(outputs.jobs, outputs.reads))
    assert sum(bool(job.published) for job in outputs.jobs) >= 2
