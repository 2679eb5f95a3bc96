"""A writer's mount must exit after SIGKILL, whatever its notifications are waiting for."""

import contextlib
import mmap
import os
import signal
import sys
import time

import psutil
import pytest

from harness.files import punch_hole, requires_root
from harness.forked_calls import fork_call, wait_for_exit_code
from harness.known_issues import mark_known_issue
from harness.processes import kill_processes, read_thread_files
from harness.programs import run_command
from harness.waiting import wait_until

FILE_BYTES = 20000


def is_notification_blocked(process):
    stacks = read_thread_files(process, "stack")
    return any("folio_wait" in stack and "fuse_dev_do_write" in stack for stack in stacks)


def kill_writer_during_a_notification(writer, kills_watchdog, kills_callers):
    def repeat_call(is_punching):
        file = open(writer.path / "file", "r+b")
        mapping = mmap.mmap(file.fileno(), FILE_BYTES)
        while is_punching:
            punch_hole(file.fileno(), 15000, offset=4100)
        while mapping[:]:
            mapping.madvise(mmap.MADV_DONTNEED)
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    (writer.path / "file").write_bytes(b"x" * FILE_BYTES)
    with contextlib.ExitStack() as stack:
        pids = [fork_call(lambda: repeat_call(index == 0)) for index in range(3)]
        for pid in pids:
            stack.callback(wait_for_exit_code, pid)
            stack.callback(os.kill, pid, signal.SIGKILL)
        stack.callback(run_command, "umount", "--force", "-c", writer.path, check=False)
        try:
            wait_until(writer.process.children, "the watchdog had started")
            for _ in range(500):
                writer.process.suspend()
                time.sleep(0.003)
                if is_notification_blocked(writer.process):
                    break
                writer.process.resume()
                time.sleep(0.002)
        finally:
            if kills_watchdog:
                kill_processes(writer.process.children())
            for pid in (writer.process.pid, *(pids if kills_callers else [])):
                os.kill(pid, signal.SIGKILL)

        _, surviving_processes = psutil.wait_procs([writer.process], timeout=3)
        assert not surviving_processes


@requires_root
@pytest.mark.parametrize("mount_options", [(), ("--async",)], ids="".join)
@pytest.mark.parametrize("kills_watchdog", [False, True])
def test_writer_exits_if_killed_while_a_notification_awaits_a_page(writer, kills_watchdog):
    kill_writer_during_a_notification(writer, kills_watchdog, kills_callers=True)


@requires_root
@mark_known_issue("a writer that is killed with its watchdog stays while a caller reads the page",
                  failure="assert not surviving_processes")
def test_writer_exits_without_its_watchdog_while_its_callers_live(writer):
    kill_writer_during_a_notification(writer, kills_watchdog=True, kills_callers=False)


@requires_root
def test_extension_returns_if_the_shell_is_in_the_volume(cluster, tmp_path):
    (tmp_path / "layer").mkdir()
    (tmp_path / "layer/sh").symlink_to(tmp_path / "volume/sh")
    script = f'mount -t overlay -o lowerdir={tmp_path}/layer:/bin overlay /bin && exec "$@"'
    view = cluster.use_config(cluster.config_path)
    view.command_prefix = ["unshare", "-m", "sh", "-c", script, "sh"]
    job = f"open('{tmp_path}/volume/file', 'w+').truncate(100)"
    process, _ = view.spawn(
        "run", "--volume", f"files:{tmp_path}/volume", "--size", "8MiB", "--",
        sys.executable, "-c", job,
    )
    if psutil.wait_procs([process], timeout=30)[1]:
        run_command("nsenter", "-m", "-t", process.pid, "umount", "-cfl", tmp_path / "volume")
    assert process.wait(30) == 0
