"""The options of each mount of `ramvol run`, and mounts inside each other."""

import ctypes
import json
import os
import signal
import struct
from pathlib import Path

import psutil
import pytest

from harness.files import get_kernel_version
from harness.programs import assert_error, run_command
from harness.system_calls import AT_FDCWD, LIBC
from harness.waiting import wait_until

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="a nested mount needs root")


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(3)


def run_script(cluster, directory, script, *options, check=True):
    return cluster.run(
        "run", "--size", "8MiB", *options, "--", "sh", "-ec", f"cd $0; {script}", directory,
        check=check,
    )


def test_size_and_ttl_apply_to_their_mount_only(cluster, tmp_path):
    run_script(
        cluster, tmp_path, "touch cache/file", "--ttl", "5h",
        "--volume", f"shared:{tmp_path}/shared:size=4MiB,ttl=1h",
        "--volume", f"plain:{tmp_path}/plain",
        "--output", f"artifact:{tmp_path}/artifact:ttl=2h,size=6MiB",
        "--cache", f"key:{tmp_path}/cache:ttl=3h",
    )
    for name, size_mib, ttl_hours in (("shared", 4, 1), ("plain", 8, 5), ("artifact", 6, 2)):
        volume = cluster.get_volume_info(name)
        assert (volume["size_bytes"] >> 20, volume["ttl_seconds"] / 3600) == (size_mib, ttl_hours)
    assert cluster.run_json("cache", "list")[0]["ttl_seconds"] == 3 * 3600


def test_bad_options_are_refused_before_anything_is_created(cluster, tmp_path):
    for option, name, options in (
        ("--volume", "name", "replace"),
        ("--volume", "name", "ro,size=1MiB"),
        ("--volume", "name", "size=1MiB,size=2MiB"),
        ("--volume", "name", "size=1"),
        ("--volume", "name", ""),
        ("--cache", "key", "ttl=0s"),
        ("--cache", "key", "ttl"),
        ("--cache", "key*", "no-save"),
        ("--output", "name", "no-save"),
        ("--output", "name", "ttl=1ns"),
        ("--output", "a/b", "replace"),
    ):
        argument = f"{name}:{tmp_path}/work:{options}"
        result = run_script(cluster, tmp_path, "true", option, argument, check=False)
        assert_error(result, "invalid_argument")
    assert cluster.run_json("volume", "list") == []


def test_reader_waits_for_its_volume_only_with_wait(cluster, tmp_path):
    reader_options = ("--volume", f"artifact:{tmp_path}/input:ro")
    assert_error(run_script(cluster, tmp_path, "true", *reader_options, check=False), "not_found")
    reader, log_path = cluster.spawn(
        "run", "--wait", "1m", *reader_options, "--", "cat", tmp_path / "input/file"
    )
    wait_until((tmp_path / "input").exists, "the reader has started")
    run_script(cluster, tmp_path, "echo text > out/file", "--output", f"artifact:{tmp_path}/out")
    assert (reader.wait(30), log_path.read_text()) == (0, "text\n")


@needs_root
def test_each_nested_mount_gets_only_its_own_files(cluster):
    cluster.directory.chmod(0o711)
    work = cluster.make_path("work")
    mounts = (
        "--output", f"artifact:{work}/build/cache/out:replace",
        "--cache", f"inner:{work}/build/cache/inner",
        "--cache", f"outer:{work}/build/cache",
        "--volume", f"work:{work}",
    )
    script = "for d in . build/cache build/cache/inner build/cache/out; do echo $d >> $d/f; done"
    for _ in range(2):
        run_script(cluster, work, script, "--user", "1000:1000", *mounts)
        assert str(work) not in Path("/proc/self/mountinfo").read_text()
        assert list(work.iterdir()) == []

    for option, argument, expected_lines in (
        ("--volume", f"work:{work}:ro", ["."] * 2),
        ("--cache", f"outer:{work}:no-save", ["build/cache"] * 2),
        ("--cache", f"inner:{work}:no-save", ["build/cache/inner"] * 2),
        ("--volume", f"artifact:{work}:ro", ["build/cache/out"]),
    ):
        result = run_script(cluster, work, "find . -type f | xargs cat", option, argument)
        assert result.stdout.decode().split() == expected_lines


@needs_root
def test_nested_mount_follows_no_link_of_the_outer_volume(cluster, tmp_path):
    work, target = tmp_path / "work", tmp_path / "target"
    target.mkdir()
    outer_options = ("--volume", f"work:{work}")
    run_script(cluster, work, f"ln -s {target} link", *outer_options)
    result = run_script(
        cluster, work, "true", *outer_options, "--output", f"artifact:{work}/link/out", check=False
    )
    assert_error(result, "invalid_argument")
    assert list(target.iterdir()) == []
    assert [volume["name"] for volume in cluster.run_json("volume", "list")] == ["work"]


@needs_root
def test_job_fails_if_its_nested_mount_is_moved(cluster, tmp_path):
    work, result_path = tmp_path / "work", tmp_path / "result.json"
    result = run_script(
        cluster, work, "mv a b; mkdir -p a/out; echo text > a/out/file",
        "--result-file", result_path,
        "--volume", f"work:{work}", "--output", f"artifact:{work}/a/out", check=False,
    )
    report = json.loads(result_path.read_text())
    assert result.returncode != 0 and report["command_exit_code"] == 0
    outputs = json.loads(result_path.read_text())["outputs"]
    assert outputs == [{"name": "artifact", "published": False}]


@needs_root
@pytest.mark.parametrize("option", ["--volume", "--cache", "--output"])
def test_job_fails_if_its_nested_mount_was_moved_and_restored(cluster, tmp_path, option):
    work = tmp_path / "work"
    result = run_script(
        cluster, work, "mv a b; mkdir -p a/out; echo text > a/out/file; rm -r a; mv b a",
        option, f"work:{work}", "--output", f"artifact:{work}/a/out", check=False,
    )
    assert result.returncode == 1 and b"moved" in result.stderr
    assert cluster.run_json("volume", "list", "artifact") == []


@needs_root
@pytest.mark.parametrize("option", ["--volume", "--cache", "--output"])
@pytest.mark.parametrize("script", [
    "mount --bind . ../root; echo text > ../root/a/out/file",
    "umount a/out; mv a/out a/old; mv a/old a/out",
], ids=["new-entry", "undone-rename"])
def test_job_fails_after_a_change_beneath_its_nested_mount(cluster, tmp_path, option, script):
    work = tmp_path / "work"
    (tmp_path / "root").mkdir()
    result = run_script(
        cluster, work, f"unshare --mount sh -ec '{script}'",
        option, f"work:{work}", "--output", f"artifact:{work}/a/out", check=False,
    )
    assert result.returncode == 1
    assert b"beneath the mount" in result.stderr or b"moved" in result.stderr
    assert cluster.run_json("volume", "list", "artifact") == []


@needs_root
@pytest.mark.parametrize("script", [
    "unshare --mount sh -ec 'mount --bind . ../root; chown -R 2001 ../root'; mkdir a/other",
    "unshare --mount sh -ec 'mount --bind . ../root; chown -R 0 ../root'",
    "mount --make-unbindable .",
], ids=["new-owner", "same-owner", "unbindable"])
def test_nested_output_is_published_if_no_entry_beneath_it_has_changed(cluster, tmp_path, script):
    work = tmp_path / "work"
    (tmp_path / "root").mkdir()
    run_script(cluster, work, f"{script}; echo text > a/out/file",
               "--volume", f"work:{work}", "--output", f"artifact:{work}/a/out")
    result = run_script(cluster, work, "cat file", "--volume", f"artifact:{work}:ro")
    assert result.stdout == b"text\n"


def can_resolve_from_cache(path):
    """RESOLVE_CACHED always fails on the overlay of a guest's root, and at times beside a mount."""
    sys_openat2, resolve_cached = 437, 0x20
    options = struct.pack("QQQ", os.O_PATH, 0, resolve_cached)
    for _ in range(100):
        size = ctypes.c_size_t(len(options))
        if (descriptor := LIBC.syscall(sys_openat2, AT_FDCWD, bytes(path), options, size)) >= 0:
            os.close(descriptor)
            return True
    return False


@pytest.mark.skipif(os.geteuid() != 0 or get_kernel_version() < (6, 8),
                    reason="needs root and statmount()")
@pytest.mark.parametrize("option, options", [
    ("--volume", "size=8MiB"), ("--output", "size=8MiB"), ("--output", "size=256MiB")])
def test_job_does_not_read_the_mount_table_for_unrelated_mounts(cluster, tmp_path, option, options):
    if not can_resolve_from_cache(tmp_path):
        pytest.skip("the job reads the table if it cannot resolve its path from the cache")
    change_count = 60
    job, log_path = cluster.spawn("run", option, f"job:{tmp_path}/job:{options}", "--",
                                  "sh", "-c", "echo started; exec sleep 600")
    wait_until(log_path.read_text, "the command has started")
    initial_byte_count = psutil.Process(job.pid).io_counters().read_chars
    (tmp_path / "other").mkdir()
    for _ in range(change_count // 2):
        run_command("mount", "-t", "tmpfs", "tmpfs", tmp_path / "other")
        run_command("umount", "--lazy", tmp_path / "other")
    byte_count = psutil.Process(job.pid).io_counters().read_chars - initial_byte_count
    job.terminate()
    assert job.wait(30) == 128 + signal.SIGTERM
    assert byte_count < len(Path("/proc/self/mountinfo").read_text()) * change_count / 2
