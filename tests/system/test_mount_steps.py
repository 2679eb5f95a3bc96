"""`ramvol mount --cache`, `mount --output` and `unmount --publish`, for jobs with several steps."""

import contextlib
import mmap
import os
import re
import select
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest

from harness.files import MIB, get_kernel_version, requires_root, requires_staging
from harness.front_ends import is_mounted
from harness.known_issues import mark_known_issue
from harness.processes import kill_processes
from harness.programs import RAMVOL, assert_error, run_command
from harness.waiting import wait_until

# Root stages an output of the larger size in a tmpfs.
with_and_without_staging = pytest.mark.parametrize("size", ["8MiB", "256MiB"])


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(3)


@contextlib.contextmanager
def mount_private_directory(cluster, *options, size="8MiB"):
    directory = cluster.make_path("private")
    cluster.run("mount", *options, directory, "--size", size, "--detach")
    try:
        yield directory
    finally:
        cluster.run("unmount", directory, check=False)


def read_files(cluster, option, name, mount_option):
    directory = cluster.make_path("reader")
    result = cluster.run(
        "run", option, f"{name}:{directory}:{mount_option}", "--", "sh", "-c", "cat $0/*", directory
    )
    return result.stdout.decode()


def test_only_unmount_with_publish_publishes_a_cache(cluster):
    with mount_private_directory(cluster, "--cache", "main") as directory:
        (directory / "a").write_text("first ")
        cluster.run("unmount", directory, "--publish")
    with mount_private_directory(cluster, "--cache", "branch,main") as directory:
        (directory / "b").write_text("discarded ")
        cluster.run("unmount", directory)
    assert len(cluster.run_json("volume", "list")) == 1
    with mount_private_directory(cluster, "--cache", "branch,main") as directory:
        (directory / "c").write_text("second")
        cluster.run("unmount", directory, "--publish")
    assert read_files(cluster, "--cache", "branch", "no-save") == "first second"


def test_unmount_reports_a_publication_that_is_refused(cluster):
    with contextlib.ExitStack() as exit_stack:
        cache, first, second = (
            exit_stack.enter_context(mount_private_directory(cluster, option, "name"))
            for option in ("--cache", "--output", "--output")
        )
        for directory in (cache, first, second):
            (directory / "a").write_text(directory.name)
        cluster.run("cache", "delete", "name", check=False)
        assert b"warning: key=name" in cluster.run("unmount", cache, "--publish").stderr
        cluster.run("unmount", second, "--publish")
        assert_error(cluster.run("unmount", first, "--publish", check=False), "already_exists")
    assert read_files(cluster, "--volume", "name", "ro") == second.name
    with mount_private_directory(cluster, "--output", "name", "--replace") as directory:
        (directory / "a").write_text("replacement")
        cluster.run("unmount", directory, "--publish")
    assert read_files(cluster, "--volume", "name", "ro") == "replacement"


@with_and_without_staging
def test_publish_is_refused_while_a_mapping_is_writable(cluster, size):
    with mount_private_directory(cluster, "--output", "artifact", size=size) as directory:
        (directory / "a").write_text("old")
        with (directory / "a").open("r+b") as file:
            mapping = mmap.mmap(file.fileno(), 3)
        with mapping:
            assert_error(cluster.run("unmount", directory, "--publish", check=False), "busy")
            mapping[:] = b"new"
        cluster.run("unmount", directory, "--publish")
    assert read_files(cluster, "--volume", "artifact", "ro") == "new"


@with_and_without_staging
def test_publish_is_refused_while_a_script_keeps_appending(cluster, size):
    with mount_private_directory(cluster, "--output", "artifact", size=size) as directory:
        script = "while :; do echo line >> $0/a; sleep 0.1; done"
        with subprocess.Popen(["sh", "-c", script, directory]) as writer:
            try:
                wait_until((directory / "a").exists, "the script has written")
                result = cluster.run("unmount", directory, "--publish", check=False)
            finally:
                writer.kill()
        assert_error(result, "busy")
        expected_text = (directory / "a").read_text()
        cluster.run("unmount", directory, "--publish")
    assert read_files(cluster, "--volume", "artifact", "ro") == expected_text


@pytest.mark.parametrize("size, first_write", [
    ("8MiB", "(echo first > $0/a)"),
    ("8MiB", "timeout 60 sh -c 'echo first > $0/a' $0"),
    ("256MiB", "echo first > $0/a"),
])
def test_publish_is_refused_while_a_writer_sleeps_between_two_files(cluster, size, first_write):
    script = f"{first_write}; echo; read line; echo second > $0/b"
    with mount_private_directory(cluster, "--output", "artifact", size=size) as directory:
        with subprocess.Popen(
            ["sh", "-c", script, directory], stdin=subprocess.PIPE, stdout=subprocess.PIPE
        ) as writer:
            writer.stdout.readline()
            result = cluster.run("unmount", directory, "--publish", check=False)
        assert f"pid={writer.pid}" in assert_error(result, "busy")
        cluster.run("unmount", directory, "--publish")
    assert read_files(cluster, "--volume", "artifact", "ro") == "first\nsecond\n"


def test_publish_does_not_wait_for_a_daemon_that_is_older_than_the_mount(cluster):
    script = "read path; echo data > $path; echo; read line"
    with subprocess.Popen(
        ["sh", "-c", script], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0
    ) as daemon, mount_private_directory(cluster, "--output", "artifact") as directory:
        daemon.stdin.write(bytes(directory / "a") + b"\n")
        daemon.stdout.readline()
        cluster.run("unmount", directory, "--publish")


@with_and_without_staging
@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM])
def test_publish_is_refused_once_after_a_writer_was_killed(cluster, size, signal_number):
    script = "exec 3> $0/a; echo first >&3; echo; read line"
    with mount_private_directory(cluster, "--output", "artifact", size=size) as directory:
        with subprocess.Popen(
            ["sh", "-c", script, directory], stdin=subprocess.PIPE, stdout=subprocess.PIPE
        ) as writer:
            writer.stdout.readline()
            writer.send_signal(signal_number)
            os.waitid(os.P_PID, writer.pid, os.WEXITED | os.WNOWAIT)  # Linux 6.12 needs the zombie.
            if signal_number == signal.SIGKILL:
                result = cluster.run("unmount", directory, "--publish", check=False)
                assert result.returncode == 1 and b"has ended pid=%d" % writer.pid in result.stderr
        cluster.run("unmount", directory, "--publish")


@pytest.mark.skipif(get_kernel_version() < (6, 15), reason="needs Linux 6.15")
@with_and_without_staging
@pytest.mark.parametrize("redirection", ["> $0/a", ""], ids=["shared-descriptor", "closed-file"])
def test_publish_is_refused_after_a_killed_writer_whose_close_is_not_the_last(
    cluster, size, redirection
):
    writer = "echo first; echo first > $0/b; sleep 2; kill -KILL $$"
    script = f"{{ sh -c '{writer}' $0; true; }} {redirection}; seq 40 | xargs -I@ touch $0/@"
    with mount_private_directory(cluster, "--output", "artifact", size=size) as directory:
        run_command("sh", "-c", script, directory)
        result = cluster.run("unmount", directory, "--publish", check=False)
        assert result.returncode == 1 and b"SIGKILL has ended" in result.stderr
        cluster.run("unmount", directory, "--publish")


@mark_known_issue("a mount does not get the exit code of a writer", failure="returncode != 0")
def test_publish_is_refused_after_a_writer_has_failed(cluster):
    with mount_private_directory(cluster, "--output", "artifact") as directory:
        run_command("sh", "-c", "(echo first; exit 1) > $0/a &", directory)
        assert cluster.run("unmount", directory, "--publish", check=False).returncode != 0


@requires_staging
def test_publish_is_refused_for_a_writer_in_an_outer_pid_namespace(cluster, tmp_path):
    directory = tmp_path / "output"
    run_command("mount", "-t", "tmpfs", "--make-shared", "tmpfs", tmp_path)
    mount = subprocess.Popen(
        ["unshare", "--pid", "--kill-child", "--propagation", "unchanged", "--mount-proc", RAMVOL,
         "mount", "--output", "artifact", directory, "--size", "256MiB"], env=cluster.environment,
    )
    try:
        wait_until(lambda: is_mounted(directory) and os.access(directory, os.W_OK), "it had begun")
        device = directory.stat().st_dev
        socket_name = f"@ramvol-publish/{os.major(device)}:{os.minor(device)}/"
        wait_until(lambda: socket_name in Path("/proc/net/unix").read_text(), "it was ready")
        with (directory / "a").open("w") as file:
            wait_until(lambda: time.time() - os.fstat(file.fileno()).st_mtime > 2, "it was idle")
            assert_error(cluster.run("unmount", directory, "--publish", check=False), "busy")
            file.write("complete")
        cluster.run("unmount", directory, "--publish")
    finally:
        mount.kill()
        mount.wait()
        run_command("umount", "--lazy", tmp_path)
    assert read_files(cluster, "--volume", "artifact", "ro") == "complete"


@pytest.mark.parametrize("options", [("--output", "a"), ("--cache", "a"), ("files",)])
def test_writable_mount_does_not_cover_the_working_directory(cluster, tmp_path, options):
    (tmp_path / "inner").mkdir()
    for working_directory in (tmp_path, tmp_path / "inner"):
        result = cluster.run(
            "mount", *options, tmp_path, "--detach", cwd=working_directory, check=False
        )
        assert "working directory" in assert_error(result, "invalid_argument")


@with_and_without_staging
def test_publish_fails_if_a_file_was_created_beneath_the_mount(cluster, tmp_path, size):
    script = f"""(cd /; {RAMVOL} mount --output artifact $0 --size {size} --detach)
        touch lost; {RAMVOL} unmount $0 --publish"""
    result = run_command(
        "sh", "-ec", script, tmp_path, cwd=tmp_path, env=cluster.environment, check=False
    )
    assert result.returncode == 1 and b"beneath the mount" in result.stderr
    assert cluster.run_json("volume", "list") == []


def test_publish_leaves_a_shared_volume_mounted(cluster, writer):
    assert_error(cluster.run("unmount", writer.path, "--publish", check=False), "invalid_argument")
    assert writer.path.is_mount()


@requires_root
@with_and_without_staging
def test_publish_fails_if_an_inner_mount_has_taken_writes(cluster, size):
    with mount_private_directory(cluster, "--output", "artifact", size=size) as directory:
        (directory / "inner").mkdir()
        run_command("mount", "-t", "tmpfs", "other", directory / "inner")
        try:
            (directory / "inner" / "a").write_text("lost")
            result = cluster.run("unmount", directory, "--publish", check=False)
        finally:
            run_command("umount", "-l", directory / "inner", check=False)
    assert result.returncode == 1 and b"did not reach" in result.stderr
    assert cluster.run_json("volume", "list") == []


@with_and_without_staging
def test_step_can_publish_a_cache_inside_an_output_first(cluster, size):
    with mount_private_directory(cluster, "--output", "artifact", size=size) as directory:
        cluster.run("mount", "--cache", "main", directory / ".cache", "--size", "8MiB", "--detach")
        (directory / ".cache" / "a").write_text("inner")
        (directory / "a").write_text("outer")
        cluster.run("unmount", directory / ".cache", "--publish")
        cluster.run("unmount", directory, "--publish")
    assert read_files(cluster, "--cache", "main", "no-save") == "inner"
    assert read_files(cluster, "--volume", "artifact", "ro") == "outer"


@with_and_without_staging
def test_publish_fails_if_a_writer_gets_enospc_after_the_first_request(cluster, size):
    with mount_private_directory(cluster, "--output", "artifact", size=size) as directory:
        with (directory / "a").open("wb", buffering=0) as file:
            assert_error(cluster.run("unmount", directory, "--publish", check=False), "busy")
            with pytest.raises(OSError, match="No space"):
                while True:
                    file.write(bytes(MIB))
        result = cluster.run("unmount", directory, "--publish", check=False)
    assert result.returncode == 1 and b"ENOSPC" in result.stderr
    assert cluster.run_json("volume", "list") == []


@with_and_without_staging
def test_publish_that_is_killed_while_it_waits_for_a_writer_publishes_nothing(cluster, size):
    with mount_private_directory(cluster, "--output", "artifact", size=size) as directory:
        device = directory.stat().st_dev
        socket_name = f"@ramvol-publish/{os.major(device)}:{os.minor(device)}/"

        def count_connections():  # The listener has the same name.
            return Path("/proc/net/unix").read_text().count(socket_name) - 1

        with (directory / "a").open("w"):
            process, _ = cluster.spawn("unmount", directory, "--publish")
            wait_until(count_connections, "the request has arrived")
            kill_processes([process])
        wait_until(lambda: count_connections() <= 0, "the mount has ended the request")
        assert directory.is_mount()
    assert cluster.run_json("volume", "list") == []


@pytest.mark.parametrize("options", [
    ("--output", "a", "--size", "8MiB"), ("v",), ("v", "--read-only")
])
def test_detached_mount_keeps_no_descriptor_of_its_caller(cluster, tmp_path, options):
    cluster.create_volume("v")
    read_descriptor, write_descriptor = os.pipe()
    with open(read_descriptor) as pipe:
        with open(write_descriptor, "w"):
            cluster.run("mount", *options, tmp_path, "--detach", pass_fds=[write_descriptor])
        try:
            assert select.select([pipe], [], [], 10)[0]
        finally:
            cluster.run("unmount", tmp_path)


def test_unmount_without_publish_prints_the_warning_of_a_full_cache(cluster):
    with mount_private_directory(cluster, "--cache", "main", "--required") as directory:
        (directory / "first").write_bytes(bytes(4 * MIB))
        cluster.run("unmount", directory, "--publish")
    with mount_private_directory(cluster, "--cache", "main", "--required") as directory:
        with pytest.raises(OSError, match="No space"):
            (directory / "second").write_bytes(bytes(8 * MIB))
        assert re.search(b"warning: .*key=main", cluster.run("unmount", directory).stderr)


@requires_root
@mark_known_issue("the kernel gives a mount no id of a process outside its PID namespace",
                  failure="assert 0 != 0")
def test_publish_is_refused_beside_a_writer_of_an_outer_pid_namespace(cluster):
    directory = cluster.make_path("private")
    cluster.spawn("--pid", "--fork", "--kill-child", RAMVOL, "mount", "--output", "artifact",
                  directory, "--size", "8MiB", program=Path(shutil.which("unshare")))
    wait_until(lambda: is_mounted(directory), "the output was mounted")
    script = "echo first > $0/a; read line"
    with subprocess.Popen(["sh", "-c", script, directory], stdin=subprocess.PIPE):
        wait_until((directory / "a").exists, "the writer had started")
        result = cluster.run("unmount", directory, "--publish", check=False)
    cluster.run("unmount", directory, check=False)
    assert result.returncode != 0
