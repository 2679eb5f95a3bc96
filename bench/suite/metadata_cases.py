"""Jobs on a cache of many files, nearly all empty, so that only its metadata takes time."""

import contextlib
import functools
import inspect
import itertools
import os
import random
import shlex
import sys
from collections.abc import Callable

from suite.cache_cases import CHANGE_SCRIPT, CacheSettings, run_with_cache
from suite.cluster import Client
from suite.environment import create_directory, run_command
from suite.samples import Sample, Systems, bind_new_stack

TEXT_INTERVAL = 97  # One in this many files holds its own path.
# Prints the peak memory, in KiB, of the ancestors of the command that are ramvol processes.
MEMORY_SCRIPT = """
pid=$PPID
while grep -q '^Name:.ramvol' /proc/$pid/status; do
  awk '/^VmHWM/ {print $2}' /proc/$pid/status
  pid=$(awk '/^PPid/ {print $2}' /proc/$pid/status)
done"""


def get_file_path(index: int, is_deep: bool) -> str:
    """A wide tree is one directory. A deep one has 16 files or 4 directories in each."""
    name = f"{index * 2654435761 % 2**32:08x}.o"
    parts = []
    number = index // 16
    while is_deep and number > 0:
        number, digit = divmod(number, 4)
        parts.append(f"directory-{digit}")
    return "/".join(["files", *reversed(parts), name])


def create_files(file_count: int, is_deep: bool, text_interval: int) -> None:
    paths = (get_file_path(index, is_deep) for index in range(file_count))
    for directory, group in itertools.groupby(enumerate(paths), lambda p: os.path.dirname(p[1])):
        os.makedirs(directory, exist_ok=True)
        descriptor = os.open(directory, os.O_RDONLY)
        for index, path in group:
            os.mknod(os.path.basename(path), 0o644, dir_fd=descriptor)
            if index % text_interval == 0:
                with open(path, "w") as file:
                    file.write(path + "\n")
        os.close(descriptor)


def measure_memory_mib(client: Client, key: str, script: str, stack: contextlib.ExitStack) -> float:
    directory = create_directory(stack)
    output = run_command(*client.build_command(
        "run", "--cache", f"{key}:{directory}:no-save", "--", "bash", "-ec",
        f'cd "$0"; ({script}) >/dev/null {MEMORY_SCRIPT}', directory))
    return max(map(int, output.split())) / 1024


def run_jobs(client: Client, key: str, file_count: int, is_deep: bool, generator: random.Random,
             stack: contextlib.ExitStack) -> Sample:
    """Read one file; change one and publish; count the files. Each is a job of its own."""
    path = get_file_path(generator.randrange(0, file_count, TEXT_INTERVAL), is_deep)
    walk_script = "find files -type f -size -2 | wc -l"
    read = run_with_cache(client, f"cat {path}", path, stack, key)
    change = run_with_cache(client, CHANGE_SCRIPT, "", stack, key)
    walk = run_with_cache(client, walk_script, str(file_count), stack, key)
    return {"start_s": read["start_s"], "read_one_s": read["start_s"] + read["command_s"],
            "read_one_mib": measure_memory_mib(client, key, f"cat {path}", stack),
            "publish_s": change["end_s"], "walk_s": walk["start_s"] + walk["command_s"],
            "walk_mib": measure_memory_mib(client, key, walk_script, stack)}


def prepare_tree(settings: CacheSettings, stack: contextlib.ExitStack, is_deep: bool) -> Systems:
    program = "\n".join([
        "import itertools, os", inspect.getsource(get_file_path), inspect.getsource(create_files),
        f"create_files({settings.file_count}, {is_deep}, {TEXT_INTERVAL})"])
    key = "deep" if is_deep else "wide"
    systems = {}
    for name, client in settings.clients.items():
        stack.callback(client.run_ramvol, "cache", "delete", key)
        run_with_cache(client, shlex.join([sys.executable, "-c", program]), "", stack, key)
        systems[name] = bind_new_stack(functools.partial(
            run_jobs, client, key, settings.file_count, is_deep, random.Random(1)))
    return systems


METADATA_CASES: dict[str, Callable[[CacheSettings, contextlib.ExitStack], Systems]] = {
    "cache-wide": functools.partial(prepare_tree, is_deep=False),
    "cache-deep": functools.partial(prepare_tree, is_deep=True),
}
