"""A read on a reader returns one current version of its file, or an error of that file."""

import contextlib
import errno
import fcntl
import itertools
import mmap
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.async_reads import IOSQE_ASYNC, AioContext, LinkedRing
from harness.files import MIB, assert_errno, read_mapping, requires_root
from harness.front_ends import mount_volume
from harness.guest import IS_EMULATED, scale_count
from harness.private_mounts import NOBODY, mount_privately, run_python_as_owner
from harness.processes import pause_processes
from harness.programs import run_command
from harness.system_calls import close_on_exit
from harness.waiting import FAILOVER_SECONDS, repeat_in_background, wait_until
from test_file_registration import LEASE_SECONDS
from test_file_unlinked_inodes import fill_volume

# Prints how many reads of 1 MiB, into buffers of the given sizes, mixed two writes.
TORN_READ_SOURCE = """
import itertools, mmap, os, sys
memory, descriptor = memoryview(mmap.mmap(-1, 4 << 20)), os.open(sys.argv[1] + "/file", os.O_RDONLY)
sizes = {sizes}
offsets = itertools.accumulate([16] + [size + 16 for size in sizes])
buffers = [memory[offset:offset + size] for offset, size in zip(offsets, sizes)]
file, torn_count = open(descriptor, "rb", buffering=0), 0
for _ in range({read_count}):
    file.seek(0)
    length = file.readinto(buffers[0]) if len(sizes) == 1 else os.readv(descriptor, buffers)
    assert length == sum(sizes)
    torn_count += buffers[0][0] != buffers[-1][-1]
print(torn_count)
"""


def send_byte(descriptor, offset):
    with open(os.devnull, "wb") as sink:
        return os.sendfile(sink.fileno(), descriptor, offset, 1)


@contextlib.contextmanager
def overwrite_repeatedly(path):
    """Each write replaces the whole file of 1 MiB, from a resident buffer."""
    versions = itertools.cycle([bytes([value]) * MIB for value in range(16)])
    with open(path, "wb", buffering=0) as file:
        file.write(next(versions))
        interval = 0.2 if IS_EMULATED else 0  # On one slow CPU the writer would starve the reader.
        with repeat_in_background(lambda: os.pwrite(file.fileno(), next(versions), 0), interval):
            yield


@requires_root
@pytest.mark.parametrize("uid, sizes", [
    (0, "[1 << 20]"),
    (0, "[1 << 19] * 2"),
    (0, "[100] * 1024"),
    (NOBODY, "[1 << 20]"),
    (NOBODY, "[100] * 1024"),
])
def test_read_into_unaligned_buffers_sees_one_write(cluster, writer, uid, sizes):
    source = TORN_READ_SOURCE.format(sizes=sizes, read_count=scale_count(300))
    with (
        overwrite_repeatedly(writer.path / "file"),
        mount_privately(cluster, uid, "--read-only") as reader,
    ):
        assert int(run_python_as_owner(reader, source)) == 0


@requires_root
@pytest.mark.parametrize("request_index", [0, 1])
def test_split_read_waits_until_its_thread_has_a_cpu(cluster, writer, request_index):
    """From one request on, the mount's /proc shows the caller as a thread that waits for a CPU."""
    (writer.path / "file").write_bytes(bytes(MIB))
    state_path = cluster.make_path("state")
    state_path.write_text("running\n")
    source = TORN_READ_SOURCE.format(sizes="[1 << 20]", read_count=1).replace(
        "file.seek(0)", "print(flush=True); input()")
    with mount_privately(cluster, 0, "--read-only") as reader:
        enter_namespace = ["nsenter", "--mount", "--target", str(reader.process.pid)]
        with subprocess.Popen(
            [*enter_namespace, "/usr/bin/python3", "-c", source, reader.path],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0,
        ) as caller:
            proc_path = Path(f"/proc/{caller.pid}/syscall")
            caller.stdout.readline()
            daemons = list(map(cluster.get_daemon, cluster.get_replica_nodes("files")))
            with pause_processes(daemons if request_index else [reader.process]):
                caller.stdin.write(b"\n")
                wait_until(lambda: " 0x100000 " in proc_path.read_text(), "the read had begun")
                time.sleep(0.2)
                run_command(*enter_namespace, "mount", "--bind", state_path, proc_path)
            with pytest.raises(subprocess.TimeoutExpired):
                caller.wait(0.5)
            with open(writer.path / "file", "r+b", buffering=0) as file:
                file.write(b"n" * MIB)
            run_command(*enter_namespace, "umount", "--lazy", proc_path)
            assert int(caller.stdout.read()) == 0


# The kernel starts a read of the first page. mmap() then waits for that page, and holds the lock of
# the address space. The readv() has pinned its buffers before, and needs two requests.
LOCKED_ADDRESS_SPACE_SOURCE = """
import ctypes, mmap, os, sys, threading
libc = ctypes.CDLL(None)
descriptor = os.open(sys.argv[1], os.O_RDONLY)
memory = memoryview(mmap.mmap(-1, 2 << 20))
memory[:] = bytes(2 << 20)
def run_after_input(function):
    reading_end, writing_end = os.pipe()
    thread = threading.Thread(target=lambda: (os.read(reading_end, 1), function()))
    thread.start()
    print(thread.native_id, writing_end, flush=True)
run_after_input(lambda: os.posix_fadvise(descriptor, 0, 4096, os.POSIX_FADV_WILLNEED))
run_after_input(lambda: print(os.preadv(descriptor, [memory[16:][:1 << 20]], 0), flush=True))
run_after_input(lambda: libc.mmap(None, 4096, mmap.PROT_READ, mmap.MAP_PRIVATE, descriptor, 0))
"""


@requires_root
def test_split_read_completes_while_its_process_waits_in_mmap(writer, reader):
    def start_call(index):
        Path(f"/proc/{caller.pid}/fd/{threads[index][1]}").write_bytes(b"x")
        return Path(f"/proc/{threads[index][0]}")

    (writer.path / "file").write_bytes(bytes(MIB))
    command = [sys.executable, "-c", LOCKED_ADDRESS_SPACE_SOURCE, reader.path / "file"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as caller:
        threads = [caller.stdout.readline().split() for _ in range(3)]
        with pause_processes([reader.process]):
            thread = start_call(0)
            wait_until(lambda: not thread.exists(), "the page was locked")
            for index, function in ((1, "fuse_direct_io"), (2, "fuse_file_mmap")):
                stack_path = start_call(index) / "stack"
                wait_until(lambda: function in stack_path.read_text(), f"{function} waited")
        try:
            caller.wait(FAILOVER_SECONDS)
        finally:
            if caller.returncode is None:  # Only an abort of the connection ends a deadlock.
                run_command("umount", "--force", reader.path, check=False)
        assert int(caller.stdout.read()) == MIB


@requires_root
def test_asynchronous_read_into_an_unaligned_buffer_sees_one_write(writer, reader):
    with (
        overwrite_repeatedly(writer.path / "file"),
        open(reader.path / "file", "rb") as file,
        contextlib.closing(AioContext()) as context,
    ):
        checked_count = 0
        while checked_count < scale_count(300):
            start_time = time.monotonic()
            data = context.read_range(file.fileno(), MIB, 0)
            assert len(data) == MIB
            if time.monotonic() - start_time < 0.5:  # The mount joins no parts further apart.
                assert data[0] == data[-1]
                checked_count += 1


@requires_root
@pytest.mark.parametrize("uid", [0, NOBODY])
def test_next_call_is_not_taken_for_the_rest_of_a_split_read(cluster, writer, uid):
    """The two calls send the requests of one read of 1 MiB. A FIFO orders the write."""
    (writer.path / "file").write_bytes(bytes(MIB))
    fifo_path = cluster.make_path("fifo")
    os.mkfifo(fifo_path)
    fifo_path.chmod(0o644)
    source = f"""
import mmap, os, sys
file = open(sys.argv[1] + "/file", "rb", buffering=0)
buffer = memoryview(mmap.mmap(-1, 1 << 20))[16:]
assert file.readinto(buffer) == len(buffer)
open("{fifo_path}").read()
sys.stdout.buffer.write(file.read(16))
"""
    with mount_privately(cluster, uid, "--read-only") as reader, ThreadPoolExecutor(1) as executor:
        future = executor.submit(run_python_as_owner, reader, source)
        with open(fifo_path, "w"), open(writer.path / "file", "r+b", buffering=0) as file:
            os.pwrite(file.fileno(), b"n" * 16, MIB - 16)
        assert future.result() == b"n" * 16


@requires_root
@pytest.mark.parametrize("read_flags", [0, IOSQE_ASYNC])
@pytest.mark.long_fault
def test_io_uring_read_is_current_while_its_thread_is_in_read(writer, reader, read_flags):
    """The reader is paused beyond its lease, so it has no notice of the append."""
    with (
        open(writer.path / "file", "wb", buffering=0) as output,
        close_on_exit(os.open(reader.path / "file", os.O_RDONLY | os.O_NONBLOCK)) as descriptor,
        contextlib.closing(LinkedRing(read_flags)) as ring,
    ):
        # Not a thread: the kernel can run the read while this one holds the interpreter's lock.
        resume_command = ["sh", "-c", f"sleep 0.03; kill -CONT {reader.process.pid}"]
        for offset in range(10):
            with pause_processes([reader.process]):
                output.write(b"x")
                with subprocess.Popen(resume_command):
                    ring.submit_read(descriptor, 1, offset, delay_ns=5_000_000)
                    assert ring.wait_for_data() == b"x"


@requires_root
def test_sendfile_is_current_if_proc_belongs_to_another_pid_namespace(cluster, writer):
    """The caller has the id of an outer process that waits in read."""
    (writer.path / "file").write_bytes(bytes(1))
    directory = cluster.make_path("input")
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as outer_process:
        source = f"""
import os
with open("/proc/sys/kernel/ns_last_pid", "w") as last_pid:
    last_pid.write("{outer_process.pid - 1}")
if os.fork():
    os._exit(os.waitstatus_to_exitcode(os.wait()[1]))
output, file = os.open("{writer.path}/file", os.O_WRONLY), os.open("{directory}/file", os.O_RDONLY)
pipe_output, pipe_input = os.pipe()
for value in range(100):
    os.pwrite(output, bytes([value]), 0)
    os.sendfile(pipe_input, file, 0, 1)
    assert os.read(pipe_output, 1) == bytes([value])
"""
        run_command(
            "unshare", "--pid", "--fork", cluster.program, "run", "--volume",
            f"files:{directory}:ro", "--", sys.executable, "-c", source, env=cluster.environment,
        )


@requires_root
def test_end_of_file_is_not_reported_without_a_majority(cluster, writer, reader):
    (writer.path / "file").write_bytes(b"data")
    with (
        open(reader.path / "file", "rb") as file,
        contextlib.closing(AioContext()) as context,
        ThreadPoolExecutor(2) as executor,
        cluster.pause_daemons(*cluster.get_replica_nodes("files")[:2]),
    ):
        time.sleep(LEASE_SECONDS)  # Until then no append can have been acknowledged.
        for future in [
            executor.submit(send_byte, file.fileno(), MIB),
            executor.submit(context.read_range, file.fileno(), 1, MIB),
        ]:
            with assert_errno(errno.EIO):
                future.result()


def test_end_of_file_is_not_reported_after_the_mount_has_ended(writer, reader):
    (writer.path / "file").write_bytes(b"data")
    with open(reader.path / "file", "rb") as file:
        assert reader.stop() == 0
        with assert_errno(errno.ENOTCONN, errno.EIO):
            send_byte(file.fileno(), MIB)


@requires_root
def test_sendfile_of_a_deleted_file_fails_no_other_file(cluster):
    cluster.create_volume("files", size=16 * MIB)
    with (
        mount_volume(cluster, "files") as writer,
        mount_volume(cluster.use_token("files", "--read-only"), "files", "--read-only") as reader,
        contextlib.ExitStack() as exit_stack,
    ):
        contents = os.urandom(4 * MIB)
        (writer.path / "fixture").write_bytes(contents)
        stale_files = []
        for index in range(10):
            (writer.path / str(index)).write_bytes(b"data")
            stale_files.append(exit_stack.enter_context(open(reader.path / str(index), "rb")))
        for index in range(10):  # Each then exceeds the share of read-only tokens.
            with open(writer.path / str(index), "r+b") as file:
                os.posix_fallocate(file.fileno(), 0, 9 * MIB)
            (writer.path / str(index)).unlink()
        fill_volume(writer.path / "filler")
        executor = exit_stack.enter_context(ThreadPoolExecutor(2))
        daemons = [cluster.get_daemon(name) for name in cluster.get_replica_nodes("files")]
        for stale_file in stale_files:
            with (
                open(reader.path / "fixture", "rb") as file,
                mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY) as mapping,
            ):
                with pause_processes(daemons):  # The page read is sent just after the sendfile.
                    sent = executor.submit(send_byte, stale_file.fileno(), 0)
                    time.sleep(0.02)
                    mapped = executor.submit(read_mapping, mapping)
                    time.sleep(0.02)
                assert mapped.result() == contents
                with assert_errno(errno.EIO, errno.ESTALE):
                    sent.result()


@contextlib.contextmanager
def hold_write_lease(path):
    previous_handler = signal.signal(signal.SIGIO, signal.SIG_IGN)
    try:
        with close_on_exit(os.open(path, os.O_RDONLY)) as descriptor, ThreadPoolExecutor() as pool:
            fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_WRLCK)
            try:
                yield descriptor, pool
            finally:
                with contextlib.suppress(OSError):
                    fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_UNLCK)
    finally:
        signal.signal(signal.SIGIO, previous_handler)


def test_read_under_a_write_lease_blocks_no_other_file(writer, reader):
    for name in ("leased", "unrelated"):
        (writer.path / name).write_bytes(b"data")
    with hold_write_lease(reader.path / "leased") as (descriptor, executor):
        executor.submit(os.read, descriptor, 4)
        time.sleep(0.2)
        assert executor.submit((reader.path / "unrelated").read_bytes).result(20) == b"data"


def test_holder_of_a_write_lease_reads_its_file(writer, reader):
    (writer.path / "file").write_bytes(b"data")
    with hold_write_lease(reader.path / "file") as (descriptor, executor):
        assert executor.submit(os.read, descriptor, 4).result(20) == b"data"


@pytest.mark.parametrize("makes_call", [False, True])
def test_run_reports_an_outage_only_if_it_failed_a_call(cluster, writer, makes_call):
    (writer.path / "file").write_bytes(b"data")
    assert writer.stop() == 0
    directory = cluster.make_path("input")
    source = (
        "import os, sys; file = open(sys.argv[1]); print('ready', flush=True)\n"
        "for line in sys.stdin: os.access(sys.argv[1], os.R_OK)"
    )
    process, log_path = cluster.spawn(
        "run", "--volume", f"files:{directory}:ro", "--", sys.executable, "-c", source,
        directory / "file", stdin=subprocess.PIPE, bufsize=0,
    )
    wait_until(lambda: "ready" in log_path.read_text(), "the command had opened the file")
    with cluster.pause_daemons(*cluster.get_replica_nodes("files")[:2]):
        process.stdin.write(b"\n" if makes_call else b"")
        wait_until(lambda: "no_quorum" in log_path.read_text(), "the mount reported the outage")
        process.stdin.close()
        assert process.wait(3 * FAILOVER_SECONDS) == (6 if makes_call else 0)
