"""`volume import` and `volume export` of small files, beside GNU tar on tmpfs."""

import contextlib
import functools
import os
import subprocess
import time
from collections.abc import Callable, Sequence
from pathlib import Path

from suite import job_inputs
from suite.cache_cases import CacheSettings
from suite.cluster import Client
from suite.environment import BenchmarkError, create_directory, run_command
from suite.samples import Sample, Systems, bind_new_stack

FILE_BYTES = 200
VOLUME_BYTES_PER_FILE = 5000


def time_command(step: str, command: Sequence[str], input_path: Path, output_path: Path) -> Sample:
    """The peak memory of a child of this process would include that of this one."""
    timer = ("/usr/bin/time", "--format=%M", f"--output={output_path}.memory")
    with input_path.open("rb") as stdin, output_path.open("wb") as stdout:
        start_time = time.time()
        if subprocess.run([*timer, *command], stdin=stdin, stdout=stdout).returncode != 0:
            raise BenchmarkError(f"the {step} has failed")
    return {f"{step}_s": time.time() - start_time,
            f"{step}_MiB": int(Path(f"{output_path}.memory").read_text()) / 1024}


def time_round_trip(import_command: Sequence[str], export_command: Sequence[str], tree: Path,
                    stack: contextlib.ExitStack) -> Sample:
    output = create_directory(stack) / "output"
    sample = time_command("import", import_command, tree / "tree.tar", output)
    sample |= time_command("export", export_command, Path(os.devnull), output)
    run_command("tar", "-df", output, "-C", tree / "files")
    if (run_command("tar", "-tf", output).count(".h\n")
            != run_command("tar", "-tf", tree / "tree.tar").count(".h\n")):
        raise BenchmarkError("the export lacks files")
    return sample


def run_tar(tree: Path, stack: contextlib.ExitStack) -> Sample:
    directory = str(create_directory(stack))
    return time_round_trip(["tar", "-x", "-C", directory],
                           ["tar", "-c", "--format=posix", "-C", directory, "."], tree, stack)


def run_ramvol(client: Client, tree: Path, file_count: int, stack: contextlib.ExitStack) -> Sample:
    name = client.generate_volume_name()
    stack.callback(client.run_ramvol, "volume", "delete", name)
    size_bytes = (1 << 20) + file_count * VOLUME_BYTES_PER_FILE
    return time_round_trip(
        client.build_command("volume", "import", name, "--seal", "--size", size_bytes),
        client.build_command("volume", "export", name), tree, stack)


def prepare_streams(settings: CacheSettings, stack: contextlib.ExitStack) -> Systems:
    tree = create_directory(stack)
    for index in range(settings.file_count):
        path = tree / "files" / job_inputs.get_tree_path(index)
        if index % job_inputs.FILES_PER_DIRECTORY == 0:
            path.parent.mkdir(parents=True)
        path.write_bytes(os.urandom(FILE_BYTES))
    run_command("tar", "--format=posix", "-cf", tree / "tree.tar", "-C", tree / "files", ".")
    return {"tar": bind_new_stack(functools.partial(run_tar, tree))} | {
        name: bind_new_stack(functools.partial(run_ramvol, client, tree, settings.file_count))
        for name, client in settings.clients.items()}


ARCHIVE_CASES: dict[str, Callable[[CacheSettings, contextlib.ExitStack], Systems]] = {
    "tar-stream": prepare_streams,
}
