"""Runs the history recorder and checker. See docs/history-checker.md."""

import contextlib
import dataclasses
import itertools
import json
import signal
from collections.abc import Iterator, Sequence
from pathlib import Path

import psutil

from harness.cache_checker import CacheChecker, load_cache_records, load_events
from harness.cache_job import read_clock
from harness.cluster import Cluster, JsonObject
from harness.front_ends import FrontEnd, export_volume, is_mounted, mount_volume, run_front_end
from harness.processes import EXITED_PROCESS_ERRORS
from harness.programs import (
    EXIT_CODES, HISTORY_CHECKER, HISTORY_RECORDER, format_result, run_command
)

SLOT_COUNT = 64  # The recorder uses the first SLOT_COUNT * slot_size bytes of a block volume.
WRITE_KIND = 2  # The kind of a history::Record.
MOUNT_ENDINGS = ("sigterm", "unmount", "run")  # The ways to an exit code.


@dataclasses.dataclass(frozen=True)
class ClientSpecification:
    volume_name: str
    interface: str
    is_writer: bool
    recorder_options: Sequence[object] = ()
    host_name: str = "local"
    mode: Sequence[str] = ()  # One of WRITER_MODES. A reader can have --lease-reads.
    ending: str = "sigterm"  # One of MOUNT_ENDINGS.
    has_full_volume: bool = False  # The writers fill the volume repeatedly.
    reserves_space: bool = False  # For mapped stores, so that a full volume fails no mount.
    history_name: str = ""  # The volume's name by default. A clone continues its parent's history.

    def get_front_end_options(self) -> list[str]:
        return [*(["--wait", "20s"] if self.is_writer else ["--read-only"]), *self.mode]


@dataclasses.dataclass
class RecordedClient:
    name: str  # INTERFACE.HOST.VOLUME.NUMBER[.full[.reserved]][.MODE]
    recorder: FrontEnd
    holder: FrontEnd  # It holds the attachment, and may be the recorder.
    holder_processes: list[psutil.Process]


def is_recorder(process: psutil.Process) -> bool:
    with contextlib.suppress(*EXITED_PROCESS_ERRORS):
        return bool(process.name().startswith("ramvol-record"))
    return True


@contextlib.contextmanager
def start_beside_front_end(
    cluster: Cluster, client: ClientSpecification, options: Sequence[object]
) -> Iterator[tuple[FrontEnd, FrontEnd]]:
    """Yield the recorder and the holder of its attachment."""

    def start_recorder(location: object) -> FrontEnd:
        command = (client.interface, location, *options)
        return FrontEnd(Path(str(location)), *cluster.spawn(*command, program=HISTORY_RECORDER))

    if client.interface == "api":
        recorder = start_recorder(client.volume_name)
        yield recorder, recorder
        return
    start = mount_volume if client.interface == "mount" else export_volume
    with start(cluster, client.volume_name, *client.get_front_end_options()) as front_end:
        yield start_recorder(front_end.path), front_end


@contextlib.contextmanager
def start_under_run(
    cluster: Cluster, client: ClientSpecification, options: Sequence[object]
) -> Iterator[tuple[FrontEnd, FrontEnd]]:
    """`ramvol run` stands for both the recorder and the holder of its attachment."""
    directory = cluster.make_path("mount")
    run_options = ("--volume", f"{client.volume_name}:{directory}", *client.get_front_end_options())
    command = (HISTORY_RECORDER, "mount", directory, *options)
    front_end = FrontEnd(directory, *cluster.spawn("run", *run_options, "--", *command))
    try:
        yield front_end, front_end
    finally:
        if is_mounted(directory):
            run_command("fusermount3", "-u", "-z", directory)


class History:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.events_path = directory / "events.txt"
        self.cache_records_path = directory / "caches.jsonl"
        self._client_numbers = itertools.count()
        directory.mkdir(parents=True)
        self.events_path.touch()
        self.cache_records_path.touch()

    def add_event(self, kind: str, start_time: int, end_time: int, pattern: str = "*") -> None:
        with self.events_path.open("a") as file:
            file.write(f"{kind} {start_time} {end_time} {pattern}\n")

    @contextlib.contextmanager
    def record_event(self, kind: str, pattern: str = "*") -> Iterator[None]:
        start_time = read_clock()
        try:
            yield
        finally:
            self.add_event(kind, start_time, read_clock(), pattern)

    @contextlib.contextmanager
    def record_client(
        self, cluster: Cluster, client: ClientSpecification
    ) -> Iterator[RecordedClient]:
        """Yield once the client has had a successful operation, or raise StartError."""
        number = next(self._client_numbers)
        name = f"{client.interface}.{client.host_name}.{client.volume_name}.{number}"
        name += ".full" if client.has_full_volume else ""
        name += ".reserved" if client.reserves_space else ""
        name += "".join(client.mode).replace("--", ".")
        path = self.directory / (client.history_name or client.volume_name) / f"{name}.history"
        path.parent.mkdir(exist_ok=True)
        options = [path, *client.recorder_options, "--attach-time", read_clock()]
        options += ["--writer"] if client.is_writer else []
        options += [option.replace("--", "--mode=") for option in client.mode]
        options += ["--fill"] if client.is_writer and client.has_full_volume else []
        options += ["--reserve"] if client.reserves_space else []
        start = start_under_run if client.ending == "run" else start_beside_front_end
        with start(cluster, client, options) as (recorder, holder):
            with run_front_end(recorder, lambda _: "ready\n" in recorder.log_path.read_text()):
                holder_processes = [
                    process
                    for process in holder.get_processes()
                    if client.interface == "api" or not is_recorder(process)
                ]
                yield RecordedClient(name, recorder, holder, holder_processes)
            if client.ending == "unmount":
                self._unmount_volume(cluster, holder, name)
        if client.is_writer and client.interface == "mount" and holder.process.wait() == 0:
            self._record_flush(name)

    def _record_flush(self, client_name: str) -> None:
        self.add_event("flushed", read_clock(), read_clock(), client_name)

    def _unmount_volume(self, cluster: Cluster, mount: FrontEnd, client_name: str) -> None:
        result = cluster.run("unmount", mount.path, check=False)
        if result.returncode == 0:
            self._record_flush(client_name)
        exit_code = mount.process.wait(60)
        expected_code = EXIT_CODES["unknown_outcome"] if exit_code == -signal.SIGKILL else exit_code
        assert result.returncode == expected_code, f"{exit_code=}, but {format_result(result)}"

    def check_promises(self, *options: str, deferred_rules: Sequence[str] = ()) -> JsonObject:
        """Assert that no rule but `deferred_rules` was violated, and return the report."""
        result = run_command(HISTORY_CHECKER, self.directory, *options, check=False, timeout=1800)
        assert result.stdout, format_result(result)
        (self.directory / "report.json").write_bytes(result.stdout)
        report = dict(json.loads(result.stdout))
        violated_rules = set(report["violation_counts"])
        assert violated_rules <= set(deferred_rules), f"{self.directory}: {result.stdout.decode()}"
        assert result.returncode == (1 if violated_rules else 0), format_result(result)
        report["counts"] |= self.check_caches(has_unlisted_faults="--unlisted-faults" in options)
        return report

    def check_caches(self, has_unlisted_faults: bool = False) -> dict[str, int]:
        """Assert that no promise of a cache was violated, and return the counts."""
        records = load_cache_records(self.cache_records_path)
        checker = CacheChecker(records, load_events(self.events_path), has_unlisted_faults)
        checker.check_records()
        summary = f"{self.directory}: {dict(checker.violation_counts)}"
        assert not checker.violations, "\n".join([summary, *checker.violations])
        return dict(sorted(checker.counts.items()))


@contextlib.contextmanager
def run_checked_load(
    cluster: Cluster, volume_names: Sequence[str], *recorder_options: object
) -> Iterator[History]:
    """Run a writer and a reader on each volume: the API for block volumes, otherwise mounts.

    On exit, assert that every operation succeeded within 10 s and that the history is correct.
    """
    history = History(cluster.make_path("history"))
    options = recorder_options or ("--rate", 200)
    recorders = []
    with contextlib.ExitStack() as exit_stack:
        for name in volume_names:
            interface = "api" if cluster.get_volume_info(name)["kind"] == "block" else "mount"
            for is_writer in (False, True):  # The reader stops last, and then reads every slot.
                specification = ClientSpecification(name, interface, is_writer, options)
                client = exit_stack.enter_context(history.record_client(cluster, specification))
                recorders.append(client.recorder)
        yield history
    history.check_promises()
    assert [recorder.process.wait() for recorder in recorders] == [0] * len(recorders)
