"""Runs the systems of one case alternately."""

import contextlib
from collections.abc import Callable

from suite.environment import Settings, report_progress

Sample = dict[str, float]  # The metrics of one run of one system.
# Each system is named FAMILY or FAMILY/CONFIGURATION. Calling it takes one sample.
Systems = dict[str, Callable[[], Sample]]
# Prepares the systems. Whatever it starts ends with the stack.
Case = Callable[[Settings, contextlib.ExitStack], Systems]
CaseResults = dict[str, list[Sample]]
Results = dict[str, CaseResults]


def bind_new_stack(sampler: Callable[[contextlib.ExitStack], Sample]) -> Callable[[], Sample]:
    """Give each call of `sampler` its own stack, for resources that last for one sample."""
    def take_sample() -> Sample:
        with contextlib.ExitStack() as stack:
            sample = sampler(stack)
        return sample

    return take_sample


def run_case(case_name: str, case: Case, settings: Settings) -> CaseResults:
    results: CaseResults = {}
    with contextlib.ExitStack() as stack:
        systems = case(settings, stack)
        for run_index in range(settings.run_count):
            for system_name, take_sample in systems.items():
                sample = take_sample()
                results.setdefault(system_name, []).append(sample)
                metrics = " ".join(f"{name}={value:.4g}" for name, value in sample.items())
                report_progress(f"{case_name} run {run_index + 1} {system_name}: {metrics}")
    return results
