"""What wakes the threads of an idle `ramvol run`: only the events that can affect its job."""

import subprocess
import sys
import time
from pathlib import Path

import psutil
import pytest

from harness.files import requires_root, requires_staging
from harness.programs import RAMVOL, run_command
from harness.waiting import wait_until

pytestmark = requires_root

# Prints how often the first thread of a process has slept during 300 changes of the mount table.
MOUNT_SCRIPT = """
import ctypes, psutil, sys, time
libc, path, process = ctypes.CDLL(None), sys.argv[1].encode(), psutil.Process(int(sys.argv[2]))
initial_count = process.num_ctx_switches().voluntary
for index in range(300):
    assert (libc.umount(path) if index % 2 else libc.mount(b"none", path, b"tmpfs", 0, None)) == 0
    time.sleep(0.001)
print(process.num_ctx_switches().voluntary - initial_count)
"""


def start_job(cluster, directory, setup_script="true", source_option="--volume", size="4MiB"):
    """Start a job in a mount namespace of its own. It ends when its stdin is closed."""
    process, log_path = cluster.spawn(
        "--mount", "sh", "-ec", f'{setup_script}; exec "$@"', "sh", RAMVOL, "run", "--async",
        source_option, f"job:{directory}:size={size}", "--", "sh", "-c", "echo started; cat",
        program=Path("/usr/bin/unshare"), stdin=subprocess.PIPE)
    wait_until(lambda: "started" in log_path.read_text(), "the command started")
    return process, log_path


def find_watcher_thread(process):
    threads = (psutil.Process(thread.id) for thread in process.threads())
    return next((thread for thread in threads if thread.name() == "ramvol-mounts"), None)


def wait_for_sleeping_watcher(process):
    wait_until(lambda: find_watcher_thread(process), "the watcher has started")
    watcher = find_watcher_thread(process)
    wait_channel_path = Path(f"/proc/{watcher.pid}/wchan")
    wait_until(lambda: "poll" in wait_channel_path.read_text(), "the watcher sleeps")
    return watcher


def count_sleeps(thread):
    return thread.num_ctx_switches().voluntary


def test_other_mounts_do_not_wake_the_event_loop(start_cluster, tmp_path):
    process, _ = start_job(start_cluster(3), tmp_path / "job")
    (tmp_path / "other").mkdir()
    result = run_command("nsenter", "--mount", "--target", process.pid, sys.executable, "-c",
                         MOUNT_SCRIPT, tmp_path / "other", process.pid)
    assert int(result.stdout) < 150  # Of 300 changes.
    process.communicate(timeout=30)
    assert process.returncode == 0


def test_watcher_of_local_directories_has_no_timer(start_cluster, tmp_path):
    types = run_command("stat", "--file-system", "--format=%T", tmp_path, *tmp_path.parents).stdout
    if not set(types.split()) <= {b"btrfs", b"ext2/ext3", b"overlayfs", b"tmpfs", b"xfs"}:
        pytest.skip("another machine could rename an ancestor of tmp_path")
    process, _ = start_job(start_cluster(3), tmp_path / "job")
    call_path = Path(f"/proc/{wait_for_sleeping_watcher(process).pid}/syscall")
    wait_until(lambda: call_path.read_text().split()[2:4] == ["0x3", "0x0"],
               "ppoll() has three descriptors and no timeout")


@requires_staging
def test_empty_staged_output_is_not_polled(start_cluster, tmp_path):
    process, _ = start_job(start_cluster(3, "768MiB"), tmp_path / "job", source_option="--output",
                           size="256MiB")
    assert " - tmpfs ramvol:" in Path(f"/proc/{process.pid}/mountinfo").read_text()
    start_time, initial_count = time.monotonic(), count_sleeps(process)
    time.sleep(1)
    assert count_sleeps(process) - initial_count < 50 * (time.monotonic() - start_time)


@pytest.mark.parametrize("mounted_name, renamed_name", [
    ("other", "outer/job"), ("outer/job", "outer/job"), ("outer", "outer")])
def test_job_fails_after_another_namespace_has_renamed_a_mount_point(
    start_cluster, tmp_path, mounted_name, renamed_name
):
    setup_script = f"mount --mkdir -t tmpfs none {tmp_path / mounted_name}"
    process, log_path = start_job(start_cluster(3), tmp_path / "outer/job",
                                  setup_script=setup_script)
    watcher = wait_for_sleeping_watcher(process)
    initial_count = count_sleeps(watcher)
    (tmp_path / renamed_name).rename(tmp_path / "new")
    wait_until(lambda: count_sleeps(watcher) > initial_count, "the watcher has woken")
    wait_for_sleeping_watcher(process)
    (tmp_path / "new").rename(tmp_path / renamed_name)
    process.communicate(timeout=30)
    assert process.returncode == 1 and "moved" in log_path.read_text()
