"""What wakes the threads of an idle `ramvol run`: only the events that can affect its job."""

import ctypes
import subprocess
import sys
import time
from pathlib import Path

import psutil
import pytest

from harness.files import requires_root, requires_staging
from harness.known_issues import mark_known_issue
from harness.processes import pause_processes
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


def supports_fanotify(directory):
    """Before Linux 6.6, overlayfs lacks the file handles that FAN_REPORT_FID needs."""
    libc, report_fid, mark_add, moved_from = ctypes.CDLL(None), 0x200, 0x1, ctypes.c_uint64(0x40)
    with open(libc.fanotify_init(report_fid, 0), "rb", buffering=0) as group:
        return libc.fanotify_mark(group.fileno(), mark_add, moved_from, -1, bytes(directory)) == 0


def test_watcher_of_local_directories_has_no_timer(start_cluster, tmp_path):
    types = run_command("stat", "--file-system", "--format=%T", tmp_path, *tmp_path.parents).stdout
    if not set(types.split()) <= {b"btrfs", b"ext2/ext3", b"overlayfs", b"tmpfs", b"xfs"}:
        pytest.skip("another machine could rename an ancestor of tmp_path")
    if not all(supports_fanotify(path.parent) for path in tmp_path.parents[:-1] if path.is_mount()):
        pytest.skip("fanotify cannot watch the parent of a mount point above tmp_path")
    process, _ = start_job(start_cluster(3), tmp_path / "job")
    call_path = Path(f"/proc/{wait_for_sleeping_watcher(process).pid}/syscall")
    wait_until(lambda: call_path.read_text().split()[2:4] == ["0x4", "0x0"],
               "ppoll() has four descriptors and no timeout")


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


@pytest.mark.parametrize("mounted_name", ["other", pytest.param("job", marks=mark_known_issue(
    "only the mount table shows the rename of another file system's mount point",
    failure="process.returncode == 1"))])
def test_paused_job_fails_after_another_namespace_has_undone_a_rename_of_its_mount_point(
    start_cluster, tmp_path, mounted_name
):
    setup_script = f"mount --mkdir -t tmpfs none {tmp_path / mounted_name}"
    process, log_path = start_job(start_cluster(3), tmp_path / "job", setup_script=setup_script)
    with pause_processes([process]):
        (tmp_path / "job").rename(tmp_path / "new").rename(tmp_path / "job")
    process.communicate(timeout=30)
    assert process.returncode == 1 and "moved" in log_path.read_text()


@pytest.mark.parametrize("mounted_name", ["parent/outer", "parent/outer/job"])
@pytest.mark.parametrize("renames_ancestor", [False, True])
def test_renames_beside_a_mount_point_neither_fail_a_paused_job_nor_hide_a_rename(
    start_cluster, tmp_path, mounted_name, renames_ancestor
):
    mount_point = tmp_path / mounted_name
    process, log_path = start_job(start_cluster(3), tmp_path / "parent/outer/job",
                                  setup_script=f"mount --mkdir -t tmpfs none {mount_point}")
    wait_for_sleeping_watcher(process)
    paths = [mount_point.with_name(name) for name in ("first", "second")]
    paths[0].touch()
    process.suspend()
    for index in range(17_000):  # The default of fs.inotify.max_queued_events is 16,384.
        paths[index % 2].rename(paths[1 - index % 2])
    if renames_ancestor:
        (tmp_path / "parent").rename(tmp_path / "new").rename(tmp_path / "parent")
    process.resume()
    process.communicate(timeout=30)
    assert process.returncode == int(renames_ancestor), log_path.read_text()
    assert (f"path={tmp_path}/parent was moved" in log_path.read_text()) == renames_ancestor
