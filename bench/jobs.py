#!/usr/bin/python3
"""Times whole jobs on ramvol, on its peers and on the limits, alternately.

Needs root. docs/benchmarks.md describes the jobs and the method.
"""

import argparse
import contextlib
import dataclasses
import functools
import os
import socket
import sys
from collections.abc import Callable
from pathlib import Path

from suite import network as networks
from suite.archive_cases import ARCHIVE_CASES
from suite.arguments import parse_count, parse_cpu_list
from suite.cache_cases import CACHE_CASES, CacheSettings, format_cache_case
from suite.ceph import Ceph
from suite.environment import (WORK_DIRECTORY, BenchmarkError, enter_namespaces, get_program,
                               report_progress)
from suite.glusterfs import GlusterFs
from suite.job_definitions import BASIC_JOBS, FULL_FILE_COUNT, WHOLE_JOBS, remove_clean_up
from suite.job_runner import Runner
from suite.job_table import format_job
from suite.metadata_cases import METADATA_CASES
from suite.network import REPLICA_COUNT, Network
from suite.ramvol_storage import Ramvol
from suite.samples import Recorder, Systems, bind_new_stack
from suite.seaweedfs import SeaweedFs, install_seaweedfs
from suite.storage import Bindfs, FuseProbe, Storage, Tmpfs, create_public_directory
from suite.toolchain_jobs import TOOLCHAIN_JOBS, install_toolchains

DEFAULT_CPU_COUNT = 4
JOBS = BASIC_JOBS | TOOLCHAIN_JOBS
ALL_CACHE_CASES = CACHE_CASES | METADATA_CASES | ARCHIVE_CASES
JOB_NAMES = (*JOBS, *ALL_CACHE_CASES)
PEER_NAMES = ("tmpfs", "bindfs", "probe", "seaweedfs", "glusterfs", "cephfs")


def parse_build(text: str) -> tuple[str, Path]:
    name, separator, directory = text.partition("=")
    if not separator or name in PEER_NAMES:
        raise argparse.ArgumentTypeError(f"{text} is not NAME=DIRECTORY with an unused NAME")
    return name, Path(directory).resolve()


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--jobs", type=lambda text: text.split(","), default=list(WHOLE_JOBS),
        help=f"some of {', '.join(JOB_NAMES)} (default: {','.join(WHOLE_JOBS)})")
    add("--systems", type=lambda text: text.split(","),
        default="tmpfs,bindfs,probe:write-back,ramvol:write-back",
        help=f"a list of NAME[:OPTION[+OPTION]...]. NAME is ramvol, {', '.join(PEER_NAMES)} or "
             "that of an --other-build, and each OPTION becomes --OPTION of its mount, as in "
             "ramvol:lease-reads or probe:async+busy-poll. ramvol:output and ramvol:cache are "
             "private directories (default: %(default)s)")
    add("--build", type=Path, default=Path(__file__).resolve().parents[1] / "build",
        help="the build directory of the system ramvol, and of the probe (default: build)")
    add("--other-build", type=parse_build, action="append", default=[], metavar="NAME=DIRECTORY",
        help="defines the system NAME as another build of ramvol; may be repeated")
    add("--runs", type=parse_count, default=3, help="runs of each system (default: %(default)s)")
    add("--files", type=parse_count, default=FULL_FILE_COUNT,
        help="files in the tree of the read jobs; scales the whole jobs too (default: %(default)s)")
    add("--cache-files", type=parse_count, default=50_000,
        help="files in the cache of the cache jobs (default: %(default)s)")
    add("--round-trip-us", type=int, default=1500,
        help="the emulated round trip between hosts; with 0, all servers use loopback and the "
             "job's CPUs (default: %(default)s)")
    add("--link-mbit", type=parse_count, default=0,
        help="limit what each emulated host sends, in Mbit/s (default: no limit)")
    add("--no-clean-up", action="store_true",
        help="a whole job leaves its tree, instead of only its archive")
    add("--readers", type=parse_count, default=0,
        help="read-only mounts of the job's volume on another host; leased with ramvol:lease")
    add("--no-local-node", action="store_true", help="the job's host runs no server")
    add("--hosts", type=lambda text: [socket.gethostbyname(name) for name in text.split(",")],
        help="use separate machines: the job's, then the 2 others (3 with --no-local-node). "
             "Run the same command on each")
    add("--host-index", type=int, default=0, help="this machine's index in --hosts (default: 0)")
    add("--busy", action="store_true", help="run one spinning process per CPU beside the job")
    add("--no-root", action="store_true", help="run the job and ramvol as unprivileged users")
    add("--trace", action="store_true",
        help="count FUSE requests and serial round trips; needs perf, and Linux 6.12 or later")
    add("--cpus", type=parse_cpu_list, default=sorted(os.sched_getaffinity(0))[:DEFAULT_CPU_COUNT],
        help=f"CPUs of the job's host, such as 0-7 (default: the first {DEFAULT_CPU_COUNT}). "
             f"Emulated hosts use up to {DEFAULT_CPU_COUNT} others")
    add("--json", type=Path, help="also write every sample to this file")
    arguments = parser.parse_args()
    arguments.builds = {"ramvol": arguments.build.resolve(), **dict(arguments.other_build)}
    arguments.tools_directory = arguments.builds["ramvol"] / "toolchains"
    arguments.host_count = REPLICA_COUNT + arguments.no_local_node
    for name in arguments.jobs:
        if name not in JOB_NAMES:
            parser.error(f"--jobs: {name} is not one of {', '.join(JOB_NAMES)}")
    for name in list_storage_names(arguments):
        if name not in (valid_names := [*arguments.builds, *PEER_NAMES]):
            parser.error(f"--systems: {name} is not one of {', '.join(valid_names)}")
    if arguments.hosts and len(arguments.hosts) != arguments.host_count:
        parser.error(f"--hosts needs {arguments.host_count} addresses, not {len(arguments.hosts)}")
    if not 0 <= arguments.host_index < (arguments.host_count if arguments.hosts else 1):
        parser.error(f"--host-index {arguments.host_index} is not an index in --hosts")
    if arguments.link_mbit and (arguments.hosts or arguments.round_trip_us == 0):
        parser.error("--link-mbit needs emulated hosts, so neither --hosts nor --round-trip-us 0")
    if arguments.round_trip_us < 0:
        parser.error(f"--round-trip-us {arguments.round_trip_us} is negative")
    return arguments


def list_storage_names(arguments: argparse.Namespace) -> list[str]:
    return list(dict.fromkeys(system.partition(":")[0] for system in arguments.systems))


def create_network(arguments: argparse.Namespace, stack: contextlib.ExitStack,
                   other_cpus: list[int]) -> Network:
    if arguments.hosts:
        return networks.accept_machines(stack, arguments.hosts, arguments.cpus)
    if arguments.round_trip_us == 0:
        return networks.create_loopback_network(arguments.host_count, arguments.cpus)
    if len(other_cpus) < 2:
        raise BenchmarkError(f"an emulated round trip needs 2 CPUs beside --cpus, "
                             f"and {len(other_cpus)} are available")
    network = networks.create_emulated_network(
        stack, arguments.host_count, arguments.cpus, other_cpus,
        get_program(arguments.builds["ramvol"], "bench/packet_delay"), arguments.round_trip_us)
    if arguments.link_mbit:
        networks.limit_link_rates(network, arguments.link_mbit)
    return network


def start_storage(arguments: argparse.Namespace, stack: contextlib.ExitStack,
                  network: Network) -> dict[str, Storage]:
    build = arguments.builds["ramvol"]
    factories: dict[str, Callable[[], Storage]] = {
        "tmpfs": Tmpfs,
        "bindfs": Bindfs,
        "probe": lambda: FuseProbe(network, get_program(build, "bench/fuse_probe")),
        "seaweedfs": functools.partial(SeaweedFs, stack, network, build),
        "glusterfs": functools.partial(GlusterFs, stack, network),
        "cephfs": lambda: Ceph(stack, network).create_file_system(),
        **{name: functools.partial(Ramvol, stack, network, directory, index, not arguments.no_root,
                                   has_clones=bool(ALL_CACHE_CASES.keys() & arguments.jobs))
           for index, (name, directory) in enumerate(arguments.builds.items())},
    }
    network.start_tcp_servers(stack)
    return {name: factories[name]() for name in list_storage_names(arguments)}


def prepare_job(arguments: argparse.Namespace, runner: Runner, storage: dict[str, Storage],
                job_name: str, stack: contextlib.ExitStack) -> Systems:
    inputs = create_public_directory(stack)
    job = JOBS[job_name](inputs, arguments.files)
    if arguments.no_clean_up:
        job = remove_clean_up(job)
    if arguments.readers:
        job = dataclasses.replace(job, reader_count=arguments.readers,
                                  warm_up_script=job.warm_up_script or "true")
    systems = {}
    for system in arguments.systems:
        name, _, options = system.partition(":")
        systems[system] = bind_new_stack(functools.partial(
            runner.take_sample, job, inputs, storage[name], options.split("+") if options else []))
    if job.transferred_bytes:
        systems["plain TCP"] = bind_new_stack(functools.partial(runner.take_tcp_sample, job))
    return systems


def serve_job_machine(arguments: argparse.Namespace, stack: contextlib.ExitStack) -> int:
    network, connection = networks.join_job_machine(stack, arguments.hosts, arguments.host_index,
                                                    arguments.cpus)
    start_storage(arguments, stack, network)
    connection.recv(1)
    return 0


def run_jobs(arguments: argparse.Namespace, stack: contextlib.ExitStack,
             other_cpus: list[int]) -> int:
    network = create_network(arguments, stack, other_cpus[:DEFAULT_CPU_COUNT])
    storage = start_storage(arguments, stack, network)
    report_progress(f"measured round trip: {network.measure_round_trip_us():.0f} us")
    runner = Runner(network, arguments.busy, not arguments.no_root, arguments.trace,
                    arguments.tools_directory, other_cpus[DEFAULT_CPU_COUNT:])
    recorder = Recorder(arguments.runs, arguments.json)
    clients = {name: item.client for name, item in storage.items() if isinstance(item, Ramvol)}
    cache_settings = CacheSettings(network, clients, arguments.cache_files)
    for name in arguments.jobs:
        recorder.run_case(name, functools.partial(prepare_job, arguments, runner, storage, name)
                          if name in JOBS
                          else functools.partial(ALL_CACHE_CASES[name], cache_settings))
        if results := recorder.results.get(name):
            table = format_job(results) if name in JOBS else format_cache_case(results)
            print(f"## {name}\n\n{table}\n", flush=True)
    return 1 if recorder.failures else 0


def main() -> int:
    arguments = parse_arguments()
    other_cpus = sorted(os.sched_getaffinity(0) - set(arguments.cpus))
    if "seaweedfs" in list_storage_names(arguments):
        install_seaweedfs(arguments.builds["ramvol"])
    install_toolchains(arguments.jobs, arguments.tools_directory)
    enter_namespaces(arguments.cpus, has_private_network=not arguments.hosts)
    os.umask(0o022)
    os.environ["TMPDIR"] = str(WORK_DIRECTORY)
    with contextlib.ExitStack() as stack:
        exit_code = (serve_job_machine(arguments, stack) if arguments.host_index
                     else run_jobs(arguments, stack, other_cpus))
    return exit_code


if __name__ == "__main__":
    try:
        sys.exit(main())
    except (BenchmarkError, OSError) as failure:
        sys.exit(f"error: {failure}")
    except KeyboardInterrupt:
        sys.exit(130)
