"""Runs the history recorder and checker. See docs/history-checker.md."""

import contextlib
import dataclasses
import itertools
import json
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

import psutil

from harness.cluster import Cluster, JsonObject
from harness.front_ends import FrontEnd, export_volume, mount_volume, run_front_end
from harness.programs import HISTORY_CHECKER, HISTORY_RECORDER, format_result, run_command

SLOT_COUNT = 64  # The recorder uses the first SLOT_COUNT * slot_size bytes of a block volume.
WRITE_KIND = 2  # The kind of a history::Record.


def read_clock() -> int:
    return time.clock_gettime_ns(time.CLOCK_BOOTTIME)


@dataclasses.dataclass(frozen=True)
class ClientSpecification:
    volume_name: str
    interface: str
    is_writer: bool
    recorder_options: Sequence[object] = ()
    front_end_options: Sequence[object] = ()
    host_name: str = "local"


@dataclasses.dataclass
class RecordedClient:
    name: str  # INTERFACE.HOST.VOLUME.NUMBER[.write-back]
    recorder: FrontEnd
    holder_processes: list[psutil.Process]  # They hold the attachment.


class History:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.events_path = directory / "events.txt"
        self._client_numbers = itertools.count()
        directory.mkdir(parents=True)
        self.events_path.touch()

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
        is_write_back = "--write-back" in client.front_end_options
        name += ".write-back" if is_write_back else ""
        path = self.directory / client.volume_name / f"{name}.history"
        path.parent.mkdir(exist_ok=True)
        options = [*client.recorder_options, "--attach-time", read_clock()]
        options += ["--writer"] if client.is_writer else []
        options += ["--write-back"] if is_write_back else []
        with contextlib.ExitStack() as exit_stack:
            location: object = client.volume_name
            holder_processes = []
            if client.interface != "api":
                start = mount_volume if client.interface == "mount" else export_volume
                mode = ["--wait", "20s"] if client.is_writer else ["--read-only"]
                front_end = exit_stack.enter_context(
                    start(cluster, client.volume_name, *mode, *client.front_end_options)
                )
                location, holder_processes = front_end.path, front_end.get_processes()
            process, log_path = cluster.spawn(
                client.interface, location, path, *options, program=HISTORY_RECORDER
            )
            recorder = FrontEnd(path, process, log_path)
            with run_front_end(recorder, lambda _: "ready\n" in log_path.read_text()):
                yield RecordedClient(name, recorder, holder_processes or [process])

    def check_promises(self, *options: str) -> JsonObject:
        """Assert that no promise was violated, and return the checker's report."""
        result = run_command(HISTORY_CHECKER, self.directory, *options, check=False, timeout=1800)
        assert result.stdout, format_result(result)
        (self.directory / "report.json").write_bytes(result.stdout)
        assert result.returncode == 0, f"{self.directory}: {result.stdout.decode()}"
        return dict(json.loads(result.stdout))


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
