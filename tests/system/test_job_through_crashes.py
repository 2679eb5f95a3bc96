"""Unmodified tools on a mount whose daemons are killed every second."""

import os
import shutil
import stat

import pytest

from harness.front_ends import mount_volume
from harness.programs import REPOSITORY_DIRECTORY, run_command
from harness.waiting import repeat_in_background

MINIMUM_KILLS_PER_PROGRAM = 2
COMPILED_SOURCES = ["src/wire/write_batch.cc", "src/base/check.cc"]


def read_tree(root, includes_metadata=True):
    tree = {}
    for path in root.rglob("*"):
        status = path.lstat()
        description = [status.st_mode]
        if includes_metadata:
            description += [status.st_size, status.st_nlink, status.st_mtime_ns]
        if stat.S_ISLNK(status.st_mode):
            description.append(os.readlink(path))
        elif stat.S_ISREG(status.st_mode):
            description.append(path.read_bytes())
        tree[path.relative_to(root)] = description
    return tree


@pytest.fixture
def source_directory(tmp_path):
    """A git repository of ramvol's own sources."""
    directory = tmp_path / "source"
    for name in ["src", "include"]:
        shutil.copytree(REPOSITORY_DIRECTORY / name, directory / name)
    (directory / "link").symlink_to("src")
    identity = ["-c", "user.name=test", "-c", "user.email=test@example.invalid"]
    for arguments in [["init"], ["add", "."], [*identity, "commit", "--message", "Add sources"]]:
        run_command("git", *arguments, cwd=directory)
    return directory


def compile_sources(source_directory, output_directory, *launcher):
    environment = {**os.environ, "CCACHE_DIR": str(output_directory.parent / "ccache")}
    output_directory.mkdir()
    for index, source in enumerate(COMPILED_SOURCES):
        arguments = ["-std=c++20", "-Iinclude", "-Isrc", "-c", source]
        output = output_directory / f"{index}.o"
        run_command(
            *launcher, "g++", *arguments, "-o", output, cwd=source_directory, env=environment
        )


@pytest.mark.parametrize("options", [[], ["--write-back"]], ids=["default", "write_back"])
def test_tar_git_and_ccache_succeed_and_reader_sees_identical_tree(
    cluster, source_directory, tmp_path, options
):
    run_command("tar", "-C", source_directory, "-cf", tmp_path / "source.tar", ".")
    compile_sources(source_directory, tmp_path / "objects")
    volume = cluster.create_volume("job", size="512MiB")
    replica_nodes = cluster.get_replica_nodes(volume)
    kill_count = 0

    def kill_daemons():
        nonlocal kill_count
        cluster.kill_daemons(*replica_nodes)
        kill_count += 1

    def extract_archive(directory):
        directory.mkdir()
        run_command("tar", "-C", directory, "-xf", tmp_path / "source.tar")

    def clone_repository(directory):
        run_command("git", "clone", "--no-local", source_directory, directory)
        run_command("git", "fsck", "--full", "--strict", cwd=directory)

    def build_objects(directory):
        """Build with misses and then with hits. Hits alone are too fast for a kill to meet them."""
        if (directory.parent / "ccache").exists():
            shutil.rmtree(directory.parent / "ccache")
        compile_sources(directory.parent / "clone_repository", directory, "ccache")
        reader_directory = reader.path / directory.name
        assert read_tree(reader_directory) == read_tree(directory)
        assert read_tree(reader_directory, includes_metadata=False) == read_tree(
            tmp_path / "objects", includes_metadata=False
        )
        shutil.rmtree(directory)
        compile_sources(directory.parent / "clone_repository", directory, "ccache")

    steps = [
        (extract_archive, "", source_directory),
        (clone_repository, "src", source_directory / "src"),
        (build_objects, "", tmp_path / "objects"),
    ]
    with (
        mount_volume(cluster, volume, *options) as writer,
        mount_volume(cluster, volume, "--read-only") as reader,
        repeat_in_background(kill_daemons, interval=1),
    ):
        for run_step, subdirectory, expected_directory in steps:
            output_directory = writer.path / run_step.__name__
            remaining_kill_count = MINIMUM_KILLS_PER_PROGRAM
            while remaining_kill_count > 0:  # Repeat a fast step until kills have interrupted it.
                if output_directory.exists():
                    shutil.rmtree(output_directory)
                previous_kill_count = kill_count
                run_step(output_directory)
                remaining_kill_count -= kill_count - previous_kill_count
                assert read_tree(reader.path) == read_tree(writer.path)
            assert read_tree(
                reader.path / run_step.__name__ / subdirectory, includes_metadata=False
            ) == read_tree(expected_directory, includes_metadata=False)
