"""The quota of a files volume: ENOSPC, recovery from it, and the return of space."""

import errno
import itertools
import os
import shutil

import pytest

from harness.files import MIB, assert_errno
from harness.front_ends import mount_volume
from harness.guest import scale_count
from harness.programs import run_command
from harness.waiting import wait_until

VOLUME_BYTES = 8 * MIB
METADATA_RESERVE_BYTES = VOLUME_BYTES // 32
DATA_BYTES = VOLUME_BYTES - METADATA_RESERVE_BYTES


@pytest.fixture
def writer(cluster):
    with mount_volume(cluster, cluster.create_volume("small", size=VOLUME_BYTES)) as mount:
        yield mount
        assert mount.stop() == 0


def get_free_bytes(directory):
    return shutil.disk_usage(directory).free


def fill_file(path):
    """Append random pages until the volume is full, and return what was acknowledged."""
    contents = bytearray()
    with open(path, "ab", buffering=0) as file:
        for length in (MIB, 4096):
            with assert_errno(errno.ENOSPC):
                while True:
                    data = os.urandom(length)
                    contents += data[: file.write(data)]
    return contents


def test_full_volume_keeps_data_and_recovers(cluster, writer):
    assert shutil.disk_usage(writer.path).total == VOLUME_BYTES
    initial_free_bytes = get_free_bytes(writer.path)
    path = writer.path / "filler"
    for _ in range(3):
        contents = fill_file(path)
        assert len(contents) >= 0.99 * DATA_BYTES
        assert get_free_bytes(writer.path) == 0

        contents[5:MIB] = os.urandom(MIB - 5)
        with open(path, "r+b", buffering=0) as file:
            for _ in range(20):
                assert os.pwrite(file.fileno(), contents[5:MIB], 5) == MIB - 5
        with mount_volume(cluster, "small", "--read-only") as reader:
            assert (reader.path / "filler").read_bytes() == contents

        os.truncate(path, MIB)
        assert get_free_bytes(writer.path) == len(contents) - MIB
        path.unlink()
        assert get_free_bytes(writer.path) == initial_free_bytes


def test_volume_full_of_small_files_recovers(writer):
    page_count = DATA_BYTES // 4096
    (writer.path / "filler").write_bytes(bytes((page_count - scale_count(page_count)) * 4096))
    for _ in range(2):
        (writer.path / "tree").mkdir()
        with assert_errno(errno.ENOSPC):
            for index in itertools.count():
                (writer.path / "tree" / f"{index:0250}").write_bytes(b"x")
        assert index > scale_count(1500)
        shutil.rmtree(writer.path / "tree")


def test_open_unlinked_file_keeps_its_space_until_closed(writer):
    data = os.urandom(4 * MIB)
    with open(writer.path / "unlinked", "w+b", buffering=0) as file:
        file.write(data)
        os.unlink(writer.path / "unlinked")
        assert len(fill_file(writer.path / "filler")) < 4 * MIB
        assert os.pread(file.fileno(), len(data), 0) == data
    assert len(fill_file(writer.path / "filler")) >= 4 * MIB - 4096


def test_descriptor_of_a_read_only_token_is_stale_once_its_space_is_reused(cluster, writer):
    data = os.urandom(4 * MIB)
    (writer.path / "artifact").write_bytes(data)
    with mount_volume(cluster.use_token("small", "--read-only"), "small", "--read-only") as reader:
        with open(reader.path / "artifact", "rb", buffering=0) as file:
            os.unlink(writer.path / "artifact")
            assert os.pread(file.fileno(), len(data), 0) == data
            fill_file(writer.path / "filler")
            with assert_errno(errno.ESTALE):
                file.read(1)


def test_truncated_file_returns_memory_to_nodes(cluster):
    def get_used_bytes():
        return sum(node["used_bytes"] for node in cluster.list_nodes())

    with mount_volume(cluster, cluster.create_volume("files")) as mount:
        initial_bytes = get_used_bytes()
        (mount.path / "file").write_bytes(os.urandom(32 * MIB))
        wait_until(
            lambda: get_used_bytes() > initial_bytes + 90 * MIB, "three replicas had the file"
        )
        os.truncate(mount.path / "file", 0)
        wait_until(lambda: get_used_bytes() < initial_bytes + 9 * MIB, "memory returned", 60, 1)


def test_used_bytes_omit_unlinked_files_once_they_are_closed(cluster, writer):
    def wait_for_used_mib(expected_mib):
        wait_until(
            lambda: cluster.get_volume_info("small")["used_bytes"] // MIB == expected_mib,
            f"used_bytes was {expected_mib} MiB",
        )

    for name in ("kept", "open", "closed"):
        (writer.path / name).write_bytes(os.urandom(2 * MIB))
    wait_for_used_mib(6)
    with open(writer.path / "open"):
        os.unlink(writer.path / "open")
        os.unlink(writer.path / "closed")
        wait_for_used_mib(4)
    (writer.path / "empty").touch()
    wait_for_used_mib(2)


def test_full_cache_fails_no_compilation(cluster, writer):
    fill_file(writer.path / "filler")
    directory = cluster.make_path("build")
    directory.mkdir()
    environment = os.environ | {
        "CCACHE_DIR": str(writer.path), "CCACHE_TEMPDIR": str(directory / "temporary")
    }
    for index in range(scale_count(40)):
        (directory / "source.c").write_text(f"int value_{index};\n")
        run_command("ccache", "cc", "-c", "source.c", cwd=directory, env=environment)
        assert b"value_%d\0" % index in (directory / "source.o").read_bytes()
    assert len(os.listdir(writer.path)) > 2
