"""What a reader still answers wrongly. Each test is expected to fail."""

import contextlib
import mmap
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from harness.files import MIB, read_mapping, requires_root
from harness.forked_calls import fork_call, wait_for_exit_code
from harness.front_ends import mount_volume
from harness.guest import scale_count
from harness.known_issues import mark_known_issue
from harness.private_mounts import NOBODY, mount_privately, run_python_as_owner
from harness.processes import kill_processes, pause_processes
from harness.waiting import FAILOVER_SECONDS, wait_until
from test_file_page_cache import map_file, send_file
from test_file_reader_outages import PAGE_BYTES, evict_first_page, start_load
from test_file_reader_reads import TORN_READ_SOURCE, overwrite_repeatedly
from test_file_registration import overwrite_file

MADV_POPULATE_READ = 22


@pytest.mark.long_fault
@mark_known_issue("a mapping keeps its old data if the reader's watchdog is killed with it",
                  failure='read_mapping(mapping) == b"new"')
def test_mapping_of_a_killed_reader_has_no_old_data(writer, reader):
    (writer.path / "file").write_bytes(b"old")
    with (
        open(reader.path / "file", "rb") as file,
        mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY) as mapping,
    ):
        assert read_mapping(mapping) == b"old"
        reader.process.suspend()  # Otherwise it would drop the pages itself.
        kill_processes(reader.process.children())
        kill_processes([reader.process])
        with open(writer.path / "file", "r+b") as output:
            output.write(b"new")
        time.sleep(FAILOVER_SECONDS)
        with contextlib.suppress(OSError):
            assert read_mapping(mapping) == b"new"


@mark_known_issue("during a pause, the watchdog's drop stops at a page on which a fault waits",
                  failure="the second page was old")
def test_paused_reader_drops_the_pages_behind_a_waiting_fault(writer, reader):
    def check_second_page():
        assert mapping[PAGE_BYTES:] == b"new"

    (writer.path / "file").write_bytes(bytes(PAGE_BYTES) + b"old")
    with open(reader.path / "file", "rb") as file, map_file(file) as mapping:
        read_mapping(mapping)
        with pause_processes([reader.process]):
            evict_first_page(file, mapping)
            first_pid = start_load(mapping, 0, bytes(1))
            overwrite_file(writer.path / "file", bytes(PAGE_BYTES) + b"new")
            second_pid = fork_call(check_second_page)
            time.sleep(0.2)  # A correct load blocks until the mount continues.
        assert wait_for_exit_code(first_pid) == 0
        assert wait_for_exit_code(second_pid) == 0, "the second page was old"


@mark_known_issue("until a write is acknowledged, sendfile can use an older size than a read has",
                  failure='future.result() == b"new"')
def test_size_is_not_older_than_a_read_on_another_mount(cluster, writer, reader):
    (writer.path / "file").write_bytes(b"old")
    with (
        mount_volume(cluster, "files", "--read-only") as other_reader,
        open(reader.path / "file", "rb") as file,
        ThreadPoolExecutor(2) as executor,
    ):
        with pause_processes(reader.get_processes()):
            executor.submit(overwrite_file, writer.path / "file", b"oldnew")
            wait_until(lambda: (other_reader.path / "file").read_bytes() == b"oldnew",
                       "the write was stored")
            future = executor.submit(send_file, file, offset=3)
            wait([future], timeout=0.2)  # A correct call may block until the mount continues.
        assert future.result() == b"new"


@mark_known_issue("getcwd on a paused reader gives the old path", failure="os.getcwd()")
def test_getcwd_on_a_paused_reader_has_no_old_path(writer, reader):
    (writer.path / "old").mkdir()
    with contextlib.chdir(reader.path / "old"), pause_processes([reader.process]):
        (writer.path / "old").rename(writer.path / "new")
        assert os.path.basename(os.getcwd()) == "new"


@mark_known_issue("getcwd in a removed directory can briefly give a private name",
                  failure="os.getcwd()")
def test_getcwd_in_a_removed_directory_has_no_private_name(writer, reader):
    for _ in range(scale_count(30)):
        (writer.path / "old").mkdir()
        (writer.path / "old/file").touch()
        with (
            open(reader.path / "old/file"),
            contextlib.chdir(reader.path / "old"),
            subprocess.Popen("mv old new; rm -r new", shell=True, cwd=writer.path) as removal,
        ):
            while removal.poll() is None:
                with contextlib.suppress(FileNotFoundError):
                    assert os.path.basename(os.getcwd()) in ("old", "new")


@requires_root
@mark_known_issue("a read of over 256 pages can mix two writes if its caller is untraceable",
                  failure="assert int(run_python_as_owner")
def test_split_read_of_an_untraceable_caller_sees_one_write(cluster, writer):
    source = "import ctypes; ctypes.CDLL(None).prctl(4, 0, 0, 0, 0)"  # PR_SET_DUMPABLE
    source += TORN_READ_SOURCE.format(sizes="[100] * 1024", read_count=scale_count(100))
    with (
        overwrite_repeatedly(writer.path / "file"),
        mount_privately(cluster, NOBODY, "--read-only") as reader,
    ):
        assert int(run_python_as_owner(reader, source)) == 0


@mark_known_issue("a reader needs longer than its lease to drop hundreds of GB of mappings",
                  failure="assert mapping[-1:]")
def test_many_mappings_see_an_acknowledged_write(cluster, is_full_size):
    if not is_full_size:
        pytest.skip("needs --full-size")
    cluster.create_volume("files", size="300MiB")
    with (
        mount_volume(cluster, "files") as writer,
        mount_volume(cluster, "files", "--read-only") as reader,
        open(writer.path / "file", "wb", buffering=0) as output,
        open(reader.path / "file", "rb") as file,
        contextlib.ExitStack() as exit_stack,
    ):
        output.truncate(256 * MIB)
        mappings = [mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE, mmap.PROT_READ)
                    for _ in range(2000)]
        for mapping in mappings:  # Only now, because each mmap drops the pages.
            exit_stack.enter_context(mapping).madvise(MADV_POPULATE_READ)
        os.pwrite(output.fileno(), b"x", 256 * MIB - 1)
        assert mapping[-1:] == b"x"
