"""An output of root is a local tmpfs, which is imported when the job has succeeded."""

import contextlib
import errno
import json
import os
import signal
import struct
import subprocess
import sys
import time
from pathlib import Path

import psutil
import pytest

from harness import sample_tree
from harness.files import MIB, assert_errno, requires_staging
from harness.front_ends import is_mounted, mount_volume
from harness.guest import requires_guest, requires_native_speed
from harness.known_issues import mark_known_issue
from harness.processes import kill_processes, list_process_tree, pause_processes
from harness.programs import EXIT_CODES, RAMVOL, assert_error, run_command
from harness.system_calls import KERNEL_VERSION, LIBC
from harness.waiting import FAILOVER_SECONDS, wait_until

pytestmark = requires_staging
SIZE_BYTES = 256 * MIB
IN_ACCESS = 1


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(3, "768MiB")


@pytest.fixture
def directory(cluster):
    path = cluster.make_path("output")
    yield path
    while is_mounted(path):
        run_command("umount", "--lazy", path)


def is_staged(directory):
    lines = Path("/proc/self/mountinfo").read_text().splitlines()
    return any(f" {directory} " in line and " - tmpfs ramvol:" in line for line in lines)


def run_job(cluster, directory, *command, options="", name="out", **run_options):
    output = f"{name}:{directory}:size={SIZE_BYTES}{options}"
    return cluster.run("run", "--output", output, "--", *command, **run_options)


class WaitingJob:
    """Its command succeeds at the end of its input. The test writes its directory."""

    def __init__(self, cluster, directory, command=("sh", "-c", "echo ready; cat")):
        self.process, self.log_path = cluster.spawn(
            "run", "--output", f"out:{directory}:size={SIZE_BYTES}", "--", *command,
            stdin=subprocess.PIPE,
        )
        wait_until(lambda: "ready" in self.log_path.read_text(), "the command had started")
        assert is_staged(directory)

    def finish_command(self):
        self.process.stdin.close()
        return self.process.wait(60), self.log_path.read_text()


def run_step(script, *arguments):
    """The writer of a step has exited, so the job does not wait for it."""
    return run_command(sys.executable, "-c", script, *arguments).stdout


def get_stored_bytes(cluster):
    return sum(volume["used_bytes"] for volume in cluster.run_json("volume", "list"))


def assert_unpublished(cluster):
    assert_error(cluster.run("volume", "info", "out", check=False), "not_found")


def test_only_a_large_output_is_staged_and_an_option_prevents_it(cluster, directory):
    command = ("stat", "--file-system", "--format=%T", directory)

    assert run_job(cluster, directory, *command).stdout == b"tmpfs\n"
    assert b"fuse" in run_job(cluster, directory, *command, options=",no-staging", name="a").stdout
    for arguments in (("--output", f"b:{directory}:size=255MiB"),
                      ("--cache", f"c:{directory}:size=256MiB")):
        assert b"fuse" in cluster.run("run", *arguments, "--", *command).stdout
    assert not is_mounted(directory)


@pytest.mark.parametrize("delay", [0, 1], ids=["imported-at-the-end", "uploaded-early"])
def test_published_tree_is_exactly_the_directory(cluster, directory, delay):
    script = f"{sys.executable} {sample_tree.__file__} create {directory}; sleep {delay}"
    result = run_job(cluster, directory, "sh", "-ec", script)

    with mount_volume(cluster, "out", "--read-only") as reader:
        assert sample_tree.describe_exact_tree(reader.path) == json.loads(result.stdout)


DEEP_TREE_SCRIPT = """
import os, socket, sys
os.chdir(sys.argv[1])
for _ in range(3000):
    if sys.argv[2] == "create":
        os.mkdir("n" * 255, 0)
    os.chdir("n" * 255)
if sys.argv[2] == "create":
    socket.socket(socket.AF_UNIX).bind("socket")
print(os.listdir(), oct(os.stat(".").st_mode), oct(os.stat("socket").st_mode))
"""


def test_tree_may_be_deeper_than_any_path_and_descriptor_limit(cluster, directory):
    cluster.command_prefix = ["prlimit", "--nofile=256"]
    command = (sys.executable, "-c", DEEP_TREE_SCRIPT, directory, "create")
    result = run_job(cluster, directory, *command)

    with mount_volume(cluster, "out", "--read-only") as reader:
        assert run_step(DEEP_TREE_SCRIPT, reader.path, "read") == result.stdout


ACL_ENTRIES = ((0x01, 6, 0), (0x02, 7, 2001), (0x04, 4, 0), (0x10, 7, 0), (0x20, 0, 0))
ACL_VALUE = struct.pack("<I", 2) + b"".join(struct.pack("<HHI", *entry) for entry in ACL_ENTRIES)


@pytest.mark.parametrize("options", ["", ",no-staging"])
@pytest.mark.parametrize("name, attribute_name", [
    ("file", "system.posix_acl_access"), (".", "system.posix_acl_default"), ("file", "security.a"),
])
def test_attribute_that_no_volume_stores_fails_the_job(
    cluster, directory, name, attribute_name, options
):
    script = (f"import os; open('{directory}/file', 'w').close();"
              f"os.setxattr('{directory}/{name}', '{attribute_name}', {ACL_VALUE!r})")
    result = run_job(cluster, directory, sys.executable, "-c", script, options=options, check=False)

    assert result.returncode != 0 and b"not supported" in result.stderr, result.stderr
    assert_unpublished(cluster)


def test_file_beyond_a_limit_of_volumes_fails_the_job_and_is_named(cluster, directory):
    result = run_job(cluster, directory, "truncate", "--size=9T", directory / "huge", check=False)

    assert "./huge" in assert_error(result, "invalid_argument")
    assert_unpublished(cluster)


# The mapping stays open until the test has seen the upload. Its store changes no time.
SILENT_STORE_SCRIPT = """
import mmap, os, sys
with open(sys.argv[1] + "/file", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
    times = os.stat(file.fileno())
    assert mapping[-1] == 0
    mapping[-1] = 1
    os.utime(file.fileno(), ns=(times.st_atime_ns, times.st_mtime_ns))
"""
# Fills the queue of fanotify, so that the events of later changes are dropped.
EVENT_FLOOD_SCRIPT = """
import os, sys
for index in range(20_000):
    os.close(os.open(f"{sys.argv[1]}/temporary-{index}", os.O_CREAT | os.O_WRONLY))
    os.unlink(f"{sys.argv[1]}/temporary-{index}")
"""


@requires_native_speed  # The pause must be shorter than the lease of the attachment.
def test_early_upload_is_replaced_after_changes_without_an_event(cluster, directory):
    job = WaitingJob(cluster, directory)
    script = "head -c 8M /dev/zero > file; head -c 130M /dev/zero > removed"
    run_command("sh", "-ec", script, cwd=directory)
    wait_until(lambda: get_stored_bytes(cluster) >= 137 * MIB, "the files were uploaded")

    with pause_processes([job.process]):
        run_step(EVENT_FLOOD_SCRIPT, directory)
        run_step(SILENT_STORE_SCRIPT, directory)
        run_command("sh", "-ec", "rm removed; head -c 130M /dev/zero > added", cwd=directory)

    assert job.finish_command()[0] == 0, job.log_path.read_text()
    with mount_volume(cluster, "out", "--read-only") as reader:
        assert sorted(os.listdir(reader.path)) == ["added", "file"]
        assert (reader.path / "file").read_bytes() == bytes(8 * MIB - 1) + b"\1"


FIFO_SCRIPT = """
import os, select, sys
os.chdir(sys.argv[1])
os.mkfifo("fifo")
os.close(os.open("fifo", os.O_RDWR))
with open("marker", "wb") as marker:
    marker.write(bytes(4 << 20))
if os.fork() == 0:
    os.write(os.open("fifo", os.O_WRONLY), b"message")
    os._exit(0)
print("ready", flush=True)
sys.stdin.read()
reader = os.open("fifo", os.O_RDONLY | os.O_NONBLOCK)
assert select.select([reader], [], [], 10)[0] and os.read(reader, 100) == b"message"
"""


def test_early_upload_does_not_wake_the_writer_of_a_fifo(cluster, directory):
    job = WaitingJob(cluster, directory, (sys.executable, "-c", FIFO_SCRIPT, directory))
    wait_until(lambda: get_stored_bytes(cluster) >= 3 * MIB, "the later file was uploaded")

    assert job.finish_command()[0] == 0, job.log_path.read_text()


# Repeats each step until ENOSPC has lasted for several updates of the limits.
FILLING_SCRIPT = """
import errno, os, sys, time
os.chdir(sys.argv[1])
sparse_file = os.open("sparse", os.O_CREAT | os.O_WRONLY)
def add_attributes(index):
    name = f"{index:0255}"
    os.mknod(name)
    os.setxattr(name, "user.a", bytes(16384))
steps = {
    "data": lambda index: os.pwrite(sparse_file, bytes(1 << 20), index << 20),
    "holes": lambda index: os.pwrite(sparse_file, b"x", index << 13),
    "attributes": add_attributes,
}
count = failure_count = 0
for index in range(1 << 30):
    try:
        steps[sys.argv[2]](index)
        count, failure_count = count + 1, 0
    except OSError as error:
        assert error.errno == errno.ENOSPC
        failure_count += 1
        if failure_count == 20:
            break
        time.sleep(0.02)
print(count)
"""


@pytest.mark.parametrize("step, min_count", [
    ("data", 220), ("holes", 55_000), ("attributes", 1800)
])
def test_enospc_comes_from_the_call_and_not_from_the_import(cluster, directory, step, min_count):
    result = run_job(cluster, directory, sys.executable, "-c", FILLING_SCRIPT, directory, step)

    assert int(result.stdout) >= min_count
    assert cluster.get_volume_info("out")["sealed"]


# The child outlives the command, and hides its ENOSPC while `ramvol run` cannot see the usage.
IGNORED_REFUSAL_SCRIPT = """
import errno, os, signal, sys, time
descriptor = os.open(sys.argv[1] + "/file", os.O_CREAT | os.O_WRONLY)
print("ready", flush=True)
run_pid = int(sys.stdin.read())
if os.fork() == 0:
    time.sleep(1)  # Nothing shows when the job has seen its command's exit.
    os.kill(run_pid, signal.SIGSTOP)
    try:
        if sys.argv[2] == "fallocate":
            os.posix_fallocate(descriptor, 0, 1 << 40)
        while True:
            os.write(descriptor, bytes(1 << 20))
    except OSError as error:
        assert error.errno == errno.ENOSPC
        os.ftruncate(descriptor, 0)
    finally:
        os.kill(run_pid, signal.SIGCONT)
"""


@pytest.mark.parametrize("call_name", ["fallocate", "write"])
def test_ignored_refusal_after_the_command_prevents_the_publication(cluster, directory, call_name):
    command = (sys.executable, "-c", IGNORED_REFUSAL_SCRIPT, directory, call_name)
    job = WaitingJob(cluster, directory, command)
    job.process.stdin.write(b"%d" % job.process.pid)
    exit_code, log = job.finish_command()

    assert (exit_code, "failed with ENOSPC" in log) == (1, True), log
    assert_unpublished(cluster)


@pytest.mark.timed
def test_refused_allocation_outside_the_job_prevents_the_publication(cluster, directory):
    job = WaitingJob(cluster, directory)
    with (directory / "file").open("wb") as file:
        job.process.stdin.close()
        time.sleep(1)  # Nothing shows when the job has seen its command's exit.
        with assert_errno(errno.ENOSPC):
            os.posix_fallocate(file.fileno(), 0, 1 << 40)

    assert job.process.wait(60) == 1


def has_open_gate(process):
    """It has a fanotify mark for FAN_OPEN_PERM from its command's exit on."""
    with contextlib.suppress(FileNotFoundError):
        return any(" mask:10000 " in path.read_text()
                   for path in Path(f"/proc/{process.pid}/fdinfo").iterdir())


@pytest.mark.parametrize("delay_seconds", [0, 3], ids=["quiet-period", "freeze"])
def test_refused_allocation_of_a_late_outside_writer_prevents_the_publication(
    cluster, directory, delay_seconds
):
    job = WaitingJob(cluster, directory)
    with subprocess.Popen(["sh", "-c", "cat > file"], cwd=directory, stdin=subprocess.PIPE):
        wait_until((directory / "file").exists, "the first writer had started")
        job.process.stdin.close()
        wait_until(lambda: has_open_gate(job.process), "the job had seen its command's exit")
        time.sleep(delay_seconds)
        run_command("fallocate", "--length", "1T", directory / "large", check=False)

    assert (job.process.wait(60), "ENOSPC" in job.log_path.read_text()) == (1, True)


@mark_known_issue("an outside process that has changed nothing has no counter of ENOSPC",
                  failure="assert 0 == 1")
def test_refused_first_change_of_an_outside_writer_prevents_the_publication(cluster, directory):
    job = WaitingJob(cluster, directory, ("sh", "-c", "touch $0/file; echo ready; cat", directory))
    with (directory / "file").open("r+b") as file:
        job.process.stdin.close()
        wait_until(lambda: has_open_gate(job.process), "the job had seen its command's exit")
        with assert_errno(errno.ENOSPC):
            os.posix_fallocate(file.fileno(), 0, 1 << 40)

    assert job.process.wait(60) == 1


# A detached child, which has changed nothing, keeps the file open where /proc/PID/fd does not show
# it.
HIDDEN_WRITER_SCRIPT = """
import ctypes, os, socket, sys, threading, time
with open(sys.argv[1] + "/file", "wb") as file:
    file.write(b"partial")
reader, writer = os.pipe()
command_id = os.getpid()
if os.fork() != 0:
    os.read(reader, 1)
    sys.exit()
os.setsid()
holder, is_late = sys.argv[2], sys.argv[3] == "late"
if is_late:
    os.write(writer, b"x")
    while os.getppid() == command_id:
        pass
    time.sleep(0.1)
descriptor = os.open(sys.argv[1] + "/file", os.O_WRONLY)
if holder == "socket":
    sockets = socket.socketpair()
    socket.send_fds(sockets[0], [b"x"], [descriptor])
    os.close(descriptor)
threading.Thread(target=time.sleep, args=(600,)).start()
if not is_late:
    os.write(writer, b"x")
if holder == "thread":
    ctypes.CDLL(None).pthread_exit(None)
time.sleep(600)
"""


@pytest.mark.parametrize("holder, open_time", [("socket", "early"), ("thread", "late")])
def test_killed_writer_that_proc_does_not_show_prevents_the_publication(
    cluster, directory, holder, open_time
):
    command = (sys.executable, "-c", HIDDEN_WRITER_SCRIPT, directory, holder, open_time)
    result = run_job(cluster, directory, *command, check=False)

    assert (result.returncode, b"still being written" in result.stderr) == (1, True), result.stderr
    assert b"had not exited" not in result.stderr
    assert_unpublished(cluster)


METADATA_SCRIPT = """
import os, sys
for index in range(17_000):
    os.mknod(f"{sys.argv[1]}/{index}")
    os.setxattr(f"{sys.argv[1]}/{index}", "user.a", bytes(16_000))
"""


@requires_native_speed
def test_tree_beyond_the_limit_on_metadata_is_not_published(start_cluster, tmp_path):
    cluster = start_cluster(3, "3GiB")
    command = (sys.executable, "-c", METADATA_SCRIPT, tmp_path)
    result = cluster.run("run", "--output", f"out:{tmp_path}", "--", *command, check=False)

    assert "the metadata of inode_count=" in assert_error(result, "no_space")
    assert_unpublished(cluster)


@requires_native_speed
def test_clone_of_an_output_with_large_attributes_can_be_written(cluster, directory):
    attribute_script = METADATA_SCRIPT.replace("17_000", "1900")
    script = f"""head -c 200M /dev/zero > $0/data; {sys.executable} -c '{attribute_script}' $0"""
    run_job(cluster, directory, "sh", "-ec", script, directory)
    cluster.run("volume", "clone", "out", "copy")

    script = "rm $0/data; echo new > $0/file"
    cluster.run("run", "--volume", f"copy:{directory}", "--", "sh", "-ec", script, directory)


def test_reader_of_a_removed_file_does_not_delay_the_publication(cluster, directory):
    job = WaitingJob(cluster, directory)
    run_command("sh", "-ec", "echo data > file; head -c 4M /dev/zero > log", cwd=directory)
    wait_until(lambda: get_stored_bytes(cluster) >= 3 * MIB, "the log was uploaded")
    with (directory / "log").open():
        run_command("rm", directory / "log")
        assert job.finish_command()[0] == 0, job.log_path.read_text()

    with mount_volume(cluster, "out", "--read-only") as reader:
        assert [path.read_text() for path in reader.path.iterdir()] == ["data\n"]


def test_writer_during_the_import_of_a_tree_that_stays_writable_fails_the_job(cluster, directory):
    job = WaitingJob(cluster, directory)
    run_command("sh", "-ec", "echo data > file; head -c 4M /dev/zero > log", cwd=directory)
    wait_until(lambda: get_stored_bytes(cluster) >= 3 * MIB, "both files were uploaded")
    with open(LIBC.inotify_init(), "rb", buffering=0) as events, (directory / "log").open():
        LIBC.inotify_add_watch(events.fileno(), bytes(directory / "file"), IN_ACCESS)
        with cluster.pause_daemons(*(node["name"] for node in cluster.list_nodes())):
            run_command("rm", directory / "log")
            job.process.stdin.close()
            events.read(4096)  # The import has begun, and verifies the upload.
            writer = (directory / "file").open("wb")
        with writer:
            exit_code = job.process.wait(60)

    assert (exit_code, "outside the job" in job.log_path.read_text()) == (1, True)
    assert_unpublished(cluster)


# Runs the rest of its arguments with a seccomp filter that refuses one system call.
SECCOMP_SCRIPT = """
import ctypes, errno, os, struct, sys
instructions = struct.pack(
    "HBBI" * 4, 0x20, 0, 0, 0,  # Load the number of the call.
    0x15, 0, 1, int(sys.argv[1]), 0x06, 0, 0, 0x50000 | errno.ENOSYS, 0x06, 0, 0, 0x7FFF0000,
)
buffer = ctypes.create_string_buffer(instructions)
assert ctypes.CDLL(None).prctl(22, 2, struct.pack("HP", 4, ctypes.addressof(buffer)), 0, 0) == 0
os.execv(sys.argv[2], sys.argv[2:])
"""
MOUNT_CALL_NUMBERS = {"open_tree": 428, "move_mount": 429, "fspick": 433, "mount_setattr": 442}


def test_output_is_not_staged_if_a_filter_refuses_a_mount_call(cluster, directory):
    for name, number in MOUNT_CALL_NUMBERS.items():
        cluster.command_prefix = [sys.executable, "-c", SECCOMP_SCRIPT, str(number)]
        result = run_job(cluster, directory, "stat", "-f", "--format=%T", directory, name=name)

        assert b"fuse" in result.stdout, name
        assert not is_mounted(directory)


def test_output_is_not_staged_if_the_files_of_other_users_cannot_be_seen(cluster, directory):
    cluster.command_prefix = ["setpriv", "--bounding-set", "-sys_ptrace"]

    assert b"fuse" in run_job(cluster, directory, "stat", "-f", "--format=%T", directory).stdout


# After SIGCONT, it holds its mmap lock until the mount has saved a mapped page.
LOCK_HOLDER_SCRIPT = """
import ctypes, mmap, os, signal, sys
MAP_FIXED = 0x10
call_mmap = ctypes.CDLL(None).mmap
call_mmap.restype, call_mmap.argtypes = ctypes.c_long, [ctypes.c_long] * 6
output_mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, prot=mmap.PROT_READ)
with open(sys.argv[2], "w+b") as file:
    file.truncate(4096)
    address = call_mmap(0, 4096, mmap.PROT_WRITE, mmap.MAP_SHARED, file.fileno(), 0)
ctypes.memmove(address, b"data", 4)
os.kill(os.getpid(), signal.SIGSTOP)
call_mmap(address, 4096, mmap.PROT_READ, mmap.MAP_PRIVATE | mmap.MAP_ANON | MAP_FIXED, -1, 0)
"""
requires_synchronous_write_back = pytest.mark.skipif(
    KERNEL_VERSION < [6, 16], reason="the kernel writes back a copy of the page, and does not wait"
)


def block_lock_holder(holder):
    holder.resume()
    wait_until(lambda: "fuse" in Path(f"/proc/{holder.pid}/stack").read_text(), "it was blocked")


@pytest.mark.timed
@requires_synchronous_write_back
def test_job_serves_its_mounts_while_it_inspects_a_blocked_descendant(cluster, directory, writer):
    script = f"""echo data > $0/file; {sys.executable} -c '{LOCK_HOLDER_SCRIPT}' $0/file $1 &
        echo ready $!; cat"""
    job = WaitingJob(cluster, directory, ("sh", "-c", script, directory, writer.path / "file"))
    holder = psutil.Process(int(job.log_path.read_text().split()[1]))
    wait_until(lambda: holder.status() == psutil.STATUS_STOPPED, "it had dirtied its mapping")
    with pause_processes([writer.process]):
        block_lock_holder(holder)
        job.process.stdin.close()
        wait_until(lambda: holder.parent().name() == "ramvol-job", "the command had exited")
        time.sleep(0.5)  # Nothing shows when the job has begun its search.
        run_command("cat", directory / "file", timeout=5)  # The job must allow each open.

    assert job.process.wait(60) == 0, job.log_path.read_text()


@pytest.mark.timed
@requires_synchronous_write_back
def test_publication_does_not_wait_for_a_blocked_process_of_another_job(cluster, directory, writer):
    cluster.run("mount", "--output", "out", directory, "--size", SIZE_BYTES, "--detach")
    run_command("sh", "-c", "echo data > file", cwd=directory)
    holder = psutil.Popen(
        [sys.executable, "-c", LOCK_HOLDER_SCRIPT, directory / "file", writer.path / "file"]
    )
    wait_until(lambda: holder.status() == psutil.STATUS_STOPPED, "it had dirtied its mapping")
    with pause_processes([writer.process]):
        block_lock_holder(holder)
        cluster.run("unmount", directory, "--publish", timeout=5)
    holder.wait()


MANY_THREADS_SCRIPT = """
import os, sys, threading, time
reader, writer = os.pipe()
with open(sys.argv[1] + "/file", "w") as file:
    if os.fork() != 0:
        os.read(reader, 1)
        os._exit(0)
    os.setsid()
    for _ in range(150):
        threading.Thread(target=time.sleep, args=(600,), daemon=True).start()
    os.write(writer, b"x")
    time.sleep(2)
    file.write("data")
"""


def test_job_waits_for_a_writer_with_more_threads_than_descriptors(cluster, directory):
    cluster.command_prefix = ["prlimit", "--nofile=128"]
    run_job(cluster, directory, sys.executable, "-c", MANY_THREADS_SCRIPT, directory)

    with mount_volume(cluster, "out", "--read-only") as reader:
        assert (reader.path / "file").read_text() == "data"


@requires_guest
def test_output_is_not_staged_under_memory_high(cluster, directory):
    if Path("/sys/fs/cgroup/memory").exists():
        pytest.skip("needs version 2 of cgroups")
    cgroup = Path("/sys/fs/cgroup", cluster.directory.name)
    cgroup.mkdir()
    (cgroup / "memory.high").write_text(str(SIZE_BYTES))
    cluster.command_prefix = ["sh", "-c", f'echo 0 >{cgroup}/cgroup.procs && exec "$@"', "sh"]

    assert b"fuse" in run_job(cluster, directory, "stat", "-f", "--format=%T", directory).stdout


def test_limit_on_inodes_follows_their_use(cluster, directory):
    job = WaitingJob(cluster, directory)
    first_limit = os.statvfs(directory).f_files
    run_command("sh", "-ec", "seq 10000 | xargs touch", cwd=directory)

    wait_until(lambda: os.statvfs(directory).f_files > first_limit + 5000, "the limit had grown")
    assert job.finish_command()[0] == 0


def test_killed_run_leaves_no_writable_directory_and_its_retry_starts_empty(cluster, directory):
    job = WaitingJob(cluster, directory)
    (directory / "file").write_bytes(b"first attempt")
    processes = list_process_tree(job.process)

    with pause_processes(processes, may_exit=True):  # No helper can clean up.
        kill_processes(processes)

    wait_until(lambda: not is_staged(directory), "the tmpfs was detached")
    for create in (lambda path: path.write_bytes(b"lost"), lambda path: path.mkdir()):
        with assert_errno(errno.ENOENT, errno.EROFS):
            create(directory / "file")
    assert_unpublished(cluster)
    assert run_job(cluster, directory, "ls", "-A", directory).stdout == b""
    assert not is_mounted(directory)
    assert os.listdir(directory) == []


def test_bind_mount_takes_no_write_after_the_job(cluster, directory):
    job = WaitingJob(cluster, directory)
    script = f"mount --bind {directory} /mnt; echo; cat; touch /mnt/late"
    holder = subprocess.Popen(
        ["unshare", "--mount", "sh", "-ec", script],
        stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE,
    )
    holder.stdout.readline()

    assert job.finish_command()[0] == 0
    assert b"Read-only file system" in holder.communicate(timeout=30)[1]


def test_mount_propagates_and_leaves_nothing_in_a_shared_namespace(cluster, directory):
    script = f"""
    mount --make-rshared /; mkdir $0 $0.peer; mount --bind $0 $0; mount --bind $0 $0.peer
    {RAMVOL} run --output out:$0/job:size=256MiB -- touch $0.peer/job/file
    grep -c "$0.*/job" /proc/self/mountinfo || true
    """
    result = run_command("unshare", "--mount", "sh", "-ec", script, directory,
                         env=cluster.environment)

    assert result.stdout == b"0\n"
    with mount_volume(cluster, "out", "--read-only") as reader:
        assert os.listdir(reader.path) == ["file"]


def test_other_mounts_are_refused_on_and_inside_it(cluster, directory):
    job = WaitingJob(cluster, directory)

    for path in (directory, directory / "inner", directory.parent):
        mount = f"other:{path}:size=1MiB"
        assert_error(cluster.run("run", "--volume", mount, "--", "true", check=False), "busy")
    assert job.finish_command()[0] == 0


@pytest.mark.parametrize("script, expected_text", [
    ('umount "$0"', "unmounted"),
    ('mount -t tmpfs none "$0"', "covered"),
    ('mkdir "$0/inner"; mount -t tmpfs none "$0/inner"', "another file system"),
])
def test_job_fails_if_its_writes_may_have_gone_elsewhere(cluster, directory, script, expected_text):
    result = run_job(cluster, directory, "sh", "-ec", script, directory, check=False)

    assert (result.returncode, expected_text in result.stderr.decode()) == (1, True), result.stderr
    assert_unpublished(cluster)


def test_foreign_inner_mount_fails_the_job_also_after_it_has_left(cluster, directory):
    job = WaitingJob(cluster, directory)
    run_command("mount", "--mkdir", "-t", "tmpfs", "none", directory / "inner")
    time.sleep(0.5)  # Nothing shows when the job has read the mount table.
    run_command("umount", directory / "inner")

    exit_code, log = job.finish_command()
    assert (exit_code, "no-staging" in log) == (1, True), log


def test_command_may_mount_a_volume_or_privately_inside_it(cluster, directory):
    inner_run = f"{RAMVOL} run --config {cluster.config_path} --output inner:$0/in:size=256MiB --"
    script = f"""{inner_run} touch $0/in/file
        unshare --mount sh -ec 'mount -t tmpfs none $0/in; touch $0/in/other' $0"""
    run_job(cluster, directory, "sh", "-ec", script, directory)

    for name, expected_names in (("out", ["in"]), ("inner", ["file"])):
        with mount_volume(cluster, name, "--read-only") as reader:
            assert [path.name for path in reader.path.rglob("*")] == expected_names


def test_cancellation_ends_the_import(cluster, directory):
    job = WaitingJob(cluster, directory)
    with cluster.pause_daemons(*(node["name"] for node in cluster.list_nodes())):
        run_command("sh", "-ec", "head -c 64M /dev/zero > file", cwd=directory)
        job.process.stdin.close()
        wait_until(lambda: os.statvfs(directory).f_flag & os.ST_RDONLY, "the tree was frozen")
        job.process.send_signal(signal.SIGTERM)

    assert job.process.wait(60) == 1
    assert "cancelled" in job.log_path.read_text()
    assert_unpublished(cluster)


@pytest.mark.long_fault
def test_lapsed_attachment_ends_the_writes_and_publishes_nothing(cluster, directory):
    job = WaitingJob(cluster, directory)
    with pause_processes([job.process]):
        time.sleep(FAILOVER_SECONDS + 1)

    wait_until(lambda: os.statvfs(directory).f_flag & os.ST_RDONLY, "the tree was frozen")
    assert job.finish_command()[0] == EXIT_CODES["expired"], job.log_path.read_text()
    assert_unpublished(cluster)


def test_import_survives_the_death_of_every_daemon(cluster, directory):
    job = WaitingJob(cluster, directory)
    node_names = [node["name"] for node in cluster.list_nodes()]
    daemons = [cluster.get_daemon(name) for name in node_names]
    with pause_processes(daemons, may_exit=True):
        run_command("sh", "-ec", "head -c 64M /dev/urandom > file", cwd=directory)
        expected_tree = sample_tree.describe_exact_tree(directory)
        job.process.stdin.close()
        wait_until(lambda: os.statvfs(directory).f_flag & os.ST_RDONLY, "the tree was frozen")
        kill_processes(daemons)

    assert job.process.wait(60) == 0, job.log_path.read_text()
    with mount_volume(cluster, "out", "--read-only") as reader:
        assert sample_tree.describe_exact_tree(reader.path) == expected_tree


def test_steps_publish_only_without_a_writer_and_clean_up_after_a_kill(cluster, directory):
    directory.mkdir()
    mount_command = ("mount", "--output", "out", directory, "--size", SIZE_BYTES)
    process, _ = cluster.spawn(*mount_command)
    wait_until(lambda: is_staged(directory), "the directory was mounted")
    kill_processes([process])
    wait_until(lambda: not is_staged(directory), "the tmpfs was detached")
    assert_error(cluster.run("unmount", directory, "--publish", check=False), "unknown_outcome")
    assert not is_mounted(directory)

    cluster.run(*mount_command, "--detach")
    with (directory / "file").open("wb", buffering=0) as file:
        assert_error(cluster.run("unmount", directory, "--publish", check=False), "busy")
        file.write(b"data")
    cluster.run("unmount", directory, "--publish")

    assert not is_mounted(directory)
    with mount_volume(cluster, "out", "--read-only") as reader:
        assert (reader.path / "file").read_bytes() == b"data"


def test_only_the_descendants_of_the_command_get_a_counter(cluster, directory):
    job = WaitingJob(cluster, directory, ("sh", "-c", "exec 3<&0; cat <&3 & echo ready"))
    process_path = Path(f"/proc/{job.process.pid}")

    def count_counters():
        return run_command("find", process_path / "fd", "-lname", "*perf_event*",
                           check=False).stdout.count(b"\n")

    def is_inspecting():
        return run_command("grep", "-qsx", "ramvol-inspect", *process_path.glob("task/*/comm"),
                           check=False).returncode == 0

    wait_until(lambda: count_counters() > 0 and not is_inspecting(), "the counters are open")
    assert count_counters() == 1
    job.process.communicate(timeout=30)
    assert job.process.returncode == 0, job.log_path.read_text()
