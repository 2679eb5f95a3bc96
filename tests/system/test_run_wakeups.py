"""What wakes the threads of an idle `ramvol run`: only the events that can affect its job."""

import subprocess
import time
from pathlib import Path

import psutil
import pytest

from harness.files import requires_root
from harness.programs import RAMVOL, run_command
from harness.waiting import wait_until

pytestmark = requires_root


def start_job(cluster, directory, setup_script="true"):
    """Start a job in a mount namespace of its own. It ends when its stdin is closed."""
    process, log_path = cluster.spawn(
        "--mount", "sh", "-ec", f'{setup_script}; exec "$@"', "sh", RAMVOL, "run", "--async",
        "--volume", f"job:{directory}:size=4MiB", "--", "sh", "-c", "echo started; cat",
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
    initial_count = count_sleeps(process)
    script = "for index in $(seq 150); do mount --mkdir -t tmpfs none $0; umount $0; done"
    run_command("nsenter", "--mount", "--target", process.pid, "sh", "-ec", script,
                tmp_path / "other")
    assert count_sleeps(process) - initial_count < 150  # Of 300 changes.
    process.communicate(timeout=30)
    assert process.returncode == 0


def test_watcher_of_local_directories_has_no_timer(start_cluster, tmp_path):
    types = run_command("stat", "--file-system", "--format=%T", tmp_path, *tmp_path.parents).stdout
    if not set(types.split()) <= {b"btrfs", b"ext2/ext3", b"overlayfs", b"tmpfs", b"xfs"}:
        pytest.skip("another machine could rename an ancestor of tmp_path")
    process, _ = start_job(start_cluster(3), tmp_path / "job")
    watcher = wait_for_sleeping_watcher(process)
    initial_count = count_sleeps(watcher)
    time.sleep(1)
    assert count_sleeps(watcher) - initial_count < 5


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
