"""Racing jobs that publish an output under one name, and readers of that name."""

import random

from harness.cache_job import read_clock
from harness.job_runners import JobRunners
from harness.output_checker import OutputJob, OutputRead
from harness.programs import EXIT_CODES
from harness.publishing_job import JOB_TIMEOUT_SECONDS

LINE_COUNT = 10_000
WRITE_SCRIPT = (f"cd $1; yes $0 | head -n {LINE_COUNT} > a; echo started; read exit_code;"
                " mkdir directory; cp a directory/b; exit $exit_code")
READ_SCRIPT = "cd $0; find . -type f -exec cat {} +"


class OutputWorkload:
    def __init__(self, runners: JobRunners, name: str) -> None:
        self.jobs: list[OutputJob] = []
        self.reads: list[OutputRead] = []
        self._runners = runners
        self._name = name

    def record_job_and_read(self) -> None:
        job_name, replaces = self._runners.make_job_name(), random.random() < 0.9
        size = random.choice(["8MiB", "256MiB"])  # Root stages an output of the larger size.
        record = self._runners.record_job("output", self._name, size, ["replace"] * replaces,
                                          ["sh", "-ec", WRITE_SCRIPT, job_name])
        # Without a report, `unmount` has failed in a way that does not show the outcome.
        has_result = record.report or record.exit_code == 0
        self.jobs.append(OutputJob(
            job_name, replaces, record.start_time, record.finish_time, record.completion_time,
            record.exit_code if has_result else None, (record.report or {}).get("published"),
        ))
        self.record_read()

    def record_read(self) -> None:
        """A read that fails, as after the replacement of its volume, shows nothing."""
        host = self._runners.draw_host()
        directory, invoke_time = host.make_path("input"), read_clock()
        options = random.choice(["ro", "ro,lease"])
        result = host.run("run", "--volume", f"{self._name}:{directory}:{options}", "--",
                          "sh", "-ec", READ_SCRIPT, directory, check=False,
                          timeout=JOB_TIMEOUT_SECONDS)
        if result.returncode == 0:
            lines = result.stdout.decode(errors="replace").splitlines() or [""]
            is_whole = lines == lines[:1] * 2 * LINE_COUNT
            self.reads.append(OutputRead(invoke_time, lines[0], is_whole))
        elif result.returncode == EXIT_CODES["not_found"] and b"does not exist" in result.stderr:
            self.reads.append(OutputRead(invoke_time, None))
