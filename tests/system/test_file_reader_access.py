"""Who can use a mount, and through which paths."""

import contextlib
import ctypes
import errno
import itertools
import mmap
import os
import random
import subprocess
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import pytest

from harness.files import read_mapping, requires_root, switch_user
from harness.front_ends import mount_volume
from harness.private_mounts import NOBODY, mount_privately
from harness.programs import run_command
from harness.waiting import wait_until

pytestmark = requires_root

PATHS = ["outer", "outer/file", "outer/inner", "outer/inner/file"]
CLONE_NEWNS = 0x20000
container_state = {}  # Of the process that start_container() returns.


def get_access_results(root):
    results = []
    for path in PATHS:
        results += [os.access(root / path, mode) for mode in (os.R_OK, os.X_OK)]
        for flags in (os.O_RDONLY, os.O_PATH):
            try:
                os.close(os.open(root / path, flags))
                results.append("opened")
            except OSError as error:
                results.append(errno.errorcode[error.errno])
    return results


def test_permissions_follow_the_writer(cluster, writer, reader):
    cluster.directory.chmod(0o755)
    (writer.path / "outer/inner").mkdir(parents=True)
    for path in ("outer/file", "outer/inner/file"):
        (writer.path / path).touch()
    generator = random.Random(1)
    seen_results = set()
    for index in range(100):
        path = writer.path / generator.choice([".", *PATHS])
        if index % 2 == 0:
            os.chmod(path, generator.randrange(0o1000) | generator.choice([0, 0o111]))
        else:
            os.chown(path, generator.choice([0, 1001]), generator.choice([0, 1001, 1002]))
        with switch_user(1001, 1001, generator.choice([[], [1002]])):
            results = get_access_results(reader.path)
            assert results == get_access_results(writer.path)
        seen_results.update(results)
    assert seen_results == {True, False, "opened", "EACCES"}


def enter_container(reader_pid, original, uid):
    """Only a bind mount of the reader remains in the new namespace."""
    libc = ctypes.CDLL(None)
    with open(f"/proc/{reader_pid}/ns/mnt") as namespace:
        assert libc.setns(namespace.fileno(), CLONE_NEWNS) == 0 == libc.unshare(CLONE_NEWNS)
    root = original.with_name("container")
    run_command("mount", "--no-canonicalize", "--bind", original, root)
    run_command("umount", "--no-canonicalize", "--lazy", original)
    os.setgroups([])
    os.setgid(uid)
    os.setuid(uid)
    os.chdir(root / "outer/inner")
    container_state["file"] = open("file", "rb")
    with open(root / "mapped", "rb") as file:
        container_state["mapping"] = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY)


def describe_container():
    assert os.path.isdir(max(os.listdir()))
    size = os.fstat(container_state["file"].fileno()).st_size
    return size, Path("file").read_bytes(), sorted(os.listdir())


def read_container_mapping():
    return read_mapping(container_state["mapping"])


@contextlib.contextmanager
def start_container(writer, reader, uid):
    """Yield a function that changes the volume, and checks what a process in a container sees."""
    inner = writer.path / "outer/inner"
    (inner / "version-0").mkdir(parents=True)
    (inner / "file").touch()
    (writer.path / "mapped").write_bytes(b"0")
    versions = itertools.count(1)

    def check_change():
        version = next(versions)
        (inner / "file").write_bytes(b"x" * version)
        (inner / f"version-{version - 1}").rename(inner / f"version-{version}")
        with open(writer.path / "mapped", "r+b") as file:
            file.write(b"%d" % version)
        os.utime(writer.path / "mapped", (0, 0))  # Neither the size nor the time shows the change.
        expected = (version, b"x" * version, ["file", f"version-{version}"])
        assert container.submit(describe_container).result() == expected
        wait_until(
            lambda: container.submit(read_container_mapping).result() == b"%d" % version,
            "the mapping was updated",
            timeout=10,
        )

    with ProcessPoolExecutor(1) as container:
        container.submit(enter_container, reader.process.pid, reader.path, uid).result()
        check_change()
        yield check_change


@pytest.mark.parametrize("uid", [0, NOBODY])
def test_bind_mount_in_another_namespace_needs_no_original(cluster, writer, uid):
    with mount_privately(cluster, uid, "--read-only") as reader:
        moved_path = reader.path.with_name("moved")
        commands = [
            ("mount", "-t", "tmpfs", "none", reader.path),
            ("umount", reader.path),
            ("mount", "--move", reader.path, moved_path),
            ("umount", moved_path),
        ]
        with start_container(writer, reader, uid) as check_change:
            for program, *arguments in commands:
                enter_namespace = ("nsenter", "--mount", "--target", reader.process.pid)
                run_command(*enter_namespace, program, "--no-canonicalize", *arguments)
                time.sleep(0.2)  # The reader's idle helper threads end.
                check_change()
        assert reader.process.wait(30) == 0


def test_reader_without_root_needs_no_permission_for_updates(cluster, writer):
    with (
        mount_privately(cluster, NOBODY, "--read-only") as reader,
        start_container(writer, reader, NOBODY) as check_change,
    ):
        for path in ("outer", ".", "mapped"):
            (writer.path / path).chmod(0o700)
            check_change()


MAPPING_SCRIPT = """
import mmap, os, sys
with open(sys.argv[1] + "/file", "w+b") as file:
    file.truncate(5)
    mapping = mmap.mmap(file.fileno(), 5)
    os.chmod(sys.argv[1], 0)
    mapping[:] = b"store"
    print("stored", flush=True)
    sys.stdin.read()
    os._exit(0)
"""


def test_writer_without_root_needs_no_permission_to_save_mapped_stores(cluster):
    cluster.create_volume("files")
    with mount_privately(cluster, NOBODY) as writer:
        process, log_path = cluster.spawn(
            "nsenter", "--mount", "--target", writer.process.pid, f"--setuid={NOBODY}",
            f"--setgid={NOBODY}", "/usr/bin/python3", "-c", MAPPING_SCRIPT, writer.path,
            program=Path("/usr/bin/env"), stdin=subprocess.PIPE,
        )
        wait_until(lambda: "stored" in log_path.read_text(), "the process had stored")
        assert writer.stop() == 0
        process.stdin.close()
        process.wait(30)
    with mount_volume(cluster, "files", "--read-only") as reader:
        assert (reader.path / "file").read_bytes() == b"store"
