"""Mappings mixed with other data calls, SQLite, and many callers at once."""

import contextlib
import errno
import mmap
import os
import random
import sqlite3
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.files import describe_tree
from harness.guest import scale_count

MAX_FILE_BYTES = 200_000

pytestmark = pytest.mark.parametrize("mount_options", [(), ("--write-back",)])


@pytest.fixture
def mounts(writer, reader):
    yield writer.path, reader.path
    assert writer.stop() == 0


def change_file(generator, descriptor, expected):
    """Apply one random write, mapped write or truncate to the file and to `expected`."""
    offset = generator.randrange(MAX_FILE_BYTES)
    data = generator.randbytes(generator.randrange(1, 20_000))
    end = offset + len(data)
    kind = generator.choice(["write", "map", "truncate"])
    if kind == "truncate":
        os.ftruncate(descriptor, offset)
        expected[:] = expected[:offset].ljust(offset, b"\0")
        return
    if kind == "write":
        os.pwrite(descriptor, data, offset)
    else:
        os.ftruncate(descriptor, max(end, len(expected)))
        with mmap.mmap(descriptor, end) as mapping:
            mapping[offset:end] = data
    expected[:] = expected.ljust(end, b"\0")
    expected[offset:end] = data


def test_mappings_reads_and_writes_agree(mounts, is_full_size):
    writer, reader = mounts

    def exercise_file(seed):
        generator = random.Random(seed)
        path = writer / str(seed)
        expected = bytearray()
        with open(path, "w+b") as output, open(path, "rb") as file:
            for step in range(10_000 if is_full_size else scale_count(500)):
                change_file(generator, output.fileno(), expected)
                descriptor = generator.choice([output, file]).fileno()
                if expected and generator.random() < 0.3:
                    with mmap.mmap(descriptor, 0, access=mmap.ACCESS_READ) as mapping:
                        assert mapping[:] == expected, f"seed={seed} step={step}"
                elif generator.random() < 0.3:
                    assert os.pread(descriptor, 2 * MAX_FILE_BYTES, 0) == expected, f"step={step}"
        assert (reader / path.name).read_bytes() == expected

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(exercise_file, range(4)))


def test_sqlite_with_concurrent_connections(mounts):
    writer, reader = mounts
    row_count = scale_count(100)

    def insert_rows(seed):
        with contextlib.closing(sqlite3.connect(writer / "db", timeout=60)) as connection:
            for _ in range(row_count):
                with connection:
                    connection.execute("insert into rows values (?, randomblob(3000))", (seed,))

    with contextlib.closing(sqlite3.connect(writer / "db")) as connection:
        connection.executescript("pragma journal_mode=wal; create table rows(seed, data);")
        with ThreadPoolExecutor(4) as executor:
            list(executor.map(insert_rows, range(4)))
        connection.execute("select count(*) from rows").fetchall()
        connection.execute("pragma journal_mode=delete")
    with contextlib.closing(sqlite3.connect(f"file:{reader}/db?mode=ro", uri=True)) as connection:
        assert connection.execute("pragma integrity_check").fetchall() == [("ok",)]
        assert connection.execute("select count(*) from rows").fetchall() == [(4 * row_count,)]


def test_racing_callers_leave_one_tree(mounts, is_full_size):
    """The writer's kernel caches names, so they must match what a reader derives from the log."""
    writer, reader = mounts
    changes = [
        lambda path, _: path.mkdir(),
        lambda path, _: path.rmdir(),
        lambda path, _: path.unlink(),
        lambda path, _: path.write_bytes(os.urandom(5000)),
        lambda path, _: path.read_bytes(),
        lambda path, _: os.listdir(path),
        os.rename,
        os.link,
    ]

    def run_changes(seed):
        generator = random.Random(seed)
        for _ in range(30_000 if is_full_size else scale_count(1500)):
            depth = generator.randint(1, 3)
            paths = [writer.joinpath(*generator.choices("abc", k=depth)) for _ in range(2)]
            try:
                generator.choice(changes)(*paths)
            except OSError as error:
                assert error.errno not in (errno.EIO, errno.ESTALE)

    with ThreadPoolExecutor(8) as executor:
        list(executor.map(run_changes, range(8)))
    assert describe_tree(writer) == describe_tree(reader)
