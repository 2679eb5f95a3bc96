"""Seeded random system calls of several users give the same results on mounts as on tmpfs."""

import collections
import contextlib
import os
import stat

import pytest

from harness import callers
from harness.call_generator import CALL_NAMES, OPTIONAL_CALL_NAMES, QUERY_NAMES, CallGenerator
from harness.callers import Credentials, start_caller
from harness.files import WRITER_MODES, describe_tree, requires_root
from harness.front_ends import mount_volume
from harness.guest import scale_count
from harness.private_directories import (
    PRIVATE_KINDS, mount_private_directory, mount_published_tree
)
from harness.programs import run_command
from harness.system_calls import MAX_EXPLICIT_TIME_NS

# The namespace maps the owners 1001 and 1002, but not 0 and 3000.
ID_MAP = "1001 1001 2\n0 1000 1"
CREDENTIALS = [
    Credentials(),
    Credentials(capabilities=()),
    Credentials(1001, 1001),
    Credentials(1002, 1002, groups=(1001, 3000)),
    Credentials(3000, 3000, groups=(1002,), has_pid_namespace=True),
    Credentials(1001, 1002, real_uid=1002),
    Credentials(id_map=ID_MAP),
    Credentials(1002, 1002, capabilities=(callers.CAP_DAC_OVERRIDE, callers.CAP_FSETID)),
    Credentials(1001, 1001, capabilities=(callers.CAP_DAC_READ_SEARCH, callers.CAP_CHOWN)),
    Credentials(3000, 3000, capabilities=(callers.CAP_FOWNER,)),
]
WRITER_CALLS_PER_ROUND = 250
READER_CALLS_PER_ROUND = 50
SEALED_CALL_COUNT = scale_count(500)
SHORT_ROUND_COUNT = scale_count(15)
MAX_ROUND_COUNT = 400


def pytest_generate_tests(metafunc):
    first_seed = metafunc.config.getoption("--first-seed")
    seed_count = metafunc.config.getoption("--seed-count")
    if "private_kind" in metafunc.fixturenames:
        metafunc.parametrize("seed", range(first_seed, first_seed + seed_count))
        return
    cases = [
        pytest.param(mode, seed, id=f"{''.join(mode).lstrip('-') or 'default'}-{seed}")
        for index, mode in enumerate(WRITER_MODES)
        for seed in range(first_seed + index * seed_count, first_seed + (index + 1) * seed_count)
    ]
    metafunc.parametrize("mount_options, seed", cases)


@pytest.fixture
def tmpfs(cluster):
    directory = cluster.make_path("tmpfs")
    directory.mkdir()
    run_command("mount", "-t", "tmpfs", "-o", "nosuid,nodev", "tmpfs", directory)
    yield directory
    run_command("umount", directory)


def run_reference_call(reference, name, arguments):
    result = reference.run_call(name, arguments)
    if (name, result[0]) == ("call_truncate", "ok"):
        # If the size stays, ext4 and a mount set mtime, but tmpfs only if the file has pages.
        assert reference.run_call("touch_file", {"path": arguments["path"]}) == ("ok", None)
    return result


class Comparison:
    """Runs each call in two processes with equal credentials: on tmpfs, and on a mount."""

    def __init__(self, seed, log_path):
        self._outcome_counts = collections.Counter()
        self._generator = CallGenerator(seed)
        self._log_path = log_path

    def get_unsuccessful_call_names(self):
        required_names = [name for name in CALL_NAMES if name not in OPTIONAL_CALL_NAMES]
        return [name for name in required_names if self._outcome_counts[name, "ok"] == 0]

    def compare_calls(self, role, caller_pairs, call_names, call_count):
        for _ in range(call_count):
            credentials = self._generator.random.choice(CREDENTIALS)
            reference, caller = caller_pairs[credentials]
            name, arguments = self._generator.draw_call(call_names, reference.proc_directory)
            expected = run_reference_call(reference, name, arguments)
            description = f"{role} caller={CREDENTIALS.index(credentials)} {name} {arguments}"
            with self._log_path.open("a") as log_file:
                print(description, expected, file=log_file)
            actual = caller.run_call(name, arguments)
            assert actual == expected, f"{description}: {actual=} {expected=} by {credentials}"
            self._outcome_counts[name, expected[0]] += 1


def start_caller_pairs(exit_stack, tmpfs, mount):
    # tmpfs has no O_DIRECT before Linux 6.6, and that flag must not change a result.
    return {
        credentials: [
            exit_stack.enter_context(start_caller(root, credentials, direct_flag))
            for root, direct_flag in ((tmpfs, 0), (mount.path, os.O_DIRECT))
        ]
        for credentials in CREDENTIALS
    }


def reset_root_modes(*roots):
    """Otherwise most calls would soon be refused."""
    for root in roots:
        root.chmod(0o777)


def acknowledge_changes(writer, caller_pairs):
    for _, caller in caller_pairs.values():
        assert caller.run_call("sync_mappings", {}) == ("ok", None)
    run_command("sync", writer.path)


def leave_removed_directories(caller_pairs):
    """On a reader they may give ENOENT, as docs/files.md says."""
    for pair in caller_pairs.values():
        _, indexes = pair[0].run_call("find_removed_directories", {})
        for caller in pair:
            assert caller.run_call("leave_directories", {"indexes": indexes}) == ("ok", None)


@requires_root
def test_mounts_behave_like_tmpfs(cluster, tmpfs, writer, reader, is_full_size, seed):
    comparison = Comparison(seed, cluster.make_path("calls.log"))
    with contextlib.ExitStack() as exit_stack:
        writer_callers = start_caller_pairs(exit_stack, tmpfs, writer)
        reader_callers = start_caller_pairs(exit_stack, tmpfs, reader)
        reset_root_modes(tmpfs, writer.path)
        for round_index in range(MAX_ROUND_COUNT):
            if round_index >= SHORT_ROUND_COUNT and not is_full_size:
                if not comparison.get_unsuccessful_call_names():
                    break
            comparison.compare_calls("writer", writer_callers, CALL_NAMES, WRITER_CALLS_PER_ROUND)
            reset_root_modes(tmpfs, writer.path)
            acknowledge_changes(writer, writer_callers)
            leave_removed_directories(reader_callers)
            comparison.compare_calls("reader", reader_callers, QUERY_NAMES, READER_CALLS_PER_ROUND)
            assert describe_tree(reader.path) == describe_tree(tmpfs)
    assert describe_tree(writer.path) == describe_tree(tmpfs)
    assert comparison.get_unsuccessful_call_names() == []

    assert writer.stop() == 0
    with mount_volume(cluster, "files") as successor:
        assert describe_tree(successor.path) == describe_tree(tmpfs)

    cluster.run("volume", "seal", "files")
    with contextlib.ExitStack() as exit_stack:
        sealed = exit_stack.enter_context(mount_volume(cluster, "files", "--read-only"))
        sealed_callers = start_caller_pairs(exit_stack, tmpfs, sealed)
        comparison.compare_calls("sealed", sealed_callers, QUERY_NAMES, SEALED_CALL_COUNT)
        assert describe_tree(sealed.path) == describe_tree(tmpfs)


@requires_root
def test_chain_of_clones_behaves_like_tmpfs(cluster, tmpfs, mount_options, is_full_size, seed):
    if mount_options != ("--async",) and not is_full_size:
        pytest.skip("needs --full-size")
    comparison = Comparison(seed, cluster.make_path("calls.log"))
    name = cluster.create_volume("version-0")
    for version in range(1, 30 if is_full_size else 4):
        with contextlib.ExitStack() as exit_stack:
            writer = exit_stack.enter_context(mount_volume(cluster, name, *mount_options))
            reader = exit_stack.enter_context(mount_volume(cluster, name, "--read-only"))
            writer_callers = start_caller_pairs(exit_stack, tmpfs, writer)
            reset_root_modes(tmpfs, writer.path)
            comparison.compare_calls("writer", writer_callers, CALL_NAMES, WRITER_CALLS_PER_ROUND)
            acknowledge_changes(writer, writer_callers)
            assert describe_tree(reader.path) == describe_tree(tmpfs)
            assert describe_tree(writer.path) == describe_tree(tmpfs)
        cluster.run("volume", "seal", name)
        cluster.run("volume", "clone", name, f"version-{version}")
        name = f"version-{version}"


def list_inodes(root):
    return {path.relative_to(root): path.lstat() for path in walk_paths(root)}


def walk_paths(path):
    yield path
    if stat.S_ISDIR(path.lstat().st_mode):
        for child in sorted(path.iterdir()):
            yield from walk_paths(child)


def describe_links_and_times(root, has_clock_times=False):
    """Return the first name of each path's inode, and its mtime unless that is from a clock."""
    first_paths = {}
    return {
        path: (
            first_paths.setdefault(status.st_ino, path),
            status.st_mtime_ns
            if has_clock_times or status.st_mtime_ns < MAX_EXPLICIT_TIME_NS
            else None,
        )
        for path, status in list_inodes(root).items()
    }


@requires_root
@pytest.mark.parametrize("private_kind", PRIVATE_KINDS)
def test_private_directory_behaves_like_tmpfs(cluster, tmpfs, private_kind, is_full_size, seed):
    """The first job starts empty. Each later job of a cache inherits the tree of the last one."""
    comparison = Comparison(seed, cluster.make_path("calls.log"))
    job_count = (20 if is_full_size else 3) if private_kind == "cache" else 1
    round_count = (MAX_ROUND_COUNT if is_full_size else SHORT_ROUND_COUNT) // job_count + 1
    for _ in range(job_count):
        with mount_private_directory(cluster, private_kind, "tree") as directory:
            with contextlib.ExitStack() as exit_stack:
                caller_pairs = start_caller_pairs(exit_stack, tmpfs, directory)
                for _ in range(round_count):
                    reset_root_modes(tmpfs, directory.path)
                    comparison.compare_calls(
                        "writer", caller_pairs, CALL_NAMES, WRITER_CALLS_PER_ROUND
                    )
            assert describe_tree(directory.path) == describe_tree(tmpfs)
            links_and_times = describe_links_and_times(directory.path, has_clock_times=True)
            assert directory.finish_job() == 0
        with mount_published_tree(cluster, private_kind, "tree") as published:
            assert describe_tree(published.path) == describe_tree(tmpfs)
            assert describe_links_and_times(published.path) == describe_links_and_times(tmpfs)
            assert describe_links_and_times(published.path, has_clock_times=True) == links_and_times
