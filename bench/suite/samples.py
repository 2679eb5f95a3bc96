"""Runs the systems of one case alternately."""

import contextlib
import json
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

from suite.environment import BenchmarkError, Settings, report_progress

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


@dataclass
class Recorder:
    """A system that fails has no result. The other systems and cases still run."""

    run_count: int
    json_path: Path | None = None  # Rewritten after each sample.
    results: Results = field(default_factory=dict)
    failures: list[str] = field(default_factory=list)

    def run_case(self, case_name: str, prepare: Callable[[contextlib.ExitStack], Systems]) -> None:
        try:
            with contextlib.ExitStack() as stack:
                self._run_systems(case_name, prepare(stack))
        except BenchmarkError as error:
            self._record_failure(case_name, error)

    def _run_systems(self, case_name: str, systems: Systems) -> None:
        results = self.results[case_name] = {name: [] for name in systems}
        for run_index in range(self.run_count):
            for system_name in list(results):
                label = f"{case_name}, run {run_index + 1}, {system_name}"
                try:
                    sample = systems[system_name]()
                except BenchmarkError as error:
                    self._record_failure(label, error)
                    del results[system_name]
                    continue
                results[system_name].append(sample)
                metrics = " ".join(f"{name}={value:.5g}" for name, value in sample.items()
                                   if "/" not in name)
                report_progress(f"{label}: {metrics}")
                self._write_json()

    def _record_failure(self, label: str, error: BenchmarkError) -> None:
        self.failures.append(f"{label} failed: {error}")
        report_progress(self.failures[-1])
        self._write_json()

    def _write_json(self) -> None:
        if self.json_path:
            self.json_path.write_text(
                json.dumps({"results": self.results, "failures": self.failures}) + "\n")
