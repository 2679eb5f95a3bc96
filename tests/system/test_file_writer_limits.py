"""Promises of the writer's mount that the kernel's FUSE interface does not let it keep yet."""

import contextlib
import ctypes
import fcntl
import mmap
import os
import signal
import stat
import time
from pathlib import Path

import pytest

from harness.files import MIB, requires_root, switch_user
from harness.forked_calls import fork_call, repeat_in_processes, wait_for_exit_code
from harness.front_ends import mount_volume
from harness.guest import scale_count
from harness.known_issues import mark_known_issue
from harness.private_mounts import NOBODY, mount_privately, run_python_as_owner
from harness.processes import kill_processes
from harness.programs import run_command
from harness.system_calls import KERNEL_VERSION, LIBC, check_result

PTRACE_DETACH, PTRACE_SYSCALL, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 24, 0x4206, 0x4207
WRITEV_NUMBER = {"x86_64": "20", "aarch64": "66"}.get(os.uname().machine)

asynchronous = pytest.mark.parametrize("mount_options", [("--async",)], ids="".join)


@asynchronous
def test_stat_never_returns_the_time_before_a_write(writer):
    path = writer.path / "file"
    path.touch()
    with repeat_in_processes(path.stat, 2):
        for _ in range(scale_count(3000)):
            os.utime(path, (1, 1))
            path.write_bytes(b"data")
            assert path.stat().st_mtime > 1


@requires_root
def test_write_of_another_group_clears_setgid(writer):
    with open(writer.path / "file", "wb", buffering=0) as file:
        os.fchmod(file.fileno(), 0o2666)
        with switch_user(1001, 1001):
            file.write(b"data")
    assert stat.S_IMODE((writer.path / "file").stat().st_mode) == 0o666


@requires_root
def test_trusted_attributes_are_listed_only_with_the_capability(writer):
    os.setxattr(writer.path, "trusted.name", b"value")
    source = "import os, sys; print(os.listxattr(sys.argv[1]))"
    command = ("setpriv", "--bounding-set=-sys_admin", "/usr/bin/python3", "-c", source)
    assert run_command(*command, writer.path).stdout == b"[]\n"


def call_ptrace(request, pid):
    check_result(LIBC.ptrace(request, pid, None, ctypes.c_void_p()))


def run_until_fuse_reply(pid):
    """Leave the traced thread at the entry of its next write to /dev/fuse."""
    while True:
        call_ptrace(PTRACE_SYSCALL, pid)
        os.waitpid(pid, 0)
        number, descriptor, *_ = Path(f"/proc/{pid}/syscall").read_text().split()
        if number == WRITEV_NUMBER:
            if os.readlink(f"/proc/{pid}/fd/{int(descriptor, 16)}") == "/dev/fuse":
                return


@pytest.mark.long_fault
@requires_root
@asynchronous
def test_lapsed_writer_caches_no_reply_that_a_pause_has_delayed(cluster, writer):
    def find_marker():
        with contextlib.suppress(OSError):
            os.fstat(directory)  # The request whose reply is delayed.
        try:
            os.stat("marker", dir_fd=directory)
        except OSError as error:
            assert not isinstance(error, FileNotFoundError)

    (writer.path / "build").mkdir()
    directory, pid = os.open(writer.path / "build", os.O_PATH), writer.process.pid
    try:
        assert not (writer.path / "build/marker").exists()
        os.mknod(writer.path / "build/other")  # Invalidates the attributes of the directory.
        time.sleep(0.5)
        call_ptrace(PTRACE_SEIZE, pid)
        call_ptrace(PTRACE_INTERRUPT, pid)
        os.waitpid(pid, 0)
        query_pid = fork_call(find_marker)
        run_until_fuse_reply(pid)
        os.kill(pid, signal.SIGSTOP)
        with mount_volume(cluster, "files", "--wait", "30s") as successor:
            (successor.path / "build/marker").touch()
        call_ptrace(PTRACE_DETACH, pid)  # It completes the reply, and then SIGSTOP stops it.
        time.sleep(1)
    finally:
        kill_processes([writer.process])
        os.close(directory)
    assert wait_for_exit_code(query_pid) == 0


PROCESS_LIMIT_SOURCE = """
import mmap, os, resource, signal, sys, time
with open(sys.argv[1] + "/file", "wb") as file:
    file.write(b"old")
mapping = mmap.mmap(os.open(file.name, os.O_RDONLY), 0, prot=mmap.PROT_READ)
assert mapping[:] == b"old"
time.sleep(1)
limits = resource.prlimit({pid}, resource.RLIMIT_NPROC)
resource.prlimit({pid}, resource.RLIMIT_NPROC, (0, limits[1]))
os.kill({pid}, signal.SIGSTOP)
time.sleep(12)
os.kill({pid}, signal.SIGCONT)
time.sleep(1)
resource.prlimit({pid}, resource.RLIMIT_NPROC, limits)
try:
    for _ in range(100):
        os.write(os.pipe()[1], mapping)
        time.sleep(0.1)
except OSError as error:
    print(error.strerror, flush=True)
os._exit(0)
"""


@pytest.mark.long_fault
@requires_root
def test_lapsed_writer_drops_its_pages_once_it_can_start_a_thread(cluster):
    cluster.create_volume("files")
    with mount_privately(cluster, NOBODY) as mount:
        output = run_python_as_owner(mount, PROCESS_LIMIT_SOURCE.format(pid=mount.process.pid))
        mount.stop()
    assert output == b"Bad address\n"


def test_futimens_breaks_no_write_lease(writer):
    def set_time_with_lease():
        descriptor = os.open(writer.path / "file", os.O_RDWR | os.O_CREAT)
        os.write(descriptor, b"old")
        mapping = mmap.mmap(descriptor, 0)
        fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        mapping[:] = b"new"
        os.utime(descriptor, (5, 5))
        os.fsync(descriptor)
        assert os.fstat(descriptor).st_mtime == 5

    assert wait_for_exit_code(fork_call(set_time_with_lease)) == 0


UNREADABLE_FILE_SOURCE = """
import contextlib, os, sys
descriptor = os.open(sys.argv[1] + "/file", os.O_WRONLY | os.O_CREAT, 0o200)
os.ftruncate(descriptor, 1 << 30)
with contextlib.suppress(OSError):
    for offset in range(0, 1 << 30, 4096):
        os.pwrite(descriptor, b"data", offset)
os.fsync(descriptor)
"""


@requires_root
def test_refused_write_to_an_unreadable_file_fails_only_that_call(cluster):
    cluster.create_volume("files", size=MIB)
    with mount_privately(cluster, NOBODY) as mount:
        run_python_as_owner(mount, UNREADABLE_FILE_SOURCE)


REFUSED_WRITE_SOURCE = """
import contextlib, fcntl, os, resource, sys, time
descriptor = os.open(sys.argv[1] + "/file", os.O_RDWR | os.O_CREAT)
os.ftruncate(descriptor, 2 << 20)
os.pread(descriptor, {cached_bytes}, 0)
{obstacle}
with contextlib.suppress(OSError):
    for offset in range(0, 2 << 20, 4096):
        os.pwrite(descriptor, b"data", offset)
assert os.pread(descriptor, 4, offset) == bytes(4)
os.fsync(descriptor)
"""
LIMIT_PROCESSES = "time.sleep(0.5); resource.prlimit({pid}, resource.RLIMIT_NPROC, (0, 0))"
OBSTACLES = {
    "unreadable": "os.fchmod(descriptor, 0o200)",
    "lease": "fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_WRLCK)",
    "process_limit": LIMIT_PROCESSES,
}


@requires_root
@pytest.mark.parametrize("obstacle", OBSTACLES)
@pytest.mark.parametrize("cached_bytes", [0, pytest.param(2 * MIB, marks=mark_known_issue(
    "before Linux 7.3, ENOSPC in a cached page fails the mount if a probe cannot map the file",
    failure="run_python_as_owner(mount",
    is_affected=KERNEL_VERSION < [7, 3],
))])
def test_refused_write_fails_only_that_call_if_no_probe_can_map_the_file(
    cluster, obstacle, cached_bytes
):
    cluster.create_volume("files", size=MIB)
    source = REFUSED_WRITE_SOURCE.format(obstacle=OBSTACLES[obstacle], cached_bytes=cached_bytes)
    with mount_privately(cluster, NOBODY) as mount:
        run_python_as_owner(mount, source.format(pid=mount.process.pid))


APPEND_SOURCE = f"""
import os, resource, sys, time
{LIMIT_PROCESSES}
descriptor = os.open(sys.argv[1] + "/file", os.O_RDWR | os.O_CREAT)
if os.fork() == 0:
    for _ in range({scale_count(2000)}):
        os.write(descriptor, b"x" * 5000)
    os._exit(0)
while os.waitpid(-1, os.WNOHANG)[0] == 0:
    size = os.fstat(descriptor).st_size
    assert size == 0 or os.pread(descriptor, 1, size - 1) == b"x"
"""


@requires_root
def test_size_does_not_exceed_the_readable_data_at_the_process_limit(cluster):
    cluster.create_volume("files")
    with mount_privately(cluster, NOBODY) as mount:
        run_python_as_owner(mount, APPEND_SOURCE.format(pid=mount.process.pid))
