"""A private mount's kernel evicts an inode while a reply that caches its attributes is pending."""

import contextlib
import ctypes
import mmap
import os
import time
from pathlib import Path

import pytest

from harness.forked_calls import fork_call, repeat_in_processes, wait_for_exit_code
from harness.guest import requires_guest, scale_count
from harness.mappings import map_source_file, wait_until_blocked_in
from harness.private_directories import mount_private_directory
from harness.processes import pause_processes
from harness.system_calls import LIBC, check_result
from harness.waiting import wait_until


@contextlib.contextmanager
def delay_listing_reply(cluster, cache, check_status):
    """The kernel applies the reply that lists `listed` only after the block, because it first
    copies the names into a mapping of a paused mount. `check_status` then gets the status of
    `listed/entry`, before which `cache` can send no notification.
    """

    def list_and_check():
        descriptor = os.open(cache.path / "listed", os.O_RDONLY)
        array = (ctypes.c_char * len(buffer)).from_buffer(buffer)
        check_result(LIBC.getdents64(descriptor, array, len(buffer)))
        check_status(os.stat("entry", dir_fd=descriptor))

    def has_exited_or_sent_request():
        has_exited = os.waitid(os.P_PID, pid, os.WEXITED | os.WNOHANG | os.WNOWAIT)
        return has_exited or "request_wait_answer" in Path(f"/proc/{pid}/wchan").read_text()

    with map_source_file(cluster, bytes(mmap.PAGESIZE)) as (source, buffer):
        with contextlib.ExitStack() as cache_pause:
            with pause_processes(source.get_processes()):
                pid = fork_call(list_and_check)
                wait_until_blocked_in(pid, "folio_(wait|lock)")
                yield
                cache_pause.enter_context(pause_processes([cache.process]))
            wait_until(has_exited_or_sent_request, "stat() began", interval=0.01)
        assert wait_for_exit_code(pid) == 0


def test_late_listing_does_not_restore_the_size_of_a_file(cluster):
    def check_status(status):
        assert (status.st_size, status.st_nlink) == (10, 1)

    with mount_private_directory(cluster, "cache", "key") as cache:
        (cache.path / "listed").mkdir()
        (cache.path / "link").write_bytes(b"old")
        os.link(cache.path / "link", cache.path / "listed/entry")
        assert cache.finish_job() == 0
    with mount_private_directory(cluster, "cache", "key") as cache:
        with delay_listing_reply(cluster, cache, check_status):
            os.truncate(cache.path / "link", 10)
            (cache.path / "link").unlink()


@requires_guest
def test_late_listing_does_not_restore_the_mode_of_a_directory(cluster):
    def check_status(status):
        assert status.st_mode & 0o777 == 0o700

    with mount_private_directory(cluster, "cache", "key") as cache:
        (cache.path / "listed/entry").mkdir(0o755, parents=True)
        with delay_listing_reply(cluster, cache, check_status):
            (cache.path / "listed/entry").chmod(0o700)
            for _ in range(2):  # The first pass can only mark an entry as unreferenced.
                Path("/proc/sys/vm/drop_caches").write_text("2")


@pytest.mark.long_fault
def test_stat_has_the_new_size_after_a_preempted_lookup_of_another_link(cluster):
    def scan_files():
        os.sched_setaffinity(0, cpus)
        os.chdir(cache.path / "scanned")
        for progress[0] in range(file_count):
            os.stat(str(progress[0]))

    file_count, cpus = scale_count(4000), [max(os.sched_getaffinity(0))]
    progress, indexes = memoryview(mmap.mmap(-1, 8)).cast("q"), set()
    with mount_private_directory(cluster, "cache", "key") as cache:
        (cache.path / "scanned").mkdir()
        for index in range(file_count):
            (cache.path / str(index)).write_bytes(b"old")
            os.link(cache.path / str(index), cache.path / f"scanned/{index}")
        assert cache.finish_job() == 0
    with mount_private_directory(cluster, "cache", "key") as cache:
        with repeat_in_processes(lambda: os.sched_setaffinity(0, cpus), 3):
            pid, deadline = fork_call(scan_files), time.monotonic() + 10
            while (index := progress[0]) < file_count - 1 and time.monotonic() < deadline:
                time.sleep(0.0002)
                if progress[0] == index and index not in indexes:
                    indexes.add(index)
                    os.truncate(cache.path / str(index), 10)
                    (cache.path / str(index)).unlink()
        assert wait_for_exit_code(pid) == 0
        assert {(cache.path / f"scanned/{index}").stat().st_size for index in indexes} == {10}
