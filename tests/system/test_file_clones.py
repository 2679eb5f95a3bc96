"""Mounts of clones: the kernel's caches with inherited pages, and flattening."""

import mmap
import os
import random

import pytest

from harness.files import MIB, WRITER_MODES, punch_hole
from harness.front_ends import mount_volume
from harness.waiting import wait_until

PAGE_SIZE = 4096
CONTENTS = random.Random(1).randbytes(MIB + 1000)
MAX_LAYER_COUNT = 16  # Past it, publishing waits for the copy.


def create_clone(cluster):
    with mount_volume(cluster, cluster.create_volume("parent"), "--async") as parent:
        (parent.path / "file").write_bytes(CONTENTS)
    cluster.run("volume", "seal", "parent")
    cluster.run("volume", "clone", "parent", "clone")


@pytest.mark.parametrize("mode", WRITER_MODES, ids="".join)
def test_writes_stores_and_holes_combine_with_inherited_pages(cluster, mode):
    create_clone(cluster)
    expected = bytearray(CONTENTS)
    with mount_volume(cluster, "clone", "--read-only") as reader:
        assert (reader.path / "file").read_bytes() == expected
        with mount_volume(cluster, "clone", *mode) as writer:
            with open(writer.path / "file", "r+b", buffering=0) as file:
                os.pwrite(file.fileno(), b"written", 5 * PAGE_SIZE - 3)
                expected[5 * PAGE_SIZE - 3:5 * PAGE_SIZE + 4] = b"written"
                with mmap.mmap(file.fileno(), 0) as mapping:
                    for offset in (10, 20 * PAGE_SIZE + 10, len(CONTENTS) - 6):
                        mapping[offset:offset + 6] = expected[offset:offset + 6] = b"stored"
                    offset, length = 20 * PAGE_SIZE + 100, 3 * PAGE_SIZE
                    assert punch_hole(file.fileno(), length, offset) == 0
                    expected[offset:offset + length] = bytes(length)
                    assert mapping[:] == expected
            os.truncate(writer.path / "file", MIB - 100)
            with open(writer.path / "file", "ab") as file:
                file.write(b"appended")
            expected[MIB - 100:] = b"appended"
            assert (writer.path / "file").read_bytes() == expected
        with open(reader.path / "file", "rb") as file:
            assert file.read() == expected
            assert os.lseek(file.fileno(), 0, os.SEEK_HOLE) == 21 * PAGE_SIZE
    with mount_volume(cluster, "parent", "--read-only") as parent:
        assert (parent.path / "file").read_bytes() == CONTENTS


def test_prefetched_files_that_change_before_their_open_have_their_new_contents(cluster):
    expected = {f"{index:03}": CONTENTS[index:index + 6000] for index in range(200)}
    with mount_volume(cluster, cluster.create_volume("parent"), "--async") as parent:
        for name, contents in expected.items():
            (parent.path / name).write_bytes(contents)
    cluster.run("volume", "seal", "parent")
    cluster.run("volume", "clone", "parent", "clone")
    with mount_volume(cluster, "clone", "--async") as writer:
        for index, (name, contents) in enumerate(expected.items()):
            if index % 10 == 5:
                with open(writer.path / name, "r+b") as file, mmap.mmap(file.fileno(), 0) as pages:
                    pages[:6] = b"stored"
                contents = b"stored" + contents[6:]
            elif index % 10 == 9:
                os.truncate(writer.path / name, 100)
                os.truncate(writer.path / name, len(contents))
                contents = contents[:100].ljust(len(contents), b"\0")
            assert (writer.path / name).read_bytes() == contents, name


def test_a_cache_keeps_a_bounded_number_of_layers(cluster):
    directory = cluster.make_path("cache")
    script = 'cd "$0"; echo $1 >>log; head -c 100000 /dev/urandom | tee "$2" >$1; cp "$2" "$2.$1"'
    source = cluster.make_path("source")
    version_count = MAX_LAYER_COUNT + 4
    for version in range(version_count):
        cluster.run("run", "--cache", f"key:{directory}", "--size", "16MiB", "--", "sh", "-ec",
                    script, directory, version, source)

    checks = "; ".join(f'cmp {version} "{source}.{version}"' for version in range(version_count))
    output = cluster.run("run", "--cache", f"key:{directory}:no-save", "--", "sh", "-ec",
                         f'cd "$0"; {checks}; cat log', directory).stdout
    assert output.split() == [b"%d" % version for version in range(version_count)]
    wait_until(lambda: len(cluster.run_json("volume", "list")) <= MAX_LAYER_COUNT,
               "the layers of the flattened versions were deleted")
