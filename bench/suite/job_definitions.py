"""The whole jobs and the transfers: their steps, and how their results are checked."""

import dataclasses
import functools
import hashlib
import io
import math
import os
import sys
import tarfile
from collections.abc import Callable
from pathlib import Path

from suite import job_inputs
from suite.environment import BenchmarkError, run_command
from suite.job_inputs import Files, TextGenerator, add_prefix

FULL_FILE_COUNT = 2500
LARGE_FILE_BYTES = 500_000_000
UNPACKED_FILE_COUNT = 50_000
MEDIAN_UNPACKED_FILE_BYTES = 7200  # The mean is 20 KB.
APPEND_COUNT = 10_000
BUSY_WRITER_SCRIPT = "while :; do echo $((++i)) >>log; echo $i >state-$((i % 100)); done"
READ_TREE_SCRIPT = "find . -type f -exec cksum {} +"
# $IS_LENIENT is the command true or false. On GlusterFS and CephFS, tar reports that files changed
# while it read them. On SeaweedFS, rm can leave a directory that is not empty.
ARCHIVE_SCRIPT = """\
tar -I 'gzip -1' -cf artifact.tmp {} || $IS_LENIENT
mv artifact.tmp artifact.tar.gz"""
CLEAN_SCRIPT = "find . -mindepth 1 -maxdepth 1 ! -name '*.gz' -exec rm -rf {} + || $IS_LENIENT"


@dataclasses.dataclass(frozen=True)
class Job:
    """Every script runs in the volume's root, and finds its inputs in $INPUTS."""

    steps: dict[str, str]  # Timed. They run in one shell, and what they print is the job's output.
    check_output: Callable[[bytes], None]
    # If set, the steps only read, through a new mount, what this untimed script wrote.
    setup_script: str = ""
    is_sealed: bool = False
    # If set, the steps start from what this untimed script wrote, through a new mount.
    warm_up_script: str = ""
    # If set, this untimed script prints the job's output instead, through a new mount.
    output_script: str = ""
    is_sealed_for_output: bool = False  # A live volume's reader is too slow for a large tree.
    # If set, another host runs this beside the steps, through a writable mount.
    busy_writer_script: str = ""
    # So many read-only mounts on another host run reader_script beside the steps.
    reader_count: int = 0
    reader_script: str = "exec 3<> <(:); while [ -e . ]; do read -u 3 -t 1 || true; done"
    transferred_bytes: int = 0  # For the plain TCP reference.


def remove_clean_up(job: Job) -> Job:
    """The job then leaves its whole tree, and all of that must be saved."""
    if "clean" not in job.steps:
        return job
    # tar compares the saved files with the archive, whose contents are checked.
    return dataclasses.replace(
        job, steps={name: script for name, script in job.steps.items() if name != "clean"},
        output_script="tar -df artifact.tar.gz >&2 || $IS_LENIENT; cat artifact.tar.gz",
        is_sealed_for_output=True)


def check_archive(expected_files: Files, output: bytes) -> None:
    files = {}
    try:
        with tarfile.open(fileobj=io.BytesIO(output)) as archive:
            for member in archive:
                if member.isfile() and (contents := archive.extractfile(member)):
                    files[member.name] = contents.read()
    except (tarfile.TarError, EOFError) as error:
        raise BenchmarkError(f"the artifact is corrupt: {error}") from error
    for path, expected in expected_files.items():
        if files.get(path) != expected:
            raise BenchmarkError(f"{path} in the artifact is {files.get(path)!r:.80}, "
                                 f"expected {expected!r:.80}")


def check_lines(expected_text: str, output: bytes) -> None:
    if difference := set(expected_text.splitlines()) ^ set(output.decode().splitlines()):
        raise BenchmarkError(f"the output differs from that of the source in {len(difference)} "
                             f"lines, such as {min(difference)!r}")


def scale_count(count: int, file_count: int) -> int:
    return math.ceil(count * file_count / FULL_FILE_COUNT)


def create_whole_job(inputs: Path, sources: Files, steps: dict[str, str], directories: str,
                     dependencies: Files, result: int) -> Job:
    """Add the steps that all whole jobs have. One of `steps` must write `result` to ./result."""
    job_inputs.write_git_bundle(inputs / "source.bundle", sources)
    expected_files = {**add_prefix("source", sources), **dependencies, "result": b"%d\n" % result}
    return Job(
        {"clone": 'git clone -q "$INPUTS/source.bundle" source\n'
                  'test -z "$(git -C source status -s)"',
         **steps,
         "archive": ARCHIVE_SCRIPT.format(f"result {directories}"),
         "clean": CLEAN_SCRIPT},
        functools.partial(check_archive, expected_files),
        output_script='test "$(ls -A)" = artifact.tar.gz || $IS_LENIENT; cat artifact.tar.gz')


def create_cxx_job(inputs: Path, file_count: int) -> Job:
    generator = TextGenerator()
    sources, headers, result = job_inputs.generate_cxx_project(
        generator, unit_count=scale_count(20, file_count),
        header_count=scale_count(1000, file_count), includes_per_unit=scale_count(40, file_count))
    job_inputs.write_archive(inputs / "dependencies.tar.gz", add_prefix("dependencies", headers))
    steps = {
        "install": 'tar -xf "$INPUTS/dependencies.tar.gz" --no-same-owner',
        "configure": "export CCACHE_DIR=$PWD/cache\ncmake -G Ninja -S source -B build "
                     "-DCMAKE_BUILD_TYPE=Debug -DCMAKE_CXX_COMPILER_LAUNCHER=ccache >&2",
        "build": "ninja -C build >&2",
        "rebuild": "ninja -C build clean >&2; ninja -C build >&2",
        "run": "build/program >result",
    }
    sources |= generator.generate_tree("docs", scale_count(300, file_count))
    return create_whole_job(inputs, sources, steps, "source dependencies build",
                            add_prefix("dependencies", headers), result)


def create_node_job(inputs: Path, file_count: int) -> Job:
    generator = TextGenerator()
    sources, modules, result = job_inputs.create_node_project(
        inputs, generator, package_count=scale_count(50, file_count))
    npm = "npm --prefix source --cache npm-cache --offline --no-update-notifier"
    steps = {
        "install": f"{npm} install --no-audit --no-fund >&2",
        "build": f"{npm} run build >&2",
        "rebuild": f"rm -r source/dist; {npm} run build >&2",
        "run": f"{npm} test --silent >result",
    }
    sources |= generator.generate_tree("src", scale_count(300, file_count))
    return create_whole_job(inputs, sources, steps, "--exclude .cache source",
                            add_prefix("source/node_modules", modules), result)


def create_python_job(inputs: Path, file_count: int) -> Job:
    generator = TextGenerator()
    sources, modules, result = job_inputs.create_python_project(
        inputs, generator, package_count=scale_count(30, file_count))
    steps = {
        "venv": f"{sys.executable} -m venv venv",
        "install": "venv/bin/pip install -q --disable-pip-version-check --no-compile --no-index "
                   '--find-links "$INPUTS" -r source/requirements.txt',
        "build": "venv/bin/python -m compileall -q -j 0 source venv/lib",
        "run": "venv/bin/python -m unittest discover -q -s source >result",
    }
    site_packages = "venv/lib/python{}.{}/site-packages".format(*sys.version_info)
    sources |= generator.generate_tree("docs", scale_count(300, file_count))
    return create_whole_job(inputs, sources, steps, f"source {site_packages}/package_*",
                            add_prefix(site_packages, modules), result)


def create_tree_read(inputs: Path, file_count: int, is_sealed: bool, stride: int = 1) -> Job:
    """Read every file, or every `stride`th by its name."""
    files = TextGenerator().generate_tree("tree", file_count)
    job_inputs.write_archive(inputs / "tree.tar.gz", files)
    run_command("tar", "-xf", "tree.tar.gz", "--one-top-level=expected", cwd=inputs)
    paths = list(files)[::stride]
    script = READ_TREE_SCRIPT if stride == 1 else f"cksum {' '.join(paths)}"
    expected = run_command("sh", "-c", script, cwd=inputs / "expected")
    return Job({"read": script}, functools.partial(check_lines, expected),
               setup_script='tar -xf "$INPUTS/tree.tar.gz" --no-same-owner', is_sealed=is_sealed,
               transferred_bytes=sum(len(files[path]) for path in paths))


def create_repeated_read(inputs: Path, file_count: int, is_sealed: bool = False,
                         busy_writer_script: str = "") -> Job:
    job = create_tree_read(inputs, file_count, is_sealed)
    script = READ_TREE_SCRIPT.replace("find .", "find ./tree")
    expected = run_command("sh", "-c", script, cwd=inputs / "expected")
    return dataclasses.replace(
        job, steps={"read": f'{script} | tee "$TMPDIR/first"',
                    "again": f'{script} | cmp - "$TMPDIR/first"'},
        check_output=functools.partial(check_lines, expected),
        busy_writer_script=busy_writer_script)


def create_appends(inputs: Path, file_count: int) -> Job:
    count = scale_count(APPEND_COUNT, file_count)
    return Job({"append": f"for ((i = 0; i < {count}; ++i)); do echo $i; done >>log"},
               functools.partial(check_lines, "\n".join(map(str, range(count)))),
               warm_up_script=": >log", output_script="cat log", reader_count=2,
               reader_script="exec sleep infinity <log")


def create_large_transfer(inputs: Path, file_count: int, is_read: bool) -> Job:
    (inputs / "large").write_bytes(os.urandom(LARGE_FILE_BYTES))
    write_script = 'dd if="$INPUTS/large" of=large bs=1M conv=fsync status=none'
    read_script = "dd if=large bs=1M status=none | cksum"
    check = functools.partial(check_lines, run_command("sh", "-c", read_script, cwd=inputs))
    if is_read:
        return Job({"read": read_script}, check, setup_script=write_script,
                   transferred_bytes=LARGE_FILE_BYTES)
    return Job({"write": write_script}, check, output_script=read_script,
               transferred_bytes=LARGE_FILE_BYTES)


def create_unpacking(inputs: Path, file_count: int, process_count: int) -> Job:
    """Each process unpacks an uncompressed archive of its share of the files."""
    generator = TextGenerator()
    count = scale_count(UNPACKED_FILE_COUNT // process_count, file_count)
    expected = []
    for part in range(process_count):
        files = {f"part_{part}/{job_inputs.get_tree_path(index)}":
                 generator.generate_text(MEDIAN_UNPACKED_FILE_BYTES).encode()
                 for index in range(count)}
        job_inputs.write_archive(inputs / f"{part}.tar", files)
        expected += [f"{hashlib.md5(contents).hexdigest()}  ./{path}"
                     for path, contents in files.items()]
    return Job({"unpack": 'ls "$INPUTS"/*.tar | xargs -P 0 -n 1 tar --no-same-owner -xf'},
               functools.partial(check_lines, "\n".join(expected)),
               output_script="find . -type f -exec md5sum {} +", is_sealed_for_output=True,
               transferred_bytes=sum(path.stat().st_size for path in inputs.glob("*.tar")))


WHOLE_JOBS = ("cxx", "node", "python")
# Each generates its inputs in an empty directory. The count of files is that of the tree reads,
# and scales the whole jobs.
BASIC_JOBS: dict[str, Callable[[Path, int], Job]] = {
    "cxx": create_cxx_job,
    "node": create_node_job,
    "python": create_python_job,
    "unpack": functools.partial(create_unpacking, process_count=1),
    "unpack-parallel": functools.partial(create_unpacking, process_count=4),
    "read-sealed": functools.partial(create_tree_read, is_sealed=True),
    "read-sparse": functools.partial(create_tree_read, is_sealed=True, stride=100),
    "read-unsealed": functools.partial(create_tree_read, is_sealed=False),
    "reread": create_repeated_read,
    "reread-sealed": functools.partial(create_repeated_read, is_sealed=True),
    "reread-busy": functools.partial(create_repeated_read, busy_writer_script=BUSY_WRITER_SCRIPT),
    "append": create_appends,
    "write-large": functools.partial(create_large_transfer, is_read=False),
    "read-large": functools.partial(create_large_transfer, is_read=True),
}
