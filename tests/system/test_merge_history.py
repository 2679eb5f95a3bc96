"""The history of merges into one cache under random faults, and the rules of its checker."""

import dataclasses
import json
import math

import pytest

from harness import merge_job
from harness.fault_injector import RootFaultInjector
from harness.history import History
from harness.job_runners import JobRunners
from harness.leftovers import assert_deletion_frees_everything
from harness.merge_checker import MergeJob, MergeRead, find_violations
from harness.merge_workload import MergeWorkload

FIRST_JOB, SECOND_JOB = MergeJob("first", 1, 2), MergeJob("second", 4, 6)
FIRST_READ = MergeRead(2.5, 3, frozenset({"first"}), ["first"])
BOTH_NAMES = frozenset({"first", "second"})
LATER_READ = MergeRead(7, 8, BOTH_NAMES, ["second"])


@pytest.mark.parametrize("job_changes, reads, expected_rule", [
    ({}, [LATER_READ], None),
    ({}, [MergeRead(5, 8, frozenset({"first"}), ["first"])], None),
    ({"exit_code": None, "published": None}, [LATER_READ], None),
    ({"published": False, "has_warning": True}, [], None),
    ({}, [MergeRead(7, 8, BOTH_NAMES, ["second"], ["trees/first/file"])], "partial_merge"),
    ({}, [MergeRead(7, 8, BOTH_NAMES, ["second", "third"])], "partial_merge"),
    ({}, [MergeRead(7, 8, frozenset({"first"}), ["first"])], "lost_merge"),
    ({}, [MergeRead(0, 8, frozenset({"second"}), ["second"])], "lost_merge"),
    ({}, [MergeRead(7, 8, BOTH_NAMES, ["first"])], "outdated_file"),
    ({}, [MergeRead(4, 5, BOTH_NAMES, ["second"]),
          MergeRead(5.5, 8, frozenset({"first"}), ["first"])], "stale_version"),
    ({"published": False, "has_warning": True}, [LATER_READ], "forbidden_publication"),
    ({"finish_time": math.inf}, [], "forbidden_publication"),
    ({"published": False}, [], "wrong_exit_code"),
    ({"exit_code": 1}, [], "wrong_exit_code"),
])
def test_checker_names_the_violated_rule(job_changes, reads, expected_rule):
    jobs = [FIRST_JOB, dataclasses.replace(SECOND_JOB, **job_changes)]
    rules = [text.partition(":")[0] for text in find_violations(jobs, [FIRST_READ, *reads])]
    assert rules[:1] == ([expected_rule] if expected_rule else [])


def test_job_detects_a_changed_a_missing_and_a_resurrected_file(tmp_path):
    for index in range(2 * merge_job.MAX_LIVE_JOB_COUNT):
        live_names = merge_job.read_version(tmp_path)["live_names"]
        merge_job.change_version(tmp_path, f"job-{index}", live_names)
    version = merge_job.read_version(tmp_path)
    assert version["wrong_paths"] == []

    removed_name = min(set(version["job_names"]) - set(version["live_names"]))
    paths = [f"trees/{name}/file" for name in (*version["live_names"][:2], removed_name)]
    (tmp_path / paths[0]).write_text("changed")
    (tmp_path / paths[1]).unlink()
    (tmp_path / paths[2]).parent.mkdir()
    (tmp_path / paths[2]).write_bytes(merge_job.make_files(removed_name)[paths[2]])
    assert merge_job.read_version(tmp_path)["wrong_paths"] == sorted(paths)


@pytest.mark.long_fault
@pytest.mark.timeout(0)  # The duration is an option, and every wait has its own timeout.
def test_merge_history_violates_no_promise(start_cluster, is_full_size, request):
    if not is_full_size:
        pytest.skip("needs --full-size")
    cluster = start_cluster(5, "4GiB", uses_namespaces=True)
    runners = JobRunners(cluster, runner_count=6)
    merges = MergeWorkload(runners, "main")
    injector = RootFaultInjector(cluster, History(cluster.make_path("history")))
    with runners.repeat_action(merges.record_job):
        injector.inject_faults(request.config.getoption("--history-seconds"))
    cluster.wait_until_settled()
    read_count = len(merges.reads)
    merges.record_job(has_faults=False)

    counts = runners.count_outcomes()
    print(json.dumps(counts | injector.counts | {"reads": read_count}, indent=2))
    runners.assert_no_violations(find_violations(merges.jobs, merges.reads))
    assert len(merges.reads) == read_count + 1 and merges.jobs[-1].published
    assert counts["cache.merged"] > 0
    assert_deletion_frees_everything(cluster)
