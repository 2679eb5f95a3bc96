"""The signals that reach a job's processes, and what a killed or stuck process leaves behind."""

import contextlib
import fcntl
import itertools
import os
import pty
import re
import resource
import shutil
import signal
import termios
import time
from pathlib import Path

import psutil
import pytest

from harness.files import MIB, PROVIDE_FUSE, requires_root
from harness.front_ends import is_mounted, mount_volume
from harness.known_issues import mark_known_issue
from harness.processes import (
    EXITED_PROCESS_ERRORS, is_alive, kill_processes, pause_processes, send_signal, wait_for_exit
)
from harness.programs import EXIT_CODES, RAMVOL, assert_error, run_command
from harness.waiting import wait_until
from test_file_kernel_state import copy_with_sendfile, repeat_in_threads
from test_renewal import block_thread
from test_run_cleanup import DESCENDANTS_SCRIPT, start_job

AS_NOBODY = "setpriv --reuid nobody --regid nogroup --clear-groups"


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(3)


@pytest.fixture
def home(cluster):
    """A directory of the user nobody, with the program and `config`, a token for volume "job"."""
    path = cluster.make_path("home")
    (path / "work").mkdir(parents=True)
    cluster.directory.chmod(0o755)
    shutil.copy(RAMVOL, path)
    shutil.copy(cluster.use_token(cluster.create_volume("job")).config_path, path / "config")
    run_command("chown", "-R", "nobody", path)
    return path


@pytest.mark.parametrize("names", ["job", "guard", "job run", "guard run", "job guard"])
def test_killed_helper_lets_no_descendant_write_beneath_the_mount(cluster, tmp_path, names):
    process, log_path = start_job(cluster, tmp_path, DESCENDANTS_SCRIPT)
    writers = [psutil.Process(int(pid)) for pid in re.findall(r"pid (\d+)", log_path.read_text())]
    processes = {"ramvol-run": process}
    for child in process.children(recursive=True):
        with contextlib.suppress(*EXITED_PROCESS_ERRORS):  # The writers start short-lived commands.
            processes[child.name()] = child
    victims = [processes[f"ramvol-{name}"] for name in names.split()]
    try:
        with pause_processes(victims):
            kill_processes(victims)
        assert process.wait(30) != 0
        if names == "job guard":
            assert is_mounted(tmp_path) and "may still run" in log_path.read_text()
        elif "run" in names:
            wait_for_exit(writers)
        else:
            assert not any(map(is_alive, writers)) and not is_mounted(tmp_path)
        time.sleep(0.1)
    finally:
        kill_processes(writers)
        run_command("fusermount3", "-u", "-z", tmp_path, check=False)
    assert list(tmp_path.iterdir()) == []


def test_grandchild_gets_sigterm_and_may_run_its_handler(cluster, tmp_path):
    script = """
    server='trap "sleep 0.1 && echo saved > $0; exit" TERM; echo unsaved > $0; sleep 60 & wait'
    sh -c 'trap "exit 1" TERM; sh -c "$1" $0; exit' $0/state "$server" &
    until test -s $0/state; do sleep 0.02; done
    """
    arguments = ("run", "--size", "1MiB", "--volume", f"job:{tmp_path}", "--")
    cluster.run(*arguments, "sh", "-c", script, tmp_path)
    assert cluster.run(*arguments, "cat", tmp_path / "state").stdout == b"saved\n"


@pytest.mark.parametrize("prefix", [(), ("timeout", "60"), ("setsid",)])
def test_interrupt_from_the_terminal_reaches_the_command(cluster, tmp_path, prefix):
    controller, terminal = pty.openpty()
    process, log_path = cluster.spawn(
        "run", "--size", "1MiB", "--volume", f"job:{tmp_path}", "--",
        *prefix, "sh", "-c", "echo started; exec sleep 60",
        stdin=terminal, start_new_session=True,
        preexec_fn=lambda: fcntl.ioctl(0, termios.TIOCSCTTY, 0),
    )
    try:
        wait_until(lambda: "started" in log_path.read_text(), "the command started")
        os.write(controller, b"\x03")
        assert process.wait(20) == 128 + signal.SIGINT
    finally:
        os.close(controller)
        os.close(terminal)


@requires_root
@pytest.mark.long_fault
def test_run_ends_although_it_cannot_signal_a_descendant(cluster, home):
    # The setuid program stands in for sudo.
    script = f"""
    mkdir bin; mount -t tmpfs -o mode=755 none bin; install -m 4755 $(which setpriv) bin
    job='echo data > work/file; bin/setpriv --reuid 0 sleep 60 > /dev/null 2>&1 & echo $! > pid'
    code=0; timeout -s KILL 30 {AS_NOBODY} ./ramvol run --config config --async \\
        --volume job:work -- sh -c "$job" || code=$?
    kill $(cat pid); echo $code
    {AS_NOBODY} touch work/late 2>&1 | grep -c 'not connected'
    {AS_NOBODY} ./ramvol run --config config --volume job:work -- cat work/file
    """
    assert run_command(*PROVIDE_FUSE, "sh", "-ec", script, cwd=home).stdout == b"1\n1\ndata\n"


@requires_root
def test_root_removes_the_dead_mount_of_a_user(home):
    script = f"""
    {AS_NOBODY} ./ramvol mount --config config job work &
    until grep -q " $PWD/work " /proc/self/mountinfo; do kill -0 $!; sleep 0.05; done
    {AS_NOBODY} touch work/file
    kill -KILL $!; wait $! || true
    ./ramvol unmount work || echo $?
    ! grep " $PWD/work " /proc/self/mountinfo
    """
    result = run_command(*PROVIDE_FUSE, "sh", "-ec", script, cwd=home)
    assert int(result.stdout) == EXIT_CODES["unknown_outcome"]


@requires_root
@pytest.mark.parametrize("change, expected_code", [
    ("ln -sfn first link", 0),
    ("ln -sfn $PWD/./first/ link", 0),
    ("ln -sfn --backup first link", 0),
    ("ln -sfn second link", 1),
    ("rm link; mkdir link", 1),
    ("ln -sfn second link; sleep 2; ln -sfn first link", 1),
    ("kill -STOP $RUN_ID; ln -sfn second link; ln -sfn first link; kill -CONT $RUN_ID", 1),
    ("ln -sfn second link; ln -sfn first link", 1),
], ids=[
    "same-target", "other-spelling", "backup", "other-target", "directory", "restored",
    "restored-during-pause", "restored-immediately",
])
def test_job_fails_if_a_link_in_its_path_was_replaced(home, change, expected_code):
    script = f"""
    {AS_NOBODY} mkdir first second; ln -s first link
    {AS_NOBODY} ./ramvol run --config config --volume job:link/mount_point -- \\
        sh -ec 'RUN_ID=${{RAMVOL_JOB_IDS%%.*}}; sleep 0.2; {change}'
    """
    result = run_command(*PROVIDE_FUSE, "sh", "-ec", script, cwd=home, check=False)
    assert result.returncode == expected_code, result.stderr
    assert (b"was replaced" in result.stderr) == bool(expected_code)


@requires_root
@mark_known_issue("an overflow of inotify's queue counts as a rename", failure="was moved")
def test_paused_job_survives_many_changes_beside_a_link_in_its_path(home):
    change_count = int(Path("/proc/sys/fs/inotify/max_queued_events").read_text()) + 1
    script = f"""
    {AS_NOBODY} mkdir first; ln -s first link
    {AS_NOBODY} ./ramvol run --config config --volume job:link/mount_point -- sh -c '
        RUN_ID=${{RAMVOL_JOB_IDS%%.*}}; kill -STOP $RUN_ID
        perl -e "for (1..{change_count // 2 + 1}) {{ mkdir q(other); rmdir q(other) }}"
        kill -CONT $RUN_ID'
    """
    result = run_command(*PROVIDE_FUSE, "sh", "-ec", script, cwd=home, check=False)
    assert result.returncode == 0, result.stderr


@requires_root
def test_job_fails_after_an_undone_rename_of_a_link(home):
    change = """
    mv link saved; mkdir -p link/mount_point; touch link/mount_point/file
    mv link other; mv saved link
    """.strip()
    script = f"""
    {AS_NOBODY} mkdir first; ln -s first link
    {AS_NOBODY} ./ramvol run --config config --volume job:link/mount_point -- \\
        sh -ec 'sleep 0.15; {change}'
    """
    result = run_command(*PROVIDE_FUSE, "sh", "-ec", script, cwd=home, check=False)
    assert result.returncode == 1 and b"did not reach the volume" in result.stderr


@requires_root
def test_job_fails_after_an_undone_rename_of_the_parent_of_a_link(home):
    change = """
    mv outer saved; mkdir -p outer/link/mount_point; touch outer/link/mount_point/file
    mv outer other; mv saved outer
    """.strip()
    script = f"""
    {AS_NOBODY} mkdir first outer; ln -s $PWD/first outer/link
    {AS_NOBODY} ./ramvol run --config config --volume job:outer/link/mount_point -- \\
        sh -ec 'sleep 0.13; {change}'
    """
    result = run_command(*PROVIDE_FUSE, "sh", "-ec", script, cwd=home, check=False)
    assert result.returncode == 1 and b"did not reach the volume" in result.stderr


@requires_root
def test_link_whose_target_leaves_a_directory_through_dot_dot_is_refused(home):
    script = f"""
    {AS_NOBODY} mkdir first outer; ln -s ../first outer/link
    {AS_NOBODY} ./ramvol run --config config --volume job:outer/link/mount_point -- true
    """
    result = run_command(*PROVIDE_FUSE, "sh", "-ec", script, cwd=home, check=False)
    assert f'use "{home}/first/mount_point"' in assert_error(result, "invalid_argument")


@requires_root
def test_job_succeeds_after_a_rename_of_another_hard_link_of_a_link(home):
    script = f"""
    {AS_NOBODY} mkdir first; ln -s first link; ln -P link hard_link
    {AS_NOBODY} ./ramvol run --config config --volume job:link/mount_point -- mv hard_link renamed
    """
    run_command(*PROVIDE_FUSE, "sh", "-ec", script, cwd=home)


@requires_root
def test_directory_may_be_below_the_link_of_the_thread(home):
    volume = "job:/proc/thread-self/cwd/work"
    script = f"{AS_NOBODY} ./ramvol run --config config --volume {volume} -- sleep 0.2"
    run_command(*PROVIDE_FUSE, "sh", "-ec", script, cwd=home)


@pytest.mark.long_fault
def test_mount_whose_serving_thread_is_stuck_loses_its_volume(cluster, tmp_path):
    with mount_volume(cluster, cluster.create_volume("files")) as writer:
        (writer.path / "file").write_text("data")
        with block_thread(writer.process.pid):
            retry = ("run", "--wait", "60s", "--volume", f"files:{tmp_path}")
            assert cluster.run(*retry, "--", "cat", tmp_path / "file").stdout == b"data"
        assert writer.stop() == EXIT_CODES["expired"]


def test_idle_helper_threads_hold_no_copy_of_the_device(writer, reader):
    """The crash handler closes only the main table, which is the one with the signalfd."""
    def has_device_copy(thread):
        listing = run_command("ls", "-l", f"/proc/{thread.id}/fd", check=False).stdout
        return b"/dev/fuse" in listing and b"signalfd" not in listing

    for mount in (writer, reader):
        os.listdir(mount.path)
        wait_until(lambda: not any(map(has_device_copy, mount.process.threads())), "none had", 5)


def test_crashed_reader_exits_during_updates(cluster, writer):
    """Its helper thread is then waiting for a reply, which no signal interrupts."""
    sizes = itertools.count(MIB)

    def copy_file():
        try:
            copy_with_sendfile(mount.path / "file")
        except OSError:
            time.sleep(0.001)

    with open(writer.path / "file", "wb") as output:
        for _ in range(10):
            with mount_volume(cluster, "files", "--read-only") as mount:
                mount.process.rlimit(resource.RLIMIT_CORE, (0, 0))
                with repeat_in_threads(lambda: output.truncate(next(sizes)), *[copy_file] * 3):
                    time.sleep(0.05)
                    send_signal([mount.process], signal.SIGABRT)
                    try:
                        assert mount.process.wait(10) == -signal.SIGABRT
                    except psutil.TimeoutExpired:
                        run_command("umount", "--force", "-c", mount.path, check=False)
                        raise


@requires_root
def test_command_of_another_user_cannot_read_the_secret(cluster, tmp_path):
    script = f"cat {cluster.directory}/secret /proc/$PPID/environ /proc/$PPID/root/$0/secret"
    cluster.directory.chmod(0o755)
    result = cluster.run(
        "run", "--size", "1MiB", "--cache", f"key:{tmp_path}", "--user", "65534:65534", "--",
        "sh", "-c", script, cluster.directory, check=False
    )
    assert (result.stdout, result.stderr.count(b"Permission denied")) == (b"", 3)


@mark_known_issue("without --user, the command of `ramvol run --cache` can read the secret file",
                  failure=".returncode == 1")
def test_command_of_the_same_user_cannot_read_the_secret(cluster, tmp_path):
    job = ("run", "--size", "1MiB", "--cache", f"key:{tmp_path}", "--", "test", "-r")
    assert cluster.run(*job, cluster.directory / "secret", check=False).returncode == 1
