"""The history workload with the clients of each volume on several machines.

See "On separate machines" in docs/history-checker.md.
"""

import argparse
import contextlib
import json
import statistics
import struct
import threading
import time
from pathlib import Path

from harness.cache_checker import load_cache_records
from harness.cache_job import append_fields, read_clock
from harness.cache_workload import CacheLoad, CacheWorkload
from harness.clock_offset import Address, ClockOffset, record_samples, serve_clock
from harness.clone_workload import CloneWorkload
from harness.cluster import Cluster
from harness.history import WRITE_KIND, History
from harness.waiting import wait_until
from harness.workload import Workload

# The invoke_time, completion_time, version, four tags and the rest of a history::Record.
RECORD = struct.Struct("qqQ4q8s")
KIND_OFFSET = 5  # Within the rest.


def open_workload(arguments: argparse.Namespace) -> tuple[Cluster, History, Workload]:
    directory = arguments.output.resolve()
    history = History(directory / "history")
    cluster = Cluster(directory).use_config(arguments.config.resolve())
    workload = Workload({directory.name: cluster}, history, arguments.rate, arguments.prefix)
    return cluster, history, workload


def run_reference(arguments: argparse.Namespace) -> None:
    cluster, _, workload = open_workload(arguments)
    workload.create_volumes(cluster, arguments.near)
    print("serving", flush=True)
    serve_clock(arguments.reference)


def record_history(arguments: argparse.Namespace) -> None:
    cluster, history, workload = open_workload(arguments)
    (cluster.directory / "start.txt").write_text(f"{read_clock()} {time.time_ns()}\n")
    clock_path = cluster.directory / "clock.txt"
    clock_path.touch()
    sampler_arguments = (arguments.reference, clock_path)
    threading.Thread(target=record_samples, args=sampler_arguments, daemon=True).start()
    wait_until(clock_path.read_text, f"reference={arguments.reference} answered")
    with workload.run_clients(pair_count=1), contextlib.ExitStack() as exit_stack:
        if arguments.cache_jobs > 0:
            hosts = {cluster.directory.name: cluster}
            load = CacheLoad(arguments.cache_jobs, mean_gap_seconds=0.5)
            caches = CacheWorkload(hosts, history, load, arguments.prefix)
            exit_stack.enter_context(caches.run_jobs())
            exit_stack.enter_context(CloneWorkload(hosts, history, arguments.rate).run_clients())
        threading.Event().wait(arguments.seconds)
    (cluster.directory / "counts.json").write_text(json.dumps(workload.counts))


def merge_events(directory: Path, offset: ClockOffset, merged: History) -> None:
    """Each event shrinks to the interval that it certainly covered."""
    own_clients = f"*.{directory.name}.*"
    for line in (directory / "history" / "events.txt").read_text().splitlines():
        kind, start_time, end_time, pattern = line.split()
        start = offset.get_latest_time(int(start_time))
        end = max(start, offset.get_earliest_time(int(end_time)))
        merged.add_event(kind, start, end, own_clients if pattern == "*" else pattern)
    if not (directory / "counts.json").exists():  # The workload was killed, with its clients.
        last_time = int((directory / "clock.txt").read_text().split()[-2])
        merged.add_event("kill", last_time, last_time + 60_000_000_000, own_clients)


def merge_faults(path: Path, offsets: dict[Path, ClockOffset], merged: History) -> None:
    """The lines of `path` are those of events.txt, with times in Unix seconds."""
    unix_offsets = []
    for directory, offset in offsets.items():
        local_time, unix_time = map(int, (directory / "start.txt").read_text().split())
        unix_offsets.append(unix_time - offset.get_earliest_time(local_time))
    unix_offset = statistics.median_low(unix_offsets)  # A minority may start after a clock step.
    for line in path.read_text().splitlines():
        kind, *unix_seconds, pattern = line.split()
        start, end = (round(float(seconds) * 1e9) - unix_offset for seconds in unix_seconds)
        merged.add_event(kind, start, end, pattern)


def merge_cache_records(directory: Path, offset: ClockOffset, merged: History) -> None:
    """A clone is made before command_start_time, and published after command_end_time."""
    conversions = {
        "invoke_time": offset.get_earliest_time,
        "command_start_time": offset.get_latest_time,
        "command_end_time": offset.get_earliest_time,
        "completion_time": offset.get_latest_time,
    }
    for fields in load_cache_records(directory / "history" / "caches.jsonl").values():
        fields |= {name: conversions[name](fields[name]) for name in fields.keys() & conversions}
        append_fields(merged.cache_records_path, **fields)


def merge_volume(name: str, offsets: dict[Path, ClockOffset], merged: History) -> None:
    """Each operation grows to the interval that certainly covered it."""
    clients = [
        (path, offset, list(RECORD.iter_unpack(path.read_bytes())))
        for directory, offset in offsets.items()
        for path in directory.glob(f"history/{name}/*.history")
    ]
    # A tag is the invoke_time of a write, so it changes with that.
    new_tags = {
        record[0]: offset.get_earliest_time(record[0])
        for _, offset, records in clients
        for record in records
        if record[-1][KIND_OFFSET] == WRITE_KIND
    }
    (merged.directory / name).mkdir()
    for path, offset, records in clients:
        with (merged.directory / name / path.name).open("wb") as file:
            for invoke_time, completion_time, version, *tags, rest in records:
                if rest[KIND_OFFSET] != 0:
                    start = offset.get_earliest_time(invoke_time)
                    end = completion_time and offset.get_latest_time(completion_time)
                    tags = [new_tags.get(tag, tag) for tag in tags]
                    file.write(RECORD.pack(start, end, version, *tags, rest))


def check_histories(arguments: argparse.Namespace) -> None:
    offsets = {directory: ClockOffset(directory / "clock.txt") for directory in arguments.inputs}
    merged = History(arguments.output)
    for directory, offset in offsets.items():
        merge_events(directory, offset, merged)
        merge_cache_records(directory, offset, merged)
    if arguments.faults:
        merge_faults(arguments.faults, offsets, merged)
    paths = [path for directory in offsets for path in directory.glob("history/*/*.history")]
    for name in {path.parent.name for path in paths}:
        merge_volume(name, offsets, merged)
    uncertainties = sorted(value for offset in offsets.values() for value in offset.uncertainties)
    report = merged.check_promises(*([] if arguments.faults else ["--unlisted-faults"]))
    report["median_clock_uncertainty_seconds"] = uncertainties[len(uncertainties) // 2] / 1e9
    print(json.dumps(report, indent=2, sort_keys=True))


def parse_address(text: str) -> Address:
    host, _, port = text.rpartition(":")
    return host, int(port)


def main() -> None:
    parser = argparse.ArgumentParser(description="Record and check one history on many machines")
    commands = parser.add_subparsers(required=True)
    for name, function, description in [
        ("reference", run_reference, "create the volumes, and serve this machine's clock"),
        ("record", record_history, "run a writer and a reader of each volume"),
    ]:
        command = commands.add_parser(name, help=description)
        command.set_defaults(function=function)
        command.add_argument("--config", type=Path, required=True, help="client.toml")
        command.add_argument("--reference", type=parse_address, required=True, help="HOST:PORT")
        command.add_argument("--output", type=Path, required=True, help="with a unique base name")
        command.add_argument("--prefix", default="history", help="of the volumes' names")
        command.add_argument("--seconds", type=float, default=600)
        command.add_argument("--rate", type=float, default=200, help="operations/s of one client")
    commands.choices["reference"].add_argument(
        "--near", type=lambda text: text.split(","), default=[], help="the volumes' first leaders"
    )
    commands.choices["record"].add_argument(
        "--cache-jobs", type=int, default=0, help="concurrent ones; also adds a chain of clones"
    )
    command = commands.add_parser("check", help="merge the outputs of `record`, and check them")
    command.set_defaults(function=check_histories)
    command.add_argument("--output", type=Path, required=True, help="a directory to create")
    command.add_argument("--faults", type=Path, help="lines `KIND START END CLIENT_PATTERN`")
    command.add_argument("inputs", type=Path, nargs="+")
    arguments = parser.parse_args()
    arguments.function(arguments)


if __name__ == "__main__":
    main()
