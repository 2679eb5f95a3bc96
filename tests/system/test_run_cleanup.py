"""What a job of `ramvol run` leaves behind, and what the next job finds."""

import contextlib
import os
import re
import shutil
import signal
import subprocess
import time

import psutil
import pytest

from harness.files import requires_root
from harness.front_ends import FrontEnd, is_mounted, mount_volume
from harness.processes import is_alive, kill_processes, pause_processes, wait_for_exit
from harness.programs import EXIT_CODES, RAMVOL, assert_error, run_command
from harness.system_calls import LIBC
from harness.waiting import wait_until

MNT_DETACH = 2

# Each descendant creates its file by absolute path, again and again.
DESCENDANTS_SCRIPT = """
writer='echo pid $$; while :; do echo data > "$0"; sleep 0.02; done'
sh -c "$writer" $0/background &
(setsid sh -c "trap '' TERM; $writer" $0/detached &)
until test -e $0/background -a -e $0/detached; do sleep 0.02; done
echo started
read line
"""


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(3)


def start_job(cluster, directory, script, *arguments, **options):
    process, log_path = cluster.spawn(
        "run", "--size", "1MiB", *arguments, "--volume", f"job:{directory}", "--", "sh", "-c",
        script, directory, stdin=subprocess.PIPE, **options
    )
    wait_until(lambda: "started" in log_path.read_text(), "the command started")
    return process, log_path


def finish_input(process):
    process.stdin.write(b"\n")
    process.stdin.close()


@pytest.mark.parametrize(
    "end_job, expected_code",
    [
        (finish_input, 0),
        (lambda process: process.terminate(), 128 + signal.SIGTERM),
        (lambda process: process.kill(), -signal.SIGKILL),
        (lambda process: os.killpg(process.pid, signal.SIGKILL), -signal.SIGKILL),
    ],
    ids=["exit", "sigterm", "sigkill", "sigkill-group"],
)
def test_descendants_do_not_outlive_the_mount(cluster, tmp_path, end_job, expected_code):
    # After exit code 0, only a volume that is deleted may have writers that never stop.
    arguments = ["--rm"] if expected_code == 0 else []
    process, log_path = start_job(
        cluster, tmp_path, DESCENDANTS_SCRIPT, *arguments, start_new_session=True
    )
    writers = [psutil.Process(int(pid)) for pid in re.findall(r"pid (\d+)", log_path.read_text())]
    assert len(writers) == 2
    try:
        end_job(process)
        assert process.wait(30) == expected_code
        if expected_code < 0:
            wait_for_exit(writers)
        assert not any(map(is_alive, writers))
    finally:
        kill_processes(writers)
        run_command("fusermount3", "-u", "-z", tmp_path, check=False)
    assert list(tmp_path.iterdir()) == []


def test_descendant_may_finish_its_output(cluster, tmp_path):
    script = f"(trap '' TERM; sleep 0.2; echo late > {tmp_path}/file) &"
    cluster.run("run", "--size", "1MiB", "--volume", f"job:{tmp_path}", "--", "sh", "-c", script)
    result = cluster.run("run", "--volume", f"job:{tmp_path}", "--", "cat", tmp_path / "file")
    assert result.stdout == b"late\n"


def test_job_fails_if_its_volume_is_unmounted(cluster, tmp_path):
    process, log_path = start_job(cluster, tmp_path, "echo started; read line")
    run_command("fusermount3", "-u", tmp_path)
    assert FrontEnd(tmp_path, process, log_path).wait_after_unmount(timeout=10) == 1
    assert "was unmounted" in log_path.read_text()


def test_job_fails_if_its_volume_is_detached_while_in_use(cluster, tmp_path):
    process, log_path = start_job(cluster, tmp_path, "touch $0/held; echo started; read line")
    with open(tmp_path / "held"):
        run_command("fusermount3", "-u", "-z", tmp_path)
        finish_input(process)
        assert process.wait(10) == 1
    assert "was unmounted" in log_path.read_text()


@requires_root
@pytest.mark.parametrize("is_detached", [True, False], ids=["detached", "covered"])
def test_exit_leaves_another_mount_on_the_directory(cluster, is_detached):
    with mount_volume(cluster, cluster.create_volume("old")) as old:
        descriptor = os.open(old.path, os.O_PATH)
        if is_detached:
            run_command("umount", "--lazy", old.path)
        run_command("mount", "-t", "tmpfs", "tmpfs", old.path)
        (old.path / "marker").touch()
        exit_code = old.stop()
        os.close(descriptor)
        assert (exit_code, os.listdir(old.path)) == (0, ["marker"])
        run_command("umount", old.path)


@requires_root
def test_mount_that_is_detached_as_it_starts_exits_with_0(cluster, tmp_path):
    cluster.create_volume("v")
    for _ in range(20):
        process, log_path = cluster.spawn("mount", "v", tmp_path)
        while LIBC.umount2(bytes(tmp_path), MNT_DETACH) != 0:
            assert process.poll() is None
            time.sleep(0.0002)
        time.sleep(0.05)
        process.terminate()  # Another mount namespace can hold a copy of the mount.
        assert process.wait(30) == 0, log_path.read_text()


@pytest.mark.parametrize("command", ["run", "nbd", "write"])
def test_sigterm_during_the_grant_releases_the_attachment(cluster, tmp_path, command):
    cluster.create_volume("job", kind="files" if command == "run" else "block")
    job = cluster.use_token("job")  # Attaches without the root group.
    arguments = {
        "run": ("run", "--volume", f"job:{tmp_path}", "--", "sleep", "60"),
        "nbd": ("nbd", "job", "--socket", cluster.make_path("nbd.sock")),
        "write": ("write", "job"),
    }[command]
    followers = set(cluster.get_replica_nodes("job")) - {cluster.get_leader("job")}
    with cluster.pause_daemons(*followers):
        process, _ = job.spawn(*arguments, stdin=subprocess.PIPE)
        time.sleep(0.4)  # The leader appends the grant, and cannot commit it.
        process.terminate()
        time.sleep(0.1)
    process.wait(30)
    if command == "run":
        job.run("run", "--wait", "1s", "--volume", f"job:{tmp_path}", "--", "true")
    else:
        job.run("write", "job", "--wait", "1s", input=b"data")


def test_unknown_outcome_outranks_a_lapse_in_the_exit_code(cluster, tmp_path):
    script = "exec 3> $0/file; echo started; read line; echo new >&3"
    process, log_path = start_job(cluster, tmp_path, script)
    followers = set(cluster.get_replica_nodes("job")) - {cluster.get_leader("job")}
    with contextlib.ExitStack() as follower_pause:
        with pause_processes([process]):
            time.sleep(4)  # The attachment now lapses before the write's timeout.
            follower_pause.enter_context(cluster.pause_daemons(*followers))
        finish_input(process)
        assert process.wait(30) == EXIT_CODES["unknown_outcome"], log_path.read_text()


@requires_root
@pytest.mark.parametrize("path", ["link", "link/", "link/.", "link/subdirectory"])
def test_root_does_not_follow_a_link_that_a_job_left(cluster, tmp_path, path):
    (tmp_path / "target").mkdir()
    (tmp_path / "link").symlink_to("target")
    volume = f"{cluster.create_volume('job')}:{tmp_path}/{path}"
    result = cluster.run("run", "--volume", volume, "--", "true", check=False)
    assert "symbolic link" in assert_error(result, "invalid_argument")
    result = cluster.run("mount", "job", f"{tmp_path}/{path}", check=False)
    assert "symbolic link" in assert_error(result, "invalid_argument")
    assert list((tmp_path / "target").iterdir()) == []


@requires_root
def test_root_unmounts_its_own_mount_after_the_job_replaced_the_path(cluster, tmp_path):
    other_path = tmp_path / "other/mount"
    other_path.mkdir(parents=True)
    script = f"cd {tmp_path}; mv job moved; ln -s other job"
    run_command("mount", "-t", "tmpfs", "tmpfs", other_path)
    try:
        volume = f"job:{tmp_path}/job/mount"
        arguments = ("run", "--size", "1MiB", "--volume", volume, "--", "sh", "-c", script)
        result = cluster.run(*arguments, check=False)
        assert result.returncode == 1 and b"moved" in result.stderr
        assert is_mounted(other_path)
        assert not is_mounted(tmp_path / "moved/mount")
    finally:
        run_command("umount", other_path, tmp_path / "moved/mount", check=False)


@requires_root
def test_retry_without_root_removes_the_dead_mount(cluster):
    home = cluster.make_path("home")
    home.mkdir()
    cluster.directory.chmod(0o755)
    shutil.copy(RAMVOL, home)
    for name in ("first", "second"):
        shutil.copy(cluster.use_token(cluster.create_volume(name)).config_path, home / name)
    run_command("chown", "-R", "nobody", home)
    # The private /dev/fuse is open to all users, as it is with udev.
    script = """
    mkdir device; mount -t tmpfs tmpfs device; mknod -m 666 device/fuse c 10 229
    mount --bind device/fuse /dev/fuse
    run="setpriv --reuid nobody --regid nogroup --clear-groups ./ramvol run"
    $run --config first --volume first:work -- sh -c 'touch started; exec sleep 60' &
    until test -e started; do kill -0 $!; sleep 0.05; done
    kill -KILL $!; wait $! || true
    $run --config second --volume second:work -- sh -c 'echo retried > work/file; cat work/file'
    """
    result = run_command("unshare", "--mount", "sh", "-euc", script, cwd=home)
    assert result.stdout == b"retried\n"


def test_exit_of_the_command_sends_no_signal_to_its_process_group(cluster, tmp_path):
    script = """
    sleep 60 & trap "kill -KILL $!" EXIT; kill -STOP $!
    "$@" && grep -q stopped /proc/$!/status
    """
    job = (RAMVOL, "run", "--size", "1MiB", "--volume", f"job:{tmp_path}", "--", "sleep", "0.1")
    run_command("sh", "-c", script, "sh", *job, env=cluster.environment, start_new_session=True)
