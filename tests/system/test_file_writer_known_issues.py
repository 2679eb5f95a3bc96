"""What a writer still does wrongly. Each test is expected to fail."""

import contextlib
import mmap
import os
import random

import pytest

from harness.known_issues import mark_known_issue
from harness.system_calls import LIBC, close_on_exit
from harness.waiting import repeat_in_background
from test_file_unaligned_writes import IN_OPEN

RECORD_BYTES = 7001
RECORD_COUNT = 64
FILE_BYTES = RECORD_BYTES * RECORD_COUNT


@mark_known_issue("an unaligned write is two changes if its first page is evicted during the call",
                  failure="assert data.count(")
def test_unaligned_writes_are_atomic_beside_evictions(writer, reader):
    (writer.path / "file").write_bytes(bytes(FILE_BYTES))
    with contextlib.ExitStack() as stack:
        output = stack.enter_context(close_on_exit(os.open(writer.path / "file", os.O_WRONLY)))
        source = stack.enter_context(close_on_exit(os.open(reader.path / "file", os.O_RDONLY)))

        def overwrite_record():
            offset = random.randrange(RECORD_COUNT) * RECORD_BYTES
            os.pwrite(output, random.randbytes(1) * RECORD_BYTES, offset)
            os.posix_fadvise(output, 0, 0, os.POSIX_FADV_DONTNEED)

        for _ in range(4):
            stack.enter_context(repeat_in_background(overwrite_record, interval=0))
        for _ in range(2000):
            data = os.pread(source, FILE_BYTES, 0)
            for offset in range(0, FILE_BYTES, RECORD_BYTES):
                assert data.count(data[offset], offset, offset + RECORD_BYTES) == RECORD_BYTES


@mark_known_issue("the mount opens a mapped file to extend it, and a watch reports that",
                  failure="DID NOT RAISE")
def test_extension_reports_no_open_of_its_file(writer):
    with open(writer.path / "file", "w+b", buffering=0) as file:
        file.write(b"data")
        with (
            mmap.mmap(file.fileno(), 0) as mapping,
            close_on_exit(LIBC.inotify_init1(os.O_NONBLOCK)) as events,
        ):
            mapping[:1] = b"D"
            assert LIBC.inotify_add_watch(events, os.fsencode(file.name), IN_OPEN) > 0
            file.truncate(FILE_BYTES)
            with pytest.raises(BlockingIOError):
                os.read(events, 4096)
