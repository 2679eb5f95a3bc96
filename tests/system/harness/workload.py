"""Competing writers and readers on every interface, which are themselves paused and killed.

As a program, it records and checks one machine's history against any cluster:
    python3 -m harness.workload --config client.toml --output DIRECTORY --seconds 600
"""

import argparse
import collections
import contextlib
import dataclasses
import itertools
import json
import random
import secrets
import threading
from collections.abc import Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil

from harness.cache_job import read_clock
from harness.cluster import Cluster
from harness.files import WRITER_MODES
from harness.front_ends import StartError
from harness.history import MOUNT_ENDINGS, ClientSpecification, History, RecordedClient
from harness.processes import kill_processes, pause_processes
from harness.programs import EXIT_CODES

LONG_PAUSE_SECONDS = 12
STALL_NANOSECONDS = 1_000_000_000


@dataclasses.dataclass(frozen=True)
class VolumeSpecification:
    kind: str
    slot_size: int
    relative_rate: float
    # Without a waiting successor, only the expiry of its attachment can refuse a late write.
    writer_count: int = 2
    process_count: int = 1  # The processes of one client that write the same pages of a file.
    is_filled: bool = False
    history_name: str = ""


# Slots within a page, of one page, across pages and of many pages. A mount's slots stay within a
# page, because Linux does not make larger reads atomic.
VOLUMES = [
    VolumeSpecification("block", 1536, 1),
    VolumeSpecification("files", 4096, 0.25),
    VolumeSpecification("block", 4096, 1),
    VolumeSpecification("block", 262144, 0.02),
    VolumeSpecification("files", 512, 0.25, process_count=3),
    VolumeSpecification("block", 6656, 1),
    VolumeSpecification("block", 4096, 0.1, writer_count=1),
    VolumeSpecification("block", 512, 0.1, writer_count=1),
    VolumeSpecification("files", 4096, 0.1, writer_count=1),
    VolumeSpecification("files", 4096, 0.25, writer_count=1, process_count=2, is_filled=True),
]


class Workload:
    """`hosts` maps a host name to the view of the cluster that runs commands on that host."""

    def __init__(
        self, hosts: Mapping[str, Cluster], history: History, client_rate: float, prefix: str = "",
        volumes: Mapping[str, VolumeSpecification] | None = None,
    ) -> None:
        self.counts: collections.Counter[str] = collections.Counter()
        self._hosts = hosts
        self._history = history
        self._client_rate = client_rate
        prefix = prefix or f"v{secrets.token_hex(4)}"
        self._volumes = volumes or {
            f"{prefix}-{index}": volume for index, volume in enumerate(VOLUMES)
        }
        self._modes = itertools.cycle(random.sample(WRITER_MODES, len(WRITER_MODES)))
        self._stop_event = threading.Event()

    def get_volume_names(self) -> list[str]:
        return list(self._volumes)

    def create_volumes(self, cluster: Cluster, near_nodes: Sequence[str] = ()) -> None:
        near_options = itertools.cycle([["--near", node] for node in near_nodes] or [[]])
        for name, volume in self._volumes.items():
            size = "2MiB" if volume.is_filled else "32MiB"
            cluster.create_volume(name, *next(near_options), kind=volume.kind, size=size)
            if volume.writer_count == 1:
                self._history.add_event("no_successor", 0, 0, f"*.{name}.*")

    @contextlib.contextmanager
    def run_clients(self, pair_count: int = 2) -> Iterator[None]:
        """Keep up to `pair_count` writers and readers of each volume running during the block."""
        with ThreadPoolExecutor(2 * pair_count * len(self._volumes) + 1) as executor:
            futures = [
                executor.submit(self._repeat_client, name, is_writer)
                for name, volume in self._volumes.items()
                for is_writer in [True, False] * min(pair_count, volume.writer_count)
            ]
            futures.append(executor.submit(self._record_stalls))
            try:
                yield
            finally:
                self._stop_event.set()
        for future in futures:
            future.result()

    def _record_stalls(self) -> None:
        """Record the intervals in which this whole machine was paused."""
        previous_time = read_clock()
        while not self._stop_event.wait(0.1):
            now = read_clock()
            if now - previous_time > STALL_NANOSECONDS:
                self._history.add_event("stall", previous_time, now)
                self.counts["stall"] += 1
            previous_time = now

    def _draw_client(self, volume_name: str, is_writer: bool) -> ClientSpecification:
        volume = self._volumes[volume_name]
        interface = "mount" if volume.kind == "files" else random.choice(["api", "api", "nbd"])
        rate = max(10, self._client_rate * volume.relative_rate)
        recorder_options: list[object] = ["--slot-size", volume.slot_size, "--rate", rate]
        if is_writer and interface == "api" and random.random() < 0.5:
            recorder_options.append("--skip-deadline-check")
        if interface == "mount":
            recorder_options += ["--processes", volume.process_count]
        is_writable_mount = is_writer and interface == "mount"
        reader_mode = ("--lease-reads",) if not is_writer and random.random() < 0.5 else ()
        return ClientSpecification(
            volume_name,
            interface,
            is_writer,
            recorder_options,
            host_name=random.choice(list(self._hosts)),
            mode=next(self._modes) if is_writable_mount else reader_mode,
            ending=random.choice(MOUNT_ENDINGS) if is_writable_mount else "sigterm",
            has_full_volume=volume.is_filled,
            reserves_space=volume.is_filled and is_writer and random.random() < 0.5,
            history_name=volume.history_name,
        )

    def _repeat_client(self, volume_name: str, is_writer: bool) -> None:
        while not self._stop_event.is_set():
            specification = self._draw_client(volume_name, is_writer)
            host = self._hosts[specification.host_name]
            try:
                with self._history.record_client(host, specification) as client:
                    self._let_client_run(client, random.uniform(1, 15 if is_writer else 40))
                    if not self._stop_event.is_set():
                        self._inject_client_fault(client)
                exit_code = client.recorder.process.wait()
                run_exit_codes = EXIT_CODES.values() if specification.ending == "run" else ()
                assert exit_code in (0, -9, *run_exit_codes), client.recorder.log_path.read_text()
                if is_writer and specification.interface == "mount":
                    self.counts[f"exit.{specification.ending}.{client.holder.process.wait()}"] += 1
            except StartError as error:
                message = str(error)
                self.counts[f"start_error.{message.partition(':')[0].split('=')[0]}"] += 1
                self._stop_event.wait(0.1)

    def _let_client_run(self, client: RecordedClient, seconds: float) -> None:
        deadline = read_clock() + seconds * 1e9
        while read_clock() < deadline and client.recorder.process.poll() is None:
            if self._stop_event.wait(0.1):
                return

    def _inject_client_fault(self, client: RecordedClient) -> None:
        fault = random.choice(["none", "none", "none", "kill", "short_pause", "long_pause"])
        if fault == "none" or client.recorder.process.poll() is not None:
            return
        self.counts[f"fault.client_{fault}"] += 1
        if fault == "kill":
            with self._history.record_event("kill", client.name):
                kill_processes([*client.recorder.get_processes(), *client.holder_processes])
            return
        seconds = LONG_PAUSE_SECONDS if fault == "long_pause" else random.uniform(0.1, 9)
        with contextlib.suppress(psutil.NoSuchProcess), pause_processes(client.holder_processes):
            with self._history.record_event("pause", client.name):
                self._stop_event.wait(seconds)
        self._let_client_run(client, 2)


def main() -> None:
    parser = argparse.ArgumentParser(description="Record and check the history of this machine")
    parser.add_argument("--config", type=Path, required=True, help="client.toml with the secret")
    parser.add_argument("--output", type=Path, required=True, help="a directory to create")
    parser.add_argument("--seconds", type=float, default=600)
    parser.add_argument("--rate", type=float, default=500, help="operations/s of one client")
    arguments = parser.parse_args()

    output_directory = arguments.output.resolve()
    history = History(output_directory / "history")
    cluster = Cluster(output_directory).use_config(arguments.config.resolve())
    workload = Workload({"local": cluster}, history, arguments.rate)
    workload.create_volumes(cluster)
    print("recording", flush=True)
    with workload.run_clients():
        threading.Event().wait(arguments.seconds)
    report = history.check_promises("--unlisted-faults")
    print(json.dumps({**report, "workload": workload.counts}, indent=2, sort_keys=True))
    for name in workload.get_volume_names():
        cluster.run("volume", "verify", name)
        cluster.run("volume", "delete", name)


if __name__ == "__main__":
    main()
