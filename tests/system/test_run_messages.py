"""The messages about a cache use the names that its user has chosen."""

import re
import subprocess

import pytest

from harness.programs import assert_error
from harness.waiting import wait_until

CLONE_NAME_PATTERN = r"cache\.[0-9a-f]{16}"


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(3, "256MiB")


def make_arguments(directory, script, size="2MiB"):
    cache = f"deps/main:{directory}"
    return ("run", "--size", size, "--cache", cache, "--", "sh", "-c", script, directory)


def test_clone_that_does_not_fit_into_the_cluster_is_named_by_its_key(cluster, tmp_path):
    cache_argument = f"deps/main:{tmp_path}:size=1GiB,required"
    result = cluster.run("run", "--cache", cache_argument, "--", "true", check=False)
    message = assert_error(result, "no_space")
    assert "cache key=deps/main" in message and not re.search(CLONE_NAME_PATTERN, message)


def test_full_clone_is_named_by_its_key(cluster, tmp_path):
    script = """/usr/bin/python3 -c 'import mmap, sys
with open(sys.argv[1], "w+b") as file:
    file.truncate(8 << 20)
    mmap.mmap(file.fileno(), 0).write(b"x" * (8 << 20))' $0/file; true"""
    stderr = cluster.run(*make_arguments(tmp_path, script), check=False).stderr.decode()
    assert re.search("no_space: .*cache key=deps/main", stderr), stderr
    assert not re.search(CLONE_NAME_PATTERN, stderr)


def test_status_names_a_clone_by_its_key(cluster, tmp_path):
    arguments = make_arguments(tmp_path, "head -c 3M /dev/zero > $0/file; cat")
    process, _ = cluster.spawn(*arguments, stdin=subprocess.PIPE)
    wait_until(
        lambda: b"clone of cache deps/main" in cluster.run("status", check=False).stdout,
        "status listed the clone as nearly full",
    )
    assert [volume["clone_key"] for volume in cluster.run_json("volume", "list")] == ["deps/main"]
    process.communicate(timeout=30)
    assert [volume["clone_key"] for volume in cluster.run_json("volume", "list")] == [None]


def test_mount_of_a_superseded_version_names_the_true_reason(cluster, tmp_path):
    for name in ("first", "second"):
        cluster.run(*make_arguments(tmp_path, f"echo data > $0/{name}"))
    (layer_name,) = cluster.run_json("cache", "list")[0]["layers"]
    result = cluster.run("mount", layer_name, tmp_path, "--read-only", check=False, timeout=20)
    assert "remains only as a layer" in assert_error(result, "not_found")
