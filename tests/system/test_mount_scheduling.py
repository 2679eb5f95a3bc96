"""The priority and the CPU affinity of mounts and daemons, and that a job inherits neither."""

import contextlib
import itertools
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.files import requires_root
from harness.front_ends import mount_volume
from harness.processes import list_children
from harness.programs import run_command
from harness.waiting import wait_until

MIN_NICE = -20
# Prints the scheduling attributes of a new child, after enough calls to pin the mount.
PRINT_ATTRIBUTES = 'mkdir $(seq -f "$0/%g" 100); nice; grep Cpus_allowed: /proc/self/status'
OPEN_FILES_AND_EXECUTE = """
import os, sys
files = [open(f"{sys.argv[1]}/{index}", "w") for index in range(100)]
os.execv("/bin/true", ["true"])
"""


def get_expected_nice():
    """Return MIN_NICE if this process has the privilege for it."""
    nice = int(run_command("nice", "-n", "-40", "nice").stdout)
    return MIN_NICE if nice == MIN_NICE and os.nice(0) <= 0 else os.nice(0)


def has_normal_policy(mount):
    return os.sched_getscheduler(mount.process.pid) & ~os.SCHED_RESET_ON_FORK == os.SCHED_OTHER


@pytest.fixture
def mount(cluster):
    cluster.create_volume("files")
    with mount_volume(cluster, "files", "--write-back") as front_end:
        yield front_end


def test_only_serving_threads_have_raised_priority(cluster, mount):
    daemon = cluster.get_daemon(cluster.get_leader("files"))
    for process in (mount.process, daemon, daemon.parent()):
        assert process.nice() == get_expected_nice()
    assert {child.nice() for child in list_children(daemon)} == {
        0 if get_expected_nice() == MIN_NICE else os.nice(0)}


def test_command_keeps_its_priority_and_cpus(cluster, tmp_path):
    expected = run_command("sh", "-c", PRINT_ATTRIBUTES, tmp_path).stdout
    directory = tmp_path / "workspace"
    result = cluster.run("run", "--size", "64MiB", "--volume", f"job:{directory}", "--",
                         "sh", "-c", PRINT_ATTRIBUTES, directory)
    assert result.stdout == expected


def move_caller_between_cpus(mount, cpus=None):
    """Return the policies that the mount had after its replies."""
    cpus = cpus or sorted(os.sched_getaffinity(0))
    indexes = itertools.count()
    policies = set()

    def is_followed(cpu):
        """Checks after each request, because a slow mount soon unpins itself again."""
        assert not (mount.path / str(next(indexes))).exists()
        policies.add(os.sched_getscheduler(mount.process.pid) & ~os.SCHED_RESET_ON_FORK)
        return os.sched_getaffinity(mount.process.pid) == {cpu}

    def call_from_cpu(cpu):
        os.sched_setaffinity(0, [cpu])
        wait_until(lambda: is_followed(cpu), f"the mount was pinned to cpu={cpu}", interval=0)

    with ThreadPoolExecutor(1) as executor:
        list(executor.map(call_from_cpu, (cpus[0], cpus[-1]) * 10))
    return policies


def test_mount_follows_caller_between_cpus(mount):
    move_caller_between_cpus(mount)
    wait_until(lambda: has_normal_policy(mount), "the mount had left SCHED_IDLE")
    assert mount.process.nice() == get_expected_nice()


@requires_root
def test_mount_keeps_its_policy_on_an_overloaded_machine(cluster):
    """With SCHED_IDLE it could wait for a CPU until its attachment has lapsed."""
    cpus = sorted(os.sched_getaffinity(0))[:2]
    cluster.create_volume("files")
    view = cluster.use_config(cluster.config_path)
    view.command_prefix = ["taskset", "--cpu-list", ",".join(map(str, cpus))]
    with contextlib.ExitStack() as stack:
        mount = stack.enter_context(mount_volume(view, "files", "--write-back"))
        for _ in range(len(cpus) + 1):
            process = stack.enter_context(subprocess.Popen(
                ["nice", "-n", "19", "sh", "-c", "echo; while :; do :; done"],
                stdout=subprocess.PIPE))
            stack.callback(process.kill)
            process.stdout.readline()
        assert move_caller_between_cpus(mount, cpus) == {os.SCHED_OTHER}


@requires_root
def test_mount_without_the_privilege_keeps_its_policy(cluster):
    """It inherits the highest nice value, but could not return to it from SCHED_IDLE."""
    cluster.create_volume("files")
    view = cluster.use_config(cluster.config_path)
    view.command_prefix = [
        "nice", "-n", "-40", "prlimit", "--nice=0", "setpriv", "--bounding-set=-sys_nice"
    ]
    with mount_volume(view, "files", "--write-back") as mount:
        move_caller_between_cpus(mount)
        assert has_normal_policy(mount)


def test_execve_that_flushes_files_does_not_block_mount(mount):
    """During those requests the kernel holds a lock that readers of /proc/PID/stat need."""
    run_command(sys.executable, "-c", OPEN_FILES_AND_EXECUTE, mount.path)
    assert len(os.listdir(mount.path)) == 100
