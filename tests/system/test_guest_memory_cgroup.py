"""A mount and its job in one memory cgroup, which the job fills with dirty mapped pages.

The deadlock needs `--kernel latest --cgroup-version 1`. With version 2 it is an OOM kill.
"""

import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from harness.front_ends import mount_volume
from harness.guest import requires_guest
from harness.processes import pause_processes
from harness.stored_data import MIB

pytestmark = requires_guest

LIMIT_BYTES = 96 * MIB
FILE_BYTES = 128 * MIB
WITHOUT_CAPABILITIES = ["setpriv", "--bounding-set=-sys_resource,-ipc_lock"]
JOB = f"""
import mmap, os, sys
assert int(open("/proc/self/stat").read().split()[8]) & 0x180000 == 0, "PR_SET_IO_FLUSHER is set"
descriptor = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
os.ftruncate(descriptor, {FILE_BYTES})
with mmap.mmap(descriptor, 0) as mapping:
    for offset in range(0, {FILE_BYTES}, 4096):
        mapping[offset] = offset // 4096 % 251
os.close(descriptor)
"""


@pytest.fixture
def cluster(start_cluster):
    # On a machine with 128 GiB the kernel starts no write-back before this job is at its limit.
    Path("/proc/sys/vm/dirty_bytes").write_text(str(80 << 30))
    Path("/proc/sys/vm/dirty_background_bytes").write_text(str(40 << 30))
    cluster = start_cluster(3, "512MiB")
    cluster.create_volume("v", size=2 * FILE_BYTES)
    return cluster


@pytest.fixture
def limited_cluster(cluster):
    """A view of the cluster whose commands run in a cgroup of LIMIT_BYTES."""
    is_version_1 = Path("/sys/fs/cgroup/memory").exists()
    cgroup = Path("/sys/fs/cgroup", "memory" if is_version_1 else "", cluster.directory.name)
    cgroup.mkdir()
    limit_name = "memory.limit_in_bytes" if is_version_1 else "memory.max"
    (cgroup / limit_name).write_text(str(LIMIT_BYTES))
    view = cluster.use_config(cluster.config_path)
    view.command_prefix = ["sh", "-c", f'echo 0 >{cgroup}/cgroup.procs && exec "$@"', "sh"]
    return view


def abort_mounts(directory):
    """Only this ends the processes of a deadlocked mount."""
    for fields in map(str.split, Path("/proc/self/mountinfo").read_text().splitlines()):
        if fields[4] == str(directory):
            major, minor = map(int, fields[2].split(":"))
            Path(f"/sys/fs/fuse/connections/{major << 20 | minor}/abort").write_text("1")


@pytest.mark.timeout(600)
@pytest.mark.parametrize(
    "prefix, options",
    [([], []), (WITHOUT_CAPABILITIES, []), (WITHOUT_CAPABILITIES, ["--async"])],
    ids=["root", "no-capabilities", "no-capabilities-async"],
)
def test_job_saves_a_mapped_file_larger_than_its_cgroup(cluster, limited_cluster, prefix, options):
    directory = cluster.make_path("job")
    limited_cluster.command_prefix += prefix
    process, log_path = limited_cluster.spawn(
        "run", *options, "--volume", f"v:{directory}", "--",
        sys.executable, "-c", JOB, directory / "file",
    )
    try:
        assert process.wait(timeout=200) == 0, log_path.read_text()
    finally:
        abort_mounts(directory)

    with mount_volume(cluster, "v", "--read-only") as reader:
        first_bytes = (reader.path / "file").read_bytes()[::4096]
    assert first_bytes == bytes(page % 251 for page in range(FILE_BYTES // 4096))


@pytest.mark.timeout(600)
def test_job_publishes_a_mapped_file_larger_than_its_cgroup(cluster, limited_cluster):
    directory = cluster.make_path("job")
    limited_cluster.command_prefix += WITHOUT_CAPABILITIES
    cluster.run("volume", "delete", "v")
    process, log_path = limited_cluster.spawn(
        "run", "--size", 2 * FILE_BYTES, "--output", f"output:{directory}", "--",
        sys.executable, "-c", JOB, directory / "file",
    )
    try:
        assert process.wait(timeout=200) == 0, log_path.read_text()
    finally:
        abort_mounts(directory)

    with mount_volume(cluster, "output", "--read-only") as reader:
        first_bytes = (reader.path / "file").read_bytes()[::4096]
    assert first_bytes == bytes(page % 251 for page in range(FILE_BYTES // 4096))


@pytest.mark.skipif(
    not Path("/proc/sys/fs/fuse/max_request_timeout").exists(), reason="needs Linux 6.15"
)
def test_kernel_releases_the_job_of_a_blocked_mount(limited_cluster):
    """SIGSTOP stands for a reclaim that blocks the mount although it has a reserve."""
    with mount_volume(limited_cluster, "v") as writer:
        descriptor = os.open(writer.path / "file", os.O_RDWR | os.O_CREAT)
        with pause_processes(writer.get_processes()):
            job = subprocess.Popen(["sync", f"/dev/fd/{descriptor}"], pass_fds=[descriptor])
            try:
                assert job.wait(timeout=150) == 1
            finally:
                abort_mounts(writer.path)
        with pytest.raises(OSError):
            os.close(descriptor)
        assert writer.stop() not in (0, -signal.SIGKILL)


@pytest.mark.timeout(600)
def test_output_that_exceeds_the_memory_limit_is_not_staged(limited_cluster):
    directory = limited_cluster.make_path("output")
    limited_cluster.run("volume", "delete", "v")

    limited_cluster.run(
        "run", "--output", f"out:{directory}:size=256MiB", "--", "dd", "if=/dev/zero",
        f"of={directory}/file", "bs=1M", f"count={FILE_BYTES // MIB}", timeout=500,
    )

    assert limited_cluster.get_volume_info("out")["used_bytes"] >= FILE_BYTES
