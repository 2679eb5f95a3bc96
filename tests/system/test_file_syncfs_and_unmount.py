"""syncfs and an unmount must not succeed while deferred changes are unsaved."""

import contextlib
import errno
import fcntl
import mmap
import os
import resource
import signal
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import psutil
import pytest

from harness.files import MIB, WRITER_MODES, assert_errno, requires_root
from harness.forked_calls import fork_call, repeat_in_processes, wait_for_exit_code
from harness.front_ends import is_mounted, mount_volume
from harness.guest import KERNEL_PARAMETERS, requires_guest
from harness.known_issues import mark_known_issue
from harness.mappings import map_without_descriptor
from harness.processes import (
    block_thread, is_alive, kill_processes, pause_processes, read_thread_files
)
from harness.programs import run_command
from harness.system_calls import KERNEL_VERSION, LIBC, check_result, close_on_exit
from harness.waiting import wait_until

HAS_BLOCK_MOUNTS = KERNEL_VERSION >= [6, 18] and os.access("/dev/loop-control", os.W_OK)
MNT_DETACH = 2
PTRACE_DETACH, PTRACE_SYSCALL, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 24, 0x4206, 0x4207

pytestmark = requires_root
requires_block_mounts = pytest.mark.skipif(
    not HAS_BLOCK_MOUNTS, reason="needs Linux 6.18 and loop devices"
)
asynchronous = pytest.mark.parametrize("mount_options", [("--async",)], ids="".join)


def call_syncfs(path):
    with open(path / "file") as file:
        check_result(LIBC.syncfs(file.fileno()))


def congest_connection(writer):
    """The kernel then starts no write-back for sync or syncfs."""
    device = writer.path.stat().st_dev
    connection_id = os.major(device) << 20 | os.minor(device)
    run_command("unshare", "--mount", "sh", "-ec", "mount -t fusectl none /mnt;"
                f"echo 0 > /mnt/{connection_id}/congestion_threshold")


def list_probe_threads(process):
    """Return those and the notifiers, whose descriptor tables have a socket but no /dev/fuse."""

    def is_probe(thread_id):
        targets = list(map(os.readlink, Path(f"/proc/{thread_id}/fd").iterdir()))
        return "/dev/fuse" not in targets and any(name.startswith("socket:") for name in targets)

    return [thread.id for thread in process.threads() if is_probe(thread.id)]


SAVING_CALLS = {
    "umount_command": lambda path: run_command("umount", path),
    "relative_umount_command": lambda path: run_command("umount", path.name, cwd=path.parent),
    "fusermount": lambda path: run_command("fusermount3", "-u", path),
    "umount": lambda path: check_result(LIBC.umount(bytes(path))),
    "lazy_umount": lambda path: check_result(LIBC.umount2(bytes(path), MNT_DETACH)),
    "syncfs": call_syncfs,
}


def assert_call_does_not_succeed_unsaved(cluster, path, call_name):
    with ThreadPoolExecutor(1) as executor:
        with cluster.pause_daemons(*cluster.get_replica_nodes("files")):
            (path / "file").write_bytes(b"x" * MIB)
            time.sleep(0.2)
            future = executor.submit(SAVING_CALLS[call_name], path)
            assert not wait([future], timeout=1).done or future.exception()


def has_exited(pid):
    return os.waitid(os.P_PID, pid, os.WEXITED | os.WNOHANG | os.WNOWAIT) is not None


def wait_for_syncfs_request(pid):
    stack_path = Path(f"/proc/{pid}/stack")
    wait_until(lambda: "fuse_sync_fs" in stack_path.read_text(), f"pid={pid} was in fuse_sync_fs")


def spawn_in_mount_namespace(cluster, directory, script="true"):
    """Return the process of a writer that is alone in its namespace, and a path to its root."""
    cluster.create_volume("files")
    view = cluster.use_config(cluster.config_path)
    view.command_prefix = ["unshare", "-m", "sh", "-c", f'{script}; exec "$@"', "sh"]
    process, _ = view.spawn("mount", "files", directory, "--async")
    mount_table = Path(f"/proc/{process.pid}/mountinfo")
    wait_until(lambda: f" {directory} " in mount_table.read_text(), "it was mounted", 60)
    path = Path(f"/proc/{process.pid}/root{directory}")
    path.stat()  # Returns once the writer has started.
    return process, path


@asynchronous
@pytest.mark.parametrize("call_name", [
    "umount_command", "relative_umount_command", "fusermount", "umount",
    pytest.param("syncfs", marks=requires_block_mounts),
    pytest.param("lazy_umount", marks=mark_known_issue("umount -l succeeds without saving",
                                                       failure="assert not wait(")),
])
def test_call_waits_for_deferred_changes(cluster, writer, call_name):
    assert_call_does_not_succeed_unsaved(cluster, writer.path, call_name)


@pytest.mark.parametrize("is_below_fuse", [False, True])
def test_unmount_of_a_moved_mount_is_refused(cluster, tmp_path, is_below_fuse):
    """If the mount cannot find its new path in the kernel's cache, the write waits instead."""

    def write_file(directory):
        """Close `directory` too, because it would keep the mount busy."""
        with (
            close_on_exit(directory),
            close_on_exit(os.open("file", os.O_WRONLY | os.O_CREAT, dir_fd=directory)) as file,
        ):
            return os.write(file, b"data")

    # A guest's root file system has no cached lookups either.
    must_defer = not is_below_fuse and "ramvol.guest" not in KERNEL_PARAMETERS
    with contextlib.ExitStack() as exit_stack:
        source, target = tmp_path / "source", tmp_path / "moved mount"
        if is_below_fuse:
            outer_mount = mount_volume(cluster, cluster.create_volume("outer"))
            target = exit_stack.enter_context(outer_mount).path / target.name
        source.mkdir()
        target.mkdir()
        process, _ = spawn_in_mount_namespace(cluster, source)
        executor = exit_stack.enter_context(ThreadPoolExecutor(1))
        exit_stack.callback(process.kill)
        prefix = ("nsenter", "-m", "-t", process.pid)
        run_command(*prefix, "mount", "--move", source, target)
        directory = os.open(f"/proc/{process.pid}/root{target}", os.O_PATH)
        with cluster.pause_daemons(*cluster.get_replica_nodes("files")):
            future = executor.submit(write_file, directory)
            if wait([future], timeout=30 if must_defer else 1).done:
                assert not is_below_fuse
                assert b"busy" in run_command(*prefix, "umount", "-c", target, check=False).stderr
            else:
                assert not must_defer
        assert future.result(timeout=30) == len(b"data")


@mark_known_issue("without a loop device, syncfs succeeds without saving",
                  failure="assert not wait(")
def test_syncfs_waits_without_a_loop_device(cluster, tmp_path):
    script = "mount --bind /dev/null /dev/loop-control"
    process, path = spawn_in_mount_namespace(cluster, tmp_path, script)
    try:
        assert_call_does_not_succeed_unsaved(cluster, path, "syncfs")
    finally:
        process.kill()


@requires_block_mounts
@pytest.mark.parametrize("mount_options", WRITER_MODES, ids="".join)
@pytest.mark.parametrize("is_congested", [False, True])
def test_syncfs_saves_writes_and_stores(writer, reader, is_congested):
    if is_congested:
        congest_connection(writer)
    with open(writer.path / "file", "w+b", buffering=0) as file:
        file.write(b"x" * 10 * MIB)
        with mmap.mmap(file.fileno(), 0) as mapping:
            mapping[:5] = b"store"
            check_result(LIBC.syncfs(file.fileno()))
            writer.process.suspend()
            try:
                assert (reader.path / "file").read_bytes() == b"store".ljust(10 * MIB, b"x")
            finally:
                writer.process.resume()


@requires_guest
@requires_block_mounts
@asynchronous
@pytest.mark.parametrize("call_name", ["sync", "syncfs"])
@pytest.mark.parametrize("has_lease", [False, True])
def test_call_saves_stores_on_a_congested_connection(writer, reader, call_name, has_lease):
    congest_connection(writer)
    with open(writer.path / "file", "w+b", buffering=0) as file:
        file.truncate(5)
        with mmap.mmap(file.fileno(), 0) as mapping:
            mapping[:] = b"store"
            if has_lease:
                fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
            os.sync() if call_name == "sync" else check_result(LIBC.syncfs(file.fileno()))
            with pause_processes([writer.process]):
                assert (reader.path / "file").read_bytes() == b"store"


@requires_guest
@requires_block_mounts
def test_sync_saves_stores_to_a_file_that_the_mount_may_not_read(cluster):
    cluster.create_volume("files")
    cluster.command_prefix += ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]
    with (
        mount_volume(cluster, "files", "--async") as writer,
        mount_volume(cluster, "files", "--read-only") as reader,
        open(writer.path / "file", "w+b", buffering=0) as file,
    ):
        congest_connection(writer)
        file.truncate(5)
        os.fsync(file.fileno())
        with open(reader.path / "file", "rb") as view, mmap.mmap(file.fileno(), 0) as mapping:
            os.fchmod(file.fileno(), 0)
            mapping[:] = b"store"
            os.sync()
            with pause_processes([writer.process]):
                assert view.read() == b"store"


@requires_guest
@requires_block_mounts
@asynchronous
@mark_known_issue("syncfs can break or refuse a write lease that is taken during the call",
                  failure="fork_call(take_leases)")
def test_syncfs_breaks_no_write_lease(writer):
    def take_leases():  # SIGIO ends this process.
        with open(writer.path / "leased", "w+b") as file:
            for _ in range(1000):
                for lease_type in (fcntl.F_WRLCK, fcntl.F_UNLCK):
                    fcntl.fcntl(file, fcntl.F_SETLEASE, lease_type)
                    time.sleep(0.001)

    (writer.path / "file").touch()
    with repeat_in_processes(lambda: call_syncfs(writer.path), 1):
        assert wait_for_exit_code(fork_call(take_leases)) == 0


@requires_block_mounts
@asynchronous
@pytest.mark.parametrize("waits_for_probe", [True, False])
def test_syncfs_saves_the_stores_of_a_detached_mount(writer, reader, waits_for_probe):
    congest_connection(writer)
    with open(writer.path / "file", "w+b", buffering=0) as file:
        file.truncate(5)
        os.fsync(file.fileno())
        with mmap.mmap(file.fileno(), 0) as mapping:
            if waits_for_probe:
                os.utime(file.fileno())  # It waits for a probe.
            SAVING_CALLS["lazy_umount"](writer.path)
            if waits_for_probe:
                time.sleep(0.3)  # An idle probe keeps its mount for 100 ms.
            mapping[:] = b"store"
            check_result(LIBC.syncfs(file.fileno()))
            with pause_processes([writer.process]):
                assert (reader.path / "file").read_bytes() == b"store"


@requires_block_mounts
@asynchronous
@pytest.mark.parametrize("creation_flag", [0, os.O_CREAT])
def test_syncfs_saves_the_stores_to_a_file_opened_after_a_lazy_unmount(
    writer, reader, creation_flag
):
    """The probe that this open starts gets no CPU for a while."""

    def save_store():
        descriptor = os.open(name, os.O_RDWR | creation_flag, dir_fd=directory)
        if creation_flag:
            os.write(descriptor, bytes(4096))
        mapping = mmap.mmap(descriptor, 5)
        mapping[:] = b"store"
        check_result(LIBC.syncfs(descriptor))
        writer.process.suspend()  # Before the exit writes the page back.

    name = "new" if creation_flag else "file"
    congest_connection(writer)
    (writer.path / "file").write_bytes(bytes(5))
    call_syncfs(writer.path)
    with close_on_exit(os.open(writer.path, os.O_RDONLY)) as directory:
        SAVING_CALLS["lazy_umount"](writer.path)
        time.sleep(0.3)  # An idle probe keeps its mount for 100 ms.
        with contextlib.ExitStack() as stack:
            for thread_id in list_probe_threads(writer.process):
                stack.enter_context(block_thread(thread_id))
            pid = fork_call(save_store)
            time.sleep(0.3)
        try:
            wait_until(lambda: writer.process.status() == psutil.STATUS_STOPPED, "syncfs returned")
            assert (reader.path / name).read_bytes()[:5] == b"store"
        finally:
            writer.process.resume()
            assert wait_for_exit_code(pid) == 0


@requires_block_mounts
@asynchronous
def test_locks_do_not_slow_syncfs(writer, is_full_size):
    def measure_syncfs():
        start_time = time.monotonic()
        call_syncfs(writer.path)
        return time.monotonic() - start_time

    if not is_full_size:
        pytest.skip("needs --full-size")
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    (writer.path / "file").touch()
    with contextlib.ExitStack() as stack:
        files = [stack.enter_context(open(writer.path / str(name), "w+b")) for name in range(3000)]
        unlocked_seconds = measure_syncfs()
        for file in files:
            fcntl.lockf(file, fcntl.LOCK_SH)
        assert measure_syncfs() < 3 * unlocked_seconds


@asynchronous
def test_unmount_succeeds_right_after_fsync(writer):
    with open(writer.path / "file", "wb", buffering=0) as file:
        file.write(b"data")
        os.fsync(file.fileno())
    SAVING_CALLS["umount"](writer.path)
    assert writer.wait_after_unmount() == 0


@asynchronous
def test_writer_ends_beside_many_dirty_pages(writer, reader):
    def store_and_stop():
        file = open(writer.path / "file", "w+b")
        file.truncate(8 * MIB)
        mapping = mmap.mmap(file.fileno(), 0)
        mapping[::8192] = b"x" * 1024
        os.kill(os.getpid(), signal.SIGSTOP)

    pid = fork_call(store_and_stop)
    try:
        os.waitpid(pid, os.WUNTRACED)
        writer.process.terminate()
        assert writer.process.wait(30) == 0
    finally:
        kill_processes(writer.get_processes())
        os.kill(pid, signal.SIGKILL)
        wait_for_exit_code(pid)
    assert (reader.path / "file").read_bytes().count(b"x") == 1024


@asynchronous
def test_lazily_unmounted_writer_saves_and_exits(cluster, writer, reader):
    with cluster.pause_daemons(*cluster.get_replica_nodes("files")):
        (writer.path / "file").write_bytes(b"data")
        SAVING_CALLS["lazy_umount"](writer.path)
        time.sleep(0.5)
    assert writer.wait_after_unmount() == 0
    assert (reader.path / "file").read_bytes() == b"data"


@requires_guest
@requires_block_mounts
def test_syncfs_after_a_lazy_unmount_waits_for_no_probe(cluster):
    """Unaligned writes occupy every probe that has a mount of the connection. Another probe needs
    the superblock's lock, which syncfs holds until its reply."""

    def count_reading_probes():
        stacks = read_thread_files(writer.process, "stack")
        return sum("filemap_read" in stack for stack in stacks)

    def store_and_call_syncfs():
        with mmap.mmap(mapped_file.fileno(), 0) as mapping:
            mapping[::8192] = b"x" * 256
            check_result(LIBC.syncfs(mapped_file.fileno()))

    names = [f"uncached-{index}" for index in range(8)]
    cluster.create_volume("files")
    with mount_volume(cluster, "files") as writer:
        for name in names:
            (writer.path / name).write_bytes(b"x" * 5000)
    with mount_volume(cluster, "files", "--async") as writer, contextlib.ExitStack() as exit_stack:
        for name in names:  # After the query of another thread, a probe loads the page of a write.
            with contextlib.suppress(OSError):
                os.getxattr(writer.path / name, "security.capability")
        files = [exit_stack.enter_context(open(writer.path / name, "ab", 0)) for name in names]
        mapped_file = exit_stack.enter_context(open(writer.path / "mapped", "w+b", 0))
        mapped_file.write(b"m" * 2 * MIB)
        SAVING_CALLS["lazy_umount"](writer.path)
        try:
            with cluster.pause_daemons(*cluster.get_replica_nodes("files")):
                pids = [fork_call(lambda: file.write(bytes(8192))) for file in files]
                wait_until(lambda: count_reading_probes() == len(files), "each write had a probe")
                time.sleep(0.5)  # An idle probe keeps its mount for 100 ms.
                pids.append(fork_call(store_and_call_syncfs))
                wait_for_syncfs_request(pids[-1])
                time.sleep(0.5)  # The mount reads the request while those probes are busy.
            wait_until(lambda: all(map(has_exited, pids)), "each call had returned", timeout=10)
        except BaseException:
            kill_processes(writer.get_processes())
            raise
        assert {wait_for_exit_code(pid) for pid in pids} == {0}


@requires_guest
@requires_block_mounts
@mark_known_issue("sync waits for a stopped mount of the type fuseblk", failure="sync had returned")
def test_sync_does_not_wait_for_a_stopped_mount(writer):
    with contextlib.ExitStack() as stack, pause_processes([writer.process]):
        pid = fork_call(os.sync)
        stack.callback(wait_for_exit_code, pid)
        wait_until(lambda: has_exited(pid), "sync had returned", timeout=3)


@requires_guest
@requires_block_mounts
def test_sync_during_the_start_of_a_mount_returns(cluster, tmp_path):
    cluster.create_volume("files")
    with cluster.pause_daemons(*cluster.get_replica_nodes("files")):
        process, _ = cluster.spawn("mount", "files", tmp_path, "--async")
        for request in (PTRACE_SEIZE, PTRACE_INTERRUPT):
            check_result(LIBC.ptrace(request, process.pid, None, None))
    while os.waitpid(process.pid, 0) and not is_mounted(tmp_path):
        check_result(LIBC.ptrace(PTRACE_SYSCALL, process.pid, None, None))
    pid = fork_call(os.sync)
    try:
        wait_for_syncfs_request(pid)
        check_result(LIBC.ptrace(PTRACE_DETACH, process.pid, None, None))
        wait_until(lambda: has_exited(pid), "sync had returned")
    finally:
        os.kill(pid, signal.SIGKILL)
        wait_for_exit_code(pid)
    process.terminate()
    assert process.wait(30) == 0


@pytest.mark.skipif(KERNEL_VERSION >= [6, 16], reason="munmap waits for its write-backs")
def test_unmount_is_refused_until_unmapped_stores_are_saved(cluster, writer, reader):
    (writer.path / "file").write_bytes(bytes(MIB))
    with contextlib.ExitStack() as exit_stack:
        with map_without_descriptor(writer.path / "file", MIB) as mapping:
            mapping[:] = b"x" * MIB
            exit_stack.enter_context(cluster.pause_daemons(*cluster.get_replica_nodes("files")))
        with assert_errno(errno.EBUSY):
            SAVING_CALLS["umount"](writer.path)
    wait_until(lambda: LIBC.umount(bytes(writer.path)) == 0, "umount had succeeded")
    kill_processes(writer.get_processes())
    assert (reader.path / "file").read_bytes() == b"x" * MIB


@requires_block_mounts
def test_killed_writer_ends_its_namespace_and_frees_its_loop_device(cluster, tmp_path):
    process, path = spawn_in_mount_namespace(cluster, tmp_path)
    device = path.stat().st_dev
    sequence_path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/diskseq")
    sequence_number = sequence_path.read_text()
    process.kill()
    wait_until(lambda: not is_alive(process), "the writer had exited")
    wait_until(lambda: sequence_path.read_text() != sequence_number, "the device was free")
