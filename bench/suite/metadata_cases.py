"""Jobs on a cache of many files, nearly all empty, so that only its metadata takes time."""

import contextlib
import functools
import inspect
import itertools
import os
import random
import shlex
import sys
from collections.abc import Callable, Iterator

from suite.cache_cases import CHANGE_SCRIPT, CacheSettings, run_with_cache
from suite.cluster import Client
from suite.environment import create_directory, run_command
from suite.job_definitions import check_lines
from suite.samples import Sample, Systems, bind_new_stack

TEXT_INTERVAL = 97  # One in this many files holds its own path.
WALK_SCRIPT = "find files -type f -size -2 | wc -l"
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


def run_script(client: Client, key: str, script: str, expected: str,
               stack: contextlib.ExitStack) -> Sample:
    """The time is that from the launch to the end of `script`."""
    directory = create_directory(stack)
    lines = run_command(
        "bash", "-ec", 'echo $EPOCHREALTIME; "$@"', "bash",
        *client.build_command("run", "--cache", client.format_cache_argument(key, directory),
                              "--", "bash", "-ec",
                              f'cd "$0"; {script}; echo $EPOCHREALTIME {MEMORY_SCRIPT}', directory)
    ).splitlines()
    check_lines(expected, lines[1].encode())
    return {"seconds": float(lines[2]) - float(lines[0]), "mib": max(map(int, lines[3:])) / 1024}


def read_and_publish(client: Client, key: str, paths: Iterator[str],
                     stack: contextlib.ExitStack) -> Sample:
    path = next(paths)
    read = run_script(client, key, f"cat {path}", path, stack)
    change = run_with_cache(client, CHANGE_SCRIPT, "", stack, key)
    return {"read_one_s": read["seconds"], "read_one_mib": read["mib"],
            "start_s": change["start_s"], "publish_s": change["end_s"]}


def prepare_tree(settings: CacheSettings, stack: contextlib.ExitStack, is_deep: bool,
                 walks: bool = False) -> Systems:
    program = "\n".join([
        "import itertools, os", inspect.getsource(get_file_path), inspect.getsource(create_files),
        f"create_files({settings.file_count}, {is_deep}, {TEXT_INTERVAL})"])
    key = "deep" if is_deep else "wide"
    systems = {}
    for name, client in settings.clients.items():
        stack.callback(client.run_ramvol, "cache", "delete", key)
        run_with_cache(client, shlex.join([sys.executable, "-c", program]), "", stack, key)
        indexes = random.Random(1).choices(range(0, settings.file_count, TEXT_INTERVAL), k=1000)
        paths = itertools.cycle(get_file_path(index, is_deep) for index in indexes)
        systems[name] = bind_new_stack(
            functools.partial(run_script, client, key, WALK_SCRIPT, str(settings.file_count))
            if walks else functools.partial(read_and_publish, client, key, paths))
    return systems


METADATA_CASES: dict[str, Callable[[CacheSettings, contextlib.ExitStack], Systems]] = {
    "cache-wide": functools.partial(prepare_tree, is_deep=False),
    "cache-deep": functools.partial(prepare_tree, is_deep=True),
    "cache-walk": functools.partial(prepare_tree, is_deep=True, walks=True),
}
