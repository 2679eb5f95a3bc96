"""Finds the tests that depend on time, and gives each of them CPUs that no other test uses."""

import inspect
import os
from collections.abc import Iterator
from types import CodeType, FunctionType

# A bound on a duration, a checker that has such bounds, or a term that a stall would change.
TIMED_NAMES = {
    "assert_duration_below", "cpu_times", "FAILOVER_SECONDS", "LEASE_SECONDS", "check_promises",
    "raft_term",
}


def list_code_names(code: CodeType) -> Iterator[str]:
    """Yield the globals, attributes and strings of `code` and of its nested functions."""
    yield from code.co_names
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from list_code_names(constant)
        elif isinstance(constant, str):
            yield constant


def depends_on_time(test_function: FunctionType) -> bool:
    """Return whether the test, or a function that it can call by name, uses one of TIMED_NAMES."""
    functions = [test_function]
    for function in functions:
        for name in list_code_names(function.__code__):
            if name in TIMED_NAMES:
                return True
            if isinstance(value := function.__globals__.get(name), FunctionType):
                callee = inspect.unwrap(value)
                functions += [callee] if callee not in functions else []
    return False


def select_worker_cpus(worker_index: int, worker_count: int) -> None:
    """Confine this process and its future children to their share of the CPUs."""
    cpus = sorted(os.sched_getaffinity(0))
    share = len(cpus) // worker_count
    assert share > 0, f"{worker_count=} exceeds the {len(cpus)} CPUs"
    for thread_id in os.listdir("/proc/self/task"):
        os.sched_setaffinity(int(thread_id), cpus[worker_index * share:][:share])
