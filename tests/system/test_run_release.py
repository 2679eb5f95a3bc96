"""How a job ends its volumes: `run --seal`, `run --rm`, `mount --detach` and `ramvol unmount`."""

import contextlib
import os
import re
import subprocess
from pathlib import Path

import psutil
import pytest

from harness.front_ends import is_mounted, mount_volume
from harness.processes import kill_processes, pause_processes
from harness.programs import EXIT_CODES, assert_error, run_command
from harness.waiting import wait_until


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(3)


def run_script(cluster, directory, script, *options, **run_options):
    arguments = ("--size", "8MiB", *options, "--volume", f"job:{directory}")
    return cluster.run("run", *arguments, "--", "sh", "-c", script, directory, **run_options)


def start_job(cluster, directory, name, *options):
    process, log_path = cluster.spawn(
        "run", "--size", "1MiB", *options, "--volume", f"{name}:{directory}", "--",
        "sh", "-c", "echo started; read line; exit 0", stdin=subprocess.PIPE
    )
    wait_until(lambda: "started" in log_path.read_text(), "the command started")
    return process


def list_volume_names(cluster):
    return [volume["name"] for volume in cluster.run_json("volume", "list")]


def test_seal_needs_exit_code_0_and_includes_deferred_changes(cluster, tmp_path):
    assert run_script(cluster, tmp_path, "exit 3", "--seal", check=False).returncode == 3
    assert not cluster.get_volume_info("job")["sealed"]
    run_script(cluster, tmp_path, "echo data > $0/file", "--seal", "--async")
    assert cluster.get_volume_info("job")["sealed"]
    assert_error(run_script(cluster, tmp_path, "true", check=False), "read_only")
    result = cluster.run("run", "--volume", f"job:{tmp_path}:ro", "--", "cat", tmp_path / "file")
    assert result.stdout == b"data\n"


def test_rm_deletes_only_the_volumes_that_the_run_created(cluster, tmp_path):
    existing = ("--volume", f"{cluster.create_volume('existing')}:{tmp_path}/existing")
    for exit_code in (0, 3):
        script = f"ls $0; touch $0/file; exit {exit_code}"
        result = run_script(cluster, tmp_path / "job", script, "--rm", *existing, check=False)
        assert (result.returncode, result.stdout) == (exit_code, b"")
        assert list_volume_names(cluster) == ["existing"]


def test_lapsed_or_killed_run_neither_seals_nor_deletes_under_a_successor(cluster, tmp_path):
    options = {"sealed": "--seal", "removed": "--rm", "killed": "--rm"}
    jobs = {name: start_job(cluster, tmp_path / name, name, options[name]) for name in options}
    kill_processes([jobs.pop("killed")])
    run_command("fusermount3", "-u", "-z", tmp_path / "killed")
    with pause_processes(list(jobs.values())):
        successors = [
            start_job(cluster, tmp_path / f"{name}-retry", name, "--wait", "30s") for name in jobs
        ]
    for job in jobs.values():
        job.stdin.close()
        assert job.wait(30) == EXIT_CODES["expired"]
    wait_until(lambda: "killed" not in list_volume_names(cluster), "the ttl ended", 20, 0.5)
    for successor in successors:
        successor.stdin.close()
        assert successor.wait(30) == 0
    assert not cluster.get_volume_info("sealed")["sealed"]


def test_lapsed_run_does_not_delete_its_volume_under_the_holder_of_a_token(cluster, tmp_path):
    job = start_job(cluster, tmp_path / "first", "job", "--rm")
    volume_id = cluster.get_volume_info("job")["volume_id"]
    with pause_processes([job]):
        successor = start_job(cluster.use_token("job"), tmp_path / "second", "job", "--wait", "30s")
    job.stdin.close()
    assert job.wait(30) == EXIT_CODES["expired"]
    assert cluster.get_volume_info("job")["volume_id"] == volume_id
    successor.stdin.close()
    assert successor.wait(30) == 0


def test_seal_and_rm_refuse_bad_input_before_the_command(cluster, tmp_path):
    for options in (["--seal", "--rm"], ["--rm", "--ttl", "1h"]):
        result = run_script(cluster, tmp_path, "true", *options, check=False)
        assert_error(result, "invalid_argument")
    job = cluster.use_token(cluster.create_volume("job"))
    result = run_script(job, tmp_path, "echo ran", "--seal", check=False)
    assert_error(result, "permission_denied")
    assert result.stdout == b""


def test_detached_mount_is_ready_and_unmount_saves_its_changes(cluster, tmp_path):
    assert_error(cluster.run("mount", "job", tmp_path, "--detach", check=False), "not_found")
    cluster.run("mount", cluster.create_volume("job"), tmp_path, "--detach", "--async")
    try:
        assert is_mounted(tmp_path)
        (tmp_path / "file").write_bytes(bytes(range(256)) * 10_000)
    finally:
        cluster.run("unmount", tmp_path)
    assert not is_mounted(tmp_path) and list(tmp_path.iterdir()) == []
    assert run_script(cluster, tmp_path, "cat $0/file").stdout == bytes(range(256)) * 10_000
    assert_error(cluster.run("unmount", tmp_path, check=False), "not_found")
    assert_error(cluster.run("unmount", "/proc", check=False), "invalid_argument")


def test_unmount_reports_a_failed_or_dead_mount(cluster):
    with mount_volume(cluster, cluster.create_volume("deleted"), "--async") as mount:
        with pause_processes([mount.process]):
            cluster.run("volume", "delete", "deleted")
        result = cluster.run("unmount", mount.path, check=False)
        assert_error(result, "not_found")
        assert mount.process.wait(30) == result.returncode and not is_mounted(mount.path)

    cluster.create_volume("killed")
    for option, exit_code in (("--async", EXIT_CODES["unknown_outcome"]), ("--read-only", 0)):
        with mount_volume(cluster, "killed", option) as mount:
            kill_processes([psutil.Process(mount.process.pid)])
            assert cluster.run("unmount", mount.path, check=False).returncode == exit_code
            assert not is_mounted(mount.path)


def test_unmount_removes_a_mount_that_dies_while_it_waits(cluster):
    with mount_volume(cluster, cluster.create_volume("killed")) as mount:
        with pause_processes([mount.process]):
            unmount, _ = cluster.spawn("unmount", mount.path)
            wait_channel = Path(f"/proc/{unmount.pid}/wchan")
            wait_until(lambda: re.search("request_wait|fuse", wait_channel.read_text()), "it asked")
            kill_processes([mount.process])
        assert unmount.wait(30) == EXIT_CODES["unknown_outcome"]
        assert not is_mounted(mount.path)


def test_unmount_ignores_an_earlier_mount_with_the_same_device_number(cluster):
    with contextlib.ExitStack() as exit_stack:
        # Other tests may take some of the numbers that these free.
        earlier_mounts = [
            exit_stack.enter_context(mount_volume(cluster, cluster.create_volume(f"old-{index}")))
            for index in range(4)
        ]
        for earlier in earlier_mounts:
            os.statvfs(earlier.path)  # It listens once it answers.
            exit_stack.enter_context(pause_processes([earlier.process]))
            run_command("fusermount3", "-u", earlier.path)
        mount = exit_stack.enter_context(mount_volume(cluster, cluster.create_volume("new")))
        cluster.run("unmount", mount.path, timeout=8)
        assert mount.process.wait(30) == 0 and not is_mounted(mount.path)


def test_unmount_leaves_the_mount_of_a_running_job(cluster, tmp_path):
    job = start_job(cluster, tmp_path, "job")
    assert_error(cluster.run("unmount", tmp_path, check=False), "invalid_argument")
    job.stdin.close()
    assert job.wait(30) == 0
