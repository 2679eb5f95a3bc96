"""The load of one machine in a fleet run. Each function blocks, and returns its records."""

import contextlib
import itertools
import json
import math
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from suite.cluster import Client
from suite.environment import BenchmarkError, create_directory, get_program, wait_until
from suite.fleet_machine import FIRST_PORT, Machine
from suite.fleet_plan import COORDINATOR_INDEX, HISTORY_PREFIX, JsonObject, Layout, sleep_until
from suite.job_definitions import BASIC_JOBS, FULL_FILE_COUNT
from suite.job_results import parse_results
from suite.job_runner import Runner
from suite.network import REPLICA_COUNT, create_loopback_network
from suite.ramvol_storage import RamvolVolume
from suite.storage import Storage, Volume, create_public_directory

HARNESS_DIRECTORY = Path(__file__).resolve().parents[2] / "tests" / "system"
CLOCK_PORT = FIRST_PORT - 1
READS_PER_WRITE = 0.1
LOAD_VOLUME_KIB = 64
FILL_VOLUMES_PER_NODE = 16
FILL_ROUND_SECONDS = 0.4  # All machines create in step, so that the nodes of a cell stay level.
JOB_VOLUME_SIZE = "96MiB"
MAX_SHORT_JOB_COUNT = 64
DRIVER_JOB_SECONDS = 1
HISTORY_RATE = 50
SNAPSHOT_SECONDS = 30  # The volumes outlive the last phase by this time.


def run_bench(machine: Machine, name: str, write_rate: float, *options: object) -> JsonObject:
    """`ramvol bench` also prints its report after a failed operation."""
    command = machine.client.build_command(
        "bench", *options, "--zipf", 0, "--rate", write_rate * (1 + READS_PER_WRITE),
        "--read-ratio", READS_PER_WRITE / (1 + READS_PER_WRITE), "--warm-up", 0,
        "--duration", math.ceil(machine.end_time + SNAPSHOT_SECONDS - time.time()),
        "--series", "1s", "--per-volume", "--json")
    process = machine.start_process(name, *command, stdout=subprocess.PIPE)
    if not (output := process.communicate()[0]):
        raise BenchmarkError(f"{name} exited with code {process.returncode}: "
                             f"{(machine.directory / f'{name}.log').read_text()[-500:]}")
    report: JsonObject = json.loads(output)
    return report | {"volumes": [volume for volume in report["volumes"] if volume["error_count"]]}


def run_block_load(machine: Machine, layout: Layout) -> JsonObject:
    """Half of the volumes are led by this machine, and half by its neighbor."""
    sleep_until(machine.phases[2].start_time)
    nodes = [*layout.list_nodes(machine.index),
             *layout.list_nodes(layout.find_neighbor(machine.index))]
    return run_bench(machine, "load", machine.arguments.write_rate, "--near", ",".join(nodes),
                     "--volumes", machine.arguments.volumes,
                     "--volume-size", f"{LOAD_VOLUME_KIB}KiB")


def fill_cells(machine: Machine, layout: Layout) -> JsonObject:
    """Fill the cells of the fault machine with real pages, and read those back at the end."""
    arguments = machine.arguments
    nodes = [name for name in layout.list_nodes(machine.index)
             if layout.cells_by_node[name] in layout.get_cells(layout.fault_index)]
    if not nodes or not arguments.fill_percent:
        return {}
    leader_kib = (arguments.segment_mib * 1024 * arguments.fill_percent / 100 / REPLICA_COUNT
                  - arguments.volumes / arguments.nodes * LOAD_VOLUME_KIB)
    volume_kib = math.ceil(leader_kib / FILL_VOLUMES_PER_NODE / 4) * 4
    options = []
    for round_index in range(FILL_VOLUMES_PER_NODE):
        sleep_until(machine.phases[1].start_time + round_index * FILL_ROUND_SECONDS)
        for node in nodes:
            name = f"bench-fill-{node}-{round_index}"
            machine.client.create_named_volume(name, "block", f"{volume_kib}KiB", "--near", node)
            options += ["--volume", name]
    return run_bench(machine, "fill", len(nodes), *options, "--overwrite")


def start_short_jobs(machine: Machine, _layout: Layout) -> list[JsonObject]:
    """An open loop. Each job creates a volume, mounts it, writes a file and deletes the volume."""
    rate = machine.arguments.short_job_rate
    start_times = [phase.start_time + (index + machine.index / len(machine.addresses)) / rate
                   for phase in machine.phases if phase.has_load("starts")
                   for index in range(int(phase.get_seconds() * rate))]

    def run_job(job_index: int) -> JsonObject:
        record: JsonObject = {"time": start_times[job_index]}
        name = f"bench-job-short-{machine.index}-{job_index}"
        try:
            with contextlib.ExitStack() as stack:
                directory = create_directory(stack)
                output = machine.client.run_ramvol(
                    "run", "--volume", f"{name}:{directory}", "--size", "1MiB", "--rm", "--",
                    "bash", "-ec", 'echo data >"$0/file"; echo "$EPOCHREALTIME"', directory)
            return record | {"seconds": round(float(output) - record["time"], 3)}
        except (BenchmarkError, OSError) as error:
            return record | {"error": format_job_error(error)}

    futures = []
    with ThreadPoolExecutor(MAX_SHORT_JOB_COUNT) as executor:
        for job_index, start_time in enumerate(start_times):
            sleep_until(start_time)
            futures.append(executor.submit(run_job, job_index))
    return [future.result() for future in futures]


def start_driver_jobs(machine: Machine, _layout: Layout) -> list[JsonObject]:
    """An open loop of jobs that make the calls of a short job, without its process and mount."""
    drivers = []
    for index, phase in enumerate(machine.phases):
        if phase.has_load("peak-starts"):
            sleep_until(phase.start_time)
            output_path = machine.directory / f"driver-{index}.txt"
            with output_path.open("w") as output_file:
                drivers.append((time.time(), output_path, machine.start_process(
                    "driver", get_program(machine.arguments.build, "bench/job_start_driver"),
                    f"bench-job-driver-{machine.index}-{index}-",
                    "--rate", machine.arguments.driver_job_rate, "--seconds", phase.get_seconds(),
                    "--job-seconds", DRIVER_JOB_SECONDS, stdout=output_file,
                    env={**os.environ, "RAMVOL_CONFIG": str(machine.config_path)})))
    records: list[JsonObject] = []
    for start_time, output_path, driver in drivers:
        if driver.wait() != 0:
            raise BenchmarkError(f"job_start_driver exited with code {driver.returncode}")
        for job in parse_results(output_path.read_text()):
            record: JsonObject = {"time": round(start_time + job.start_seconds, 3)}
            if job.error:
                record["error"] = job.error
            else:
                record["seconds"] = round(job.write_seconds - job.start_seconds, 3)
            records.append(record)
    return records


def format_job_error(error: Exception) -> str:
    return str(error).split("` exited ", 1)[-1]  # Without the command line.


class JobStorage(Storage):
    def __init__(self, client: Client, name: str) -> None:
        super().__init__()
        self._client = client
        self._name = name

    def create_volume(self, stack: contextlib.ExitStack, options: list[str]) -> Volume:
        return RamvolVolume(self._client, "volume", self._name, create_public_directory(stack),
                            ["--async", "--size", JOB_VOLUME_SIZE, "--ttl", "30s"], user_id=0,
                            remote_prefix=(), reader_options="ro")


def repeat_jobs(machine: Machine, _layout: Layout) -> list[JsonObject]:
    """One job at a time. It also fails if its artifact is wrong, or its volume's deletion fails."""
    records: list[JsonObject] = []
    runner = Runner(create_loopback_network(1, sorted(os.sched_getaffinity(0))), is_busy=False,
                    has_root=True, is_traced=False, tools_directory=Path())
    with contextlib.ExitStack() as input_stack:
        inputs = {name: create_public_directory(input_stack) for name in machine.arguments.jobs}
        jobs = [(name, BASIC_JOBS[name](directory, FULL_FILE_COUNT))
                for name, directory in inputs.items()]
        sleep_until(machine.phases[2].start_time)
        for name, job in itertools.islice(itertools.cycle(jobs), machine.index, None):
            if time.time() >= machine.end_time:
                break
            volume_name = f"bench-job-{machine.index}-{len(records)}"
            records.append({"name": name, "volume": volume_name, "start_time": time.time()})
            try:
                with contextlib.ExitStack() as stack:
                    sample = runner.take_sample(
                        job, inputs[name], JobStorage(machine.client, volume_name), [], stack)
                records[-1] |= {"seconds": sample["total_s"],
                                "mount_seconds": sample["mount/seconds"]}
                machine.client.run_ramvol("volume", "delete", volume_name)
            except (BenchmarkError, OSError) as error:
                records[-1]["error"] = format_job_error(error)
                time.sleep(1)
            records[-1]["end_time"] = time.time()
    return records


def record_history(machine: Machine, layout: Layout) -> JsonObject:
    """Each volume of the history starts with its leader on the fault machine."""
    if machine.index not in layout.list_observers(machine.arguments.observers):
        return {}
    module = (sys.executable, "-m", "harness.shared_workload")
    options = ("--config", machine.config_path, "--prefix", HISTORY_PREFIX,
               "--reference", f"{machine.addresses[COORDINATOR_INDEX]}:{CLOCK_PORT}")
    environment = {**os.environ, "RAMVOL_BUILD_DIRECTORY": str(machine.arguments.build)}
    if machine.index == COORDINATOR_INDEX:
        machine.start_process(
            "reference", *module, "reference", *options,
            "--output", machine.directory / "reference",
            "--near", ",".join(layout.list_nodes(layout.fault_index)),
            cwd=HARNESS_DIRECTORY, env=environment)
        wait_until(lambda: "serving" in (machine.directory / "reference.log").read_text(),
                   "the volumes of the history existed")
    sleep_until(machine.phases[2].start_time)
    directory = machine.directory / f"history-{machine.index}"
    exit_code = machine.start_process(
        "history", *module, "record", *options, "--output", directory, "--rate", HISTORY_RATE,
        "--seconds", machine.end_time - time.time(), cwd=HARNESS_DIRECTORY, env=environment).wait()
    if exit_code != 0:
        raise BenchmarkError(f"the history workload exited with code {exit_code}: "
                             f"{(machine.directory / 'history.log').read_text()[-1500:]}")
    return dict(json.loads((directory / "counts.json").read_text()))
