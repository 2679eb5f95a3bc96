"""Jobs that start from a cache of 1 GB: with `ramvol run --cache`, and from an archive."""

import concurrent.futures
import contextlib
import functools
import os
import statistics
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

from suite import job_inputs
from suite.cluster import Client
from suite.environment import create_directory, run_command
from suite.job_definitions import READ_TREE_SCRIPT, check_lines
from suite.network import Network
from suite.samples import CaseResults, Sample, Systems, bind_new_stack
from suite.table import format_markdown, format_range

MEDIAN_FILE_BYTES = 7200  # The mean is 20 KB.
CONCURRENT_JOB_COUNT = 64
VERSION_COUNT = 1000
FILES_PER_VERSION = 100
KEY = "bench"
CHANGE_SCRIPT = "date +%N >changed"
READ_SCRIPT = READ_TREE_SCRIPT.replace(".", "files", 1)
BUILD_SCRIPT = """\
export CCACHE_DIR=$PWD/ccache
cd "{0}"
rm -rf build
cmake -G Ninja -S source -B build -DCMAKE_BUILD_TYPE=Debug -DCMAKE_CXX_COMPILER_LAUNCHER=ccache >&2
ninja -C build >&2
build/program"""


@dataclass(frozen=True)
class CacheSettings:
    network: Network
    clients: dict[str, Client]  # By the name of the system.
    file_count: int


def add_timestamps(script: str) -> str:
    return f"echo $EPOCHREALTIME\n{script}\necho $EPOCHREALTIME"


def time_script(prefix: Sequence[str], directory: Path, script: str, expected: str,
                start_time: float = 0) -> Sample:
    """Run `script` in `directory` under the command `prefix`, and check what it prints.

    It starts at the Unix time `start_time`, if that is given, and its wait for a CPU then counts.
    """
    delay_script = f"sleep {max(start_time - time.time(), 0)}\n" if start_time else ""
    lines = run_command("bash", "-ec", delay_script + add_timestamps('"$@"'), "bash", *prefix,
                        "bash", "-ec",
                        add_timestamps(f'cd "$0"\n{script}'), directory).splitlines()
    check_lines(expected, "\n".join(lines[2:-2]).encode())
    launch_time, command_time, exit_time, end_time = map(float, lines[:2] + lines[-2:])
    start_time = start_time or launch_time
    return {"start_s": command_time - start_time, "command_s": exit_time - command_time,
            "end_s": end_time - exit_time, "total_s": end_time - start_time}


def run_with_cache(client: Client, script: str, expected: str, stack: contextlib.ExitStack,
                   key: str = KEY, options: tuple[str, ...] = (), start_time: float = 0) -> Sample:
    directory = create_directory(stack)
    cache_argument = client.format_cache_argument(key, directory, *options)
    prefix = client.build_command("run", "--cache", cache_argument, "--")
    return time_script(prefix, directory, script, expected, start_time)


def run_with_archive(network: Network, archive: Path, script: str, expected: str,
                     stack: contextlib.ExitStack) -> Sample:
    """A lower bound: the download overlaps the unpacking entirely, and nothing is saved."""
    directory = create_directory(stack)
    start_time = time.time()
    with concurrent.futures.ThreadPoolExecutor() as executor:
        download = executor.submit(network.measure_transfer_seconds, 0, archive.stat().st_size)
        run_command("tar", "--zstd", "-xf", archive, "-C", directory)
        download.result()
    unpack_seconds = time.time() - start_time
    sample = time_script([], directory, script, expected)
    return sample | {name: sample[name] + unpack_seconds for name in ("start_s", "total_s")}


def create_tree(stack: contextlib.ExitStack, file_count: int, is_compressible: bool) -> Path:
    """Compiler caches compress their files, and installed packages are text."""
    tree = create_directory(stack)
    generator = job_inputs.TextGenerator()
    for index in range(file_count):
        path = tree / "files" / job_inputs.get_tree_path(index)
        path.parent.mkdir(parents=True, exist_ok=True)
        text = generator.generate_text(MEDIAN_FILE_BYTES).encode()
        path.write_bytes(text if is_compressible else os.urandom(len(text)))
    return tree


def publish_tree(client: Client, tree: Path, stack: contextlib.ExitStack) -> None:
    stack.callback(client.run_ramvol, "cache", "delete", KEY)
    run_with_cache(client, f'cp -a "{tree}/." .', "", stack)


def compare_with_archive(settings: CacheSettings, tree: Path, script: str, expected: str,
                         stack: contextlib.ExitStack) -> Systems:
    archive = create_directory(stack) / "cache.tar.zst"
    run_command("tar", "--zstd", "-cf", archive, "-C", tree, ".")
    systems = {"archive": bind_new_stack(
        functools.partial(run_with_archive, settings.network, archive, script, expected))}
    for name, client in settings.clients.items():
        publish_tree(client, tree, stack)
        systems[name] = bind_new_stack(functools.partial(run_with_cache, client, script, expected))
    return systems


def prepare_read(settings: CacheSettings, stack: contextlib.ExitStack, is_sparse: bool) -> Systems:
    """Read one in 100 files of a compiler cache, or all installed packages. Then change a file."""
    tree = create_tree(stack, settings.file_count, is_compressible=not is_sparse)
    paths = [f"files/{job_inputs.get_tree_path(index)}"
             for index in range(0, settings.file_count, 100)]
    script = f"cksum {' '.join(paths)}" if is_sparse else READ_SCRIPT
    expected = run_command("sh", "-c", script, cwd=tree)
    return compare_with_archive(settings, tree, f"{script}\n{CHANGE_SCRIPT}", expected, stack)


def prepare_build(settings: CacheSettings, stack: contextlib.ExitStack) -> Systems:
    """Build on tmpfs. The cache has the results of this build beside those of others."""
    project = create_directory(stack)
    sources, headers, result = job_inputs.generate_cxx_project(
        job_inputs.TextGenerator(), unit_count=100, header_count=1000, includes_per_unit=40)
    job_inputs.write_archive(project / "project.tar.gz", {
        **job_inputs.add_prefix("source", sources),
        **job_inputs.add_prefix("dependencies", headers)})
    run_command("tar", "-xf", "project.tar.gz", cwd=project)
    script, expected = BUILD_SCRIPT.format(project), str(result)
    tree = create_tree(stack, settings.file_count, is_compressible=False)
    time_script([], tree, script, expected)
    systems = compare_with_archive(settings, tree, script, expected, stack)
    for name, client in settings.clients.items():
        systems[f"{name}, cold"] = bind_new_stack(functools.partial(
            run_with_cache, client, script, expected, key="empty", options=("no-save",)))
    return systems


def summarize_samples(samples: list[Sample]) -> Sample:
    summary: Sample = {}
    for metric in ("start_s", "end_s"):
        values = [sample[metric] for sample in samples]
        summary |= {f"median_{metric}": statistics.median(values), f"max_{metric}": max(values)}
    return summary


def run_concurrent_jobs(client: Client, stack: contextlib.ExitStack) -> Sample:
    run_job = functools.partial(run_with_cache, client, CHANGE_SCRIPT, "", stack,
                                start_time=time.time() + 2)
    with concurrent.futures.ThreadPoolExecutor(CONCURRENT_JOB_COUNT) as executor:
        samples = list(executor.map(lambda _: run_job(), range(CONCURRENT_JOB_COUNT)))
    return summarize_samples(samples)


def prepare_concurrent_jobs(settings: CacheSettings, stack: contextlib.ExitStack) -> Systems:
    tree = create_tree(stack, settings.file_count, is_compressible=False)
    for client in settings.clients.values():
        publish_tree(client, tree, stack)
    return {name: bind_new_stack(functools.partial(run_concurrent_jobs, client))
            for name, client in settings.clients.items()}


def run_versions(client: Client, tree: Path, file_count: int,
                 stack: contextlib.ExitStack) -> Sample:
    """Each version rewrites some files with the same contents, the low-numbered ones more often."""
    publish_tree(client, tree, stack)
    expected = run_command("sh", "-c", READ_SCRIPT, cwd=tree)
    read_tree = functools.partial(run_with_cache, client, READ_SCRIPT, expected, stack,
                                  options=("no-save",))
    first_read = read_tree()
    random = job_inputs.TextGenerator().random
    samples = []
    for _ in range(VERSION_COUNT):
        paths = {f"files/{job_inputs.get_tree_path(int(file_count * random.random() ** 3))}"
                 for _ in range(FILES_PER_VERSION)}
        script = f'tar -C "{tree}" -c {" ".join(paths)} | tar -x'
        samples.append(run_with_cache(client, script, "", stack))
    return {"first_read_s": first_read["total_s"], "last_read_s": read_tree()["total_s"],
            **summarize_samples(samples)}


def prepare_versions(settings: CacheSettings, stack: contextlib.ExitStack) -> Systems:
    tree = create_tree(stack, settings.file_count, is_compressible=False)
    return {name: bind_new_stack(functools.partial(run_versions, client, tree, settings.file_count))
            for name, client in settings.clients.items()}


def format_cache_case(results: CaseResults) -> str:
    metrics = list(next(iter(results.values()))[0])
    return format_markdown(["System", *metrics], (
        [name, *(format_range([sample[metric] for sample in samples]) for metric in metrics)]
        for name, samples in results.items()))


CACHE_CASES: dict[str, Callable[[CacheSettings, contextlib.ExitStack], Systems]] = {
    "cache-sparse": functools.partial(prepare_read, is_sparse=True),
    "cache-tree": functools.partial(prepare_read, is_sparse=False),
    "cache-build": prepare_build,
    "cache-concurrent": prepare_concurrent_jobs,
    "cache-versions": prepare_versions,
}
