"""Jobs of `ramvol run` whose directories are nested, and jobs that are cancelled as they start."""

import os
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.files import PROVIDE_FUSE, requires_root
from harness.front_ends import is_mounted
from harness.private_mounts import NOBODY
from harness.processes import kill_processes, pause_processes, wait_for_exit
from harness.programs import EXIT_CODES, RAMVOL, assert_error, run_command
from harness.waiting import wait_until
from test_run_isolation import finish_job, make_arguments, run_job, start_job


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(3)


def format_inner_run(cluster):
    return f"{RAMVOL} run --config {cluster.config_path} --size 1MiB --volume inner:$0/in --"


def test_retry_removes_the_nested_mounts_of_a_killed_job(cluster, tmp_path):
    script = f"exec {format_inner_run(cluster)} sh -c 'echo started; read line'"
    job, log_path = cluster.spawn(*make_arguments("first", tmp_path, script), stdin=subprocess.PIPE)
    try:
        wait_until(lambda: "started" in log_path.read_text(), "the inner command started")
        descendants = job.children(recursive=True)
        kill_processes([job])
        wait_for_exit(descendants)
        result = run_job(cluster, "second", tmp_path, "true", "--wait=10s")
        assert (result.returncode, result.stderr.decode()) == (0, "")
        assert not is_mounted(tmp_path)
    finally:
        run_command("fusermount3", "-u", "-z", tmp_path, check=False)


@requires_root
def test_command_may_mount_inside_its_job_from_a_pid_namespace(cluster, tmp_path):
    script = f"unshare --pid --fork {format_inner_run(cluster)} true"
    result = run_job(cluster, "outer", tmp_path, script)
    assert (result.returncode, result.stderr.decode()) == (0, "")


@requires_root
@pytest.mark.parametrize("user_id", [61234, 61235], ids=["same-user", "other-user"])
def test_user_of_a_job_cannot_mount_inside_it_from_outside(cluster, user_id):
    directory = cluster.directory / "work"
    cluster.directory.chmod(0o755)
    for path in (cluster.config_path, cluster.directory / "secret"):
        os.chown(path, user_id, user_id)
    program = shutil.copy(RAMVOL, cluster.directory / "ramvol")
    job = start_job(cluster, "first", directory, "--user=61234:61234")
    directory.chmod(0o777)
    try:
        result = run_command(
            program, *make_arguments("second", directory / "in", "true"), check=False,
            env=cluster.environment, user=user_id, group=user_id, extra_groups=[],
        )
        assert "only its command may mount there" in assert_error(result, "busy")
    finally:
        assert finish_job(job) == 0
    Path(f"/tmp/ramvol-mounts-{user_id}.lock").unlink(missing_ok=True)


@requires_root
def test_job_cannot_mount_inside_another_with_a_read_only_run(cluster, tmp_path):
    script = f"""
    mount -n -t tmpfs -o ro none /run; cd {tmp_path}; mkfifo ready end
    run="{RAMVOL} run --size 1MiB --volume"
    $run first:job -- sh -c 'echo > ready; cat end' & read line < ready
    code=0; $run second:job/inner -- true || code=$?
    : > end; wait $!; echo $code
    """
    result = run_command("unshare", "--mount", "sh", "-ec", script, env=cluster.environment)
    assert int(result.stdout) == EXIT_CODES["busy"]


def test_rm_job_that_is_cancelled_during_the_creation_leaves_no_volume(cluster, tmp_path):
    """The job creates its directory just before it sends its first request to the root."""
    for index in range(40):
        arguments = make_arguments(f"job-{index}", tmp_path / str(index), "sleep 60", "--rm")
        job, _ = cluster.spawn(*arguments)
        deadline = time.monotonic() + 30
        while not (tmp_path / str(index)).exists() and time.monotonic() < deadline:
            time.sleep(0.0001)
        time.sleep(index * 0.0001)
        job.terminate()
        assert job.wait(30) == 128 + signal.SIGTERM
    assert cluster.run_json("volume", "list") == []


def test_job_waits_inside_the_directory_of_an_ending_job(cluster, tmp_path):
    deadline = time.monotonic() + 10

    def collect_errors(directory):
        errors = []
        while time.monotonic() < deadline and not errors:
            result = run_job(cluster, directory.name, directory, "true", "--wait=30s")
            errors += [result.stderr] if result.returncode else []
            time.sleep(0.02)
        return errors

    with ThreadPoolExecutor() as executor:
        directories = [tmp_path / "outer", tmp_path / "outer/inner"]
        assert list(executor.map(collect_errors, directories)) == [[], []]


def test_paused_job_does_not_block_a_job_inside_its_directory(cluster, tmp_path):
    job = start_job(cluster, "first", tmp_path)
    arguments = make_arguments("second", tmp_path / "inner", "true", "--wait=1s")
    try:
        with pause_processes([job]):
            waiter, _ = cluster.spawn(*arguments)
            assert waiter.wait(5) == EXIT_CODES["busy"]
    finally:
        finish_job(job)
        waiter.wait(30)


@requires_root
def test_user_nests_two_jobs_in_a_user_namespace(cluster):
    cluster.directory.chmod(0o755)
    home = cluster.make_path("home")
    home.mkdir()
    shutil.copy(RAMVOL, home)
    cluster.run("tenant", "create", "red", "--quota", "1GiB")
    shutil.copy(cluster.issue_token("--tenant", "red")[0].config_path, home / "job.toml")
    run_command("chown", "-R", NOBODY, home)
    run = ("./ramvol", "run", "--config", "job.toml", "--size", "8MiB")
    run_command(
        *PROVIDE_FUSE, "setpriv", f"--reuid={NOBODY}", f"--regid={NOBODY}", "--clear-groups",
        "unshare", "--map-root-user", "--mount", *run, "--output", "outer:out", "--",
        *run, "--output", "inner:out/inner", "--", "touch", "out/a", "out/inner/b", cwd=home,
    )
    for name, expected_names in (("outer", b"a\ninner\n"), ("inner", b"b\n")):
        mount = ("--volume", f"{name}:{home}/out:ro")
        result = cluster.use_tenant("red").run("run", *mount, "--", "ls", home / "out")
        assert result.stdout == expected_names
