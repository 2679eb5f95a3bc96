"""Jobs with `merge` on a cache of many empty files. Each adds files, and touches as many."""

import contextlib
import functools
import itertools
import os
import random
import subprocess
import tarfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from suite.cache_cases import CacheSettings, run_with_cache
from suite.cluster import Client
from suite.environment import BenchmarkError, create_directory, run_command
from suite.metadata_cases import get_file_path
from suite.samples import Sample, Systems, bind_new_stack

CHANGED_FILE_COUNT = 20
ADDED_FILE_BYTES = 20_000
KEY = "merge"


def import_empty_files(client: Client, file_count: int, is_deep: bool, archive: Path) -> None:
    """The module tarfile would take a minute for a million headers."""
    template = tarfile.TarInfo("").tobuf(tarfile.USTAR_FORMAT)
    template_sum = int(template[148:154], 8)
    with archive.open("w+b") as file:
        for index in range(file_count):
            name = get_file_path(index, is_deep).replace("directory-", "").encode()
            checksum = b"%06o" % (template_sum + sum(name))
            file.write(name + template[len(name):148] + checksum + template[154:])
        file.write(bytes(1024))
        file.seek(0)
        subprocess.run(client.build_command("cache", "import", KEY, "--size", "512MiB"), stdin=file,
                       stdout=subprocess.DEVNULL, check=True)
    archive.unlink()


class HeldJob:
    """Has made its changes, and ends when its stdin closes."""

    def __init__(self, client: Client, paths: Iterator[str], stack: contextlib.ExitStack) -> None:
        directory, self.inputs = create_directory(stack), create_directory(stack)
        (self.inputs / "data").write_bytes(os.urandom(ADDED_FILE_BYTES))
        touched_paths = list(itertools.islice(paths, CHANGED_FILE_COUNT))
        added_paths = [f"{path}.{self.inputs.name}" for path in touched_paths]
        self.check_script = "".join(f"cmp {self.inputs}/data {path}\n" for path in added_paths)
        script = (f'cd "$0"; touch -c {" ".join(touched_paths)}\n'
                  f'tee {" ".join(added_paths)} < {self.inputs}/data > /dev/null; echo; cat')
        command = client.build_command(
            "run", "--cache", client.format_cache_argument(KEY, directory, "merge"), "--",
            "bash", "-ec", script, directory)
        self.process = stack.enter_context(subprocess.Popen(
            ["/usr/bin/time", "--format=%M", f"--output={self.inputs}/memory", *command],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        assert self.process.stdout
        self.process.stdout.readline()


def finish_jobs(jobs: list[HeldJob]) -> float:
    start_time = time.time()
    for job in jobs:
        assert job.process.stdin
        job.process.stdin.close()
    if any(job.process.wait() != 0 for job in jobs):
        raise BenchmarkError("a job with merge has failed")
    return time.time() - start_time


def run_merges(client: Client, paths: Iterator[str], job_count: int,
               stack: contextlib.ExitStack) -> Sample:
    """The first job publishes its clone, so all others must merge."""
    first, *others = jobs = [HeldJob(client, paths, stack) for _ in range(job_count)]
    sample = {"publish_s": finish_jobs([first]), "merge_s": finish_jobs(others)}
    check_path = first.inputs / "check"
    check_path.write_text("".join(job.check_script for job in jobs))
    run_with_cache(client, f". {check_path}", "", stack, KEY, ("no-save",))
    peak_mib = [int(run_command("cat", job.inputs / "memory")) / 1024 for job in jobs]
    return sample | {"publish_MiB": peak_mib[0], "merge_MiB": max(peak_mib[1:])}


def prepare_merges(settings: CacheSettings, stack: contextlib.ExitStack, is_deep: bool,
                   job_count: int) -> Systems:
    systems = {}
    for name, client in settings.clients.items():
        import_empty_files(client, settings.file_count, is_deep, create_directory(stack) / "tar")
        stack.callback(client.run_ramvol, "cache", "delete", KEY)
        indexes = random.Random(1).choices(range(settings.file_count), k=10_000)
        paths = itertools.cycle(
            get_file_path(index, is_deep).replace("directory-", "") for index in indexes)
        systems[name] = bind_new_stack(functools.partial(run_merges, client, paths, job_count))
    return systems


MERGE_CASES: dict[str, Callable[[CacheSettings, contextlib.ExitStack], Systems]] = {
    "merge-wide": functools.partial(prepare_merges, is_deep=False, job_count=2),
    "merge-deep": functools.partial(prepare_merges, is_deep=True, job_count=2),
    "merge-concurrent": functools.partial(prepare_merges, is_deep=True, job_count=64),
}
