"""Imports, exports and evictions under random faults, and the rules that check them."""

import contextlib
import functools
import json
import random

import pytest

from harness.archive_workload import (
    QUOTAS, ArchiveWorkload, Import, check_export, make_files, write_archive
)
from harness.fault_injector import RootFaultInjector
from harness.history import History
from harness.waiting import repeat_in_background

MAX_INITIAL_IMPORT_COUNT = 200

pytestmark = [pytest.mark.long_fault, pytest.mark.timeout(0)]  # The duration is an option.


def test_export_check_names_the_violated_rule(start_cluster, tmp_path):
    cluster = start_cluster(3)
    write_archive(tmp_path / "archive.tar", make_files("large", "name"))
    cluster.run("volume", "import", "name", "--size", "10MiB",
                input=(tmp_path / "archive.tar").read_bytes())
    assert check_export(cluster, Import("large", "volume", "name")) == 0
    for item, rule in ((Import("small", "volume", "name"), "wrong_export"),
                       (Import("large", "volume", "name", is_refused=True), "refused_import"),
                       (Import("large", "cache", "name", saved_time=0), "lost_import")):
        with pytest.raises(AssertionError, match=rule):
            check_export(cluster, item)


def test_archive_history_violates_no_promise(start_cluster, is_full_size, request):
    if not is_full_size:
        pytest.skip("needs --full-size")
    cluster = start_cluster(5, "2GiB", uses_namespaces=True)
    workload = ArchiveWorkload(cluster)
    injector = RootFaultInjector(cluster, History(cluster.make_path("history")))
    while workload.counts["evictions.small"] == 0:  # The faults then meet a tenant at its quota.
        workload.record_import("small")
        workload.check_quotas()
        assert len(workload.imports) < MAX_INITIAL_IMPORT_COUNT
    initial_eviction_count = workload.counts["evictions.small"]
    actions = [
        *((functools.partial(workload.record_import, tenant), 0.2) for tenant in QUOTAS),
        (lambda: workload.record_export(random.choice(workload.imports[-30:])), 0.3),
        (workload.check_quotas, 1),
    ]
    with contextlib.ExitStack() as exit_stack:
        for action, interval in actions:
            exit_stack.enter_context(repeat_in_background(action, interval))
        injector.inject_faults(request.config.getoption("--history-seconds"))
    print(json.dumps(workload.counts | injector.counts, indent=2, sort_keys=True))
    workload.check_quotas()
    assert workload.counts["evictions.small"] > initial_eviction_count
    assert workload.counts["evictions.large"] == 0
