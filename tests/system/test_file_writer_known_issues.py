"""What a writer still does wrongly. Each test is expected to fail."""

import contextlib
import os
import random

from harness.known_issues import mark_known_issue
from harness.system_calls import close_on_exit
from harness.waiting import repeat_in_background

RECORD_BYTES = 7001
RECORD_COUNT = 64
FILE_BYTES = RECORD_BYTES * RECORD_COUNT


@mark_known_issue("an unaligned write is two changes if its first page is evicted during the call")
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
